"""Open bugs of scheduling. The README's known issues describe each."""

import math
import statistics
from collections import Counter
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.compare import final_job
from clippool.client.audit import pool_reports
from clippool.dispatch.verdicts import Verdicts
from clippool.model.fleet import Verdict
from clippool.model.spec import Spec
from clippool.protocol.partitions import PartitionMap
from clippool.wire.work import WorkerInfo
from tests.reducer.staging import run
from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.test_hangs import fleet_of
from tests.scheduler.test_identities import is_dealt
from tests.scheduler.test_no_stalls import record
from tests.scheduler.test_own_scores import is_out_after_jobs_with
from tests.scheduler.test_probation import after_the_model_changes, convicted_on_swe, is_out_after
from tests.scheduler.test_races import instant_and_sound
from tests.scheduler.waves import RECORDS


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a report has its worker's name and not its team, and every team may report to such a job")
def test_a_teams_conviction_keeps_no_namesake_from_jobs_with_no_owner():
    verdict = Verdict(worker="w", kind="convicted", reason="", task="t", team="red")
    assert is_dealt(WorkerInfo("w", "t", "host"), verdict)


@known("a sound task whose failures are instant, and whose passes are slow, begins the same way")
def test_a_majority_that_gives_one_score_at_once_does_not_count():
    fleet = instant_and_sound(2, 3, lambda _: RECORDS[0], record)
    job = fleet.submit()
    assert fleet.run() and job.closed_at and min(job.wins) >= 2


@known("the only worker of a quick task sends the same")
def test_an_instant_worker_that_starts_before_the_others_is_named():
    fleet = Fleet([Machine(), Machine(joins_at=10)], lambda worker, *_: Plan(worker, RECORDS[10 * worker]))
    job = fleet.submit()
    assert fleet.run() and job.unvouched


@known("a quick task with one slow, broken machine sends the same")
def test_an_instant_majority_whose_scores_vary_does_not_set_the_estimate():
    fleet = instant_and_sound(2, 3, lambda shard: RECORDS[shard % 4], record)
    job = fleet.submit()
    assert fleet.run() and job.wins[2] > 50


@known("a first attempt that takes so long looks like a slow or hung worker's")
def test_replicate_does_not_favour_an_outcome_that_is_twenty_times_quicker_and_ignores_its_seed():
    def plan(*_):
        passes = fleet.random.random() < 0.3
        return Plan(20 if passes else 1, RECORDS[20 * passes], [])

    fleet = Fleet([Machine() for _ in range(600)], plan)
    job = fleet.submit(shards=300, redundancy="replicate:2", rollouts_per_shard=1)
    assert fleet.run() and statistics.fmean(each.values[0] for each in job.reports.values()) > 0.22


@known("until a slow shard ends, it looks like a job that follows its seeds and has slow workers")
def test_replicate_does_not_favour_the_quick_outcome_if_only_some_shards_ignore_their_seeds():
    def plan(_worker, _job, shard):
        if shard % 2:
            return Plan(0.5 + fleet.random.random() / 4, record(shard), [])
        passes = fleet.random.random() < 0.5
        return Plan(4 if passes else 1, RECORDS[20 * passes], [])

    fleet = Fleet([Machine(120) for _ in range(10)], plan)
    job = fleet.submit(shards=600, redundancy="replicate:2", rollouts_per_shard=1)
    assert fleet.run() and statistics.fmean(each.values[0] for each in job.reports.values()) > 0.45


@known("three slow outcomes in a row look like a worker that has turned slow")
def test_replicate_counts_the_first_attempts_of_a_worker_that_draws_several_slow_outcomes():
    tries = Counter()

    def plan(_worker, _job, shard):
        passes = (shard >> tries[shard]) % 2  # as independent tosses, of which exactly half pass
        tries[shard] += 1
        return Plan(3 if passes else 14 + shard / 8, RECORDS[20 * passes], [])

    fleet = Fleet([Machine(24) for _ in range(6)], plan)
    job = fleet.submit(shards=64, redundancy="replicate:2", rollouts_per_shard=1)
    assert fleet.run() and statistics.fmean(each.values[0] for each in job.reports.values()) == 0.5


@known("a slow outcome looks like a worker that has turned slow, or has hung")
@pytest.mark.parametrize(("workers", "slots"), [(300, 1), (25, 4)])
def test_hedge_does_not_favour_a_quick_outcome_that_ignores_its_seed(workers, slots):
    def plan(*_):
        passes = fleet.random.random() < 0.7
        return Plan(0.3 if passes else 4.5, RECORDS[20 * passes], [])

    fleet = Fleet([Machine(slots) for _ in range(workers)], plan)
    job = fleet.submit(shards=300, rollouts_per_shard=1)
    assert fleet.run() and statistics.fmean(each.values[0] for each in job.reports.values()) < 0.78


