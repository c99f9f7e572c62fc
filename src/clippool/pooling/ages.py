"""Step 9: the correction for age, which makes up for preempted draws.

Preemption hits long draws most, and their stand-ins are of any length. A stand-in that is too short leaves
its rollout censored (`stand_ins.py`), and a report's n scores y with the mean x then give

    x + a = (sum(W_j * y_j) + W_m * (b + V)) / n.

The sum is over the rollouts that are not censored, and W are the task's own Kaplan-Meier weights. The last
term applies only if the task's longest rollout m is censored. There b is the mean of the task's other scores,
and V is the mean of y - b over the longest rollouts of other tasks (`kaplan_meier.py`). For a report that is
timed whole, b is the job's centre. A group's correction is the weighted mean of a.

Reports that are timed whole get two corrections. E uses only first draws, and is exact if preemption is even.
U keeps the long stand-ins and prefers them as heirs, so it holds where preemption picks tasks. The estimate
moves from E to U as those stand-ins differ from what E expects of them, by 0.15 to 0.3 standard deviations
and by more than chance, or as E finds no heirs for them.

A large job of small shards also gets both, for the rollouts that were preempted as their tasks' only
survivors. In any other job that would mostly add noise. Here the estimate moves to U as those rollouts' tasks
differ from their heirs', and U scales b by the slope of the heirs' scores on it.

The draws that are in doubt may have met their own ends. As far as their ages show that (`own_ends.py`), the
estimate moves to the correction that leaves them their stand-ins.

`docs/internals/lost-draws.md` has the reasons, and the proof that `Sensitivity` follows.
"""

import math
from collections.abc import Callable
from copy import copy
from functools import cached_property, partial, reduce

import numpy as np

from clippool.pooling.clocks import Clocks, clocks_of
from clippool.pooling.correction import Correction, Sensitivity, Unknown, largest_value
from clippool.pooling.other_tasks import Found
from clippool.pooling.own_ends import share_of_own_ends
from clippool.pooling.own_task import Tasks, Weights
from clippool.pooling.reports import TINY, WITNESSES, Floats, Mask, count, total
from clippool.pooling.shared_shards import SharedShards
from clippool.pooling.stand_ins import BY_ROLLOUT, KINDS, WHOLE, Spares, StandIns
from clippool.pooling.survey import HERE, LENIENT, SIDES, STRICT, fade, largest, ordered
from clippool.pooling.trust import Judge

UNEVEN, UNEVEN_ERRORS = 0.15, 2.0  # where U sets in: in standard deviations, and in standard errors
UNEVEN_WITH_NO_RANGE = 0.25  # even preemption of heavy-tailed costs gives 0.2
MANY_REPORTS = 1024  # a job is large from here, where the tasks of the preempted show an uneven wave
FEW_ROLLOUTS = 4.0  # a report of n more counts as (4 / n) ** 2 of one, as the bias in standard errors falls
NO_HEIRS = 0.1  # where U sets in too: the weight that only E leaves unknown, over that of the long stand-ins
HEADROOM = 3.0  # with no range, a whole report's value may be this times as far out as three reports show

Parts = list[tuple[Floats, Found]]  # each with its share, which may differ by group


