"""`clippool.pool`: check a caller's columns, keep one valid report per shard, and pool those."""

from collections.abc import Callable, Iterable, Mapping
from functools import lru_cache
from numbers import Real
from typing import Any, get_args

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from clippool.model.arrays import floats
from clippool.model.coverage import with_plan
from clippool.model.errors import Invalid
from clippool.model.provenance import LossCause, Provenance
from clippool.model.ranges import Ranges, ids_in
from clippool.model.report import why_invalid
from clippool.model.result import Result
from clippool.model.rows import are_valid
from clippool.model.shardset import ShardSet
from clippool.model.spec import Assignment, Metric, Weighting, check_value_range, key_of
from clippool.pooling.counted import Plan, pool_planned
from clippool.pooling.provenances import Provenances, column_of
from clippool.pooling.reports import Ints, Range, Settings

MAX_WHOLE = 2**53
REMEMBERED_WORKERS = 4096

# One fleet's names recur from job to job, and hashing them is slow.
_key_of_name = lru_cache(REMEMBERED_WORKERS)(key_of)


def pool(
    estimates: ArrayLike | Mapping[str, ArrayLike],
    precisions: ArrayLike | Iterable[float | None] | Mapping[str, Any] | None,
    ns: ArrayLike | Mapping[str, ArrayLike],
    *,
    rollouts_per_shard: int | None = None,
    max_rollouts_per_shard: int | None = None,
    value_range: tuple[float, float] | None = None,
    shards: ArrayLike | None = None,
    workers: Iterable[Any] | None = None,
    weighting: Weighting = "auto",
    total_shards: int | None = None,
    groups: Iterable[Any] | Mapping[str, Iterable[Any]] | None = None,
    assignment: Assignment = "unknown",
    unscored: ArrayLike = 0,
    metrics: Mapping[str, Any] | None = None,
    own_scores: bool = False,
    equal_groups: bool = False,
    doubted_workers: Iterable[Any] = (),
    provenance: Iterable[Provenance | None] | None = None,
) -> Result:
    """Pool shard reports into an estimate of the mean score over all their rollouts.

    A report is a shard's mean score, 1 / the variance of that mean (None, NaN or inf for no spread), its
    number of rollouts with a score, and the number `unscored`. One value stands for every report's.

    `shards` names the reports' shards, by default 0, 1, 2 and so on. A repeated shard counts once: its
    first valid report stands, and it is flagged "conflicting" if another differs. `workers` names each
    report's source, which tells lying workers from hard tasks. `total_shards` is the planned number of
    shards, by default the largest id + 1. `groups` is one name for each report, or each group's shard ids.
    The interval also holds the mean without `doubted_workers`, which a job takes from the workers' record.
    `provenance` has each report's lost draws, lengths and scores, as `CountedReport.provenance` gives them.

    For several metrics, give each of the first three arguments as a dict of columns. An n of 0 or an
    estimate of NaN is then no score for that metric. The other keywords mean what they do in a job's spec.

    Invalid reports are left out, and their shards are flagged "invalid". Raises `Invalid` if an argument
    is wrong or no report is valid.

    >>> result = pool([0.5, 0.5, 0.5, 0.5], 400, 100)
    >>> result.estimate, round(result.stderr, 3)
    (0.5, 0.025)
    """
    value_range = _checked_range(value_range)
    ranges = _metric_ranges(metrics, estimates, value_range)
    values = _values(estimates, precisions, ns, ranges)
    count = len(values)
    ids = np.arange(count) if shards is None else _shard_ids(shards, count)
    lost = _numbers("unscored", unscored, count)
    if not ((lost >= 0) & (lost < MAX_WHOLE) & (lost == np.floor(lost))).all():
        raise Invalid("unscored must be whole numbers from 0 up")
    keys, name_of = _worker_keys(workers, count)
    for name, value, choices in ("weighting", weighting, Weighting), ("assignment", assignment, Assignment):
        if value not in get_args(choices):
            raise Invalid(f"{name} must be one of {', '.join(map(repr, get_args(choices)))}, not {value!r}")
    if rollouts_per_shard is not None:
        rollouts_per_shard = _positive_whole("rollouts_per_shard", rollouts_per_shard)
    if max_rollouts_per_shard is not None:
        max_rollouts_per_shard = _positive_whole("max_rollouts_per_shard", max_rollouts_per_shard)
    draws = _provenance(provenance, count)
    names, group, planned, last_planned = _groups(groups, ids)
    last = max(int(ids.max()), last_planned)
    total_shards = last + 1 if total_shards is None else _positive_whole("total_shards", total_shards)
    if last >= total_shards:
        raise Invalid(f"shard {last} is out of range: total_shards is {total_shards}")

    valid = _are_valid(values, list(ranges.values()) if ranges else [value_range])
    invalid = conflicting = ShardSet()
    chosen: Any = slice(None)
    if not valid.all():
        invalid, chosen = ShardSet.of_sorted(np.unique(ids[~valid])), valid.nonzero()[0]
    if not (ids[1:] > ids[:-1]).all():
        rows = valid.nonzero()[0]
        _, first, shard_of = np.unique(ids[rows], return_index=True, return_inverse=True)
        chosen = rows[first]
        winner = chosen[shard_of]
        differs = (values[rows] != values[winner]).any(axis=(1, 2)) | (lost[rows] != lost[winner])
        conflicting = ShardSet.of_sorted(np.unique(ids[rows[differs]]))

    plan = Plan(
        total_shards,
        names,
        np.array([total_shards]) if planned is None else planned,
        ranges,
        value_range,
        _judged(metrics),
    )
    if isinstance(doubted_workers, str | bytes) or not isinstance(doubted_workers, Iterable):
        raise Invalid(f"doubted_workers must be a list of workers' names, not {doubted_workers!r}")
    doubted = frozenset(map(str, doubted_workers))
    settings = Settings(
        max_rollouts_per_shard or rollouts_per_shard,
        weighting,
        assignment,
        bool(own_scores),
        bool(equal_groups),
        doubted=doubted,
        is_uneven=bool(max_rollouts_per_shard and not rollouts_per_shard),
    )
    columns = (
        ids[chosen],
        values[chosen],
        with_plan(
            values[chosen][:, :, 2], lost[chosen], None if max_rollouts_per_shard else rollouts_per_shard
        ),
        None if group is None else group[chosen],
        keys[chosen],
        None if draws is None else draws.only(chosen),
    )
    result = pool_planned(*columns, name_of, plan, settings, conflicting)
    return msgspec.structs.replace(result, flags={**result.flags, "invalid": invalid}) if invalid else result


