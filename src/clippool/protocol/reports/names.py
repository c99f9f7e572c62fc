"""Reports' sources by key. Rows carry only keys, and a set of reports travels with the sources that it needs.

A source is a worker's name or a `Provenance`, so two keys that differ may still be of one worker.
"""

from array import array
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import Provenance, Source, extra_bytes, source_key, workers_of

MIN_NAMES_TO_PRUNE = 100_000
MIN_BYTES_TO_PRUNE = 64 * 2**20  # of provenance, added since the last pruning
MAX_SPARE_SHARE = 0.25


def distinct(numbers: NDArray[Any]) -> NDArray[Any]:
    """Like `np.unique`, but several times faster."""
    ordered = np.sort(numbers)
    return np.concatenate([ordered[:1], ordered[1:].compress(ordered[1:] != ordered[:-1])])


def names_of(
    workers: NDArray[np.uint64], known: Mapping[int, Source], but: Container[int] = ()
) -> dict[int, Source]:
    return {key: known[key] for key in distinct(workers).tolist() if key in known and key not in but}


def _are_among(keys: NDArray[np.uint64], ascending: NDArray[np.uint64]) -> NDArray[np.bool_]:
    found: NDArray[np.bool_] = ascending.take(ascending.searchsorted(keys), mode="clip") == keys
    return found


class Introductions:
    """Gives each name with the first slice of reports that needs it. A million at once would hold the GIL."""

    def __init__(self, known: Mapping[int, Source]) -> None:
        self._known, self.given = known, dict[int, Source]()

    def for_next(self, workers: NDArray[np.uint64]) -> dict[int, Source]:
        self.given |= (names := names_of(workers, self._known, self.given))
        return names

    def rest(self) -> dict[int, Source]:
        return {key: name for key, name in self._known.items() if key not in self.given}


class Names:
    """The sources of the reports in one reducer's open jobs."""

    def __init__(self, known: Mapping[int, Source] | None = None) -> None:
        self.by_key: dict[int, Source] = {0: ""}
        self.has_extras = False  # whether any source has had `extra_bytes`
        self._provenance_keys = defaultdict[str, "array[int]"](partial(array, "Q"))  # by each of its workers
        self._hashed: set[Source] = set()
        self._prune_at, self.added_bytes = MIN_NAMES_TO_PRUNE, 0
        self._recent: tuple[NDArray[np.uint64], dict[int, Source]] = np.zeros(1, np.uint64), {0: ""}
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
        if Provenance not in map(type, sources.values()):
            self.by_key.update(sources)
            return
        for key, source in sources.items():
            if key not in self.by_key:
                self.by_key[key] = source
                if isinstance(source, Provenance):
                    self.added_bytes += extra_bytes(source)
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
        """The sources of these `distinct` keys, and perhaps a few small others, so that jobs share a dict."""
        recent, names = self._recent
        if keys.tobytes() == recent.tobytes():
            return names
        most = len(keys) * (1 + MAX_SPARE_SHARE)
        if len(recent) <= most:
            if _are_among(keys, recent).all():
                return names
            if len(both := distinct(np.concatenate([recent, keys]))) <= most:
                keys = both
        names = {key: self.by_key[key] for key in keys.tolist()}
        is_small = not self.has_extras or not any(map(extra_bytes, names.values()))
        if is_small and (2 * len(keys) >= len(recent) or len(keys) > 100):
            self._recent = keys, names
        return names

    @property
    def needs_pruning(self) -> bool:
        return len(self.by_key) > self._prune_at or self.added_bytes > MIN_BYTES_TO_PRUNE

    def keep_only(self, workers: list[NDArray[np.uint64]]) -> None:
        """It goes through the names that stay or through those that go, whichever are fewer."""
        keys = distinct(np.concatenate([np.zeros(1, np.uint64), self._recent[0], *workers]))
        if 2 * len(keys) < len(self.by_key):
            self.by_key = {key: self.by_key[key] for key in keys.tolist()}
        else:
            known = np.sort(np.fromiter(self.by_key, np.uint64, len(self.by_key)))
            for key in known[~_are_among(known, keys)].tolist():
                del self.by_key[key]
        for worker in list(self._provenance_keys):
            own = np.frombuffer(self._provenance_keys.pop(worker), np.uint64)
            if kept := own.compress(_are_among(own, keys)).tobytes():
                self._provenance_keys[worker].frombytes(kept)
        self._hashed, self.added_bytes = set(), 0
        self._prune_at = MIN_NAMES_TO_PRUNE + 2 * len(keys)
