"""Reports' sources by key. Rows carry only keys, and a set of reports travels with the sources that it needs.

A source is a worker's name or a `Provenance`, so two keys that differ may still be of one worker.
"""

from array import array
from collections import defaultdict
from collections.abc import Container, Generator, Iterable, Iterator, Mapping
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import Provenance, Source, extra_bytes, source_key, workers_of
from clippool.protocol.reports.bulk import BULKY_BYTES, bulk_of
from clippool.protocol.reports.many_sources import Sources, parts_of, with_room

MIN_NAMES_TO_PRUNE = 100_000
MIN_BYTES_TO_PRUNE = 64 * 2**20  # of provenance, added since the last pruning
SORTED_KEYS = 100_000  # in one step
PRUNED_NAMES, PRUNED_ROWS, ROWS_A_TABLE = 5_000, 100_000, 100  # in one step, and a table's fixed cost
_NO_RECENT: tuple[NDArray[np.uint64], dict[int, Source]] = np.zeros(1, np.uint64), {0: ""}


def distinct(numbers: NDArray[Any]) -> NDArray[Any]:
    """Like `np.unique`, but several times faster."""
    ordered = np.sort(numbers)
    return np.concatenate([ordered[:1], ordered[1:].compress(ordered[1:] != ordered[:-1])])


