"""Why a job's shards failed. The listed ones travel together, so their number and texts have a budget.

Any others wait for a place. They travel only with their slice of the job, when a replica is rebuilt.
"""

import sys
from collections.abc import Callable
from itertools import compress

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.job import Failure
from clippool.protocol.reports.tables import Table

MAX_FAILED_SHARDS = 100_000  # that are listed, and still have no report
# Whole texts may take this much, and as much again for the first use of each text. Others keep their end.
MAX_WHOLE_BYTES = 2**20
SHORT_BYTES = 120
_CUT = "…"


class Failures:
    """The failure of each shard's latest attempt. They merge in any order, apart from which texts are cut."""

    def __init__(self) -> None:
        self.by_shard: dict[int, Failure] = {}
        self._waiting: dict[int, Failure] = {}
        self._uses: dict[str, int] = {}  # of each whole text that is not short anyway
        self._first_bytes = self._repeated_bytes = 0
        self._has_failed: NDArray[np.bool_] | None = None  # by shard, once it has been full
        self._swept_edit = -1
        self._in_order: tuple[NDArray[np.int64], list[Failure]] | None = None  # `by_shard`, until it changes

    def make_room(self, coming: list[Failure], table: Table) -> list[Failure]:
        """Shards that have a report give up their places. Returns the failures that need one."""
        coming = [one for one in coming if one != self.by_shard.get(one.shard) and not table.has(one.shard)]
        if len(self.by_shard) + len(coming) > MAX_FAILED_SHARDS:
            self._sweep(table)
        return coming

    def _sweep(self, table: Table) -> None:
        if self._swept_edit != table.edit:
            if self._has_failed is None:
                self._has_failed = np.zeros(table.shards, bool)
                self._has_failed[list(self.by_shard)] = True
            self._remove((self._has_failed & table.are_complete()).nonzero()[0].tolist())
            self._swept_edit = table.edit

    def move_up(self, table: Table) -> bool:
        """Give free places to those that wait, and say whether any got one."""
        if self._waiting:
            self._sweep(table)
        if not self._waiting or not (room := MAX_FAILED_SHARDS - len(self.by_shard)):
            return False
        shards = np.fromiter(self._waiting, np.int64)
        missing = np.sort(shards[~table.are_complete()[shards]])
        for shard in missing[:room].tolist():
            self.add(self._waiting.pop(shard))
        if len(missing) <= room:
            self._waiting = {}
        return bool(len(missing))

    def waiting_in(self, shards: range) -> list[Failure]:
        return list(filter(None, map(self._waiting.get, shards))) if self._waiting else []

    def add(self, failure: Failure) -> None:
        shard = failure.shard
        if known := self.by_shard.get(shard) or self._waiting.get(shard):
            at_ms = max(failure.at_ms or 0, known.at_ms or 0)
            failure = known if _order(failure) <= _order(known) else failure
            if (failure := replace(failure, at_ms=at_ms) if at_ms else failure) == known:
                return
            if not self._waiting.pop(shard, None):
                self._remove([shard])
        if len(self.by_shard) >= MAX_FAILED_SHARDS:
            error, worker = sys.intern(_shortened(failure).error), sys.intern(failure.worker)
            self._waiting[shard] = replace(failure, error=error, worker=worker)
            return
        used_bytes = self._repeated_bytes if failure.error in self._uses else self._first_bytes
        if used_bytes >= MAX_WHOLE_BYTES:
            failure = _shortened(failure)
        self._count(failure.error, 1)
        self.by_shard[shard], self._in_order = failure, None
        if self._has_failed is not None:
            self._has_failed[shard] = True

    def drop(self, are_void: Callable[[NDArray[np.uint32]], NDArray[np.bool_]]) -> None:
        listed, waiting = (np.fromiter(some, np.uint32) for some in (self.by_shard, self._waiting))
        self._remove(listed[are_void(listed)].tolist())
        for shard in waiting[are_void(waiting)].tolist():
            del self._waiting[shard]

    def _remove(self, shards: list[int]) -> None:
        if self._has_failed is not None:
            self._has_failed[shards] = False
        for shard in shards:
            self._count(self.by_shard.pop(shard).error, -1)
            self._in_order = None

    def _count(self, text: str, change: int) -> None:
        if (size := len(text.encode())) <= SHORT_BYTES:
            return
        before = self._uses.pop(text, 0)
        if after := before + change:
            self._uses[text] = after
        if before and after:
            self._repeated_bytes += change * size
        else:
            self._first_bytes += change * size

    def _ordered(self) -> tuple[NDArray[np.int64], list[Failure]]:
        if not self._in_order:
            shards = np.sort(np.fromiter(self.by_shard, np.int64, len(self.by_shard)))
            self._in_order = shards, list(map(self.by_shard.__getitem__, shards.tolist()))
        return self._in_order

    def listed(self) -> list[Failure]:
        return self._ordered()[1][:] if self.by_shard else []

    def standing(self, table: Table) -> list[Failure]:
        """The listed ones whose shards still have no report."""
        shards, failures = self._ordered()
        return list(compress(failures, (~table.are_complete()[shards]).tobytes()))


def untimed(failure: Failure) -> Failure:
    """As teams see it."""
    return replace(failure, at_ms=UNSET) if failure.at_ms else failure


def _shortened(failure: Failure) -> Failure:
    if len(text := failure.error.encode()) <= SHORT_BYTES:
        return failure
    return replace(failure, error=_CUT + text[len(_CUT.encode()) - SHORT_BYTES :].decode(errors="ignore"))


def _order(failure: Failure) -> tuple[int, str, bool, str]:
    """A whole text beats a cut one, which may be its own end."""
    return failure.attempt, failure.worker, len(failure.error.encode()) > SHORT_BYTES, failure.error
