"""Keeps a report that a quorum refused from being saved by a replica that reads its frame late.

"No such job" and "no such generation" hold only until the job's next decision. So each try of a batch says
when it was sent, and a replica remembers the latest that it refused so. Whichever quorum accepts the next
decision has such a replica in it. Its vote carries that time, as does all news of the decision, and from then
on frames that were sent no later are turned away. A sender that still waits tries again, with a later time.

Clocks need not agree, since a sender learns of any fence that is ahead of its own. Nothing is logged, since a
restart starts an epoch, and frames of earlier epochs are turned away too.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import report_dtype
from clippool.protocol.messages import Accepted, Ack, Append, Copy, Decide, Message, Vote
from clippool.protocol.partitions import PARTITION_SHIFT, PARTITIONS, partition_of

_PASSING = {int(Vote.UNKNOWN), int(Vote.AHEAD)}


class Fences:
    """By partition, in nanoseconds of the senders' clocks."""

    def __init__(self) -> None:
        self._refused, self._fences = np.zeros(PARTITIONS, np.int64), np.zeros(PARTITIONS, np.int64)
        self._highest = 0

    def in_the_way_of(self, frame: Append) -> int:
        """The fence that the frame is behind, or 0. Frames of release 0.5.1 have no time."""
        if not 0 < frame.sent_ns <= self._highest:
            return 0
        fence = int(self._fences[_partitions(frame)].max(initial=0))
        return fence if frame.sent_ns <= fence else 0

    def note_votes(self, frame: Append, ack: Message) -> None:
        if isinstance(ack, Ack) and not _PASSING.isdisjoint(ack.votes):
            rows = [row for row, vote in zip(ack.rows, ack.votes, strict=True) if vote in _PASSING]
            np.maximum.at(self._refused, _partitions(frame)[rows], frame.sent_ns)

    def attach(self, message: Message) -> None:
        """Call for each message that a replica sends."""
        if isinstance(message, Accepted | Decide | Copy):
            partition = partition_of(message.key)
            message.fence_ns = self._fences.item(partition)
            if isinstance(message, Accepted):
                message.fence_ns = max(message.fence_ns, self._refused.item(partition))

    def learn(self, message: Message) -> None:
        """Call for each message that a replica gets, before it acts on it."""
        if isinstance(message, Accepted | Decide | Copy) and message.fence_ns:
            partition = partition_of(message.key)
            self._fences[partition] = max(self._fences.item(partition), message.fence_ns)
            self._highest = max(self._highest, message.fence_ns)


def _partitions(frame: Append) -> NDArray[np.int64]:
    keys = np.frombuffer(frame.rows, report_dtype(len(frame.metrics) or 1))["job"]
    partitions: NDArray[np.int64] = (keys >> np.uint64(PARTITION_SHIFT)).astype(np.int64)
    return partitions


class SendingClock:
    """The wall clock, moved on so that it never goes back and is past every fence that it has met."""

    def __init__(self) -> None:
        self._ahead_ns = self._last_ns = 0

    def next_ns(self, wall_ns: int) -> int:
        self._last_ns = max(wall_ns + self._ahead_ns, self._last_ns + 1)
        return self._last_ns

    def pass_fence(self, fence_ns: int, wall_ns: int) -> None:
        self._ahead_ns = max(self._ahead_ns, fence_ns + 1 - wall_ns)
