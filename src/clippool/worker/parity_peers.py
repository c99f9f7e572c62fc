"""Parity groups: a worker that gets no answer from the cluster sends its news to its peers, in pieces. They
forward the pieces to the scheduler.

Each piece is one datagram. A lost one is just another erasure, and a dead peer delays nothing.
"""

import asyncio
import hmac
import logging
import secrets
import socket
from collections.abc import Callable
from functools import cache
from itertools import count, cycle, islice

import msgspec

from clippool.wire.work import Fragment, Mailbox, News, WorkerInfo

_encode = msgspec.msgpack.Encoder().encode
# A datagram is a cookie, a task and a fragment.
_decode = msgspec.msgpack.Decoder(tuple[str, str, Fragment]).decode


@cache
def _splitter() -> Callable[[str, int, bytes, int, int], list[bytes]] | None:
    """Only parity needs these libraries, and a light install lacks them."""
    try:
        from clippool.coding.messages import split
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
    """`pass_on` is called with a task, and a piece that should go to its scheduler."""

    mailbox: Mailbox
    _transport: asyncio.DatagramTransport
    _family: int
    pass_on: Callable[[str, Fragment], None]

    def __init__(self) -> None:
        self.sent_bytes = 0
        self._numbers = count()

    @classmethod
    async def listen(cls, host: str, port: int = 0) -> "ParityPeers":
        self = cls()
        self.pass_on = lambda task, fragment: None
        loop = asyncio.get_running_loop()
        self._transport, _ = await loop.create_datagram_endpoint(lambda: self, local_addr=(host, port))
        host, port, *_ = self._transport.get_extra_info("sockname")
        self._family = self._transport.get_extra_info("socket").family
        self.mailbox = Mailbox(host, port, secrets.token_hex(8))
        return self

    def close(self) -> None:
        self._transport.close()

    def share(self, worker: WorkerInfo, news: News, parity: tuple[int, int], group: list[Mailbox]) -> None:
        """Send the pieces of the news to peers.

        This worker is one of the K + M, and needs no piece since it sends the service the whole news. In a
        fleet of fewer than K + M, peers get several pieces each.
        """
        if split := _splitter():
            pieces = split(news.ticket, next(self._numbers), _encode(news), *parity)[1:]
            holders = islice(filter(self._can_reach, group), len(pieces))
            for piece, peer in zip(pieces, cycle(holders)):
                self._send(
                    peer, worker.task, Fragment(news.job, news.shard, news.attempt, worker.name, piece)
                )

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
        if hmac.compare_digest(cookie.encode(), self.mailbox.cookie.encode()):
            self.pass_on(task, fragment)
