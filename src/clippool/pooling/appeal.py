"""Step 3, for groups that few workers ran. A few liars can set such a group's centre and its scale.

So the job is also judged as if it had no groups. That verdict would cut every suite that has workers of its
own, so it stands only against a worker that its own groups do not bear out.
"""

import numpy as np

from clippool.pooling.fence import GARBAGE_TYPICALS, Fence
from clippool.pooling.reports import Reports, Settings
from clippool.pooling.spans import HI, HUGE, LO, MID, SIDES, Span, fade, loosened, magnitude
from clippool.pooling.survey import Survey
from clippool.pooling.trust import LEAN_END, Trust, judge

ENOUGH_WORKERS = 50  # among so many, a tenth of the fleet is seldom a quarter of the group
APART_DEVIATIONS, MAX_SCALES = 3.0, 10.0


def needs_appeal(reports: Reports) -> Span:
    """Whether some group has too few workers to judge them alone."""
    needs: Span = reports.cells.counts.min() - SIDES < ENOUGH_WORKERS
    needs[LO] &= reports.groups.counts.min() > 1  # or a neighbour may lack that group
    return needs


class Appeal:
    """`anchor` is the point of each group's middle half that is nearest to the job's centre.

    Liars cannot carry it away from the job unless they hold three quarters of the group. Nor can they widen
    `scale`, which is the job's spread, or the group's distance from the job if that is more.
    """

    def __init__(self, reports: Reports, settings: Settings, cap: float) -> None:
        self.reports, self.needed, groups = reports, needs_appeal(reports), reports.groups
        self.job = Fence(Survey(reports.as_one_group(), settings, cap), settings)
        self.of_job = judge(self.job)
        survey, ascending, quarter = self.job.survey, groups.sorted(reports.x), groups.counts // 4
        lower = groups.at(ascending, groups.counts - quarter, past_end=-HUGE)
        upper = groups.at(ascending, quarter + 1, past_end=-HUGE)
        self.anchor = np.minimum(np.maximum(survey.centre, lower), upper)
        gap = np.maximum(lower - survey.centre[::-1], survey.centre - upper[::-1])
        root, unit = survey.usual_root[::-1], self.job.unit * self.job.tied
        self.scale = np.maximum(gap, np.maximum(survey.typical_stray, unit / 2 / root) / root)
        reach = GARBAGE_TYPICALS * np.maximum(self.scale, unit)
        self.reach = np.where(self.needed[::-1], reach, HUGE)  # of the group's centre and its spread

    def verdict(self) -> Trust:
        of_job, (borne_out, if_touched) = self.of_job, self._borne_out()
        return Trust(
            np.maximum(of_job.level, borne_out),
            np.maximum(of_job.in_suite, borne_out),
            np.maximum(np.minimum(of_job.level[LO], of_job.if_losing), if_touched[LO]),
            np.maximum(np.minimum(of_job.level[LO], of_job.if_gaining), if_touched[LO]),
            np.maximum(of_job.if_touched, if_touched[HI]),
        )

    def _borne_out(self) -> tuple[Span, Span]:
        """1 for a worker that is no farther from the anchors than its groups are. And that, if touched."""
        reports, groups, cells = self.reports, self.reports.groups, self.reports.cells
        distance = magnitude(reports.x - groups.each(self.anchor[::-1])) / groups.each(self.scale[::-1])
        distance = np.minimum(distance, MAX_SCALES)
        sums = np.array([reports.cell_sum(row) for row in distance])
        totals, share = cells.sum(sums), reports.cell_sent / cells.each(groups.counts)
        beyond = (1 - share) * sums - share * (cells.each(totals) - sums)[::-1]  # past the mean distance
        # A change lowers that mean by taking the farthest report away, or raises it by adding a far one.
        most = (totals[HI] + MAX_SCALES) / np.maximum(groups.counts - 1, 1)
        beyond[HI] += share * cells.each(groups.max(distance[HI]))
        beyond[LO] = sums[LO] - reports.cell_sent * cells.each(most)

        # The deviation within workers, which liars do not inflate, allows for a group of uneven tasks.
        own = distance[MID] - (sums[MID] / reports.cell_sent).take(reports.cell)
        blur = np.sqrt(groups.sum(np.square(distance[HI] - distance[LO]))) + 1e-9  # for rounding
        within = loosened(np.square(loosened(np.sqrt(groups.sum(own * own)), blur)), MAX_SCALES**2)
        freedom = np.maximum(groups.counts - cells.counts - SIDES, 1)
        deviation = cells.each(np.sqrt(np.maximum(within / freedom, 1.0)))

        excess = reports.worker_sum(beyond / np.where(beyond > 0, deviation[::-1], deviation))

        def passes(excess: Span, sent: Span) -> Span:
            allowed = APART_DEVIATIONS * np.sqrt(np.maximum(sent, 1))
            return np.maximum(fade(excess, allowed, LEAN_END), ~self.needed[::-1])

        touched = passes(excess + SIDES * (MAX_SCALES + most.max()), reports.sent + SIDES)
        return passes(excess, reports.sent), touched
