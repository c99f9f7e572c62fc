"""Step 1: the job's centre and scale, and each report's distance from the centre.

For a report with the mean x and the size s, the distance d and the typical distance t are

    d = sqrt(s) * |x - median(x)|,    t = max(upper quartile of d, median of sqrt(s / precision)).

Every threshold takes a `side`. HERE is its value in this job, and no neighbour's is below STRICT or above
LENIENT. Only the bound needs those two, so to learn what the estimator does, read `side` as 0.
"""

import math
from collections.abc import Iterator
from functools import cached_property
from itertools import product
from typing import Any, NamedTuple

import numpy as np

from clippool.pooling.passes import fade as fade
from clippool.pooling.reports import HUGE, MAX_N, TINY, WITNESSES, Floats, Reports, Settings, count, most
from clippool.pooling.scramble import scrambled

HERE, LENIENT, STRICT = SIDES = 0, 1, -1  # in this order, a side also indexes a list of three values

MIN_WORKERS = 5  # fewer cannot outvote a liar and still leave three witnesses
ABSURD_N = 1000.0  # times the usual n: no number of witnesses makes it believed
ROUNDING = 1e-13


def largest(ascending: Floats, rank: int, past_end: float = 0.0) -> float:
    """The value at a rank, where the largest has rank 1."""
    return HUGE if rank < 1 else past_end if rank > len(ascending) else float(ascending[-rank])


def ordered(values: Floats) -> Floats:
    values = values.copy()
    values.sort()
    return values


