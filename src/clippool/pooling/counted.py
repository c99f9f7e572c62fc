"""Turn a job's counted reports into its result.

The result's bits depend on neither the order of the reports nor the processor: sums run in an order that
the values themselves fix, and use only operations that IEEE 754 rounds exactly. Add with `total`, since
the order of numpy's own long sums differs between its releases.
"""

from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.job import Result
from clippool.model.shardset import ShardSet
from clippool.model.spec import Weighting
from clippool.pooling._by_report import (
    above,
    arrange,
    hashes,
    members_of,
    plain_terms,
    set_of,
    shard_ranges,
    total,
)
from clippool.pooling.estimator import Evidence, Fit, fit_with_bound
from clippool.pooling.spans import Floats, ReportSet
from clippool.pooling.uncertainty import uncertainty
from clippool.pooling.verdicts import (
    Verdicts,
    no_spread,
    outlying,
    precision_cap,
    surprising_certainty,
    verdicts,
)
from clippool.pooling.workers import Workers

# Raise it with any change that alters a result's bits: `clippool verify` recomputes stored results.
ESTIMATOR_VERSION = 1

MAX_N = 2.0**40
MAX_SUSPECTS = 1000
FLOAT = np.dtype(np.float64)


def pool_counted(
    shards: NDArray[Any],
    estimates: NDArray[Any],
    precisions: NDArray[Any],
    ns: NDArray[Any],
    worker_keys: NDArray[np.uint64],
    name_of: Callable[[int], str],
    *,
    total_shards: int,
    rollouts_per_shard: int | None,
    value_range: tuple[float, float] | None,
    weighting: Weighting,
    conflicting: ShardSet,
) -> Result:
    """Pool valid reports, sorted by shard and one per shard. Worker key 0 is anonymous. Never raises."""
    counted = ShardSet.of_sorted(shards)
    coverage, missing = len(shards) / total_shards, counted.complement(total_shards)
    if not len(shards):
        return Result(coverage=coverage, counted=counted, missing=missing)

    x, p, n = np.asarray(estimates, FLOAT), np.asarray(precisions, FLOAT), np.asarray(ns, FLOAT)
    by_hash = hashes(x, p, n, worker_keys)  # ties go by shard, and `argsort` would be slower
    by_hash.sort()
    order, estimates, precisions, ns, keys, any_named = arrange(by_hash, x, p, n, worker_keys, MAX_N)
    workers, forced = Workers.group(keys) if any_named else None, weighting == "precision"
    evidence = Evidence(estimates, precisions, ns, workers, rollouts_per_shard, value_range, forced)
    with np.errstate(over="ignore", under="ignore"):
        fit, bound = fit_with_bound(evidence)
        judged = verdicts(fit, order)
        spread = uncertainty(fit, judged)
        share = 1.0 if forced else _precision_share(fit)
        flags = _flags(fit, judged, share) | {"undecided": spread.undecided}

    def shards_of(flagged: ReportSet) -> ShardSet:
        """Natively, since sorting for `ShardSet.of_sorted` would add 5% to pooling a job of 2,000 shards."""
        if not flagged:
            return ShardSet()
        firsts, lasts, count = shard_ranges(shards, order, flagged)
        return ShardSet(map(list, zip(firsts[:count].tolist(), lasts[:count].tolist(), strict=True)))

    low, high = value_range or (-np.inf, np.inf)
    interval = max(spread.interval[0], low), min(spread.interval[1], high)
    rollouts = total(fit.reports.sizes)
    unseen = (total_shards - len(shards)) * (rollouts_per_shard or _largest_sound_size(fit, n))
    return Result(
        estimate=fit.estimate.mid,
        stderr=spread.stderr,
        interval=interval,
        interval_with_missing=value_range
        and _with_missing(interval, value_range, unseen / (unseen + rollouts)),
        clip_bound=bound,
        plain_mean=_plain_mean(x, n),
        precision_share=share,
        precision_cap=precision_cap(fit),
        estimator_version=ESTIMATOR_VERSION,
        coverage=coverage,
        rollouts=int(min(rollouts, 2.0**62)),
        counted=counted,
        missing=missing,
        flags={name: shards_of(flagged) for name, flagged in flags.items()}
        | {"conflicting": conflicting, "invalid": ShardSet()},
        suspect_workers=_suspects(keys, judged.lies, name_of),
    )


def _plain_mean(x: Floats, n: Floats) -> float:
    """Summed in sorted order, so that its bits do not depend on which worker sent which report."""
    terms, shares = plain_terms(x, n)
    terms.sort()
    shares.sort()
    return total(terms) / total(shares)


def _precision_share(fit: Fit) -> float:
    """How far the estimate is on the way from the mean by size to the mean by precision."""
    by_size = fit.by_size.value.mid
    if not fit.precise or fit.estimate.mid == by_size or fit.precise.mean.value.mid == by_size:
        return 0.0
    return min(abs((fit.estimate.mid - by_size) / (fit.precise.mean.value.mid - by_size)), 1.0)


def _flags(fit: Fit, judged: Verdicts, precision_share: float) -> dict[str, ReportSet]:
    evidence, reports, cap, downweighted = fit.evidence, fit.reports, precision_cap(fit), judged.downweighted
    if fit.precise and precision_share:
        downweighted |= set_of(fit.precise.keep < 1)
    if evidence.force_precision:
        clipped = no_spread(fit) | above(reports.claims, cap or 0.0)
    else:
        clipped = surprising_certainty(fit, downweighted, evidence.value_range or (0.0, 1.0))
        clipped |= above(reports.claims, min(cap or np.inf, reports.absurd_claim.mid))
    return {
        "precision_clipped": clipped,
        "n_clipped": above(evidence.ns, reports.size_cap),
        "downweighted": downweighted,
        "outlying": outlying(fit, judged.explained),
    }


def _largest_sound_size(fit: Fit, ns: Floats) -> float:
    smallest, largest = fit.reports.size_range
    return largest if largest < fit.reports.size_cap else float(ns.max(initial=smallest, where=ns <= largest))


def _with_missing(
    interval: tuple[float, float], ends: tuple[float, float], missing_share: float
) -> tuple[float, float]:
    """The missing rollouts may all have scored the least, or all the most."""
    low, high = (bound + missing_share * (end - bound) for bound, end in zip(interval, ends, strict=True))
    return low, high


def _suspects(keys: NDArray[np.uint64], lies: ReportSet, name_of: Callable[[int], str]) -> list[str]:
    liars = set(keys.take(members_of(len(keys), lies)).tolist()) - {0} if lies else ()
    return sorted(map(name_of, liars))[:MAX_SUSPECTS]
