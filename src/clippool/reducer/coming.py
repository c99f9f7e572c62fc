"""Tells jobs' replicas of reports that are here, and wait for a round trip to their sender.

A job that got a `close` meanwhile counts them as in flight, however far away that sender is.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from clippool.model.presence import Presence
from clippool.model.rows import report_dtype
from clippool.protocol.messages import Coming
from clippool.protocol.placement.partitions import PartitionMap
from clippool.protocol.reports.names import distinct
from clippool.reducer.peers import Peers

Packed = tuple[tuple[str, ...], bytes]  # the names of some reports' metrics, and their rows


@dataclass(eq=False)
class _Request:
    packed: Iterable[Packed]
    is_waiting: bool = True
    is_slow: bool = False  # it was waiting at a tick

    @cached_property
    def keys(self) -> set[int]:
        rows = (np.frombuffer(rows, report_dtype(len(metrics) or 1)) for metrics, rows in self.packed)
        return {key for some in rows for key in distinct(some["job"]).tolist()}


class Lobby:
    def __init__(self, peers: Peers) -> None:
        self._peers, self._requests = peers, set[_Request]()

    async def confirm(self, presence: Presence, packed: Iterable[Packed]) -> None:
        """`Presence.confirm`, for the sender of these reports."""
        self._requests.add(request := _Request(packed))
        try:
            await presence.confirm(is_thorough=False)
        finally:
            request.is_waiting = False
            if not request.is_slow:
                self._requests.remove(request)

    @property
    def is_idle(self) -> bool:
        return not self._requests

    def tick(self, partition_map: PartitionMap) -> None:
        """A slow request is told of once more after its wait, while it is on its way to the replicas."""
        if not self._requests:
            return
        keys = {key for one in self._requests if one.is_slow for key in one.keys}
        self._requests = {one for one in self._requests if one.is_waiting}
        for one in self._requests:
            one.is_slow = True
        if partition_map.version:
            by_reducer = defaultdict[str, list[int]](list)
            for key in sorted(keys):
                for reducer in partition_map.placement_of(key).reducers:
                    by_reducer[reducer].append(key)
            self._peers.tell_each((reducer, Coming(some)) for reducer, some in by_reducer.items())