def _metric_ranges(metrics: Any, estimates: Any, value_range: Range | None) -> dict[str, Range | None] | None:
    if metrics is None and not isinstance(estimates, Mapping):
        return None
    if metrics is None:
        metrics = dict.fromkeys(estimates)
    if not isinstance(metrics, Mapping) or not metrics:
        raise Invalid('metrics must be a dict such as {"pass": {"value_range": [0, 1]}, "cost": {}}')
    ranges = {}
    for name, metric in metrics.items():
        if isinstance(metric, Mapping):
            if unknown := set(metric) - {"value_range", "judge"}:
                raise Invalid(f"metric {name!r} has an unknown field: {sorted(map(str, unknown))[0]}")
            metric = metric.get("value_range")
        ranges[name] = _checked_range(metric.value_range if isinstance(metric, Metric) else metric)
    headline = next(iter(ranges))
    return ranges | {headline: ranges[headline] or value_range}


def _judged(metrics: Mapping[str, Any] | None) -> frozenset[str]:
    def is_judged(metric: Any) -> bool:
        return bool(metric.get("judge") if isinstance(metric, Mapping) else getattr(metric, "judge", False))

    return frozenset(name for name, metric in (metrics or {}).items() if is_judged(metric))


def _values(estimates: Any, precisions: Any, ns: Any, metrics: Iterable[str] | None) -> NDArray[np.float64]:
    """With the shape (reports, metrics, 3)."""

    def column(name: str, given: Any, metric: str | None, count: int | None) -> NDArray[np.float64]:
        if metric is None or (not hasattr(given, "columns") and not isinstance(given, Mapping)):
            if metric is not None and name == "estimates" and len(names) > 1:
                raise Invalid("with several metrics, estimates must be a dict with a column for each")
            return _numbers(name, given, count)
        if metric not in given:
            raise Invalid(f"{name} has no column for the metric {metric!r}")
        return _numbers(f"{name}[{metric!r}]", given[metric], count)

    names: list[str | None] = list(metrics) if metrics else [None]
    columns: list[Any] = []
    for metric in names:
        x = column("estimates", estimates, metric, len(columns[0][0]) if columns else None)
        p, n = column("precisions", precisions, metric, len(x)), column("ns", ns, metric, len(x))
        p = np.where(np.isnan(p), np.inf, p)  # pandas reads an empty cell, and None, as NaN
        if len(names) > 1:
            none = np.isnan(x) | (n == 0)
            x, p, n = np.where(none, 0.0, x), np.where(none, np.inf, p), np.where(none, 0.0, n)
        columns.append((x, p, n))
    return np.array(columns).transpose(2, 0, 1)


