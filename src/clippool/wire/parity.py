"""How a worker with draws of a `parity` job is heard while it cannot reach the cluster.

It asks its gate for a `Group` of peers. Once its link is down, it begins a new session for each frame, so
that the frame tells of all that it holds. It codes that frame as `coding.messages` does, and sends each
`Piece` to a peer in a datagram. The peer passes it to its own gate, and the task's leader decodes the frame.

Such a session takes no orders, so it names `ANY_LEADER`, and its frame offers no slots.
"""

from typing import Annotated

from msgspec import Meta, Struct

from clippool.wire.work import Mailbox, Name

ANY_LEADER = 2**64 - 1
MAX_PEERS = 31
SHARE_BYTES, MAX_STRIPES = 30_000, 32  # a frame is cut into *stripes*, so that a piece fits a datagram


class Ticket(Struct, frozen=True, array_like=True):
    """From this, a node works out a worker's key, for as long as its token works."""

    token_id: Name
    nonce: Name


class Asker(Struct, frozen=True, array_like=True):
    name: Name
    zone: Name


class Group(Struct, frozen=True, array_like=True):
    ticket: Ticket
    key: str  # only this worker and the nodes know it
    peers: list[Mailbox]


class Piece(Struct, frozen=True, array_like=True):
    ticket: Ticket
    data: Annotated[int, Meta(ge=1, le=24)]
    parity: Annotated[int, Meta(ge=1, le=8)]
    stripe: Annotated[int, Meta(ge=0, lt=MAX_STRIPES)]
    body: Annotated[bytes, Meta(max_length=2 * SHARE_BYTES)]


class Stripe(Struct, frozen=True, array_like=True):
    """What a stripe's pieces decode to."""

    number: int  # of its frame
    place: int
    count: int
    data: bytes  # its part of the frame, which is deflated
