"""The reports that a job takes over from its `from_job`. They are copied once, a slice at a time."""

import io

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import Rows
from clippool.model.spec import Spec
from clippool.model.takeover import are_taken_over
from clippool.protocol import values
from clippool.protocol.names import Names
from clippool.protocol.rivals import differ
from clippool.protocol.state import column_ranges
from clippool.protocol.tables import reports_of
from clippool.protocol.values import Reports


def taken_over(spec: Spec, counted: Reports, late: Reports) -> Reports:
    """For each shard its counted report, or else its best late one, of those that `spec` allows.

    `late` is `ranked`. A shard whose allowed late reports differ is flagged, as in an open job.
    """
    if not (arrays := [one.array for one in (counted, late) if one.rows]):
        return Reports()
    shards = np.concatenate([array["shard"] for array in arrays])
    allowed = np.concatenate([_are_allowed(spec, array) for array in arrays]).nonzero()[0]
    places = allowed.take(np.unique(shards.take(allowed), return_index=True)[1])
    first, last, dtype = arrays[0], arrays[-1], arrays[0].dtype
    late_from = len(shards) - len(late.array)
    disputed = _disputed(late.array, allowed[allowed >= late_from] - late_from)
    packed = io.BytesIO(bytes(len(places) * dtype.itemsize))  # `getvalue` will not copy it
    for start in range(0, len(places), step := max(values.SLICE_BYTES // dtype.itemsize, 1)):
        some = places[start : start + step]
        rows, is_late = first.take(some, mode="clip"), some >= late_from
        rows[is_late] = last.take(some[is_late] - late_from)
        rows["generation"] = 0
        rows["attempt"][is_late & np.isin(rows["shard"], disputed)] |= values.CONFLICTING
        packed.write(rows.tobytes())
    return reports_of(np.frombuffer(packed.getvalue(), dtype), Names(counted.names | late.names))


def _are_allowed(spec: Spec, rows: Rows) -> NDArray[np.bool_]:
    allowed = are_taken_over(spec, rows["shard"], rows["worker"])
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
