"""Workers' names by key. Rows carry only keys, and a set of reports travels with the names that it needs."""

from collections.abc import Container, Iterable, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.spec import key_of

SLICED_NAMES_FORMAT = 7  # an earlier release takes all of a job's names from the first of its messages
MIN_NAMES_TO_PRUNE = 100_000
MAX_SPARE_SHARE = 0.25


def distinct(numbers: NDArray[Any]) -> NDArray[Any]:
    """Like `np.unique`, but several times faster."""
    ordered = np.sort(numbers)
    return np.concatenate([ordered[:1], ordered[1:].compress(ordered[1:] != ordered[:-1])])


def worker_key(name: str) -> int:
    return key_of(name) if name else 0


def names_of(
    workers: NDArray[np.uint64], known: Mapping[int, str], but: Container[int] = ()
) -> dict[int, str]:
    return {key: known[key] for key in distinct(workers).tolist() if key in known and key not in but}


class Introductions:
    """Gives each name with the first slice of reports that needs it. A million at once would hold the GIL."""

    def __init__(self, known: Mapping[int, str]) -> None:
        self._known, self.given = known, dict[int, str]()

    def for_next(self, workers: NDArray[np.uint64]) -> dict[int, str]:
        self.given |= (names := names_of(workers, self._known, self.given))
        return names

    def rest(self) -> dict[int, str]:
        return {key: name for key, name in self._known.items() if key not in self.given}


class Names:
    def __init__(self, known: Mapping[int, str] | None = None) -> None:
        self.by_key = {0: "", **(known or {})}
        self._hashed: set[str] = set()
        self._prune_at = MIN_NAMES_TO_PRUNE
        self._recent: tuple[NDArray[np.uint64], dict[int, str]] = np.zeros(1, np.uint64), {0: ""}

    def learn(self, names: Iterable[str]) -> None:
        if not self._hashed.issuperset(names):
            if len(self._hashed) > MIN_NAMES_TO_PRUNE:  # a larger set takes long to grow
                self._hashed.clear()
            self._hashed.update(names)
            self.by_key.update(zip(map(key_of, names), names, strict=True))

    def of(self, keys: NDArray[np.uint64]) -> dict[int, str]:
        """The names of these `distinct` workers, and perhaps a few more, so that jobs can share a dict."""
        recent, names = self._recent
        if keys.tobytes() == recent.tobytes():
            return names
        most = len(keys) * (1 + MAX_SPARE_SHARE)
        if len(recent) <= most:
            if (recent.take(recent.searchsorted(keys), mode="clip") == keys).all():
                return names
            if len(both := distinct(np.concatenate([recent, keys]))) <= most:
                keys = both
        names = {key: self.by_key[key] for key in keys.tolist()}
        if 2 * len(keys) >= len(recent) or len(keys) > 100:
            self._recent = keys, names
        return names

    @property
    def needs_pruning(self) -> bool:
        return len(self.by_key) > self._prune_at

    def keep_only(self, workers: list[NDArray[np.uint64]]) -> None:
        """It goes through the names that stay or through those that go, whichever are fewer."""
        keys = distinct(np.concatenate([np.zeros(1, np.uint64), self._recent[0], *workers]))
        if 2 * len(keys) < len(self.by_key):
            self.by_key = {key: self.by_key[key] for key in keys.tolist()}
        else:
            known = np.sort(np.fromiter(self.by_key, np.uint64, len(self.by_key)))
            for key in known[keys.take(keys.searchsorted(known), mode="clip") != known].tolist():
                del self.by_key[key]
        self._hashed = set()
        self._prune_at = MIN_NAMES_TO_PRUNE + 2 * len(keys)
