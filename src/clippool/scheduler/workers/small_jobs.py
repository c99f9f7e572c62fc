"""Finds the slow workers that no one job can, since the longest of a few draws is no surprise.

It runs the log-rank test of `jobs/lengths.py` on the latest small jobs together. Jobs may differ in length
and in spread, so a draw is still ranked within its own job and group. Past that group's longest finished
draw, ranks say nothing more. There the hazard is that of all the draws, each over its group's geometric mean.
"""

import math

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.scheduler.jobs.lengths import KEPT_WAVES, Floats, Hazards, compare
from clippool.scheduler.messages import SLOW_EVIDENCE, Paces

MIN_KEPT, MAX_KEPT = 512, 8_192  # draws
MAX_HAZARD = 7.5  # of one draw, which then counts for as much as a shard can
TAIL_INDEX = (
    2  # past every finished draw, the chance of lasting for t is taken to fall only as t to this power
)
REVIEW_S_PER_DRAW = 2e-4
# A finding lasts so many times the worker's longest draw. Small jobs may end too soon to give it trials.
LASTS = 50
_COLUMNS, _TIMING_BYTES = 6, 24


class _SharedTail(Hazards):
    def __init__(
        self, seconds: Floats, group: NDArray[np.int64], is_finished: NDArray[np.bool_], groups: int
    ) -> None:
        super().__init__(seconds, group, is_finished, groups)

        def geometric_means(counts: NDArray[np.bool_]) -> Floats:
            sums = np.bincount(group, np.log(seconds) * counts, groups)
            return np.exp(sums / np.maximum(np.bincount(group, counts, groups), 1))

        self._scale = geometric_means(is_finished | (seconds > geometric_means(is_finished)[group]))
        longest = np.zeros(groups)
        np.maximum.at(longest, group, seconds * is_finished)
        known, self._farthest = longest[group] > 0, (longest / self._scale).max() or math.inf
        self._pooled = Hazards((seconds / self._scale[group])[known], 0 * group[known], is_finished[known], 1)
        just_past = np.where(longest > 0, longest * (1 + 1e-6), 1)
        self._from = self._pooled_at(just_past, np.arange(groups))
        # Several draws that are all past the longest suggest a slow outcome, which other jobs may not have.
        outlasting = np.bincount(group, seconds > longest[group], groups)
        self._weight = (longest > 0) / np.maximum(outlasting, 1)

    def _pooled_at(self, seconds: Floats, group: NDArray[np.int64]) -> Floats:
        scaled = seconds / self._scale[group]
        beyond = TAIL_INDEX * np.log(np.maximum(scaled / self._farthest, 1))
        hazards: Floats = self._pooled.at(scaled, 0 * group, math.inf) + beyond
        return hazards

    def at(self, seconds: Floats, group: NDArray[np.int64], most: float = MAX_HAZARD) -> Floats:
        tail = np.maximum(self._pooled_at(seconds, group) - self._from[group], 0) * self._weight[group]
        hazards: Floats = np.minimum(super().at(seconds, group, most) + tail, most)
        return hazards


class SmallJobs:
    def __init__(self) -> None:
        self._jobs: dict[str, Paces] = {}  # the longest unheard first
        self._draws, self._kept = 0, MAX_KEPT
        self._slow_until: dict[str, float] = {}  # by worker
        self._has_news, self._review_at = False, -math.inf

    def add(self, job: str, listed: Paces) -> None:
        """A job's list replaces its last one."""
        self._drop(job)
        self._jobs[job], self._has_news = listed, True
        self._draws += len(listed.timings) // _TIMING_BYTES
        while self._draws > self._kept and len(self._jobs) > 1:
            self._drop(next(iter(self._jobs)))

    def _drop(self, job: str) -> None:
        if listed := self._jobs.pop(job, None):
            self._draws -= len(listed.timings) // _TIMING_BYTES

    def forget(self, worker: str) -> None:
        """Its draws so far are no longer held against it."""
        self._slow_until.pop(worker, None)
        for job, listed in self._jobs.items():
            self._jobs[job] = replace(listed, workers=[None if id == worker else id for id in listed.workers])

    def review(self, slots: int, now: float) -> dict[str, float]:
        """The slowness of each worker that is now shown slow, and 1 for each whose finding has lapsed."""
        self._kept = min(max(KEPT_WAVES * slots, MIN_KEPT), MAX_KEPT)
        news = {id: 1.0 for id, until in self._slow_until.items() if now > until}
        for id in news:
            self.forget(id)
        if self._has_news and len(self._jobs) > 1 and now >= self._review_at:
            self._has_news, self._review_at = False, now + REVIEW_S_PER_DRAW * self._draws
            workers, timings = self._timings()
            for number, pace, _ in compare(timings, _SharedTail):
                if pace.evidence > SLOW_EVIDENCE and (worker := workers[number]):
                    news[worker] = pace.slowness
                    self._slow_until[worker] = now + LASTS * timings[timings[:, 3] == number, 0].max()
        return news

    def _timings(self) -> tuple[list[str | None], Floats]:
        """The workers and draws of all the jobs, numbered so that no two jobs share a group or a shard."""
        jobs, numbers = self._jobs.values(), dict[str | None, int]()
        packed = np.frombuffer(b"".join(each.timings for each in jobs), np.float32)
        timings = packed.reshape(-1, _COLUMNS).astype(float)
        job = np.repeat(np.arange(len(jobs)), [len(each.timings) // _TIMING_BYTES for each in jobs])
        for column in 1, 2:
            timings[:, column] = np.unique(timings[:, column] * len(jobs) + job, return_inverse=True)[1]
        workers = np.array([numbers.setdefault(id, len(numbers)) for each in jobs for id in each.workers])
        firsts = np.cumsum([0, *(len(each.workers) for each in jobs)])
        timings[:, 3] = workers[firsts[job] + timings[:, 3].astype(int)]
        return list(numbers), timings
