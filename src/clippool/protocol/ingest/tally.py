"""Counts the votes of one replica set on the rows that one try sent it."""

from bisect import bisect_left
from functools import lru_cache
from itertools import chain, repeat
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.protocol.messages import Ack, Vote
from clippool.protocol.placement.health import IMPATIENT_TRIES, PeerHealth
from clippool.protocol.placement.partitions import majority

Places = NDArray[np.int64]  # of rows in their batch

_SAVED, _RETRY, _RIVAL = int(Vote.SAVED), int(Vote.RETRY), int(Vote.RIVAL)


class Votes(NamedTuple):
    """Votes on some rows of a part, in ascending order. The other rows are saved."""

    rows: list[int]
    votes: list[int]
    details: list[str]


@lru_cache(maxsize=4096)
def _verdict(votes: tuple[tuple[int, str], ...], clean_acks: int, quorum: int) -> tuple[int, str]:
    """`RETRY` until a quorum agrees, or one replica knows for sure."""
    kinds = [vote for vote, _ in votes]
    if clean_acks + kinds.count(_SAVED) >= quorum:
        return _SAVED, ""
    if (strongest := max((one for one in votes if one[0] != _RIVAL), default=(_RETRY, "")))[0] > _RETRY:
        return strongest
    return next((one for one in votes if kinds.count(one[0]) >= quorum), (_RETRY, ""))


class Part:
    """The rows of one try that go to one replica set, or to one relay."""

    __slots__ = (
        "acks",
        "awaited",
        "exceptions",
        "is_relayed",
        "places",
        "quorum",
        "reducers",
        "sent_at",
        "why_retried",
    )

    def __init__(self, reducers: tuple[str, ...], places: Places, now: float, is_relayed: bool) -> None:
        self.reducers, self.quorum, self.places, self.sent_at = reducers, majority(len(reducers)), places, now
        self.awaited, self.is_relayed = list(reducers), is_relayed
        self.acks, self.why_retried = 0, ""
        self.exceptions: list[Votes] = []  # of each replica that did not save every row

    def add(self, ack: Ack, offset: int) -> None:
        """Count the answer to a frame in which this part's rows began at `offset`."""
        self.acks += 1
        if rows := ack.rows:
            start, end = bisect_left(rows, offset), bisect_left(rows, offset + len(self.places))
            if start < end:
                own = [row - offset for row in rows[start:end]] if offset else rows[start:end]
                self.exceptions.append(Votes(own, ack.votes[start:end], ack.details[start:end]))

    def verdicts(self) -> Votes | None:
        """The outcome for each row, once a quorum has answered. None if every row is saved."""
        exceptions = self.exceptions
        if (clean_acks := self.acks - len(exceptions)) >= self.quorum:
            return None
        first = exceptions[0]
        if sum(one[:2] == first[:2] for one in exceptions[1:]) + 1 == len(exceptions) >= self.quorum:
            return first  # the replicas agree on every row, as they nearly always do
        rows = sorted(set(chain.from_iterable(one.rows for one in exceptions)))
        by_row = [
            dict(zip(one.rows, zip(one.votes, one.details, strict=True), strict=True)) for one in exceptions
        ]
        ballots = zip(*(map(one.get, rows, repeat((_SAVED, ""))) for one in by_row), strict=True)
        verdicts = list(map(_verdict, ballots, repeat(clean_acks), repeat(self.quorum)))
        return Votes(rows, [vote for vote, _ in verdicts], [detail for _, detail in verdicts])

    @property
    def has_compared(self) -> bool:
        """Whether replicas read closed jobs' reports for it, of which one try has time for only so many."""
        return any(_RIVAL in one.votes or Vote.COUNTED in one.votes for one in self.exceptions)

    def is_stuck(self, health: PeerHealth, tries: int) -> bool:
        """Whether a replica has refused or failed, and the answers still expected cannot make a quorum."""
        if not self.exceptions and self.acks + len(self.awaited) == len(self.reducers):
            return False
        awaited = set(self.awaited)
        sound = [name for name in self.reducers if health.is_live(name) and not health.is_slow(name)]
        if tries <= IMPATIENT_TRIES and len(sound) >= self.quorum:
            awaited.intersection_update(sound)
        expected = sum(map(health.is_live, awaited))
        return not expected or self.acks + expected < self.quorum
