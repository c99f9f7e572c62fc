"""Awkward sets of reports, and a search for the one changed report that moves their estimate most."""

import math
from dataclasses import dataclass, replace

import numpy as np

from clippool import pool

EXTREMES = (
    [0.0, -0.0, 0.5, 1.0, 1 + 2e-16, -1.0, 20.0, 5e-324, 1e-300, 1e-160, 1e-100, 1e20, 9.9e49, -9.9e49],
    [5e-324, 1e-100, 1e-9, 1.0, 400.0, 1e9, 1e26, 9e99, 1e308, math.inf],
    [1.0, 1.0, 2.0, 20.0, 21.0, 22.0, 1000.0, 1e9, 1e308],
)


@dataclass(frozen=True)
class Case:
    reports: list[tuple]  # estimate, precision, n, worker, and perhaps provenance
    settings: dict
    ids: list[int] | None = None

    @property
    def shards(self):
        return self.ids or list(range(len(self.reports)))

    def pool(self):
        estimates, precisions, ns, workers = zip(*(report[:4] for report in self.reports), strict=True)
        provenance = [report[4] if len(report) > 4 else None for report in self.reports]
        if "metrics" in self.settings:
            # A second metric that tells against other workers, and has no score where the precision is low.
            estimates = {
                "first": estimates,
                "second": np.abs(np.array(estimates) - 1) * (np.array(ns) % 3) / 2,
            }
            ns = {"first": ns, "second": np.where(np.array(precisions) < 1, 0, ns)}
        return pool(
            estimates,
            precisions,
            ns,
            workers=workers,
            shards=self.shards,
            provenance=provenance,
            **self.settings,
        )

    def with_report(self, index, report):
        """A report of None removes the one at `index`."""
        reports, ids = list(self.reports), list(self.shards)
        if report:
            reports[index] = report
        else:
            del reports[index], ids[index]
        return replace(self, reports=reports, ids=ids)


