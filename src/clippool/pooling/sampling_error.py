"""The sampling error of a weighted mean, with shards as a sample of tasks.

With weights w that add up to 1, and Kish's effective number of shards k = 1 / sum(w ** 2),

    stderr ** 2 = max(k / (k - 1) * sum((w * (x - mean)) ** 2), sum(w ** 2 / precision)).

Groups add their variances times their squared shares. The margin is Student's t times that error, with
Satterthwaite's degrees of freedom. Bounded scores take their margins from `unseen.py` instead.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from clippool.pooling.estimator import Fit
from clippool.pooling.mean import Mean, mean_of
from clippool.pooling.passes import moments
from clippool.pooling.precision import precision_cap
from clippool.pooling.reports import (
    TINY,
    WITNESSES,
    Z_975,
    Floats,
    Groups,
    Range,
    Reports,
    count,
    most,
    total,
)
from clippool.pooling.survey import HERE
from clippool.pooling.unseen import room

LOOSE = 10.0  # a declared range that is this times as wide as the scores says nothing of their tails
CLAIM_SLACK = 0.02  # of the variance of a count of passes, for a file's rounding
UNSEEN_ROLLOUTS = 2.0  # where shards tie: 0 passes in 600 is not certainty


def t_975(freedom: Floats) -> Floats:
    """Student's t quantile, to 0.1%."""
    u = 2 / (freedom + 1 + abs(freedom - 1))  # 1 / max(freedom, 1), for a number or an array
    return 1.96 + u * (2.372 + u * (2.823 + u * (2.556 + u * (1.210 + u * 1.785))))


def error_of_shares(
    sum_of: Callable[[Floats], Floats],
    each: Callable[[Floats], Floats],
    kept: Floats,
    size: Floats,
    terms: Floats,
    apart: Floats,
) -> Floats:
    """What each group adds to a job's variance, over its share squared, because its mean size is a sample's.

    `terms` are each shard's part in the error of its group's mean, which lies `apart` from the job's.
    """
    rollouts = sum_of(size * kept) + TINY
    moved = kept * (size - each(rollouts / (sum_of(kept) + TINY))) * each(apart / rollouts)
    return np.maximum(sum_of(moved * (moved + 2 * terms)), 0.0)


class Errors(NamedTuple):
    """The fields of a `Reading` that the tests of workers need."""

    planned: Floats
    parts: Floats
    terms: Floats

    @classmethod
    def of(cls, mean: Mean, groups: Groups, offset: Floats) -> "Errors":
        parts = mean.weights / groups.each(mean.weight)
        terms = parts * (offset - groups.each(mean.of_group))
        return cls(mean.planned / groups.total(mean.planned), parts, terms)


class Reading(NamedTuple):
    """The figures under one set of weights. The first six are for every group, and then the job."""

    mean: Floats
    stderr: Floats
    margin: Floats  # half of a 95% interval from Student's t
    below: Floats  # the interval's own two sides, which differ from that if scores are bounded
    above: Floats
    unknown: Floats  # the share of the rollouts that are in groups with no report believed
    planned: Floats  # each group's share of the job
    parts: Floats  # each report's share of its group's weight
    terms: Floats  # and its part in the error of its group's mean
    scatter: Floats  # the variance of each group's mean, by how its shards differ


