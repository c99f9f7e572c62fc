"""A rank-sum test of workers within the tasks that they share: van Elteren's stratified test.

Rollouts that a scheduler moved are of the slow tasks, so workers are compared only inside a shard. There a
score's rank r is the share of the shard's n scores below it, less the share above. A worker that ran m of
them has the sum T = sum(r). If it is like the others, T has the mean 0 and the variance

    V = m (n - m) / (n (n - 1)) * sum(r ** 2).

A worker's statistic is z = sum(T) / sqrt(sum(V)) over its shards, and its effect is sum(T) / sum(I), where
I = m (n - m) / n is the information in one shard.
"""

from collections.abc import Callable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from clippool.pooling.passes import parts_of, picked, ranks, sum_by, sum_picked
from clippool.pooling.reports import TINY, WITNESSES, Floats, Ints, Mask, count, total

LOG_ODDS = 5.5  # against any suspect in an honest job, which then happens about once in 1,000
LEAST_SUM = 6.0  # of ranks: a few rollouts convict nobody
MEDIANS = 4.0  # times the median worker's z, so that nobody stands out when all differ
BY_CHANCE = 4.0  # that median's z ** 2 among three honest workers, at most. It falls with their number
MAX_THINNING = 0.25  # the largest effect that lost draws explain, unless a worker's shards lost very many
LENGTH_ERRORS = 2.5  # over the root of the information: how far chance moves a worker's effect in lengths
MIN_ACROSS = 6  # rollouts, for a worker's mean over them to say anything
FEW_ROLLOUTS = 5  # a shard's split into runs does not show in so few
TREND_SLACK = 1.5  # since scores follow lengths in no straight line


class Parts(NamedTuple):
    """A *part* is one worker's rollouts in one shard. They go by report, and then by worker."""

    of_rollout: Ints
    report: Ints
    runner: Ints
    size: Ints


class Crews:
    """Who ran the scored rollouts of shared shards, and for how long. Metrics with the same ones share it."""

    def __init__(self, report: Ints, runner: Ints, seconds: Floats) -> None:
        self.report, self.runner, self.seconds = report, runner, seconds  # NaN where it is not known
        self._of_owners: Ints | None = None

    def parts_of_owners(self, owner: Ints) -> Ints:
        """The places of the parts that the reports' own workers ran. `owner` is always the same."""
        if self._of_owners is None:
            self._of_owners = (self.parts.runner == picked(owner, self.parts.report)).nonzero()[0]
        return self._of_owners

    @cached_property
    def parts(self) -> Parts:
        return Parts._make(parts_of(self.report, self.runner))

    @cached_property
    def sizes(self) -> Ints:
        """By report, up to the last that is here."""
        return sum_by(self.report, None, int(self.parts.report[-1]) + 1 if len(self.report) else 0)

    @cached_property
    def length_ranks(self) -> tuple[Floats, Mask] | None:
        """Each rollout's, or 0, and which are timed. None unless most are."""
        seconds = self.seconds.astype(float)
        if 2 * (timed := count(is_timed := seconds == seconds)) <= len(seconds):
            return None
        if timed == len(seconds):
            return ranks(self.report, seconds), is_timed
        length = np.zeros(len(seconds))
        length[is_timed] = ranks(self.report[is_timed], seconds[is_timed])
        return length, is_timed


class Shared(NamedTuple):
    """Those rollouts, with their scores in one metric."""

    crews: Crews
    score: Floats

    @property
    def report(self) -> Ints:
        return self.crews.report

    @property
    def runner(self) -> Ints:
        return self.crews.runner

    def only(self, chosen: Mask) -> "Shared":
        if len(at := chosen.nonzero()[0]) == len(chosen):
            return self
        return Shared(Crews(self.report[at], self.runner[at], self.crews.seconds[at]), self.score[at])


