"""The weights beside an obvious version and SciPy's, and the lemma that `clip_bound` rests on."""

import numpy as np
import pytest
from scipy import stats

from clippool.pooling import chain
from clippool.pooling.kaplan_meier import BLOCK_CLAIM, Flow, Heirs, Longest, in_turn, within_tasks

pytestmark = pytest.mark.filterwarnings("error", "ignore::ResourceWarning")


def samples(count, crowd=np.inf):
    for rng in map(np.random.default_rng, range(count)):
        size = rng.integers(2, 60)
        stratum, seconds = rng.integers(2, size=size), 1.0 * rng.integers(1, rng.choice([5, 999]), size)
        sample = Longest(
            stratum,
            2 * rng.integers(3, size=size) + stratum,
            np.floor(seconds * rng.random(size)) * rng.integers(2),
            seconds,
            rng.choice([1.0, 5], size),
            rng.choice([0.25, 1], size),
            rng.choice([0, 0.1, 1, 1, 1], size),
            rng.uniform(-1, 1, size),
            rng.random(size) < rng.uniform(0, 0.9),
            crowd,
        )
        yield rng, sample


def passed(sample):
    found = Flow(sample, Heirs(sample), 2).passed(sample.value, (-1, 1), 0.0)
    return found, (sample.kept * sample.weight * found.value) @ sample.is_censored


def passed_one_by_one(sample):
    """What each rollout inherits, and what it has left over."""
    inherited, left_over = np.zeros((2, len(sample.value)))
    for at in sorted(np.flatnonzero(sample.is_censored), key=sample.seconds.__getitem__):
        age, held = sample.seconds[at], sample.kept[at] * sample.weight[at] + inherited[at]
        is_heir = (sample.alone_from < age) & (sample.seconds - 0.5 * sample.is_censored >= age)
        for part, least in (sample.block, BLOCK_CLAIM), (sample.stratum, 1e-9):
            claims = sample.claim * sample.kept * is_heir * (part == part[at])
            given = held * claims / max(claims.sum(), least)
            inherited, held = inherited + given, held - given.sum()
        left_over[at] = held
    return inherited, left_over


def test_the_clients_loops_give_the_same_bits_as_the_servers(monkeypatch):
    def found():
        return [np.concatenate(passed(sample)[0]).tobytes() for _, sample in samples(200, crowd=3.0)]

    assert chain._chain
    native = found()
    monkeypatch.setattr(chain, "_chain", None)
    assert found() == native


def test_the_weights_within_tasks_are_scipys():
    rng = np.random.default_rng(0)
    task = np.sort(rng.integers(20, size=400))
    is_censored = (rng.random(400) < 0.5) & (np.diff(task, append=-1) == 0)
    weights = within_tasks(task, is_censored, is_censored) * ~is_censored
    for own in map(np.flatnonzero, task == np.arange(20)[:, None]):
        curve = stats.ecdf(stats.CensoredData.right_censored(own, is_censored[own])).cdf
        assert weights[own].cumsum() / len(own) == pytest.approx(curve.evaluate(own))


def test_in_turn_each_censored_rollout_passes_its_weight_to_the_longer_ones_that_come_later():
    rng = np.random.default_rng(0)
    task = np.arange(300).repeat(sizes := rng.integers(1, 5, 300))
    turn, is_censored = np.concatenate(list(map(rng.permutation, sizes))), rng.random(len(task)) < 0.5
    weights, alone, shorter, places = np.ones(len(task)), [], [], np.arange(len(task))
    for at in places:
        is_later = (task == task[at]) & (turn > turn[at])
        if (is_heir := is_later & (places > at)).any():
            weights += is_censored[at] * weights[at] * is_heir / is_heir.sum()
        else:
            alone.append(at)
            shorter.append(places[is_later].max(initial=-1))
    found = in_turn(task, turn, is_censored, is_censored, within_tasks(task, is_censored, is_censored))
    assert found[0] == pytest.approx(weights) and (found[1].tolist(), found[2].tolist()) == (alone, shorter)


