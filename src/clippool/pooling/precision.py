"""Step 6: inverse-variance pooling with clipped precisions, and how far to follow it.

A shard's precision comes from the same rollouts as its mean, so the mean by precision, P, is biased if
scores are skewed or if noisier tasks score differently. The mean by size, N, is not. The estimate moves from
N toward P only as far as the gain in precision can justify, and comes back to N once they clearly disagree.
"""

import math

import numpy as np

from clippool.pooling.fence import FENCE_END, Fence
from clippool.pooling.mean import Kept
from clippool.pooling.reports import WITNESSES
from clippool.pooling.spans import (
    HI,
    HUGE,
    LO,
    MID,
    SIDES,
    TINY,
    Floats,
    Span,
    fade,
    loosened,
    magnitude,
    quartile_rank,
    some,
    total,
)
from clippool.pooling.survey import Survey

CAP_HEADROOM = 3.0  # times the high claim
NO_CLAIM = 1e-120
FENCE_ERRORS, FORCED_FENCE_ERRORS = 3.5, 8.0
MIN_REPORTS, ENOUGH_REPORTS, MAX_NO_SPREAD = 10, 200, 0.15
CHANCE_GAIN = 1.1  # noise in the claims alone makes P look this much tighter
CHANCE_SPREAD = 3.5  # and puts the sharpest claims this far above the noisiest
GIVE_UP = 2.5  # leashes between P and N, past which the estimate is N
NOISIEST, SHARPEST, SHARP_WEIGHT = 6, 4, 0.6  # percent of the reports, and the weight of the latter
SKEW_CHANCE, SKEW_SLOPE, SKEW_CLEAR = 1.35, 1.75, 4.0
MAX_STRIDE, PATTERN_CHANCE = 32, 0.3


