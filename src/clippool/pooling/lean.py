"""How far each worker's reports lean one way, in standard deviations of their groups' clipped pulls."""

import numpy as np

from clippool.pooling.fence import FAR_TYPICALS, Fence
from clippool.pooling.reports import MIN_WORKERS
from clippool.pooling.spans import HI, HUGE, LO, MID, SIDES, Floats, Span, loosened, middle_rank

PRIOR_REPORTS = 10  # the weight of the overall deviation, beside the deviation within workers


class Lean:
    """`excess` is each worker's total of clipped pulls beyond the usual, up or down."""

    def __init__(self, fence: Fence) -> None:
        self.fence, survey, reports = fence, fence.survey, fence.survey.reports
        groups, cells = reports.groups, reports.cells
        clip = self.clip = np.maximum(FAR_TYPICALS * survey.typical, fence.common)
        self.pull = np.copysign(np.minimum(survey.pull, groups.each(clip[MID])), survey.offset)
        drift = groups.each(survey.pull_slack)
        self.slack = drift + groups.each(clip[HI] - clip[LO]) * (survey.pull + drift > groups.each(clip[LO]))
        self.sums, self.hefts = reports.cell_sum(self.pull), reports.cell_sum(survey.heft)
        self.scale = (cells.counts + SIDES >= MIN_WORKERS) / self._deviation()[::-1]

        totals = self.sums + SIDES * reports.cell_sum(self.slack)
        lowest, highest = self._usual_rates(totals)
        self.up = self._by_worker(totals - cells.each(highest[::-1]) * self.hefts)
        self.down = self._by_worker(cells.each(lowest) * self.hefts - totals[::-1])
        self.excess = np.maximum(np.maximum(self.up, self.down), 0.0)
        self.event = (np.minimum(clip, fence.vouched) * self.scale).max(axis=1, keepdims=True)

        # A new report moves a total by at most `step`. Taking one away moves it by that report's own pull,
        # which skew keeps small on one side.
        above, below = survey.cap * np.maximum([highest[HI], -lowest[LO]], 0.0)
        self.step = ((clip[HI] + np.maximum(above, below)) * self.scale[HI]).max()
        rise = ((groups.max(self.slack - self.pull) + above) * self.scale[HI]).max()
        fall = ((groups.max(self.slack + self.pull) + below) * self.scale[HI]).max()
        self.rise, self.fall = self.step + max(rise, 0.0), self.step + max(fall, 0.0)

    def if_touched(self, side: int) -> Floats:
        """The most that `excess` can be for a worker whose report changes, or with side -1 the least."""
        up, down = (self.rise, self.fall) if side > 0 else (-self.fall, -self.rise)
        return np.maximum(np.maximum(self.up[MID + side] + up, self.down[MID + side] + down), 0.0)

    def _reference_sum(self, values: Floats) -> Floats:
        reports = self.fence.survey.reports
        return reports.reference.sum(values[reports.in_reference])

    def _deviation(self) -> Span:
        """Within workers, where liars do not inflate it. With few repeats, it is the deviation overall."""
        survey, reports = self.fence.survey, self.fence.survey.reports
        count, changes = reports.reference.counts - SIDES * reports.changes, reports.changes
        sums, sent = self.sums, reports.cell_sent
        if reports.reference is not reports.groups:
            sums, sent = (
                reports.cell_sum(self.pull * reports.in_reference),
                reports.cell_sum(reports.in_reference),
            )
        overall = self._reference_sum(self.pull * self.pull)
        within = np.maximum(overall - reports.cells.sum(sums * sums / sent), 0.0)
        blur = np.sqrt(self._reference_sum(self.slack * self.slack)) + 1e-7 * np.sqrt(overall)  # for rounding

        def span(squares: Floats, largest: Floats) -> Span:
            return loosened(np.square(loosened(np.sqrt(squares), blur)), changes * largest * largest)

        prior = PRIOR_REPORTS * span(overall, self.clip[HI]) / np.maximum(count, 1)
        freedom = np.maximum(count - reports.cells.counts, 0) + PRIOR_REPORTS
        deviation = np.sqrt((span(within, 2 * self.clip[HI]) + prior) / freedom)
        return np.maximum(np.maximum(deviation, survey.typical / 2), self.fence.unit / 4 * self.fence.tied)

    def _usual_rates(self, totals: Span) -> tuple[Span, Span]:
        """The mean and the median worker's. Liars drag the one and skew the other, so the nearer counts."""
        survey, reports, clip = self.fence.survey, self.fence.survey.reports, self.clip[HI]
        heft = self._reference_sum(survey.heft)
        mean = self._reference_sum(self.pull) / heft
        moved = self._reference_sum(self.slack) + reports.changes * (2 * clip + survey.cap * np.abs(mean))
        mean = mean + SIDES * moved / np.maximum(heft - reports.changes * survey.heaviest, 1)
        median = reports.cells.nth(totals / self.hefts, middle_rank(reports.cells.counts), 2, -HUGE)
        lowest, highest = np.array([np.minimum(mean, median), np.maximum(mean, median)]).clip(-clip, clip)
        return lowest, highest

    def _by_worker(self, by_cell: Span) -> Span:
        reports = self.fence.survey.reports
        scale = reports.cells.each(self.scale)
        lean = by_cell * np.where(by_cell > 0, scale, scale[::-1])
        if reports.cells_are_workers:
            return lean
        # A change lies in one group, and a cell's lean depends only on its own group's reports.
        return reports.worker_sum(lean[MID]) + SIDES * reports.worker_max(np.abs(lean - lean[MID]), 0.0)