def distinct_in_parts(runs: list[NDArray[np.uint64]], most: int) -> Iterator[NDArray[np.uint64]]:
    """The distinct keys of these ascending runs, in order, and at `most` so many at a time."""
    parts = sum(map(len, runs)) // SORTED_KEYS + 1
    edges = np.array([(part << 64) // parts for part in range(1, parts)], np.uint64)
    for pieces in zip(*(np.split(run, run.searchsorted(edges)) for run in runs), strict=True):
        keys = distinct(np.concatenate(pieces))
        for start in range(0, len(keys), most):
            yield keys[start : start + most].copy()


def names_of(
    workers: NDArray[np.uint64], known: Mapping[int, Source], but: Container[int] = ()
) -> dict[int, Source]:
    return {key: known[key] for key in distinct(workers).tolist() if key in known and key not in but}


class Introductions:
    """Gives each name with the first slice of reports that needs it. A million at once would hold the GIL."""

    def __init__(self, known: Mapping[int, Source]) -> None:
        self._known = known
        self.given: Sources = {}

    def for_next(self, workers: NDArray[np.uint64]) -> dict[int, Source]:
        self.given = with_room(self.given)
        self.given.update(names := names_of(workers, self._known, self.given))
        return names

    def rest(self) -> dict[int, Source]:
        return {key: name for key, name in self._known.items() if key not in self.given}


class Names:
    """The sources of the reports in one reducer's open jobs."""

    def __init__(self, known: Mapping[int, Source] | None = None) -> None:
        self.by_key: Sources = {0: ""}
        self.has_extras = False  # whether any source has had `extra_bytes`
        self.bulky: dict[int, int] = {}  # by key, the `bulk_of` each source that has any
        self._provenance_keys = defaultdict[str, "array[int]"](partial(array, "Q"))  # by each of its workers
        self._hashed: set[Source] = set()
        self._prune_at, self.added_bytes = MIN_NAMES_TO_PRUNE, 0
        self._recent = _NO_RECENT
        self._renewed: set[int] | None = None  # the keys added since the pruning under way began
        self.add(known or {})

    def learn(self, sources: Iterable[Source]) -> None:
        """`add`, for sources that come without their keys."""
        if not self._hashed.issuperset(sources):
            if len(self._hashed) > MIN_NAMES_TO_PRUNE:  # a larger set takes long to grow
                self._hashed.clear()
            new = [source for source in sources if source not in self._hashed]
            self._hashed.update(new)
            self.add(dict(zip(map(source_key, new), new, strict=True)))

    def add(self, sources: Mapping[int, Source]) -> None:
        if self._renewed is not None:
            self._renewed.update(sources)
        self.by_key = with_room(self.by_key)
        if Provenance not in map(type, sources.values()):
            self.by_key.update(sources)
            return
        for key, source in sources.items():
            if key not in self.by_key:
                self.by_key[key] = source
                if isinstance(source, Provenance):
                    self.added_bytes += (size := extra_bytes(source))
                    if size > BULKY_BYTES and (bulk := bulk_of(source)):
                        self.bulky[key] = bulk
                    for worker in workers_of(source):
                        self._provenance_keys[worker].append(key)
        self.has_extras |= self.added_bytes > 0

    def get(self, key: int) -> Source | None:
        return self.by_key.get(key)

    def keys_of(self, workers: Iterable[str]) -> NDArray[np.uint64]:
        """The keys of all sources in which one of these workers ran some rollouts."""
        keys = array("Q")
        for worker in workers:
            keys.append(source_key(worker))
            keys.extend(self._provenance_keys.get(worker, ()))
        return np.frombuffer(keys.tobytes(), np.uint64)

    def of(self, keys: NDArray[np.uint64]) -> dict[int, Source]:
        """The sources of these `distinct` keys. Any other would be stored, and outlast its job's deletion."""
        recent, names = self._recent
        if keys.tobytes() == recent.tobytes():
            return names
        names = {key: self.by_key[key] for key in keys.tolist()}
        is_small = not self.has_extras or not any(map(extra_bytes, names.values()))
        if is_small and (2 * len(keys) >= len(recent) or len(keys) > 100):
            self._recent = keys, names
        return names

    @property
    def needs_pruning(self) -> bool:
        return len(self.by_key) > self._prune_at or self.added_bytes > MIN_BYTES_TO_PRUNE

    def prune(self, tables: Iterable[NDArray[np.uint64]]) -> Iterator[None]:
        """Forget the sources that no table has. It yields after each step, and reports may come meanwhile.

        `tables` gives the workers of each job that was open at the start, as they are when its turn comes.
        A row enters a table only just after its source is added, and what is added meanwhile stays.
        """
        if self._renewed is not None:
            return
        renewed = self._renewed = {0}
        self._hashed, self.added_bytes, before = set(), 0, len(self.by_key)
        try:
            unused = yield from self._unused(tables)
            dropped = defaultdict[str, "array[int]"](partial(array, "Q"))  # still in `_provenance_keys`
            for start in range(0, len(unused), PRUNED_NAMES):
                yield
                self._forget(set(unused[start : start + PRUNED_NAMES].tolist()) - renewed, dropped)
            yield from self._unlist(dropped)
        finally:
            self._renewed = None
        if len(self.by_key) < min(before / 2, MIN_NAMES_TO_PRUNE):
            self.by_key = dict(self.by_key)  # a dict does not shrink by itself
        self._prune_at = MIN_NAMES_TO_PRUNE + 2 * (before - len(unused))

    def _unused(self, tables: Iterable[NDArray[np.uint64]]) -> Generator[None, None, NDArray[np.uint64]]:
        parts = []
        for part in parts_of(self.by_key):
            parts.append(np.fromiter(part, np.uint64, len(part)))
            yield
        (known := np.concatenate(parts)).sort()
        yield
        is_used, rows = np.zeros(len(known), bool), 0
        for workers in tables:
            for start in range(0, len(workers) or 1, PRUNED_ROWS):
                keys = distinct(some := workers[start : start + PRUNED_ROWS])
                at = known.searchsorted(keys)
                is_used[at[known.take(at, mode="clip") == keys]] = True
                if (rows := rows + len(some) + ROWS_A_TABLE) >= PRUNED_ROWS:
                    rows = 0
                    yield
        return known[~is_used]

    def _forget(self, keys: set[int], dropped: Mapping[str, "array[int]"]) -> None:
        self._recent = _NO_RECENT
        for key in keys:
            if isinstance(source := self.by_key.pop(key), Provenance):
                self.bulky.pop(key, None)
                for worker in workers_of(source):
                    dropped[worker].append(key)

    def _unlist(self, dropped: dict[str, "array[int]"]) -> Iterator[None]:
        """Take forgotten keys out of `_provenance_keys`. Some may have been added again since."""
        rows = 0
        while dropped:
            worker, keys = dropped.popitem()
            if len(listed := self._provenance_keys.pop(worker)) > len(keys):
                own = np.sort(np.frombuffer(listed, np.uint64))
                gone = np.sort(np.frombuffer(keys, np.uint64))
                repeats = np.arange(len(gone)) - gone.searchsorted(gone)
                self._provenance_keys[worker].frombytes(
                    np.delete(own, own.searchsorted(gone) + repeats).tobytes()
                )
            if (rows := rows + len(listed) + ROWS_A_TABLE) >= PRUNED_ROWS:
                rows = 0
                yield
