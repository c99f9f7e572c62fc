"""Sends, fetches and logs the pieces of large proposals. See `protocol.consensus.blobs`."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import Any

from clippool.protocol.consensus.blobs import Blob, is_bulky, with_blob
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.messages import GetPiece, Label, Message, Nothing, Piece, Record, WithBlob
from clippool.protocol.reports import values
from clippool.protocol.timing import CALL_TIMEOUT_S, SLOW_TICK_S
from clippool.reducer.peers import Peers, Reply
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import Tasks

KEEP_S = 2 * CALL_TIMEOUT_S  # after a blob's last use
MAX_UNWRITTEN_SLICES = 4  # other jobs' votes wait behind them


class BlobTransfer:
    """`flush` hands the replica's records to the log, and `durable` also waits for the disk."""

    def __init__(
        self,
        replica: Replica,
        peers: Peers,
        ports: Ports,
        tasks: Tasks,
        flush: Callable[[], None],
        durable: Callable[[], Awaitable[None]],
    ) -> None:
        self._replica, self._state, self._blobs = replica, replica.state, replica.state.blobs
        self._peers, self._log, self._now, self._tasks = peers, ports.log, ports.clock.now, tasks
        self._flush, self._durable = flush, durable
        self._turns: dict[Label, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._users: dict[Label, int] = defaultdict(int)
        peers.wrap, peers.unwrap = self._wrap, self._unwrap
        peers.handle(GetPiece, self._on_get_piece)

    def _use(self, label: Label) -> Blob:
        blob = self._blobs[label]
        blob.used_at = self._now()
        self._tasks.once(self, self._forget_unused)
        return blob

    async def _forget_unused(self) -> None:
        while self._blobs:
            await asyncio.sleep(SLOW_TICK_S)
            old = self._now() - KEEP_S
            for label in [one.label for one in self._blobs.values() if one.used_at < old]:
                if not self._users[label]:
                    del self._blobs[label], self._users[label]
                    self._turns.pop(label, None)

    # Sending

    def _wrap(self, message: Message) -> Message:
        if not is_bulky(message):
            return message
        wrapped, contents = with_blob(message)
        for label, content in contents.items():
            self._use(label).offer(content)
        return wrapped if contents else message

    def _on_get_piece(self, _sender: str, wanted: GetPiece, reply: Reply) -> None:
        reply((wanted.label in self._blobs and self._use(wanted.label).piece(wanted.start)) or Nothing())

    # Receiving

    def _unwrap(self, sender: str, message: WithBlob, then: Callable[[Any], None]) -> None:
        self._tasks.spawn(self._receive(sender, message, then))

    async def _receive(self, sender: str, message: WithBlob, then: Callable[[Any], None]) -> None:
        blobs = [self._use(label) for label in message.labels if label]
        for blob in blobs:
            self._users[blob.label] += 1
        for blob in blobs:
            async with self._turns[blob.label]:
                await self._fetch(blob, sender)
        for blob in blobs:
            self._users[self._use(blob.label).label] -= 1
        then(self._blobs.opened(message) if self._blobs.have_logged(message) else None)

    async def _fetch(self, blob: Blob, sender: str) -> None:
        while not blob.is_logged and not self._log.problem:
            source = sender if blob.content is None else self._peers.name
            if self._peers.is_lost(source):
                return
            if source != blob.source:
                blob.source, blob.logged = source, 0
            piece = await self._peers.call_patiently(
                source, GetPiece(blob.label, blob.logged), CALL_TIMEOUT_S
            )
            if not isinstance(piece, Piece):
                return
            if source == blob.source:
                blob.segment = min(blob.segment, self._state.segment)
                blob.add(piece)
                self._replica.out.records.append(piece)
                self._flush()
            if self._log.backlog_bytes > MAX_UNWRITTEN_SLICES * values.SLICE_BYTES:
                await self._durable()

    # Logging

    def for_the_log(self, record: Any) -> Record:
        """The record without the reports that the log has already. Its job then needs their segments."""
        if self._blobs and is_bulky(record):
            wrapped, contents = with_blob(record)
            if contents and self._blobs.have_logged(wrapped):
                self._state.needs_log_from(record.key, min(self._blobs[one].segment for one in contents))
                return wrapped
        whole: Record = record
        return whole
