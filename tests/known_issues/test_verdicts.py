"""Open bugs of the estimator. Those that need a team's own scheduler do not run ours."""

from functools import partial
from statistics import mean

import numpy as np
import pytest

from benchmarks import shared_shards
from benchmarks.lost_draws import World, measure
from benchmarks.scheduler_evidence import LARGE_SHARDS
from clippool.model.causes import SUSPICIONS
from clippool.pooling.killers import may_have_killed
from clippool.scheduler import checks, ranks
from tests.known_issues import scheduled
from tests.pooling.test_replaced_workers import with_a_quick_worker
from tests.scheduler.labs import Lab

pytestmark = pytest.mark.slow


def bias_of(story, runs):
    return mean(story(seed)[0] for seed in range(runs))


def known(reason, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


@known("a wave that takes every sound worker leaves only their quick outcomes, like the broken one's")
def test_a_quick_broken_worker_is_cut_after_a_wave_that_took_all_the_others():
    runs = [with_a_quick_worker(seed, taken=5) for seed in range(8)]
    assert all(result.estimate == pytest.approx(truth, abs=0.03) for result, truth in runs)


@known("a handful of low scores do not tell a broken worker from one that drew hard tasks")
def test_a_short_job_that_a_broken_worker_of_three_ran_has_a_true_estimate():
    assert abs(bias_of(partial(scheduled.one_broken_of_few, workers=3, shards=10), 8)) < 0.25


@known("after a wave that takes every draw of some age, only slow tasks show what such draws score")
def test_two_waves_leave_no_bias_in_a_large_job_of_two_rollouts_a_task():
    _, bias, *_ = measure(World("cost", "waves", 33_000, 2), trials=3, seed=0)
    assert abs(bias) < 0.25


@known("jobs that end before any broken worker has run enough to stand out count its scores")
def test_a_new_fleets_first_jobs_have_no_bias_from_its_broken_workers():
    lab = Lab("slow passes", jobs=((30, 4),) * 8, slow=0, broken=6, preempted=0, crashed=0)
    assert abs(lab.run(0).bias) < 0.25


@known("the estimator compares ages only to the second")
def test_a_steady_loss_of_machines_leaves_no_bias_in_brief_draws():
    assert abs(bias_of(scheduled.brief_lone_deaths, 1)) < 0.25


@known("a few deaths' ages do not tell killers from machines, where draws end at any age")
def test_a_small_job_whose_draws_kill_their_workers_as_they_end_has_no_bias():
    assert abs(bias_of(scheduled.killers_at_ends, 8)) < 0.25


@known("a few draws that ended just before a close do not show that the others were about to")
def test_a_small_job_that_is_resumed_on_quicker_machines_has_no_bias():
    assert abs(bias_of(scheduled.resumed_on_quicker_machines, 8)) < 0.25


@known("replicas keep running draws' ages only in memory, and a draw with no age keeps its stand-in's score")
def test_a_job_that_is_resumed_after_its_replicas_restarted_has_no_bias():
    assert abs(bias_of(scheduled.resumed_with_no_ages, 8)) < 0.25


@known("a few stand-ins do not show which of the earlier job's draws were hung")
def test_a_job_that_is_resumed_early_with_hung_and_long_draws_has_no_bias():
    assert abs(bias_of(scheduled.resumed_with_hangs, 3)) < 0.25


@known("workers that lose half of their passes, and share only slow shards' tails, are too faint to find")
def test_a_tenth_of_the_workers_that_lose_half_of_their_passes_leave_no_bias():
    bias, *_ = shared_shards.measure(shared_shards.Fleet("helpers", "halved"), trials=3, seed=0)
    assert abs(bias) < 0.25


@known("stand-ins that later waves take at about their lost draws' ages, by chance, pass for killers")
def test_waves_that_take_stand_ins_at_any_age_leave_no_draw_unknown():
    ages = np.random.default_rng(0).uniform(5, 40, 26)
    lost = np.full(26, SUSPICIONS.index("early"))
    assert not may_have_killed(lost, np.arange(26) // 2, ages, np.zeros(26, bool), 1000).any()


@known("a suspect is checked only once a job has dealt all of its shards")
def test_a_broken_generator_of_a_few_large_shards_is_convicted_after_two():
    assert LARGE_SHARDS.run(200).delay <= 200


@known("its scores are those of a worker that passes a fifth less often, where all lose a tenth by chance")
def test_a_worker_that_loses_passes_while_the_others_lose_failures_gains_no_evidence():
    random, block = np.random.default_rng(0), np.arange(3000).repeat(6)
    scores, is_own = 1.0 * (random.random(len(block)) < 0.5), np.arange(len(block)) % 6 == 0
    scores[(scores == is_own) & (random.random(len(block)) < 0.2)] = np.nan
    won = ranks.winnings(block, scores, 0.0 * block, 0.0 * block + 1, is_own * 1, 2)
    assert won[1].min(0).max() < checks.CONVICTED
