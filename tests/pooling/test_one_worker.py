"""A scheduled job's intervals hold if any one of its workers is wrong, and are little wider if none is."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from benchmarks.one_worker import Case, intervals, pooled, scores_of
from clippool.model.job import Job
from clippool.model.spec import key_of
from clippool.model.stop import Goal
from clippool.pooling import ESTIMATOR_VERSION, version_for
from clippool.stopping import pool_to_goal, with_baseline
from clippool.stopping.baseline import packed, unpacked

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")
NAME_OF = {key_of(name): name for name in ("a", "gpu")}.get


def held(kind, case, version=ESTIMATOR_VERSION, seeds=60):
    found = (intervals(kind, case, seed, version) for seed in range(seeds))
    return np.mean([low <= truth <= high for ends, truth in found for low, high in ends])


@pytest.mark.slow
@pytest.mark.parametrize(
    ("kind", "case"),
    [
        ("jobs", Case(2, 50, 2, 0.9, 0.75)),
        ("jobs", Case(3, 100, 1, 0.7, 0.5, is_by_shard=True)),
        ("groups", Case(2, 100, 4, 0.9, 0.85)),
        ("pairs", Case(2, 60, 4, 0.9, 0.7)),
        ("goals", Case(2, 1000, 1, 0.9, 0.85)),
    ],
)
def test_a_gap_too_small_to_prove_is_allowed_for(kind, case):
    assert held(kind, case) >= 0.95 > held(kind, case, version=14)


@pytest.mark.parametrize(("workers", "most"), [(2, 1.4), (3, 1.4), (20, 1.1)])
def test_sound_workers_widen_it_little(workers, most):
    def width(seed, version):
        return np.ptp(intervals("jobs", Case(workers, 200), seed, version)[0])

    assert 1 < np.median([width(seed, ESTIMATOR_VERSION) / width(seed, 14) for seed in range(41)]) < most


@pytest.mark.parametrize(("others", "named"), [(0, ["a"]), (9, ["a"]), (10, []), (20, [])])
def test_a_worker_with_over_three_quarters_is_named(others, named):
    names = np.where(np.arange(40) < others, "b", "a").reshape(2, 20).T.tolist()
    scores = scores_of(np.random.default_rng(0).integers(2, size=(20, 2)) * 1.0, names)
    assert (
        pooled(Case(shards=20, rollouts=2).spec, scores, name_of=NAME_OF)[0].unchecked_workers or []
    ) == named


def test_the_only_worker_that_has_what_a_group_needs_is_named():
    spec = structs.replace(Case(shards=40, groups=4).spec, group_needs={"g0": ["gpu"]})
    names = [["gpu" if shard < 10 else f"w{shard % 2}"] for shard in range(40)]
    assert pooled(spec, scores_of(np.arange(40.0)[:, None] % 3 / 2, names), name_of=NAME_OF)[
        0
    ].unchecked_workers == ["gpu"]


def test_groups_of_one_shard_still_check_each_other():
    case = Case(2, 40, 10, keeps=0, groups=40, is_by_shard=True)
    result = pooled(case.spec, case.run(np.random.default_rng(0)))[0]
    assert result.interval[1] > 0.7 and not result.unchecked_workers


def test_a_job_of_the_last_format_is_pooled_as_its_nodes_would():
    scores, spec = (case := Case(2, 50, 2)).run(np.random.default_rng(0)), case.spec
    old, side = pooled(spec, scores, version_for(14))
    plain = pooled(structs.replace(spec, task=None, redundancy="none"), scores)[0]
    assert old == structs.replace(plain, estimator_version=14) and not side.parts
    assert pooled(spec, scores, version_for(15))[0].interval != old.interval


@pytest.mark.parametrize("passes", [False, True])
def test_partial_credit_at_an_end_of_0_to_1_leaves_room_for_an_unseen_task(passes):
    scores = abs(passes - 0.05 * np.random.default_rng(0).random((20, 1)))
    spec, scores = Case(shards=20).spec, scores_of(scores, [[f"w{at % 4}"] for at in range(20)])
    assert np.ptp(pooled(spec, scores)[0].interval) > 0.15 > 5 * np.ptp(pooled(spec, scores, 14)[0].interval)


def test_the_interval_for_these_tasks_holds_though_they_blur_the_wrong_worker():
    case, tasks = Case(6, 24, 20, keeps=0.6, is_by_shard=True), np.tile([0, 1, 1, 0, 0.9, 0.1, 1, 0], 3)
    results = [pooled(case.spec, case.run(np.random.default_rng(seed), tasks))[0] for seed in range(40)]
    assert (
        np.mean([one.interval_these_tasks[0] <= 0.5 <= one.interval_these_tasks[1] for one in results]) > 0.9
    )


def test_a_verdict_names_the_worker_that_ran_its_baseline_unchecked():
    alone, pair = (Case(workers).run(np.random.default_rng(0)) for workers in (1, 2))
    result = pooled(Case().spec, alone, name_of=lambda _: "w0")[0]
    baseline = Job(id="old", status="final", spec=Case().spec, accepted_at="", result=result)
    spec = with_baseline(Case(goal=Goal(baseline="old")).spec, baseline, alone)
    assert pool_to_goal(spec, pair, str).unchecked_workers == ["w0"]


def test_a_goal_keeps_who_ran_its_baseline():
    side = pooled((case := Case(3, 50, 4)).spec, case.run(np.random.default_rng(0)))[1]
    goal = Goal(baseline="old", margin=0.1, baseline_scores=packed(side))
    assert all(map(np.array_equal, unpacked(replace(case, goal=goal).spec).parts, side.parts))


def test_among_many_workers_the_interval_for_these_tasks_is_hardly_wider():
    def width(seed, version):
        case = Case(60, 30, 4)
        return np.ptp(
            pooled(case.spec, case.run(np.random.default_rng(seed)), version)[0].interval_these_tasks
        )

    assert np.median([width(seed, ESTIMATOR_VERSION) / width(seed, 14) for seed in range(21)]) < 1.1
