"""A worker's death cuts a draw short. The estimate allows for its age, and the interval for any score."""

import numpy as np
import pytest

from clippool import pool
from clippool.model.censoring import MIN_AGE_S
from clippool.model.provenance import LostDraw, Provenance, pack_seconds
from tests.pooling.test_replaced_workers import pooled
from tests.pooling.worlds import holds

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")


def job(seed, rollouts, cause, at_ends=0.0):
    """Failures take five times as long. Any draw may be lost, at a steady rate or as it ends."""
    rng, shape = np.random.default_rng(seed), (2000 // rollouts, rollouts)
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.6)
    first_s, again_s = np.where(scores, 1, 5) * rng.lognormal(0, 0.3, scores.shape)
    age_s = rng.exponential(25, shape) / max(1 - at_ends, 1e-9)
    age_s = np.where(rng.random(shape) < at_ends / 10, np.minimum(age_s, 0.98 * first_s), age_s)
    is_lost = age_s < first_s
    counted, seconds = np.where(is_lost, again, first), np.where(is_lost, again_s, first_s)
    return pooled(counted, np.full(shape, ""), None, seconds, age_s * is_lost, cause), first, is_lost


@pytest.mark.parametrize("rollouts", [1, 4, 20])
def test_deaths_that_ignore_the_outcome_leave_no_bias(rollouts):
    runs = [job(seed, rollouts, "died") for seed in range(20)]
    assert abs(np.mean([result.estimate - first.mean() for result, first, _ in runs])) < 0.003
    assert runs[0][0].estimate == pytest.approx(job(0, rollouts, "preempted")[0].estimate)


@pytest.mark.parametrize("rollouts", [1, 4, 20])
@pytest.mark.parametrize("at_ends", [0.5, 1])
def test_draws_that_kill_their_workers_as_they_end_leave_no_bias(rollouts, at_ends):
    runs = [job(seed, rollouts, "died", at_ends) for seed in range(20)]
    assert abs(np.mean([result.estimate - first.mean() for result, first, _ in runs])) < 0.003
    assert all(result.unknown_draws >= is_lost.sum() for result, _, is_lost in runs)
    assert at_ends < 1 or not np.median([result.age_correction for result, *_ in runs])


@pytest.mark.parametrize("age_s", [0.6, 1, 1.5])
def test_machines_that_go_one_by_one_at_one_age_are_corrected_for(age_s):
    rng, shape = np.random.default_rng(0), (1000, 1)
    costs, again = rng.lognormal(0, 0.5, (2, *shape))
    ages = age_s * rng.uniform(0.95, 1.05, shape)
    costs = np.where(is_lost := (ages < costs) & (rng.random(shape) < 0.2), again, costs)
    died, preempted = (
        pooled(costs, np.full(shape, ""), None, costs, ages * is_lost, cause, value_range=None)
        for cause in ("died", "preempted")
    )
    assert died.estimate == pytest.approx(preempted.estimate, abs=0.001)


@pytest.mark.parametrize("seed", range(40))
def test_no_correction_takes_a_pass_rate_past_0_or_1_though_it_has_no_range(seed):
    rng, shape = np.random.default_rng(seed), (25, 1 + seed % 3)
    seconds, ages = rng.lognormal(0, 0.3, shape), rng.lognormal(1, 2, shape) * (rng.random(shape) < 0.6)
    passes = 1.0 * ((seconds > 1) == seed % 2)
    assert 0 <= pooled(passes, np.full(shape, ""), None, seconds, ages, value_range=None).estimate <= 1


@pytest.mark.parametrize("rollouts", [1, 4, 20])
def test_the_interval_still_allows_each_crashed_draw_any_score(rollouts):
    result, first, is_lost = job(0, rollouts, "died")
    room = next(one for one in result.doubts if one.cause == "redrawn")
    assert result.unknown_draws >= is_lost.sum() and room.above + room.below < 1.1 * is_lost.mean()
    for score in 0, 1:
        mean = np.where(is_lost, score, first).mean()
        assert result.estimate - room.below - 0.003 < mean < result.estimate + room.above + 0.003
        assert holds(result.interval, mean)


def test_a_crash_of_the_draws_own_process_keeps_its_stand_in():
    """It may come as the draw ends, so its age does not show that the draw would have run on."""
    result, *_ = job(0, 4, "crashed")
    assert not result.age_correction and result.estimate == job(0, 4, "error")[0].estimate