def median(values: Floats) -> Floats:
    """As `np.median`, which is slow to set up. There must be no NaN."""
    ascending, k = ordered(values), len(values)
    return (0.0 + ascending[(k - 1) // 2] + ascending[k // 2]) / 2


def upper_quartile(values: int) -> int:
    """Its rank. Never the largest, which one report could set."""
    return max(values // 4 + 1, 2)


class Layout(NamedTuple):
    """Choices that take few values, so that the bound can try each one that a neighbour might make."""

    cap: float  # the largest n that is believed
    quota: float  # of each worker's reports that help to say what is usual
    workers_vote: bool  # or else, with few workers that sent several reports, every report does


def layouts(reports: Reports, settings: Settings, is_tested: bool) -> Iterator[Layout]:
    """This job's first, and then every other that a neighbour could have."""
    several = count(reports.several)
    alone = reports.senders - several
    tests = [
        is_tested and several + side >= MIN_WORKERS and 2 * alone - 5 * side < reports.count for side in SIDES
    ]
    options: tuple[list[Any], ...] = _caps(reports, settings), _quotas(reports, reports.senders), tests
    return map(Layout._make, product(*(dict.fromkeys(own) for own in options)))


def _powers_of_two(here: float, highest: float, least: float) -> list[float]:
    """The next above `here`, and then the next above each value from `least` to `highest`."""
    first, last, own = (math.frexp(min(value, 2 * MAX_N))[1] for value in (least, highest, here))
    return [2.0**power for power in (own, *range(first, last + 1))]


def _caps(reports: Reports, settings: Settings) -> list[float]:
    if settings.weighting == "shards":
        return [1.0]
    n, declared = reports.rollouts, settings.rollouts_per_shard or math.inf
    ascending, k = ordered(n) if count(n != n[0]) else n, reports.count
    if k < WITNESSES:  # too few to say, and there is no bound
        return [min(_powers_of_two(*[1.25 * ascending[0]] * 3)[0], declared)]
    believed = [largest(ascending, upper_quartile(k) - side, 1.0) for side in SIDES]
    if largest(ascending, 1) > believed[STRICT] and believed[STRICT] < declared:
        for side in SIDES:  # a larger n is believed if three workers show it, or with few workers, reports
            plausible = n * (n <= ABSURD_N * believed[side])
            rank = WITNESSES + max(count(reports.sent == 1) - 2 * side, 0) // 200
            shown = largest(ordered(reports.worker_max(plausible)), rank - side)
            if reports.senders - side < MIN_WORKERS:
                shown = max(shown, largest(ordered(plausible), WITNESSES + k // 100 - side))
            believed[side] = max(believed[side], shown)
    return [min(cap, declared) for cap in _powers_of_two(*(1.25 * value for value in believed))]


def _quotas(reports: Reports, workers: int) -> list[float]:
    """A worker that fails fast can take most of a job, and must not outvote the rest by that."""
    spare = 4 + reports.count / 400
    if reports.most_sent < _powers_of_two(*[1.49 + spare] * 3)[0] or workers < MIN_WORKERS - 2:
        return [math.inf]
    sent = ordered(reports.sent)
    usual = [largest(sent, max((workers + 1 - side) // 2, 1)) + side for side in SIDES]
    quotas = _powers_of_two(*(1.5 * max(usual[side], 1) + spare + side / 400 for side in SIDES))
    quotas = [quota if quota <= reports.most_sent else math.inf for quota in quotas]
    return [math.inf] * (workers < MIN_WORKERS - 1) + quotas + [math.inf] * (workers == MIN_WORKERS - 1)


class Survey:
    """A report weighs `size`. Its `distance` from the median is per rollout, so all sizes compare."""

    def __init__(self, reports: Reports, settings: Settings, is_tested: bool, layout: Layout) -> None:
        self.is_tested = is_tested  # whether this metric tests workers
        self.reports, self.settings, (self.cap, quota, self.workers_vote) = reports, settings, layout
        x, by_shard = reports.x, settings.weighting == "shards"
        self.max_size = (
            1.0 if by_shard else settings.rollouts_per_shard or (MAX_N if settings.own_scores else self.cap)
        )
        self.size = np.minimum(reports.rollouts, self.max_size)
        self.root = np.sqrt(self.size if self.max_size <= self.cap else np.minimum(self.size, self.cap))

        # What is usual is read from the reference: a sample of `quota` of each worker's reports.
        self.reference: Any = slice(None)
        self.changes = 1  # how many of the reference's values a neighbour can differ in
        if quota < math.inf:
            turn, first = np.empty(reports.count, np.int64), reports.sent.cumsum() - reports.sent
            order = scrambled(reports.shard).argsort()
            order = order[reports.worker[order].argsort(kind="stable")]
            turn[order] = np.arange(reports.count) - first.repeat(reports.sent)
            self.reference, self.changes = turn < quota, 2
        self.ascending = ordered(x[self.reference])
        k = len(self.ascending)
        lower, upper = k // 2 + 1, (k + 1) // 2
        self.centre = (largest(self.ascending, lower) + largest(self.ascending, upper)) / 2
        lowest = largest(self.ascending, lower + self.changes, -HUGE)
        highest = largest(self.ascending, upper - self.changes)
        self.shift = max(highest - self.centre, self.centre - lowest) * (1 + 1e-6)  # of a neighbour's centre
        self.drift = self.shift * most(self.root)  # of any distance on a neighbour
        self.offset = x - self.centre
        self.distance = self.root * np.abs(self.offset)
        self.distances = ordered(self.distance)

        # A precision too fine for a float to bear out says "no spread", as inf does, and is no claim.
        sharpness = np.sqrt(reports.precision)
        self.has_claim = sharpness * (ROUNDING * np.abs(x) + 1e-34) < 1
        self.error = self.has_claim * self.root / sharpness  # the distance that its own noise accounts for
        self.believed_n = reports.n if by_shard else np.minimum(reports.n, self.max_size)
        self.claim = reports.precision / self.believed_n
        self.claim[~self.has_claim] = 0.0
        self.claims, self.claimed = ordered(self.claim), count(self.has_claim)

        seen = self.distances if self.changes == 1 else ordered(self.distance[self.reference])
        errors = self.error[self.reference]  # their median is a floor, which seldom applies
        floor = largest(seen, upper_quartile(k) + self.changes) - self.drift
        errors = ordered(errors) if count(errors > floor) + self.changes >= upper else np.zeros(0)
        noise = [
            ROUNDING * math.sqrt(self.cap) * max(abs(self.centre) + side * self.shift, 0) + TINY
            for side in SIDES
        ]
        self.noise = noise  # any less distance is rounding
        self.typical = [
            max(
                largest(seen, upper_quartile(k) - side * self.changes) + side * self.drift,
                largest(errors, max(upper, 2) - side * self.changes),
                noise[side],
            )
            for side in SIDES
        ]

    @property
    def may_have_suites(self) -> bool:
        """Whether some workers may have been dealt other kinds of task than the rest."""
        return self.settings.assignment != "random" or self.reports.groups.several

    def is_tied(self, rank: int, side: int) -> bool:
        """Whether fewer than `rank` reports differ from the median."""
        return largest(self.distances, rank + side) - side * self.drift <= self.noise[side]

    @cached_property
    def rank(self) -> Floats:
        """From -1 to 1: the share of the reference that lies below each report, less the share above."""
        order, k = self.reports.x.argsort(), len(self.ascending)
        x, rank = self.reports.x[order], np.empty(len(order))
        edges = np.concatenate([[True], x[1:] != x[:-1], [True]]).nonzero()[0]  # of the runs of equal scores
        below = edges if k == len(x) else np.append(self.ascending.searchsorted(x[edges[:-1]]), k)
        rank[order] = ((below[:-1] + below[1:]) / k - 1).repeat(edges[1:] - edges[:-1])
        return rank
