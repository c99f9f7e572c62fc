"""Jobs whose workers ran unlike parts of the same shards, as after a wave or under `replicate`."""

from itertools import pairwise

import numpy as np
import pytest
from msgspec import UNSET

from clippool import pool
from clippool.model.provenance import LostDraw, Provenance, pack_ran_by, pack_seconds
from tests.pooling.worlds import holds

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")


def pooled(scores, names, owners=None, seconds=None, lost=None, cause="preempted", losers=None, **settings):
    """Each array is by shard and rollout. `lost` has the age of a rollout's lost draw, or 0.

    The cause "died" is a crash of its whole worker, and "retried" is the close of an earlier job.
    """
    owners, provenance = (names[:, 0] if owners is None else owners).tolist(), []
    for at, (owner, ran) in enumerate(zip(owners, names.tolist(), strict=True)):
        workers, ages = list(dict.fromkeys([owner, *ran])), () if lost is None else lost[at]
        by = [UNSET] * len(ages) if losers is None else [(name, "") for name in losers[at].tolist()]
        provenance.append(
            Provenance(
                owner,
                tuple(workers[1:]),
                lost=tuple(
                    LostDraw(
                        one,
                        cause.replace("died", "crashed"),
                        float(age),
                        by[one],
                        cause in ("died", "retried") or UNSET,
                    )
                    for one, age in enumerate(ages)
                    if age
                ),
                seconds=b"" if seconds is None else pack_seconds(seconds[at]),
                scores=scores[at].tobytes(),
                ran_by=pack_ran_by(map(workers.index, ran)),
            )
        )
    n, spread = (~np.isnan(scores)).sum(axis=1), np.nanvar(scores, axis=1)
    precision = np.divide(n - 1, spread, np.full(len(n), np.inf), where=spread > 0)
    settings = {"value_range": (0, 1), "rollouts_per_shard": scores.shape[1]} | settings
    return pool(np.nanmean(scores, axis=1), precision, n, workers=owners, provenance=provenance, **settings)


