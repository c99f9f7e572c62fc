"""A sequential test of each worker across jobs. It assumes only that a block's shards were dealt at random.

Within a block and metric, z is a report's normal score: its rank, as a standardized normal quantile. Each bet
pays e = f(z) / (the block's mean of f), so a report drawn at random pays 1 on average, whatever the scores
are. For each worker, metric and bet we keep the Shiryaev-Roberts sum R <- (R + 1 / metrics) * e. A worker's
evidence is its mean R over the bets, added over the metrics. For an honest worker that grows by at most 1 a
shard on average, so it takes at least `LIMIT` shards, on average, to reach `LIMIT`. A good record earns no
credit: R restarts from about 1 at every shard, so a worker that turns bad is caught as fast as a new one.

R is a poor early warning: where scores say little, it climbs by 1 a shard for everyone. So a worker's *doubt*
is its largest CUSUM, C <- max(C, 1) * e. Each C is above x for at most 1 / x of the time whatever the scores
are.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import lru_cache
from statistics import NormalDist
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.fleet import digest_of, name_among
from clippool.scheduler.messages import MIN_WORKERS, SHIFTS, Scored
from clippool.scheduler.odds import LOSS_ODDS, UNEVEN, loss_payoffs

Floats = NDArray[np.float64]

SHARDS_A_DAY, DAYS_PER_FALSE_CONVICTION = 16_000, 3_000
LIMIT = SHARDS_A_DAY * DAYS_PER_FALSE_CONVICTION

TILTS = np.array([0.25, 0.5, 1, 2, 3, -0.25, -0.5, -1, -2, -3])  # bets on a shift
SPREADS = np.array([0.15, -1.0])  # bets on too much scatter, and on too little
PART_TIME = 0.1  # bets on a large shift in this share of the shards
_LARGE = np.flatnonzero(abs(TILTS) == 2)
FINDINGS = [
    *("higher than" if tilt > 0 else "lower than" for tilt in TILTS),
    *("more scattered than", "less scattered than"),
    *("at times far higher than", "at times far lower than"),
]
BETS = len(FINDINGS)
SIGNS = np.sign([*TILTS, *SPREADS, *TILTS[_LARGE]]).astype(int).tolist()  # of each bet's shift or spread
SCATTER_BETS = range(len(TILTS), len(TILTS) + len(SPREADS))
MAX_METRICS = 64
MAX_UNEVEN = 1e4  # what a bet on a worker's given-up shards may have won. The cap lets old wins fade
RECENT_SHARDS = 2_000  # of a worker, over which its given-up shards are compared with the others'

HONEST_TAIL = 8  # measured: an honest worker's doubt is above x for about this / x of the time, or less
ALARM_LEVELS = (300, 3_000, 30_000)
SUSPECT = ALARM_LEVELS[-1]


class Conviction(NamedTuple):
    worker: str
    metric: str
    bet: int


def comparable(
    entries: Sequence[Scored], is_out: Callable[[str], bool], rng: np.random.Generator
) -> list[Scored]:
    """The reports of workers in good standing, thinned so that no one or two workers set the standard.

    They are thinned at random. A large worker's first shards are the same in each job of one seed.
    """
    sound = [
        each for each in entries if each.reporter and not (is_out(each.reporter) or is_out(each.charged))
    ]
    counts = Counter([entry.charged for entry in sound])
    if len(counts) < MIN_WORKERS:
        return []
    largest = sorted(counts.values(), reverse=True)
    most = max(largest[MIN_WORKERS - 1], sum(largest[MIN_WORKERS - 1 :]) // 4)
    if largest[0] <= most:
        return sound
    kept, seen = [], Counter[str]()
    for at in rng.permutation(len(sound)).tolist():
        seen[worker := sound[at].charged] += 1
        if seen[worker] <= most:
            kept.append(at)
    return [sound[at] for at in sorted(kept)]


@lru_cache(maxsize=512)
def _normal_scores(count: int) -> Floats:
    """By the sum of a value's lowest and highest rank, so that ties share a score."""
    quantile = NormalDist().inv_cdf
    return np.array([quantile((twice + 1) / (2 * count)) for twice in range(2 * count - 1)])


def log_payoffs(values: Floats) -> Floats:
    """Each report's log e for each bet. Ranks, unlike values, are not swamped by one absurd report."""
    ordered = np.sort(values)
    ranks = ordered.searchsorted(values, "left") + ordered.searchsorted(values, "right") - 1
    z = _normal_scores(len(values))[ranks]
    z -= z.mean()
    z = np.clip(z / (z.std() + 1e-9), -3, 3)[:, None]
    e = np.exp(np.hstack([z * TILTS, z * z * SPREADS]))
    e /= e.mean(0)
    logs: Floats = np.log(np.hstack([e, 1 - PART_TIME + PART_TIME * e[:, _LARGE]]))
    return logs


