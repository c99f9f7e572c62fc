"""Step 4: weigh by clipped precision, as far as that is tighter than weighing by n and shows no bias.

A shard's claimed precision comes from the same rollouts as its estimate. With skewed scores the two
are correlated, and inverse-variance pooling is then biased by many standard errors.
"""

import math

import numpy as np
from msgspec import Struct

from clippool.pooling._by_report import fade_each, fade_one, total
from clippool.pooling._by_worker import largest_up_to
from clippool.pooling.fence import FENCE_END, Fence
from clippool.pooling.mean import Mean, weighted_mean
from clippool.pooling.spans import (
    ROUNDING,
    SIDES,
    Floats,
    Mask,
    Span,
    at_rank,
    at_rank_of,
    each,
    exactly,
    greatest,
    least,
    magnitude,
    ordered,
    product,
    ratio,
    sum_of_two_largest,
    times,
    upper_quartile_rank,
    widened,
)
from clippool.pooling.survey import MAX_PRECISION, WITNESSES, Survey
from clippool.pooling.trust import Trust
from clippool.pooling.workers import Workers

CAP_HEADROOM = 3.0
NO_CLAIM = 1e-120  # under every real claim: capped at it, all weigh the same
AUTO_FENCE, FORCED_FENCE = 3.5, 8.0  # in standard errors of a high claim
GATE_GAINS, GATE_ERRORS, GATE_END = 8.0, 4.0, 1.5
SKEW_START, SKEW_STEP = 1.35, 1.75
NOISY_PERCENT, SHARP_PERCENT, SHARP_WEIGHT = 6, 4, 0.6


class ByPrecision(Struct, frozen=True):
    mean: Mean
    keep: Floats
    fenced_weights: Span[Floats]
    distances: Span[Floats]
    max_pull: float
    max_weight: float


