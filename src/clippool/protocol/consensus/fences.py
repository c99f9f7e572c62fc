"""Keeps a frame whose sender has had its answer from acting again, at a replica that reads it late.

"No such job" and "no such generation" hold only until the job's next decision. So each try of a batch says
when it was sent, and a replica remembers the latest that it refused so. Whichever quorum accepts the next
decision has such a replica in it. Its vote carries that time, as does all news of the decision, and from then
on frames that were sent no later are turned away. A sender that still waits tries again, with a later time.

Likewise, a report that was saved and lost to a rival must not be kept as late once its job has closed. So a
promise says when the latest frame that its replica answered was sent, and the result keeps the latest of
those times. It turns away only that job's rows, and only those that would be kept.

Clocks need not agree, since a sender learns of any fence that is ahead of its own. A replica logs none of its
times, since a restart starts an epoch, and news of a decision turns away the frames of earlier epochs too.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.model.rows import report_dtype
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.messages import Accepted, Ack, Append, Copy, Decide, Message, Nothing, Promise, Vote
from clippool.protocol.placement.partitions import PARTITION_SHIFT, PARTITIONS, partition_of
from clippool.protocol.reports.tables import NEVER

_PASSING = {int(Vote.UNKNOWN), int(Vote.AHEAD)}


class Fences:
    """By partition, in nanoseconds of the senders' clocks."""

    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._refused, self._fences = np.zeros(PARTITIONS, np.int64), np.zeros(PARTITIONS, np.int64)
        self._epochs = np.zeros(PARTITIONS, np.int64)  # the latest that any news has told of
        self._highest = self._latest_epoch = self._heard = 0

    def answer_to(self, frame: Append) -> Nothing | None:
        """None unless the frame is behind a fence. Frames of release 0.5.1 have no time."""
        version = self._replica.map.version
        if self._latest_epoch > version and self._epochs[_partitions(frame)].max(initial=0) > version:
            return Nothing()
        if not 0 < frame.sent_ns <= self._highest:
            return None
        fence = int(self._fences[_partitions(frame)].max(initial=0))
        return Nothing(fence) if frame.sent_ns <= fence else None

    def note_votes(self, frame: Append, ack: Message) -> None:
        self._heard = max(self._heard, frame.sent_ns)
        if isinstance(ack, Ack) and not _PASSING.isdisjoint(ack.votes):
            rows = [row for row, vote in zip(ack.rows, ack.votes, strict=True) if vote in _PASSING]
            np.maximum.at(self._refused, _partitions(frame)[rows], frame.sent_ns)

    def attach(self, message: Message) -> None:
        """Call for each message that a replica sends."""
        if isinstance(message, Promise):
            message.heard_ns = self._heard
        elif isinstance(message, Accepted):
            partition = partition_of(message.key)
            message.fence_ns = max(self._fences.item(partition), self._refused.item(partition))
        elif isinstance(message, Decide | Copy):
            partition = partition_of(message.key)
            message.fence_ns = self._fences.item(partition)
            message.epoch = max(self._epochs.item(partition), self._own_epoch(partition))

    def _own_epoch(self, partition: int) -> int:
        own = self._replica.map
        if (epoch := self._replica.epochs[partition]) != NEVER:
            return epoch
        return own.version and own.epoch(own.placement(partition))

    def learn(self, message: Message) -> None:
        """Call for each message that a replica gets, before it acts on it."""
        if isinstance(message, Accepted | Decide | Copy) and message.fence_ns:
            partition = partition_of(message.key)
            self._fences[partition] = max(self._fences.item(partition), message.fence_ns)
            self._highest = max(self._highest, message.fence_ns)
        if isinstance(message, Decide | Copy) and message.epoch > self._replica.map.version:
            partition = partition_of(message.key)
            self._epochs[partition] = max(self._epochs.item(partition), message.epoch)
            self._latest_epoch = max(self._latest_epoch, message.epoch)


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
