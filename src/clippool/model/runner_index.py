"""The runners of jobs that were read together. They share a fleet, so each fact is worked out only once."""

from collections.abc import Iterable, Mapping
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import Runner


class RunnerIndex(dict[int, Runner]):
    """By key. Change it only with `add`."""

    @classmethod
    def of(cls, runners: Mapping[int, Runner]) -> "RunnerIndex":
        return runners if isinstance(runners, cls) else cls(runners)

    def add(self, runners: Mapping[int, Runner]) -> None:
        count = len(self)
        self.update(runners)
        if len(self) > count:
            vars(self).clear()

    @cached_property
    def versions(self) -> frozenset[str]:
        return frozenset(one.version for one in self.values())

    @cached_property
    def _shard_keys(self) -> NDArray[np.uint64]:
        return np.sort(np.array([key for key, one in self.items() if one.runs_shards], np.uint64))

    @cached_property
    def _by_name(self) -> dict[str, list[int]]:
        keys: dict[str, list[int]] = {}
        for key, one in self.items():
            keys.setdefault(one.name, []).append(key)
        return keys

    def run_shards(self, keys: NDArray[np.uint64]) -> NDArray[np.bool_]:
        """Whether each has a shard function."""
        if not len(own := self._shard_keys):
            return np.zeros(len(keys), bool)
        found: NDArray[np.bool_] = own.take(own.searchsorted(keys), mode="clip") == keys
        return found

    def named(self, workers: Iterable[str]) -> dict[int, Runner]:
        return {key: self[key] for name in workers for key in self._by_name.get(name, ())}
