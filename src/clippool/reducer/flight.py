"""Many workers' batches on their way to the replicas together, and the count of the votes. No I/O.

Under load, a flight has one report or two of each of a thousand jobs. So votes are counted by sets of jobs.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from clippool.ledger.jobs import Standing
from clippool.model.errors import Unavailable
from clippool.model.report import Refusal
from clippool.model.spec import key_of
from clippool.reducer.messages import SEALED
from clippool.reducer.table import split_by_job

Done = Callable[[list[Refusal] | Unavailable], None]


class Request(NamedTuple):
    worker: str
    rows: bytes
    done: Done


class Flight:
    def __init__(self, requests: list[Request], assigned: bool, stamp: int) -> None:
        self.requests, self.assigned, self.stamp = requests, assigned, stamp
        workers = [key_of(request.worker) if request.worker else 0 for request in requests]
        self.names = dict(zip(workers, [request.worker for request in requests], strict=True))
        self.runs = split_by_job([request.rows for request in requests], workers)
        self.squeezed: dict[int, bytes] = {}
        self.unsaved: set[int] = set()
        self.awaited: set[str] = set()  # the replicas that owe an answer
        self.aside: dict[int, asyncio.Future[None]] = {}  # jobs that are being seen through alone
        self.troubled: dict[int, Standing | Unavailable] = {}  # jobs that did not take all of their reports
        self.timer: asyncio.TimerHandle | None = None
        self._backed: dict[int, set[int]] = defaultdict(set)  # by epoch: the jobs with a vote in it
        self._cast: dict[tuple[str, int], set[int]] = defaultdict(set)  # the same, by replica

    def has_vote(self, key: int, reducer: str, epoch: int) -> bool:
        return key in self._cast.get((reducer, epoch), ())

    def count_votes(self, reducer: str, keys: list[int], votes: list[int]) -> set[int]:
        """A job is saved once two replicas have voted in one epoch. Returns the unsaved ones found sealed."""
        by_vote = _by_vote(keys, votes)
        for epoch, jobs in by_vote.items():
            if epoch >= 0:
                cast, backed = self._cast[reducer, epoch], self._backed[epoch]
                jobs -= cast  # a replica never seconds itself
                self.unsaved -= jobs & backed
                cast |= jobs
                backed |= jobs
        return by_vote.get(SEALED, set()) & self.unsaved

    def let_go(self) -> list[Request]:
        """Hand over the requests. A silent third replica keeps the flight alive, but not its reports."""
        requests = self.requests
        self.requests, self.runs, self.squeezed = [], {}, {}
        self._backed.clear()
        self._cast.clear()
        return requests


def _by_vote(keys: list[int], votes: list[int]) -> dict[int, set[int]]:
    if votes.count(votes[0]) == len(keys):
        return {votes[0]: set(keys)}
    by_vote = defaultdict(set)
    for key, vote in zip(keys, votes, strict=True):
        by_vote[vote].add(key)
    return by_vote
