"""Packs reports that come as arrays. It is apart from the reporter because it loads numpy."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from clippool.model import limits
from clippool.model.arrays import floats
from clippool.model.errors import Invalid
from clippool.model.rows import REPORT, Rows, report_dtype


def _floats(name: str, values: ArrayLike | None, none_is: float = np.nan) -> NDArray[np.float64]:
    return floats(name, values, none_is, "biufOSU")


def ids_in(name: str, values: ArrayLike, most: int) -> NDArray[Any]:
    if type(values) is int and 0 <= values <= most:
        return np.array(values, np.float64)
    array = _floats(name, values)
    are_ids = (array >= 0) & (array <= most) & (array == np.floor(array))
    if np.count_nonzero(are_ids) < array.size:
        at = int(are_ids.argmin())
        raise Invalid(f"{name} must be integers from 0 to {most:,}, but number {at} is {array.flat[at]:g}")
    return array


def pack_columns(
    key: int,
    shards: ArrayLike,
    estimates: ArrayLike,
    precisions: ArrayLike | None,
    ns: ArrayLike,
    attempts: ArrayLike,
    unscored: ArrayLike,
    generation: ArrayLike,
    least_attempts: Mapping[tuple[int, int], int],
) -> bytes:
    rows = with_ids(report_dtype(1), key, shards, attempts, generation, least_attempts)
    values = rows["values"][:, 0]
    fill(values[:, 0], "estimates", _floats("estimates", estimates))
    fill(values[:, 1], "precisions", _floats("precisions", precisions, none_is=np.inf))
    fill(values[:, 2], "ns", _floats("ns", ns))
    fill(rows["unscored"], "unscored", ids_in("unscored", unscored, limits.MAX_UNSCORED))
    return rows.tobytes()


def with_ids(
    layout: np.dtype[np.void],
    key: int,
    shards: ArrayLike,
    attempts: ArrayLike,
    generation: ArrayLike,
    least_attempts: Mapping[tuple[int, int], int],
) -> Rows:
    """A row for each of `shards`, with the fields that reports and single rollouts share."""
    ids = ids_in("shards", shards, limits.MAX_SHARDS - 1)
    if np.asarray(shards).dtype == bool:  # it would pass for shards 0 and 1
        raise Invalid("shards must be ids, not a mask: use np.flatnonzero(mask)")
    if ids.ndim != 1:
        raise Invalid(f"shards must be a flat list, not of shape {ids.shape}")
    rows = np.zeros(len(ids), layout)
    rows["job"], rows["shard"] = key, ids
    fill(rows["attempt"], "attempts", ids_in("attempts", attempts, limits.MAX_ATTEMPT))
    fill(rows["generation"], "generation", ids_in("generation", generation, limits.MAX_GENERATION))
    if least_attempts:
        least = [least_attempts.get((key, shard), 0) for shard in rows["shard"].tolist()]
        rows["attempt"] = np.maximum(rows["attempt"], least)
    return rows


def fill(target: NDArray[Any], name: str, column: NDArray[Any]) -> None:
    if column.shape not in ((), target.shape):
        raise Invalid(f"{name} has shape {column.shape}, but there are {len(target)} shards")
    target[:] = column


def bytes_of_rows(rows: Rows) -> bytes:
    if not isinstance(rows, np.ndarray) or rows.dtype != REPORT:
        raise Invalid("rows must be an array of clippool.model.rows.REPORT, or its bytes")
    return _unmasked("rows", rows)


def bytes_of_records(records: Rows, metrics: int) -> bytes:
    if not isinstance(records, np.ndarray) or records.dtype != report_dtype(metrics):
        raise Invalid(
            f"records must be an array of clippool.model.rows.report_dtype({metrics}), or its bytes"
        )
    return _unmasked("records", records)


def _unmasked(name: str, rows: Rows) -> bytes:
    if any(np.asarray(getattr(rows, "mask", False)).tobytes()):
        raise Invalid(f"{name} has masked values: leave those reports out")
    return rows.tobytes()
