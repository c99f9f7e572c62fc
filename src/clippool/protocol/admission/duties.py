"""Which jobs a reducer admits and closes now, and which would fall to it if a node or a zone were lost."""

from collections import defaultdict
from collections.abc import Mapping
from typing import Protocol

from clippool.protocol.admission.pacing import Led
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.messages import Heartbeat
from clippool.protocol.placement.health import PeerHealth, needed_among, succession
from clippool.protocol.placement.partitions import PARTITIONS, node_of


class Peers(PeerHealth, Protocol):
    @property
    def heartbeats(self) -> Mapping[str, Heartbeat]: ...

    def is_started(self, reducer: str) -> bool: ...


def duties(replica: Replica, peers: Peers) -> tuple[list[Led], float]:
    """What it leads now, and the most that one loss adds to what it usually leads, as a share of that."""
    led, usual, inherited = [], 0, defaultdict[str, float](float)
    for placement, partitions in replica.held():
        if (first := placement.reducers[0]) == replica.name:
            usual += len(partitions)
        elif len(placement.slots) > placement.quorum:
            lost = replica.map.zones.get(node_of(first)) or node_of(first)
            inherited[lost] += len(partitions) / (len(placement.slots) - 1)
        needed = needed_among(peers, placement.reducers, partitions[0])
        voters = {name for name in needed if peers.is_able(name, partitions[0])}
        for key in range(orders := max(len(placement.slots) - 1, 1)):
            share = len(partitions) / PARTITIONS / orders
            able = sorted(
                (one for one in succession(placement.reducers, key) if one in voters), key=peers.is_slow
            )
            if able[:1] == [replica.name]:
                paces = [pace for name in able[1:] if (pace := peers.heartbeats[name].pace)]
                led.append(Led(share, paces, not all(map(peers.is_started, placement.reducers))))
    most = max(inherited.values(), default=0)
    return led, most / max(usual, most, 1)
