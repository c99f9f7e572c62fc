"""How long a job's draws take in each group, and which workers take longer than the rest.

Workers are compared by a log-rank test, which uses running draws as well as finished ones. With H the group's
cumulative hazard (Nelson-Aalen), a worker whose draws have run for times t should have finished E = sum H(t)
of them. If it has finished O, the log likelihood ratio for a hazard of `RATE` times the fleet's is
(1 - RATE) E + O log(RATE). Times are first divided by a margin, so that only a large difference counts.
A worker is slow if that shows at the margin `SLOW`, or at `LAGGING` while its slowness is past `SLOW`.
"""

import math
from collections.abc import Generator, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.scheduler.messages import SLOW_EVIDENCE, Pace, Paces

Floats = NDArray[np.float64]
# Seconds, group, shard, the worker's number, whether it finished, and how long its worker had been at it.
Timing = tuple[float, int, int, int, bool, float]

SLOW, LAGGING = 3.0, 1.25  # margins
RATE = 0.25
MAX_HAZARD = 5.0  # of one draw, so that it takes several to show a worker slow
MAX_SHARD_EVIDENCE = 0.35 * SLOW_EVIDENCE  # and several shards, since a few tasks may be far longer
FALSE_SHARE, MIN_TOGETHER = 0.02, 3  # of the workers that are found slow together
MIN_DRAW_S = 0.002  # below this, timings are noise
MIN_SLOW_S = 0.25  # no shorter draw is slow
PAUSE_S = 1.0  # a busy machine can hold up all of its draws for this long, which shows nothing of its speed
MIN_KEPT, KEPT_WAVES = 1024, 4
MAX_KEPT = 65_536
REVIEWS_PER_DRAW = 3  # at most, unless a slow worker would leave slots idle
COMPARED = 4_096  # draws at a time, beside a sample of as many of the other workers'
MIN_SHARDS = 20  # to measure how alike one shard's draws are
_SLOWNESSES = 2 ** np.arange(0, 10, 0.25)
_MEDIAN_CHI_SQUARE = 0.455


class Usual(NamedTuple):
    """A group's recent finished draws."""

    draws: int
    mean_s: float
    p99_s: float


class Hazards:
    """Every group's cumulative hazard. One sorted array holds them all, keyed by group and log time."""

    def __init__(
        self, seconds: Floats, group: NDArray[np.int64], is_finished: NDArray[np.bool_], groups: int
    ) -> None:
        order = np.argsort(keys := self._keys(seconds, group), kind="stable")
        at_risk = np.bincount(group).cumsum()[group[order]] - np.arange(len(order))
        self._sorted = keys[order]
        self._sums = np.append(0, np.cumsum(is_finished[order] / at_risk))
        self._before = self._sums[np.append(0, np.bincount(group, minlength=groups).cumsum())]

    @staticmethod
    def _keys(seconds: Floats, group: NDArray[np.int64]) -> Floats:
        keys: Floats = np.log(seconds) + 100.0 * group
        return keys

    def at(self, seconds: Floats, group: NDArray[np.int64], most: float = MAX_HAZARD) -> Floats:
        sums = self._sums[self._sorted.searchsorted(self._keys(seconds, group))]
        hazards: Floats = np.minimum(sums - self._before[group], most)
        return hazards


