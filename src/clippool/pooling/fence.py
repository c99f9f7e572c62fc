"""Step 2: down-weight a report that pulls harder than any that other workers bear out.

Honest extremes scatter, so they turn up at workers whose other reports are ordinary. Such sound workers vote,
each for its largest pull, and the fence stands beyond both the third vote and several typical pulls.
"""

import numpy as np

from clippool.pooling.reports import MIN_WORKERS, WITNESSES, Settings
from clippool.pooling.spans import HI, HUGE, LO, SIDES, Floats, Span, every, fade, loosened, middle_rank, some
from clippool.pooling.survey import EXPLAINED_ERRORS, Survey

NEAR_TYPICALS = 1.55
FENCE_TYPICALS, FENCE_UNITS, FENCE_END = 7.0, 4.0, 2.0
FENCE_VOTES, MAX_FENCE_VOTES = 2.5, 25.0
FAR_TYPICALS = 3.0
SCALE_VOTES = 2 * WITNESSES + 1  # where shards tie, fewer give no scale
GARBAGE_TYPICALS = 1e4  # no witness can bear out a pull past this, unless its own error explains it
CHANCE_ALL_FAR = 6  # honest workers with no near report; any more are a sign of liars
SMALL_JOB, SMALL_GROUP = 1000, 200
# A change can take two workers' votes away. It can add only the gainer's, since `sound[HI]` already has each
# worker that losing a report would make sound.
TOUCHED = (2, 1)


