"""The runners of jobs that are read together. They share a fleet, so each is looked at only once."""

from collections.abc import Iterable, Mapping
from itertools import filterfalse

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import Runner


class RunnerIndex(dict[int, Runner]):
    """By key. Change it only with `add`."""

    def __init__(self) -> None:
        self.versions = frozenset[str]()
        self._shard_keys, self._by_name = np.zeros(0, np.uint64), dict[str, list[int]]()

    @classmethod
    def of(cls, runners: Mapping[int, Runner]) -> "RunnerIndex":
        if isinstance(runners, cls):
            return runners
        (index := cls()).add(runners)
        return index

    def add(self, runners: Mapping[int, Runner]) -> None:
        new = {key: runners[key] for key in filterfalse(self.__contains__, runners)}
        self.update(new)
        self.versions = self.versions.union(one.version for one in new.values())
        for key, one in new.items():
            self._by_name.setdefault(one.name, []).append(key)
        if keys := [key for key, one in new.items() if one.runs_shards]:
            self._shard_keys = np.sort(np.append(self._shard_keys, np.array(keys, np.uint64)))

    def run_shards(self, keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Whether each has a shard function."""
        if not len(own := self._shard_keys):
            return np.zeros(len(keys), bool)
        found: NDArray[np.bool_] = own.take(own.searchsorted(keys), mode="clip") == keys
        return found

    def named(self, workers: Iterable[str]) -> dict[int, Runner]:
        return {key: self[key] for name in workers for key in self._by_name.get(name, ())}
