"""Tells senders which shards are full, and keeps a looping worker from outrunning that count.

Late reports are counted as they are archived. So while many rivals or long lists wait for that, their answers
wait too.
"""

import numpy as np

from clippool.protocol.consensus.state import State
from clippool.protocol.ingest.validation import take_rows
from clippool.protocol.messages import Ack, Append
from clippool.protocol.reports import crowding
from clippool.protocol.reports.bulk import bulk_of
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.values import row_dtype
from clippool.reducer.archiver import Archiver
from clippool.reducer.peers import Reply
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import Tasks

UNCOUNTED_SHARE = 0.1  # of the limit


class LateLimit:
    def __init__(self, state: State, archiver: Archiver, ports: Ports, tasks: Tasks) -> None:
        self._state, self._archiver, self._archive, self._tasks = state, archiver, ports.archive, tasks
        self._oldest: LateRows | None = None  # of the batches that waited at the last look
        self._seen_rows = self._new_rows = self._rivals = self._bulk = 0

    def answer(self, frame: Append, reply: Reply, ack: Ack) -> None:
        """For a frame of which some rows were not counted. Call once `ack` is durable."""
        if self._has_many_rivals(len(ack.rows)) | self._has_much_bulk(frame):
            self._tasks.spawn(self._count_first(frame, reply, ack))
        else:
            self._send(frame, reply, ack)

    def _has_many_rivals(self, new_rows: int) -> bool:
        """It looks again only once the waiting rows have doubled, so each is sorted about twice."""
        late, most = self._state.late, UNCOUNTED_SHARE * crowding.MAX_RIVALS
        if not late:
            return False
        if late[0] is not self._oldest:
            self._oldest, self._seen_rows, self._rivals = late[0], 0, 0
        self._new_rows += new_rows
        if self._new_rows >= max(most, self._seen_rows):
            places = np.concatenate(
                [
                    np.frombuffer(one.jobs, np.uint64)
                    + np.frombuffer(one.rows, row_dtype(one.metrics))["shard"]
                    for one in late
                ]
            )
            places.sort()
            self._rivals = int(np.count_nonzero(places[1:] == places[:-1]))
            self._seen_rows, self._new_rows = len(places), 0
        return self._rivals >= most

    def _has_much_bulk(self, frame: Append) -> bool:
        if not (self._state.late and self._state.names.bulky):
            return False
        self._bulk += (bulk := crowding.late_bulk_of(frame.names))
        return bulk > 0 and self._bulk >= UNCOUNTED_SHARE * crowding.MAX_BULK_BYTES

    async def _count_first(self, frame: Append, reply: Reply, ack: Ack) -> None:
        bulk = self._bulk
        await self._archiver.archive_unless_stuck()
        self._bulk = max(self._bulk - bulk, 0)
        self._send(frame, reply, ack)

    def _send(self, frame: Append, reply: Reply, ack: Ack) -> None:
        if crowded := self._archive.crowded:
            ack.crowded = crowding.news_for(
                crowded, take_rows(frame, ack.rows), has_bulk=any(map(bulk_of, frame.names))
            )
        reply(ack)
