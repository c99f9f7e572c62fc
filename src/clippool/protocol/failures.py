"""Why a job's shards failed. All of a job's failures travel together, so their texts have a budget."""

from collections.abc import Callable

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.job import Failure
from clippool.protocol.tables import Table

MAX_FAILED_SHARDS = 100_000  # that still have no report
# Whole texts may take this much, and as much again for the first use of each text. Others keep their end.
MAX_WHOLE_BYTES = 2**20
SHORT_BYTES = 120
_CUT = "…"


class Failures:
    """The failure of each shard's latest attempt. They merge in any order, apart from which texts are cut."""

    def __init__(self) -> None:
        self.by_shard: dict[int, Failure] = {}
        self._uses: dict[str, int] = {}  # of each whole text that is not short anyway
        self._first_bytes = self._repeated_bytes = 0
        self._has_failed: NDArray[np.bool_] | None = None  # by shard, once it has been full
        self._swept_edit = -1

    def make_room(self, coming: list[Failure], table: Table) -> list[Failure]:
        """Shards that have a report give up their places. Returns the failures that need one."""
        coming = [one for one in coming if not table.has(one.shard)]
        if len(self.by_shard) + len(coming) > MAX_FAILED_SHARDS and self._swept_edit != table.edit:
            if self._has_failed is None:
                self._has_failed = np.zeros(table.shards, bool)
                self._has_failed[list(self.by_shard)] = True
            self._remove((self._has_failed & table.seen()).nonzero()[0].tolist())
            self._swept_edit = table.edit
        return coming

    def add(self, failure: Failure) -> None:
        if known := self.by_shard.get(failure.shard):
            if failure == known or _order(failure) <= _order(known):
                return
            self._count(known.error, -1)
        elif len(self.by_shard) >= MAX_FAILED_SHARDS:
            return
        used_bytes = self._repeated_bytes if failure.error in self._uses else self._first_bytes
        if used_bytes >= MAX_WHOLE_BYTES and len(text := failure.error.encode()) > SHORT_BYTES:
            end = text[len(_CUT.encode()) - SHORT_BYTES :].decode(errors="ignore")
            failure = replace(failure, error=_CUT + end)
        self._count(failure.error, 1)
        self.by_shard[failure.shard] = failure
        if self._has_failed is not None:
            self._has_failed[failure.shard] = True

    def drop(self, is_void: Callable[[int], bool]) -> None:
        self._remove(list(filter(is_void, self.by_shard)))

    def _remove(self, shards: list[int]) -> None:
        if self._has_failed is not None:
            self._has_failed[shards] = False
        for shard in shards:
            self._count(self.by_shard.pop(shard).error, -1)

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

    def listed(self) -> list[Failure]:
        return [self.by_shard[shard] for shard in sorted(self.by_shard)]


def _order(failure: Failure) -> tuple[int, str, bool, str]:
    """A whole text beats a cut one, which may be its own end."""
    return failure.attempt, failure.worker, len(failure.error.encode()) > SHORT_BYTES, failure.error