def high_claim(reports: Survey, workers: Workers | None) -> Span[float]:
    """A precision per rollout that an eighth of the workers reach, or a twentieth of anonymous reports.

    Tiny shards have no say, as their claims are mostly luck.
    """
    claims = reports.claims
    if reports.size_range[0] < reports.size_cap / 16:
        claims = claims * (reports.sizes >= reports.size_cap / 16)
    votes, voters = largest_up_to(claims, reports.absurd_claim, workers)
    rank = min(WITNESSES + voters // (8 if workers else 20), (voters + 1) // 2)
    rank = max(rank, 2 if reports.count >= WITNESSES else 1)
    high = at_rank_of(each(ordered, votes), rank, 2 if workers else 1)
    return each(lambda claim: min(max(claim, NO_CLAIM), MAX_PRECISION), high)


def by_precision(
    reports: Survey, fenced: Fence, trust: Trust | None, high: Span[float], *, forced: bool
) -> ByPrecision:
    """The inverse-variance mean, with capped claims and a second fence on the pulls that they give."""
    claims = np.where(reports.claims > 0, reports.claims, math.inf)
    weights: Span[Floats] = each(
        lambda cap: reports.sizes * np.minimum(claims, cap), times(CAP_HEADROOM, high)
    )
    if not forced:
        weights = product(
            weights, each(lambda absurd: np.where(claims <= absurd, 1.0, 0.0), reports.absurd_claim)
        )
    distance = np.abs(reports.offsets)
    distances = Span(np.maximum(distance - reports.drift, 0.0), distance, distance + reports.drift)

    in_errors = each(ordered, product(distances, each(np.sqrt, weights)))
    scatter = greatest(at_rank_of(in_errors, upper_quartile_rank(reports.count), 1), exactly(1.0))
    width = FORCED_FENCE if forced else AUTO_FENCE
    limit = Span(*(width * scatter[side] * math.sqrt(high[side] * reports.size_cap) for side in SIDES))
    pulls = product(weights, distances).flipped
    keep = Span(*(fade_each(pulls[side], limit[side], FENCE_END) for side in SIDES))

    weights = product(product(weights, keep), fenced.keep)
    max_weight = CAP_HEADROOM * high.hi * reports.size_cap
    mean = weighted_mean(reports, weights, trust, limit.hi, max_weight)
    return ByPrecision(mean, keep.mid, weights, distances, limit.hi, max_weight)


def blend(
    reports: Survey,
    fenced: Fence,
    trust: Trust | None,
    by_size: Mean,
    precise: ByPrecision,
    worth: Span[bool],
) -> Span[float]:
    """Go from the mean by size, N, toward the mean by precision, P, less the bias that skew shows."""
    n, p = by_size.value, precise.mean.value
    error_n = _error_by_size(reports, fenced, trust)
    error_p = least(_error_by_precision(precise, trust), error_n)
    counts = (reports.count - 1, reports.count, reports.count)
    gate = Span(
        *(
            min(min(GATE_GAINS, math.sqrt(count) / 2) * max(of_n - of_p, 0.0), GATE_ERRORS * of_n) * is_open
            for count, of_n, of_p, is_open in zip(counts, error_n, error_p.flipped, worth, strict=True)
        )
    )
    gap = magnitude(Span(p.lo - n.hi, p.mid - n.mid, p.hi - n.lo))
    share = Span(*(fade_one(gap.flipped[side], gate[side], GATE_END) * (gate[side] > 0) for side in SIDES))

    def toward_p(side: int, shift: float, share: float) -> float:
        corrected = sorted((p[side], n[side], p[side] + shift))[1]
        return float(n[side] + share * (corrected - n[side]))

    bounded = by_size.is_bounded and precise.mean.is_bounded
    shift = _skew_shift(reports, trust, p if bounded else exactly(p.mid), error_p)
    lo, hi = n.lo - gate.hi, n.hi + gate.hi
    if bounded:
        lo = max(lo, min(toward_p(0, shift.lo, end) for end in (share.lo, share.hi)))
        hi = min(hi, max(toward_p(2, shift.hi, end) for end in (share.lo, share.hi)))
    return Span(lo, toward_p(1, shift.mid, share.mid), hi)


def _sum_of(terms: Span[Floats], largest_new_term: float) -> Span[float]:
    """Of one term per report, never negative."""
    lo, mid, hi = each(total, terms)
    return Span(max(lo * (1 - ROUNDING) - float(terms.lo.max()), 0.0), mid, hi + largest_new_term)


def _trusted_sum(terms: Span[Floats], largest_new_term: float, trust: Trust | None) -> Span[float]:
    if trust:
        return widened(_sum_of(trust.of_reports(terms), largest_new_term), trust.touched_share(terms.hi))
    return _sum_of(terms, largest_new_term)


def _trusted_norm(terms: Span[Floats], largest_new_term: float, trust: Trust | None) -> Span[float]:
    return each(math.sqrt, _trusted_sum(each(np.square, terms), largest_new_term * largest_new_term, trust))


def _error_by_precision(precise: ByPrecision, trust: Trust | None) -> Span[float]:
    """From the scatter, since the claims flatter: the heaviest are the luckiest."""
    scatter = _trusted_norm(product(precise.fenced_weights, precise.distances), precise.max_pull, trust)
    return ratio(scatter, _trusted_sum(precise.fenced_weights, precise.max_weight, trust))


def _error_by_size(reports: Survey, fenced: Fence, trust: Trust | None) -> Span[float]:
    """The part of N's standard error that better weights could remove.

    That is only noise which the shards own up to; the rest is real difference between tasks. Nor does the
    noisiest 2.5% count for more than the others: those shards may hold rare events, which must not be lost.
    """
    pulls, limit = reports.pulls, fenced.limit
    seen = Span(*((pulls.values + (side - 1) * pulls.slack).clip(0.0, limit[side]) for side in SIDES))
    most = least(limit, at_rank(ordered(reports.errors), 2 + reports.count // 40))
    claimed = each(lambda level: np.minimum(reports.errors, level), most)
    noise = least(
        _trusted_norm(product(seen, fenced.keep), limit.hi, trust),
        _trusted_norm(product(claimed, fenced.keep), most.hi, trust),
    )
    return ratio(noise, _sum_of(exactly(reports.sizes), reports.size_cap))


def _skew_shift(reports: Survey, trust: Trust | None, p: Span[float], error_p: Span[float]) -> Span[float]:
    """With skew, the noisiest shards lie to one side of P and the sharpest to the other. Move P that way."""
    claims, descending = reports.claims, reports.claims_descending
    count = len(descending)
    noisy_cut = at_rank(descending, count - count * NOISY_PERCENT // 100)
    sharp_cut = at_rank(descending, count * SHARP_PERCENT // 100 + 1)
    noisy = _sum_of_errors(reports, trust, p, each(lambda cut: (claims < cut) & (claims > 0), noisy_cut))
    sharp = _sum_of_errors(
        reports,
        trust,
        p,
        Span(
            *(
                (claims > cut) & (claims <= top)
                for cut, top in zip(sharp_cut.flipped, reports.absurd_claim, strict=True)
            )
        ),
    )
    swap = 4.0  # one term goes and another comes
    contrast = [
        a - SHARP_WEIGHT * b + s for a, b, s in zip(noisy, sharp.flipped, (-swap, 0, swap), strict=True)
    ]
    variance = (NOISY_PERCENT + SHARP_WEIGHT * SHARP_WEIGHT * SHARP_PERCENT) / 100

    def shift(contrast: float, count: int, error: float) -> float:
        z = contrast / math.sqrt(variance * max(count, 1))
        return math.copysign(SKEW_STEP * max(abs(z) - SKEW_START, 0.0) * error, z)

    corners = [(count - 1, error_p.hi), (count + 1, error_p.lo)]
    return Span(
        min(shift(contrast[0], *corner) for corner in corners),
        shift(contrast[1], count, error_p.mid),
        max(shift(contrast[2], *corner) for corner in corners),
    )


def _sum_of_errors(reports: Survey, trust: Trust | None, p: Span[float], members: Span[Mask]) -> Span[float]:
    """Add up the members' distances from P in their own errors, capped at 2 and fading out from 4 to 6."""
    chosen = members.hi.nonzero()[0]
    per_unit = np.sqrt(reports.claims[chosen] * reports.sizes[chosen])
    errors = (reports.estimates[chosen] - p.mid) * per_unit
    terms = np.copysign(np.minimum(np.abs(errors), 6 - np.abs(errors)).clip(0.0, 2.0), errors)
    plays = np.minimum(max(p.hi - p.mid, p.mid - p.lo) * per_unit, 4.0) + 2.0 * ~members.lo[chosen]
    play = total(plays)
    if trust:
        owners, level = trust.workers.of_report[chosen], trust.level
        at_stake = np.bincount(owners, np.abs(terms), len(level.mid))
        play += total(at_stake * (level.hi - level.lo))
        play += sum_of_two_largest(at_stake * (trust.most_if_touched - trust.least_if_losing))
        terms *= level.mid[owners]
    here = total(terms[members.mid[chosen]])
    return Span(here - play, here, here + play)
