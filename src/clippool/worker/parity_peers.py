"""A worker's part in `wire.parity`: it sends its own pieces while it is cut off, and passes on its peers'.

A lost datagram is just another erasure, and a dead peer delays nothing.
"""

import asyncio
import hmac
import logging
import math
import secrets
import socket
import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache
from itertools import count, cycle, islice

import msgspec

from clippool.client.fleet_link import Channel
from clippool.wire.gate import Kind
from clippool.wire.parity import MAX_STRIPES, SHARE_BYTES, Asker, Group, Piece, Stripe
from clippool.wire.work import Mailbox

SHARE_EVERY_S = 0.25  # at most
FIRST_REGROUP_S, REGROUP_S = 0.25, 5.0  # the waits grow while a group is short of peers, and gains none
RECEIVE_BYTES = 2**22

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(tuple[str, str, Piece]).decode  # a datagram has a cookie and a task
_decode_group = msgspec.msgpack.Decoder(Group).decode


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


def pieces_of(frame: bytes, number: int, group: Group, data: int, parity: int) -> Iterator[list[Piece]]:
    """By stripe. The worker itself is one of the K + M, and needs no piece. A vast frame gives none."""
    deflated, size, split = zlib.compress(frame, 1), data * SHARE_BYTES, _splitter()
    if split and (stripes := -(-len(deflated) // size)) <= MAX_STRIPES:
        for at in range(stripes):
            stripe = _encode(Stripe(number, at, stripes, deflated[at * size : (at + 1) * size]))
            bodies = split(group.key, number, stripe, data, parity)[1:]
            yield [Piece(group.ticket, data, parity, at, body) for body in bodies]


@dataclass(slots=True)
class _Task:
    channel: Channel
    asker: Asker
    group: Group | None = None
    wait_s: float = FIRST_REGROUP_S
    asked_at: float = -math.inf
    shared_at: float = -math.inf


class ParityPeers(asyncio.DatagramProtocol):
    mailbox: Mailbox
    _transport: asyncio.DatagramTransport
    _family: int

    def __init__(self) -> None:
        self._tasks: dict[str, _Task] = {}
        self._numbers = count()

    @classmethod
    async def listen(cls, host: str, port: int = 0) -> "ParityPeers":
        self, loop = cls(), asyncio.get_running_loop()
        self._transport, _ = await loop.create_datagram_endpoint(lambda: self, local_addr=(host, port))
        host, port, *_ = self._transport.get_extra_info("sockname")
        (own := self._transport.get_extra_info("socket")).setsockopt(
            socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BYTES
        )
        self.mailbox, self._family = Mailbox(host, port, secrets.token_hex(8)), own.family
        return self

    def close(self) -> None:
        self._transport.close()

    def serve(self, channel: Channel, name: str, zone: str) -> None:
        task = self._tasks[channel.task] = _Task(channel, Asker(name, zone))

        def on_group(body: bytes) -> None:
            earlier, task.group = task.group, _decode_group(body)
            if len(task.group.peers) > len(earlier.peers if earlier else ()):
                task.wait_s = FIRST_REGROUP_S

        channel.on_group = on_group

    def regroup(self, name: str, code: tuple[int, int], now: float) -> None:
        """Call it at each frame, while the link works and the task has a draw with this K and M."""
        task = self._tasks[name]
        is_full = task.group and len(task.group.peers) >= sum(code) - 1
        if now >= task.asked_at + (REGROUP_S if is_full else task.wait_s):
            task.asked_at, task.wait_s = now, min(2 * task.wait_s, REGROUP_S)
            task.channel.send(_encode(task.asker), Kind.ASK_PEERS)

    def share(self, name: str, code: tuple[int, int], whole_frame: Callable[[], bytes], now: float) -> None:
        """And this while the link is down. In a fleet of fewer than K + M, peers get several pieces each."""
        task = self._tasks[name]
        if task.group and now >= task.shared_at + SHARE_EVERY_S:
            task.shared_at, peers = (
                now,
                list(islice(filter(self._can_reach, task.group.peers), sum(code) - 1)),
            )
            for pieces in pieces_of(whole_frame(), next(self._numbers), task.group, *code):
                for piece, peer in zip(pieces, cycle(peers)):
                    self._transport.sendto(_encode((peer.cookie, name, piece)), (peer.host, peer.port))

    def _can_reach(self, peer: Mailbox) -> bool:
        try:
            socket.inet_pton(self._family, peer.host)
        except (OSError, ValueError):
            return False
        return True

    def datagram_received(self, data: bytes, address: object) -> None:
        try:
            cookie, name, piece = _decode(data)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            return
        if hmac.compare_digest(cookie.encode(), self.mailbox.cookie.encode()) and name in self._tasks:
            self._tasks[name].channel.send(_encode(piece), Kind.PIECE)