class SamplingError:
    """Computes a fit's readings, from the parts of the sampling error that they all share."""

    def __init__(self, fit: Fit) -> None:
        self.fit, survey, reports = fit, fit.judge.survey, fit.judge.reports
        self.offset = survey.offset + fit.influence if fit.correction else survey.offset
        self.error = survey.error / survey.root
        if most(survey.error) > (fence := fit.judge.fence[HERE]):  # a vast claimed error must not widen it
            self.error = np.minimum(survey.error, np.maximum(survey.distance, fence)) / survey.root
        self.error = fit.shared.errors(self.error) if fit.shared else self.error
        self.rollout_freedom = reports.groups.sum(survey.believed_n) - reports.groups.counts
        self.is_fixed = survey.settings.weighting == "precision" and precision_cap(fit.judge, HERE) > 0
        self.may_tie = survey.typical[HERE] <= survey.noise[HERE] or reports.groups.several
        # A look makes its own room for tasks not yet met, and a job of one shard is no sample of shards.
        self.is_sample = not survey.settings.is_look and reports.groups.total(reports.groups.planned) > 1
        self.ends = _bounds(fit, fit.kept) if self.is_sample and not self.is_fixed else None
        self.trials = 0.0  # in such a job, its passes and failures are the sample
        if not (self.is_sample or survey.settings.is_look or self.is_fixed):
            self.ends, self.trials = _bounds_of_trials(reports), float(survey.believed_n[0])
        self.unit: Floats = 0.0
        self.together: Floats = 1.0
        if self.may_tie:
            self.unit, self.together = self._unit()

    def _unit(self) -> tuple[Floats, Floats]:
        """What one odd rollout is taken to differ by, in a group whose reports nearly all tie. Else 0.

        And how many such rollouts come together.
        """
        survey, reports = self.fit.judge.survey, self.fit.judge.reports
        groups, ends, noise = reports.groups, reports.value_range, survey.noise[HERE]
        ties = groups.sum(1.0 * (survey.distance <= noise))
        for offset in (survey.offset, -survey.offset):
            ties = np.maximum(ties, groups.sum(1.0 * (offset == groups.each(groups.max(offset)))))
        is_tied = (4 * ties >= 3 * groups.counts) & (2 * groups.sum(1.0 * survey.has_claim) < groups.counts)
        odd = most(survey.root * survey.distance * (self.fit.kept > 0))
        unit = ends[1] - ends[0] if ends else abs(survey.centre) or 1.0
        if odd <= noise * survey.cap:
            return is_tied * unit, self._together(is_tied, np.inf, unit)
        if not ends and most(1.0 * is_tied):
            unit = groups.ops.maximum(unit, self._step())
        return is_tied * groups.ops.minimum(odd, unit), self._together(is_tied, odd, unit)

    def _together(self, is_tied: Floats, odd: float, unit: Floats) -> Floats:
        """The job's design effect: 1 if rollouts differ as freely within a task as between, and n if never.

        Where nothing differs, they may all go together.
        """
        survey, groups = self.fit.judge.survey, self.fit.judge.reports.groups
        if not self.is_sample or not most(1.0 * is_tied):
            return 1.0
        size, weights, ops = survey.size, survey.size * self.fit.kept, groups.ops
        apart = np.abs(survey.offset - groups.each(self.fit.means - survey.centre))
        between = np.square(apart * (survey.root * apart > survey.noise[HERE]))
        spread = weights * (between + np.square(self.error) * (survey.believed_n - 1))
        effect = usual = groups.sum(weights * size) / (groups.sum(weights) + TINY)
        if total(spread) > 0:
            effect = ops.minimum(effect, total(weights * size * between) / total(spread))
        effect = ops.minimum(effect, odd / unit)
        # Small tasks cannot show a large one's effect. From two rollouts up, they show the correlation.
        room, shared = total(spread * (size - 1)), total(weights * size * between - spread)
        correlation = min(shared / room, 1.0) if room > 0 else 1.0
        limit = usual * most(np.abs(survey.offset) * (weights > 0)) / unit
        effect = ops.maximum(effect, ops.minimum(1 + (usual - 1) * correlation, limit))
        return ops.maximum(effect, 1.0)

    def _step(self) -> Floats:
        """How far from each group's mean the job's other rollouts lie: exact, if scores take two values."""
        survey, weights = self.fit.judge.survey, self.fit.judge.survey.size * self.fit.kept
        level, weights = self.fit.means - survey.centre, weights / total(weights)
        mean, n = total(weights * survey.offset), survey.believed_n
        spread = total(weights * (np.square(survey.offset - mean) + np.square(self.error) * (n - 1)))
        apart = survey.reports.groups.ops.maximum(abs(mean - level), total(weights * np.abs(survey.offset)))
        return (spread + (mean - level) * (mean - level)) / (apart + TINY)

    def _by_shares(self, mean: Mean, kept: Floats, size: Floats | None, terms: Floats) -> Floats:
        survey, groups = self.fit.judge.survey, self.fit.judge.reports.groups
        size = survey.size if size is None else size
        if survey.settings.equal_groups or self.is_fixed or most(size) == -most(-size):
            return 0.0
        return error_of_shares(groups.sum, groups.each, kept, size, terms, mean.of_group - mean.of_job)

    def read(
        self, kept: Floats, full: Floats, size: Floats | None = None, shift: Floats | None = None
    ) -> Reading:
        """The figures if each report weighs `full` times `kept`, and its score moves by `shift`."""
        offset = self.offset if shift is None else self.offset + shift
        survey, groups = self.fit.judge.survey, self.fit.judge.reports.groups
        mean, maximum, sqrt = (
            mean_of(survey, kept, full, size, offset),
            groups.ops.maximum,
            groups.ops.sqrt,
        )
        planned, parts, terms = Errors.of(mean, groups, offset)
        evenness, claimed, squares, cubes, largest = moments(groups, parts, terms, self.error)
        shards = 1 / maximum(evenness, 1e-12)  # Kish's number
        seen = squares * shards / maximum(shards - 1, 0.5)
        # A sum that one shard dominates is skewed, and one of rare events may have missed them all.
        tails, unseen, unmet = 2 * maximum(largest - 9 * seen / shards, 0.0), 0 * seen, 0 * seen
        if self.may_tie and not self.is_fixed:
            rollouts = groups.sum(survey.size * kept)
            unseen, unmet = (
                UNSEEN_ROLLOUTS * self.unit / (draws + 2 * UNSEEN_ROLLOUTS)
                for draws in (rollouts, rollouts / self.together)
            )
            unseen, unmet = unseen * unseen, unmet * unmet
        if self.is_fixed:  # the fixed-effect model, as asked for
            seen, claimed, tails = 0 * seen, (mean.known > 0) / mean.weight, 0 * seen
        freedom, rollout_freedom = maximum(shards - 1, 1), self.rollout_freedom
        means, unknown = mean.of_group, 1 - mean.known
        if groups.several:
            own_freedom, is_single = freedom, (shards < 1.01) & (mean.known > 0)
            if count(is_single) and not self.is_fixed:
                seen, own_freedom = _with_borrowed_spread(mean, is_single, shards, seen, claimed)
            square = np.square(planned * mean.known / max(groups.total(planned * mean.known), TINY))
            portion = square * seen / (groups.total(square * seen) or 1.0)
            satterthwaite = 1 / (groups.total(portion * portion / freedom) or 1 / groups.total(freedom))
            freedom = groups.with_job(own_freedom, satterthwaite)
            rollout_freedom = groups.with_job(rollout_freedom, groups.total(rollout_freedom))
            # A whole job knows its shares, though other tasks would give others. A look only estimates them.
            of_shares = groups.total(square * self._by_shares(mean, kept, size, terms))
            in_stderr = of_shares * survey.settings.is_look
            seen, claimed = (
                groups.with_job(own, groups.total(square * own) + in_stderr) for own in (seen, claimed)
            )
            tails = groups.with_job(tails, most(square * tails) + of_shares - in_stderr)
            of_job = square * unmet
            if self.may_tie and not (self.is_fixed or survey.settings.is_look):
                # The odd rollouts that a count is taken to lack are the job's, not each small group's own.
                share = sqrt(square)
                draws = rollouts / self.together + 2 * UNSEEN_ROLLOUTS * share
                of_job = np.square(share * UNSEEN_ROLLOUTS * self.unit / (draws + TINY))
            unseen, unmet = (
                groups.with_job(unseen, most(square * unseen)),
                groups.with_job(unmet, most(of_job)),
            )
            unknown = groups.with_job(unknown, groups.total(planned * unknown))
        means, variance = survey.centre + groups.with_job(means, mean.of_job), maximum(seen, claimed)
        stderr = sqrt(groups.ops.where(variance <= 1e-26 * means * means, unseen, variance))
        margin = maximum(
            t_975(freedom) * sqrt(seen + tails),
            t_975(maximum(rollout_freedom, freedom)) * sqrt(maximum(variance + tails, unmet)),
        )
        below = above = margin = Z_975 * stderr if self.is_fixed else margin
        if self.ends and self.trials:
            below, above = (
                0 * means + own for own in _sides_of_trials(self.ends, groups.of_job(means), self.trials)
            )
        elif ends := self._ends_with(kept):
            below, above = self._sides(ends, means, variance, cubes, shards, planned * mean.known)
        return Reading(
            means,
            stderr,
            margin,
            below,
            above,
            unknown,
            planned,
            parts,
            terms,
            groups.of_groups(seen),
        )

    def _ends_with(self, kept: Floats) -> Range | None:
        """The scores may look like pass rates only because those past that range were cut."""
        fit, ends = self.fit, self.ends
        if not ends or kept is fit.kept or fit.judge.reports.value_range:
            return ends
        x = fit.judge.reports.x
        return _bounds(fit, kept) if count((kept > 0) & ((x < ends[0]) | (x > ends[1]))) else ends

    def _sides(
        self, ends: Range, means: Floats, variance: Floats, third: Floats, shards: Floats, shares: Floats
    ) -> tuple[Floats, Floats]:
        """Below and above the means of bounded scores. Only the first two have a value for the job too."""
        groups = self.fit.judge.reports.groups
        if not groups.several:
            return (
                room(groups.ops, shards, variance, -third, max(means - ends[0], 0.0)),
                room(groups.ops, shards, variance, third, max(ends[1] - means, 0.0)),
            )
        # The job's unseen task is of the usual weight, or else in the group where it would matter most.
        distance, shares = np.maximum([means - ends[0], ends[1] - means], 0.0), shares / total(shares)
        weight = shares / shards
        worst = (weight * distance[:, :-1]).argmax(axis=1)
        table = np.empty((4, 2, len(means) + 1))
        table[0, :, :-2], table[0, :, -2], table[0, :, -1] = (
            shards,
            1 / total(shares * weight),
            1 / (weight[worst] + 1e-12),
        )
        table[1, :, :-1], table[1, :, -1] = variance, variance[-1]
        table[2, 1, :-2], table[2, 1, -2:] = third, total(shares * shares * shares * third)
        table[2, 0], table[3, :, :-1], table[3, :, -1] = -table[2, 1], distance, distance[(0, 1), worst]
        rooms = room(np, np.maximum(table[0], 1.0), *table[1:])
        in_worst = np.minimum(rooms[:, -1], total(rooms[:, :-2] * shares, axis=1))
        rooms[:, -2] = np.maximum(rooms[:, -2], in_worst)
        return rooms[0, :-1], rooms[1, :-1]