def _are_valid(values: NDArray[np.float64], ranges: list[Range | None]) -> NDArray[np.bool_]:
    """A report needs a score for some metric, and every score that it has must be valid."""
    by_metric = [
        are_valid(x, p, n, *(ends or (-np.inf, np.inf))) | (n == 0)
        for (x, p, n), ends in zip(values.transpose(1, 2, 0), ranges, strict=True)
    ]
    valid: NDArray[np.bool_] = np.all(by_metric, axis=0) & (values[:, :, 2] != 0).any(axis=1)
    if not valid.any():
        index = next((index for index, own in enumerate(by_metric) if not own[0]), 0)
        x, p, n = values[0, index]
        raise Invalid(f"no report is valid; in the first, {why_invalid(x, p, n, ranges[index])}")
    return valid


def _groups(groups: Any, ids: Ints) -> tuple[list[str], Ints | None, Ints | None, int]:
    """The groups' names, each report's group, each group's planned shards, and the last planned shard."""
    if groups is None:
        return [], None, None, 0
    if isinstance(groups, Mapping):
        names = list(map(str, groups))
        members = [_members(f"groups[{name!r}]", own) for name, own in groups.items()]
        shards = np.concatenate([ids[:0], *members])
        group = np.repeat(np.arange(len(names)), [len(own) for own in members])
    else:
        if isinstance(groups, str | bytes) or not isinstance(groups, Iterable):
            raise Invalid("groups must be a list with one name per report, or a dict of each group's shards")
        given = groups.tolist() if isinstance(groups, np.ndarray) else list(groups)
        if len(given) != len(ids):
            raise Invalid(f"groups has {len(given)} values, but there are {len(ids)} estimates")
        try:
            name_of = {name: str(name) for name in set(given)}
            unnamed = any(name is None or name != name for name in name_of)
        except TypeError:  # a list has no hash, and pandas' NA no truth
            unnamed = True
        if unnamed:
            raise Invalid("groups must have a name or a number for every report")
        names = sorted(set(name_of.values()))
        place = {name: index for index, name in enumerate(names)}
        index_of = {name: place[text] for name, text in name_of.items()}
        shards, group = ids, np.fromiter(map(index_of.__getitem__, given), np.int64, len(ids))

    planned, first, shard_of = np.unique(shards, return_index=True, return_inverse=True)
    if (twice := group != group[first][shard_of]).any():
        raise Invalid(f"shard {shards[twice][0]} is in more than one group")
    if not (known := np.isin(ids, planned)).all():
        raise Invalid(f"shard {ids[~known][0]} is in no group")
    group = group[first]
    return names, group[planned.searchsorted(ids)], np.bincount(group, minlength=len(names)), int(planned[-1])


