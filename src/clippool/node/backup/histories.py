"""Tells apart the histories of one open job in a series.

A cluster that has gone back to old disks may decide other redos than those that the series has. Generations
then mean different things, so each piece of reports names the redos that it came after.
"""

import hashlib
from collections.abc import Iterator, Sequence

import msgspec

from clippool.node.backup.packs import Piece, Standing, only
from clippool.protocol.reports.values import RedoDecision
from clippool.storage.encoding import pack_reports, unpack_reports


def mark_of(redos: Sequence[RedoDecision]) -> str:
    requests = msgspec.msgpack.encode([one.request for one in redos if one.request])
    return hashlib.blake2b(requests, digest_size=8).hexdigest()


def marks_of(redos: Sequence[RedoDecision]) -> frozenset[str]:
    """Of this history, and of each that led to it."""
    return frozenset(mark_of(redos[:count]) for count in range(len(redos) + 1))


def up_to(generation: int, piece: Piece) -> Piece:
    """With only the reports that mean the same in two histories which part after that generation."""
    reports = unpack_reports(piece.value)
    if (are_earlier := reports.array["generation"] <= generation).all():
        return piece
    return piece._replace(value=pack_reports(only(reports, are_earlier), with_stamps=True))


def split(pieces: list[Piece]) -> list[list[Piece]]:
    """The pieces of each history, from the oldest to the latest. Those from before they parted are in all."""
    values = dict.fromkeys(one.value for one in reversed(pieces) if one.kind == "standing")
    redos = {value: msgspec.msgpack.decode(value, type=Standing)[0] for value in values}
    marks = {value: mark_of(some) for value, some in redos.items()}
    led_to = {mark: marks_of(redos[value]) for mark, value in {m: v for v, m in marks.items()}.items()}
    whole = [own for own in led_to.values() if not any(own < other for other in led_to.values())]

    def pieces_of(own: frozenset[str]) -> Iterator[Piece]:
        parts_after = {mark: len(own & other) - 1 for other in whole for mark in other - own}
        for piece in pieces:
            if piece.kind == "reports" and piece.replica in parts_after:
                yield up_to(parts_after[piece.replica], piece)._replace(redos=0)
            elif piece.kind != "standing" or marks[piece.value] in own:
                yield piece

    return [list(pieces_of(own)) for own in reversed(whole)] or [pieces]
