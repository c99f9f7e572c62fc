"""The weights beside an obvious version and SciPy's, and the lemma that `clip_bound` rests on."""

import numpy as np
import pytest
from scipy import stats

from clippool.pooling.kaplan_meier import MAX_GAIN, Sample, weighted

pytestmark = pytest.mark.filterwarnings("error")


def samples(count, most_lost=0.9):
    for rng in map(np.random.default_rng, range(count)):
        size = rng.integers(2, 60)
        lost = rng.random(size) < rng.uniform(0, most_lost)
        weight = rng.choice([0, 0.1, 1, 1, 1, 5], size)
        yield (
            rng,
            Sample(np.sort(rng.random(size)), weight, rng.uniform(-1, 1, size), lost, ~lost, lost | True),
        )


def passed_one_by_one(sample):
    """What each draw gains, and the weight left over."""
    held, left_over = sample.weight.copy(), 0.0
    for at in np.flatnonzero(sample.is_censored):
        later = held[at + 1 :]
        taken = min(held[at], MAX_GAIN * sample.weight[at + 1 :].sum() - later.sum())
        later += taken * later / (later.sum() or 1)
        left_over += held[at] - taken
    return (held - sample.weight) * sample.is_scored, left_over


def test_the_weights_are_those_of_passing_each_draws_on_in_turn():
    for _, sample in samples(200):
        found, (gained, left_over) = weighted(sample, 1), passed_one_by_one(sample)
        assert (found.gain - 1) * sample.weight * sample.is_scored == pytest.approx(gained)
        assert found.left_over @ sample.weight == pytest.approx(left_over, abs=1e-9)
        expected = gained @ sample.value + left_over * found.guess
        assert found.influence @ sample.weight == pytest.approx(expected, abs=1e-9)


def test_the_weights_are_the_steps_of_scipys_kaplan_meier_curve():
    rng = np.random.default_rng(0)
    seconds, lost = np.sort(rng.random(300)), np.append(rng.random(299) < 0.2, False)
    found = weighted(Sample(seconds, np.ones(300), seconds, lost, ~lost, lost | True), 1)
    curve = stats.ecdf(stats.CensoredData.right_censored(seconds, lost)).cdf
    assert (found.gain * ~lost).cumsum() / 300 == pytest.approx(curve.evaluate(seconds))


def test_a_draws_influence_is_the_derivative_by_its_weight():
    checked = 0
    for rng, sample in samples(100, most_lost=0.3):
        sample = sample._replace(weight=sample.weight + 0.1)
        if not (found := weighted(sample, 1)).left_over.any():
            step = 1e-7 * rng.random(len(sample.weight))
            gained = [passed_one_by_one(sample._replace(weight=sample.weight + own))[0] for own in (0, step)]
            assert (gained[1] - gained[0]) @ sample.value == pytest.approx(found.influence @ step, abs=1e-11)
            checked += 1
    assert checked > 50


def test_weight_that_is_added_or_removed_moves_no_more_than_the_lemma_allows():
    closest = 0
    for rng, sample in samples(1000):
        is_changed = rng.random(len(sample.weight)) < 0.1
        other = sample._replace(
            weight=np.where(is_changed, rng.choice([0, 1, 30], len(is_changed)), sample.weight)
        )
        moved = np.abs(np.append(*passed_one_by_one(other)) - np.append(*passed_one_by_one(sample))).sum()
        allowed = np.abs(other.weight - sample.weight) @ (
            2 * (weighted(sample, 1).gain - 1) + sample.is_censored
        )
        assert moved <= allowed + 1e-9
        closest = max(closest, moved / (allowed + 1e-6))
    assert closest > 0.99
