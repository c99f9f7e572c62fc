"""The reports that a job takes over from its `from_job`. They are copied once, a slice at a time."""

import hashlib
import io
from collections import ChainMap
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import workers_of
from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.model.takeover import are_taken_over
from clippool.protocol.consensus.state import column_ranges
from clippool.protocol.reports import values
from clippool.protocol.reports.duplicates import Outdated, differ
from clippool.protocol.reports.names import Introductions
from clippool.protocol.reports.packing import pack_slice
from clippool.protocol.reports.values import NO_REPORTS, Reports


class TakenOver(NamedTuple):
    """The reports are in `reports`, or else in `packed`."""

    reports: Reports = Reports()
    packed: Sequence[bytes] = ()
    digest: bytes = NO_REPORTS
    shards: int = 0
    workers: frozenset[str] = frozenset()


def taken_over(spec: Spec, counted: Reports, late: Reports, outdated: Outdated | None = None) -> TakenOver:
    """For each shard its counted report, or else its best late one, of those that `spec` allows.

    `late` is `ranked`. A shard whose allowed late reports differ is flagged, as in an open job.
    """
    if not (arrays := [one.array for one in (counted, late) if one.rows]):
        return TakenOver()
    shards = np.concatenate([array["shard"] for array in arrays])
    allowed = np.concatenate([_are_allowed(spec, one) for one in (counted, late) if one.rows]).nonzero()[0]
    first, last, dtype = arrays[0], arrays[-1], arrays[0].dtype
    late_from = len(shards) - len(late.array)
    best_first = allowed
    if late.rows and outdated and outdated.generations:
        is_last = np.append(
            np.zeros(late_from, bool), outdated.knowing(late.names.get).are_older(late.array)
        ).take(allowed)
        best_first = np.append(allowed[~is_last], allowed[is_last])
    places = best_first.take(np.unique(shards.take(best_first), return_index=True)[1])
    disputed = _disputed(late.array, allowed[allowed >= late_from] - late_from)
    names, metrics = Introductions(ChainMap(counted.names, late.names, {0: ""})), dtype["values"].shape[0]
    row_bytes = (counted.size_bytes + late.size_bytes) // len(shards)
    step, digest, packed = max(values.SLICE_BYTES // row_bytes, 1), hashlib.sha256(), []
    is_packed = len(places) > step
    plain = io.BytesIO(bytes(0 if is_packed else len(places) * dtype.itemsize))  # `getvalue` will not copy it
    for start in range(0, len(places), step):
        some = places[start : start + step]
        rows, is_late = first.take(some, mode="clip"), some >= late_from
        rows[is_late] = last.take(some[is_late] - late_from)
        rows["generation"] = 0
        rows["attempt"][is_late & np.isin(rows["shard"], disputed)] |= values.CONFLICTING
        digest.update(part := rows.tobytes())
        named = names.for_next(rows["worker"])
        if is_packed:
            packed.append(pack_slice(Reports(part, named, metrics)))
        else:
            plain.write(part)
    reports = Reports() if is_packed else Reports(plain.getvalue(), names.given, metrics)
    workers = frozenset(name for source in names.given.values() for name in workers_of(source))
    return TakenOver(reports, packed, digest.digest(), len(places), workers)


def _are_allowed(spec: Spec, reports: Reports) -> NDArray[np.bool_]:
    rows = reports.array
    allowed = are_taken_over(spec, rows["shard"], rows["worker"], reports.names)
    for column, value_range in enumerate(column_ranges(spec)):
        estimate, _, n = rows["values"][:, column].T
        if value_range:
            allowed &= ((estimate >= value_range[0]) & (estimate <= value_range[1])) | (n == 0)
    return allowed


def _disputed(late: Rows, places: NDArray[np.intp]) -> NDArray[np.uint32]:
    """The shards for which the rows at these places differ."""
    shards = late["shard"].take(places)
    pairs = (shards[1:] == shards[:-1]).nonzero()[0]
    differs = differ(late.take(places[pairs]), late.take(places[pairs + 1]))
    disputed: NDArray[np.uint32] = shards.take(pairs).compress(differs)
    return disputed