def _least_winnings(
    values: Floats, whose: NDArray[np.int64], lost: list[int], is_uneven: NDArray[np.bool_], unlike: Floats
) -> Floats:
    """Each worker's log e for each bet. `lost` has the worker of each shard that was given up.

    Some machines may fail just the hard shards. So against a worker whose losses are uneven, a bet wins only
    what it would if those had scored lowest, or highest, or had not been dealt.

    Uneven losses take long to prove. Meanwhile a share `unlike` of a worker's reports may be of shards that
    only it can run, and a bet gives back the most that so many reports could win.
    """
    readings = [(values, whose)]
    for end in (-math.inf, math.inf) if lost else ():
        readings.append((np.append(values, [end] * len(lost)), np.append(whose, lost)))
    logs = np.zeros((len(readings), len(is_uneven), BETS))
    for own, (scores, charged) in zip(logs, readings, strict=True):
        np.add.at(own, charged, log_payoffs(scores))
    best_odds = np.expm1(log_payoffs(values).max(0)) if unlike.any() else 0
    explained = np.bincount(whose, minlength=len(unlike))[:, None] * np.log1p(unlike[:, None] * best_odds)
    least: Floats = np.where(is_uneven[:, None], logs.min(0), np.maximum(logs[0] - explained, logs.min(0)))
    return least


def _unlike(tallies: Floats) -> Floats:
    """By worker: how many more or fewer of its shards were given up than its part, over its reports."""
    dealt, lost, expected = tallies.T
    shares: Floats = np.minimum(abs(lost - expected) / np.maximum(dealt - lost, 1), 1)
    return shares


