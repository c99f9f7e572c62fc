"""Counting and listing a table's failed draws."""

import cProfile
import random
from collections import Counter

import numpy as np

from clippool.model.causes import Cause
from clippool.model.draws import DRAW, Draws, Runner, Stage
from clippool.model.rollouts import Layout
from clippool.model.spec import Spec
from clippool.model.traces import ErrorCount, Errors
from clippool.protocol.job.drawn_notes import errors_so_far
from clippool.protocol.reports.draws.gates import Gates
from clippool.protocol.reports.draws.runners import Runners
from clippool.protocol.reports.draws.table import DrawTable
from clippool.protocol.reports.failed_draws import errors_in, logs_in

RUNNER = Runner("w")


def draws_of(listed):
    """Each is a rollout, its draw, a stage, a cause and a trace."""
    rows = np.zeros(len(listed), DRAW)
    *columns, traces = zip(*listed, strict=True)
    rows["rollout"], rows["draw"], rows["stage"], rows["cause"] = columns
    rows["runner"], rows["epoch"], rows["uri_bytes"] = RUNNER.key, 1, 3
    rows["trace_bytes"] = [len(one.encode()) for one in traces]
    scores = np.where(rows["stage"] == Stage.SCORED, 0.0, np.nan)
    text = "".join(f"uri{one}" for one in traces).encode()
    return Draws(rows.tobytes(), scores.tobytes(), text, {RUNNER.key: RUNNER})


def declared(traces):
    return draws_of([(at, 0, Stage.SCORED, Cause.ERROR, one) for at, one in enumerate(traces)])


def counted(draws):
    return errors_in(draws, 4, lambda: 0)


def test_errors_are_counted_by_their_first_lines():
    rng = random.Random(1)
    kinds = [f"Érror {letter * rng.randrange(1, 90)}" for letter in "abcdefghijklmn"]
    lines = rng.choices(kinds, range(1, 15), k=5_000)
    found = counted(declared([line + rng.choice(["", "\n", "\nTraceback\n" * 40]) for line in lines]))
    expected = [
        ErrorCount(line, count, lines.index(line) // 4) for line, count in Counter(lines).most_common(10)
    ]
    assert found == Errors(5_000, 0, {"error": 5_000}, expected)


def test_ids_do_not_split_an_error_and_a_long_one_is_cut():
    traces = [f"429 for req_{at**5:x}1, id 3f-abcd-{at}: x{'é' * 400}" for at in range(9)] + ["", "\0a", ""]
    long, empty, odd = counted(declared(traces)).commonest
    assert (long.draws, long.varies, long.error) == (
        9,
        True,
        traces[0].encode()[:300].decode(errors="ignore") + "…",
    )
    assert (empty, odd) == (ErrorCount("error", 2, 2), ErrorCount("\0a", 1, 2))


def test_only_a_score_that_counts_is_declared_and_only_a_fault_is_a_failure():
    listed = [
        (0, 0, Stage.LOST, Cause.CRASHED, "died"),
        (0, 1, Stage.SCORED, Cause.TIMEOUT, "slow"),
        (1, 0, Stage.SCORED, Cause.NONE, ""),
        (1, 1, Stage.SCORED, Cause.ERROR, "a copy"),
        (2, 0, Stage.LOST, Cause.PREEMPTED, "notice"),
        (2, 1, Stage.DENIED, Cause.RETRIED, "void"),
    ]
    found = counted(draws_of(listed))
    assert (found.declared, [one.error for one in found.commonest]) == (
        {"timeout": 1},
        ["died", "slow", "a copy"],
    )
    assert counted(draws_of(listed[4:])) is None


def test_no_python_runs_for_each_failure():
    draws = declared([f"no credit for req_{at}\nTraceback" for at in range(40_000)])
    with cProfile.Profile() as profile:
        [error] = counted(draws).commonest
    assert error.draws == 40_000 and sum(one.callcount for one in profile.getstats()) < 2_000


def test_a_running_job_with_many_failures_is_sampled():
    table = DrawTable(layout := Layout(10_000, 4), [(0, 1)], Runners(), Gates(1), 0)
    table.merge(draws_of([(0, 0, Stage.SCORED, Cause.NONE, "")]))
    assert errors_so_far(table, layout) is None
    table.merge(draws_of([(1, 0, Stage.LOST, Cause.PREEMPTED, ""), (1, 1, Stage.SCORED, Cause.ERROR, "a")]))
    assert errors_so_far(table, layout) == Errors(1, 2, {"error": 1}, [ErrorCount("a", 1, 0)])
    table.merge(draws_of([(at, 0, Stage.SCORED, Cause.ERROR, "ab"[at % 4 == 0]) for at in range(2, 40_000)]))
    found = errors_so_far(table, layout)
    assert (found.estimated, found.draws, found.scores) == (True, 39_999, 40_000)
    assert np.allclose([one.draws for one in found.commonest], [30_000, 10_000], atol=1_500)


def test_a_page_has_the_last_draws_of_a_rollout_that_has_too_many():
    draws = draws_of([(4 + at // 60, at % 60, Stage.LOST, Cause.ERROR, "no") for at in range(62)])
    page = logs_in(Spec(shards=2, rollouts_per_shard=4, deadline_s=1, task="a:b"), draws, 4)
    assert ([one.attempt for one in page.draws], page.next) == (list(range(10, 60)), 1)