class Fence:
    """`keep` is the share of its weight that each report keeps. `limit` is each group's fence."""

    def __init__(self, survey: Survey, settings: Settings) -> None:
        self.survey, self.settings, reports = survey, settings, survey.reports
        self.small = reports.groups.counts - SIDES <= np.minimum((reports.count + SIDES) // 2, SMALL_GROUP)
        self._find_sound_workers()
        self._measure_pulls()
        self._count_votes()
        self.limit = self._lend_to_small_groups(self._limit())
        self.max_pull = self.limit[HI]  # of any report after its down-weighting, a new one included
        self.keep = self._within(self.limit)
        self._spare_values_in_range()
        for_claim = self._doubt_absurd_claims()
        self.keep = self.keep_in_suite = np.minimum(self.keep, for_claim)

        # If a report proves to lie in a suite, any three workers are witnesses, or one that is busy.
        if settings.assignment == "unknown" and some(reports.named):
            third = self._loosened(reports.cells.nth(self.largest, WITNESSES))
            third = np.maximum(third, self.common * reports.busy.any(axis=1, keepdims=True))
            limit = np.maximum(FENCE_VOTES * np.minimum(third, self.garbage), self.limit)
            self.max_pull = np.maximum(self.max_pull, limit[HI])
            self.keep_in_suite = np.maximum(self.keep, np.minimum(self._within(limit), for_claim))

    def _find_sound_workers(self) -> None:
        """Those with several reports, at least half of them near their groups' centres."""
        survey, reports, groups = self.survey, self.survey.reports, self.survey.reports.groups
        is_near = survey.stray <= groups.each(
            NEAR_TYPICALS * survey.typical_stray + SIDES * survey.stray_slack
        )
        self.near = np.array([reports.cell_sum(row) for row in is_near])  # how many, in each cell
        near, several = reports.worker_sum(self.near), reports.sent > 1
        sound = several & (2 * near >= reports.sent - (SIDES > 0))
        self.sound_workers = sound
        self.sound = reports.to_cells(sound) & reports.cells.each(reports.judged)

        # Some liars look sound by luck, so the more there are, the more votes it takes.
        liars = reports.fleet.count(several & (near == 0))[::-1] + 2 * SIDES - CHANCE_ALL_FAR
        self.liars, self.has_liars = np.maximum(liars, 0), liars > 0
        self.quorum: Span | int = WITNESSES
        if some(self.has_liars):
            share = np.minimum((groups.counts + SIDES) / np.maximum(reports.count - SIDES, 1), 1)
            self.quorum = (WITNESSES + self.liars * share // 2).astype(np.int64)[::-1]

    def _measure_pulls(self) -> None:
        survey, groups = self.survey, self.survey.reports.groups
        self.pulls, middle = groups.sorted(survey.pull), middle_rank(groups.counts)
        rank = np.minimum(WITNESSES + groups.counts // 100, np.maximum(middle, 2))
        self.common = self._loosened(groups.at(self.pulls, rank))  # reached by a hundredth of the reports
        self.mostly_tied = survey.is_nil(self._loosened(groups.at(self.pulls, middle)))
        self.tied = survey.is_nil(survey.typical)
        self.may_tie = some(self.tied)
        self.unit = survey.unit() if self.may_tie else np.zeros(self.tied.shape)  # used only where tied
        self.garbage = np.where(self.tied, HUGE, GARBAGE_TYPICALS * survey.typical)

    def _count_votes(self) -> None:
        survey, reports = self.survey, self.survey.reports
        groups, cells = reports.groups, reports.cells
        self.largest = reports.cell_max(survey.pull)
        self.votes = cells.sorted(self.largest * self.sound)
        self.vouched = np.minimum(self._loosened(cells.at(self.votes, self.quorum, TOUCHED)), self.garbage)

        # Three votes always suffice for as much of a pull as its own error explains.
        explained = np.minimum(survey.pull, EXPLAINED_ERRORS * survey.error)
        if some(self.quorum > WITNESSES) or some(self.vouched >= self.garbage[LO]):
            third = cells.nth(reports.cell_max(explained) * self.sound, WITNESSES, TOUCHED)
            self.vouched = np.maximum(self.vouched, self._loosened(third))

        # With no workers to judge, every report votes. Liars can too, so votes are held to a common pull.
        if not every(reports.judged):
            third = np.minimum(self._loosened(groups.at(self.pulls, WITNESSES)), self.garbage)
            if self.settings.weighting != "shards":
                third = np.minimum(third, WITNESSES * self.common)
            third = np.maximum(third, self._loosened(groups.nth(explained, WITNESSES)))
            self.vouched = np.maximum(self.vouched, third * ~reports.judged[::-1])

    def _limit(self) -> Span:
        survey, reports, factor = self.survey, self.survey.reports, FENCE_VOTES
        # A single rollout cannot claim the error that would explain it, and nor can a runaway task. Where
        # shards weigh 1, the heavier the tail up to the third vote, the farther it may run on.
        if survey.usual_root.min() <= 1:
            runs_on = ~self.tied[::-1] & (survey.usual_root[::-1] <= 1)
            factor = (runs_on * self.vouched / survey.typical[::-1]).clip(FENCE_VOTES, MAX_FENCE_VOTES)
        limit = np.maximum(FENCE_TYPICALS * survey.typical, factor * self.vouched)
        if not self.may_tie:
            return limit
        of_workers = self._loosened(reports.cells.at(self.votes, SCALE_VOTES, TOUCHED))
        of_reports = self._loosened(reports.groups.at(self.pulls, SCALE_VOTES)) * ~reports.judged[::-1]
        no_scale = self.tied & survey.is_nil(np.maximum(of_workers, of_reports))
        return np.maximum(limit, FENCE_UNITS * self.unit * no_scale)

    def _lend_to_small_groups(self, limit: Span) -> Span:
        """A small group seldom has three extremes of its own, so the whole job votes for it too."""
        survey, reports, groups = self.survey, self.survey.reports, self.survey.reports.groups
        if not some(self.small):
            return limit
        fleet, job = reports.fleet, reports.job
        largest = reports.worker_max(loosened(self.largest, reports.cells.each(survey.pull_slack)), 0.0)
        of_workers = fleet.nth(largest * self.sound_workers, WITNESSES + self.liars[::-1], TOUCHED)
        pulls = job.sorted(loosened(survey.pull, groups.each(survey.pull_slack)))
        of_reports = job.at(pulls, WITNESSES)
        if self.settings.weighting != "shards":
            of_reports = np.minimum(of_reports, WITNESSES * job.at(pulls, WITNESSES + reports.count // 100))
        alone = np.count_nonzero(reports.sent == 1)
        several = np.count_nonzero(reports.sent > 1) + SIDES
        judged = (several >= MIN_WORKERS) & (2 * alone - 5 * SIDES < reports.count)
        vouched = np.maximum(of_workers * judged, of_reports * ~judged[::-1])
        return np.maximum(limit, self.small * np.minimum(FENCE_VOTES * vouched, MAX_FENCE_VOTES * limit))

    def _spare_values_in_range(self) -> None:
        """Where most shards tie, the others are the finding, and the scores' range bounds each of them.

        A pass rate shows its own range. That is not taken up in a large job whose workers vouch for its
        extremes, since there it would loosen the bound past a standard error.
        """
        survey, reports = self.survey, self.survey.reports
        spares, (low, high) = self.mostly_tied, reports.value_range or (0.0, 1.0)
        if not reports.value_range and some(spares):
            spares = spares & (survey.centre[::-1] <= high) & (survey.centre >= low)
            if self.settings.weighting != "shards":
                spares &= ~reports.judged[::-1] | (reports.count - SIDES <= SMALL_JOB)
        self.spared = np.zeros((3, 1), bool)
        if some(spares):
            in_range = True if reports.value_range else reports.are_pass_rates()
            self.spared = reports.groups.each(spares) & in_range
            self.keep = np.maximum(self.keep, self.spared)
            width = np.minimum(np.maximum(survey.centre[HI] - low, high - survey.centre[LO]), high - low)
            self.max_pull = np.maximum(self.max_pull, survey.cap * width * spares[HI])

    def _doubt_absurd_claims(self) -> Span:
        survey, groups = self.survey, self.survey.reports.groups
        if every(survey.claims_ascending[groups.ends - 1] <= survey.absurd_claim[LO]):
            return np.ones((3, 1))
        believable = (survey.claim <= groups.each(survey.absurd_claim)) | survey.reports.are_in_proportion()
        return np.maximum(self._within(FAR_TYPICALS * survey.typical, 1.3), believable)

    def _loosened(self, pull: Floats) -> Span:
        return loosened(pull, self.survey.pull_slack)

    def _within(self, limit: Span, end: float = FENCE_END) -> Span:
        survey, groups = self.survey, self.survey.reports.groups
        if every(self.pulls[groups.ends - 1] + survey.pull_slack <= limit[LO]):
            return np.ones((3, 1))
        return fade(loosened(survey.pull, groups.each(survey.pull_slack)), groups.each(limit), end)