class Losses(NamedTuple):
    """How many rollouts lost a draw. A report need not say whose draw it was."""

    in_job: int
    nearby: Floats = 0.0  # by worker: in the shards that it was dealt or ran some of
    share: Floats = 0.0  # the same, over all the rollouts of those shards
    preempted: int = 0  # of those `in_job`
    own: Floats | None = None  # by worker: the share of its draws that it lost, if every loss names a worker

    @classmethod
    def of(cls, shared: Shared, owner: Ints, lost: Floats, n: Floats, runners: int) -> "Losses":
        """`owner`, `lost` and `n` are by report."""
        if not count(lost):
            return cls(0)
        _, report, runner, _ = shared.crews.parts
        ran_none = np.ones(len(n), bool)
        ran_none[report.take(shared.crews.parts_of_owners(owner))] = False
        nearby, in_shards = (
            sum_picked(runner, own, report, runners) + sum_by(owner, own * ran_none, runners)
            for own in (lost, n)
        )
        return cls(int(total(lost)), nearby, nearby / np.maximum(in_shards, 1))


def across_job(runner: Ints, apart: Floats, rollouts: Floats, runners: int) -> Floats:
    """Each worker's mean of `apart`, weighted by `rollouts`, less the median worker's."""
    ran = sum_by(runner, rollouts, runners)
    means = sum_by(runner, rollouts * apart, runners) / np.maximum(ran, 1)
    return (means - np.median(means[ran > 0])) * (ran >= MIN_ACROSS) if count(ran) else means


