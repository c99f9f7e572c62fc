"""In a large cluster a trickle of reports takes two hops, so that its frames stay few and thick.

Sent straight to their replicas, a round's rows need a frame for every reducer. With the ring cut into arcs,
they need one for a relay in each arc, and the relay needs one for each reducer of its own arc: 26 frames in
place of 144. A burst has thick frames anyway, and goes straight. So does whatever a relay fails to settle.
"""

import math
from functools import partial

from clippool.model.errors import Overloaded, Unavailable
from clippool.model.report import Refusal
from clippool.protocol.batch import RELAY_SILENT_S, VOTES, Batch, Routes
from clippool.protocol.layout import arcs_of, ring_of
from clippool.protocol.messages import Ack, Forward, Nothing, Vote
from clippool.protocol.partitions import PartitionMap
from clippool.reducer.ingest import MAX_BATCH_BYTES, Ingest
from clippool.reducer.peers import Peers, Reply
from clippool.reducer.ports import Clock

RELAY_FROM_REDUCERS = 25
ROUND_S, ROUND_S_PER_ARC = 0.02, 0.002
STAY_IN_ROUNDS_S = 0.5
SECOND_HOP_AFTER = 0.4  # of a round: by then the first hop's frames have come


class RelayingIngest(Ingest):
    def __init__(self, peers: Peers, clock: Clock) -> None:
        super().__init__(peers, clock)
        self._second_hop = _SecondHop(peers, clock)
        self._choices: list[list[str]] = []  # each arc, from this reducer's usual relay on
        self._wide_at = -math.inf  # when a batch last had a row for each arc, or more
        self._relayed: tuple[list[str], Routes] | None = None

    def set_map(self, partition_map: PartitionMap) -> None:
        super().set_map(partition_map)
        self._second_hop.set_map(partition_map)
        self._map, self._choices, self._relayed = partition_map, [], None
        ring, name = ring_of(self._peers.nodes), self._peers.name
        if len(partition_map.planned_for) >= RELAY_FROM_REDUCERS and name in ring:
            for arc in arcs_of(ring):
                usual = ring.index(name) % len(arc)
                self._choices.append([*arc[usual:], *arc[:usual]])
            self._gather_s = self._second_hop._gather_s = ROUND_S + ROUND_S_PER_ARC * len(self._choices)

    def _wait_s(self) -> float:
        """A stall looks like a lull, and a round that then went to every reducer would cause the next."""
        if not self._choices or self._now() - self._wide_at > STAY_IN_ROUNDS_S:
            return super()._wait_s()
        self._is_trickle = True
        return -self._clock.wall_ns() / 1e9 % self._round_s

    def _send_gathered(self) -> None:
        received = self.reports_received
        super()._send_gathered()
        if self.reports_received - received >= len(self._choices):
            self._wide_at = self._now()

    def _is_talking(self, reducer: str) -> bool:
        """A relay in use answers every round. One that was passed over comes back with its next heartbeat."""
        return self._peers.unheard_s(reducer) < RELAY_SILENT_S and self._peers.is_started(reducer)

    def _routes_for(self, is_trickle: bool) -> Routes | None:
        if not is_trickle or not self._choices:
            return self._routes
        relays = [next(filter(self._is_talking, arc), arc[0]) for arc in self._choices]
        if not self._relayed or self._relayed[0] != relays:
            by_first = {name: relay for arc, relay in zip(self._choices, relays, strict=True) for name in arc}
            self._relayed = relays, Routes(self._map, by_first)
        return self._relayed[1]

    @property
    def delay_s(self) -> float:
        return max(super().delay_s, self._second_hop.delay_s)

    def tick(self, idle_share: float) -> None:
        super().tick(idle_share)
        self._second_hop.tick(idle_share)


class _SecondHop(Ingest):
    """Takes other reducers' frames as its requests."""

    def __init__(self, peers: Peers, clock: Clock) -> None:
        super().__init__(peers, clock)
        self._is_trickle = True
        peers.handle(Forward, self._on_forward)

    def _on_forward(self, _sender: str, frame: Forward, reply: Reply) -> None:
        try:
            gathered = self._gather(frame.metrics, frame.assigned)
        except (Overloaded, Unavailable):
            reply(Nothing())
            return
        gathered.chunks.append(frame.rows)
        gathered.names += frame.names
        gathered.teams += frame.teams or [0] * len(frame.names)
        gathered.name_counts += frame.counts
        gathered.callbacks.append(partial(_acknowledge, reply))
        gathered.size_bytes += len(frame.rows)
        if gathered.size_bytes > MAX_BATCH_BYTES:
            self._start(frame.metrics, frame.assigned)

    def _send(self, batch: Batch, is_trickle: bool = False) -> None:
        if batch.tries:
            batch.hand_back()
            self._answer(batch)
        super()._send(batch, is_trickle)

    def _wait_s(self) -> float:
        return (SECOND_HOP_AFTER * self._round_s - self._clock.wall_ns() / 1e9) % self._round_s


def _acknowledge(reply: Reply, refused: list[Refusal], conflicting: list[int]) -> None:
    votes = [VOTES.get(one.code, Vote.RETRY) for one in refused]
    reply(Ack([one.index for one in refused], votes, [one.detail for one in refused], conflicting))
