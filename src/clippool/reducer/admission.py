"""Whether to take a new job, and where to put it. Refusals come early, so accepted jobs can always finish."""

from collections.abc import Iterator
from contextlib import contextmanager
from random import Random

from clippool.ledger.records import Slot
from clippool.model.cluster import Tuning
from clippool.model.errors import Overloaded, Unavailable
from clippool.reducer.directory import Directory
from clippool.reducer.peers import Peers
from clippool.reducer.placement import REPLICAS, Turns, node_of, staying

MAX_LEDGER_SHARE = 0.75
RETRY_AFTER_S = 2


class Admission:
    def __init__(self, directory: Directory, peers: Peers, tuning: Tuning) -> None:
        self.ledger_bytes = 0
        self.jobs_admitted = 0
        self.jobs_refused = 0
        self._directory, self._peers, self._tuning = directory, peers, tuning
        self._jobs_in_flight = 0
        self._turns = Turns()

    @contextmanager
    def admit(self, key: int, shards: int) -> Iterator[tuple[Slot, ...]]:
        """Hold room for the job while the ledger writes it."""
        try:
            reducers = self._place(key, shards)
        except Overloaded:
            self.jobs_refused += 1
            raise
        self.jobs_admitted += 1
        self._jobs_in_flight += 1
        ledger_leader = self._directory.ledger.store.likely_leader()
        self._turns.take(reducers, shards, self._peers.nodes, ledger_leader)
        self._directory.open_shards.update(dict.fromkeys(reducers, shards))
        try:
            # A slot that names no incarnation has saved nothing, so its reducer may later vote at once.
            peers = self._peers
            yield tuple(Slot(r, peers.heartbeats[r].incarnation if peers.is_live(r) else 0) for r in reducers)
        finally:
            self._jobs_in_flight -= 1
            self._directory.open_shards.subtract(dict.fromkeys(reducers, shards))

    def _place(self, key: int, shards: int) -> list[str]:
        if len(self._directory.open) + self._jobs_in_flight >= self._tuning.max_open_jobs:
            raise Overloaded(
                f"the cluster has its limit of {self._tuning.max_open_jobs} open jobs", RETRY_AFTER_S
            )
        if self.ledger_bytes > MAX_LEDGER_SHARE * self._tuning.ledger_quota_bytes:
            raise Overloaded("the ledger is nearly full; an operator must raise ledger_quota_bytes", 60)
        roomy = self._in_turn(key, shards)
        if len(roomy) < REPLICAS:
            raise Overloaded("too many shards are open for the reducers' memory", RETRY_AFTER_S)
        started = [name for name in roomy if self._peers.is_started(name)]
        if len(started) < 2:
            raise Unavailable("fewer than two nodes can hold a new job now")
        able = [name for name in started if not self._peers.heartbeats[name].short_of]
        if len(able) < 2:
            short = next(name for name in started if name not in able)
            raise Overloaded(
                f"reducer {short} is short of {self._peers.heartbeats[short].short_of}", RETRY_AFTER_S
            )
        return list(dict.fromkeys(able + started + roomy))[:REPLICAS]

    def _in_turn(self, key: int, shards: int) -> list[str]:
        """One reducer with room on each node that takes jobs, in order of preference."""
        peers, most = self._peers, self._tuning.max_open_shards_per_reducer - shards
        names = [name for name in staying(peers.nodes) if self._directory.open_shards[name] <= most]
        Random(key).shuffle(names)

        def trouble(name: str) -> int:
            return bool(peers.heartbeats[name].short_of) if peers.is_started(name) else 2

        first = sorted(names, key=lambda name: (trouble(name), self._turns.leading[name]))[:1]
        best: dict[str, str] = {}
        for name in first + sorted(names, key=lambda name: (trouble(name), self._turns.holding[name])):
            best.setdefault(node_of(name), name)
        return list(best.values())
