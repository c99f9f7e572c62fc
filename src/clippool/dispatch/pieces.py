"""Decodes the frames that cut-off workers send through their peers. `wire.parity` has the rules."""

import zlib
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec

from clippool.coding.messages import Assembly
from clippool.dispatch.gate import Gate, Link, Stamp
from clippool.dispatch.relayed import Carried
from clippool.model.errors import ClippoolError, Malformed
from clippool.wire.fleet import MAX_FRAME_BYTES
from clippool.wire.parity import ANY_LEADER, Stripe
from clippool.wire.work import Mailbox

FORGET_S = 30.0

_decode = msgspec.msgpack.Decoder(Stripe).decode


class _Unreachable:
    """The other end of a link that only carries frames up."""

    def answer(self, answer: bytes) -> None: ...

    def reset(self) -> None: ...

    def refuse(self, error: ClippoolError) -> None: ...

    def take_peers(self, peers: list[Mailbox]) -> None: ...

    def hang_up(self) -> None: ...

    def read_at_once(self, is_wanted: bool) -> None: ...


@dataclass(slots=True)
class _Sender:
    link: Link
    heard_at: float = 0
    assemblies: dict[int, Assembly] = field(default_factory=dict)  # by stripe
    stripes: dict[int, Stripe] = field(default_factory=dict)


class Pieces:
    """A decoded frame goes in through this reducer's gate, and is checked like any other."""

    def __init__(self, gate: Gate) -> None:
        self._gate = gate
        self._senders: dict[tuple[str, str, int, int], _Sender] = {}

    def add(self, carried: Carried, leader_id: int, now: float) -> None:
        piece = carried.piece
        sender = self._senders.get(name := (carried.task, carried.key, piece.data, piece.parity))
        assembly = sender and sender.assemblies.get(piece.stripe)
        message = (assembly := assembly or Assembly(carried.key, piece.data, piece.parity)).add(piece.body)
        if not assembly.is_genuine:
            return
        if not sender:
            link = self._gate.open(carried.task, Stamp(*carried.stamp), _Unreachable())
            sender = self._senders[name] = _Sender(link)
        sender.heard_at, sender.assemblies[piece.stripe] = now, assembly
        with suppress(msgspec.DecodeError, RecursionError, zlib.error, Malformed):  # its own worker signed it
            if message and (frame := _joined(sender.stripes, piece.stripe, _decode(message))):
                self._gate.take(sender.link, leader_id.to_bytes(8, "little") + frame[8:])

    def tidy(self, now: float) -> None:
        for name, sender in list(self._senders.items()):
            if now > sender.heard_at + FORGET_S:
                self._gate.close(self._senders.pop(name).link)


def _joined(stripes: dict[int, Stripe], place: int, last: Stripe) -> bytes | None:
    """The frame, if this was its last stripe. A peer can change a piece's `stripe`, but not its `place`."""
    stripes[place] = last
    own = [one for at, one in sorted(stripes.items()) if (one.number, one.place) == (last.number, at)]
    if len(own) != last.count:
        return None
    frame = zlib.decompressobj().decompress(b"".join(one.data for one in own), MAX_FRAME_BYTES)
    return frame if int.from_bytes(frame[:8], "little") == ANY_LEADER else None