class Lengths:
    def __init__(self) -> None:
        self.usual: dict[int, Usual] = {}  # by group
        self.mean_s = 0.0  # over all groups
        self.lagging: dict[str, float] = {}  # the slowness of each worker that may soon be shown slow
        self._ended = np.zeros((0, 6))
        self._ranked: dict[int, Floats] = {}  # the lengths that `usual` is of, ascending
        self._new: list[Timing] = []
        self._packed: list[Floats] = []  # more new ones
        self._kept, self._fed_at, self._reviewed_at = MIN_KEPT, -math.inf, 0.0
        self._numbers: dict[str, int] = {}
        self._workers: list[str | None] = []

    def __len__(self) -> int:
        return len(self._ended) + len(self._new) + COMPARED * len(self._packed)

    def _timing(
        self, seconds: float, group: int, shard: int, worker: str, elapsed_s: float, is_finished: bool = False
    ) -> Timing:
        if (number := self._numbers.get(worker)) is None:
            number = self._numbers[worker] = len(self._workers)
            self._workers.append(worker)
        return seconds, group, shard, number, is_finished, elapsed_s

    def add(
        self, seconds: float, group: int, shard: int, worker: str, elapsed_s: float, is_finished: bool = True
    ) -> None:
        """A draw has finished, or has been stopped at this age."""
        if len(self._new) >= COMPARED:
            self._packed.append(np.array(self._new))
            self._new = []
        self._new.append(self._timing(seconds, group, shard, worker, elapsed_s, is_finished))

    def running(self, draws: Iterable[tuple[float, int, int, str, float]]) -> Floats:
        """Pack running draws for `review`, from the same facts as `add` takes."""
        return np.array([self._timing(*each) for each in draws]).reshape(-1, 6)

    def forget(self, worker: str) -> None:
        """Its draws so far are no longer held against it."""
        if (number := self._numbers.pop(worker, None)) is not None:
            self._workers[number] = None

    def update(self, now: float) -> None:
        """Bring `usual` and `mean_s` up to date."""
        if self._new:
            self._ended, self._packed, self._new = np.vstack([self._ended, *self._packed, self._new]), [], []
            self._summarize()
            self._fed_at = now

    def shortest_s(self, group: int, draws: int) -> float:
        """The usual length of the shortest of so many draws. It is inf if none of the group has finished."""
        ranked = self._ranked.get(group)
        return math.inf if ranked is None else float(ranked[len(ranked) // (draws + 1)])

    def is_due(self, now: float, *, is_urgent: bool) -> bool:
        """While no draw ends, a review shows something new only once the running ones are a tenth older."""
        least_s = 0 if is_urgent else self.mean_s / REVIEWS_PER_DRAW
        if now < self._reviewed_at + max((self._reviewed_at - self._fed_at) / 10, least_s):
            return False
        self._reviewed_at = now
        return True

    def review(self, running: Sequence[Floats]) -> Generator[None, None, dict[str, Pace]]:
        """Returns each worker's pace. It yields between slices of the workers."""
        self._kept = min(max(self._kept, KEPT_WAVES * sum(map(len, running))), MAX_KEPT)
        self._ended = self._ended[-self._kept :]
        if not self._ended[:, 4].any() or len(self._numbers) < 2:
            return {}
        timings = np.vstack([self._ended, *running])
        slices = len(timings) // COMPARED if len(timings) > 3 * COMPARED else 1
        slice_of, is_sampled = timings[:, 3].astype(np.int32) % slices, np.arange(len(timings)) % slices == 0
        paces, lagging = {}, {}
        for part in range(slices):
            if slices > 1:
                yield
            for number, pace, lags in compare(timings[is_sampled | (slice_of == part)]):
                if number % slices == part and (worker := self._workers[number]):
                    paces[worker] = pace
                    if lags:
                        lagging[worker] = pace.slowness
        self.lagging = lagging
        return paces

    def listed(self, running: Sequence[Floats]) -> Paces:
        """All of a small job's draws, for the matcher to compare together with other jobs'."""
        return Paces({}, list(self._workers), np.vstack([self._ended, *running]).astype(np.float32).tobytes())

    def _summarize(self) -> None:
        if not len(finished := self._ended[self._ended[:, 4] > 0]):
            return
        seconds, group = np.maximum(finished[:, 0], MIN_DRAW_S), finished[:, 1].astype(int)
        order = np.lexsort((seconds, group))
        groups, firsts, counts = np.unique(group[order], return_index=True, return_counts=True)
        means = np.add.reduceat(seconds[order], firsts) / counts
        p99s = seconds[order][firsts + (0.99 * counts).astype(int)]
        usual = map(Usual, counts.tolist(), means.tolist(), p99s.tolist())
        self.usual.update(zip(groups.tolist(), usual, strict=True))
        self._ranked.update(zip(groups.tolist(), np.split(seconds[order], firsts[1:]), strict=True))
        self.mean_s = float(seconds.mean())


def compare(timings: Floats, fit: type[Hazards] = Hazards) -> Iterable[tuple[int, Pace, bool]]:
    """Each worker's number and pace, and whether it lags."""
    seconds, group = np.maximum(timings[:, 0], MIN_DRAW_S), timings[:, 1].astype(np.int64)
    numbers, worker = np.unique(timings[:, 3].astype(np.int64), return_inverse=True)
    is_finished, groups = timings[:, 4] > 0, int(group.max()) + 1
    hazards, finished = fit(seconds, group, is_finished, groups), np.bincount(worker, is_finished)
    dispersion = _dispersion(timings[:, 2], is_finished, hazards.at(seconds, group))

    pairs, pair = np.unique(timings[:, 2].astype(np.int64) * len(numbers) + worker, return_inverse=True)
    unpaused = np.maximum(seconds * (1 - PAUSE_S / np.maximum(timings[:, 5], PAUSE_S)), MIN_DRAW_S)

    def evidence(margin: float, dispersion: float) -> Floats:
        expected = hazards.at(unpaused / margin, group)
        sums = np.bincount(pair, (1 - RATE) * expected + math.log(RATE) * is_finished)
        by_shard = sums / np.minimum(np.bincount(pair), dispersion)  # a lone draw counts in full
        logs = np.bincount(pairs % len(numbers), np.minimum(by_shard, MAX_SHARD_EVIDENCE)).astype(float)
        are_few = 2 * (logs > 1).sum() < len(logs)  # or else the rest are too fast
        return logs if are_few else np.minimum(logs, 0)

    if (is_odd := evidence(LAGGING, 1) >= MAX_SHARD_EVIDENCE).any():
        rest = ~is_odd[worker]  # slow workers' draws are the longest, and would hide each other
        hazards = fit(seconds[rest], group[rest], is_finished[rest], groups)
    slow, lag = (
        evidence(SLOW, dispersion),
        evidence(LAGGING, dispersion) if is_odd.any() else 0 * finished,
    )
    # A worker that has finished nothing lags with no margin, so that copies of its draws start soon.
    is_late = (finished == 0) & (evidence(1, dispersion) > SLOW_EVIDENCE) if not finished.all() else False
    slowness = np.bincount(worker, seconds) / np.maximum(finished, 1) * max(finished.sum(), 1) / seconds.sum()
    if (
        is_slow := is_odd | is_late | (slow > 0)
    ).any():  # the least factor that explains how few draws each finished
        own = is_slow[worker]
        scaled = hazards.at(seconds[own] / _SLOWNESSES[:-1, None], group[own])
        too_small = sum(np.bincount(worker[own], each, len(slow)) > finished + 0.5 for each in scaled)
        slowness = np.where(is_slow, _SLOWNESSES[too_small], slowness)
    lag = np.where(_are_slow_together(lag * (slowness > SLOW)), np.maximum(lag, SLOW_EVIDENCE + 1), lag)
    slow = np.where((lag > SLOW_EVIDENCE) & (slowness > SLOW), lag, slow)
    lags = is_late | (lag > SLOW_EVIDENCE) | (is_odd & (slowness > 2 * SLOW))
    return zip(numbers.tolist(), map(Pace, slow.tolist(), slowness.tolist()), lags.tolist(), strict=True)


def _are_slow_together(evidence: Floats) -> NDArray[np.bool_]:
    """The e-BH procedure: the more workers look slow, the less evidence each needs.

    Judged singly, a slow worker whose draws happen to be quick is found late. Its quick outcomes have counted
    by then, and the ages of the rest cannot quite make up for them. With many such workers that is a bias.
    """
    ranked, ranks = np.sort(evidence)[::-1], np.arange(1, len(evidence) + 1)
    passing = ranked[(ranked >= np.log(len(evidence) / FALSE_SHARE / ranks)) & (ranks >= MIN_TOGETHER)]
    found: NDArray[np.bool_] = evidence >= passing.min(initial=math.inf)
    return found


def _dispersion(shards: Floats, is_finished: NDArray[np.bool_], hazards: Floats) -> float:
    """How many draws are worth one independent draw. A long task makes all of its shard's draws long."""
    _, shard, counts = np.unique(shards, return_inverse=True, return_counts=True)
    expected, most = np.bincount(shard, hazards), float(counts.mean())
    if (is_telling := expected >= 1).sum() < MIN_SHARDS:
        return most
    squares = (np.bincount(shard, is_finished) - expected)[is_telling] ** 2 / expected[is_telling]
    return min(max(float(np.median(squares)) / _MEDIAN_CHI_SQUARE, 1), most)
