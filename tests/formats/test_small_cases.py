"""Small files, made up after faults seen on public results, each with the answer of a textbook."""

import math
import statistics

import pytest

from tests.commands import as_csv, as_json, run

pytestmark = pytest.mark.integration

UNIT = ("--value-range", 0, 1)


def pool(header, rows, *options):
    return as_json("pool", *options, stdin=as_csv(header, rows))


def textbook(scores):
    return statistics.fmean(scores), statistics.stdev(scores) / math.sqrt(len(scores))


def figures(result):
    return result["estimate"], result["stderr"]


def passes(count, n):
    """The report of a shard with this many passes."""
    rate = count / n
    return rate, (n - 1) / (rate * (1 - rate)) if 0 < count < n else None, n


@pytest.mark.parametrize("options", [UNIT, ()])
def test_the_few_solved_tasks_of_a_hard_benchmark_count(options):
    counts = [10] * 33 + [0] * 250 + [1] * 12 + [2] * 5
    result, _ = pool("estimate,precision,n", [passes(count, 10) for count in counts], *options)
    assert figures(result) == pytest.approx(textbook([count / 10 for count in counts]), rel=0.05)
    assert not result["flags"]["undecided"]


@pytest.mark.parametrize("n", [8, 64])
def test_one_solved_task_of_ten_counts(n):
    rows = [passes(n * (task == 3), n) for task in range(10)]
    result, _ = pool("estimate,precision,n", rows, *UNIT, "--rollouts-per-shard", n)
    assert figures(result) == pytest.approx((0.1, 0.1), rel=0.1)


def test_tasks_that_reach_a_cost_cap_count():
    costs = [4 if task % 10 == 5 else 0.1 + task % 7 / 100 for task in range(300)]
    result, _ = pool("task_id,score", [(f"t{task}", cost) for task, cost in enumerate(costs)])
    assert figures(result) == pytest.approx(textbook(costs), rel=0.02)


def test_tasks_weigh_alike_however_often_they_ran():
    rows = [(f"t{task}", int(run > 0)) for task in range(9) for run in range(4)] + [("long", 0)] * 54
    result, notes = pool("task_id,score", rows, *UNIT)
    assert result["estimate"] == pytest.approx(0.675)
    assert "By rollout the mean is 0.300" in notes
    assert pool("task_id,score", rows, *UNIT, "--weighting", "auto")[0]["estimate"] == pytest.approx(0.3)


STUDIES = [*((effect, 0.04, 100) for effect in (0.6, 0.5, 0.7, 0.55, 0.65)), (0.1, 0.0004, 10_000)]
FIXED_EFFECT = (25 * 3 + 2500 * 0.1) / 2625


def test_a_big_study_gets_its_weight_once_its_size_is_declared():
    result, _ = pool(
        "estimate,variance,n", STUDIES, "--weighting", "precision", "--max-rollouts-per-shard", 10_000
    )
    assert figures(result) == pytest.approx((FIXED_EFFECT, 2625**-0.5), rel=0.02)


def test_a_big_study_that_was_clipped_stays_in_the_interval():
    low, high = pool("estimate,variance,n", STUDIES, "--weighting", "precision")[0]["interval"]
    assert low < FIXED_EFFECT < high
    out = run("pool", "--weighting", "precision", stdin=as_csv("estimate,variance,n", STUDIES))[1]
    assert "clipped" in out.splitlines()[-1] and "--max-rollouts-per-shard" in out.splitlines()[-1]


def test_the_interval_allows_for_rollouts_with_no_score():
    rows = [(shard, None if rollout else 1) for shard in range(25) for rollout in range(4)]
    result, _ = pool("shard,score", rows)
    assert (result["rollouts"], result["unscored"], result["rollout_coverage"]) == (25, 75, 0.25)
    assert result["interval"][0] <= 0.25
    out = run("pool", stdin=as_csv("shard,score", rows))[1]
    assert "25 of 100 have a score" in out and "may be anything from 0 to 1: run them again" in out


def test_rows_that_share_a_key_but_differ_are_refused_or_if_workers_sent_them_flagged():
    rows = [("bank", 7, 1, 1), ("bank", 8, 1, 1), ("mail", 7, 1, 0), ("mail", 8, 1, 1)]
    code, _, error = run("pool", stdin=as_csv("domain,task_id,epoch,score", rows))
    assert code and "--group-by 'domain'" in error
    result, notes = pool("worker,task_id,epoch,score", rows)
    assert result["flags"]["conflicting"] == [[0, 0]]
    assert "differ from another row of the same rollout, as line 4 does from line 2" in notes
    assert pool("domain,task_id,epoch,score", rows, "--group-by", "domain")[0]["estimate"] == 0.75


def test_a_trial_that_was_written_twice_counts_once():
    result, _ = pool("task_id,trial,score", [("x", 0, 0), ("y", 0, 1), ("y", 0, 1)])
    assert (result["estimate"], result["rollouts"]) == (0.5, 2)


@pytest.mark.parametrize("column", ["instance_id", "question_id", "Problem", "id"])
def test_runs_of_one_task_are_one_shard_whatever_its_column_is_called(column):
    rows = [(f"repo-{task}", task % 2 == 0) for task in range(4) for _ in range(12)]
    result, _ = pool(f"{column},resolved", rows, "--metric", "resolved")
    assert (result["counted"], result["stderr"]) == ([[0, 3]], pytest.approx(0.289, rel=0.05))


def test_pass_fail_scores_show_their_range_and_others_do_not():
    result, _ = pool("pass,calls", [(1, 1), (0, 0), (1, 2), (0, 0)], "--metric", "pass", "--metric", "calls")
    assert result["interval"] == pytest.approx([0.036, 0.964], abs=0.001)
    assert result["clip_bound"] == pytest.approx(0.5)
    assert result["metrics"]["calls"]["interval"][1] > 2


def test_a_large_offset_does_not_change_the_error():
    noise = [-0.5, -0.2, 0.0, 0.1, 0.3, 0.4]
    near, far = (pool("estimate,precision,n", [(at + x, 5, 5) for x in noise])[0] for at in (7, 3e9))
    assert far["stderr"] == pytest.approx(near["stderr"], rel=0.01)
    assert far["stderr"] == pytest.approx(30**-0.5, rel=0.1)
