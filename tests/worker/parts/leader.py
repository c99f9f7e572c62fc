"""A plain leader of one worker, which checks each frame against `wire/fleet.py`."""

import json
import struct
from collections import deque
from dataclasses import dataclass, field

import msgspec

from clippool.model.causes import Cause
from clippool.wire.fleet import (
    ALONG,
    ANSWER,
    BRIEF,
    EVENT,
    FRAME,
    HELD,
    MAX_FRAME_BYTES,
    MAX_TRACE_BYTES,
    ORDER,
    Brief,
    Do,
    Happened,
    Hello,
    Leaving,
    Readings,
)


@dataclass(slots=True)
class Row:
    job: int
    rollout: int
    timeout_s: float = 0
    urgency: int = 0
    name: str = ""
    draw: int = 0
    seat: int | None = None
    started_at: float | None = None  # by the worker's clock
    age_s: float = 0
    kind: Happened | None = None  # of its end
    cause: Cause = Cause.NONE
    is_along: bool = False
    kept_back: Cause = Cause.NONE
    seconds: float = 0
    retry_s: float = 0
    scores: tuple = ()
    uri: str = ""
    trace: str = ""

    @property
    def outcome(self):
        return self.kind and (self.kind.name if not self.cause else f"{self.kind.name} {self.cause.name}")


@dataclass
class Leader:
    """It grants `queue` into `seats` seats, or one a slot. Each end gets a receipt unless it `keeps_ends`."""

    seats: int = 64
    beat_s: float = 0.05
    id: int = 7
    keeps_ends: bool = False
    queue: deque = field(default_factory=deque)
    held: dict = field(default_factory=dict)
    briefs: dict = field(default_factory=dict)
    spent: dict = field(default_factory=dict)
    hello: Hello | None = None
    session: int = -1
    slots: int = 0
    frames: int = 0
    has_left: bool = False
    clock_s: float = -1e300
    _orders: list = field(default_factory=list)
    _heard: int = 0
    _sent: int = 0

    def add(self, rollouts=1, params=None, timeout_s=0, urgency=0, **fields):
        job = len(self.briefs) + 1
        fields = {"id": f"j{job}", "seed": 1, "per_shard": 1} | fields
        self.briefs[job] = Brief(params=json.dumps(params).encode(), **fields)
        self.queue += (rows := [Row(job, rollout, timeout_s, urgency) for rollout in range(rollouts)])
        return rows

    def order(self, kind, row):
        self._orders.append(ORDER.struct.pack(0, 0, 0, row.seat, 0, 0, kind, 0))
        if kind == Do.FORGET:
            del self.held[row.seat]

    def hear(self, frame):
        """Returns the answer."""
        assert len(frame) <= MAX_FRAME_BYTES
        leader, clock_s, session, number, events, scores, text, hello, *state = FRAME.struct.unpack_from(
            frame
        )
        scores_at = FRAME.size + events * EVENT.size
        text_at = scores_at + 8 * scores
        if readings := frame[text_at + text : len(frame) - hello]:
            self.spent |= {
                job: one for job, (_, one) in msgspec.msgpack.decode(readings, type=Readings).items()
            }
        assert len(frame) == text_at + text + len(readings) + hello
        assert bool(hello) == (leader != 0 and number == 0)
        if leader == self.id and hello and session > self.session:
            self._begin(session, msgspec.msgpack.decode(frame[-hello:], type=Hello))
        elif (leader, session, number) != (self.id, self.session, self._heard):
            return ANSWER.struct.pack(self.id, session, 0, self.beat_s, 0, 0, 0, 0, True)
        assert clock_s >= self.clock_s
        self._heard, self.frames, self.clock_s = number + 1, self.frames + 1, clock_s
        self.slots, self.leaving = state
        self.has_left = self.leaving == Leaving.NOW
        for seat, seconds, retry_s, uri, trace, count, kind, cause in EVENT.struct.iter_unpack(
            frame[FRAME.size : scores_at]
        ):
            row = self.held[seat]
            if kind == Happened.STARTED and row.started_at is not None and row.is_along:  # it was a set-up
                row.started_at, row.age_s = None, 0
            row.is_along, kind = kind >= ALONG, kind % ALONG
            assert seconds >= 0 and trace <= MAX_TRACE_BYTES
            if kind == Happened.STARTED:
                assert not row.kind and (cause or row.started_at is None)
                row.started_at = clock_s - seconds if row.started_at is None else row.started_at
                if cause:
                    assert seconds >= row.age_s - 1e-3
                    row.kept_back, row.age_s = Cause(cause), seconds
                continue
            assert row.kind in (None, kind) and seconds >= row.age_s - 1e-3
            assert kind != Happened.DENIED or row.started_at is None
            row.kind, row.cause, row.seconds, row.retry_s = Happened(kind), Cause(cause), seconds, retry_s
            row.scores, scores_at = struct.unpack_from(f"<{count}d", frame, scores_at), scores_at + 8 * count
            row.uri = frame[text_at : (text_at := text_at + uri)].decode()
            row.trace = frame[text_at : (text_at := text_at + trace)].decode()
            if not self.keeps_ends:
                self.order(Do.FORGET, row)
        for row in self.held.values():
            if row.started_at is not None and not (row.kind or row.kept_back):
                row.age_s = clock_s - row.started_at
        return self.answer()

    def _begin(self, session, hello):
        self.hello, self.session, self._sent, self._orders = hello, session, 0, []
        listed = {seat: (job, rollout) for job, rollout, _, _, seat in HELD.struct.iter_unpack(hello.held)}
        assert {job for job, _ in listed.values()} == set(hello.jobs)
        for seat, row in list(self.held.items()):
            if listed.get(seat) != (row.job, row.rollout):
                assert row.started_at is None or row.kind
                row.kind = row.kind or Happened.DENIED
                del self.held[seat]
            row.started_at = None
        for seat in listed.keys() - self.held.keys():
            self.held[seat] = Row(*listed[seat], seat=seat)  # its receipt was lost

    def answer(self):
        orders, self._orders, names, briefs = self._orders, [], [], []
        known = {row.job for row in self.held.values()}
        for seat in range((self.seats or self.slots) if self.slots else 0):
            if self.queue and seat not in self.held:
                row = self.held[seat] = self.queue.popleft()
                row.seat, name = seat, row.name.encode()
                key = row.job, row.rollout, row.draw
                orders.append(ORDER.struct.pack(*key, seat, row.timeout_s, len(name), Do.GRANT, row.urgency))
                names.append(name)
                if row.job not in known:
                    known.add(row.job)
                    brief = msgspec.msgpack.encode(self.briefs[row.job])
                    briefs.append(BRIEF.struct.pack(row.job, len(brief)) + brief)
        text, packed, self._sent = b"".join(names), b"".join(briefs), self._sent + 1
        sizes = len(orders), len(text), len(packed), 0
        head = ANSWER.struct.pack(self.id, self.session, self._sent - 1, self.beat_s, *sizes, False)
        return b"".join([head, *orders, text, packed])
