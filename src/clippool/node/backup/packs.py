"""A series' open jobs. Each *pack* is a list of *pieces*, and a piece is one change to one job."""

from collections.abc import Iterable
from typing import Literal, NamedTuple

import msgspec

from clippool.model.note import Note
from clippool.protocol.reports.values import RedoDecision
from clippool.storage.folder import verified, with_checksum

PACK_BYTES = 8 * 2**20

Standing = tuple[list[RedoDecision], Note]


class Piece(NamedTuple):
    key: int
    nonce: int
    kind: Literal["entry", "reports", "standing"]
    replica: str  # its later `Standing` replaces its earlier one
    redos: int  # how many the job had
    at_ms: int
    value: bytes  # an `Entry` or a `Standing` as msgpack, or packed reports


def pack(pieces: Iterable[Piece]) -> bytes:
    return msgspec.msgpack.encode([with_checksum(msgspec.msgpack.encode(one)) for one in pieces])


def unpack(data: bytes) -> list[Piece | None]:
    """With None for each damaged piece."""
    try:
        sound = map(verified, msgspec.msgpack.decode(data, type=list[bytes]))
    except msgspec.DecodeError:
        return [None]
    return [msgspec.msgpack.decode(one, type=Piece) if one else None for one in sound]