def _members(name: str, shards: Any) -> Ints:
    """Shard ids, or ranges of them as in a spec."""
    if isinstance(shards, str | bytes) or not isinstance(shards, Iterable):
        raise Invalid(f"{name} must be shard ids")
    listed = shards.tolist() if isinstance(shards, np.ndarray) else list(shards)
    try:
        return (
            ids_in(msgspec.convert(listed, Ranges, strict=False), MAX_WHOLE, name)
            if any(isinstance(item, list | tuple) for item in listed)
            else _shard_ids(listed, len(listed))
        )
    except msgspec.ValidationError as error:
        raise Invalid(f"{name} must be shard ids or ranges: {error}") from None


def _numbers(name: str, values: Any, count: int | None) -> NDArray[np.float64]:
    """A column of floats. With a `count`, one number stands for that many."""
    if isinstance(values, Iterable) and not hasattr(values, "__array__") and not isinstance(values, str):
        values = list(values)
    column = floats(name, values)
    if count is not None and column.ndim == 0:
        return np.full(count, column)
    if column.ndim != 1:
        raise Invalid(f"{name} must be a flat list with one number per report, not of shape {column.shape}")
    if count is None and not len(column):
        raise Invalid(f"{name} is empty: there is nothing to pool")
    if count is not None and len(column) != count:
        raise Invalid(f"{name} has {len(column)} values, but there are {count} estimates")
    return column


def _shard_ids(shards: ArrayLike, count: int) -> NDArray[np.int64]:
    if isinstance(shards, Real) and count > 1:  # a spec's `shards` is a count, so this is an easy slip
        raise Invalid(
            f"shards must be a list with one id per report; for a count, pass total_shards={shards}"
        )
    ids = _numbers("shards", shards, count)
    wrong = ~((ids >= 0) & (ids < MAX_WHOLE) & (ids == np.floor(ids)))
    if wrong.any():
        raise Invalid(f"shards must be whole numbers from 0 up, not {ids[wrong][0]}")
    return ids.astype(np.int64)


def _worker_keys(workers: Any, count: int) -> tuple[NDArray[np.uint64], Callable[[int], str]]:
    """Each report's worker as a key, and the way back. None, NaN and "" are anonymous, with key 0."""
    if workers is None:
        return np.zeros(count, np.uint64), {0: ""}.__getitem__
    if isinstance(workers, str | bytes) or not isinstance(workers, Iterable):
        raise Invalid("workers must be a list with one id per report")
    ids = workers.tolist() if isinstance(workers, np.ndarray) else list(workers)
    if len(ids) != count:
        raise Invalid(f"workers has {len(ids)} values, but there are {count} estimates")
    try:
        keys = {
            worker: _key_of_name(str(worker)) if worker == worker else 0 for worker in set(ids) - {None, ""}
        }
    except (TypeError, UnicodeEncodeError) as error:
        raise Invalid(f"workers must be names or numbers: {error}") from None
    named = dict(zip(keys.values(), keys, strict=True))
    keys[None] = keys[""] = 0
    return np.fromiter(map(keys.__getitem__, ids), np.uint64, count), lambda key: str(named[key])


def _provenance(given: Any, count: int) -> Provenances | None:
    if given is None:
        return None
    listed = list(given) if isinstance(given, Iterable) else [None] * (count + 1)
    if len(listed) != count or not all(one is None or isinstance(one, Provenance) for one in listed):
        raise Invalid(f"provenance must be a list with a Provenance or None for each of the {count} reports")
    causes = {draw.cause for one in listed if one and one.lost for draw in one.lost}
    if unknown := sorted(map(repr, causes - set(get_args(LossCause)))):
        raise Invalid(
            f"a lost draw's cause must be one of {', '.join(get_args(LossCause))}, not {unknown[0]}"
        )
    return column_of(listed)


def _positive_whole(name: str, value: Any) -> int:
    if not (isinstance(value, Real) and not value < 1 and value <= MAX_WHOLE and float(value).is_integer()):
        raise Invalid(f"{name} must be a whole number of at least 1, not {value!r}")
    return int(float(value))


def _checked_range(value_range: Any) -> tuple[float, float] | None:
    if value_range is None:
        return None
    try:
        low, high = map(float, value_range)
    except (TypeError, ValueError, OverflowError):
        raise Invalid(f"value_range must be two numbers, (low, high), not {value_range!r}") from None
    check_value_range((low, high))
    return low, high
