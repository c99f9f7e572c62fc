"""One cell of the calibration: many jobs of one kind, pooled, and summed up as one row."""

import inspect
import warnings
from dataclasses import dataclass

import numpy as np
from statsmodels.stats.meta_analysis import combine_effects

import clippool
from benchmarks.calibration.attacks import MANY_LIARS, ONE_LIAR
from benchmarks.calibration.families import HELD_OUT, REVEALING, TUNING
from benchmarks.calibration.setups import SETUPS
from tests.pooling.hostile import hostile_case, largest_move

FAMILIES = TUNING | REVEALING | HELD_OUT
SEARCH_TRIES = 100
NO_SPREAD_VARIANCE = 1e-12  # of the largest variance; the peers cannot take 0


KEYWORDS = inspect.signature(clippool.pool).parameters
GROUPS = 5


def pool(*columns, **keywords):
    """An older release, run for comparison, is given the keywords that it has."""
    return clippool.pool(*columns, **{name: value for name, value in keywords.items() if name in KEYWORDS})


@dataclass(frozen=True)
class Cell:
    family: str  # or a set-up
    shards: int
    workers: int  # 0 for no ids; one per shard if as many as the shards
    trials: int
    seed: int
    liars: str = ""  # "report", "worker" or "10%"
    lie: str = ""
    dealing: str = "at random"  # or "round robin", or "in ranges"
    declared: str = ""  # "assignment", "groups", five groups as "blocks" or "strides", or "groups of 10"

    def generator(self):
        """What is declared does not change the jobs."""
        words = repr((self.family, self.shards, self.workers, self.liars, self.lie, self.dealing))
        return np.random.default_rng([self.seed, *words.encode()])

    def jobs(self):
        """Workers get their numbers at random, so that the lowest tenth are a random tenth."""
        rng, ids = self.generator(), np.arange(self.shards)
        for _ in range(self.trials):
            if not 0 < self.workers < self.shards:
                owners = rng.permutation(self.shards)
            elif self.dealing == "at random":
                owners = rng.integers(self.workers, size=self.shards)
            else:
                turns = (
                    ids % self.workers if self.dealing == "round robin" else ids * self.workers // self.shards
                )
                owners = rng.permutation(self.workers)[turns]
            yield rng, FAMILIES[self.family](rng, self.shards), owners

    def pool(self, estimates, precisions, ns, owners):
        ids = np.arange(self.shards)
        declared = {
            "": {},
            "assignment": {"assignment": "random"},
            "blocks": {"groups": ids * GROUPS // self.shards},
            "strides": {"groups": ids % GROUPS},
            "groups of 35": {"groups": ids // 35},
            "groups of 10": {"groups": ids // 10},
        }[self.declared]
        return pool(estimates, precisions, ns, workers=owners if self.workers else None, **declared)


def rms(errors):
    return float(np.sqrt(np.mean(np.square(errors))))


def peers(reports):
    """(estimate, stderr) by the plain mean, naive inverse variance and statsmodels' random effects."""
    x, share = reports.estimates, reports.ns / reports.ns.sum()
    plain = share @ x
    variances = 1 / reports.precisions
    variances = np.maximum(variances, NO_SPREAD_VARIANCE * (variances.max() or 1))
    with warnings.catch_warnings(action="ignore"):
        fit = combine_effects(x, variances, method_re="dl")
    random_effects = (
        (fit.mean_effect_re, fit.sd_eff_w_re) if fit.tau2 > 0 else (fit.mean_effect_fe, fit.sd_eff_w_fe)
    )
    return {
        "plain": (plain, np.sqrt(np.square(share * (x - plain)).sum() * len(x) / max(len(x) - 1, 1))),
        "naive": (np.average(x, weights=1 / variances), (1 / variances).sum() ** -0.5),
        "statsmodels": random_effects,
    }


def honest(cell):
    """Bias and error are in units of the plain mean's root-mean-square error."""
    pooled, oracle, extras = {}, [], []
    for _, reports, owners in cell.jobs():
        result = cell.pool(reports.estimates, reports.precisions, reports.ns, owners)
        for name, (estimate, stderr) in (peers(reports) | {"ours": (result.estimate, result.stderr)}).items():
            pooled.setdefault(name, []).append((estimate - reports.truth, stderr))
        if reports.oracle_weights is not None:
            oracle.append(np.average(reports.estimates, weights=reports.oracle_weights) - reports.truth)
        covered = result.interval[0] <= reports.truth <= result.interval[1]
        bound = (result.clip_bound or np.inf) / result.stderr
        extras.append((covered, bound, bool(result.suspect_workers), np.ptp(result.interval)))

    unit, row = rms(np.array(pooled["plain"])[:, 0]), {}
    for name, pairs in pooled.items():
        errors, stderrs = np.array(pairs).T
        row[name] = {
            "bias": float(errors.mean()) / unit,
            "rmse": rms(errors) / unit,
            "cover": float(np.mean(np.abs(errors) <= 1.96 * stderrs)),
            "stderr": float(np.median(stderrs)) / unit,
        }
    covered, bounds, accused, widths = np.array(extras).T
    return row | {
        "over_oracle": row["ours"]["rmse"] * unit / rms(oracle) if oracle else None,
        "interval": float(covered.mean()),
        "width": float(np.median(widths)) / (3.92 * unit),
        "bound": float(np.median(bounds)),
        "accused": float(accused.mean()),
    }


def attacked(cell):
    """Error is in units of the root-mean-square error of the plain mean of the same jobs with no lie."""
    rows = []
    for rng, reports, owners in cell.jobs():
        if cell.liars == "10%":
            lying = owners < (cell.workers or cell.shards) // 10
        else:
            lying = owners == rng.choice(owners) if cell.liars == "worker" else np.arange(cell.shards) == 0
        lie = (MANY_LIARS if cell.liars == "10%" else ONE_LIAR)[cell.lie]
        plain = np.average(reports.estimates, weights=reports.ns)
        result = cell.pool(*lie(reports, lying, rng), owners)
        liars, named = set(map(str, owners[lying])), set(result.suspect_workers)
        flagged = np.zeros(cell.shards, bool)
        flagged[[shard for shards in result.flags.values() for shard in shards]] = True
        rows.append(
            (
                *(plain - reports.truth, result.estimate - reports.truth),
                result.interval[0] <= reports.truth <= result.interval[1],
                *(flagged[lying].mean(), len(named & liars) / len(liars), len(named - liars)),
                np.ptp(result.interval),
            )
        )
    clean, errors, *shares, widths = np.array(rows).T
    names = ("interval", "flagged", "named", "wrongly_named")
    return {"error": rms(errors) / rms(clean), "width": float(np.median(widths)) / (3.92 * rms(clean))} | {
        name: float(values.mean()) for name, values in zip(names, shares, strict=True)
    }


def scheduled(cell):
    """Bias and width are in standard errors of the plain mean, by groups where those are declared."""
    if cell.declared and SETUPS[cell.family](cell.generator(), cell.shards).suites is None:
        return {}
    rng, rows = cell.generator(), []
    for _ in range(cell.trials):
        job = SETUPS[cell.family](rng, cell.shards)
        reports, counted, ids = job.reports, job.counted, np.arange(cell.shards)
        declared = {"groups": job.suites[counted]} if cell.declared else {}
        result = pool(
            *(column[counted] for column in (reports.estimates, reports.precisions, reports.ns)),
            **{"workers": job.workers[counted], "shards": ids[counted], "total_shards": cell.shards},
            **declared | ({} if job.unscored is None else {"unscored": job.unscored}),
        )
        sound = job.workers != job.broken
        x, n, suite = reports.estimates[sound], reports.ns[sound], declared.get("groups", ids * 0)[sound]
        means = np.bincount(suite, n * x) / np.maximum(np.bincount(suite, n), 1)
        named = set(result.suspect_workers)
        rows.append(
            (
                *(result.estimate - reports.truth, np.linalg.norm(n * (x - means[suite])) / max(n.sum(), 1)),
                *(np.ptp(result.interval), result.interval[0] <= reports.truth <= result.interval[1]),
                *(bool(named - {str(job.broken)}), str(job.broken) in named),
            )
        )
    error, stderr, width, *shares = np.mean(rows, axis=0).tolist()
    names = ("interval", "accused", "named")
    figures = {"bias": error, "error": rms(np.array(rows)[:, 0]), "width": width / 3.92}
    return {name: value / stderr for name, value in figures.items()} | dict(zip(names, shares, strict=True))


def search(seed):
    """The largest move that a search finds on one hostile job, over that job's bound."""
    rng = np.random.default_rng(seed)
    case = hostile_case(rng, counts=(3, 4, 5, 8, 12, 20, 30, 50, 100, 200, 400, 2000))
    return largest_move(case, rng, SEARCH_TRIES)[0] / (case.pool().clip_bound or np.inf)