def high_claim(survey: Survey) -> Span:
    """The precision per rollout that 4% of a group's reports reach, and an eighth of its workers."""
    reports, count = survey.reports, survey.claims
    high = reports.groups.at(survey.claims_ascending, np.minimum(WITNESSES + count // 24, count // 2 + 1))
    high[HI] = np.where(count > 1, high[HI], 1e120)
    votes = reports.cell_max(survey.claim)
    voters = reports.cells.count(votes > 0) - 2 * SIDES
    of_workers = reports.cells.nth(votes, np.minimum(WITNESSES + voters // 8, voters // 2 + 1), 2)
    limited = reports.judged[::-1] & (voters > 0)
    return np.maximum(np.where(limited, np.minimum(high, of_workers), high), NO_CLAIM)


def precision_weights(survey: Survey, high: Span, forced: bool) -> tuple[Span, Floats]:
    """What P multiplies each weight of N by, and the most that a report then pulls.

    It is the clipped claim over the high claim, behind a fence of its own. No spread counts as the cap.
    """
    groups, claim = survey.reports.groups, np.where(survey.has_claim, survey.claim, np.inf)
    relative = np.minimum(claim / groups.each(high[::-1]), CAP_HEADROOM)
    stray = loosened(survey.stray, groups.each(survey.stray_slack))
    seen = groups.nth(np.sqrt(relative) * stray, quartile_rank(groups.counts))
    errors = FORCED_FENCE_ERRORS if forced else FENCE_ERRORS
    limit = errors * math.sqrt(survey.cap) * np.maximum(seen, np.sqrt(1 / high[::-1]))
    keep = fade(relative * np.sqrt(survey.heft) * stray, groups.each(limit), FENCE_END)
    return relative * keep, limit[HI]


def leash_and_shift(fence: Fence, kept: Kept, high: Span) -> tuple[Span, Span] | None:
    """How far from N the estimate may go, and the correction of P for skew. None if it surely stays."""
    survey, reports, groups = fence.survey, fence.survey.reports, fence.survey.reports.groups
    count, no_spread = reports.count + SIDES, reports.count - survey.all_claims - SIDES
    usable = (count >= MIN_REPORTS) & (no_spread <= MAX_NO_SPREAD * count)
    if not some(usable):
        return None
    claims, ascending = survey.claims, survey.claims_ascending
    noisy = groups.at(ascending, claims - claims * NOISIEST // 100)
    sharp = groups.at(ascending, claims * SHARPEST // 100 + 1)
    usable = usable & (sharp > CHANCE_SPREAD * noisy[::-1]).any(axis=1, keepdims=True)
    if not some(usable):
        return None
    skew = _skew(survey, kept, noisy, sharp)
    usable = usable * fade(magnitude(skew), np.array(SKEW_CLEAR), 1.5)
    if not some(usable):
        return None

    def kept_norm(terms: Span, new: Floats) -> Span:
        squares = terms * terms
        slack = kept.slack(squares[HI]) + new.max() ** 2
        return np.sqrt(loosened(total(squares * kept.here)[:, None], slack))

    # The standard errors of N and P that the claims imply, times the job's size.
    most = np.minimum(groups.nth(survey.error, 2 + groups.counts // 40), fence.limit)
    error = np.minimum(survey.error, groups.each(most))
    error_n, heft = kept_norm(error, most[HI]), loosened(groups.sum(survey.heft), survey.cap)
    cap = CAP_HEADROOM * high
    claim = np.minimum(np.where(survey.has_claim, survey.claim, np.inf), groups.each(cap))
    precision = loosened(groups.sum(claim * survey.heft), cap[HI] * survey.cap) + NO_CLAIM
    error_p = np.minimum(np.sqrt(total(heft * heft / precision[::-1]))[:, None], HUGE)
    gain = np.maximum(1 - CHANCE_GAIN * error_p[::-1] / (error_n + TINY), 0.0)
    usable = usable * fade(_noise_pattern(survey, kept, error, most), np.array(PATTERN_CHANCE), 2.0)

    # Precisions that are all too low must not lengthen the leash, so N's error is at most what is seen.
    pull = np.minimum(loosened(survey.pull, groups.each(survey.pull_slack)), groups.each(fence.limit))
    size = np.maximum(survey.heft.sum() - SIDES * survey.cap, 1)
    unit = np.minimum(error_n, 1.2 * kept_norm(pull, fence.limit[HI])) / size
    unit *= np.sqrt(np.minimum(count / ENOUGH_REPORTS, 1))  # with fewer, skew would pass unseen
    # Two standard errors, so that the estimate stays in N's interval, unless the gain is small or very large.
    leash = usable * unit * np.minimum(7 * gain, np.maximum(3.6 * gain, 2.0))
    beyond_chance, error_p = skew - skew.clip(-SKEW_CHANCE, SKEW_CHANCE), np.minimum(error_p, error_n) / size
    shift = SKEW_SLOPE * beyond_chance * np.where(beyond_chance > 0, error_p, error_p[::-1])
    return leash[:, 0], shift[:, 0]


def _skew(survey: Survey, kept: Kept, noisy_claim: Span, sharp_claim: Span) -> Span:
    """A z-score. With skew, the noisiest shards lie to one side and the sharpest to the other."""
    groups = survey.reports.groups
    noisy = survey.has_claim & (survey.claim < groups.each(noisy_claim))
    sharp = SHARP_WEIGHT * (survey.claim > groups.each(sharp_claim[::-1]))
    sharpness = np.sqrt(survey.claim * survey.reports.n)
    errors = np.minimum(np.abs(survey.offset) * sharpness, 2.0)
    contrast = total(np.copysign(errors, survey.offset) * (noisy[MID] - sharp[MID]) * kept.here)

    tested, moves = noisy + sharp, np.minimum(groups.each(survey.drift) * sharpness, 4.0)
    slack = groups.sum(moves * tested[HI] + errors * (tested[HI] - tested[LO])).max() + 4
    slack += kept.slack(np.minimum(errors + moves, 2.0) * tested[HI])
    count = max(survey.all_claims, 2)
    deviation = math.sqrt((NOISIEST + SHARP_WEIGHT * SHARP_WEIGHT * SHARPEST) / 100 * count)
    z = (contrast + SIDES * (slack + (abs(contrast) + slack) / count)) / deviation
    # Many liars drag the median, which would pass for skew.
    cut = loosened(total(1 - kept.here), kept.slack(np.ones(1)) + 1) / (survey.reports.count - SIDES)
    sound = fade(cut, np.array(0.02), 4.0)
    return z * np.where(z > 0, sound, sound[::-1])


def _noise_pattern(survey: Survey, kept: Kept, error: Span, most: Span) -> Span:
    """How well a noisy shard predicts another a few ids on. Near 1, they are a suite of their own."""
    groups, count = survey.reports.groups, survey.reports.count
    level = loosened(groups.sum(error), most[HI]) / np.maximum(groups.counts - SIDES, 1)
    noisy = survey.error > groups.each(level[::-1])
    here, strides = noisy[MID] & (kept.here > 0.5), range(1, MAX_STRIDE + 1)
    pairs = max(np.count_nonzero(here[stride:] & here[:-stride]) for stride in strides)
    unsure = np.count_nonzero(noisy[HI] & (kept.high > 0.5) & ~(noisy[LO] & (kept.low > 0.5))) + 1
    lowest = kept.low - np.maximum(kept.losing, kept.gaining)
    crosses = (kept.low > 0.5) & (lowest <= 0.5) | (kept.high <= 0.5) & (kept.high + kept.regained > 0.5)
    unsure += 2 * np.bincount(survey.reports.worker, noisy[HI] & crosses).max()
    members = np.maximum(np.count_nonzero(here) + SIDES * unsure, 1)
    follows = np.maximum(pairs + SIDES * (2 * unsure + MAX_STRIDE + 2), 0) / members[::-1]
    by_chance = np.minimum(members / np.maximum(count - SIDES, 1), 0.9)
    return np.maximum(np.minimum(follows, 1) - by_chance[::-1], 0) / (1 - by_chance[::-1])


def blend(by_size: Span, by_precision: Span, leash: Span, shift: Span) -> Span:
    """The estimate. It rises with N, so its extremes are at N's."""

    def moved(side: int) -> float:
        start = by_size[side]
        gap = by_precision[side] - start
        corrected = sorted((0.0, gap, gap + shift[side]))[1]
        # Away from the middle row, take the leash and the gap that carry the estimate farthest that way.
        helps = (side - MID) * gap > 0
        length = leash[side if side == MID else HI if helps else LO]
        other = by_precision[2 * MID - side] - start
        apart = abs(other) * ((other > 0) == (gap > 0)) if helps else abs(other)
        return float(
            start + math.copysign(max(min(abs(corrected), length, GIVE_UP * length - apart), 0), gap)
        )

    return np.array([moved(LO), moved(MID), moved(HI)])