class Ages:
    """The correction for age of one metric."""

    def __init__(self, stand_ins: StandIns, shared: SharedShards | None, tests_workers: bool) -> None:
        self.stand_ins, self._shared, self._tests_workers = stand_ins, shared, tests_workers
        self._reports, self._sum = stand_ins.rollouts.reports, stand_ins.rollouts.sum

    @cached_property
    def clocks(self) -> Clocks | None:
        """None if there is nothing to correct."""
        if not (self.stand_ins.has_cut_short and len(at := self.stand_ins.timed.report)):
            return None
        nobody = np.zeros(len(at), bool)
        if not self._tests_workers:
            return Clocks(nobody, nobody, at[:0])
        return self.stand_ins.once("clocks", partial(clocks_of, self.stand_ins))

    def _tasks(self, left_out: Mask, stand_ins: StandIns) -> list[Tasks]:
        """For E, for any other E or U that a neighbour may have, and for U if that differs.

        `left_out` goes by this object's own `timed`, which has the same rollouts as that of `stand_ins`.
        """
        if (shared := self._shared) and count(shared.cut_runners):
            stand_ins = stand_ins.after_cut(shared.is_cut, shared.loses_age, shared.shift, shared.is_censored)
        if not count(left_out):
            left_out = np.zeros(len(stand_ins.timed.slot), bool)
        elif stand_ins is not self.stand_ins:
            own, (report, slot, *_) = self.stand_ins.timed.only(left_out), stand_ins.timed
            left_out = np.where(slot < 0, np.isin(report, own.report), np.isin(slot, own.slot))
        timed, n = stand_ins.timed, np.maximum(self._reports.n, FEW_ROLLOUTS)
        has_both = count(timed.was_cut_short & (timed.slot < 0)) > 0
        reports = total(self.stand_ins.is_kind[BY_ROLLOUT] * np.square(FEW_ROLLOUTS / n))
        sizes = list(dict.fromkeys(reports + side >= MANY_REPORTS for side in SIDES))
        uneven = [(False, is_large) for is_large in sizes[::-1]] * (has_both or any(sizes))
        is_plain = stand_ins is self.stand_ins and not count(left_out)

        def tasks(*way: bool) -> Tasks:
            find = partial(Weights, stand_ins, left_out, *way)
            return Tasks(stand_ins.once(f"weights {way}", find) if is_plain else find(), stand_ins)

        return [tasks(*way) for way in [(True, own) for own in sizes] + uneven]

    @cached_property
    def _own_tasks(self) -> list[Tasks] | None:
        return self.clocks and self._tasks(self.clocks.is_false, self.stand_ins)

    @cached_property
    def _sparing(self) -> tuple[list[Tasks], list[Tasks]]:
        """Where the failed rollouts keep their stand-ins, and where those in doubt do, if any."""
        rollouts, clocks = self.stand_ins.rollouts, self.clocks
        lost = rollouts.draws.every
        has_failed = lost.is_cut_short & ~lost.is_censored

        def tasks(spares: Spares, spared: Mask) -> list[Tasks]:
            return (
                self._tasks(clocks.is_false, StandIns(rollouts, spares)) if clocks and count(spared) else []
            )

        failed = tasks("failed", has_failed)
        return failed, tasks("doubted", lost.in_doubt) if count(has_failed != lost.in_doubt) else failed

    @cached_property
    def _own_ends(self) -> Floats:
        return share_of_own_ends(self.stand_ins)

    @cached_property
    def _unknown(self) -> Unknown:
        return self.stand_ins.unknown(self._shared.is_cut if self._shared else None)

    def correction(self, judge: Judge, kept: Floats, is_for_bound: bool = False) -> Correction:
        """The correction when each report weighs its size times `kept`. The bound needs no errors."""
        groups, widest = self._reports.groups, self._limits(judge, LENIENT)
        reach = 2 * float(widest[: len(KINDS)].max())
        if not reach or not (clocks := self.clocks) or not (tasks := self._own_tasks):
            zeros = 0.0 * groups.counts
            return Correction(zeros, 0.0, Sensitivity(0.0, reach, zeros, reach), unknown=self._unknown)
        blend = partial(_Blend, self.stand_ins, judge=judge, kept=kept, limits=self._limits(judge, HERE))
        found, (failed, doubted) = blend(tasks), self._sparing
        strict = blend(failed) if failed and (doubted is failed or not is_for_bound) else None
        if doubted:
            found = found.mixed(strict if strict and doubted is failed else blend(doubted), self._own_ends)
        weights, of_report, of_group = judge.survey.size * kept, found.influence, found.of_group
        if count(clocks.is_false):  # such reports get the others' correction, as far as they lost as much
            timed, is_false = self.stand_ins.timed, self._are_all(clocks.is_false)
            lost = (
                weights
                * self._sum(timed.report, timed.was_cut_short)
                / np.maximum(self._sum(timed.report, None), 1)
            )
            shares = [
                groups.sum(own * is_false) / (groups.sum(own * tasks[0].is_used) + TINY)
                for own in (lost, weights)
            ]
            more = of_group * np.minimum(np.minimum(*shares), self._odds(is_false, 0))
            each = groups.each(more * groups.sum(weights) / (groups.sum(weights * is_false) + TINY))
            of_report, of_group = np.where(is_false, each, of_report), of_group + more
        return Correction(
            of_group,
            np.where(kept > 0, of_report, groups.each(of_group)),
            self._sensitivity(found.sensitivity(self._limits(judge, STRICT), widest), judge, clocks),
            *()
            if is_for_bound
            else (found.noise(), self._all_unknown(found, strict, weights), found.doubt()),
        )

    def _all_unknown(self, found: "_Blend", strict: "_Blend | None", weights: Floats) -> Unknown:
        """A draw that failed is unknown once, however many others its weight then passes.

        So the unknown scores are those of the correction that leaves such draws their stand-ins. What the
        estimate adds to that one goes to what it assumes of them.
        """
        if not strict:
            return found.added_to(self._unknown)
        unknown, groups = strict.added_to(self._unknown), self._reports.groups
        added, room = found.of_group - strict.of_group, unknown.listed
        if ends := self._reports.evident_range:
            end = np.where(groups.each(added) > 0, ends[1], ends[0])
            room = np.abs(end * unknown.listed - unknown.assumed) + 1e-9 * unknown.listed
        share = added * groups.sum(weights) / (groups.sum(weights * room) + TINY)
        return unknown._replace(assumed=unknown.assumed + room * groups.each(share))

    def if_clocks_are_true(self, judge: Judge, kept: Floats) -> Floats:
        """Each group's correction, if every worker's lengths and losses are believed."""
        tasks = self._tasks(np.zeros(len(self.stand_ins.timed.report), bool), self.stand_ins)
        return _Blend(self.stand_ins, tasks, judge, kept, self._limits(judge, HERE)).of_group

    def if_none_is_cut(self, judge: Judge, kept: Floats) -> Floats:
        """What the correction adds to each report's score, if every worker's rollouts count."""
        return Ages(self.stand_ins, None, self._tests_workers).correction(judge, kept, True).influence

    def _are_all(self, among: Mask) -> Mask:
        """Which reports have timed rollouts, and only such as these."""
        report = self.stand_ins.timed.report
        found: Mask = (self._sum(report[among], None) > 0) & (self._sum(report[~among], None) == 0)
        return found

    def _odds(self, among: Mask, more: int) -> Floats:
        """In each group, the number of these reports and some `more` over that of the others, up to 1."""
        own = self._reports.groups.sum(1.0 * among) + more
        return own / np.maximum(self._reports.groups.counts - more - own, np.maximum(own, 1))

    def _sensitivity(self, fixed: Sensitivity, judge: Judge, clocks: Clocks) -> Sensitivity:
        """Adds to `fixed` that a neighbour may leave other rollouts out."""
        shared, groups, size, timed = (
            self._shared,
            self._reports.groups,
            judge.survey.size,
            self.stand_ins.timed,
        )
        unsure, of_values = self._sum(timed.report.compress(clocks.may_be_false), None), fixed.of_values
        cost = size * fixed.of_report
        if shared:  # a report that loses only some of its rollouts is like a new one
            left = np.maximum(self._reports.n - unsure - shared.most_cut, 1)
            moved = np.minimum(self._sum(timed.report.compress(timed.was_cut_short), None) / left, 1.0)
            as_heir = groups.each((fixed.of_new - fixed.reach) * judge.survey.max_size)
            cost = cost + (size * moved * fixed.reach + as_heir) * (
                shared.is_shared & self.stand_ins.is_kind[BY_ROLLOUT] | shared.may_be_censored
            )
            of_values = of_values + shared.worst(cost)
        of_values = of_values + groups.sum(cost * (unsure > 0))
        if not count(unsure):
            return fixed._replace(of_values=of_values)
        more = self._odds(self._are_all(clocks.may_be_false), 1)
        return Sensitivity(
            fixed.of_report * groups.each(1 + more),
            fixed.of_new * (1 + more),
            of_values * (1 + more) + more * groups.sum(size * fixed.of_report),
            fixed.reach * (1 + float(np.max(more))),
        )

    def _limits(self, judge: Judge, side: int) -> Floats:
        """For each kind of report, how far from b its values are clipped. Under three reports have no say.

        A third limit is for rollouts whose b is the job's centre, which a neighbour may shift.
        """
        survey, ends = judge.survey, judge.reports.value_range

        def limit(kind: int) -> float:
            shift = side * survey.shift * (kind == WHOLE and not ends)
            if count(self.stand_ins.is_kind[kind]) + side < WITNESSES:
                return min(shift, 0.0)
            if ends:
                return (ends[1] - ends[0]) / (2 if kind == WHOLE else 1)
            if kind == BY_ROLLOUT:
                return min(self.stand_ins.rollouts.believed_from_others(side), largest_value(judge, side))
            shown = max(largest(ordered(np.abs(survey.offset)), WITNESSES - side) + shift, 0.0)
            return min(HEADROOM * shown, largest_value(judge, side)) + shift

        return np.array([*map(limit, KINDS), limit(BY_ROLLOUT) + side * survey.shift * (not ends)])


