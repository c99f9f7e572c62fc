"""A series' open jobs. Each *pack* is a list of *pieces*, and a piece is one change to one job."""

import re
from collections.abc import Iterable, Iterator
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.note import Note
from clippool.node.backup.series import OPEN, Series, path_of
from clippool.protocol.reports.late import stamps_of
from clippool.protocol.reports.names import names_of
from clippool.protocol.reports.values import RedoDecision, Reports
from clippool.storage.folder import verified, with_checksum

PACK_BYTES = 8 * 2**20
# Without a redo, the reports that it made void would count. So redos have a second copy in packs of their
# own, as the standing of a replica by this name.
SPARE = "spare"
# A job with a standing by this name was open when an operator accepted a loss of disks, or has pieces that
# no result covers. Those stay until they expire.
KEPT = "kept"
_START = re.compile(rb"(?=(\xc4.|\xc5..|\xc6....)\x97)", re.DOTALL)  # in msgpack: a length, then seven fields

Standing = tuple[list[RedoDecision], Note]
Identity = tuple[int, int]  # of a job: its key and nonce, since a forgotten job's id may be used again


class Piece(NamedTuple):
    key: int
    nonce: int
    kind: Literal["entry", "reports", "standing"]
    replica: str  # its later `Standing` replaces its earlier one. In reports, a mark as in `histories`
    redos: int  # how many the job had
    at_ms: int
    value: bytes  # an `Entry` or a `Standing` as msgpack, or packed reports


def only(reports: Reports, which: NDArray[np.bool_]) -> Reports:
    if which.all():
        return reports
    kept = replace(reports, stamps=stamps_of([reports]).tobytes()).where(which)
    return replace(kept, names=names_of(kept.array["worker"], reports.names))


def pack(pieces: Iterable[Piece]) -> bytes:
    return msgspec.msgpack.encode([with_checksum(msgspec.msgpack.encode(one)) for one in pieces])


def unpack(data: bytes) -> list[Piece | None]:
    """With None for each damaged piece."""
    try:
        sound = list(map(verified, msgspec.msgpack.decode(data, type=list[bytes])))
    except msgspec.DecodeError:
        sound = [None, *_salvaged(data)]
    return [msgspec.msgpack.decode(one, type=Piece) if one else None for one in sound]


def read_all(series: Series) -> tuple[dict[Identity, list[Piece]], int]:
    """Each job's pieces from the oldest on, and how many were damaged."""
    found, damaged = dict[Identity, list[Piece]](), 0
    for name, data in series.each(OPEN):
        for piece in unpack(data):
            if piece:
                found.setdefault(piece[:2], []).append(piece)
            else:
                damaged += 1
                series.lost.add(path_of(OPEN, name))
    for pieces in found.values():
        pieces.sort(key=lambda one: one.at_ms)
    return found, damaged


def _salvaged(data: bytes) -> Iterator[bytes]:
    """The sound pieces of a pack in which damage has hit a length."""
    at = 0
    while found := _START.search(data, at):
        end = found.end(1) + int.from_bytes(found[1][1:])
        if piece := end <= len(data) and verified(data[found.end(1) : end]):
            yield piece
        at = end if piece else found.start() + 1
