"""Step 5: the standard error and the interval. They cover chance, and each reading the evidence allows."""

import math

import numpy as np
from msgspec import Struct

from clippool.pooling._by_report import (
    above,
    between,
    claimed_squares,
    members_of,
    scatter_about,
    set_of,
    total,
    weighted_sum,
)
from clippool.pooling._by_worker import totals
from clippool.pooling.estimator import Fit
from clippool.pooling.precision import NO_CLAIM
from clippool.pooling.spans import Floats, ReportSet, ordered
from clippool.pooling.survey import WITNESSES
from clippool.pooling.verdicts import MAX_HONEST_CAPS, Verdicts
from clippool.pooling.workers import Workers

Z_975 = 1.959963984540054
GROUP_TYPICALS = 3.0
MAX_GROUP_SHARE = 0.2
LYING_SHARE = 0.1


class Uncertainty(Struct, frozen=True):
    stderr: float
    interval: tuple[float, float]
    undecided: ReportSet  # reports that could as well be lies as honest extremes


def uncertainty(fit: Fit, verdicts: Verdicts) -> Uncertainty:
    estimate, plain = fit.estimate.mid, fit.by_size.value.mid
    if fit.evidence.force_precision and fit.precise and fit.high_claim > NO_CLAIM:
        stderr = 1 / math.sqrt(fit.precise.mean.total_weight)  # the fixed-effect model, as asked for
        return Uncertainty(stderr, (estimate - Z_975 * stderr, estimate + Z_975 * stderr), verdicts.undecided)

    residuals, pulls, squares, largest = scatter_about(fit.reports.estimates, plain, fit.by_size.weights)
    stderr, half_width, lean = _chance(fit, residuals, pulls, squares, largest, verdicts)
    shifts, undecided = [-lean, lean, *_if_restored(fit, residuals, verdicts.undecided)], verdicts.undecided
    shifts.append(_if_unclipped(fit, residuals))
    for group in _accomplices(fit, verdicts) if fit.trust else _separate_groups(fit, verdicts):
        chosen = members_of(fit.reports.count, group)
        weights = fit.by_size.weights[chosen]
        if (rest := fit.by_size.total_weight - total(weights)) > 0:
            shifts.append(-weighted_sum(weights, residuals[chosen]) / rest)
            undecided |= group
    # No test can rule out a bias in P about as large as N's error, so P earns no narrower interval.
    moved, doubt = estimate - plain, max(map(abs, shifts))
    low, high = min(estimate, plain + min(shifts)), max(estimate, plain + max(shifts))
    return Uncertainty(
        math.sqrt(stderr * stderr + moved * moved + doubt * doubt),
        (low - half_width, high + half_width),
        undecided,
    )


def t_975(freedom: float) -> float:
    """Student's t quantile, to 0.1%."""
    u = 1 / max(freedom, 1.0)
    return 1.96 + u * (2.372 + u * (2.823 + u * (2.556 + u * (1.210 + u * 1.785))))


def _chance(
    fit: Fit, residuals: Floats, pulls: Floats, squares: float, largest_square: float, verdicts: Verdicts
) -> tuple[float, float, float]:
    """N's standard error, half of its interval, and the bias that differences among workers could hide."""
    reports, fenced, weights, weight = fit.reports, fit.fenced, fit.by_size.weights, fit.by_size.total_weight
    weight_squares = weighted_sum(weights, weights)
    shards = weight * weight / weight_squares  # Kish's effective number
    scatter, freedom, lean = squares * shards / max(shards - 1, 0.5), shards - 1, 0.0

    # A sum that one shard dominates is skewed, and one of rare events may have missed them all.
    tails = 2 * max(largest_square - 9 * scatter / shards, 0.0)
    if events := verdicts.undecided & verdicts.explained:
        chosen = members_of(reports.count, events)
        lost_pulls = (reports.sizes[chosen] - weights[chosen]) * residuals[chosen]
        tails += 2 * weighted_sum(lost_pulls, lost_pulls)
    if reports.pulls.typical.mid <= reports.noise.mid:
        tails = max(tails, 4 * fenced.unit * fenced.unit - scatter)

    if fit.trust:
        workers, count = fit.trust.workers, len(fit.trust.workers.reports)
        by_worker = _squared_totals(workers, pulls) * count / (count - 1)
        by_chance = math.sqrt(2 / count) * scatter + fenced.vouched.mid * fenced.vouched.mid
        if by_worker - scatter > 4 * by_chance:
            pairs = max(_squared_totals(workers, weights) - weight_squares, weight_squares)
            # Were a tenth of the workers shifted, their variance would be 9 times the squared bias.
            lean = math.sqrt((by_worker - scatter) / pairs * LYING_SHARE / (1 - LYING_SHARE))
        scatter = max(scatter, by_worker)

    claimed = claimed_squares(reports.errors, fenced.limit.mid, weights, reports.sizes)
    stderr = math.sqrt(max(scatter, claimed) + tails) / weight
    seen = t_975(freedom) * math.sqrt(scatter + tails) / weight if reports.count > 1 else 0.0
    return stderr, max(seen, t_975(max(weight - reports.count, freedom)) * stderr), lean


