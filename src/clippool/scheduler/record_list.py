"""The records that await weighing. A large fleet has millions, and a job that ends needs only its own."""

import numpy as np

from clippool.scheduler.columns import Array, where

FEW_JOBS = 8

RECORD = np.dtype(
    [
        ("began", np.float64),  # by its worker's clock
        ("granted_at", np.float64),
        ("score", np.float64),  # NaN if it has none
        ("job", np.int32),
        ("token", np.uint32),  # the last bits of its job's, or 0 once it is weighed
        ("worker", np.int32),
        ("shard", np.int32),
        ("group", np.int16),
        ("metric", np.uint8),  # its place among its job's sorted ones
        ("is_first", bool),  # of its rollout's draws
        ("is_absent", bool),  # its shard ended before it, so it has no score and lacks none
    ]
)


class RecordList:
    def __init__(self) -> None:
        self.replace(np.zeros(0, RECORD))

    def __len__(self) -> int:
        return self._count

    def replace(self, records: Array) -> None:
        self._rows, self._jobs, self._count = records, records["job"].copy(), len(records)

    def add(self, records: Array) -> None:
        first, end = self._count, self._count + len(records)
        if end > len(self._rows):
            rows, jobs = np.empty(2 * end, RECORD), np.empty(2 * end, np.int32)
            _raw(rows)[:first], jobs[:first] = _raw(self._rows)[:first], self._jobs[:first]
            self._rows, self._jobs = rows, jobs
        _raw(self._rows)[first:end], self._jobs[first:end], self._count = _raw(records), records["job"], end

    def all(self) -> Array:
        return self._rows[: self._count]

    def take(self, are_wanted: Array) -> Array:
        """Those of the flagged jobs, which are then marked as weighed."""
        jobs, wanted = self._jobs[: self._count], where(are_wanted).tolist()
        if 0 < len(wanted) <= FEW_JOBS:
            at = where(np.logical_or.reduce([jobs == job for job in wanted]))
        else:
            at = where(are_wanted.take(jobs, mode="clip"))
        taken = self._rows.take(at)
        self._rows["token"][at] = 0
        return taken


def _raw(records: Array) -> Array:
    """numpy copies these far faster than it does fields."""
    return records.view(f"V{RECORD.itemsize}")
