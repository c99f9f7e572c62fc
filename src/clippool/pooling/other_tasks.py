"""The second part of the correction for age (`ages.py`): what a task's last rollouts get from other tasks."""

import math
from functools import cached_property

import numpy as np

from clippool.pooling import own_ends
from clippool.pooling.correction import Sensitivity, Unknown
from clippool.pooling.kaplan_meier import (
    ANY,
    LAST_SURVIVORS,
    Flow,
    Longest,
    Passed,
    Range,
    in_order,
)
from clippool.pooling.own_task import Tasks
from clippool.pooling.passes import picked
from clippool.pooling.reports import TINY, Floats, count, total
from clippool.pooling.stand_ins import BY_ROLLOUT, KINDS, WHOLE, StandIns
from clippool.pooling.survey import fade
from clippool.pooling.trust import Judge

BLOCK_SHARDS = 64  # shards often run in the order of their ids, so a wave hits neighbours
MAX_CLAIM = 4.0  # the W up to which an heir in another task inherits in proportion to it
CROWD, LEAST_CROWD = 1 / 64, 8.0  # the claims that show how heirs grow: for each shard, and in any group
UNLIKE_ERRORS = 2.5  # from so many standard errors, to twice that, heirs are taken to be of other tasks
LIKENESS = 0.6  # the deviations that their values then differ by, for each that their tasks do
SLOWER_HEIRS = 0.05  # the deviations allowed for in U, whose heirs are of slower tasks than the censored
SLOWER_GRADED_HEIRS = 0.1  # in its place for scores such as costs, which go on growing with length
MAX_INHERITED = 15.0  # times an heir's own weight. The interval takes any more as unknown


