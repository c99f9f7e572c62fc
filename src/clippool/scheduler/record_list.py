"""The records that await weighing. A large fleet has millions, so they lie in bins, to be taken in parts.

A job's records are in one bin, or in one for each `CHUNK` of its rollouts. A shard's are never parted.
"""

from typing import NamedTuple

import numpy as np

from clippool.scheduler.columns import NO_ROWS, Array, are_first, where

BINS, CHUNK = 1024, 16_384
MAX_UNSORTED = 16_384

RECORD = np.dtype(
    [
        ("began", np.float64),  # by its worker's clock
        ("granted_at", np.float64),
        ("score", np.float64),  # NaN if it has none
        ("job", np.int32),
        ("token", np.uint32),  # the last bits of its job's
        ("worker", np.int32),
        ("shard", np.int32),
        ("group", np.int16),
        ("bin", np.uint16),
        ("metric", np.uint8),  # its place among its job's sorted ones
        ("is_first", bool),  # of its rollout's draws
        ("is_absent", bool),  # its shard ended before it, so it has no score and lacks none
    ]
)
_RAW = np.dtype(f"V{RECORD.itemsize}")  # numpy copies these far faster than it does fields


def bin_of(job: Array, shard: Array, per_shard: Array) -> Array:
    found: Array = (job + shard * per_shard // CHUNK) % BINS
    return found


class Part(NamedTuple):
    """Flags for the bins to take, and for the jobs if not all of theirs are wanted."""

    bins: Array
    jobs: Array | None = None

    @classmethod
    def of_jobs(cls, are_wanted: Array, sizes: Array) -> "Part":
        bins, wanted = np.zeros(BINS, bool), where(are_wanted)
        for chunk in range(sizes.take(wanted).max() // CHUNK + 1):
            bins[(wanted.compress(sizes.take(wanted) >= chunk * CHUNK) + chunk) % BINS] = True
        return cls(bins, are_wanted)


class RecordList:
    def __init__(self) -> None:
        self._unsorted, self._unsorted_count = [np.zeros(0, _RAW)], 0
        self._pieces: dict[int, list[Array]] = {}  # by bin
        self._sizes = self._by_worker = NO_ROWS
        self._next = 0

    def __len__(self) -> int:
        return int(self._sizes.sum())

    def workers(self) -> Array:
        """Those that some record names."""
        return where(self._by_worker > 0)

    def add(self, records: Array) -> None:
        self._count(records, 1)
        self._put(records.view(_RAW))

    def next_part(self, most: int) -> tuple[Part, bool]:
        """The next bins, with about so many records. Also returns whether that ends a pass over them all."""
        first, bins = self._next * (len(self) > most), np.zeros(BINS, bool)
        end = first + max(int(self._sizes[first:].cumsum().searchsorted(most, "right")), 1)
        end = BINS if end >= len(self._sizes) else end
        bins[first:end], self._next = True, end % BINS
        return Part(bins), end == BINS

    def take(self, part: Part) -> Array:
        pieces, self._unsorted, self._unsorted_count = self._unsorted, [np.zeros(0, _RAW)], 0
        for at in self._pieces.keys() & where(part.bins).tolist() if self._pieces else ():
            pieces += self._pieces.pop(at)
        records = (raw := np.concatenate(pieces)).view(RECORD)
        if part.jobs is None:
            is_taken = part.bins.take(records["bin"])
        else:
            is_taken = part.jobs.take(records["job"], mode="clip")
        self._put(raw.compress(~is_taken))
        self._count(taken := raw.compress(is_taken).view(RECORD), -1)
        return taken

    def _count(self, records: Array, sign: int) -> None:
        self._by_worker = _counted(self._by_worker, records["worker"], sign)
        self._sizes = _counted(self._sizes, records["bin"], sign)

    def _put(self, raw: Array) -> None:
        self._unsorted.append(raw)
        self._unsorted_count += len(raw)
        if self._unsorted_count > MAX_UNSORTED:
            raw, self._unsorted, self._unsorted_count = np.concatenate(self._unsorted), [np.zeros(0, _RAW)], 0
            raw = raw.take(raw.view(RECORD)["bin"].argsort(kind="stable"))
            firsts = where(are_first(bins := raw.view(RECORD)["bin"])).tolist()
            for at, first, end in zip(bins[firsts].tolist(), firsts, [*firsts[1:], len(raw)], strict=True):
                self._pieces.setdefault(at, []).append(raw[first:end].copy())


def _counted(counts: Array, places: Array, sign: int) -> Array:
    """They grow as they must."""
    changed = sign * np.bincount(places, minlength=len(counts))
    changed[: len(counts)] += counts
    return changed
