"""Step 8: leave a broken worker's rollouts out of the shards that it shared with others.

A shard stays one report, in the name of the worker that it was dealt to. If the set K of its rollouts is
kept, its mean x moves by

    a = mean(y_j for j in K) - x,

and a group's correction is the weighted mean of a. A worker's rollouts are cut if the test within tasks
convicts it (`within_tasks.py`), or if steps 4 and 5 cut it and its own shards are much of its work.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np

from clippool.model.censoring import MIN_AGE_S
from clippool.pooling.correction import Correction, Sensitivity, largest_value
from clippool.pooling.passes import max_by, parts_of, picked, sum_by
from clippool.pooling.provenances import NOBODY
from clippool.pooling.reports import TINY, WITNESSES, Floats, Ints, Mask, count, most, total
from clippool.pooling.rollouts import Rollouts
from clippool.pooling.shifts import Shifts
from clippool.pooling.survey import HERE, LENIENT, STRICT, Survey
from clippool.pooling.trust import Judge
from clippool.pooling.unnamed_losses import lost_by_broken
from clippool.pooling.within_tasks import Crews, Losses, Shared, WithinTasks, across_job

CONFIRMED, SOME_INFORMATION = 3.0, 0.25  # deviations from the unsuspected workers, and the share that tells
OWN_SHARE = 0.75  # of the gap between two suspects, by which the guilty one differs from the rest of the job
MAX_HELPED = 4  # shards for each of its own, up to which a worker's own shards speak for all its rollouts
CUT_BELOW = 0.5  # the trust under which they do so
MIXED = 0.75  # of the rollouts
SHIFTED_DEVIATIONS = 3.5


def rank_test(rollouts: Rollouts, shared: Shared) -> WithinTasks:
    """The test within tasks on these of a metric's rollouts."""
    reports, groups, runners = rollouts.reports, rollouts.reports.groups, rollouts.runners
    mean, owner = (
        groups.each(groups.sum(reports.x) / groups.counts) + 0 * reports.x,
        runners.of_report[reports.rows],
    )
    whole = reports.n * ~runners.is_shared[reports.rows]

    def across() -> Floats:
        return across_job(
            np.append(owner, shared.runner),
            np.append(reports.x - mean, shared.score - picked(mean, shared.report)),
            np.append(whole, np.ones(len(shared.runner))),
            runners.count,
        )

    # Draws that crashed or timed out thin a worker's scores too, so every cause counts.
    lost = np.bincount(rollouts.report_of(rollouts.draws.lost.slot) + 1, minlength=reports.count + 1)[1:]
    losses = Losses.of(shared, owner, 1.0 * lost, reports.rollouts, runners.count)
    losses = losses._replace(preempted=count(rollouts.draws.lost.was_preempted), own=_own_losses(rollouts))
    return WithinTasks(shared, runners.is_named, across, losses)


def _own_losses(rollouts: Rollouts) -> Floats | None:
    """As in `Losses`. A draw that was stopped whatever its length thins nobody."""
    draws, runners = rollouts.draws, rollouts.runners
    may_thin = ~(draws.in_slots.is_censored & (draws.in_slots.age_s <= MIN_AGE_S))
    lost_by = draws.given.lost.values["lost_by"].take(draws.in_slots.place)
    if not count(may_thin) or count(may_thin & (lost_by == NOBODY)):
        return None
    lost = np.bincount(runners.of_lost[may_thin] + 1, minlength=runners.count + 1)[1:]
    ran = sum_by(rollouts.shared.runner, None, runners.count)
    return lost / np.maximum(lost + ran, 1)


class Suspects(NamedTuple):
    """What the tests within tasks found, for each of the job's `Runners`. It holds for every metric."""

    is_convicted: Mask
    may_be_convicted: Mask  # on some neighbour
    side: Floats  # 1 or -1 for a worker that stands out above or below, convicted or not

    @classmethod
    def of(cls, tested: Sequence[tuple[Rollouts, WithinTasks]], runners: int, shared: int) -> "Suspects":
        """A conviction takes three `shared` shards, so that no one report can bring it about."""
        convicted, possible, side = np.zeros(runners, bool), np.zeros(runners, bool), np.zeros(runners)
        for rollouts, test in tested:
            possible |= test.possible_suspects() & (shared + 1 >= WITNESSES)
            if count(own := test.suspects()):
                side = np.where(side == 0, own, side)
                if min(shared, count(test.is_tested)) >= WITNESSES:
                    is_guilty = _guilty(rollouts, test, own) & ~test.may_be_thinned()
                    convicted |= _past_the_farthest(rollouts, test, own * is_guilty)
        return cls(convicted, possible, side)


