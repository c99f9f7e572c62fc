"""Chooses relays. Reports take two hops through them, so that a round has fewer and larger frames.

Sent straight to their replicas, a round of 12 reducers takes 132 frames. Through one relay it takes 22,
and each replica syncs once. In a large cluster that would be too much for one, so the ring is cut into
arcs, and each reducer has its own relay in every arc: 26 frames for each of 144 reducers.
"""

import math

from clippool.protocol.ingest.batch import RELAY_SILENT_S, Routes
from clippool.protocol.placement.layout import arcs_of, ring_of
from clippool.protocol.placement.partitions import PartitionMap
from clippool.reducer.peers import Peers

ARCS_FROM_REDUCERS = 25
MAX_SHARED_BYTES_PER_S = 16 * 2**20  # of the whole cluster's reports: about a tenth of the one relay's time
MAX_SHARED_LAG_S = 0.005
SMOOTHING = 1 / 16


class Relays:
    def __init__(self, peers: Peers) -> None:
        self._peers = peers
        self._choices: list[list[str]] = []  # each arc, from this reducer's usual relay on
        self._missed_at: dict[str, float] = {}
        self._chosen: tuple[list[str], Routes] | None = None
        self._round_trip_s = 0.0

    @property
    def silent_s(self) -> float:
        """After this long, a relay counts as missed. Like TCP's time-out, it follows the round trips.

        Its rows then go again in many thin frames, so a fixed time would let a busy cluster swamp itself.
        """
        return RELAY_SILENT_S + 4 * self._round_trip_s

    def note_answer(self, round_trip_s: float) -> None:
        self._round_trip_s += SMOOTHING * (round_trip_s - self._round_trip_s)

    def set_map(self, partition_map: PartitionMap) -> None:
        self._map, self._choices, self._chosen = partition_map, [], None
        ring, name = ring_of(self._peers.nodes), self._peers.name
        if name in ring and len(partition_map.planned_for) < ARCS_FROM_REDUCERS:
            self._choices = [ring]
        elif name in ring:
            for arc in arcs_of(ring):
                usual = ring.index(name) % len(arc)
                self._choices.append([*arc[usual:], *arc[:usual]])

    def note_missed(self, relay: str, now: float) -> None:
        """Avoid this relay until it is heard from again."""
        self._missed_at[relay] = now

    def routes(self, bytes_per_s: float, now: float) -> Routes | None:
        """The routes through relays at this rate of reports, or None to send straight to the replicas."""
        peers = self._peers

        def is_well(name: str) -> bool:
            is_heard = now - peers.unheard_s(name) >= self._missed_at.get(name, -math.inf)
            return is_heard and peers.is_started(name) and not peers.is_slow(name)

        relays = [next(filter(is_well, arc), arc[0]) for arc in self._choices]
        if len(relays) == 1:  # every reducer shares this relay, so do not overload it
            is_too_much = bytes_per_s * len(self._choices[0]) > MAX_SHARED_BYTES_PER_S
            if is_too_much or peers.lag_s(relays[0]) > MAX_SHARED_LAG_S:
                return None
        if relays and (not self._chosen or self._chosen[0] != relays):
            by_first = {name: relay for arc, relay in zip(self._choices, relays, strict=True) for name in arc}
            self._chosen = relays, Routes(self._map, by_first)
        return self._chosen[1] if self._chosen else None