@pytest.mark.parametrize("rollouts", [1, 8])
def test_draws_that_hang_and_then_kill_their_workers_are_each_unknown_once(rollouts):
    rng, shape = np.random.default_rng(0), (800 // rollouts, rollouts)
    passes, is_lost = 1.0 * (rng.random(shape) < 0.5), rng.random(shape) < 0.12
    seconds, ages = (0.2 + passes) * rng.uniform(0.7, 1.3, shape), rng.uniform(4, 4.2, shape) * is_lost
    result = pooled(passes, np.full(shape, ""), None, seconds, ages, "died")
    assert result.unknown_draws == is_lost.sum() and np.ptp(result.interval) < 0.23
    assert result.estimate == pytest.approx(passes.mean(), abs=0.01)


@pytest.mark.parametrize("rollouts", [1, 4])
def test_draws_that_were_hung_at_a_close_do_not_get_the_score_of_one_that_outlasts_them(rollouts):
    rng, shape = np.random.default_rng(0), (1200 // rollouts, rollouts)
    passes, is_lost = 1.0 * (rng.random(shape) < 0.5), rng.random(shape) < 0.12
    seconds, ages = (0.2 + passes) * rng.uniform(0.7, 1.3, shape), rng.uniform(4, 4.2, shape) * is_lost
    seconds[tuple(np.argwhere(passes * ~is_lost)[0])] = 6
    result = pooled(passes, np.full(shape, ""), None, seconds, ages, "retried")
    assert result.estimate == pytest.approx(passes.mean(), abs=0.002)


@pytest.mark.parametrize("one_outlasts", [False, True])
def test_a_hung_group_keeps_its_stand_ins_while_a_slow_one_beside_it_is_corrected(one_outlasts):
    rng, shape, is_slow = np.random.default_rng(0), (1200, 1), np.arange(1200)[:, None] >= 600
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.5)
    first_s, again_s = (
        np.where(scores, 0.2, 0.6) * np.where(is_slow, 8, 1) * rng.uniform(0.8, 1.2, scores.shape)
    )
    ages = rng.uniform(3.5, 3.7, shape) * np.where(is_slow, first == 0, rng.random(shape) < 0.4)
    counted, seconds = np.where(ages > 0, (again, again_s), (first, first_s))
    seconds[np.flatnonzero((ages == 0) & (first == 0))[0]] += 5 * one_outlasts
    result = pooled(counted, np.full(shape, ""), None, seconds, ages, "retried", groups=is_slow[:, 0] * 1)
    quick, slow = (one.estimate for one in result.by_group.values())
    assert (quick, slow) == pytest.approx((counted[:600].mean(), first[600:].mean()), abs=0.01)


@pytest.mark.parametrize("cause", ["retried", "died"])
@pytest.mark.parametrize("shape", [(100, 1), (2000, 1), (2000, 2)])
def test_long_stand_ins_are_the_heirs_if_every_slow_first_draw_was_cut_short(cause, shape):
    rng = np.random.default_rng(0)
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.5)
    first_s, again_s = np.where(scores, 1.6, 4.8) * rng.uniform(0.8, 1.2, scores.shape)
    ages = rng.uniform(3.5, 3.7, shape) * (first == 0)
    counted, seconds = np.where(ages > 0, (again, again_s), (first, first_s))
    result = pooled(counted, np.full(shape, ""), None, seconds, ages, cause)
    assert result.estimate == pytest.approx(first.mean(), abs=0.01)


def hung_and_long(begun, seeds=range(20)):
    """The errors of resumed jobs of 400 draws, of which so many had begun. Many of those hung."""
    errors = []
    for rng in map(np.random.default_rng, seeds):
        first, again = scores = 1.0 * (rng.random((2, 400, 1)) < 0.5)
        is_long = (scores == 0) & (rng.random(scores.shape) < 0.07)
        first_s, again_s = np.where(is_long, 7, 0.5) * rng.uniform(0.8, 1.2, scores.shape)
        has_begun = np.arange(400)[:, None] < begun
        ages = rng.uniform(4.5, 5, (400, 1)) * has_begun * ((rng.random((400, 1)) < 0.3) | is_long[0])
        counted, seconds = np.where(ages > 0, (again, again_s), (first, first_s))
        result = pooled(counted, np.full((400, 1), ""), None, seconds, ages, "retried")
        errors.append(result.estimate - first.mean())
    return errors


def test_a_few_truly_long_draws_do_not_give_their_score_to_many_hung_ones():
    assert abs(np.mean(hung_and_long(400))) < 0.01


def test_the_later_jobs_long_draws_do_not_make_the_earlier_jobs_hangs_look_rarer():
    assert abs(np.mean(hung_and_long(280, range(250)))) < 0.006


