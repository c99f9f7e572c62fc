"""A job's time left and outlook, from reports that came at known times."""

import zlib

import numpy as np
import pytest

from clippool.model.backlog import Backlog
from clippool.model.rollouts import Layout
from clippool.model.spec import Spec
from clippool.model.stop import Goal
from clippool.protocol.reports.draws.sent import as_rows
from clippool.protocol.reports.tables import with_draws
from clippool.protocol.reports.values import Reports
from clippool.server.forecast import Moment, arrivals_in, forecast
from clippool.stopping import order_of

START_S = 1_800_000_000
PLAIN = Spec(100, 3600)


def at(age_s, cells, times, spec=PLAIN, **more):
    rows = np.zeros(len(cells), Reports().array.dtype)
    rows["shard"] = cells
    stamps = ((START_S + np.array(times)) * 1e9).astype(np.uint64).tobytes()
    now = Moment(int((START_S + age_s) * 1e9), age_s, **more)
    reports, draws = as_rows(Layout.of(spec), Reports(rows.tobytes(), {0: ""}, stamps=stamps))
    return forecast(
        spec, arrivals_in(spec, with_draws(reports, draws.take(draws.array["rollout"].argsort()))), now
    )


def near(seconds):
    return pytest.approx(seconds, rel=0.05)


def test_the_wait_before_the_first_report_is_not_the_pace():
    assert at(1015, range(15), range(1001, 1016)) == (near(85), None, None, None)


def test_each_group_has_its_own_pace():
    spec = Spec(1200, 3600, groups={"quick": [[0, 999]], "slow": [[1000, 1199]]})
    assert at(30, range(1020), [*np.linspace(0, 10, 1000), *range(11, 31)], spec).time_left_s == near(180)


def test_single_rollouts_count_before_any_shard_is_whole_and_their_starts_do_not():
    ended, begun = range(100, 300, 4), range(501, 701, 4)
    found = at(50, [*ended, *begun], [*range(1, 51)] * 2, Spec(100, 3600, rollouts_per_shard=4))
    assert found.time_left_s == near(350)


def test_a_job_is_late_only_if_it_can_reach_neither_its_coverage_nor_a_look():
    def after_50(**options):
        spec = Spec(2000, 1000, **options)
        return at(50, order_of(spec)[:50], range(1, 51), spec)

    assert after_50().outlook == "late"
    assert after_50(min_coverage=0.4).outlook is None
    assert after_50(stop=Goal(0.03)) == (near(1950), near(50), None, None)


def test_silence_is_a_stall_only_if_it_is_unusual_and_has_no_known_cause():
    assert at(200, range(50), range(50)).outlook == "stalled"
    assert at(700, range(50), [600] * 50).outlook is None
    assert at(200, range(100), range(100)).outlook is None
    assert at(200, range(50), range(50), redone_ms=(START_S + 195) * 1000).outlook is None
    assert at(200, range(50), range(50), backlog=Backlog(50, 0)).outlook == "waiting"


def test_a_job_that_runs_beside_an_older_one_is_not_queued():
    assert at(50, range(50), range(50), backlog=Backlog(47, 3, 400, 2, 1)).outlook is None


def test_a_queued_job_goes_by_the_queue_and_not_by_its_trickle_of_reports():
    found = at(1000, range(10), range(100, 1001, 100), backlog=Backlog(90, 1, 400, 10, 1))
    assert (found.time_left_s, found.outlook) == (near(50), "waiting")


def test_last_shards_that_do_not_come_at_the_jobs_pace_have_no_time():
    quick = range(99), np.linspace(0, 10, 99)
    assert at(10, *quick).time_left_s < 1
    assert at(15, *quick).time_left_s is None and "behind its pace" in at(15, *quick).outlook_text
    found = at(10, *quick, failed=zlib.compress(np.packbits(np.arange(100) == 99).tobytes()))
    assert (found.time_left_s, found.outlook) == (None, "waiting")


def test_a_job_with_every_shard_that_still_cannot_close_has_no_time():
    assert at(100, range(100), range(100)).time_left_s == 0
    assert at(100, range(100), range(100), awaited="It is held.") == (None, None, "waiting", "It is held.")


def test_a_budget_that_will_end_a_job_sets_its_time():
    def after_20(dollars):
        spec = Spec(100, 60, budget={"dollars": dollars, "calls": 5})
        return at(20, range(20), range(1, 21), spec, spent={"dollars": 2})

    found = after_20(5)
    assert (found.time_left_s, found.outlook) == (near(30), None)
    assert found.outlook_text == "Its budget will be spent after about 50 of its 100 shards."
    assert after_20(50)[:3] == (near(80), None, "late")