def _bounds(fit: Fit, kept: Floats) -> Range | None:
    """The range that the scores fill: that of pass rates, or the declared one unless it is loose."""
    reports, is_kept = fit.judge.reports, kept > 0
    ends, x = reports.value_range, reports.x[is_kept]
    spread, noise = most(x) + most(-x), fit.judge.survey.noise[HERE]
    if ends and not noise < spread < (ends[1] - ends[0]) / LOOSE:
        return ends
    # Failures with a little partial credit lie at the foot of 0 to 1, and a pass may be yet unseen.
    if (
        ends == (0, 1)
        and fit.judge.survey.settings.is_latest
        and fit.judge.survey.is_tested
        and min(-most(-x), 1 - most(x)) <= spread
    ):
        return ends
    passes = reports.range_of_passes(is_kept)
    if passes and noise < spread < passes[1] / most(reports.n[is_kept]) / LOOSE:
        return None  # pass rates that differ do so by a whole pass
    return passes and (ends or passes)


def _bounds_of_trials(reports: Reports) -> Range | None:
    """The range of a job's only report, if its mean and any precision are those of a count of passes."""
    ends = reports.range_of_passes(np.ones(1, bool))
    if not ends or (reports.value_range or ends) != ends:
        return None
    x, precision, n = (float(own[0]) for own in (reports.x, reports.precision, reports.n))
    divisor = x * (ends[1] - x) * precision if precision < np.inf else n
    return ends if (n - 1) * (1 - CLAIM_SLACK) <= divisor <= n * (1 + CLAIM_SLACK) and n > 1 else None


