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

`docs/internals/lost-draws.md` has the reasons, and the proof that `Sensitivity` follows.
"""

import math
from functools import cached_property, reduce

import numpy as np

from clippool.pooling.clocks import Clocks, clocks_of
from clippool.pooling.correction import Correction, Sensitivity, Unknown, largest_value
from clippool.pooling.kaplan_meier import (
    LAST_SURVIVORS,
    Flow,
    Heirs,
    Longest,
    Passed,
    in_order,
    in_turn,
    within_tasks,
)
from clippool.pooling.reports import TINY, WITNESSES, Floats, Mask, count, total
from clippool.pooling.shared_shards import SharedShards
from clippool.pooling.stand_ins import BY_ROLLOUT, KINDS, WHOLE, StandIns
from clippool.pooling.survey import HERE, LENIENT, SIDES, STRICT, fade, largest, ordered
from clippool.pooling.trust import Judge

BLOCK_SHARDS = 64  # shards often run in the order of their ids, so a wave hits neighbours
MAX_CLAIM = 4.0  # the W up to which an heir in another task inherits in proportion to it
CROWD, LEAST_CROWD = 1 / 64, 8.0  # the claims that show how heirs grow: for each shard, and in any group
UNEVEN, UNEVEN_ERRORS = 0.15, 2.0  # where U sets in: in standard deviations, and in standard errors
UNEVEN_WITH_NO_RANGE = 0.25  # even preemption of heavy-tailed costs gives 0.2
MANY_REPORTS = 1024  # a job is large from here, where the tasks of the preempted show an uneven wave
FEW_ROLLOUTS = 4.0  # a report of n more counts as (4 / n) ** 2 of one, as the bias in standard errors falls
NO_HEIRS = 0.1  # where U sets in too: the weight that only E leaves unknown, over that of the long stand-ins
UNLIKE_ERRORS = 2.5  # from so many standard errors, to twice that, heirs are taken to be of other tasks
LIKENESS = 0.6  # the deviations that their values then differ by, for each that their tasks do
SLOWER_HEIRS = 0.05  # the deviations allowed for in U, whose heirs are of slower tasks than the censored
OTHERS_CLAIM = 1 / 256  # in U, of a draw that was never preempted
HEADROOM = 3.0  # with no range, a whole report's value may be this times as far out as three reports show
MAX_INHERITED = 15.0  # times an heir's own weight. The interval takes any more as unknown


class _Tasks:
    """The part of the correction that each report gives by itself, without the rollouts that are `left_out`.

    A report that would have under two scores left keeps them all here, but is not `used`.
    """

    def __init__(self, stand_ins: StandIns, left_out: Mask, is_even: bool, is_large: bool) -> None:
        self.is_large, self.favours_rollouts = is_large, is_large and not is_even
        timed, by_report, is_whole = stand_ins.timed, stand_ins.rollouts.sum, stand_ins.is_kind[WHOLE]
        self.is_used = by_report(timed.report[timed.has_score & ~left_out], None) >= 2 - is_whole
        if count(left_out):
            timed = timed.only(~(left_out & self.is_used[timed.report]))
        is_hit = timed.was_preempted & (timed.slot < 0)
        first_s = stand_ins.rollouts.draws.first_lost_at_s[stand_ins.rollouts.reports.rows].astype(np.float32)
        if is_even and count(is_hit):
            timed = timed._replace(
                seconds=np.where(is_hit, first_s[timed.report], timed.seconds),
                is_censored=timed.is_censored | is_hit,
                passes_on=timed.passes_on | is_hit,
            )
        if is_even and is_large:
            timed = stand_ins.without_last(timed)
        self.timed, report = timed, timed.report
        self.n = np.maximum(by_report(report, timed.has_score), 1.0)
        self.mean = by_report(report, timed.residual) / self.n  # less the report's own
        self.residual = (timed.residual - self.mean[report]) * timed.has_score
        self.gain = within_tasks(report, timed.is_censored, timed.passes_on)
        if self.favours_rollouts:
            self.gain, last, shorter = in_turn(
                report, timed.slot, timed.is_censored, timed.passes_on, self.gain
            )
        else:
            last = np.diff(report, append=-1).nonzero()[0]
            shorter = np.where(np.diff(last, prepend=-1) > 1, last - 1, -1)
        self.weight = np.where(timed.passes_on, ~timed.is_censored, self.gain)  # that each one keeps
        self.censored = by_report(report[timed.is_censored], None)

        self.last = last
        self.heirs: Heirs | None = None  # kept for each set of weights
        self.report = own = report[last]
        self.alone_from = self.next_longest = timed.seconds[shorter] * (shorter >= 0)
        self.turn = stand_ins.rollouts.draws.turn_of(timed.slot[last])
        self.favour: Floats = 1.0
        if not is_even:  # a stand-in is an heir only from the age at which it was known to be one
            has_favour = (timed.slot[last] < 0) | is_large
            is_heir = timed.was_preempted[last] & has_favour
            hit_at = np.where(is_hit[last], first_s[own], stand_ins.lost_at_s(timed.slot[last])[0])
            self.favour = np.where(has_favour & ~is_heir, OTHERS_CLAIM, 1.0)
            self.alone_from = np.maximum(self.alone_from, np.nextafter(hit_at, np.float32(0)) * is_heir)
        self.base = -self.residual[last] / np.maximum(self.n[own] - 1, 1)  # b, less the mean
        self.shift = by_report(report, (self.weight - 1) * self.residual) / self.n
        self.shift += by_report(own, (self.gain[last] - self.weight[last]) * self.base) / self.n


class Ages:
    """The correction for age of one metric."""

    def __init__(self, stand_ins: StandIns, shared: SharedShards | None, tests_workers: bool) -> None:
        self.stand_ins, self._shared, self._tests_workers = stand_ins, shared, tests_workers
        self._reports, self._sum = stand_ins.rollouts.reports, stand_ins.rollouts.sum

    @cached_property
    def clocks(self) -> Clocks | None:
        """None if there is nothing to correct."""
        if not (self.stand_ins.has_preempted and len(at := self.stand_ins.timed.report)):
            return None
        nobody = np.zeros(len(at), bool)
        return clocks_of(self.stand_ins) if self._tests_workers else Clocks(nobody, nobody, at[:0])

    def _tasks(self, left_out: Mask) -> list[_Tasks]:
        """For E, for any other E or U that a neighbour may have, and for U if that differs."""
        if self._shared:
            left_out = left_out | np.append(self._shared.is_cut, False)[self.stand_ins.timed.slot]
        timed, n = self.stand_ins.timed, np.maximum(self._reports.n, FEW_ROLLOUTS)
        has_both = count(timed.was_preempted & (timed.slot < 0)) > 0
        reports = total(self.stand_ins.is_kind[BY_ROLLOUT] * np.square(FEW_ROLLOUTS / n))
        sizes = list(dict.fromkeys(reports + side >= MANY_REPORTS for side in SIDES))
        uneven = [(False, is_large) for is_large in sizes[::-1]] * (has_both or any(sizes))
        return [_Tasks(self.stand_ins, left_out, *way) for way in [(True, own) for own in sizes] + uneven]

    @cached_property
    def _own_tasks(self) -> list[_Tasks] | None:
        return self.clocks and self._tasks(self.clocks.is_false)

    @cached_property
    def _unknown(self) -> Unknown:
        return self.stand_ins.unknown(self._shared.is_cut if self._shared else None)

    def correction(self, judge: Judge, kept: Floats) -> Correction:
        """The correction when each report weighs its size times `kept`."""
        groups, widest = self._reports.groups, self._limits(judge, LENIENT)
        reach = 2 * float(widest[: len(KINDS)].max())
        if not reach or not (clocks := self.clocks) or not (tasks := self._own_tasks):
            zeros = 0.0 * groups.counts
            return Correction(zeros, 0.0, Sensitivity(0.0, reach, zeros, reach), unknown=self._unknown)
        found = _Blend(self.stand_ins, tasks, judge, kept, self._limits(judge, HERE))
        weights, of_report, of_group = judge.survey.size * kept, found.influence, found.of_group
        if count(clocks.is_false):  # such reports get the others' correction, as far as they lost as much
            timed, is_false = self.stand_ins.timed, self._are_all(clocks.is_false)
            lost = (
                weights
                * self._sum(timed.report, timed.was_preempted)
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
            found.noise(),
            found.added_to(self._unknown),
            found.doubt(),
        )

    def if_clocks_are_true(self, judge: Judge, kept: Floats) -> Floats:
        """Each group's correction, if every worker's lengths and losses are believed."""
        tasks = self._tasks(np.zeros(len(self.stand_ins.timed.report), bool))
        return _Blend(self.stand_ins, tasks, judge, kept, self._limits(judge, HERE)).of_group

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
        unsure, of_values = self._sum(timed.report[clocks.may_be_false], None), fixed.of_values
        cost = size * fixed.of_report
        if shared:  # a report that loses only some of its rollouts is like a new one
            left = np.maximum(self._reports.n - unsure - shared.most_cut, 1)
            moved = np.minimum(self._sum(timed.report[timed.is_censored], None) / left, 1.0)
            as_heir = groups.each((fixed.of_new - fixed.reach) * judge.survey.max_size)
            cost = cost + (size * moved * fixed.reach + as_heir) * (
                shared.is_shared & self.stand_ins.is_kind[BY_ROLLOUT]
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


class _Blend:
    """The weighted mean of the corrections E and U. A neighbour may weigh them in any other way."""

    def __init__(
        self, stand_ins: StandIns, tasks: list[_Tasks], judge: Judge, kept: Floats, limits: Floats
    ) -> None:
        def both_slopes(own: _Tasks) -> list[_Found]:
            found = _Found(stand_ins, own, judge, kept, limits)
            return (
                [found, _Found(stand_ins, own, judge, kept, limits, found.flow)]
                if own.favours_rollouts
                else [found]
            )

        found, weights = list(map(both_slopes, tasks)), judge.survey.size * kept
        self._all, even, uneven = [one for own in found for one in own], found[0][0], found[-1]
        self._apart = np.ptp([one.of_group for one in self._all], axis=0) * judge.reports.groups.sum(weights)
        self._even = self._share_of_even(stand_ins, even, uneven[0], weights) if len(tasks) > 1 else 1.0
        slope = uneven[0].slope(uneven[1]) if len(uneven) > 1 and self._even < 1 else 1.0
        self._parts = [(self._even, even), ((1 - self._even) * slope, uneven[0])]
        self._parts.append(((1 - self._even) * (1 - slope), uneven[-1]))
        self._both = [(self._even, even), (1 - self._even, uneven[0])]
        self.of_group = sum(share * one.of_group for share, one in self._parts if share)
        self.influence = sum(share * one.influence for share, one in self._parts if share)

    @staticmethod
    def _share_of_even(stand_ins: StandIns, even: "_Found", uneven: "_Found", weights: Floats) -> float:
        tasks = even.tasks
        long = weights * tasks.is_used * (tasks.censored - uneven.tasks.censored) / tasks.n
        if count(long) < WITNESSES:
            return 1.0
        no_heirs = total(weights * (even.unknown.listed - uneven.unknown.listed)) / (total(long) + TINY)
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
        return sum(share * one.noise() for share, one in self._both if share)

    def doubt(self) -> Floats:
        return sum(share * one.doubt() for share, one in self._both if share)

    def added_to(self, unknown: Unknown) -> Unknown:
        listed, assumed = (
            sum(share * one.unknown[field] for share, one in self._parts if share) for field in (0, 1)
        )
        return unknown._replace(listed=unknown.listed + listed, assumed=unknown.assumed + assumed)

    def sensitivity(self, narrowest: Floats, widest: Floats) -> Sensitivity:
        each = [one.sensitivity(narrowest, widest) for one in self._all]
        worst = Sensitivity._make(reduce(np.maximum, own) for own in zip(*each, strict=True))
        return worst._replace(of_values=worst.of_values + self._apart)


class _Found:
    """The correction of the reports that `tasks` uses, under one set of weights.

    Given the `flow` of one in which b is each task's own, b is the job's centre for every report.
    """

    def __init__(
        self,
        stand_ins: StandIns,
        tasks: _Tasks,
        judge: Judge,
        kept: Floats,
        limits: Floats,
        flow: Flow | None = None,
    ) -> None:
        survey, reports, groups, own, last = (
            judge.survey,
            judge.reports,
            judge.reports.groups,
            tasks.report,
            tasks.last,
        )
        self.tasks, self._survey, self._sum = tasks, survey, stand_ins.rollouts.sum
        self._kind = kind = 1 * stand_ins.is_kind[BY_ROLLOUT]
        self._limits_at = [WHOLE, BY_ROLLOUT + bool(flow)]
        is_whole, limit, is_censored = (
            kind[own] == WHOLE,
            limits[self._limits_at][kind],
            tasks.timed.passes_on[last],
        )
        offset = reports.x - (sum(ends) / 2 if (ends := reports.value_range) else survey.centre)
        self._value = np.where(is_whole, offset[own], tasks.residual[last] - tasks.base)
        self._moved = tasks.censored / tasks.n  # the share of each report that is passed on
        self._shift = np.where(kind == WHOLE, -offset * self._moved, tasks.shift)
        self._others = (offset + tasks.mean)[own] + tasks.base  # b, less the centre
        if flow:
            self._value = self._value + self._others * ~is_whole
            crossing = (tasks.gain[last] - tasks.weight[last]) * ~is_whole
            self._shift -= self._sum(own, crossing * self._others) / tasks.n

        stratum = 2 * np.arange(len(groups.present)).repeat(groups.counts)[own] + kind[own]
        is_new_block = (np.diff(reports.shard[own] // BLOCK_SHARDS, prepend=0) != 0) | (
            np.diff(stratum // 2, prepend=0) != 0
        )
        claim = tasks.favour * np.where(is_whole, survey.size[own] / survey.cap, tasks.gain[last] / MAX_CLAIM)
        self._unit = (survey.size / tasks.n)[own]  # the weight of one rollout
        crowd = np.full((len(groups.present), len(KINDS)), np.inf)  # a whole report is alone from the start
        crowd[:, BY_ROLLOUT] = np.maximum(CROWD * groups.counts, LEAST_CROWD)
        self._sample = sample = Longest(
            stratum,
            2 * is_new_block.cumsum() + kind[own],
            tasks.alone_from,
            tasks.timed.seconds[last],
            (tasks.gain[last] - tasks.weight[last]) * self._unit,
            np.minimum(claim, 1.0),
            (kept * tasks.is_used)[own],
            np.clip(self._value, -limit[own], limit[own]),
            is_censored,
            crowd.ravel(),
        )
        tasks.heirs = tasks.heirs or Heirs(sample)
        self.flow: Flow = flow or Flow(sample, tasks.heirs, 2 * len(groups.present))
        self._passed: Passed = self.flow.passed(sample.value, limit[own])
        shift = np.clip(self._shift, -limit * self._moved, limit * self._moved)
        self._filled = self._of_report(is_censored * sample.weight * self._passed.value)
        self.change = shift + self._filled  # a
        self.influence = (shift + self._of_report(self._passed.influence)) * tasks.is_used
        weights = survey.size * kept
        self._weight = groups.sum(weights) + TINY
        self.of_group = groups.sum(weights * self.change * tasks.is_used) / self._weight

    def _of_report(self, by_longest: Floats) -> Floats:
        """For each unit of its report's size."""
        return self._sum(self.tasks.report, by_longest) / self._survey.size

    @cached_property
    def unknown(self) -> Unknown:
        """The weight that has no heir, that met a failed rollout, or that one heir has too much of."""
        tasks, sample, passed, timed = self.tasks, self._sample, self._passed, self.tasks.timed
        mean = self._survey.reports.x + tasks.mean
        failed, censored = timed.has_failed.nonzero()[0], timed.is_censored.nonzero()[0]
        within = self._sum(timed.report[failed], tasks.gain[failed] - 1) / tasks.n
        replaced = self._sum(timed.report[censored], tasks.residual[censored]) / tasks.n
        filled_with = mean + (tasks.shift + self._filled + replaced) / np.maximum(self._moved, 1 / tasks.n)
        allowed = MAX_INHERITED * self._unit * tasks.gain[tasks.last] * ~timed.has_failed[tasks.last]
        excess = (
            np.maximum(passed.inherited - allowed - passed.left_over, 0.0) * ~timed.is_censored[tasks.last]
        )
        base = mean[tasks.report] + tasks.residual[tasks.last] - sample.value
        listed = within + self._of_report(excess + passed.left_over)
        assumed = within * filled_with + self._of_report(
            excess * (base + passed.value) + passed.left_over * (base + passed.guess)
        )
        return Unknown(listed * tasks.is_used, assumed * tasks.is_used)

    @cached_property
    def _given(self) -> Floats:
        """The weight that each rollout passes to other tasks, or less what it inherits from them."""
        sample, passed = self._sample, self._passed
        given = np.where(sample.is_censored, sample.weight - passed.left_over, -passed.inherited)
        return given * sample.kept * (self._kind[self.tasks.report] == BY_ROLLOUT)

    def _scaled(self, values: Floats, weight: Floats) -> tuple[Floats, float]:
        """Their distances from their strata's weighted means, in standard deviations, and that deviation."""
        stratum, whole = self._sample.stratum, total(weight) + TINY
        apart = (
            values - (np.bincount(stratum, weight * values) / (np.bincount(stratum, weight) + TINY))[stratum]
        )
        deviation = math.sqrt(total(weight * apart * apart) / whole)
        rounding = 1e-9 * total(weight * np.abs(values)) / whole + TINY
        return apart * (weight > 0) / (deviation + rounding), deviation

    def slope(self, centred: "_Found") -> float:
        """Of the heirs' scores on their tasks' other scores, among the heirs of one rollout. From 0 to 1."""
        scores, weight = centred._passed.value, -self._given
        others = scores - self._passed.value
        spread = max(total(weight * others * others), 0.0)
        return 1 + min(max(total(weight * others * self._passed.value), -spread), 0.0) / (spread + TINY)

    @cached_property
    def unlike(self) -> list[tuple[float, float]]:
        """How the censored rollouts' tasks differ from their heirs', in other scores, lengths and turns.

        Even preemption leaves all alike. Each has a figure that falls from 1 to 0 as the difference passes
        chance, and the difference in standard deviations.
        """
        sample, given, weight, found = self._sample, self._given, np.abs(self._given), []
        # A wave that censors two rollouts of a task at one age leaves the last alone for no time at all.
        untied = given * ~(sample.is_censored & (self.tasks.next_longest == sample.seconds))
        own, heirs = (np.bincount(sample.stratum, np.maximum(way * untied, 0.0)) for way in (1, -1))
        untied = untied * np.where(
            sample.is_censored, 1.0, np.minimum(own / (heirs + TINY), 1)[sample.stratum]
        )
        order, lengths = in_order(self.tasks.next_longest), np.empty(len(given), np.int64)
        lengths[order] = (ascending := self.tasks.next_longest[order]).searchsorted(ascending)
        for own, values in (given, self._others), (untied, lengths), (untied, self.tasks.turn):
            terms = own * self._scaled(values, weight)[0]
            apart, by_chance = abs(total(terms)), UNLIKE_ERRORS * math.sqrt(total(terms * terms)) + TINY
            found.append((float(fade(apart, by_chance, 2.0)), 2 * apart / (total(weight) + TINY)))
        return found

    def doubt(self) -> Floats:
        """By group: the bias if the censored rollouts' values differ from their heirs' as their tasks do."""
        effect = SLOWER_HEIRS
        if not self.tasks.favours_rollouts:
            effect = LIKENESS * max((1 - alike) * apart for alike, apart in self.unlike[:2])
        if not effect:
            return 0.0
        weight = np.abs(self._given)
        crossing = self._survey.reports.groups.sum(self._sum(self.tasks.report, weight)) / 2
        return effect * self._scaled(self._sample.value, weight)[1] * crossing / self._weight

    def noise(self) -> Floats:
        """The variance of each report's weighted mean, less that of its plain mean."""
        tasks, report, n = self.tasks, self.tasks.timed.report, self.tasks.n
        weight = tasks.weight.copy()
        weight[tasks.last] += self._passed.inherited / self._unit * ~self._sample.is_censored
        weighted = weight * (tasks.residual - tasks.shift[report]) * tasks.timed.has_score
        added = self._sum(report, weighted * weighted - tasks.residual * tasks.residual)
        added = added / (n * np.maximum(n - 1, 1)) + self._filled * self._filled
        return np.where(self._kind == WHOLE, self.influence * self.influence, added) * tasks.is_used

    def sensitivity(self, narrowest: Floats, widest: Floats) -> Sensitivity:
        """Among the neighbours that leave the same rollouts out, and whose limits lie between these."""
        sample, passed, survey, own = self._sample, self._passed, self._survey, self.tasks.report
        narrowest, widest = narrowest[self._limits_at], widest[self._limits_at]
        groups, least, most = survey.reports.groups, narrowest[self._kind], widest[self._kind]

        def by_group(by_stratum: Floats, join: np.ufunc) -> Floats:
            found = join.reduce(2 * widest * by_stratum.reshape(-1, 2), axis=1)
            return found if groups.several else float(found[0])

        shift = np.minimum(np.abs(self._shift), most * self._moved)
        clipped = np.maximum(np.minimum(np.abs(self._value), most[own]) - least[own], 0.0)
        clipped = np.maximum(shift - least * self._moved, 0.0) + self._of_report(
            clipped * passed.inherited * sample.kept * ~sample.is_censored
        )
        reach = 2 * float(widest.max())
        return Sensitivity(
            shift + most * self._of_report(sample.is_censored * sample.weight + 2 * passed.diverted),
            reach
            + by_group(passed.by_new, np.maximum)
            * LAST_SURVIVORS**self.tasks.favours_rollouts
            / survey.max_size,
            groups.sum(survey.size * clipped) + by_group(passed.frail, np.add),
            reach,
        )
