"""Sends, fetches and logs the pieces of large proposals. See `protocol.parcels`."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable
from typing import Any

from clippool.protocol import values
from clippool.protocol.messages import GetPiece, Label, Message, Nothing, Parcelled, Piece, Record
from clippool.protocol.parcels import Parcel, is_bulky, parcelled
from clippool.protocol.replica import Replica
from clippool.protocol.timing import CALL_TIMEOUT_S, SLOW_TICK_S
from clippool.reducer.peers import Peers, Reply
from clippool.reducer.ports import Ports
from clippool.reducer.tasks import Tasks

KEEP_S = 2 * CALL_TIMEOUT_S  # after a parcel's last use
MAX_UNWRITTEN_SLICES = 4  # other jobs' votes wait behind them


class Courier:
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
        self._replica, self._state, self._parcels = replica, replica.state, replica.state.parcels
        self._peers, self._log, self._now, self._tasks = peers, ports.log, ports.clock.now, tasks
        self._flush, self._durable = flush, durable
        self._turns: dict[Label, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._users: dict[Label, int] = defaultdict(int)
        peers.wrap, peers.unwrap = self._wrap, self._unwrap
        peers.handle(GetPiece, self._on_get_piece)

    def _use(self, label: Label) -> Parcel:
        parcel = self._parcels[label]
        parcel.used_at = self._now()
        self._tasks.once(self, self._forget_unused)
        return parcel

    async def _forget_unused(self) -> None:
        while self._parcels:
            await asyncio.sleep(SLOW_TICK_S)
            old = self._now() - KEEP_S
            for label in [one.label for one in self._parcels.values() if one.used_at < old]:
                if not self._users[label]:
                    del self._parcels[label], self._users[label]
                    self._turns.pop(label, None)

    # Sending

    def _wrap(self, message: Message) -> Message:
        if not is_bulky(message):
            return message
        wrapped, contents = parcelled(message)
        for label, content in contents.items():
            self._use(label).offer(content)
        return wrapped if contents else message

    def _on_get_piece(self, _sender: str, wanted: GetPiece, reply: Reply) -> None:
        reply((wanted.label in self._parcels and self._use(wanted.label).piece(wanted.start)) or Nothing())

    # Receiving

    def _unwrap(self, sender: str, message: Parcelled, then: Callable[[Any], None]) -> None:
        self._tasks.spawn(self._receive(sender, message, then))

    async def _receive(self, sender: str, message: Parcelled, then: Callable[[Any], None]) -> None:
        parcels = [self._use(label) for label in message.labels if label]
        for parcel in parcels:
            self._users[parcel.label] += 1
        for parcel in parcels:
            async with self._turns[parcel.label]:
                await self._fetch(parcel, sender)
        for parcel in parcels:
            self._users[self._use(parcel.label).label] -= 1
        then(self._parcels.opened(message) if self._parcels.have_logged(message) else None)

    async def _fetch(self, parcel: Parcel, sender: str) -> None:
        while not parcel.is_logged and not self._log.problem:
            source = sender if parcel.content is None else self._peers.name
            if self._peers.is_lost(source):
                return
            if source != parcel.source:
                parcel.source, parcel.logged = source, 0
            piece = await self._peers.call_patiently(
                source, GetPiece(parcel.label, parcel.logged), CALL_TIMEOUT_S
            )
            if not isinstance(piece, Piece):
                return
            if source == parcel.source:
                parcel.segment = min(parcel.segment, self._state.segment)
                parcel.add(piece)
                self._replica.out.records.append(piece)
                self._flush()
            if self._log.backlog_bytes > MAX_UNWRITTEN_SLICES * values.SLICE_BYTES:
                await self._durable()

    # Logging

    def for_the_log(self, record: Any) -> Record:
        """The record without the reports that the log has already. Its job then needs their segments."""
        if self._parcels and is_bulky(record):
            wrapped, contents = parcelled(record)
            if contents and self._parcels.have_logged(wrapped):
                self._state.needs_log_from(record.key, min(self._parcels[one].segment for one in contents))
                return wrapped
        whole: Record = record
        return whole