@known("an outcome that is silent for so long looks like a hang")
@pytest.mark.parametrize("failure_s", [15, 300])
def test_a_failure_that_is_silent_past_the_limit_on_a_hang_is_not_drawn_again(failure_s):
    def plan(*_):
        passes = fleet.random.random() < 0.7
        return Plan(0.1 if passes else failure_s, RECORDS[20 * passes], [])

    fleet = Fleet([Machine(40) for _ in range(8)], plan)
    job = fleet.submit(shards=300, redundancy="none", rollouts_per_shard=1)
    assert fleet.run() and statistics.fmean(each.values[0] for each in job.reports.values()) < 0.78


@known("such a verdict has no exhibit, and a suite under another name looks like another suite")
@pytest.mark.parametrize("groups", [{"swe-2": [(0, 999)]}, None])
def test_a_mended_worker_returns_from_an_earlier_releases_verdict_though_no_job_has_its_group(groups):
    assert not is_out_after_jobs_with(groups)


@known("a job that cannot be run again shows nothing, and waiting for it would keep every mended worker out")
def test_a_worker_does_not_pass_on_another_suite_though_its_own_can_no_longer_be_run():
    fleet = convicted_on_swe(lambda: Plan(1, None))
    assert is_out_after(fleet, params="math")


@known("a report does not say whether its shard was dealt at random, or was left over by others")
def test_a_cut_worker_does_not_widen_the_interval_of_a_tasks_job_that_had_no_rerun():
    units = np.where(np.arange(72) % 12, 1, 1000)[:, None]
    _, reports = final_job(np.random.default_rng(0).lognormal(0, 0.5, (72, 20)) * units / 10_000)
    reports = [replace(one, worker=f"w{one.shard % 12}") for one in reports]
    low, high = pool_reports(Spec(72, 60, rollouts_per_shard=20, task="t:f"), reports).interval
    assert high < 2 * low


@known("a job with a few short shards and many that need nearly all of its deadline looks the same")
@pytest.mark.parametrize("policy", ["none", "hedge"])
def test_a_job_of_long_shards_finishes_though_most_of_them_hang(policy):
    fleet = fleet_of([Machine() for _ in range(8)], 250, 250, *[math.inf] * 6, 250)
    job = fleet.submit(shards=8, deadline_s=3600, redundancy=policy)
    assert len(fleet.run(until=3600) and job.reports) == 8


@known("a first shard that takes long to load a model looks the same, and each restart would load it again")
@pytest.mark.parametrize("policy", ["none", "hedge"])
def test_a_job_recovers_though_every_shard_that_starts_in_its_first_ten_minutes_hangs(policy):
    fleet = Fleet([Machine() for _ in range(4)], lambda *_: Plan(math.inf if fleet.now < 600 else 1))
    job = fleet.submit(redundancy=policy)
    assert len(fleet.run(until=3600) and job.reports) == 100


@known("it looks like a hang until it ends, and by then no rerun would fit")
@pytest.mark.parametrize("policy", ["none", "hedge"])
def test_a_sound_shard_that_is_silent_until_the_jobs_last_minutes_is_not_restarted(policy):
    fleet = Fleet([Machine(8)], lambda _, __, shard: Plan(250 if shard else 3500, ends=[]))
    job = fleet.submit(shards=8, redundancy=policy)
    assert fleet.run(until=3600) and job.closed_at


@known("among many shards that fail everywhere, uneven losses show more slowly than the scores do")
def test_the_only_able_worker_is_not_convicted_though_a_quarter_of_the_shards_fail_everywhere():
    def plan(worker, job, shard):
        draw = Random(f"{job.spec.seed} {job.id} {shard}")
        if draw.random() < 0.25:
            return Plan(0.1, None)
        if draw.random() > 0.15:
            return Plan(0.1, RECORDS[draw.randint(13, 19)])
        return Plan(0.1, None if worker else RECORDS[draw.randint(0, 4)])

    for seed in range(20):
        fleet = Fleet([Machine(2) for _ in range(8)], plan, seed)
        fleet.submit(shards=4000, max_attempts=1, min_coverage=0.3, seed=seed)
        assert not fleet.run().convictions, seed


@known("a few controls may be low by chance, and would free a broken worker too")
def test_a_mended_worker_whose_rollouts_ignore_their_seeds_returns_though_no_job_has_its_group():
    assert not is_out_after(after_the_model_changes(0.5, 1, groups={"swe": [(0, 599)]}), params="math")


@known("0.5.1 can read no team in a verdict, so it is stored as a shared worker's")
def test_a_teams_worker_that_is_convicted_beside_a_node_of_0_5_returns_once_mended(monkeypatch):
    async def scenario(world):
        verdicts = Verdicts(next(iter(world.processes.values())).reducer)
        with monkeypatch.context() as patch:
            patch.setattr(PartitionMap, "known_format", 3)
            verdicts.find(("0", "red"), Verdict(worker="0", kind="convicted", reason="", task="t", bet=8))
        fleet.verdicts["0"] = verdicts.all[0]
        fleet.scheduler.set_verdicts(verdicts.all, fleet.now, verdicts.of_unknown_team)

    fleet = Fleet([Machine(4) for _ in range(5)], lambda _, __, shard: Plan(1, RECORDS[5 + shard % 11]))
    fleet.infos[0] = replace(fleet.infos[0], team="red")
    run(scenario)
    assert not is_out_after(fleet)
