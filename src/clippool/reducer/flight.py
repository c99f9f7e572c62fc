"""Many workers' batches on their way to the replicas together, and the count of the votes. No I/O.

Under load, a flight has one report or two of each of a thousand jobs. So votes are counted by sets of jobs.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.ledger.jobs import Standing
from clippool.model.errors import Unavailable
from clippool.model.report import Refusal
from clippool.model.spec import key_of
from clippool.reducer.messages import SEALED, Append
from clippool.reducer.table import deal, split_by_job

Done = Callable[[list[Refusal] | Unavailable], None]
JobSet = int  # bit i stands for the job at place i of a flight's `keys`
Share = tuple[Append, JobSet]


class Request(NamedTuple):
    worker: str
    rows: bytes
    done: Done


class Route(NamedTuple):
    """All that the quick path needs of an open job."""

    reducers: tuple[str, ...]
    limits: bytes
    needs_ticket: bool


class Flight:
    def __init__(self, requests: list[Request], assigned: bool, stamp: int) -> None:
        self.requests, self.assigned, self.stamp = requests, assigned, stamp
        workers = [key_of(request.worker) if request.worker else 0 for request in requests]
        self.names = dict(zip(workers, [request.worker for request in requests], strict=True))
        self.runs = split_by_job([request.rows for request in requests], workers)
        self.keys = list(self.runs)
        self.unsaved: JobSet = 0
        self.awaited: set[str] = set()  # the replicas that owe an answer
        self.aside: dict[int, asyncio.Future[None]] = {}  # jobs that are being seen through alone
        self.troubled: dict[int, Standing | Unavailable] = {}  # jobs that did not take all of their reports
        self.timer: asyncio.TimerHandle | None = None
        self._backed: dict[int, JobSet] = defaultdict(int)  # by epoch: the jobs with a vote in it
        self._cast: dict[tuple[str, int], JobSet] = defaultdict(int)  # the same, by replica

    def deal(self, routes: dict[int, Route]) -> dict[str, Share]:
        """Each reducer's share of the jobs that these routes take whole. They are then unsaved."""
        shares = {}
        for reducer, (keys, runs, places) in deal(self.runs, routes, self.assigned).items():
            jobs = int.from_bytes(places, "little")
            shares[reducer] = Append(self.stamp, keys, runs, self.names), jobs
            self.unsaved |= jobs
        return shares

    def undealt(self) -> list[int]:
        return self._keys_of((1 << len(self.keys)) - 1 - self.unsaved)

    def give_up(self, jobs: JobSet) -> list[int]:
        """Stop counting votes for these. Returns their keys."""
        self.unsaved &= ~jobs
        return self._keys_of(jobs)

    def _keys_of(self, jobs: JobSet) -> list[int]:
        return [self.keys[place] for place in places_in(jobs).tolist()] if jobs else []

    def has_vote(self, place: int, reducer: str, epoch: int) -> bool:
        return bool(self._cast[reducer, epoch] >> place & 1)

    def count_votes(self, reducer: str, jobs: JobSet, votes: list[int]) -> JobSet:
        """A job is saved once two replicas have voted in one epoch. Returns the unsaved ones found sealed."""
        by_vote = _by_vote(jobs, votes)
        for epoch, voted in by_vote.items():
            if epoch >= 0:
                voted &= ~self._cast[reducer, epoch]  # a replica never seconds itself
                self.unsaved &= ~(voted & self._backed[epoch])
                self._cast[reducer, epoch] |= voted
                self._backed[epoch] |= voted
        return by_vote.get(SEALED, 0) & self.unsaved

    def let_go(self) -> list[Request]:
        """Hand over the requests. A silent third replica keeps the flight alive, but not its reports."""
        requests = self.requests
        self.requests, self.runs, self.keys = [], {}, []
        return requests


def places_in(jobs: JobSet) -> NDArray[np.intp]:
    packed = np.frombuffer(jobs.to_bytes(jobs.bit_length() // 8 + 1, "little"), np.uint8)
    return np.unpackbits(packed, bitorder="little").nonzero()[0]


def _by_vote(jobs: JobSet, votes: list[int]) -> dict[int, JobSet]:
    """Nearly all of a replica's votes are alike, so only the others are read one by one."""
    usual = votes[len(votes) // 2]
    by_vote = defaultdict(int, {usual: jobs})
    if votes.count(usual) != jobs.bit_count():
        cast = np.array(votes)
        are_odd = cast != usual
        for place, vote in zip(places_in(jobs)[are_odd].tolist(), cast[are_odd].tolist(), strict=True):
            by_vote[usual] ^= 1 << place
            by_vote[vote] |= 1 << place
    return by_vote
