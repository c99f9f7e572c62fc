"""Packs single rollouts that come as columns. It is apart from the reporter because it loads numpy."""

from collections.abc import Iterable, Mapping
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.client.records import Source, each_record, padded, with_uris
from clippool.client.reporting.columns import fill, ids_in, with_ids
from clippool.client.reporting.draws import in_seconds, rollouts_provenance
from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.scores import is_score
from clippool.wire.rollouts import ABSENT, outcome_layout

MAX_WASTED_CHARS = 64


def score_columns(scores: Any) -> dict[Any, Any]:
    """A column for each metric, under None for the one unnamed metric."""
    if isinstance(scores, Mapping) or hasattr(scores, "columns"):
        return {name: scores[name] for name in getattr(scores, "columns", scores)} or {None: None}
    if not isinstance(scores, Iterable) or getattr(scores, "dtype", "O") != "O":
        return {None: scores}
    scores = list(scores)
    if not any(issubclass(kind, Mapping) for kind in set(map(type, scores))):
        return {None: scores}
    if odd := [one for one in scores if not isinstance(one, Mapping) and is_score(one)]:
        raise Invalid(f"scores must be all numbers or all dicts, and {odd[0]!r:.80} is among dicts")
    dicts = [one if isinstance(one, Mapping) else {} for one in scores]
    return {name: [one.get(name) for one in dicts] for name in set().union(*dicts)} or {None: None}


def _numbers(name: str, column: Any) -> NDArray[np.float64]:
    """What is no number becomes infinite, so that the service refuses that rollout alone."""

    def number(value: Any) -> float:
        try:
            return in_seconds(value) if is_score(value) else ABSENT
        except (TypeError, ValueError, OverflowError):
            return np.inf

    try:
        is_nullable = not isinstance(getattr(column, "dtype", np.dtype(float)), np.dtype)  # as in pandas
        array = np.asarray(column, object if is_nullable else None)
    except ValueError as error:
        raise Invalid(f"{name} must be a flat list of numbers: {error}") from None
    if array.dtype.kind == "m":
        array = np.where(np.isnat(array), ABSENT, array / np.timedelta64(1, "s"))
    elif array.dtype.kind not in "biuf":
        array = np.array(list(map(number, np.asarray(column, object).flat))).reshape(array.shape)
    mask = getattr(column, "mask", False) if isinstance(column, np.ndarray) else False
    return np.where(mask, ABSENT, array.astype(np.float64, copy=False))


def pack_rollouts(
    ids: tuple[Any, ...], rollouts: Any, scores: list[Any], seconds: Any, uris: Any, lost: Any, source: Source
) -> dict[Source, bytes]:
    """The records by source. `ids` has the arguments of `with_ids`, and `scores` each metric's column."""
    layout = np.dtype(outcome_layout(len(scores)))
    (key, shards, *more), indexes = ids, ids_in("rollouts", rollouts, limits.MAX_UNSCORED)
    rows = with_ids(layout, key, np.full(indexes.size, shards) if np.isscalar(shards) else shards, *more)
    fill(rows["rollout"], "rollouts", indexes)
    fill(rows["seconds"], "seconds", _numbers("seconds", seconds))
    rows["seconds"][np.isnan(rows["seconds"])] = ABSENT  # a data frame's gap
    for target, column in zip(rows["scores"].T, scores, strict=True):
        fill(target, "scores", _numbers("scores", column))
    if uris is None and lost is None:
        return {source: rows.tobytes()}
    by_size: dict[int, list[bytes]] = {}
    uris = _listed("uris", uris, len(rows))
    if lost is None and _are_alike(uris):
        with suppress(UnicodeError):
            records, alike = with_uris(rows.tobytes(), source, uris)
            return {alike: records}
    told = uris, _listed("lost", lost, len(rows)), rows["rollout"].tolist()
    for record, uri, draws, rollout in zip(each_record(rows.tobytes(), source), *told, strict=True):
        provenance = rollouts_provenance(source.worker, rollout, uri, draws)
        tail = padded(provenance) if provenance else b""
        by_size.setdefault(len(tail), []).append(record + tail)
    return {source._replace(provenance_bytes=size): b"".join(some) for size, some in by_size.items()}


def _are_alike(uris: list[Any]) -> bool:
    """Whether all are plain text, and so near in size that padding them to the longest wastes little."""
    if set(map(type, uris)) != {str}:
        return False
    sizes = set(map(len, uris))
    return min(sizes) > 0 and max(sizes) <= min(2 * min(sizes) + MAX_WASTED_CHARS, limits.MAX_URI_CHARS)


def _listed(name: str, column: Any, count: int) -> list[Any]:
    """With None for each gap, where a data frame has NaN or NA."""
    if column is None:
        return [None] * count
    items = [] if isinstance(column, str) or not isinstance(column, Iterable) else list(column)
    if len(items) != count:
        raise Invalid(f"{name} must be a list with one item for each of the {count:,} rollouts")
    if set(map(type, items)) <= {str, list, tuple}:
        return items
    return [
        one if type(one) is str or (is_score(one) and not (isinstance(one, float) and one != one)) else None
        for one in items
    ]
