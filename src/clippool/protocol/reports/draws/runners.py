"""The runners of all the draws that a replica holds. Jobs share them, since a fleet serves many."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import filterfalse, islice

import msgspec
import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import Runner

MIN_RUNNERS_TO_PRUNE = 50_000

_unpack = msgspec.msgpack.Decoder(Runner).decode


class Runners:
    def __init__(self) -> None:
        self.by_key: dict[int, Runner] = {}
        self._kept: dict[int, Runner] | None = None  # by the pruning that is under way
        self._last_kept = 0
        self._by_name, self._named = defaultdict[str, list[int]](list), 0  # the first so many of `by_key`

    def add(self, runners: Mapping[int, Runner]) -> None:
        """Call along with each merge of rows."""
        self.by_key.update(runners)
        if self._kept is not None:
            self._kept.update(runners)

    def unpacked(self, packed: Mapping[int, bytes]) -> dict[int, Runner]:
        """Those of a `Write` that `add` needs. Raises `ValueError` if one is malformed."""
        known = self.by_key if self._kept is None else self._kept
        return {key: _unpack(packed[key]) for key in filterfalse(known.__contains__, packed)}

    def of(self, keys: NDArray[np.uint64]) -> dict[int, Runner]:
        listed = keys.tolist()
        return dict(zip(listed, map(self.by_key.__getitem__, listed), strict=True))

    def keys_of(self, workers: Iterable[str]) -> NDArray[np.uint64]:
        """Of the runners that are among these workers, ascending."""
        for key, runner in islice(reversed(self.by_key.items()), len(self.by_key) - self._named):
            for name in {runner.name, *runner.workers}:
                self._by_name[name].append(key)
        self._named = len(self.by_key)
        return np.array(sorted({key for name in workers for key in self._by_name.get(name, ())}), np.uint64)

    def prune(self, in_use: Iterable[NDArray[np.uint64]]) -> Iterator[None]:
        """Forget the others, if there may be many. It yields after each step, and rows may come meanwhile."""
        if self._kept is not None or len(self.by_key) <= max(MIN_RUNNERS_TO_PRUNE, 2 * self._last_kept):
            return
        kept = self._kept = {}
        try:
            for keys in in_use:
                kept.update(self.of(keys))
                yield
            self.by_key, self._last_kept, self._named = kept, len(kept), 0
            self._by_name.clear()
        finally:
            self._kept = None
