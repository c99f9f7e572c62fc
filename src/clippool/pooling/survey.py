"""Step 1: cap each report's n, and measure how far it lies from its group's median."""

import math

import numpy as np

from clippool.pooling.reports import MAX_N, MIN_WORKERS, WITNESSES, Reports, Settings
from clippool.pooling.spans import (
    HI,
    HUGE,
    LO,
    MID,
    SIDES,
    TINY,
    Floats,
    Ints,
    Segments,
    Span,
    loosened,
    magnitude,
    middle_rank,
    quartile_rank,
    some,
)

WILD_N = 1000.0  # times the upper quartile: no number of witnesses makes it believed
ABSURD_CLAIM = 1e5  # times the upper quartile of precision per rollout
EXPLAINED_ERRORS = 4.0  # one wild rollout moves a shard's mean by about the error that the shard then claims
ROUNDING = 1e-13


def size_caps(reports: Reports, settings: Settings) -> list[float]:
    """The most that a report is believed to weigh: first here, then each other value on a neighbour.

    It is a power of two, so that it seldom has other values. The fit is run once for each.
    """
    if settings.weighting == "shards":
        return [1.0]
    n, count, declared = reports.rollouts, reports.count, settings.rollouts_per_shard or math.inf

    def caps(*believed: float) -> list[float]:
        lowest, here, highest = (math.frexp(1.5 * min(value, MAX_N))[1] for value in believed)
        powers = [here, *range(lowest, highest + 1)] if count >= WITNESSES else [here]
        return list(dict.fromkeys(min(2.0**power, declared) for power in powers))

    least, most = float(n.min()), float(n.max())
    if len(whatever_is_believed := caps(least, least, most)) == 1 and (count >= WITNESSES or least == most):
        return whatever_is_believed
    # The most of: the usual n, one that three workers show, and any group's median.
    job, groups = reports.job, reports.groups
    usual = job.nth(n, quartile_rank(count), past_end=1.0)
    plausible = n * (n <= WILD_N * usual)
    largest = reports.worker_max(np.array([reports.cell_max(row) for row in plausible]), 0.0)
    rank = WITNESSES + (np.count_nonzero(reports.sent == 1) - 2 * SIDES) // 100
    believed = np.maximum(usual, reports.fleet.nth(largest, rank))
    if some(few_workers := np.count_nonzero(reports.sent) - SIDES < MIN_WORKERS):
        believed = np.maximum(believed, job.nth(plausible, WITNESSES + count // 100) * few_workers)
    if len(groups) > 1:
        believed = np.maximum(believed, groups.nth(plausible, np.maximum(middle_rank(groups.counts), 2)))
    return caps(*believed.max(axis=1).tolist())


def _among(span: Span, values: Floats, groups: Segments) -> Span:
    """However the reference changes, one new report cannot carry its median past all the others."""
    return np.where(groups.counts < WITNESSES, span, span.clip(groups.min(values), groups.max(values)))


class Survey:
    """Arrays have one value for each report, and spans one column for each group."""

    def __init__(
        self, reports: Reports, settings: Settings, cap: float, tether: tuple[Span, Span] | None = None
    ) -> None:
        """A `tether` is an anchor for each group's centre, and the reach of that centre and its spread."""
        self.reports, self.cap = reports, cap
        groups, reference, changes = reports.groups, reports.reference, reports.changes
        middle, quartile = middle_rank(reference.counts), quartile_rank(reference.counts)

        def usual(values: Floats, rank: Ints, past_end: float = 0.0) -> Span:
            span = reference.nth(values[reports.in_reference], rank, changes, past_end)
            return _among(span, values, groups) if reference is not groups else span

        # A report weighs `size`. It is judged by `heft`, so that a shard known to be large is not far for it.
        self.size_cap = cap if settings.weighting == "shards" else float(settings.rollouts_per_shard or cap)
        self.heft, self.size = np.minimum(reports.rollouts, cap), np.minimum(reports.rollouts, self.size_cap)
        self.heaviest = groups.max(self.heft)
        root = np.sqrt(self.heft)

        ascending = reference.sorted(reports.x[reports.in_reference])
        above = reference.at(ascending, middle, changes, -HUGE)
        below = reference.at(ascending, reference.counts // 2 + 1, changes, -HUGE)
        self.centre = np.array([below[LO], (below[MID] + above[MID]) / 2, above[HI]])
        if reference is not groups:
            self.centre = _among(self.centre, reports.x, groups)
        if tether:
            anchor, reach = tether
            self.centre = np.minimum(np.maximum(self.centre, anchor - reach[::-1]), anchor + reach)
        self.drift = np.abs(self.centre - self.centre[MID]).max(axis=0) * (1 + 1e-6)
        self.noise = ROUNDING * cap * magnitude(self.centre) + cap * TINY

        self.offset = reports.x - groups.each(self.centre[MID])
        self.stray = root * np.abs(self.offset)  # alike for small and large shards
        self.pull = root * self.stray  # how hard the report pulls on the mean
        self.stray_slack, self.pull_slack = np.sqrt(self.heaviest) * self.drift, self.heaviest * self.drift

        # A precision too fine for a float to bear out says "no spread", as inf does.
        precision = np.maximum(reports.precision, 1e-100)
        sharpness = np.sqrt(precision)
        self.has_claim = sharpness * (ROUNDING * np.abs(reports.x) + 1e-34) < 1
        self.error = self.has_claim * self.heft / sharpness  # the pull that its own noise accounts for
        self.claim = np.where(self.has_claim, precision / reports.n, 0.0)
        self.claims, self.claims_ascending = groups.count(self.has_claim), groups.sorted(self.claim)
        self.all_claims = reports.job.count(self.has_claim)
        usual_claim = groups.at(self.claims_ascending, quartile_rank(self.claims))
        self.absurd_claim = ABSURD_CLAIM * usual_claim
        self.absurd_claim[self.claims - SIDES < 2] = np.inf

        seen = loosened(usual(self.stray, quartile), self.stray_slack)
        self.typical_stray = np.maximum(np.maximum(seen, usual(self.error / root, middle)), TINY)
        self.usual_root = usual(root, quartile, 1.0)
        if tether:
            self.typical_stray = np.minimum(self.typical_stray, reach * self.usual_root)
        self.typical = self.typical_stray * self.usual_root

    def is_nil(self, pull: Span) -> Span:
        return pull[::-1] <= self.noise

    def unit(self) -> Span:
        """How much one odd rollout is taken to differ, where the reports tie and so give no scale."""
        if ends := self.reports.value_range:
            return np.full_like(self.centre, ends[1] - ends[0])
        unit = magnitude(self.centre)
        unit[HI] = np.maximum(unit[HI], unit[LO] == 0)
        unit[MID] += unit[MID] == 0
        unit[LO] = np.where(self.drift == 0, unit[MID], np.minimum(unit[LO], 1.0))
        return unit
