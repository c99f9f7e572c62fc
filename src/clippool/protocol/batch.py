"""A batch of clients' reports on its way to their replicas, and the tally of those replicas' votes."""

from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from clippool.model.report import RefusalCode
from clippool.model.rows import Rows
from clippool.protocol.messages import Ack, Vote
from clippool.protocol.partitions import PARTITION_SHIFT, PartitionMap, majority

REFUSALS: dict[int, RefusalCode] = {
    Vote.UNKNOWN: "unknown_job",
    Vote.LATE: "closed",
    Vote.AHEAD: "invalid",
    Vote.VOID: "void",
    Vote.INVALID: "invalid",
    Vote.NOT_ASSIGNED: "not_assigned",
}


class Routes:
    """The distinct replica sets of one map, whatever the order of their slots."""

    def __init__(self, partition_map: PartitionMap) -> None:
        self.version = partition_map.version
        numbers: dict[tuple[str, ...], int] = {}
        sets = [tuple(sorted(placement.reducers)) for placement in partition_map.placements]
        by_placement = [numbers.setdefault(reducers, len(numbers)) for reducers in sets]
        self.sets = list(numbers)
        self.set_of_partition = np.array(by_placement, np.uint16)[partition_map.index]

    @cached_property
    def edges(self) -> NDArray[np.uint16]:
        return np.arange(len(self.sets) + 1, dtype=np.uint16)

    def split(self, rows: Rows) -> tuple[NDArray[np.int64] | None, list["Part"]]:
        """The order that brings each set's rows together, unless they are already, and the sets' parts."""
        if len(self.sets) == 1:
            return None, [Part(self.sets[0], 0, len(rows))]
        numbers = self.set_of_partition.take((rows["job"] >> PARTITION_SHIFT).view(np.int64))
        order = numbers.argsort(kind="stable")
        cuts = numbers.take(order).searchsorted(self.edges).tolist()
        return order, [Part(*one) for one in zip(self.sets, cuts, cuts[1:], strict=False) if one[1] < one[2]]


class Part:
    """The rows `start` to `end` of a batch, which go to one replica set."""

    __slots__ = ("acks", "clean_acks", "end", "exceptions", "is_done", "quorum", "reducers", "start")

    def __init__(self, reducers: tuple[str, ...], start: int, end: int) -> None:
        self.reducers, self.quorum, self.start, self.end = reducers, majority(len(reducers)), start, end
        self.acks: list[str] = []
        self.clean_acks = 0  # those with no exception
        self.exceptions: dict[int, list[tuple[int, str]]] = {}  # by row: the votes other than SAVED
        self.is_done = False

    def verdict(self, row: int) -> tuple[int, str] | None:
        """None until a quorum agrees, or one replica knows for sure."""
        exceptions = self.exceptions[row]
        if len(self.acks) - len(exceptions) >= self.quorum:
            return Vote.SAVED, ""
        vote, detail = max(exceptions)
        if vote > Vote.RETRY:
            return vote, detail
        votes = [vote for vote, _ in exceptions]
        return next((one for one in exceptions if one[0] != Vote.RETRY and votes.count(one[0]) >= self.quorum), None)

    def is_decided(self) -> bool:
        if self.clean_acks >= self.quorum:
            self.exceptions.clear()
        return len(self.acks) >= self.quorum and all(map(self.verdict, self.exceptions))


def frames_of(parts: Sequence[Part]) -> dict[str, list[Part]]:
    """Each reducer gets one frame, with its parts in turn."""
    frames: dict[str, list[Part]] = defaultdict(list)
    for part in parts:
        for reducer in part.reducers:
            frames[reducer].append(part)
    return frames


def tally(reducer: str, parts: Sequence[Part], ack: Ack) -> None:
    """Count one reducer's answer to its frame."""
    at, offset = 0, 0
    for part in parts:
        part.acks.append(reducer)
        size = part.end - part.start
        part.clean_acks += at == len(ack.rows) or ack.rows[at] >= offset + size
        while at < len(ack.rows) and ack.rows[at] < offset + size:
            row = part.start + ack.rows[at] - offset
            part.exceptions.setdefault(row, []).append((ack.votes[at], ack.details[at]))
            at += 1
        offset += size