class Found:
    """The correction of the reports that `tasks` uses, under one set of weights.

    Given the `flow` of one in which b is each task's own, b is the job's centre for every report.
    """

    def __init__(
        self,
        stand_ins: StandIns,
        tasks: Tasks,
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
        self._rollouts = stand_ins.rollouts
        self._kind = kind = 1 * stand_ins.is_kind[BY_ROLLOUT]
        self._limits_at = [WHOLE, BY_ROLLOUT + bool(flow)]
        is_whole, limit, is_censored = (
            kind[own] == WHOLE,
            limits[self._limits_at][kind],
            tasks.last_is_censored,
        )
        offset, low, high = reports.x - survey.centre, -limit, limit
        # With a range, the limits are about its middle. Scores are not: a vast range would round them away.
        self._middle: Floats = 0.0
        if ends := reports.value_range:
            is_centred = ((kind == WHOLE) | bool(flow)) & (limit > 0)
            past = limit - (ends[1] - ends[0]) / 2
            low = np.where(is_centred, ends[0] - past - survey.centre, low)
            high = np.where(is_centred, ends[1] + past - survey.centre, high)
            self._middle = (sum(ends) / 2 - survey.centre) * (is_whole | bool(flow))
        self._value = np.where(is_whole, offset[own], tasks.last_residual - tasks.base)
        self._moved = tasks.censored / tasks.n  # the share of each report that is passed on
        self._shift = np.where(kind == WHOLE, -offset * self._moved, tasks.shift)
        self._others = (offset + tasks.mean)[own] + tasks.base  # b, less the centre
        if flow:
            self._value = self._value + self._others * ~is_whole
            crossing = tasks.crossing * ~is_whole
            self._shift -= self._sum(own, crossing * self._others) / tasks.n

        group = np.arange(len(groups.present)).repeat(groups.counts)
        stratum = 2 * group[own] + kind[own]
        block, own_group, is_new_block = (
            reports.shard[own] // BLOCK_SHARDS,
            stratum // 2,
            np.ones(len(own), bool),
        )
        is_new_block[:1] = (block[:1] != 0) | (own_group[:1] != 0)
        is_new_block[1:] = (block[1:] != block[:-1]) | (own_group[1:] != own_group[:-1])
        claim = tasks.favour * np.where(is_whole, survey.size[own] / survey.cap, tasks.last_gain / MAX_CLAIM)
        # A failed draw that has most likely hung keeps its stand-in's score.
        timed = tasks.timed
        has_hung = timed.has_failed[last] & timed.is_censored[last]
        if count(has_hung):
            ended = stand_ins.timed.only(
                ~stand_ins.timed.passes_on
            )  # with the long stand-ins, which E censors
            has_hung &= own_ends.has_hung(
                group[own], timed.seconds[last], group[ended.report], ended.seconds, stand_ins.rollouts.draws
            )
        claim = claim * ~has_hung
        self._unit = (survey.size / tasks.n)[own]  # the weight of one rollout
        crowd = np.full((len(groups.present), len(KINDS)), np.inf)  # a whole report is alone from the start
        crowd[:, BY_ROLLOUT] = np.maximum(CROWD * groups.counts, LEAST_CROWD)
        self._sample = sample = Longest(
            stratum,
            2 * is_new_block.cumsum() + kind[own],
            tasks.alone_from,
            tasks.timed.seconds[last],
            tasks.crossing * self._unit,
            np.minimum(claim, 1.0),
            (kept * tasks.is_used)[own],
            np.clip(self._value, low[own], high[own]),
            is_censored,
            crowd.ravel(),
        )
        self.flow: Flow = flow or tasks.flow(sample, 2 * len(groups.present))
        # With no other task to go by, a draw gets its stand-in's score, or its own task's other scores.
        if_alone = np.where(is_whole, sample.value, self._others * bool(flow))
        possible: Range = ANY
        if scores := reports.evident_range:
            base = survey.centre + np.where(is_whole | bool(flow), 0.0, self._others)
            possible = scores[0] - base, scores[1] - base
        lowest, highest = (np.where(has_hung, sample.value, end) for end in possible)
        possible = lowest, highest
        self._passed: Passed = self.flow.passed(sample.value, (low[own], high[own]), if_alone, possible)
        reach = np.maximum(-low, high) * self._moved
        shift = np.clip(self._shift, -reach, reach)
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
        failed, censored = tasks.failed, tasks.censored_at
        within = self._sum(timed.report[failed], tasks.failed_gain - 1) / tasks.n
        replaced = self._sum(timed.report[censored], tasks.residual[censored]) / tasks.n
        filled_with = mean + (self.change + replaced) / np.maximum(self._moved, 1 / tasks.n)
        excess = np.where(
            timed.has_failed[tasks.last],
            passed.inherited - passed.left_over,
            np.maximum(passed.inherited - MAX_INHERITED * self._unit * tasks.last_gain, 0.0)
            * ~timed.is_censored[tasks.last],
        )
        base = mean[tasks.report] + tasks.last_residual - sample.value
        listed = within + self._of_report(excess + passed.left_over)
        crossing = excess * (base + passed.value) + passed.left_over * (base + passed.guess)
        assumed = within * filled_with + self._of_report(crossing)
        return Unknown(listed * tasks.is_used, assumed * tasks.is_used)

    @property
    def failed_with_no_heir(self) -> Floats:
        """As a share of each report. `unknown` does not show it, since that has all failed draws."""
        return self._of_report(self._passed.left_over * self.tasks.timed.has_failed[self.tasks.last])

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

    def slope(self, centred: "Found") -> float:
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
        if self.tasks.favours_rollouts:
            scores, has_score = self._rollouts.by_slot
            is_graded = has_score & ~np.isin(scores, self._survey.reports.value_range or (0, 1))
            effect = SLOWER_GRADED_HEIRS if count(is_graded) else SLOWER_HEIRS
        else:
            effect = LIKENESS * max((1 - alike) * apart for alike, apart in self.unlike[:2])
        if not effect:
            return 0.0
        weight = np.abs(self._given)
        crossing = self._survey.reports.groups.sum(self._sum(self.tasks.report, weight)) / 2
        return effect * self._scaled(self._sample.value, weight)[1] * crossing / self._weight

    def noise(self) -> Floats:
        """The variance of each report's weighted mean, less that of its plain mean."""
        tasks, report, n = self.tasks, self.tasks.timed.report, self.tasks.n
        inherited = self._passed.inherited / self._unit * ~self._sample.is_censored
        weighted = picked(tasks.shift, report)
        np.subtract(tasks.residual, weighted, out=weighted)
        of_last = (tasks.weight[tasks.last] + inherited) * weighted[tasks.last]
        weighted *= tasks.weight
        weighted[tasks.last] = of_last
        if count(tasks.timed.has_score) < len(report):
            weighted *= tasks.timed.has_score
        weighted *= weighted
        weighted -= tasks.residual * tasks.residual
        added = self._sum(report, weighted)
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

        shift = self._shift + self._of_report(self._middle * sample.weight)
        shift = np.minimum(np.abs(shift), most * self._moved)
        clipped = np.maximum(np.minimum(np.abs(self._value - self._middle), most[own]) - least[own], 0.0)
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
