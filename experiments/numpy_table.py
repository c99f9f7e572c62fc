"""The per-report loops in numpy, timed beside the C module that replaced them.

python experiments/numpy_table.py
"""

import timeit
from collections.abc import Sequence

import numpy as np
from clippool.reducer.table import CONFLICTING, ROW
from numpy.typing import NDArray

from clippool.model.rows import REPORT, Rows, are_valid
from clippool.model.spec import Spec
from clippool.reducer import table

_ATTEMPT = CONFLICTING - 1
SPEC = Spec(shards=2000, deadline_s=1)
LIMITS = table.limits_of(SPEC)


def split_by_job(batches: Sequence[bytes], workers: Sequence[int]) -> dict[int, bytes]:
    """Regroup workers' packed reports into a run of `ROW` for each job, keeping their order."""
    reports = np.frombuffer(b"".join(batches), REPORT)
    rows = np.empty(len(reports), ROW)
    for field in ("shard", "attempt", "estimate", "precision", "n"):
        rows[field] = reports[field]
    rows["worker"] = np.array(workers, np.uint64).repeat([len(batch) // REPORT.itemsize for batch in batches])
    order = reports["job"].argsort(kind="stable")
    keys, starts = np.unique(reports["job"][order], return_index=True)
    runs = np.split(rows[order], starts[1:])
    return {key: run.tobytes() for key, run in zip(keys.tolist(), runs, strict=False)}


def keep_valid(run: bytes, spec: Spec) -> bytes:
    """The reports of a run that are valid for the job."""
    rows = np.frombuffer(run, ROW)
    valid = are_valid(rows["estimate"], rows["precision"], rows["n"], *spec.value_range or (-np.inf, np.inf))
    valid &= (rows["shard"] < spec.shards) & (rows["attempt"] < CONFLICTING)
    return run if valid.all() else rows[valid].tobytes()


def keep_in_c(run: bytes, _spec: Spec) -> bytes:
    return table.squeeze(table.keep_valid(run, LIMITS))


class NumpyTable:
    def __init__(self, shards: int) -> None:
        self._rows = np.zeros(shards, ROW)
        self._stamps = np.zeros(shards, np.uint64)  # 0: no report yet
        self.count = 0

    def add(self, run: bytes, stamp: int) -> int:
        """Merge a run of valid reports, and return how many shards are new."""
        rows = np.frombuffer(run, ROW)
        return self._merge(rows, np.arange(stamp, stamp + len(rows), dtype=np.uint64))

    def _merge(self, rows: Rows, stamps: NDArray[np.uint64]) -> int:
        shards, first = np.unique(rows["shard"], return_index=True)
        fresh = first[self._stamps[shards] == 0]
        self._rows[rows["shard"][fresh]], self._stamps[rows["shard"][fresh]] = rows[fresh], stamps[fresh]
        rest = np.ones(len(rows), bool)
        rest[fresh] = False
        for new, stamp in zip(rows[rest].tolist(), stamps[rest].tolist(), strict=True):
            shard = new[0]
            old = self._rows[shard].item()
            flag = CONFLICTING if old[2:5] != new[2:5] else (old[1] | new[1]) & CONFLICTING
            attempt, stamp, values = min(
                (old[1] & _ATTEMPT, int(self._stamps[shard]), old[2:]), (new[1] & _ATTEMPT, stamp, new[2:])
            )
            self._rows[shard], self._stamps[shard] = (shard, attempt | flag, *values), stamp
        self.count += len(fresh)
        return len(fresh)


def save(batch, split, keep, new_table):
    """Seconds to take one batch into its jobs' tables, at best."""
    times = []
    for _ in range(20):
        tables = {job: new_table(SPEC.shards) for job in range(200)}
        started = timeit.default_timer()
        for job, run in split([batch], [1]).items():
            tables[job].add(keep(run, SPEC), 1)
        times.append(timeit.default_timer() - started)
    return min(times)


if __name__ == "__main__":
    rng = np.random.default_rng(1)
    for count, jobs in ((30, 1), (100, 200), (60_000, 200)):
        reports = np.ones(count, REPORT)
        reports["job"], reports["shard"] = rng.integers(jobs, size=count), np.arange(count) % SPEC.shards
        slow = save(reports.tobytes(), split_by_job, keep_valid, NumpyTable)
        fast = save(reports.tobytes(), table.split_by_job, keep_in_c, table.Table)
        print(f"{count} reports of {jobs} jobs: numpy {slow * 1e6:,.0f} us, C {fast * 1e6:,.0f} us")