def _is_any(share: Floats) -> bool:
    return bool(count(share) if isinstance(share, np.ndarray) else share)


class _Blend:
    """The weighted mean of the corrections E and U. A neighbour may weigh them in any other way."""

    def __init__(
        self, stand_ins: StandIns, tasks: list[Tasks], judge: Judge, kept: Floats, limits: Floats
    ) -> None:
        def both_slopes(own: Tasks) -> list[Found]:
            found = Found(stand_ins, own, judge, kept, limits)
            return (
                [found, Found(stand_ins, own, judge, kept, limits, found.flow)]
                if own.favours_rollouts
                else [found]
            )

        found, weights = list(map(both_slopes, tasks)), judge.survey.size * kept
        self._all, even, uneven = [one for own in found for one in own], found[0][0], found[-1]
        self._apart = np.ptp([one.of_group for one in self._all], axis=0) * judge.reports.groups.sum(weights)
        self._even = self._share_of_even(stand_ins, even, uneven[0], weights) if len(tasks) > 1 else 1.0
        slope = uneven[0].slope(uneven[1]) if len(uneven) > 1 and self._even < 1 else 1.0
        self._parts: Parts = [(self._even, even), ((1 - self._even) * slope, uneven[0])]
        self._parts.append(((1 - self._even) * (1 - slope), uneven[-1]))
        self._both: Parts = [(self._even, even), (1 - self._even, uneven[0])]
        self._groups, self._weight = judge.reports.groups, judge.reports.groups.sum(weights)

    def _by_group(self, parts: Parts, figure: Callable[[Found], Floats]) -> Floats:
        return sum(share * figure(one) for share, one in parts if _is_any(share))

    def _by_report(self, parts: Parts, figure: Callable[[Found], Floats]) -> Floats:
        each = self._groups.each
        return sum(
            (each(share) if isinstance(share, np.ndarray) and share.ndim else share) * figure(one)
            for share, one in parts
            if _is_any(share)
        )

    @property
    def of_group(self) -> Floats:
        return self._by_group(self._parts, lambda one: one.of_group)

    @property
    def influence(self) -> Floats:
        return self._by_report(self._parts, lambda one: one.influence)

    def mixed(self, other: "_Blend", part: Floats) -> "_Blend":
        """With that part of the `other` in each group. A neighbour may take any other part."""

        def joined(own: Parts, more: Parts) -> Parts:
            kept = [((1 - part) * share, one) for share, one in own]
            return kept + [(part * share, one) for share, one in more]

        found = copy(self)
        found._parts, found._both = joined(self._parts, other._parts), joined(self._both, other._both)
        found._all = self._all + other._all
        between = np.abs(self.of_group - other.of_group) * self._weight
        found._apart = np.maximum(self._apart, other._apart) + between
        return found

    @staticmethod
    def _share_of_even(stand_ins: StandIns, even: Found, uneven: Found, weights: Floats) -> float:
        tasks = even.tasks
        long = weights * tasks.is_used * (tasks.censored - uneven.tasks.censored) / tasks.n
        if count(long) < WITNESSES:
            return 1.0
        more = (
            even.unknown.listed - uneven.unknown.listed,
            even.failed_with_no_heir - uneven.failed_with_no_heir,
        )
        no_heirs = max(total(weights * own) for own in more) / (total(long) + TINY)
        long = long / (total(long) + TINY)
        share = fade(no_heirs, max(NO_HEIRS, UNEVEN_ERRORS * math.sqrt(total(long * long))), 2.0)
        if count(long := long * stand_ins.is_kind[WHOLE]) >= WITNESSES:
            long, surprise = long / (total(long) + TINY), (even.change - uneven.change) * tasks.n
            effect = total(long * surprise)
            deviation = math.sqrt(total(long * np.square(surprise - effect)))
            least = UNEVEN if stand_ins.rollouts.reports.value_range else UNEVEN_WITH_NO_RANGE
            limit = deviation * max(least, UNEVEN_ERRORS * math.sqrt(total(long * long)))
            share = share * fade(abs(effect), limit + TINY, 2.0)
        return float(share * min(alike for alike, _ in even.unlike) if tasks.is_large else share)

    def noise(self) -> Floats:
        return self._by_report(self._both, Found.noise)

    def doubt(self) -> Floats:
        return self._by_group(self._both, Found.doubt)

    def added_to(self, unknown: Unknown) -> Unknown:
        listed = self._by_report(self._parts, lambda one: one.unknown.listed)
        assumed = self._by_report(self._parts, lambda one: one.unknown.assumed)
        return unknown._replace(listed=unknown.listed + listed, assumed=unknown.assumed + assumed)

    def sensitivity(self, narrowest: Floats, widest: Floats) -> Sensitivity:
        each = [one.sensitivity(narrowest, widest) for one in self._all]
        worst = Sensitivity._make(reduce(np.maximum, own) for own in zip(*each, strict=True))
        return worst._replace(of_values=worst.of_values + self._apart)
