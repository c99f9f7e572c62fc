"""Step 2: down-weight a report that pulls harder than any that other workers bear out.

Honest extremes scatter, so they turn up at workers whose other reports are ordinary. Such sound workers vote,
each for its largest pull, and the fence stands beyond both the third vote and several typical pulls.
"""

import numpy as np

from clippool.pooling.reports import WITNESSES, Settings
from clippool.pooling.spans import HI, HUGE, LO, SIDES, Floats, Span, fade, loosened, middle_rank
from clippool.pooling.survey import EXPLAINED_ERRORS, Survey

NEAR_TYPICALS = 1.55
FENCE_TYPICALS, FENCE_VOTES, FENCE_UNITS, FENCE_END = 7.0, 2.5, 4.0, 2.0
MAX_FENCE_VOTES = 25.0
ABSURD_TYPICALS = 3.0  # the fence for a report with an absurd claim
GARBAGE_TYPICALS = 1e4  # no witness can bear out a pull past this, unless its own error explains it
CHANCE_ALL_FAR = 6  # honest workers with no near report; any more are a sign of liars
SMALL_JOB = 1000
# A change can take two workers' votes away. It can add only the gainer's, since `sound[HI]` already
# has each worker that losing a report would make sound.
TOUCHED = np.array([[2], [0], [1]])