class WithinTasks:
    """The test's sums, which are by part.

    `across` finds how far each worker's mean over all its rollouts lies from its groups' means.
    """

    def __init__(self, shared: Shared, is_named: Mask, across: Callable[[], Floats], losses: Losses) -> None:
        self.shared, self._is_named, self._find_across, self._losses = shared, is_named, across, losses
        (self.part, report, self.runner, ran), sizes = shared.crews.parts, shared.crews.sizes
        self.rank = rank = ranks(shared.report, shared.score)
        self._squares = sum_by(shared.report, rank * rank, len(sizes))
        n = picked(1.0 * sizes, report)
        self.information = n - ran
        self.information *= ran
        self.information /= n
        if count(is_named) < len(is_named):
            self.information *= picked(is_named, self.runner)
        self._sums = sum_by(self.part, rank, len(ran)) * (self.information > 0)
        self.variances = picked(1.0 * self._squares, report)
        self.variances *= self.information
        self.variances /= picked(np.maximum(sizes - 1.0, 1), report)
        # These three are by worker.
        self._sum, self._variance, self._information = map(
            self.of_runner, (self._sums, self.variances, self.information)
        )
        self.is_tested = self._information > 0

    def of_runner(self, by_part: Floats) -> Floats:
        return sum_by(self.runner, by_part, len(self._is_named)) * 1.0

    @cached_property
    def _across(self) -> Floats:
        return self._find_across()

    @cached_property
    def _third(self) -> Floats:
        """Each worker's third moment of T."""
        cubes = sum_by(self.shared.report, self.rank * self.rank * self.rank, len(self._squares))
        _, report, _, m = self.shared.crews.parts
        n, cubes = picked(1.0 * self.shared.crews.sizes, report), picked(cubes, report)
        return self.of_runner(self.information * (n - 2 * m) * cubes / np.maximum((n - 1) * (n - 2), 1))

    @cached_property
    def _is_in_runs(self) -> Mask:
        """By report."""
        sizes, again = self.shared.crews.sizes, (self.part[1:] == self.part[:-1]).nonzero()[0]
        found: Mask = 2 * sum_by(self.shared.report.take(again), None, len(sizes)) >= sizes - FEW_ROLLOUTS
        return found & (sizes > 0)

    @cached_property
    def gaps(self) -> Floats:
        """Each worker's effect, in the scores' own unit."""
        (crews, score), sizes = self.shared, self.shared.crews.sizes
        residual = score - picked(
            sum_by(crews.report, score, len(sizes)) / np.maximum(sizes, 1), crews.report
        )
        return sum_by(crews.runner, residual, len(self._is_named)) / np.maximum(self._information, 0.5)

    @cached_property
    def sums(self) -> Floats:
        """Each part's T, less what moving and preemption explain.

        A shard's tail is moved because its first rollouts were slow, partly by luck. So the tail looks better
        than its own task's head, and yet worse than the job. Where shards are split into runs of rollouts, an
        effect therefore counts only up to twice what the worker shows across the job.
        """
        return self._unexplained(2 * self._losses.share)

    def _unexplained(self, most_thinning: Floats) -> Floats:
        if not (self._losses.in_job or count(self._is_in_runs)) or not len(self.rank):
            return self._sums
        sums, information, moved = self._sum, self._information + TINY, 0.0
        if count(self._is_in_runs):
            shown = np.clip(2 * np.sign(sums) * self._across / (np.abs(self.gaps) + TINY), 0.0, 1.0)
            in_runs = self.of_runner(self._sums * picked(self._is_in_runs, self.shared.crews.parts.report))
            moved = (1 - shown) * np.maximum(np.sign(sums) * in_runs, 0.0)
        explained = np.sign(sums) * np.minimum(
            np.abs(sums), moved + self._thinned(sums, information, most_thinning)
        )
        return self._sums - picked(explained / information, self.runner) * self.information

    @cached_property
    def _lengths(self) -> tuple[Floats, float] | None:
        """Each worker's sum of T for lengths, and the slope of scores on lengths. None if untimed."""
        if not self.shared.crews.length_ranks:
            return None
        length, is_timed = self.shared.crews.length_ranks
        # Scores that mostly tie vary less than lengths do, and yet the longest draws may have all the others.
        spread = min(total(length * length), total(self.rank * self.rank * is_timed))
        slope = TREND_SLACK * total(length * self.rank) / (spread + TINY)
        return self.of_runner(sum_by(self.part, length, len(self.runner))), slope

    def _thinned(self, sums: Floats, information: Floats, most: Floats) -> Floats:
        """A worker that loses many draws finishes only the shorter ones.

        This is as much of each sum as the worker's lengths predict, if the job lost enough draws for that.
        An effect d in lengths takes the loss of a share d of some worker's draws. Where its shards lost so
        many, its effect in scores is explained up to `most`. So a worker that is merely quick gains nothing.
        """
        if not (lost := self._losses.in_job):
            return 0.0
        explained = np.abs(sums)
        if not self._lengths:  # nothing then tells a thinned worker from a broken one
            lost, most = self._losses.preempted, 0.0
        else:
            (lengths, slope), nearby = self._lengths, self._losses.nearby
            share = np.maximum(nearby / (nearby + information), lost / (lost + total(information)))
            by_chance = LENGTH_ERRORS * np.sqrt(information)
            most = most * (np.abs(lengths) <= share * information + by_chance)
            if (own := self._losses.own) is not None:  # others' losses never make a worker look quick
                lengths = np.maximum(lengths, -own * information - by_chance * np.sqrt(own))
            explained = np.clip(np.sign(sums) * slope * lengths, 0.0, explained)
        explained = np.minimum(explained, np.maximum(most, MAX_THINNING) * information)
        return explained * min(2 * lost / (total(explained) + TINY), 1.0)

    @cached_property
    def is_thinned(self) -> Mask:
        """The workers whose shards lost very many draws, which explains most of how they differ."""
        sums, information = self._sum, self._information + TINY
        explained = self._thinned(sums, information, 2 * self._losses.share)
        least = np.maximum(MAX_THINNING - self._losses.share, 0.0)
        found: Mask = explained > np.maximum(np.abs(sums) / 2, least * information)
        return found

    def may_be_thinned(self) -> Mask:
        """The workers that would be no suspects, had most of their shards' lost draws been one worker's."""
        found: Mask = self._suspects(self._unexplained(1.0) if self._lengths else self.sums) == 0
        return found

    def most_excused(self) -> Mask:
        """The quick worker that differs most, if it clearly does, and lost draws with no names excuse it."""
        found = np.zeros(len(self._sum), bool)
        if self._losses.in_job and self._losses.own is None and self._lengths and not count(self.suspects()):
            squares = self._sum * self._sum / (self._variance + TINY)
            squares *= (np.abs(self._sum) >= LEAST_SUM) & (self._lengths[0] < 0)
            found[squares.argmax()] = squares.max() > _limit(count(self.is_tested))
        return found

    def suspects(self) -> Floats:
        """For each worker, 1 if it stands out above the others, -1 if below, and else 0."""
        return self._suspects(self.sums)

    def _suspects(self, by_part: Floats) -> Floats:
        sums, variance, information = self.of_runner(by_part), self._variance, self._information
        limit = _limit(count(self.is_tested))
        if not count((np.abs(sums) >= LEAST_SUM) & (sums * sums / (variance + TINY) > limit)):
            return np.zeros(len(sums))  # no `squares` are larger than those
        third = self._third

        def squares(sums: Floats) -> Floats:
            """Bernstein's form of z ** 2, which allows for a long tail on that side."""
            return sums * sums / (variance + np.maximum(sums * third, 0.0) / (3 * variance + TINY) + TINY)

        is_suspect = (np.abs(sums) >= LEAST_SUM) & (squares(sums) > limit)
        if count(is_suspect) and count(varies := variance > 0) >= WITNESSES:
            # One worker that is far off makes all the others look a little off the other way.
            apart, plainly = (
                own - np.median(own[varies] / information[varies]) * information for own in (sums, self._sum)
            )
            # Workers that differ only in how much of their effects is explained do not differ.
            usual = min(np.median(squares(own)[varies]) for own in (apart, plainly))
            usual -= BY_CHANCE / (count(varies) - 2)
            is_suspect &= (apart * sums > 0) & (squares(apart) > max(limit, MEDIANS * MEDIANS * usual))
        return np.sign(sums) * is_suspect

    def possible_suspects(self) -> Mask:
        """The workers that are suspects on some neighbour.

        One rollout moves a worker's sum of T by 2 at most, and that of V by 1. A whole report removes a part.
        """
        sums, variance, report = self._sum, self._variance, self.shared.crews.parts.report
        most_parts = int(sum_by(report, None, len(self._squares)).max(initial=0))
        limit = _limit(max(count(self.is_tested) - most_parts, 0))

        def may_pass(sums: Floats, variance: Floats) -> Mask:
            found: Mask = (sums + 1e-6 >= LEAST_SUM) & (np.square(sums + 1e-6) > limit * variance)
            return found

        found = may_pass(np.abs(sums) + 2, variance - 1)
        largest = np.abs(self._sums).max(initial=0), self.variances.max(initial=0)
        if count(is_near := may_pass(np.abs(sums) + largest[0], variance - largest[1]) & ~found):
            runner = self.runner[at := picked(is_near, self.runner).nonzero()[0]]
            without = may_pass(np.abs(sums[runner] - self._sums[at]), variance[runner] - self.variances[at])
            found[runner[without]] = True
        return found

    def against_the_rest(self, suspects: Floats) -> tuple[Floats, Floats]:
        """Each suspect's effect against its shards' other workers, and the information in it.

        A sound worker must not be blamed for the company that it kept. So other suspects are left out, and so
        are shards whose other workers lie far the other way across the job.
        """
        report, runner, reports = self.shared.report, self.shared.runner, len(self._squares)
        at = (~(is_rest := picked(suspects == 0, runner))).nonzero()[0]
        rest, rank, across = (
            sum_by(report, own, reports)[report[at]]
            for own in (is_rest, self.rank * is_rest, picked(self._across, runner) * is_rest)
        )
        rank, across, runner = rank / np.maximum(rest, 1), across / np.maximum(rest, 1), runner[at]
        weight = (
            rest
            / (rest + self.shared.crews.parts.size[self.part[at]])
            * (-2 * suspects[runner] * across < np.abs(self.gaps[runner]))
        )
        sums, information = (
            sum_by(runner, own, len(suspects)) for own in (weight * (self.rank[at] - rank), weight)
        )
        return sums / (information + TINY), information


def _limit(workers: int) -> float:
    """The z ** 2 that the farthest of so many honest workers seldom reaches."""
    return 2 * (LOG_ODDS + 0.7 * workers.bit_length())