def test_the_weights_across_tasks_are_those_of_passing_each_on_in_turn():
    for _, sample in samples(200):
        (found, total), (inherited, left_over) = passed(sample), passed_one_by_one(sample)
        assert found.inherited * sample.kept == pytest.approx(inherited, abs=1e-9)
        assert found.left_over * sample.kept == pytest.approx(left_over, abs=1e-9)
        assert total == pytest.approx(
            (inherited * sample.value) @ ~sample.is_censored + left_over @ found.guess
        )
        assert found.influence @ sample.kept == pytest.approx(total, abs=1e-9)


def test_the_weights_across_tasks_of_one_rollout_are_scipys():
    rng, zeros, ones = np.random.default_rng(0), np.zeros(300, int), np.ones(300)
    seconds, lost = np.sort(rng.random(300)), np.append(rng.random(299) < 0.2, False)
    found, _ = passed(Longest(zeros, zeros, 0 * ones, seconds, ones, ones, ones, seconds, lost))
    curve = stats.ecdf(stats.CensoredData.right_censored(seconds, lost)).cdf
    assert ((1 + found.inherited) * ~lost).cumsum() / 300 == pytest.approx(curve.evaluate(seconds))


def test_a_rollouts_influence_is_the_derivative_by_its_kept_share():
    """With several blocks in a stratum, it leaves out the change in the share that a block takes."""
    checked = 0
    for rng, sample in samples(400):
        sample = sample._replace(block=sample.stratum, kept=0.1 + 0.8 * rng.random(len(sample.kept)))
        found, total = passed(sample)
        if sample.is_censored.any() and not found.left_over.any():
            step = 1e-7 * rng.random(len(sample.kept))
            moved = passed(sample._replace(kept=sample.kept + step))[1] - total
            assert moved == pytest.approx(found.influence @ step, abs=1e-11)
            checked += 1
    assert checked > 50


def test_a_claim_shrinks_by_the_growth_before_its_rollout_was_alone():
    for _, sample in samples(100, crowd=2):
        claims, missed = sample.claim * sample.kept, np.zeros(len(sample.claim))
        for stratum, age in set(zip(sample.stratum, sample.seconds, strict=True)):
            own = sample.stratum == stratum
            is_heir = own & (sample.alone_from < age) & (sample.seconds - 0.5 * sample.is_censored >= age)
            x = claims @ (own & sample.is_censored & (sample.seconds == age)) / max(claims @ is_heir, 2)
            missed += 2 * x / (2 + x) * (own & (sample.alone_from >= age))
        inherited, _ = passed_one_by_one(sample._replace(claim=sample.claim / (1 + missed + missed**2 / 2)))
        assert passed(sample)[0].inherited * sample.kept == pytest.approx(inherited, abs=1e-9)


@pytest.mark.parametrize("crowd", [1, 8])
def test_the_price_allows_for_a_rollout_that_shrinks_other_rollouts_claims(crowd):
    """The first is censored early. That shrinks the claims of the heirs that score 1, and not the others'."""
    kinds = [(0, 1, 0, 1), (0, 9, -1, 0), (2, 9, 1, 0), (2, 5, 0, 1)]
    alone_from, seconds, value, censored = np.repeat(kinds, [1, 4, 4, 200], axis=0).T * 1.0
    ones, block = np.ones(209), np.repeat([0, 1], [1, 208])
    whole = Longest(0 * block, block, alone_from, seconds, ones, ones, ones, value, censored > 0, crowd)
    (found, total), (without, other) = passed(whole), passed(whole._replace(kept=1.0 * block))
    assert 5 < other - total <= 1 + 2 * min(found.diverted[0], without.by_new[0])


@pytest.mark.parametrize("crowd", [np.inf, 1])
def test_other_weights_move_the_sum_by_no_more_than_their_price(crowd):
    for rng, sample in samples(1000, crowd):
        kept = np.where(rng.random(len(sample.kept)) < 0.1, rng.choice([0, 0.5, 1]), sample.kept)
        (found, total), (_, other) = passed(sample), passed(sample._replace(kept=kept))
        price = sample.is_censored * sample.weight + 2 * found.diverted
        assert abs(other - total) <= np.abs(kept - sample.kept) @ price + 2 * found.frail.sum() + 1e-9
