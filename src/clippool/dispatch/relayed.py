"""What gates and leaders send each other. Any of it may be lost, and a worker then begins a new session."""

import msgspec

from clippool.cell.interface import TURN_S
from clippool.wire.fleet import Hello


class Frames(msgspec.Struct, array_like=True, tag=1, gc=False):
    """One turn's frames, from a gate to their task's leader."""

    task: str
    links: list[int]
    frames: list[bytes]
    hellos: dict[int, Hello]  # by place in `frames`


class Answers(msgspec.Struct, array_like=True, tag=2, gc=False):
    answers: list[tuple[int, bytes]]  # each with its link
    gap_s: float = TURN_S  # between the leader's turns


encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Frames | Answers).decode
