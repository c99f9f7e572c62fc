"""A replica's intake of one frame, in numpy alone, beside the native copy that replaced it (journal/183).

python experiments/numpy_intake.py

numpy needs about forty calls for a frame, so a thin one costs as much as a thick one.
"""

import time

import numpy as np

from clippool.model.rows import report_dtype
from clippool.protocol.reports.tables import Tables

JOBS, SHARDS = 2000, 2000


def in_numpy(tables, packed_rows, workers, stamp):
    """Only the path on which every row fits an empty cell."""
    rows, jobs = np.frombuffer(packed_rows, report_dtype(1)), len(tables.keys)
    gates = tables._gates[:jobs].take(tables._keys[:jobs].searchsorted(rows["job"]), mode="clip")
    places, estimates = gates["base"] + rows["shard"], rows["values"][:, 0, 0]
    fits = (gates["key"] == rows["job"]) & (rows["shard"] < gates["shards"]) & (gates["kind"] == 0)
    fits &= (rows["generation"] <= gates["generation"]) & (gates["open_from"] <= 1)
    fits &= (estimates >= gates["range"][:, 0, 0]) & (estimates <= gates["range"][:, 0, 1])
    words = np.empty((len(rows), 8), np.uint64)
    words[:, :-1], words[:, -1] = np.frombuffer(packed_rows, np.uint64).reshape(-1, 7), stamp
    words[:, 0], ordered = np.frombuffer(workers, np.uint64), np.sort(places)
    if not fits.all() or tables._seen.array.take(places).any() or (ordered[1:] == ordered[:-1]).any():
        raise ValueError("this frame needs the slow path")
    tables.edits[gates["handle"]], tables.changed_at[gates["handle"]] = 1, 0
    tables._seen.array[places], tables._cells.array[places] = True, words.view("V64")[:, 0]
    tables.count += np.bincount(gates["handle"], minlength=len(tables.count))


def native(tables, packed_rows, workers, stamp):
    if tables.place(packed_rows, workers, stamp, (0, 0, 1), 0)[0]:
        raise ValueError("this frame needs the slow path")


def microseconds(take, size):
    rng, tables = np.random.default_rng(1), Tables(1)
    keys = rng.integers(1, 2**63, JOBS).astype(np.uint64)
    for key in keys.tolist():
        tables.open(key, SHARDS, 0, [(0, 1)], 0, 0).open_from(1)
    tables._cells.array.view(np.uint8)[: JOBS * SHARDS * 64] = 0  # so that first touches are not timed
    cells, took_s = rng.permutation(JOBS * SHARDS)[: 500 * size].reshape(500, size), []
    for some in cells:
        rows = np.zeros(size, report_dtype(1))
        rows["job"], rows["shard"], rows["values"] = keys[some // SHARDS], some % SHARDS, (0.5, 80, 20)
        frame, started = (rows.tobytes(), bytes(8 * size), 1), time.perf_counter()
        take(tables, *frame)
        took_s.append(time.perf_counter() - started)
    return np.median(took_s) * 1e6


if __name__ == "__main__":
    for size in 1, 20, 200, 2000:
        print(
            f"{size:5} rows",
            *(f"{take.__name__} {microseconds(take, size):6.1f} us" for take in (in_numpy, native)),
        )