def wave(seed, killed=6, rate=0.5, rollouts=10, by_shard=True, broken="", names_losers=False, **more):
    """Six workers start 1,000 rollouts. Some go when only the passes have ended, and new ones take over."""
    rng, shape = np.random.default_rng(seed), (1000 // rollouts, rollouts)
    first, again = 1.0 * (rng.random((2, *shape)) < rate)
    worker = np.indices(shape)[0] % 6 if by_shard else rng.integers(6, size=shape)
    is_lost, old = (worker < killed) & (first == 0), np.char.add("old", worker.astype(str))
    names = np.where(is_lost, np.char.add("new", rng.integers(killed, size=shape).astype(str)), old)
    scores = np.where(is_lost, again, first)
    seconds = np.where(scores, 1, 20) * rng.uniform(0.7, 1.3, shape)
    more["losers"] = old if names_losers else None
    return pooled(scores * (names != broken), names, old[:, 0], seconds, 6 * is_lost, **more), first.mean()


@pytest.mark.parametrize("killed", [1, 3, 6])
@pytest.mark.parametrize(("rate", "rollouts"), [(0.5, 10), (0.2, 10), (0.2, 2), (0.7, 4)])
@pytest.mark.parametrize("names_losers", [False, True])
def test_a_wave_cuts_neither_the_workers_that_it_took_nor_the_new_ones(killed, rate, rollouts, names_losers):
    result, truth = wave(0, killed, rate, rollouts, names_losers=names_losers)
    assert not result.suspect_workers and result.estimate == pytest.approx(truth, abs=0.03)
    assert holds(result.interval, truth) and np.ptp(result.interval) < (0.15 if names_losers else 0.17)


@pytest.mark.parametrize("killed", [1, 3])
def test_a_worker_that_may_have_lost_all_the_lost_draws_is_not_cut(killed):
    result, truth = wave(0, killed, by_shard=False)
    assert not result.suspect_workers and result.estimate == pytest.approx(truth, abs=0.03)


def test_workers_whose_long_draws_crashed_are_not_cut_with_their_unknown_draws():
    result, truth = wave(0, killed=1, by_shard=False, cause="crashed")
    assert not result.suspect_workers and holds(result.interval, truth)


def test_a_broken_worker_is_still_cut_after_a_wave():
    result, truth = wave(0, killed=3, broken="old5")
    assert result.suspect_workers == ["old5"] and holds(result.interval, truth)


@pytest.mark.parametrize(
    ("broken", "by_shard", "names_losers"),
    [("old0", True, False), ("old0", True, True), ("old0", False, True), ("new0", True, False)],
)
def test_cutting_a_broken_worker_in_a_wave_leaves_no_bias(broken, by_shard, names_losers):
    runs = [wave(seed, by_shard=by_shard, broken=broken, names_losers=names_losers) for seed in range(8)]
    assert all(holds(result.interval, truth) for result, truth in runs)
    runs = [one for one in runs if one[0].suspect_workers == [broken]]
    assert len(runs) >= 7 and abs(np.mean([result.estimate - truth for result, truth in runs])) < 0.01


@pytest.mark.parametrize(("killed", "broken"), [(3, "old0"), (6, "old0"), (3, "old5")])
def test_a_cut_workers_lengths_show_how_many_of_the_draws_that_name_no_worker_it_lost(killed, broken):
    runs = [wave(seed, killed, by_shard=False, broken=broken) for seed in range(16)]
    errors = [result.estimate - truth for result, truth in runs if result.suspect_workers == [broken]]
    assert len(errors) >= 12 and abs(np.mean(errors)) < 0.006


def with_a_quick_worker(seed, taken, names_losers=True, is_steady=False, speed=1.0):
    """Passes are slow. One worker of six fails every draw as quickly as others do. Some of those are lost."""
    rng, shape = np.random.default_rng(seed), (150, 10)
    scores = 1.0 * (rng.random((2, *shape)) < rng.beta(1.5, 1.5, (150, 1)))
    worker = rng.integers(6, size=shape)
    truth, old = scores[0].mean(), np.char.add("old", worker.astype(str))
    scores[0] *= worker > 0
    seconds = (1 + 5 * scores) * rng.lognormal(0, 0.3, scores.shape)
    seconds[0] /= np.where(worker > 0, 1, speed)
    age_s = rng.exponential(12, shape) if is_steady else 2.5
    is_lost = (worker > 0) & (worker <= taken) & (age_s < seconds[0])
    names = np.where(is_lost, np.char.add("new", rng.integers(4, size=shape).astype(str)), old)
    scores, seconds = (np.where(is_lost, own[1], own[0]) for own in (scores, seconds))
    return pooled(
        scores, names, old[:, 0], seconds, age_s * is_lost, losers=old if names_losers else None
    ), truth


@pytest.mark.parametrize(("taken", "is_steady"), [(1, False), (3, False), (3, True), (5, True)])
def test_other_workers_lost_draws_excuse_no_quick_broken_worker(taken, is_steady):
    for result, truth in (with_a_quick_worker(seed, taken, is_steady=is_steady) for seed in range(4)):
        assert result.suspect_workers == ["old0"] and result.estimate == pytest.approx(truth, abs=0.025)


@pytest.mark.parametrize("taken", [1, 3, 5])
def test_the_interval_allows_for_a_quick_worker_that_lost_draws_with_no_names_excuse(taken):
    runs = [with_a_quick_worker(seed, taken, names_losers=False) for seed in range(4)]
    assert all(holds(result.interval, truth) for result, truth in runs)


def test_no_sound_worker_is_named_beside_one_that_ends_at_once_after_a_wave():
    runs = [with_a_quick_worker(seed, taken=3, speed=4) for seed in range(4)]
    assert all(result.suspect_workers == ["old0"] for result, _ in runs)


@pytest.mark.parametrize("killed", [3, 6])
def test_the_interval_allows_that_a_cut_worker_lost_the_draws_that_name_no_worker(killed):
    runs = [wave(seed, killed, by_shard=False, broken="old0") for seed in range(8)]
    assert all(holds(result.interval, truth) for result, truth in runs)


@pytest.mark.parametrize(
    ("seed", "rate", "rollouts", "by_shard"),
    [(25, 0.7, 4, True), (35, 0.7, 4, True), (16, 0.5, 10, False), (48, 0.2, 10, False)],
)
def test_the_only_worker_that_a_wave_took_is_not_named(seed, rate, rollouts, by_shard):
    assert not wave(seed, 1, rate, rollouts, by_shard)[0].suspect_workers


def test_the_reading_that_believes_a_cut_worker_is_corrected_for_age():
    result, truth = wave(0, broken="new0")
    assert result.suspect_workers == ["new0"] and holds(result.interval, truth)
    assert result.other_reading == pytest.approx(truth, abs=0.005)


@pytest.mark.parametrize(("cause", "share", "score"), [("error", 0.07, 0), ("preempted", 0.3, 1)])
def test_lost_draws_with_no_lengths_excuse_no_broken_worker(cause, share, score):
    rng = np.random.default_rng(0)
    names = np.char.add("w", rng.integers(10, size=(500, 10)).astype(str))
    scores = np.where(names == "w0", score, 1.0 * (rng.random(names.shape) < 0.3))
    assert pooled(scores, names, lost=rng.random(names.shape) < share, cause=cause).suspect_workers == ["w0"]


def overtaken(seed, shards=60):
    """A quick worker that scores 0 ran its own third of the shards, and most of the others' rollouts."""
    rng, owners = np.random.default_rng(seed), np.array(["bad", "a", "bad", "b", "bad"] * (shards // 5))
    names = np.where(rng.random((shards, 2)) < [0.0, 0.9], "bad", owners[:, None])
    scores = rng.random(names.shape) * (names != "bad")
    return pooled(scores, names, owners), scores[names != "bad"].mean()


@pytest.mark.parametrize("shards", [20, 30, 60])
def test_the_interval_holds_the_mean_without_a_named_workers_rollouts(shards):
    named = [one for seed in range(30) if (one := overtaken(seed, shards))[0].suspect_workers == ["bad"]]
    assert named and all(holds(result.interval, sound) for result, sound in named)


def test_a_broken_worker_of_three_is_cut_though_the_other_two_differ_by_chance():
    runs = [overtaken(seed, 100) for seed in range(30)]
    assert all(result.estimate == pytest.approx(sound, abs=0.06) for result, sound in runs)


def taken_over(seed, rollouts, is_preempted=False, **settings):
    """Four workers of eight take over some of the others' shards whole. One of the four fails every draw."""
    rng, shape = np.random.default_rng(seed), (1200 // rollouts, rollouts)
    first, again = scores = 1.0 * (rng.random((2, *shape)) < 0.7)
    first_s, again_s = np.where(scores, 5, 1) * rng.lognormal(0, 0.3, scores.shape)
    owner = np.arange(shape[0])[:, None] % 8 + np.zeros(shape, int)
    ages = rng.exponential(8, (shape[0], 1))
    is_taken = (owner > 3) & (ages < (first_s[:, :1] if is_preempted else 4))
    is_lost = is_taken & is_preempted & (np.arange(rollouts) == 0)
    runner = np.where(is_taken, rng.integers(4, size=(shape[0], 1)), owner)
    owners, names = (np.char.add("w", own.astype(str)) for own in (owner, runner))
    counted, seconds = np.where(is_lost, (again, again_s), (first, first_s))
    return pooled(
        counted * (runner > 0), names, owners[:, 0], seconds, ages * is_lost, losers=owners, **settings
    ), first.mean()


@pytest.mark.parametrize("rollouts", [1, 2, 4])
@pytest.mark.parametrize("is_preempted", [False, True])
def test_a_cut_workers_scores_do_not_count_in_shards_that_it_took_over_whole(rollouts, is_preempted):
    runs = [taken_over(seed, rollouts, is_preempted) for seed in range(8)]
    assert all(set(one.suspect_workers) <= {"w0"} and holds(one.interval, truth) for one, truth in runs)
    errors = [result.estimate - truth for result, truth in runs if result.suspect_workers]
    assert len(errors) >= 7 and abs(np.mean(errors)) < 0.008


def test_shards_that_a_cut_worker_took_over_whole_widen_no_interval_of_a_random_deal():
    result, truth = taken_over(0, 4, assignment="random")
    assert result.suspect_workers == ["w0"] and len(result.flags["downweighted"]) > 300 / 8 + 8
    assert holds(result.interval, truth) and np.ptp(result.interval) < 0.07


def test_the_bound_holds_where_one_report_decides_whether_the_shards_that_a_worker_took_over_count():
    rng, owner = np.random.default_rng(0), np.arange(400) % 8
    runner = np.where(rng.random(400) < 0.3, 0, owner)
    sound, zeros = rng.beta(8, 3, (400, 1)), rng.permutation(np.flatnonzero(runner == 0))
    names, owners = (np.char.add("w", own.astype(str)) for own in (runner[:, None], owner))
    results = [
        pooled(sound * ~np.isin(np.arange(400), zeros[:some])[:, None], names, owners)
        for some in range(len(zeros))
    ]
    moves = [(abs(a.estimate - b.estimate), min(a.clip_bound, b.clip_bound)) for a, b in pairwise(results)]
    assert all(move <= bound for move, bound in moves) and max(moves)[0] > 0.05


def test_a_doubt_about_a_worker_that_took_no_part_changes_nothing():
    rng = np.random.default_rng(1)
    names = np.char.add("w", rng.integers(10, size=(2000, 2)).astype(str))
    scores = 1.0 * ((rng.random(names.shape) < 0.6) & (names != "w0"))
    scores[::30, 0] = np.nan
    assert pooled(scores, names, doubted_workers=["idle"]) == pooled(scores, names)


@pytest.mark.parametrize("shards", [1, 2])
def test_large_scores_of_one_or_two_shared_shards_are_not_absurd(shards):
    scores = np.random.default_rng(0).uniform(1e5, 3e5, (shards, 20))
    names = np.resize(["a", "b"], scores.shape)
    result = pooled(scores, names, value_range=None)
    assert not result.suspect_workers and result.estimate == pytest.approx(scores.mean())
    scores[0, 1] = 1e30
    result = pooled(scores, names, value_range=None)
    assert result.estimate < 3e5 and result.plain_mean == pytest.approx(scores.mean())


def costs(lost, **settings):
    seconds = np.random.default_rng(1).lognormal(4.5, 0.5, (500, 1))
    names = np.full(seconds.shape, "")
    return pooled(seconds / 200, names, None, seconds, lost[:, None], **settings), seconds[:, 0] / 200


@pytest.mark.parametrize("age_s", [20, 900])
@pytest.mark.parametrize("value_range", [(0, 2000), None])
def test_a_preempted_task_that_is_alone_in_its_group_keeps_its_stand_ins_score(age_s, value_range):
    is_last = np.arange(500) == 499
    result, own = costs(age_s * is_last, groups=np.where(is_last, "one", "rest"), value_range=value_range)
    assert (result.estimate, result.by_group["one"].estimate) == pytest.approx((own.mean(), own[-1]))


@pytest.mark.parametrize("value_range", [(0, 2.0**63), (-1e40, 100)])
def test_a_vast_range_gives_the_same_correction(value_range):
    lost = np.resize([40, *[0] * 9], 500)
    usual = costs(lost, value_range=(0, 100))[0].estimate
    assert costs(lost, value_range=value_range)[0].estimate == pytest.approx(usual)


def test_one_draw_that_hung_for_hours_does_not_carry_the_mean_cost():
    result, own = costs(8 * 3600 * (np.arange(500) == 0), value_range=(0, 1000))
    assert result.estimate < 1.05 * own.mean()
