"""The reports that a job takes over from its `from_job`. They are copied once, a slice at a time."""

import io

import numpy as np

from clippool.model.spec import Spec
from clippool.model.takeover import are_taken_over
from clippool.protocol import values
from clippool.protocol.names import Names
from clippool.protocol.state import column_ranges
from clippool.protocol.tables import reports_of
from clippool.protocol.values import Reports


def taken_over(spec: Spec, counted: Reports, late: Reports) -> Reports:
    """For each shard its counted report, or else its late one, unless `spec` rules that out."""
    if not (arrays := [one.array for one in (counted, late) if one.rows]):
        return Reports()
    shards, workers = (np.concatenate([array[name] for array in arrays]) for name in ("shard", "worker"))
    places = are_taken_over(spec, shards, workers).nonzero()[0]
    places = places.take(np.unique(shards.take(places), return_index=True)[1])
    first, last, dtype = arrays[0], arrays[-1], arrays[0].dtype
    packed = io.BytesIO(bytes(len(places) * dtype.itemsize))  # `getvalue` will not copy it
    for start in range(0, len(places), step := max(values.SLICE_BYTES // dtype.itemsize, 1)):
        some = places[start : start + step]
        rows, is_late = first.take(some, mode="clip"), some >= len(first)
        rows[is_late] = last.take(some[is_late] - len(first))
        rows["generation"] = 0
        for column, value_range in enumerate(column_ranges(spec)):
            estimate, _, n = rows["values"][:, column].T
            if value_range:
                rows = rows.compress(((estimate >= value_range[0]) & (estimate <= value_range[1])) | (n == 0))
        packed.write(rows.tobytes())
    packed.truncate()
    return reports_of(np.frombuffer(packed.getvalue(), dtype), Names(counted.names | late.names))