def _past_the_farthest(rollouts: Rollouts, test: WithinTasks, side: Floats) -> Mask:
    """The farthest of these suspects, and those that also stand out without its rollouts.

    A broken worker's lengths blur what lost draws explain of the others' scores.
    """
    found: Mask = side != 0
    if count(found) > 1 and len(rollouts.draws.lost.slot):
        farthest = np.abs(test.gaps * side).argmax()
        rest = rank_test(rollouts, test.shared.only(test.shared.runner != farthest))
        found &= (rest.suspects() == side) | (np.arange(len(side)) == farthest)
    return found


def _guilty(rollouts: Rollouts, test: WithinTasks, side: Floats) -> Mask:
    """The suspects that differ from unsuspected workers too: in their shards, or else across the job."""
    report, runner, score = test.shared.report, test.shared.runner, test.shared.score
    reports, groups = rollouts.reports, rollouts.reports.groups
    effect, information = test.against_the_rest(side)
    in_all, variance = test.of_runner(test.information) + TINY, test.of_runner(test.variances) + TINY
    is_confirmed = side * effect * np.sqrt(information * in_all / variance) > CONFIRMED

    is_clear = (rollouts.sum(report, picked(side != 0, runner)) == 0) & (
        side[rollouts.runners.of_report[reports.rows]] == 0
    )
    clear = groups.sum(1.0 * is_clear)
    usual = np.where(
        groups.each(clear) >= WITNESSES,
        groups.each(groups.sum(reports.x * is_clear) / (clear + TINY)),
        reports.x,
    )
    apart, ran = (sum_by(runner, own, len(side)) for own in (score - picked(usual, report), None))
    is_apart = (side * test.gaps > 0) & (side * apart > OWN_SHARE * side * test.gaps * ran)
    found: Mask = is_confirmed | (
        is_apart & (information < SOME_INFORMATION * in_all) & (count(is_clear) >= WITNESSES)
    )
    return found


def excused(rollouts: Rollouts, shared: Shared, survey: Survey) -> Mask:
    """The `Workers` whose reports lie off the median mostly because of other workers' rollouts."""
    reports, report = rollouts.reports, shared.report
    is_other = shared.runner != picked(rollouts.runners.of_report[reports.rows], report)
    by_others = rollouts.sum(report, (shared.score - survey.centre) * is_other) / reports.n
    found: Mask = reports.worker_sum((2 * by_others - survey.offset) * np.sign(survey.offset)) > 0
    lean = reports.worker_sum(survey.offset)
    found |= (2 * reports.worker_sum(by_others) - lean) * np.sign(lean) > 0
    return found


class _Owners(NamedTuple):
    """How much of their shared shards the reports' own workers ran."""

    by_others: int  # rollouts
    spare: Ints  # by worker: how many more shards it may help with, by `MAX_HELPED`
    ran_none: Mask  # by report

    @classmethod
    def of(cls, crews: Crews, owner: Ints, runners: int) -> "_Owners":
        (of_rollout, report, runner, sizes), own = crews.parts, crews.parts_of_owners(owner)
        helped = sum_by(runner, None, runners) - sum_by(runner[own], None, runners)
        spare = MAX_HELPED * np.bincount(owner, minlength=runners) - helped
        return cls(len(of_rollout) - int(sizes[own].sum()), spare, sum_by(report[own], None, len(owner)) == 0)