@pytest.mark.parametrize("speed", [0.6, 0.3])
def test_draws_that_ran_at_a_close_were_not_hung_just_because_their_stand_ins_are_quicker(speed):
    rng, shape = np.random.default_rng(0), (400, 1)
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.5)
    first_s, again_s = np.where(scores, rng.uniform(1, 3, scores.shape), rng.uniform(3, 6, scores.shape))
    ages = rng.uniform(3.7, 3.9, shape)
    counted, seconds = np.where(is_lost := ages < first_s, (again, speed * again_s), (first, first_s))
    result = pooled(counted, np.full(shape, ""), None, seconds, ages * is_lost, "retried")
    assert result.estimate < counted.mean() - 0.05


@pytest.mark.parametrize("rollouts", [1, 5])
def test_a_draw_with_no_age_moves_no_estimate_however_brief_the_others_are(rollouts):
    rng, shape = np.random.default_rng(0), (30, rollouts)
    scores, ages = rng.random(shape), MIN_AGE_S * (rng.random(shape) < 0.3)
    assert not pooled(scores, np.full(shape, ""), None, scores / 5000, ages).age_correction


def dated_by_heartbeats(seed, unit_s, at_ends):
    """A death is put between the heartbeats, a second apart, that came before it and did not come after."""
    rng, shape = np.random.default_rng(seed), (500, 4)
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.5)
    first_s, again_s = np.where(scores, 1, 5) * rng.lognormal(0, 0.2, scores.shape) * unit_s / 3
    age_s = (
        np.where(rng.random(shape) < 0.1, first_s, np.inf) if at_ends else rng.exponential(10 * unit_s, shape)
    )
    counted, seconds = np.where(is_lost := age_s <= first_s, (again, again_s), (first, first_s))
    ages = np.where(is_lost, np.floor(age_s) + 0.4, 0)
    return pooled(counted, np.full(shape, ""), None, seconds, ages, "died").estimate - first.mean()


@pytest.mark.parametrize(("unit_s", "at_ends"), [(1, False), (1, True), (3, False), (3, True), (0.3, True)])
def test_ages_that_are_known_only_to_a_heartbeat_still_tell_killers_from_machines(unit_s, at_ends):
    assert abs(np.mean([dated_by_heartbeats(seed, unit_s, at_ends) for seed in range(20)])) < 0.006


def rolling(seed, draws, passes_s, failures_s, deaths_s):
    """All draws begin together, and three machines in ten go over a while. The bias, in standard errors."""
    rng, shape = np.random.default_rng(seed), (draws, 1)
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.5)
    first_s, again_s = np.where(scores, *(rng.uniform(*own, scores.shape) for own in (passes_s, failures_s)))
    ages = rng.uniform(*deaths_s, shape)
    is_lost = (rng.random(shape) < 0.3) & (ages < first_s)
    counted, seconds = np.where(is_lost, (again, again_s), (first, first_s))
    result = pooled(counted, np.full(shape, ""), None, seconds, ages * is_lost, "died")
    return (result.estimate - first.mean()) / (0.5 / draws**0.5)


@pytest.mark.parametrize("times", [[(6, 14), (14, 22), (8, 19)], [(12, 24), (40, 44), (13, 25)]])
def test_machines_that_begin_to_go_after_the_draws_began_are_corrected_for(times):
    assert abs(np.mean([rolling(seed, 200, *times) for seed in range(30)])) < 0.25


@pytest.mark.parametrize("deaths_s", [(10, 21), (8, 22)])
def test_machines_that_go_while_draws_that_began_together_end_leave_no_bias(deaths_s):
    assert abs(np.mean([rolling(seed, 1000, (8, 14), (10, 22), deaths_s) for seed in range(20)])) < 0.25


def test_a_young_stand_in_that_goes_with_the_last_machines_does_not_make_the_rest_pass_for_killers():
    rng = np.random.default_rng(0)
    first, again = scores = 1.0 * (rng.random((2, 1000)) < 0.5)
    first_s, again_s = np.where(scores, rng.uniform(8, 14, scores.shape), rng.uniform(10, 22, scores.shape))
    ages = rng.uniform(10, 21, 1000)
    is_lost = (rng.random(1000) < 0.3) & (ages < first_s)
    counted, seconds = np.where(is_lost, (again, again_s), (first, first_s))
    lost = [[age_s] * bool(was) for age_s, was in zip(ages.tolist(), is_lost, strict=True)]
    lost[is_lost.argmax()].append(1.5)
    provenance = [
        Provenance(
            "",
            lost=tuple(LostDraw(0, "crashed", age_s, cut_short=True) for age_s in own),
            seconds=pack_seconds([length_s]),
        )
        for own, length_s in zip(lost, seconds, strict=True)
    ]
    result = pool(counted, [np.inf] * 1000, [1] * 1000, provenance=provenance, value_range=(0, 1))
    assert result.estimate == pytest.approx(first.mean(), abs=0.008)