class Fence:
    def __init__(self, survey: Survey, settings: Settings) -> None:
        reports, groups, cells = survey.reports, survey.reports.groups, survey.reports.cells
        self.survey, self.settings = survey, settings
        limit = groups.each(NEAR_TYPICALS * survey.typical_stray + SIDES * survey.stray_slack)
        self.near = np.array([reports.cell_sum(row) for row in survey.stray <= limit])  # by cell
        near = reports.worker_sum(self.near)
        sound = (reports.sent > 1) & (2 * near >= reports.sent - (SIDES > 0))
        self.sound = reports.to_cells(sound) & cells.each(reports.judged)
        all_far = ((reports.sent > 1) & (near[::-1] == 0)).sum(axis=1, keepdims=True) + 2 * SIDES
        self.has_liars = all_far > CHANCE_ALL_FAR
        # Some liars look sound by luck, so the more there are, the more votes it takes.
        share = (groups.counts + SIDES) / (reports.count - SIDES + (reports.count == 1))
        extra = np.maximum(all_far - CHANCE_ALL_FAR, 0) * np.minimum(share, 1) // 2
        self.quorum = (WITNESSES + extra.astype(np.int64))[::-1]

        pulls = groups.sorted(survey.pull)
        rank = np.minimum(WITNESSES + groups.counts // 100, np.maximum(middle_rank(groups.counts), 2))
        self.common = self._loosened(groups.at(pulls, rank))
        self.tied, self.unit = survey.is_nil(survey.typical), survey.unit()
        garbage = np.where(self.tied, HUGE, GARBAGE_TYPICALS * survey.typical)
        self.mostly_tied = survey.is_nil(self._loosened(groups.at(pulls, middle_rank(groups.counts))))

        largest = reports.cell_max(survey.pull)
        votes = cells.sorted(largest * self.sound)
        self.vouched = np.minimum(self._loosened(cells.at(votes, self.quorum, TOUCHED)), garbage)
        seventh = self._loosened(cells.at(votes, 2 * WITNESSES + 1, TOUCHED))
        explained = np.minimum(survey.pull, EXPLAINED_ERRORS * survey.error)
        if (self.quorum[LO] > WITNESSES).any() or (self.vouched >= garbage[LO]).any():
            by_workers = cells.nth(reports.cell_max(explained) * self.sound, WITNESSES, TOUCHED)
            self.vouched = np.maximum(self.vouched, self._loosened(by_workers))
        if not reports.judged[LO].all():
            # With nobody to judge, every report votes. Liars can too, so votes are held to a common pull.
            reach = garbage if settings.shards_are_tasks else np.minimum(garbage, 3 * self.common)
            third = np.minimum(self._loosened(groups.at(pulls, WITNESSES)), reach)
            third = np.maximum(third, self._loosened(groups.nth(explained, WITNESSES)))
            unjudged = ~reports.judged[::-1]
            self.vouched = np.maximum(self.vouched, third * unjudged)
            seventh = np.maximum(seventh, self._loosened(groups.at(pulls, 2 * WITNESSES + 1)) * unjudged)

        # A single rollout cannot claim the error that would explain it, and nor can a runaway task. For those,
        # the heavier the tail up to the third vote, the farther it may run on.
        runs_on = ~self.tied[::-1] & ((survey.usual_root[::-1] <= 1) | settings.n_counted)
        factor = FENCE_VOTES
        if runs_on.any():
            factor = (runs_on * self.vouched / survey.typical[::-1]).clip(FENCE_VOTES, MAX_FENCE_VOTES)
        floor = FENCE_UNITS * self.unit * (self.tied & survey.is_nil(seventh))
        self.limit = np.maximum(np.maximum(FENCE_TYPICALS * survey.typical, factor * self.vouched), floor)
        self.max_pull = self.limit[HI]  # of any report after its down-weighting, a new one included
        self.keep = self._within(self.limit)
        self._spare_values_in_range()
        self.claim_keep = self._doubt_absurd_claims()
        self.keep = np.minimum(self.keep, self.claim_keep)

        # What a report keeps if its shard proves to lie in a suite, where any three workers are witnesses.
        self.keep_in_suite = self.keep
        if settings.assignment == "unknown" and reports.is_named:
            limit = FENCE_VOTES * np.minimum(self._loosened(cells.nth(largest, WITNESSES)), garbage)
            self.max_pull = np.maximum(self.max_pull, limit[HI])
            inside = self._within(np.maximum(limit, self.limit))
            self.keep_in_suite = np.maximum(self.keep, np.minimum(inside, self.claim_keep))

    def _loosened(self, pull: Floats) -> Span:
        return loosened(pull, self.survey.pull_slack)

    def _within(self, limit: Span, end: float = FENCE_END) -> Span:
        survey, groups = self.survey, self.survey.reports.groups
        if (groups.max(survey.pull) + survey.pull_slack <= limit[LO]).all():
            return np.ones((3, 1))
        return fade(loosened(survey.pull, groups.each(survey.pull_slack)), groups.each(limit), end)

    def _spare_values_in_range(self) -> None:
        """Where most shards tie, the others are the finding, and the scores' range bounds each of them.

        A pass rate shows its own range. That is not taken up in a large job whose workers vouch for its
        extremes, since there it would loosen the bound past a standard error.
        """
        survey, reports = self.survey, self.survey.reports
        spares, (low, high) = self.mostly_tied, reports.value_range or (0.0, 1.0)
        if not reports.value_range:
            spares = spares & (survey.centre[::-1] <= high) & (survey.centre >= low)
            spares &= (
                ~reports.judged[::-1] | (reports.count - SIDES <= SMALL_JOB) | self.settings.shards_are_tasks
            )
        self.spared = np.zeros((3, 1), bool)
        if spares.any():
            self.spared = reports.groups.each(spares) & (
                bool(reports.value_range) or reports.are_pass_rates()
            )
            self.keep = np.maximum(self.keep, self.spared)
            width = np.maximum(survey.centre[HI] - low, high - survey.centre[LO])
            self.max_pull = np.maximum(self.max_pull, survey.cap * np.minimum(width, high - low) * spares[HI])

    def _doubt_absurd_claims(self) -> Span:
        survey, groups = self.survey, self.survey.reports.groups
        if (survey.claims_ascending[groups.ends - 1] <= survey.absurd_claim[LO]).all():
            return np.ones((3, 1))
        believable = survey.claim <= groups.each(survey.absurd_claim)
        return np.maximum(self._within(ABSURD_TYPICALS * survey.typical, 1.3), believable)
