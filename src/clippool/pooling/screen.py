"""Three quick checks that rule precision weights out, as they do for most jobs."""

import math

from clippool.pooling._by_report import clipped_sums, count_noisy
from clippool.pooling.spans import HI, LO, MID, Span, at_rank
from clippool.pooling.survey import Survey

MIN_REPORTS = 10
MAX_NO_SPREAD_SHARE = 0.15
MIN_VARIANCE_GAIN = 1.2
MAX_IMBALANCE, IMBALANCE_DEVIATIONS = 0.3, 4.0


def worth_weighing(reports: Survey) -> Span[bool]:
    """Whether the claims are mostly finite, differ enough to matter, and do not just follow the scores."""
    count, claims = reports.count, len(reports.claims_descending)

    def mostly_finite(size: int, change: int) -> bool:
        return size >= MIN_REPORTS and count - claims + change <= MAX_NO_SPREAD_SHARE * size

    worth = Span(mostly_finite(count - 1, 1), mostly_finite(count, 0), mostly_finite(count, -1))
    for check in (_claims_differ, _noise_is_two_sided):
        if worth.hi:
            lo, mid, hi = check(reports)
            worth = Span(worth.lo and lo, worth.mid and mid, hi)
    return worth


def _claims_differ(reports: Survey) -> Span[bool]:
    """Mean precision times mean variance is the factor by which ideal weights would cut the variance."""
    descending, count = reports.claims_descending, len(reports.claims_descending)
    high, low = at_rank(descending, 2 + count // 40), at_rank(descending, count - 1 - count // 40)
    precision, variance = clipped_sums(descending[::-1], low.mid, high.mid)
    gain = precision / count * (variance / count)
    # The clip levels move each claim by a factor, and then one claim goes and another comes.
    factor = max(high.hi / high.mid, high.mid / high.lo, low.hi / low.mid, low.mid / low.lo)
    most_precision, most_variance = high.mid / precision, 1 / low.mid / variance
    per_fewer, per_more = factor * count / (count - 1), count / (count + 1) / factor
    hi = gain * (1 + most_precision) * (1 + most_variance) * per_fewer * per_fewer
    lo = gain * (1 - most_precision) * (1 - most_variance) * per_more * per_more
    return Span(lo > MIN_VARIANCE_GAIN, gain > MIN_VARIANCE_GAIN, hi > MIN_VARIANCE_GAIN)


def _noise_is_two_sided(reports: Survey) -> Span[bool]:
    """With pass/fail or plainly skewed scores, the noisiest quarter of the shards sits on one side."""
    count = len(reports.claims_descending)
    cut = at_rank(reports.claims_descending, count - count // 4)
    # Only members at the cut or at the centre can come, go or cross.
    balance, at_cut, may_cross = count_noisy(reports.claims, cut, reports.offsets, 2 * reports.drift)
    imbalance, unsure = abs(balance), at_cut + 2 * may_cross + 2

    def allowed(side: int) -> float:
        quarter = (count + side - 1) / 4
        return MAX_IMBALANCE * quarter + IMBALANCE_DEVIATIONS * math.sqrt(quarter)

    return Span(
        imbalance + unsure <= allowed(LO), imbalance <= allowed(MID), imbalance - unsure <= allowed(HI)
    )
