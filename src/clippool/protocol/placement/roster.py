"""Which nodes should hold partitions, given who is draining, who is silent and who has started.

One silent node is replaced. But when most of a zone is silent, that is an outage, and its nodes keep their
places: the survivors have its clients to serve, and would only have to hand the copies back. In a cluster
without zones, the same goes for most of the cluster.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from enum import IntEnum

from clippool.model.cluster import Node
from clippool.protocol.placement.partitions import majority
from clippool.protocol.placement.zones import room_in, zone_of


class Trouble(IntEnum):
    """Why a node should hold no partitions. If too few have no trouble, the least troubled hold them too."""

    NONE = 0
    SILENT = 1
    NOT_STARTED = 2
    DRAINING = 3
    DRAINED = 4


class Roster:
    def __init__(self, replace_after_s: float) -> None:
        self._replace_after_s = replace_after_s
        self._ever_started: set[str] = set()
        self._started: Collection[str] = ()
        self._overdue: set[str] = set()
        self._outage_at: dict[str, float] = {}  # when each zone was last seen in an outage
        self._first_start_at = -math.inf  # when a node was last seen to start for the first time

    def observe(
        self,
        nodes: Sequence[Node],
        started: Collection[str],
        silent_s: Mapping[str, float],
        given_up: Collection[str],
        now: float,
    ) -> None:
        """A node's silence does not count during its zone's outage, nor while others are still starting."""
        if not self._ever_started.issuperset(started):
            self._ever_started.update(started)
            self._first_start_at = now
        zones: dict[str, list[bool]] = defaultdict(list)
        for node in nodes:
            if not node.draining and node.name not in given_up:
                zones[node.zone].append(silent_s[node.name] > 0)
        for zone, are_silent in zones.items():
            if sum(are_silent) >= max(majority(len(are_silent)), 2):
                self._outage_at[zone] = now
        self._started, self._overdue = started, set()
        for node in nodes:
            excused_at = -math.inf if node.name in given_up else self._outage_at.get(node.zone, -math.inf)
            if node.name not in self._ever_started:
                excused_at = max(excused_at, self._first_start_at)
            if min(silent_s[node.name], now - excused_at) >= self._replace_after_s:
                self._overdue.add(node.name)

    def wanted(self, nodes: Sequence[Node], planned: Collection[str], replicas: int) -> list[Node]:
        """`planned` names the nodes of the present layout."""

        def trouble(node: Node) -> Trouble:
            if node.draining:
                return Trouble.DRAINING if node.name in planned else Trouble.DRAINED
            if node.name not in planned:
                return Trouble.NONE if node.name in self._started else Trouble.NOT_STARTED
            return Trouble.SILENT if node.name in self._overdue else Trouble.NONE

        # A zone's nodes with the same trouble come in together, so that its share does not go to one of them.
        alike: dict[tuple[Trouble, str], list[Node]] = defaultdict(list)
        for node in sorted(nodes, key=trouble):
            alike[trouble(node), zone_of(node)].append(node)
        wanted: list[Node] = []
        for (kind, _), group in alike.items():
            if kind == Trouble.NONE or room_in(wanted + group, replicas) > room_in(wanted, replicas):
                wanted += group
        names = {node.name for node in wanted}
        return [node for node in nodes if node.name in names]
