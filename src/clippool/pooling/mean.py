"""A weighted mean, and how far one report can move it."""

import math

from msgspec import Struct

from clippool.pooling._by_report import total, weighted_sum, worst_pulls
from clippool.pooling._by_worker import touched_pulls
from clippool.pooling.spans import Floats, Span
from clippool.pooling.survey import Survey
from clippool.pooling.trust import Trust

MIN_SURE_WEIGHT = 1e-6  # as a share of the total; with less, rounding could spoil the span


class Mean(Struct, frozen=True):
    value: Span[float]
    weights: Floats
    total_weight: float

    @property
    def is_bounded(self) -> bool:
        return math.isfinite(self.value.hi - self.value.lo)


def weighted_mean(
    reports: Survey,
    fenced_weights: Span[Floats],
    trust: Trust | None,
    max_pull: float,
    max_weight: float,
    least_weight: float = 0.0,
) -> Mean:
    """Weigh each report by its fenced weight times its worker's trust.

    With residuals r about this mean and a neighbour's weights v', that neighbour's mean lies
    sum(v' r) / sum(v') away. The span takes every weight at its worse end, the most helpful report gone,
    and a new one that pulls as hard as the fence lets it.
    """
    lo, mid, hi = trust.of_reports(fenced_weights) if trust else fenced_weights
    weight, centre = total(mid), reports.centre
    if not weight > 0:
        return Mean(Span(-math.inf, centre.mid, math.inf), mid, 0.0)
    offset = weighted_sum(mid, reports.offsets) / weight
    mean = centre.mid + offset

    residuals, upward, downward, highest, lowest, heaviest = worst_pulls(reports.offsets, offset, lo, hi)
    gone_down, gone_up, sure_weight = -lowest, highest, total(lo) - heaviest
    if trust:
        gone_down, gone_up, lost = _touched_workers(residuals, fenced_weights.hi, trust, gone_down, gone_up)
        sure_weight -= lost
    if sure_weight < weight / 2:
        sure_weight = max(sure_weight, trust.least_total(fenced_weights.lo) if trust else least_weight)
    if not sure_weight > MIN_SURE_WEIGHT * weight:
        return Mean(Span(-math.inf, mean, math.inf), mid, weight)
    new_up, new_down = (max_pull + max_weight * max(gap, 0.0) for gap in (centre.hi - mean, mean - centre.lo))
    rise, fall = max(upward + gone_down + new_up, 0.0), max(-downward + gone_up + new_down, 0.0)
    return Mean(Span(mean - fall / sure_weight, mean, mean + rise / sure_weight), mid, weight)


def _touched_workers(
    residuals: Floats, weights: Floats, trust: Trust, gone_down: float, gone_up: float
) -> tuple[float, float, float]:
    """The most that the lost report and the two touched workers add to the rise and the fall, or weigh."""
    if_touched = trust.least_if_losing, trust.least_if_gaining, trust.most_if_touched
    rise, fall, lost = touched_pulls(
        trust.workers, residuals, weights, trust.level, *if_touched, gone_down, gone_up
    )
    return rise, fall, 2 * lost
