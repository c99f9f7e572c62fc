"""Step 7: the inverse-variance mean with clipped precisions, and how far the estimate follows it.

    P = sum(v * c * x) / sum(v * c),    c = min(precision / n, cap, 16 / d ** 2)

Here v is a report's weight in the mean by size N, and d is its distance. A shard's precision comes from the
same rollouts as its mean, so P is biased if scores are skewed or if noisier tasks score differently. N is
not. The bound assumes only that the estimate lies between the two, and that it is N where `may_help` is
false.
"""

import math

import numpy as np

from clippool.pooling.reports import HUGE, TINY, Floats, count, total
from clippool.pooling.survey import Survey, fade, largest, ordered
from clippool.pooling.trust import Judge

HEADROOM = 3.0  # the cap, over the precision that 4% of the reports reach
OWN_ERRORS = 4.0  # no report is believed to be more of its own errors from the centre
MIN_REPORTS, ENOUGH_REPORTS, MAX_NO_SPREAD = 10, 200, 0.15
NOISIEST, SHARPEST, SHARP_WEIGHT = 6, 4, 0.6  # percent of the reports, and the weight of the latter
CHANCE_SPREAD, CHANCE_GAIN = 3.5, 1.1  # noise in the claims alone gives this ratio, and this tighter a P
MAX_SCATTER = 2.0  # times what the claims account for
MAX_GAP = 4.5  # standard errors between P and N
SKEW_CHANCE, SKEW_SLOPE, SKEW_CLEAR = 1.35, 1.75, 4.0
MAX_STRIDE, PATTERN_CHANCE = 32, 0.3


def precision_cap(judge: Judge, side: int) -> float:
    return HEADROOM * min(judge.sharp[side], 1e100)


def clipped(judge: Judge, side: int) -> Floats:
    """Each report's precision per rollout, as it is believed. No spread counts as the cap."""
    survey, cap = judge.survey, max(precision_cap(judge, side), 1e-120)
    claim = np.minimum(np.where(survey.has_claim, survey.claim, cap), cap)
    if survey.settings.weighting == "precision":
        return claim
    return np.minimum(claim, np.square(OWN_ERRORS / np.maximum(survey.distance - side * survey.drift, TINY)))


def weights(judge: Judge, side: int) -> Floats:
    """Each report's, in P. A rollout with no score stands for its task, but adds no inverse variance."""
    survey = judge.survey
    return (survey.believed_n if survey.settings.weighting == "precision" else survey.size) * clipped(
        judge, side
    )


def may_help(judge: Judge, side: int) -> bool:
    """Whether nearly all reports make a claim, and the claims differ by more than chance.

    Shards of uneven size hold different questions, so their spread is not noise, and a large score raises it.
    """
    if judge.survey.settings.is_uneven:
        return False
    claims, k = judge.survey.claims, judge.reports.count + side
    claimed = judge.survey.claimed
    if k < MIN_REPORTS or judge.reports.count - claimed - side > MAX_NO_SPREAD * k:
        return False
    noisy = largest(claims, claimed - claimed * NOISIEST // 100 + side)
    return judge.sharp[side] > CHANCE_SPREAD * noisy


def max_gap(judge: Judge, side: int) -> float:
    """P is not used if it is farther than this from N."""
    survey, fence = judge.survey, min(judge.fence[side], HUGE)
    pulls = survey.root * np.minimum(survey.distance + side * survey.drift, fence)
    squares = total(pulls * pulls) + side * survey.cap * fence * fence
    return MAX_GAP * math.sqrt(squares) / max(total(survey.root * survey.root) - side * survey.cap, 1)


def followed(survey: Survey, weights: Floats, claim: Floats, gap: float) -> float:
    """The share of the way from N to P that the gain justifies. `gap` is P - N, and `weights` are N's."""
    k, kept = survey.reports.count, weights / survey.size
    errors = np.minimum(survey.error, largest(ordered(survey.error), 2 + k // 40))
    size, seen = total(weights), math.sqrt(total(np.square(weights * survey.offset)))
    error_n = math.sqrt(total(weights * errors * errors)) / size + TINY
    precise = weights * claim
    precision, skew = total(precise), _skew(survey, kept)
    error_p = min(1 / math.sqrt(precision), error_n)
    # Scatter that the claims do not account for is variance between tasks. It adds more to P's error than
    # to N's, since P puts its weight on fewer shards.
    residual = survey.offset - total(precise * survey.offset) / precision
    noise = np.square(survey.error / survey.root) * (1 + 2 / np.maximum(survey.reports.n - 3, 1))
    scatter, expected = (
        total(precise * residual * residual),
        total(precise * noise) * (1.05 + 3 / math.sqrt(k)),
    )
    between = max(scatter - expected, 0.0) / precision * total(np.square(precise / precision))
    gain = max(1 - CHANCE_GAIN * math.sqrt(error_p * error_p + between) / error_n, 0.0)
    usable = fade(scatter, MAX_SCATTER * expected + TINY, 1.5) * fade(abs(skew), SKEW_CLEAR, 1.5)
    if not gain * usable * gap:
        return 0.0
    usable *= fade(_noise_pattern(errors > total(errors) / k), PATTERN_CHANCE, 2.0)
    # Two standard errors, so that the estimate stays in N's interval, unless the gain is small or very large.
    unit = min(error_n, 1.2 * seen / size) * math.sqrt(min(k / ENOUGH_REPORTS, 1))
    limit = usable * unit * min(7 * gain, max(3.6 * gain, 2.0))
    bias = SKEW_SLOPE * error_p * math.copysign(max(abs(skew) - SKEW_CHANCE, 0.0), skew)
    corrected = abs(sorted((0.0, gap, gap + bias))[1])
    return float(max(min(corrected, limit, 2.5 * limit - abs(gap)), 0.0) / abs(gap))


def _skew(survey: Survey, kept: Floats) -> float:
    """A z-score. With skew, the noisiest shards lie to one side and the sharpest to the other."""
    claim, claims, claimed = survey.claim, survey.claims, survey.claimed
    noisy = survey.has_claim & (claim < largest(claims, claimed - claimed * NOISIEST // 100))
    sharp = claim > largest(claims, claimed * SHARPEST // 100 + 1)
    errors = np.copysign(np.minimum(survey.distance * np.sqrt(claim), 2.0), survey.offset)
    deviation = math.sqrt((NOISIEST + SHARP_WEIGHT * SHARP_WEIGHT * SHARPEST) / 100 * claimed)
    z = total(errors * (noisy - SHARP_WEIGHT * sharp) * kept) / deviation
    return float(z * fade(1 - total(kept) / len(kept), 0.02, 4.0))  # many liars drag the median


def _noise_pattern(noisy: Floats) -> float:
    """How well a noisy shard predicts another a few ids on. Near 1, they are a suite with its own mean."""
    pairs = max(count(noisy[stride:] & noisy[:-stride]) for stride in range(1, MAX_STRIDE + 1))
    by_chance = min(count(noisy) / len(noisy), 0.9)
    return (pairs / max(count(noisy), 1) - by_chance) / (1 - by_chance)