def declarations(rng, count):
    """Some of the settings that any job may have."""
    settings = {"total_shards": count}
    if rng.random() < 0.4:
        ids, groups = np.arange(count), rng.choice([2, 2, 3, 10])
        group = [ids % groups, ids * groups // count, np.minimum(ids // 3, groups)][rng.integers(3)]
        settings["groups"] = {f"g{one}": np.flatnonzero(group == one).tolist() for one in set(group.tolist())}
    if rng.random() < 0.4:
        settings["assignment"] = "random"
    settings |= {"own_scores": rng.random() < 0.05, "equal_groups": rng.random() < 0.15}
    if rng.random() < 0.1:
        settings["weighting"] = "shards"
    if rng.random() < 0.15:
        settings["metrics"] = {"first": {}, "second": {"judge": rng.random() < 0.7}}
    return settings


def honest_columns(rng, count):
    ns = [
        np.full(count, 20),
        np.full(count, 20),
        np.round(2 * 100 ** rng.random(count)),
        rng.choice([1, 5, 21, 22, 400], count),
    ][rng.integers(4)].astype(int)
    kind = rng.integers(7)
    if kind < 3:
        rates = [10 ** rng.uniform(-3, -0.3), rng.beta(0.5, 1.5, count), 0.5][kind]
        estimates = rng.binomial(ns, rates) / ns
        variances = estimates * (1 - estimates) / np.maximum(ns - 1, 1)
    else:
        sigmas = [1, 1, 10, 100][kind - 3] ** rng.random(count) / np.sqrt(ns)
        noise = rng.lognormal(0, 1.5, count) if kind == 3 else rng.standard_normal(count)
        estimates = rng.choice([0, 5]) + sigmas * noise
        variances = sigmas**2 * np.exp(
            0.3 * rng.standard_normal(count) + rng.choice([0, 0.1]) * noise.clip(-5, 5)
        )
    return estimates, np.divide(1, variances, np.full(count, np.inf), where=variances > 0), ns.astype(float)


def hostile_case(rng, counts=(3, 4, 5, 8, 12, 20, 30, 50, 100, 200, 400)):
    """Honest reports, with liars placed around the thresholds: that is where a bound would break."""
    count = int(rng.choice(counts))
    estimates, precisions, ns = honest_columns(rng, count)
    pool_size = int(rng.choice([1, 4, 5, 6, 10, count // 3 + 1, count // 3 + 1, count // 2, count]))
    workers = rng.integers(pool_size, size=count) if rng.random() < 0.7 else np.arange(count) % pool_size
    if rng.random() < 0.2:
        workers.sort()
    if rng.random() < 0.15:  # one worker takes much of the job
        workers[rng.random(count) < rng.uniform(0.05, 0.8)] = 0
    spread = estimates.std() or 0.05
    for _ in range(rng.integers(3)):
        lying = [
            workers == rng.choice(workers),
            workers < 0.1 * pool_size,
            rng.permutation(count) < rng.integers(1, 5),
            (workers < 0.2 * pool_size) & (rng.random(count) < 0.7),
        ][rng.integers(4)]
        shift = spread * rng.choice([-1, 1]) * 10 ** rng.uniform(-0.5, rng.choice([1.3, 1.3, 6]))
        estimates[lying] = shift + (estimates[lying] if rng.random() < 0.5 else np.median(estimates))
        precisions[lying] *= rng.choice([1, 1, 3, 1e3, 1e9, 1e-4, np.inf])
        ns[lying] *= rng.choice([1, 1, 1, 2, 1000, 10**6])
    settings = declarations(rng, count) | ({"weighting": "precision"} if rng.random() < 0.2 else {})
    if rng.random() < 0.3:
        settings["max_rollouts_per_shard"] = int(rng.choice([20, 20, 100_000]))
    if rng.random() < 0.3:
        settings["value_range"] = (min(estimates.min(), 0), max(estimates.max(), 1))
    anonymous = rng.random(count) < rng.choice([0, 0, 0, 0.2, 1])
    names = ["" if hidden else f"w{worker}" for worker, hidden in zip(workers, anonymous, strict=True)]
    return Case(list(zip(estimates.tolist(), precisions.tolist(), ns.tolist(), names, strict=True)), settings)


def brittle_case(rng):
    """A few small workers, each with its own shift, and often many ties: every threshold is close by."""
    sent = rng.choice([[1, 2, 2, 3], [2, 3, 4, 5], [1, 2, 6, 12]][rng.integers(3)], rng.integers(5, 45))
    workers = np.repeat(np.arange(len(sent)), sent)
    count, sigmas = len(workers), rng.choice([1, 1, 2, 10]) ** rng.random(len(workers))
    shifts = (rng.random(len(sent)) < rng.uniform(0, 0.45)) * rng.uniform(1, 8, len(sent))
    shifts *= rng.choice([1, rng.choice([1, -1])], len(sent))
    ordinary = rng.random(count) < rng.choice([0, 0.25])
    estimates = shifts[workers] * ~ordinary + rng.choice([1, 1, 0.1]) * sigmas * rng.standard_normal(count)
    if rng.random() < 0.3:
        estimates = estimates.round()
    if rng.random() < 0.15:  # the median is about to jump
        estimates += 3 * (rng.permutation(count) % 2)
    ns = rng.choice([[20], [20], [1], [5, 20, 22]][rng.integers(4)], count).astype(float)
    precisions = rng.choice([1, 100]) / sigmas**2
    settings = declarations(rng, count) | {"max_rollouts_per_shard": [20, 20, 1000, None][rng.integers(4)]}
    names = [f"w{worker}" for worker in workers]
    return Case(list(zip(estimates.tolist(), precisions.tolist(), ns.tolist(), names, strict=True)), settings)


def extreme_case(rng):
    """Many repeats of a few values from the ends of each column's range. Also returns one change."""
    count = int(rng.choice([3, 4, 5, 10, 12, 16, 24, 40]))
    workers = ["", *(f"w{worker}" for worker in range(rng.choice([1, 4, 6, count // 2])))]

    def some(values):
        return rng.choice(rng.choice(values, rng.choice([1, 2, 3, 5])), count).tolist()

    reports = list(zip(*map(some, EXTREMES), rng.choice(workers, count).tolist(), strict=True))
    settings = declarations(rng, count) | {
        "weighting": ["auto", "auto", "precision"][rng.integers(3)],
        "rollouts_per_shard": [None, None, 1, 20, 2**53][rng.integers(5)],
    }
    report = *(float(rng.choice(values)) for values in EXTREMES), str(rng.choice(workers))
    return Case(reports, settings), (int(rng.integers(count)), report if rng.random() < 0.8 else None)


class Changes:
    """Draws the report to change, and what it becomes. Both favour the extremes and the middle."""

    def __init__(self, case, rng):
        self.case, self.rng = case, rng
        estimates = np.array([report[0] for report in case.reports])
        self.centre, self.by_value = float(np.median(estimates)), np.argsort(estimates)
        self.by_precision = np.argsort([report[1] for report in case.reports])
        self.spread = float(np.quantile(np.abs(estimates - self.centre), 0.8)) or 0.05

    def index(self):
        """An extreme report, another from an extreme report's worker, or any."""
        rng, reports, kind = self.rng, self.case.reports, self.rng.integers(5)
        extreme = int((self.by_precision if kind == 0 else self.by_value)[rng.integers(-3, 3)])
        if kind == 1:
            return int(
                rng.choice([i for i, report in enumerate(reports) if report[3] == reports[extreme][3]])
            )
        return extreme if kind < 3 else int(rng.integers(len(reports)))

    def report(self):
        rng, reports = self.rng, self.case.reports
        estimate, precision, n, *_ = reports[self.index()]
        if rng.random() < 0.8:
            distance = 10 ** rng.uniform(-1, rng.choice([1.5, 1.5, 8]))
            estimate = self.centre + self.spread * rng.choice([-1, 1]) * distance
        precision = rng.choice(
            [precision, precision, precision * 3, 1e9, 1e-9, math.inf, max(self.spread, 1e-100) ** -2]
        )
        worker = rng.choice([reports[self.index()][3]] * 4 + ["", "new"])
        return self.valid(
            (estimate, float(precision), float(rng.choice([n, n, 1, min(2 * n, 1e308), 1e9])), str(worker))
        )

    def valid(self, report):
        low, high = self.case.settings.get("value_range", (-1e49, 1e49))
        return float(min(max(report[0], low), high)), *report[1:]

    def any(self):
        return self.index(), None if self.rng.random() < 0.2 else self.report()

    def near(self, index, report):
        choice, fresh = self.rng.integers(6), self.report()
        if choice == 0 or not report:
            return self.index(), report
        if choice >= 4:
            estimate = self.centre + (report[0] - self.centre) * self.rng.lognormal(0, 0.2)
            return index, self.valid((estimate, *report[1:]))
        return index, (*report[:choice], fresh[choice], *report[choice + 1 :])


def largest_move(case, rng, tries, kind=Changes):
    """Try removals and random replacements, then climb from the best one found."""
    start, changes = case.pool().estimate, kind(case, rng)
    best_move, best = -1.0, (0, None)
    for attempt in range(tries):
        change = changes.any() if attempt < tries / 2 else changes.near(*best)
        move = abs(case.with_report(*change).pool().estimate - start)
        if move > best_move:
            best_move, best = move, change
    return best_move, best
