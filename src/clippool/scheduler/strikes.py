"""Counts each worker's failures in each job since its last score there. A worker may fail just some jobs."""

from collections import defaultdict

import numpy as np

from clippool.scheduler.columns import NO_ROWS, Array, are_first, where

STREAK = 3  # failures in a row, which point to something wider than a bad rollout


class Strikes:
    def __init__(self) -> None:
        self._keys = self._counts = NO_ROWS  # in order. A key has a worker's row, and then a job's
        self._unfit: dict[int, frozenset[int]] | None = {}

    @property
    def unfit(self) -> dict[int, frozenset[int]]:
        """By worker: the jobs in which it has a streak. It gets only trials of those."""
        if self._unfit is None:
            jobs = defaultdict[int, set[int]](set)
            for key in self._keys[self._counts >= STREAK].tolist():
                jobs[key >> 32].add(key & 0xFFFFFFFF)
            self._unfit = {worker: frozenset(own) for worker, own in jobs.items()}
        return self._unfit

    def add(self, worker: Array, job: Array) -> None:
        keys = np.concatenate([self._keys, worker << 32 | job])
        order = keys.argsort(kind="stable")
        firsts, counts = where(are_first(keys[order])), np.append(self._counts, np.ones(len(job), np.intp))
        if len(firsts):
            self._keys, self._counts = keys[order][firsts], np.add.reduceat(counts[order], firsts)
            self._unfit = None

    def have_streaks(self, worker: Array, job: Array) -> Array:
        flags: Array = np.append(self._counts, 0)[self._places(worker, job)] >= STREAK
        return flags

    def clear(self, worker: Array, job: Array) -> None:
        if len(self._keys):
            is_kept = np.ones(len(self._keys) + 1, bool)
            is_kept[self._places(worker, job)] = False
            self._keep(is_kept[:-1])

    def keep(self, workers: Array, jobs: Array) -> None:
        """Only of those that are flagged."""
        self._keep(workers[self._keys >> 32] & jobs[self._keys & 0xFFFFFFFF])

    def _places(self, worker: Array, job: Array) -> Array:
        """Or -1."""
        places = self._keys.searchsorted(keys := worker << 32 | job)
        return np.where(np.append(self._keys, -1).take(places) == keys, places, -1)

    def _keep(self, is_kept: Array) -> None:
        if not is_kept.all():
            self._keys, self._counts, self._unfit = self._keys[is_kept], self._counts[is_kept], None
