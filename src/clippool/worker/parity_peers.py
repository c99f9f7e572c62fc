"""Parity groups: a worker sends pieces of each finished record to its peers. They forward the pieces to
the scheduler, unless the worker soon tells them that the record is saved.

Each piece is one datagram. A lost one is just another erasure, and a dead peer delays nothing.
"""

import asyncio
import hmac
import logging
import secrets
import socket
from collections.abc import Callable
from functools import cache
from itertools import cycle, islice

import msgspec

from clippool.wire.work import MAX_ITEMS, Assignment, Fragment, Mailbox, News, Record, WorkerInfo

HOLD_S = 0.1  # a piece is held for between one and two times this

_encode = msgspec.msgpack.Encoder().encode
# A datagram is a cookie, a task and a fragment. An empty piece means "saved".
_decode = msgspec.msgpack.Decoder(tuple[str, str, Fragment]).decode

_Held = dict[tuple[str, str, int, int, str], list[Fragment]]  # by task, job, shard, attempt and worker


@cache
def _splitter() -> Callable[[str, tuple[float, ...], int, int], list[bytes]] | None:
    """Only parity needs these libraries, and a light install lacks them."""
    try:
        from clippool.coding.records import split
    except ImportError as error:
        logging.getLogger(__name__).warning("this worker sends no parity pieces: %s", error)
        return None
    return split


def address_towards(host: str, port: int) -> str:
    """This machine's address on its route to the cluster. Nothing is sent."""
    family, kind, _, _, address = socket.getaddrinfo(host, port, type=socket.SOCK_DGRAM)[0]
    with socket.socket(family, kind) as probe:
        probe.connect(address)
        return str(probe.getsockname()[0])


class ParityPeers(asyncio.DatagramProtocol):
    """`pass_on` is called with a task, and pieces that should go to its scheduler."""

    mailbox: Mailbox
    _transport: asyncio.DatagramTransport
    _family: int
    pass_on: Callable[[str, list[Fragment]], None]

    def __init__(self) -> None:
        self.sent_bytes = 0
        self._newer: _Held = {}
        self._older: _Held = {}
        self._newer_pieces = 0
        self._timer: asyncio.Handle | None = None

    @classmethod
    async def listen(cls, host: str, port: int = 0) -> "ParityPeers":
        self = cls()
        self.pass_on = lambda task, fragments: None
        loop = asyncio.get_running_loop()
        self._transport, _ = await loop.create_datagram_endpoint(lambda: self, local_addr=(host, port))
        host, port, *_ = self._transport.get_extra_info("sockname")
        self._family = self._transport.get_extra_info("socket").family
        self.mailbox = Mailbox(host, port, secrets.token_hex(8))
        return self

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._transport.close()

    def share(
        self, worker: WorkerInfo, assignment: Assignment, record: Record, group: list[Mailbox]
    ) -> list[Mailbox]:
        """Send the record's pieces to peers, and return those peers.

        This worker is one of the K + M, and needs no piece since it sends the service the whole record. In
        a fleet of fewer than K + M, peers hold several pieces each.
        """
        if not (assignment.parity and (split := _splitter())):
            return []
        values = record.unscored, *record.values(assignment.metrics)
        pieces = split(assignment.ticket, values, *assignment.parity)[1:]
        holders = list(islice(filter(self._can_reach, group), len(pieces)))
        for piece, peer in zip(pieces, cycle(holders)):
            fragment = Fragment(assignment.job, assignment.shard, assignment.attempt, worker.name, piece)
            self._send(peer, worker.task, fragment)
        return holders

    def recall(self, worker: WorkerInfo, saved: News, holders: list[Mailbox]) -> None:
        for peer in holders:
            self._send(peer, worker.task, Fragment(saved.job, saved.shard, saved.attempt, worker.name, b""))

    def _send(self, peer: Mailbox, task: str, fragment: Fragment) -> None:
        datagram = _encode((peer.cookie, task, fragment))
        self.sent_bytes += len(datagram)
        self._transport.sendto(datagram, (peer.host, peer.port))

    def _can_reach(self, peer: Mailbox) -> bool:
        try:
            socket.inet_pton(self._family, peer.host)
        except (OSError, ValueError):
            return False
        return True

    def datagram_received(self, data: bytes, address: object) -> None:
        try:
            cookie, task, fragment = _decode(data)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return
        if not hmac.compare_digest(cookie.encode(), self.mailbox.cookie.encode()):
            return
        key = task, fragment.job, fragment.shard, fragment.attempt, fragment.worker
        if not fragment.piece:
            self._newer.pop(key, None)
            self._older.pop(key, None)
        elif self._newer_pieces < MAX_ITEMS:
            self._newer_pieces += 1
            self._newer.setdefault(key, []).append(fragment)
            self._timer = self._timer or asyncio.get_running_loop().call_later(HOLD_S, self._age)

    def flush(self) -> None:
        self._age()
        self._age()

    def _age(self) -> None:
        if self._timer:
            self._timer.cancel()
        due, self._older, self._newer, self._newer_pieces = self._older, self._newer, {}, 0
        self._timer = asyncio.get_running_loop().call_later(HOLD_S, self._age) if self._older else None
        for (task, *_), fragments in due.items():
            self.pass_on(task, fragments)