def _squared_totals(workers: Workers, values: Floats) -> float:
    sums = totals(workers, values)
    return weighted_sum(sums, sums)


def _if_restored(fit: Fit, residuals: Floats, undecided: ReportSet) -> list[float]:
    """How N would move if the undecided reports above it had their full weight, and if those below did.

    They bring chance of their own, which the margin leaves out.
    """
    shifts = []
    if undecided:
        chosen = members_of(fit.reports.count, undecided)
        lost, residuals = fit.reports.sizes[chosen] - fit.by_size.weights[chosen], residuals[chosen]
        for side in filter(np.any, (residuals > 0, residuals < 0)):
            weights, distances = lost[side], residuals[side]
            weight, pull = total(weights), weighted_sum(weights, distances)
            chance = Z_975 * math.sqrt(total(np.square(weights * (distances - pull / weight))))
            shifts.append((pull + math.copysign(chance, pull)) / (fit.by_size.total_weight + weight))
    return shifts


def _if_unclipped(fit: Fit, residuals: Floats) -> float:
    """How N would move if the few shards that claim a large n, but not a wild one, are telling the truth."""
    ns, cap = fit.evidence.ns, fit.reports.size_cap
    if fit.evidence.planned_n or fit.reports.size_range[1] < cap:
        return 0.0
    lost = (ns / cap - 1) * fit.by_size.weights * ((ns > cap) & (ns <= MAX_HONEST_CAPS * cap))
    return weighted_sum(lost, residuals) / (fit.by_size.total_weight + total(lost))


def _accomplices(fit: Fit, verdicts: Verdicts) -> list[ReportSet]:
    """Those on the side where most of the lies are."""
    if not verdicts.accomplices:
        return []
    signs = np.sign(fit.reports.offsets)
    side = np.sign(signs[members_of(len(signs), verdicts.lies)].sum())
    return [verdicts.accomplices & set_of(signs == side)]


def _separate_groups(fit: Fit, verdicts: Verdicts) -> list[ReportSet]:
    """Counted reports that stand apart on one side, past a gap: hard tasks or liars, with no telling which.

    A heavy tail has no gap: more of it lies from L/2 to L than beyond L.
    """
    reports, pulls = fit.reports, fit.reports.pulls
    far = above(pulls.values, GROUP_TYPICALS * pulls.typical.mid) & ~verdicts.explained
    if far.bit_count() < WITNESSES:
        return []
    far &= above(fit.fenced.keep.mid, 0.5)
    if pulls.typical.mid <= reports.noise.mid:
        far &= above(reports.sizes, 1)  # a shard of one rollout cannot claim the error that would explain it
    groups = []
    for side in (reports.offsets > 0, reports.offsets < 0):
        candidates = far & set_of(side)
        if WITNESSES <= candidates.bit_count() <= MAX_GROUP_SHARE * reports.count:
            levels = ordered(pulls.values.take(members_of(reports.count, candidates)))
            ascending = np.sort(pulls.values.compress(side))
            in_gap = ascending.searchsorted(levels) - ascending.searchsorted(levels / 2)
            apart = (3 * in_gap <= np.arange(len(levels))).nonzero()[0]
            if len(apart) and apart[-1] + 1 >= WITNESSES:
                groups.append(candidates & between(pulls.values, levels[apart[-1]], math.inf))
    return groups
