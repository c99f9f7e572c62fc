"""Which reducer has each part of a task's scheduler. Every reducer works that out for itself."""

from collections.abc import Sequence

from clippool.model.spec import key_of
from clippool.protocol.placement.partitions import PartitionMap

SPLIT_FORMAT = 8  # before it, all parts run where release 0.9 has the task's scheduler
SPARING_REDUCERS = 12  # with so many, a task's matcher hosts none of its jobs
MAX_CACHED = 10_000


def _layout(partition_map: PartitionMap) -> object:
    placements = partition_map.placements
    return partition_map.known_format, [placements[at].reducers for at in partition_map.index]


class Places:
    """`reducers` are those that may schedule, or none while this process is cut off."""

    def __init__(
        self,
        reducers: Sequence[str],
        partition_map: PartitionMap | None,
        moved_at: float,
        in_cells: bool = False,
    ) -> None:
        self.reducers, self.map = reducers, partition_map
        self.in_cells = in_cells  # then a task's owner leads it, and has all of its jobs
        self.moved_at = moved_at  # when `reducers` or the jobs' replicas last changed
        self.is_split = not in_cells and bool(partition_map and partition_map.known_format >= SPLIT_FORMAT)
        self._reducers = frozenset(reducers)
        self._owners: dict[str, str | None] = {}

    def after(self, reducers: Sequence[str], partition_map: PartitionMap, now: float) -> "Places":
        """The places under a new list of reducers and a new map. It is this object if none has changed."""
        is_same_map = self.map is partition_map or (self.map and _layout(self.map) == _layout(partition_map))
        if reducers != self.reducers or not is_same_map:
            return Places(reducers, partition_map, now, self.in_cells)
        self.map = partition_map
        return self

    def owner_of(self, name: str) -> str | None:
        """The reducer that a name hashes to. A task's has its matcher."""
        if name not in self._owners:
            if len(self._owners) > MAX_CACHED:
                self._owners.clear()
            ranked = ((key_of(f"{name}\0{reducer}"), reducer) for reducer in self.reducers)
            self._owners[name] = max(ranked, default=(0, None))[1]
        return self._owners[name]

    def keeper_of(self, limit: str) -> str | None:
        return self.owner_of(f"limit\0{limit}")

    def host_of(self, task: str, job_key: int) -> str | None:
        """The job's first live replica, so a host saves to the few reducers that share its partitions."""
        matcher = self.owner_of(task)
        if not (self.map and self.is_split):
            return matcher
        spared = matcher if len(self.reducers) >= SPARING_REDUCERS else None
        for reducer in self.map.placement_of(job_key).reducers:
            if reducer in self._reducers and reducer != spared:
                return reducer
        return matcher

    def hosts_of(self, task: str) -> Sequence[str]:
        return self.reducers if self.is_split else [name for name in [self.owner_of(task)] if name]