class SharedShards:
    """One metric's shared shards. `trusts` are those in the `Workers`: here, at least, and if touched."""

    def __init__(
        self,
        rollouts: Rollouts,
        survey: Survey,
        test: WithinTasks | None,
        suspects: Suspects,
        trusts: Sequence[Floats],
    ) -> None:
        self.rollouts, self.suspects, self._test, runners = rollouts, suspects, test, rollouts.runners
        self._slot, self.shared = rollouts.slots.shared, rollouts.shared
        self.owner, slots = runners.of_report[rollouts.reports.rows], rollouts.slots
        self._ran = slots.sizes if slots.shared is slots.scored else rollouts.sum(self.shared.report, None)
        self.is_shared = self._ran > 0
        # Weights by precision are those of whole reports, so a worker is then only a doubt.
        self._reports = count(self.is_shared) * (survey.settings.weighting != "precision")
        if "owners" not in (kept := rollouts.slots.kept):
            kept["owners"] = _Owners.of(self.shared.crews, self.owner, runners.count)
        self._by_others, spare, ran_none = kept["owners"]

        def are_cut(trust: Floats, slack: int) -> Mask:
            is_low = np.zeros(runners.count, bool)
            is_low[runners.of_worker] = trust < CUT_BELOW
            found: Mask = is_low & runners.is_named & (spare + slack >= 0)
            return found

        self.cut_runners = (suspects.is_convicted | are_cut(trusts[0], 0)) & (self._reports >= WITNESSES)
        self._unsure = suspects.may_be_convicted | are_cut(trusts[1], MAX_HELPED + 1)
        self._touchable = are_cut(trusts[2], MAX_HELPED + 1) & ~self._unsure
        self._is_cut = self.ran_by(self.cut_runners)
        self.shift, left = self._mean_without(self._is_cut)
        self.is_thinned = self.is_shared & (left > 0) & (left < rollouts.reports.n)
        # Others may have run all of a sound worker's shard. If they are all cut, it is emptied, and dropped.
        # But a report that is timed whole stays for the age of its lost draw, and is censored there.
        draws, rows = rollouts.draws, rollouts.reports.rows
        is_handed_over = self.is_shared & ran_none
        self.may_be_censored = is_handed_over & (draws.is_timed_whole & draws.was_cut_short)[rows]
        self._may_be_emptied = is_handed_over & ~self.may_be_censored
        self.is_censored = self.may_be_censored & (left == 0)
        self.is_emptied = self._may_be_emptied & (left == 0) & ~self.cut_runners[self.owner]
        self.is_dropped = self.is_emptied | (suspects.is_convicted[self.owner] & (left == 0))

    @property
    def owners_share(self) -> float:
        """Of the rollouts, those that were run by the workers that their reports are charged to."""
        return 1 - self._by_others / total(self.rollouts.reports.n)

    def ran_by(self, runners: Mask) -> Mask:
        """Which of the shared rollouts these workers ran."""
        return (
            picked(runners, self.shared.runner) if count(runners) else np.zeros(len(self.shared.runner), bool)
        )

    @property
    def is_mixed(self) -> bool:
        """Whether reports are charged to workers that ran too little of them for their totals to tell."""
        return self.owners_share < 1 - MIXED

    @cached_property
    def is_cut(self) -> Mask:
        """Which of the job's slots are left out."""
        found = np.zeros(len(self.rollouts.by_slot[0]), bool)
        if count(self.is_thinned):
            found[self._slot] = self._is_cut & picked(self.is_thinned, self.shared.report)
        return found

    @cached_property
    def loses_age(self) -> Mask:
        """Which draws of `Draws.in_slots` go with the cut rollouts, as the same workers' slow ones.

        One that names no worker does so if every first draw that its shard finished is cut. Or else as
        many of them do as the convicted workers' lengths show them to have lost.
        """
        rollouts, lost = self.rollouts, self.rollouts.draws.in_slots
        is_first = ~rollouts.draws.is_redrawn[self._slot]
        kept = rollouts.sum(self.shared.report, is_first & ~self._is_cut)
        report, runner = rollouts.report_of(lost.owner), rollouts.runners.of_lost
        by_owner = (self.cut_runners[self.owner] & (kept == 0))[report]
        is_shared = np.append(self.is_shared, False)[report]
        found: Mask = np.where(runner < 0, by_owner, self.cut_runners[runner]) & is_shared
        if not count(runner < 0):
            return found
        firsts = self.shared.only(is_first & ~np.isnan(self.shared.crews.seconds))
        is_broken = (self.cut_runners & self.suspects.is_convicted)[firsts.runner]
        is_aged = is_shared & lost.is_cut_short & (lost.age_s > MIN_AGE_S)
        is_aged &= np.isin(np.arange(len(report)), np.unique(lost.owner, return_index=True)[1])
        if count(is_broken) and len(at := (is_aged & (runner < 0) & ~found).nonzero()[0]):
            theirs = lost_by_broken(firsts.crews.seconds, firsts.score, is_broken, lost.age_s[is_aged])
            if (more := theirs - count(found & is_aged)) > theirs / 2:
                at = at[lost.age_s[at].argsort(kind="stable")]
                is_taken = np.diff(np.floor(np.arange(len(at) + 1) * more / len(at) + 0.5)) > 0
                found[at[is_taken]] = True
        return found

    def _mean_without(self, is_out: Mask) -> tuple[Floats, Floats]:
        """Each report's mean of the other rollouts less its own mean, and how many they are."""
        report, by_report, reports = self.shared.report, self.rollouts.sum, self.rollouts.reports
        if not count(is_out):
            return np.zeros(reports.count), self._ran
        left = self._ran - by_report(report.compress(is_out), None)
        shift = by_report(report, (self.shared.score - picked(reports.x, report)) * ~is_out) / np.maximum(
            left, 1
        )
        return shift * (left < reports.n), left

    def without(self, chosen: Mask) -> tuple[Floats, Mask]:
        """What leaving these rollouts out too would add to each report's score, and which would keep none."""
        shift, left = self._mean_without(self._is_cut | chosen)
        return (shift - self.shift) * (left > 0), self.is_shared & (left == 0)

    def errors(self, claimed: Floats) -> Floats:
        """The standard error of each report's mean: as `claimed`, or that of the rollouts that it keeps."""
        if not count(self.is_thinned):
            return claimed
        report, mean = self.shared.report, self.rollouts.reports.x + self.shift
        left = self._ran - self.rollouts.sum(report.compress(self._is_cut), None)
        squares = self.rollouts.sum(
            report, np.square(self.shared.score - picked(mean, report)) * ~self._is_cut
        )
        usual = total(squares) / max(total(np.maximum(left - 1, 0)), 1)
        variance = np.where(left > 1, squares / np.maximum(left * (left - 1), 1), usual)
        return np.where(self.is_thinned, np.sqrt(variance), claimed)

    def most_excused(self) -> Mask:
        """By runner, as in `WithinTasks`."""
        return self._test.most_excused() & ~self.cut_runners if self._test else self.cut_runners[:0]

    def faint_bias(self) -> float:
        """The bias that a tenth of the workers would cause, if the unsuspected differ by more than chance."""
        if not (test := self._test):
            return 0.0
        if count(is_out := self.ran_by(self.cut_runners | (self.suspects.side != 0))):
            test = rank_test(self.rollouts, self.shared.only(~is_out))
        if not count(test.variances):
            return 0.0
        found = Shifts.of(
            test.runner, len(test.is_tested), count(test.is_tested), test.sums, test.information
        )
        if found.between <= SHIFTED_DEVIATIONS * found.by_chance + 1e-9:
            return 0.0
        limit = self.rollouts.believed(HERE)
        residual = np.clip(test.shared.score - self.rollouts.reports.x[test.shared.report], -limit, limit)
        return float(found.bias * total(test.rank * residual) / total(test.rank * test.rank))

    # The correction, and its bound

    def correction(self, judge: Judge, kept: Floats) -> Correction:
        """The correction when each report weighs its size times `kept`."""
        reports, groups, weights = judge.reports, judge.reports.groups, judge.survey.size * kept
        limit, least, widest = (self._limit(judge, side) for side in (HERE, STRICT, LENIENT))
        shift, farthest = np.clip(self.shift, -limit, limit), self.rollouts.farthest
        span = np.minimum(2 * farthest, ends[1] - ends[0] if (ends := reports.value_range) else np.inf)
        # Leaving out m more of the r rollouts that remain moves their mean by at most m / r of their span.
        (report, runner, sizes), unsure = self._touchable_parts, self._unsure_rollouts
        moved = np.minimum(span * unsure / reports.n, 2 * widest)
        moved += np.maximum(np.minimum(np.abs(self.shift), widest) - least, 0.0)
        touched = np.minimum(span[report] * sizes / np.maximum(reports.n - unsure, 1)[report], 2 * widest)
        at_most = np.abs(shift) + moved + span * (self.most_cut - unsure) / np.maximum(reports.n - unsure, 1)
        of_values = groups.sum(weights * moved) + self._worst_two(report, runner, touched * weights[report])
        return Correction(
            groups.sum(weights * shift) / (groups.sum(weights) + TINY),
            shift,
            Sensitivity(np.minimum(at_most, widest), widest, of_values, widest),
        )

    def _limit(self, judge: Judge, side: int) -> float:
        if self._reports + side < WITNESSES:
            return 0.0
        if ends := judge.reports.value_range:
            return ends[1] - ends[0]
        return min(self.rollouts.believed(side), largest_value(judge, side))

    def _parts_of(self, runners: Mask) -> tuple[Ints, Ints, Ints]:
        """The report, the worker and the size of each of these workers' parts."""
        _, report, runner, sizes = self.shared.crews.parts
        at = picked(runners, runner).nonzero()[0] if count(runners) else runner[:0]
        return report[at], runner[at], sizes[at]

    @cached_property
    def _touchable_parts(self) -> tuple[Ints, Ints, Ints]:
        return self._parts_of(self._touchable)

    @cached_property
    def _unsure_rollouts(self) -> Floats:
        """By report."""
        report, _, sizes = self._parts_of(self._unsure)
        return self.rollouts.sum(report, 1.0 * sizes)

    @cached_property
    def most_cut(self) -> Floats:
        """How many of each report's rollouts a neighbour can leave out."""
        report, _, sizes = self._touchable_parts
        largest = max_by(report, 1.0 * sizes, self.rollouts.reports.count, 0.0)
        return self._unsure_rollouts + np.minimum(2 * largest, self.rollouts.sum(report, 1.0 * sizes))

    @property
    def may_be_emptied(self) -> Mask:
        """On some neighbour."""
        found: Mask = self._may_be_emptied & (self.most_cut >= self.rollouts.reports.n)
        return found

    def worst(self, cost: Floats) -> Floats:
        """By group: the most that the reports cost in all, whose cut rollouts differ on one neighbour."""
        kept, key = self.rollouts.slots.kept, (self._unsure.tobytes(), self._touchable.tobytes())
        if key not in kept:
            kept[key] = self._at_stake()
        (is_unsure, report, runner), groups = kept[key], self.rollouts.reports.groups
        return groups.sum(cost * is_unsure) + self._worst_two(report, runner, cost[report])

    def _at_stake(self) -> tuple[Mask, Ints, Ints]:
        """The reports that unsure workers had a draw in, and the parts of the touchable ones."""
        rollouts, runners = self.rollouts, self.rollouts.runners
        hit, loser = rollouts.report_of(rollouts.draws.in_slots.owner), runners.of_lost
        hit, loser = hit[hit >= 0], loser[hit >= 0]
        loser = np.where(is_unnamed := loser < 0, self.owner[hit], loser)
        is_unsure = self._unsure_rollouts > 0
        is_unsure[hit[self._unsure[loser]]] = True
        if count(self.suspects.may_be_convicted):  # any lost draw that names no worker may be taken for its
            is_unsure[hit[is_unnamed]] = True
        (report, runner, _), at = self._touchable_parts, self._touchable[loser].nonzero()[0]
        _, report, runner, _ = parts_of(np.append(report, hit[at]), np.append(runner, loser[at]))
        return is_unsure, report, runner

    def _worst_two(self, report: Ints, runner: Ints, by_part: Floats) -> Floats:
        """By group: the most that the changed report's old and new workers cost, of these parts."""
        in_groups = self.rollouts.reports.groups.sum(1.0 * self.rollouts.sum(report, by_part))
        return np.minimum(in_groups, 2 * most(np.bincount(runner, by_part, 1)))
