"""Steps 3 and 4: the weight that each far report keeps, and the trust in each worker.

Honest extremes scatter, so they turn up at workers that also have an ordinary report. Each such worker votes
for its farthest report. With the distances d and t of step 1,

    H = max(7 t, 2.5 * third largest vote),    keep = clip(2 - d / H, 0, 1).

A worker loses trust if all its reports lie past a level that the votes set. It also does so if its r reports
fail a rank-sum test among the job's k, with ranks from -1 to 1: |mean rank| * sqrt(3 / (1 / r + 1 / k)) >
4.2.
"""

import math
from functools import cached_property
from itertools import pairwise

import numpy as np

from clippool.pooling.proof import EXPLAINED_ERRORS, proof
from clippool.pooling.reports import HUGE, WITNESSES, Floats, count, most
from clippool.pooling.survey import HERE, SIDES, STRICT, Survey, fade, largest, ordered, upper_quartile

NEAR, LONE, FENCE = 1.55, 2.5, 7.0  # in typical distances
GATHERING = 30.0, 300.0  # in typical distances: past these, votes must scatter to count
VOTES = 2.5  # the fence, in vouched distances
FENCE_END, TRUST_END = 2.0, 1.3
CHANCE_ALL_FAR = 6  # honest workers with no near report; any more are a sign of liars
FAR_GROUP, FAR_MEDIANS = 20, 3.0  # its least size, and how far out a usual report of it lies
TIED_ROLLOUTS, SMALL_JOB = 4.0, 1000
REPORTS_PER_VOTE = 32  # in a job with fewer, the few odd reports often meet at one worker by chance
SORTED_ALONE = 50  # groups with more reports than this are quicker to sort one by one
LEAN_DEVIATIONS, LEAN_MEDIANS = 4.2, 4.0
LEAN_LEAST, LEAN_REPORTS = 7, 14  # the test has no power below the first, and always applies from the second


def _vote(votes: Floats, rank: int, side: int, raised: int = 1) -> float:
    """A change can take two workers' votes away, and raise that of the new report's sender.

    Where workers vote from a sample, it can also raise that of the one whose report leaves the sample.
    """
    return largest(votes, rank + (0, -raised, 2)[side])


