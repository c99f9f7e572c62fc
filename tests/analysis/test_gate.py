import numpy as np
import pytest
from statsmodels.stats.weightstats import ttost_paired

from benchmarks.sweeps import evaluation, groups_of
from clippool import Invalid, compare, gate, read_files
from clippool.analysis.compare import NO_FINDING, findings
from tests.commands import as_csv


def compared(a, b, **fields):
    return compare(
        *(evaluation(*own, value_range=None, own_scores=True, **fields) for own in (("a", a), ("b", b)))
    )


def test_the_gate_is_the_usual_test_of_non_inferiority():
    a, b = np.random.default_rng(0).normal([[[0]], [[-0.1]]], 1, (2, 400, 4))
    found, outcomes = compared(a, b), []
    for margin in np.arange(12) / 50:
        p = ttost_paired(b.mean(1), a.mean(1), -margin, 9)[1][1]
        outcomes.append("pass" if p < 0.025 else "worse" if p > 0.975 else "cannot_tell")
        assert gate(found, margin).outcome == outcomes[-1]
        assert gate(compared(-a, -b), margin, lower_is_better=True).outcome == outcomes[-1]
    assert len(set(outcomes)) == 3
    for margin in -1, np.nan, np.inf:
        with pytest.raises(Invalid, match="margin"):
            gate(found, margin)


def test_one_group_that_is_shown_to_be_worse_fails_a_better_whole():
    a, b = np.random.default_rng(1).normal([[[0]], [[0.5]]], 1, (2, 400, 4))
    b[3::10] -= 1.5
    found = compared(a, b, groups=groups_of(400, 10))
    assert (gate(found, 0.1).outcome, gate(found, 0.1).groups) == ("worse", ["s3"])
    assert gate(found, 1) and gate(found, 1, each_group=True).outcome == "cannot_tell"


@pytest.mark.slow
def test_many_equal_groups_seldom_give_a_finding():
    rng, alone, corrected, failed = np.random.default_rng(2), 0, 0, 0
    for _ in range(60):
        found = compared(*rng.normal(0, 1, (2, 600, 2)), groups=groups_of(600, 20))
        alone += any(one.finding("b") != NO_FINDING for one in found.by_group.values())
        corrected += set(findings(found.by_group, "b").values()) != {NO_FINDING}
        failed += gate(found, 0).outcome == "worse"
    assert alone > 20 and corrected <= 5 and failed <= 3


def test_a_candidate_that_skipped_tasks_does_not_pass():
    scores, names = np.random.default_rng(3).random((100, 4)), [f"t{at}" for at in range(100)]
    found = compare(
        evaluation("a", scores, shard_names=names), evaluation("b", scores[:90], shard_names=names[:90])
    )
    assert not gate(found, 0.05) and "lacks 10 of the tasks" in str(gate(found, 0.05))


@pytest.mark.parametrize("paired", [True, False])
def test_a_file_that_lacks_its_failed_rollouts_or_some_tasks_does_not_pass(tmp_path, paired):
    scores = 1 * (np.random.default_rng(4).random((300, 10)) < 0.6)

    def verdict(is_kept):
        for name, kept in ("a", scores >= 0), ("b", is_kept & (scores >= 0)):
            rows = [(f"t{task}", epoch, scores[task, epoch]) for task, epoch in np.argwhere(kept)]
            (tmp_path / name).write_text(as_csv("task_id,epoch,score", rows))
        return gate(compare(read_files(tmp_path / "a"), read_files(tmp_path / "b"), paired=paired), 0.04)

    assert "rollouts that only one has" in str(verdict((scores == 1) | (np.arange(10) > 2)))
    assert "lacks 30 of the tasks" in str(verdict(np.arange(300)[:, None] >= 30))
    assert verdict(np.arange(10) < 8) and verdict(np.arange(3000).reshape(300, 10) > 0)
