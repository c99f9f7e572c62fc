"""A worker's connection to a *gate*, which is whichever reducer it calls.

The worker asks for `PATH` with `UPGRADE` and its token. The gate answers `SWITCHED`, or an HTTP error with a
problem document. From then on both sides send *packets*. Each has a 4-byte length, a HEAD and a body.

The worker opens a *channel* for each of its tasks, and numbers them from 0. The gate passes a channel's
frames to that task's leader, and brings the answers back. `wire.fleet` describes both.
"""

import struct
from enum import IntEnum

import msgspec

from clippool.wire.fleet import MAX_FRAME_BYTES

PATH = "/v1/fleet"
REQUEST_LINE = f"GET {PATH} HTTP/1.1\r\n".encode()
PROTOCOL = "clippool.fleet.1"
UPGRADE = [("Connection", "Upgrade"), ("Upgrade", PROTOCOL)]
SWITCHED = f"HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: {PROTOCOL}\r\n\r\n".encode()

HEAD = struct.Struct("<BH")  # its `Kind` and its channel
MAX_CHANNELS = 4096
MAX_PACKET_BYTES = HEAD.size + MAX_FRAME_BYTES

MAX_PIECE_BYTES = 2**19  # nginx takes bodies of 1 MiB by default
READ_WAIT_S = 2.0

_LENGTH_AND_HEAD = struct.Struct("<IBH")


class Kind(IntEnum):
    # From the worker
    OPEN = 1  # the next channel. The body is its task's name
    FRAME = 2
    PING = 3

    # From the gate
    ANSWER = 4
    RESET = 5  # the task's leader has moved
    PONG = 6  # it also comes unasked, while a long packet arrives
    REFUSED = 7  # the body is a problem document. The gate then hangs up

    # Of `wire.parity`, as msgpack
    ASK_PEERS = 8  # from the worker: an `Asker`
    GROUP = 9  # the answer
    PIECE = 10  # from the worker: one that a peer has sent it


class Piece(msgspec.Struct, array_like=True, gc=False):
    """Where a proxy passes no upgrade, the connection's bytes go in POSTs to `PATH`, and in their answers.

    An empty piece opens such a *tunnel*, and is answered with its `home` and `id`. After that a piece with
    `data` sends it, and one without waits up to `READ_WAIT_S` for the gate's. Any error ends the tunnel.
    """

    home: str = ""
    id: bytes = b""
    offset: int = 0  # how many bytes the worker has sent before, or read before
    data: bytes = b""


def packet(kind: Kind, channel: int = 0, body: bytes = b"") -> bytes:
    return _LENGTH_AND_HEAD.pack(HEAD.size + len(body), kind, channel) + body
