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
and by more than chance, or as E finds no heirs for them. In a large job, E also ignores the stand-in of a
rollout that was preempted as its task's only survivor. In a small one, that would mostly add noise.

`docs/internals/lost-draws.md` has the reasons, and the proof that `Sensitivity` follows.
"""

import math
from collections.abc import Collection, Sequence
from functools import cached_property, reduce

import numpy as np

from clippool.pooling.clocks import Clocks, clocks_of
from clippool.pooling.correction import Correction, Sensitivity, Unknown, largest_value
from clippool.pooling.kaplan_meier import Longest, Passed, across_tasks, within_tasks
from clippool.pooling.reports import TINY, WITNESSES, Floats, Mask, count, total
from clippool.pooling.shared_shards import SharedShards
from clippool.pooling.stand_ins import BY_ROLLOUT, KINDS, WHOLE, StandIns
from clippool.pooling.survey import HERE, LENIENT, SIDES, STRICT, fade, largest, ordered
from clippool.pooling.trust import Judge

BLOCK_SHARDS = 64  # shards often run in the order of their ids, so a wave hits neighbours
MAX_CLAIM = 4.0  # the W up to which an heir in another task inherits in proportion to it
CROWD, LEAST_CROWD = 1 / 64, 8.0  # the claims that show how heirs grow: for each shard, and in any group
UNEVEN, UNEVEN_ERRORS = 0.15, 2.0  # where U sets in: in standard deviations, and in standard errors
MANY_REPORTS = 32_768  # a job is large from here, where those stand-ins bias it by about 0.1 standard errors
UNEVEN_BY_ROLLOUT = 0.04  # in place of `UNEVEN`, since their own tasks account for most of such rollouts
NO_HEIRS = 0.1  # where U sets in too: the weight that only E leaves unknown, over that of the long stand-ins
UNLIKE_ERRORS = 2.5  # from so many standard errors, to twice that, heirs are taken to be of other tasks
LIKENESS = 0.6  # the deviations that their values then differ by, for each that their tasks do
OTHERS_CLAIM = 1 / 256  # in U, of a draw that was never preempted
HEADROOM = 3.0  # with no range, a whole report's value may be this times as far out as three reports show
MAX_INHERITED = 15.0  # times an heir's own weight. The interval takes any more as unknown


class _Tasks:
    """The part of the correction that each report gives by itself, without the rollouts that are `left_out`.

    A report that would have under two scores left keeps them all here, but is not `used`. `even` has the
    kinds of report that get E, and U has none.
    """

    def __init__(self, stand_ins: StandIns, left_out: Mask, even: Collection[int]) -> None:
        timed, by_report, is_whole = stand_ins.timed, stand_ins.rollouts.sum, stand_ins.is_kind[WHOLE]
        self.is_used = by_report(timed.report[timed.has_score & ~left_out], None) >= 2 - is_whole
        if count(left_out):
            timed = timed.only(~(left_out & self.is_used[timed.report]))
        is_hit = timed.was_preempted & (timed.slot < 0)
        first_s = stand_ins.rollouts.draws.first_lost_at_s[stand_ins.rollouts.reports.rows].astype(np.float32)
        if WHOLE in even and count(is_hit):
            timed = timed._replace(
                seconds=np.where(is_hit, first_s[timed.report], timed.seconds),
                is_censored=timed.is_censored | is_hit,
                passes_on=timed.passes_on | is_hit,
            )
        if BY_ROLLOUT in even:
            timed = stand_ins.without_last(timed)
        self.timed, report = timed, timed.report
        self.n = np.maximum(by_report(report, timed.has_score), 1.0)
        self.mean = by_report(report, timed.residual) / self.n  # less the report's own
        self.residual = (timed.residual - self.mean[report]) * timed.has_score
        self.gain = within_tasks(report, timed.is_censored, timed.passes_on)
        self.weight = np.where(timed.passes_on, ~timed.is_censored, self.gain)  # that each one keeps
        self.censored = by_report(report[timed.is_censored], None)

        self.last = last = np.diff(report, append=-1).nonzero()[0]
        self.report = own = report[last]
        self.alone_from = timed.seconds[last - 1] * (np.diff(last, prepend=-1) > 1)
        self.favour: Floats = 1.0
        if not even:  # a stand-in is an heir only from the age at which it was known to be one
            self.favour = np.where(is_hit[last], 1.0, OTHERS_CLAIM)
            self.alone_from = np.where(
                is_hit[last], np.nextafter(first_s[own], np.float32(0)), self.alone_from
            )
        self.base = -self.residual[last] / np.maximum(self.n[own] - 1, 1)  # b, less the mean
        self.shift = by_report(report, (self.weight - 1) * self.residual) / self.n
        self.shift[own] += (self.gain[last] - self.weight[last]) * self.base / self.n[own]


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
        """For E, for any other E that a neighbour may have, and for U if that differs."""
        if self._shared:
            left_out = left_out | np.append(self._shared.is_cut, False)[self.stand_ins.timed.slot]
        timed, reports = self.stand_ins.timed, self._reports.count
        has_both = count(timed.was_preempted & (timed.slot < 0)) > 0
        is_large = [reports + side >= MANY_REPORTS and count(timed.slot >= 0) > 0 for side in SIDES]
        ways = [KINDS[: 1 + own] for own in dict.fromkeys(is_large)] + [()] * (has_both or any(is_large))
        return [_Tasks(self.stand_ins, left_out, even) for even in ways]

    @cached_property
    def _own_tasks(self) -> list[_Tasks] | None:
        return self.clocks and self._tasks(self.clocks.is_false)

    @cached_property
    def _unknown(self) -> Unknown:
        return self.stand_ins.unknown(self._shared.is_cut if self._shared else None)

    def correction(self, judge: Judge, kept: Floats) -> Correction:
        """The correction when each report weighs its size times `kept`."""
        groups, widest = self._reports.groups, self._limits(judge, LENIENT)
        reach = 2 * float(widest.max())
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
        """For each kind of report, how far from b its values are clipped. Under three reports have no say."""
        survey, ends = judge.survey, judge.reports.value_range

        def limit(kind: int) -> float:
            shift = side * survey.shift * (kind == WHOLE and not ends)
            if count(self.stand_ins.is_kind[kind]) + side < WITNESSES:
                return min(shift, 0.0)
            if ends:
                return (ends[1] - ends[0]) / (2 if kind == WHOLE else 1)
            if kind == BY_ROLLOUT:
                return min(self.stand_ins.rollouts.believed(side), largest_value(judge, side))
            shown = max(largest(ordered(np.abs(survey.offset)), WITNESSES - side) + shift, 0.0)
            return min(HEADROOM * shown, largest_value(judge, side)) + shift

        return np.array([limit(kind) for kind in KINDS])


class _Blend:
    """The weighted mean of the corrections E and U. A neighbour may weigh them in any other way."""

    def __init__(
        self, stand_ins: StandIns, tasks: list[_Tasks], judge: Judge, kept: Floats, limits: Floats
    ) -> None:
        self._found = [_Found(stand_ins, own, judge, kept, limits) for own in tasks]
        groups, weights, self._even = judge.reports.groups, judge.survey.size * kept, 1.0
        self._apart = np.ptp([one.of_group for one in self._found], axis=0) * groups.sum(weights)
        self._unknown = [one.unknown() for one in self._found]
        if len(tasks) > 1:
            even, uneven = self._found[0], self._found[-1]
            long = weights * tasks[0].is_used * (tasks[0].censored - tasks[-1].censored) / tasks[0].n
            no_heirs = total(weights * (self._unknown[0].listed - self._unknown[-1].listed))
            no_heirs, long = no_heirs / (total(long) + TINY), long / (total(long) + TINY)
            surprise = (even.change - uneven.change) * tasks[0].n
            effect = total(long * surprise)
            deviation = math.sqrt(total(long * np.square(surprise - effect)))
            least = total(long * np.where(stand_ins.is_kind[WHOLE], UNEVEN, UNEVEN_BY_ROLLOUT))
            limit = deviation * max(least, UNEVEN_ERRORS * math.sqrt(total(long * long)))
            if count(long) >= WITNESSES:
                by_chance = max(NO_HEIRS, UNEVEN_ERRORS * math.sqrt(total(long * long)))
                self._even = float(fade(abs(effect), limit + TINY, 2.0) * fade(no_heirs, by_chance, 2.0))
        self.of_group = self._mean([one.of_group for one in self._found])
        self.influence = self._mean([one.influence for one in self._found])

    def _mean(self, values: Sequence[Floats]) -> Floats:
        return self._even * values[0] + (1 - self._even) * values[-1]

    def noise(self) -> Floats:
        return self._mean([one.noise() for one in self._found])

    def doubt(self) -> Floats:
        return self._mean([one.doubt() for one in self._found])

    def added_to(self, unknown: Unknown) -> Unknown:
        listed, assumed, _ = map(self._mean, zip(*self._unknown, strict=True))
        return unknown._replace(listed=unknown.listed + listed, assumed=unknown.assumed + assumed)

    def sensitivity(self, narrowest: Floats, widest: Floats) -> Sensitivity:
        each = [one.sensitivity(narrowest, widest) for one in self._found]
        worst = Sensitivity._make(reduce(np.maximum, own) for own in zip(*each, strict=True))
        return worst._replace(of_values=worst.of_values + self._apart)


class _Found:
    """The correction of the reports that `tasks` uses, under one set of weights."""

    def __init__(
        self, stand_ins: StandIns, tasks: _Tasks, judge: Judge, kept: Floats, limits: Floats
    ) -> None:
        survey, reports, groups, own, last = (
            judge.survey,
            judge.reports,
            judge.reports.groups,
            tasks.report,
            tasks.last,
        )
        self._tasks, self._survey, self._sum = tasks, survey, stand_ins.rollouts.sum
        self._kind = kind = 1 * stand_ins.is_kind[BY_ROLLOUT]
        is_whole, limit, is_censored = kind[own] == WHOLE, limits[kind], tasks.timed.passes_on[last]
        offset = reports.x - (sum(ends) / 2 if (ends := reports.value_range) else survey.centre)
        self._value = np.where(is_whole, offset[own], tasks.residual[last] - tasks.base)
        self._moved = tasks.censored / tasks.n  # the share of each report that is passed on
        self._shift = np.where(kind == WHOLE, -offset * self._moved, tasks.shift)

        stratum = 2 * np.arange(len(groups.present)).repeat(groups.counts)[own] + kind[own]
        is_new_block = (np.diff(reports.shard[own] // BLOCK_SHARDS, prepend=0) != 0) | (
            np.diff(stratum // 2, prepend=0) != 0
        )
        claim = np.where(is_whole, tasks.favour * survey.size[own] / survey.cap, tasks.gain[last] / MAX_CLAIM)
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
        self._passed: Passed = across_tasks(sample, limit[own], 2 * len(groups.present))
        shift = np.clip(self._shift, -limit * self._moved, limit * self._moved)
        self._filled = self._of_report(is_censored * sample.weight * self._passed.value)
        self.change = shift + self._filled  # a
        self.influence = (shift + self._of_report(self._passed.influence)) * tasks.is_used
        weights = survey.size * kept
        self._weight = groups.sum(weights) + TINY
        self.of_group = groups.sum(weights * self.change * tasks.is_used) / self._weight

    def _of_report(self, by_longest: Floats) -> Floats:
        """For each unit of its report's size."""
        return self._sum(self._tasks.report, by_longest) / self._survey.size

    def unknown(self) -> Unknown:
        """The weight that has no heir, that met a failed rollout, or that one heir has too much of."""
        tasks, sample, passed, timed = self._tasks, self._sample, self._passed, self._tasks.timed
        mean = self._survey.reports.x + tasks.mean
        within = self._sum(timed.report, (tasks.gain - 1) * timed.has_failed) / tasks.n
        replaced = self._sum(timed.report, tasks.residual * timed.is_censored) / tasks.n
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

    def doubt(self) -> Floats:
        """By group: the bias if the censored rollouts' values differ from their heirs' as their tasks do.

        Even preemption leaves both alike in their tasks' other scores and lengths. Waves may not.
        """
        tasks, sample, passed, survey = self._tasks, self._sample, self._passed, self._survey
        given = np.where(sample.is_censored, sample.weight - passed.left_over, -passed.inherited)
        given = given * sample.kept * (self._kind[tasks.report] == BY_ROLLOUT)
        weight, groups, effect = np.abs(given), survey.reports.groups, 0.0

        def scaled(values: Floats) -> tuple[Floats, float]:
            means = np.bincount(sample.stratum, weight * values) / (
                np.bincount(sample.stratum, weight) + TINY
            )
            apart, whole = values - means[sample.stratum], total(weight) + TINY
            deviation = math.sqrt(total(weight * apart * apart) / whole)
            return apart * (weight > 0) / (
                deviation + 1e-9 * total(weight * np.abs(values)) / whole + TINY
            ), deviation

        others = (survey.offset + tasks.mean)[tasks.report] + tasks.base
        # A wave that censors two rollouts of a task at one age leaves the last alone for no time at all.
        untied = given * ~(sample.is_censored & (sample.alone_from == sample.seconds))
        own, heirs = (np.bincount(sample.stratum, np.maximum(way * untied, 0.0)) for way in (1, -1))
        untied = untied * np.where(
            sample.is_censored, 1.0, np.minimum(own / (heirs + TINY), 1)[sample.stratum]
        )
        lengths = ordered(sample.alone_from).searchsorted(sample.alone_from)
        for terms in given * scaled(others)[0], untied * scaled(lengths)[0]:
            apart, by_chance = abs(total(terms)), UNLIKE_ERRORS * math.sqrt(total(terms * terms)) + TINY
            effect = max(effect, 2 * apart / (total(weight) + TINY) * (1 - fade(apart, by_chance, 2.0)))
        if not effect:
            return 0.0
        crossing = groups.sum(self._sum(tasks.report, weight)) / 2
        return LIKENESS * float(effect) * scaled(sample.value)[1] * crossing / self._weight

    def noise(self) -> Floats:
        """The variance of each report's weighted mean, less that of its plain mean."""
        tasks, report, n = self._tasks, self._tasks.timed.report, self._tasks.n
        weight = tasks.weight.copy()
        weight[tasks.last] += self._passed.inherited / self._unit * ~self._sample.is_censored
        weighted = weight * (tasks.residual - tasks.shift[report]) * tasks.timed.has_score
        added = self._sum(report, weighted * weighted - tasks.residual * tasks.residual)
        added = added / (n * np.maximum(n - 1, 1)) + self._filled * self._filled
        return np.where(self._kind == WHOLE, self.influence * self.influence, added) * tasks.is_used

    def sensitivity(self, narrowest: Floats, widest: Floats) -> Sensitivity:
        """Among the neighbours that leave the same rollouts out, and whose limits lie between these."""
        sample, passed, survey, own = self._sample, self._passed, self._survey, self._tasks.report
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
            reach + by_group(passed.by_new, np.maximum) / survey.max_size,
            groups.sum(survey.size * clipped) + by_group(passed.frail, np.add),
            reach,
        )