def resumed_more_quickly(seed, draws):
    """The job is closed while its failures are ending, and no stand-in runs as long. In standard errors."""
    rng, shape = np.random.default_rng(seed), (draws, 1)
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.5)
    first_s, again_s = np.where(scores, rng.uniform(1, 3, scores.shape), rng.uniform(3, 6, scores.shape))
    ages = rng.uniform(4.17, 4.2, shape)
    counted, seconds = np.where(is_lost := ages < first_s, (again, 0.6 * again_s), (first, first_s))
    result = pooled(counted, np.full(shape, ""), None, seconds, ages * is_lost, "retried")
    return (result.estimate - first.mean()) / (0.5 / draws**0.5)


def test_draws_that_were_next_to_end_at_a_close_were_not_hung():
    assert abs(np.mean([resumed_more_quickly(seed, 160) for seed in range(30)])) < 0.25


def test_draws_just_past_the_longest_were_hung_if_their_stand_ins_ran_as_long_as_any():
    rng, shape = np.random.default_rng(0), (800, 1)
    passes, is_lost = 1.0 * (rng.random(shape) < 0.5), rng.random(shape) < 0.12
    seconds = (0.2 + passes) * rng.uniform(0.7, 1.3, shape)
    result = pooled(passes, np.full(shape, ""), None, seconds, 1.001 * seconds.max() * is_lost, "retried")
    assert result.estimate == pytest.approx(passes.mean())


def test_stand_ins_that_run_more_slowly_do_not_make_hung_draws_pass_for_slow_outcomes():
    rng, shape = np.random.default_rng(0), (400, 1)
    passes, is_lost = 1.0 * (rng.random(shape) < 0.5), rng.random(shape) < 0.2
    seconds = np.where(passes, 0.3, 1.5) * rng.uniform(0.7, 1.3, shape) * np.where(is_lost, 3, 1)
    result = pooled(
        passes, np.full(shape, ""), None, seconds, rng.uniform(4.5, 5, shape) * is_lost, "retried"
    )
    assert result.estimate == pytest.approx(passes.mean(), abs=0.006)


def test_one_long_draw_does_not_hide_that_brief_ones_kill():
    rng, shape = np.random.default_rng(0), (2000, 1)
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.5)
    first_s, again_s = np.where(scores, 0.1, 0.4) * rng.uniform(0.9, 1.1, scores.shape)
    counted, seconds = np.where(is_lost := rng.random(shape) < 0.1, (again, again_s), (first, first_s))
    seconds[is_lost.argmin()] = 30
    result = pooled(counted, np.full(shape, ""), None, seconds, 0.4 * is_lost, "died")
    assert result.estimate == pytest.approx(first.mean(), abs=0.015)


def test_a_majority_of_brief_draws_does_not_make_the_deaths_of_long_ones_pass_for_killers():
    rng, shape = np.random.default_rng(0), (2000, 1)
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.94)
    first_s, again_s = np.where(scores, 0.05, 6) * rng.uniform(0.9, 1.1, scores.shape)
    ages = rng.exponential(15, shape)
    counted, seconds = np.where(is_lost := ages < first_s, (again, again_s), (first, first_s))
    result = pooled(counted, np.full(shape, ""), None, seconds, ages * is_lost, "died")
    assert result.estimate == pytest.approx(first.mean(), abs=0.003)


@pytest.mark.parametrize("at_ends", [False, True])
def test_the_deaths_of_long_draws_are_judged_though_brief_ones_take_most_of_the_time(at_ends):
    def error(rng):
        first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.97)
        first_s, again_s = np.where(scores, 0.3, 6) * rng.uniform(0.85, 1.15, scores.shape)
        ages = np.where(rng.random(shape) < 0.04, first_s, np.inf) if at_ends else rng.exponential(15, shape)
        counted, seconds = np.where(is_lost := ages <= first_s, (again, again_s), (first, first_s))
        result = pooled(counted, np.full(shape, ""), None, seconds, np.where(is_lost, ages, 0), "died")
        return result.estimate - first.mean()

    shape = 2000, 1
    assert abs(np.mean([error(np.random.default_rng(seed)) for seed in range(10)])) < 0.001
