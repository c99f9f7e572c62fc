"""What gates and leaders send each other. Any of it may be lost, and a worker then begins a new session."""

import msgspec

from clippool.dispatch.loans import Allowance, Demand
from clippool.scheduler.interface import TURN_S
from clippool.wire.fleet import Hello
from clippool.wire.parity import Asker, Piece
from clippool.wire.work import Mailbox

# A message ends once it has so many, and so does a leader's turn. A longer one could pass for its death.
MAX_FRAMES, MAX_HELLOS, MAX_BYTES = 5_000, 1_500, 4 * 2**20


class Frames(msgspec.Struct, array_like=True, tag=1, gc=False):
    """One turn's frames, from a gate to their task's leader."""

    task: str
    links: list[int]
    frames: list[bytes]
    hellos: dict[int, Hello]  # by place in `frames`
    size_bytes: int = 0  # of `frames`
    closed: list[int] = []  # the links that have ended since
    ends_a_job: bool = False  # one tells of the end of a draw that was `awaited`, so it needs a turn at once

    @property
    def is_full(self) -> bool:
        return len(self.links) >= MAX_FRAMES or len(self.hellos) >= MAX_HELLOS or self.size_bytes >= MAX_BYTES

    def extend(self, later: "Frames") -> None:
        for at, hello in later.hellos.items():
            self.hellos[len(self.links) + at] = hello
        self.links += later.links
        self.frames += later.frames
        self.closed += later.closed
        self.size_bytes += later.size_bytes


class Answers(msgspec.Struct, array_like=True, tag=2, gc=False):
    answers: list[tuple[int, bytes]]  # each with its link
    gap_s: float = TURN_S  # between the leader's turns
    awaited: list[tuple[int, int]] = []  # the link and the seat of some jobs' very last draws


class PeersWanted(msgspec.Struct, array_like=True, tag=12, gc=False):
    task: str
    link: int
    asker: Asker


class Peers(msgspec.Struct, array_like=True, tag=13, gc=False):
    link: int
    peers: list[Mailbox]


class Carried(msgspec.Struct, array_like=True, tag=14, gc=False):
    """A cut-off worker's piece, with what its token says of it."""

    task: str
    stamp: tuple[str | None, str, str]
    key: str
    piece: Piece


encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Frames | Answers | Demand | Allowance | PeersWanted | Peers | Carried).decode