def _sides_of_trials(ends: Range, mean: float, trials: float) -> tuple[float, float]:
    """Below and above the mean of so many rollouts, each of which scored at one end."""
    down, up = max(mean - ends[0], 0.0), max(ends[1] - mean, 0.0)
    variance, third = down * up / max(trials - 1, 1), down * up * (up - down) / (trials * trials)
    return float(room(np, trials, variance, -third, down)), float(room(np, trials, variance, third, up))


def _with_borrowed_spread(
    mean: Mean, is_single: Floats, shards: Floats, seen: Floats, claimed: Floats
) -> tuple[Floats, Floats]:
    """Each group's variance and degrees of freedom. A group of one shard does not show how its tasks differ.

    Several such groups are read as one. One or two are taken to scatter as the other groups' shards do.
    """
    means, singles = mean.of_group, count(is_single)
    degrees = (shards - 1) * (shards >= 1.01) * (mean.known > 0)
    if singles >= WITNESSES or total(degrees) < 1:
        own = np.square(means - total(means * is_single) / singles) * singles / max(singles - 1, 1)
        usual, freedom = total(own * is_single) / singles, singles - 1.0
        weights = np.square(mean.planned) * is_single  # those that weigh most may scatter most
        usual = max(usual, total(weights * own) / total(weights))
    else:
        freedom = total(degrees)
        usual = total(degrees * shards * seen) / freedom
    # One that claims no error can only be compared with the job.
    borrowed = np.maximum(usual, np.square(means - mean.of_job) * (claimed == 0))
    return np.where(is_single, borrowed, seen), np.maximum(np.where(is_single, freedom, shards - 1), 1)