class Reputation:
    def __init__(self) -> None:
        self._rows: dict[str, int] = {}
        self._free_rows: list[int] = []
        self._capacity = 0
        self._sums: dict[str, Floats] = {}  # by metric: by row, R and then C for each bet
        self._suspicions: dict[str, Floats] = {}  # by metric: by row, as in `suspicions.py`
        self._losses = np.zeros((0, len(LOSS_ODDS)))  # by row: C for each bet on its losses
        self._tallies = np.zeros(
            (0, 3)
        )  # by row: its recent shards, those given up, and its part of all such
        self._rng = np.random.default_rng(0)
        self._judged: set[str] = set()  # stored records may have other metrics too, and those do not count

    def judge_on(self, metrics: Iterable[str]) -> None:
        for metric in metrics:
            self._sums_of(metric)
            self._judged.add(metric)

    def _judged_sums(self) -> dict[str, Floats]:
        return {metric: sums for metric, sums in self._sums.items() if metric in self._judged}

    def _row(self, worker: str) -> int:
        if worker not in self._rows:
            if not self._free_rows:
                more = max(self._capacity, 16)
                self._free_rows = list(range(self._capacity, self._capacity + more))
                self._capacity += more
                self._losses = np.vstack([self._losses, np.zeros((more, len(LOSS_ODDS)))])
                self._tallies = np.vstack([self._tallies, np.zeros((more, 3))])
                for by_metric in self._sums, self._suspicions:
                    for metric, sums in by_metric.items():
                        by_metric[metric] = np.vstack([sums, np.zeros((more, sums.shape[1]))])
            self._rows[worker] = self._free_rows.pop()
        return self._rows[worker]

    def _sums_of(self, metric: str) -> Floats:
        if metric not in self._sums and digest_of(metric) in self._sums:  # it was restored
            for by_metric in self._sums, self._suspicions:
                by_metric[metric] = by_metric.pop(digest_of(metric))
        if metric not in self._sums:
            if len(self._sums) >= MAX_METRICS:
                del self._sums[oldest := next(iter(self._sums))]
                self._judged.discard(oldest)
                del self._suspicions[oldest]
            self._sums[metric] = np.zeros((self._capacity, 2 * BETS))
            self._suspicions[metric] = np.zeros((self._capacity, len(SHIFTS)))
        return self._sums[metric]

    def forget(self, worker: str) -> None:
        if (row := self._rows.pop(worker, None)) is not None:
            self._free_rows.append(row)
            for sums in self._losses, self._tallies, *self._sums.values(), *self._suspicions.values():
                sums[row] = 0

    def suspect(self, metric: str, workers: Sequence[str], logs: Floats) -> Floats:
        """Add a screening's evidence to these workers' suspicions, and return those."""
        rows = [self._row(worker) for worker in workers]
        self._sums_of(metric)
        sums: Floats = np.maximum(self._suspicions[metric][rows] + logs, 0)
        self._suspicions[metric][rows] = sums
        return sums

    def lift_suspicion(self, worker: str) -> None:
        for sums in self._suspicions.values():
            sums[self._rows.get(worker, [])] = 0

    def lift_opposite_suspicions(self, metric: str, bet: int) -> None:
        """A worker that this bet convicted has made the others seem to err the other way."""
        if bet < len(TILTS) and metric in self._suspicions:
            self._suspicions[metric][:, np.multiply(SHIFTS, TILTS[bet]) < 0] = 0

    def _losses_after(self, rows: NDArray[np.int64], dealt: list[int], lost: list[int]) -> Floats:
        """Shards that no machine can run fall on all workers alike, and leave the rest a fair deal.

        Even losses earn no credit, so uneven ones show as soon after a long record as in a first job.
        """
        losses: Floats = self._losses[rows]
        if lost:
            payoffs = loss_payoffs(np.bincount(lost, minlength=len(rows)), np.bincount(dealt))
            losses = np.minimum(np.maximum(losses, 1) * payoffs, MAX_UNEVEN)
        return losses

    def _tallies_after(self, rows: NDArray[np.int64], dealt: list[int], lost: list[int]) -> Floats:
        counts = np.bincount(dealt)
        new = counts, np.bincount(np.array(lost, int), minlength=len(rows)), counts * len(lost) / len(dealt)
        tallies: Floats = self._tallies[rows] * np.exp(-counts / RECENT_SHARDS)[:, None] + np.column_stack(
            new
        )
        return tallies

    def score(
        self, entries: Sequence[Scored], metrics: Mapping[str, int], is_out: Callable[[str], bool]
    ) -> Iterator[Conviction]:
        """Yields the worst worker past the limit. If it is then out, the block is scored again.

        A liar shifts the ranks of everyone else. `metrics` has the column of each metric to judge on.
        """
        self.judge_on(metrics)
        while sound := comparable(entries, is_out, self._rng):
            workers = {entry.charged: None for entry in sound}
            places = {worker: place for place, worker in enumerate(workers)}
            rows = np.array([self._row(worker) for worker in workers])
            charged = np.array([places[entry.charged] for entry in sound])
            values = np.array([entry.values for entry in sound])
            dealt = [places[each.charged] for each in entries if each.charged in places]
            lost = [places[each.charged] for each in entries if not each.reporter and each.charged in places]
            losses = self._losses_after(rows, dealt, lost)
            is_uneven = losses.max(1) > UNEVEN
            unlike = _unlike(tallies := self._tallies_after(rows, dealt, lost))
            updated = {}
            for metric, column in metrics.items():
                is_scored = values[:, 3 * column + 2] > 0
                if len(np.unique(whose := charged[is_scored])) >= MIN_WORKERS:
                    logs = _least_winnings(values[is_scored, 3 * column], whose, lost, is_uneven, unlike)
                    stakes = np.bincount(whose, minlength=len(rows))[:, None] / len(metrics)
                    sums, e = self._sums_of(metric)[rows], np.exp(np.minimum(logs, 100))
                    grown = np.hstack([(sums[:, :BETS] + stakes) * e, np.maximum(sums[:, BETS:], 1) * e])
                    updated[metric] = np.minimum(grown, 1e100)
            judged = self._judged_sums().items()
            now = {metric: updated.get(metric, sums[rows])[:, :BETS] for metric, sums in judged}
            evidence = sum((sums.mean(1) for sums in now.values()), np.zeros(len(rows)))
            if evidence[worst := int(evidence.argmax())] >= LIMIT:
                worker, metric = list(workers)[worst], max(now, key=lambda name: now[name][worst].max())
                yield Conviction(worker, metric, int(now[metric][worst].argmax()))
                if is_out(worker):
                    continue
            for metric, sums in updated.items():
                self._sums_of(metric)[rows] = sums
            self._losses[rows], self._tallies[rows] = losses, tallies
            return

    def evidence(self, worker: str) -> float:
        row = self._row(worker)
        return sum(float(sums[row, :BETS].mean()) for sums in self._judged_sums().values())

    def doubts(self, workers: Sequence[str]) -> Floats:
        rows = [self._row(worker) for worker in workers]
        judged = self._judged_sums().values()
        total = sum((sums[rows, BETS:].max(1) for sums in judged), np.zeros(len(rows)))
        return total / max(len(judged), 1)

    def record_of(self, worker: str, with_digests: bool = True) -> dict[str, bytes]:
        """By metric. A name would outlast its job's deletion."""
        if (row := self._rows.get(worker)) is None:
            return {}
        return {
            digest_of(name) if name and with_digests else name: np.log1p(sums[row]).astype("<f2").tobytes()
            for name, sums in self._sums.items()
        }

    def restore(self, worker: str, record: dict[str, bytes]) -> None:
        row = self._row(worker)
        for metric, packed in record.items():
            if len(packed) == 4 * BETS:
                sums = self._sums_of(name_among(self._sums, metric))
                sums[row] = np.maximum(sums[row], np.expm1(np.frombuffer(packed, "<f2").astype(float)))


def is_alarming(doubts: Floats) -> bool:
    """More workers look doubtful than chance explains. That shows long before any of them is convicted."""
    for level in ALARM_LEVELS:
        expected = len(doubts) * HONEST_TAIL / level
        if (doubts > level).sum() > expected + 3 * math.sqrt(expected) + 0.5:
            return True
    return False