class Judge:
    """One metric's tests. Each list has a value for each side. A weight of 1.0 stands for all being 1."""

    def __init__(self, survey: Survey) -> None:
        self.survey, self.reports = survey, survey.reports
        self.absurd, self.sharp = proof(survey)
        self._farthest: dict[int, Floats] = {}
        self._suite_fences, self._medians = dict[int, float](), dict[int, Floats]()  # by side
        self.liars = [0, 0, 0]
        if survey.workers_vote:
            self.nearest = -self.reports.worker_max(-survey.distance, -HUGE)
            self._nearest_of_several = np.where(self.reports.several, self.nearest, np.nan)
            self.votes = [self._votes(side) for side in SIDES]
        self.fence = [HUGE if survey.settings.own_scores else self._fence(side) for side in SIDES]

    def believable(self, side: int) -> Floats:
        """The distances, with 0 for absurd reports."""
        found = self.absurd[side]
        return self.survey.distance if found is None else self.survey.distance * ~found

    def farthest(self, side: int) -> Floats:
        """Each worker's largest believable distance."""
        found = self.absurd[side]
        key = id(found)  # the sides often have the same
        if key not in self._farthest:
            self._farthest[key] = self.reports.worker_max(self.believable(side))
        return self._farthest[key]

    def _votes(self, side: int) -> Floats:
        typical, slack, nearest = (
            self.survey.typical[side],
            side * self.survey.drift,
            self._nearest_of_several,
        )
        self.liars[side] = max(count(nearest > NEAR * typical + slack) - 2 * side - CHANCE_ALL_FAR, 0)
        return ordered(self.farthest(side) * (nearest <= typical + slack))

    def _gather(self, level: float, side: int) -> bool:
        """Whether the votes past so many typical distances come from a few workers that keep sending such.

        That is a fault that comes and goes, such as a wrong unit. Rare tasks seldom meet one worker twice.
        """
        survey, found = self.survey, []
        for way in (side, -side):  # the most voters that a neighbour can have, and the fewest that repeat
            is_far = self.believable(way) + way * survey.drift > level * survey.typical[-way]
            has_vote = self._nearest_of_several <= survey.typical[way] + way * survey.drift
            found.append(self.reports.worker_sum(is_far) * has_vote)
        voters, again = count(found[0]) + side, count(found[1] > 1) - side
        fleet = self.reports.senders - side
        voters = max(voters, 1)
        expected = voters * voters / (2 * fleet)  # that many repeat in an honest job
        return again >= max(voters / 5, 5 * expected, math.sqrt(20 * expected))

    def _vouched(self, side: int) -> float:
        survey = self.survey
        if survey.workers_vote:  # some liars get a vote by luck, so the more there are, the more it takes
            vouched = _vote(self.votes[side], WITNESSES + self.liars[side] // 2, side) + side * survey.drift
            for level in GATHERING:
                if VOTES * vouched > level * survey.typical[side] and self._gather(level, side):
                    return level * survey.typical[side] / VOTES
            return vouched

        def at(ascending: Floats, rank: int) -> float:
            return largest(ascending, rank - side) + side * survey.drift

        # Every report votes. Liars can too, so a vote is held to what is common, or explained by its error.
        distance, k = self.believable(side), self.reports.count
        ascending = survey.distances if distance is survey.distance else ordered(distance)
        third, common = at(ascending, WITNESSES), WITNESSES * at(ascending, WITNESSES + k // 100)
        if third <= common:
            return third
        return max(common, at(ordered(np.minimum(distance, EXPLAINED_ERRORS * survey.error)), WITNESSES))

    def _fence(self, side: int) -> float:
        survey, k, ends = self.survey, self.reports.count, self.reports.value_range
        fence = max(FENCE * survey.typical[side], VOTES * self._vouched(side))
        if not survey.is_tied((k + 1) // 2, side):
            return fence
        # Most shards tie, so the others are the finding, and only the scores' range says what is far.
        size = max(abs(survey.centre) + side * survey.shift, 1.0)
        is_small = not survey.workers_vote or k - side <= SMALL_JOB
        if ends or (is_small and abs(survey.centre - 0.5) - side * survey.shift <= 0.5):
            return max(fence, math.sqrt(survey.cap) * (ends[1] - ends[0] if ends else 1.0))
        if survey.is_tied(2 * WITNESSES + 1, side):
            return max(fence, TIED_ROLLOUTS * size / math.sqrt(survey.cap))
        return fence

    def suite_fence(self, side: int) -> float:
        """For a report that proves to lie in a suite, any workers are witnesses."""
        if side not in self._suite_fences:
            self._suite_fences[side] = self._suite_fence(side)
        return self._suite_fences[side]

    def _suite_fence(self, side: int) -> float:
        survey, groups, farthest = self.survey, self.reports.groups, self.farthest(side)
        ascending = ordered(farthest if groups.several else farthest * self.reports.workers.named)
        second, third = (largest(ascending, rank - side) + side * survey.drift for rank in (2, WITNESSES))
        if VOTES * second > self.fence[side] and (groups.several or survey.changes > 1):
            # Two witnesses are enough if they sent many far reports, or most of a declared group.
            common = largest(survey.distances, WITNESSES + self.reports.count // 100 - side)
            if groups.several:
                common = max(common, most(self.medians(side)))
            third = max(third, min(second, WITNESSES * (common + side * survey.drift)))
        if survey.settings.strata and groups.several:  # a group's only worker may be all that could run it
            medians = self.medians(side) * (groups.counts + side >= WITNESSES)
            third = max(third, WITNESSES * (most(medians) + side * survey.drift))
        return max(self.fence[side], VOTES * third)

    @cached_property
    def _distances_by_group(self) -> Floats:
        groups, distance = self.reports.groups, self.survey.distance
        if len(groups.present) * SORTED_ALONE < len(distance):
            edges = pairwise([0, *groups.counts.cumsum().tolist()])
            return np.concatenate([ordered(distance[start:end]) for start, end in edges])
        order, group = distance.argsort(), groups.present.astype(np.min_scalar_type(groups.present[-1]))
        return distance[order[groups.each(group)[order].argsort(kind="stable")]]

    def medians(self, side: int) -> Floats:
        """Of each group's distances."""
        if side not in self._medians:
            counts = self.reports.groups.counts
            ranks = counts // 2 + 1 - side
            found = self._distances_by_group.take(counts.cumsum() - ranks, mode="clip")
            self._medians[side] = np.where(ranks < 1, HUGE, found * (ranks <= counts))
        return self._medians[side]

    def in_far_groups(self, side: int) -> Floats:
        """How many of each worker's reports are usual for a far group, less how many are not."""
        survey, groups = self.survey, self.reports.groups
        if not (groups.several and survey.is_tested) or survey.changes > 1:
            return -HUGE
        medians = self.medians(side) + side * survey.drift
        is_far = (medians > NEAR * survey.typical[-side]) & (groups.counts + side >= FAR_GROUP)
        is_usual = survey.distance - side * survey.drift <= groups.each(
            np.where(is_far, FAR_MEDIANS * medians, -HUGE)
        )
        return 2 * self.reports.worker_sum(is_usual) - self.reports.sent

    def within(self, fence: float, side: int) -> Floats:
        """The share of its weight that each report keeps behind a fence."""
        survey = self.survey
        if largest(survey.distances, 1) <= fence + side * survey.drift:
            return 1.0
        return fade(survey.distance - side * survey.drift, fence, FENCE_END)

    def trust(self, side: int) -> Floats:
        """From 0 to 1, for each worker."""
        if not self.survey.workers_vote:
            return self.leaning(side, is_touched=False)
        by_levels, trust = self._by_levels(side), self.leaning(side, is_touched=False)
        return trust if isinstance(by_levels, float) else np.minimum(by_levels, trust)

    def trust_if_touched(self) -> tuple[Floats, Floats]:
        """The least trust in a worker that loses the changed report, and in one that gains it."""
        trust = self.leaning(STRICT, is_touched=True)
        if not self.survey.workers_vote:
            return trust, trust
        # One report inside every level passes the all-far test.
        inside = self.reports.worker_sum(self.survey.distance <= self._levels(STRICT)[-1] - self.survey.drift)
        return trust * (inside >= 2), trust * (inside >= 1)

    def doubted(self) -> Floats:
        """The trust in each worker by the levels that all reports set, with no allowance for a small job."""
        return self._by_levels(HERE, to_cut=False)

    def _by_levels(self, side: int, to_cut: bool = True) -> Floats:
        levels = np.array([2 * HUGE, *self._levels(side, to_cut)]).take(self.reports.sent, mode="clip")
        nearest = self.nearest - side * self.survey.drift
        return fade(nearest, levels, TRUST_END) if count(nearest > levels) else 1.0

    def _levels(self, side: int, to_cut: bool = True) -> tuple[float, float, float]:
        """A worker is cut if all its reports lie past the level for one, two, or more reports."""
        survey = self.survey
        k, votes, raised, slack = self.reports.count - side, self.votes[side], 1, side * survey.drift
        typical = survey.typical[side]
        if to_cut and survey.changes > 1:  # a busy worker has one vote too, so it votes from a sample
            sampled = self.reports.worker_max(self.believable(side) * survey.reference)
            votes = ordered(sampled * (self._nearest_of_several <= typical + slack))
            k, raised = len(survey.ascending) - side, survey.changes

        def level(rank: int) -> float:
            return max(_vote(votes, rank, side, raised) + slack, NEAR * typical)

        pair, several = (level(WITNESSES + k // part) for part in (200, 25))
        if to_cut and survey.is_tied(upper_quartile(self.reports.count), side):
            # Every odd report is past the typical distance. Chance gives a pair to one worker, seldom to two.
            all_far = count(self._nearest_of_several - slack > pair) - 2 * side
            k = max(k, min(self.reports.count - side, REPORTS_PER_VOTE))  # a small sample is no small job
            pair = max(pair, level(max(k // REPORTS_PER_VOTE, all_far * (all_far > 1))))
        if not self.liars[side]:  # one far report convicts only among liars
            return HUGE, pair, several
        return max(1.2 * self._vouched(side), LONE * typical, pair), pair, several

    @cached_property
    def _lean(self) -> Floats:
        return np.abs(self.reports.worker_sum(self.survey.rank)) / np.maximum(self.reports.sent, 1)

    def leaning(self, side: int, is_touched: bool) -> Floats:
        """A rank-sum test, which holds for any scores. With many reports, a small shift shows."""
        survey, sent, workers = self.survey, self.reports.sent, self.reports.senders
        # Ranking is slow, so skip it if every worker has too few of the k reports to move the mean much.
        most_sent, k = self.reports.most_sent + is_touched, self.reports.count + side
        enough = LEAN_REPORTS if k > 9 * LEAN_REPORTS**2 else max(math.sqrt(k) / 3, LEAN_LEAST)
        if not survey.is_tested or most_sent < enough:
            return 1.0
        reference = len(survey.ascending)
        slack = 2 * survey.changes / max(reference - survey.changes, 1)  # of any rank on a neighbour

        def deviations(way: int, touched: int) -> Floats:
            own = np.maximum(sent + way * touched, 1)
            lean = self._lean + way * (slack + 2 * touched / np.maximum(sent, 1))
            return lean * np.sqrt(3 / (1 / own + 1 / max(reference + way * survey.changes, 1)))

        z = deviations(-side, is_touched) * (sent - side * is_touched >= enough)
        if most(z) <= LEAN_DEVIATIONS:
            return 1.0
        # Raise the limit with the median deviation, so that nobody is cut when all workers differ.
        usual = largest(ordered(deviations(side, 0) * (sent > 0)), workers // 2 + 1 - 2 * side)
        return fade(z, max(LEAN_DEVIATIONS, LEAN_MEDIANS * usual), TRUST_END)
