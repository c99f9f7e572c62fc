"""The workers that an operator has drained.

Such a worker is taken to offer no slots, as one that has had a SIGTERM does. So it is granted nothing, its
spare grants are recalled, and what it has begun goes on.
"""

import numpy as np

from clippool.scheduler.columns import Array, where
from clippool.scheduler.tables import WorkerTable


class Drains:
    def __init__(self, workers: WorkerTable) -> None:
        self.names, self._workers, self._keys = frozenset[str](), workers, np.zeros(0, np.uint64)

    def among(self, rows: Array) -> Array:
        return np.isin(self._workers.key.take(rows), self._keys)

    def set_names(self, names: frozenset[str]) -> None:
        self.names, self._keys = names, self._keys[:0]
        self.enforce(own := where(self._workers.kind), own)

    def enforce(self, heard: Array, greeted: Array) -> None:
        """These workers have just offered slots, and some of them have just said who they are."""
        workers = self._workers
        if named := [row for row in greeted.tolist() if workers.info[row].name in self.names]:
            self._keys = np.union1d(self._keys[np.isin(self._keys, workers.key)], workers.key[named])
        drained = heard.compress(self.among(heard))
        workers.slots[drained] = workers.target[drained] = 0
