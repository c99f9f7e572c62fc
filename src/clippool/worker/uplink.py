"""One task's side of `wire/fleet.py`: its sessions, its seats, and the packing of its frames."""

import math
import struct
from collections.abc import Iterator

import msgspec

from clippool.model.causes import Cause
from clippool.wire.fleet import (
    ANSWER,
    BRIEF,
    EVENT,
    FRAME,
    HELD,
    MAX_FRAME_BYTES,
    MAX_TRACE_BYTES,
    ORDER,
    Brief,
    Happened,
    Hello,
    Leaving,
)
from clippool.wire.parity import ANY_LEADER
from clippool.wire.work import MAX_SLOTS, WorkerInfo
from clippool.worker.draw import Draw
from clippool.worker.meters import Meters

FIRST_BEAT_S, MIN_BEAT_S = 1.0, 0.001
SPARE_BRIEFS = 64  # kept beyond those of the jobs in its seats
_ROOM_BYTES = MAX_FRAME_BYTES // 2  # for a frame's ends. Starts and a `Hello` fit in the rest

Order = tuple[int, int, int, int, float, int, int, int]  # as ORDER

_brief_of = msgspec.msgpack.Decoder(Brief).decode
_pack_event = EVENT.struct.pack
_STARTED = int(Happened.STARTED)


class Uplink:
    """`phase_s` is where its beats fall. A worker's tasks share it, so that their frames share a wake-up."""

    def __init__(self, info: WorkerInfo, phase_s: float, rest_s: float = 0) -> None:
        self.info, self._phase_s, self._rest_s = info, phase_s, rest_s
        self.seats: dict[int, Draw] = {}
        self.untold: dict[
            int, Draw
        ] = {}  # by seat: those that have started or ended since they were last told
        self.briefs: dict[int, Brief] = {}
        self.priorities: dict[int, int] = {}  # by job, where that has changed since its brief came
        self.meters = Meters(lambda: (one.grant.job for one in self.seats.values()))
        self.leader = self.session = 0
        self.refusal = ""
        self.affinity: str | None = None  # see `turns`
        self.is_pinned = self.is_draining = self._has_parity = self._is_resting = False
        self.is_answered = False  # in this session, and since the worker began to drain
        self.beat_at = -math.inf
        self.urgent_at = math.inf  # when a frame must go, apart from the beat
        self._beat_s, self._is_steady = FIRST_BEAT_S, True  # the second: it is as at the last beat
        self._clock_s = -math.inf  # of its last frame
        self._sent = self._heard = self._drained_in = 0
        self._most_briefs = SPARE_BRIEFS

    def reset(self, now: float) -> None:
        """Frames or answers may have been lost."""
        self.leader, self.urgent_at, self.is_answered = 0, now, False

    def read(self, answer: bytes, now: float) -> tuple[Iterator[Order], bytes] | None:
        """The orders of an answer that is to be obeyed, and their shards' names."""
        leader, session, number, beat_s, orders, *sizes, must_retell = ANSWER.struct.unpack_from(answer)
        if session != self.session or not (must_retell or (leader == self.leader and leader)):
            return None
        text_at = ANSWER.size + orders * ORDER.size
        briefs_at = text_at + sizes[0]
        refusal_at = briefs_at + sizes[1]
        if len(answer) != refusal_at + sizes[2] or not (must_retell or number == self._heard):
            self.reset(now)
            return None
        self.refusal = answer[refusal_at:].decode(errors="replace")
        if beat_s >= MIN_BEAT_S:
            self._change_beat(beat_s, now)
        if must_retell:
            self._begin_session(leader, now)
            return None
        self._heard, self.is_answered = self._heard + 1, True
        while briefs_at < refusal_at:
            job, size = BRIEF.struct.unpack_from(answer, briefs_at)
            briefs_at += BRIEF.size + size
            brief = self.briefs[job] = _brief_of(answer[briefs_at - size : briefs_at])
            self._has_parity |= bool(brief.parity)
            self.priorities.pop(job, None)
        return ORDER.struct.iter_unpack(answer[ANSWER.size : text_at]), answer[text_at : text_at + sizes[0]]

    def _change_beat(self, beat_s: float, now: float) -> None:
        """Any answer may change it. The same share of a beat is left, so workers stay out of step."""
        if is_resting := 0 < self._rest_s == beat_s:  # only until its next frame, whose answer may be lost
            self.beat_at, beat_s = self._next_beat(now, beat_s), FIRST_BEAT_S
        elif self._is_resting:
            self.beat_at = now
        elif beat_s != self._beat_s and self.beat_at > now:
            self.beat_at = now + (self.beat_at - now) * beat_s / self._beat_s
        self._is_steady &= beat_s == self._beat_s
        self._beat_s, self._is_resting = beat_s, is_resting

    def _begin_session(self, leader: int, now: float) -> None:
        """A leader that has just turned down a `Hello` gets the next one by the beat."""
        if leader != self.leader or self._heard:
            self.urgent_at = now
        self.leader, self.session = leader, self.session + 1
        self._sent, self._heard, self.is_answered = 0, 0, False
        self.meters.retell()
        self.untold = {seat: one for seat, one in self.seats.items() if one.end or one.started_at is not None}

    def drain(self, now: float) -> None:
        self.urgent_at, self.is_answered, self.is_draining, self._drained_in = now, False, True, self.session

    def confirm(self, now: float) -> None:
        """Before it leaves. Only a new session's answer is sure to have been sent after its drain began."""
        if self.is_answered and self.session == self._drained_in:
            self._begin_session(self.leader, now)

    def parity(self) -> tuple[int, int] | None:
        """The K and M of the widest code among its seats' jobs."""
        if not self._has_parity:
            return None
        codes = {draw.brief.parity for draw in self.seats.values() if draw.brief.parity}
        self._has_parity = bool(codes)
        return max(sorted(codes), key=sum, default=None)

    def whole_frame(self, now: float) -> bytes:
        """A session of one frame, as `wire.parity` has it. The next frame names no leader."""
        self._begin_session(ANY_LEADER, now)
        frame, self.leader = self.frames(now, 0)[0], 0
        return frame

    def priority_of(self, draw: Draw) -> int:
        return self.priorities.get(draw.grant.job, draw.brief.priority)

    def forget(self, seat: int) -> Draw | None:
        self.untold.pop(seat, None)
        return self.seats.pop(seat, None)

    def note(self, draw: Draw) -> None:
        """It has started or ended."""
        if self.seats.get(draw.seat) is draw:
            self.untold[draw.seat] = draw
            if draw.end and (draw.is_hurried or draw.started_at is None):
                self.urgent_at = min(self.urgent_at, draw.tell_at)

    def frames(self, now: float, slots: int, is_leaving: bool = False) -> list[bytes]:
        """One frame, unless its ends are too large. Only the last frame then moves the clock."""
        if self.beat_at <= now or self._is_resting:
            self.beat_at = self._next_beat(now, self._beat_s) if self._is_steady else now + self._beat_s
            self._is_steady, self._is_resting = True, False
        self.urgent_at = math.inf
        if len(self.briefs) > self._most_briefs:
            self.briefs = {one.grant.job: one.brief for one in self.seats.values()}
            self._most_briefs = len(self.briefs) + SPARE_BRIEFS
        frames: list[bytes] = []
        starts: list[bytes] = []
        ends: list[bytes] = []
        scores: list[float] = []
        text = bytearray()
        later: dict[int, Draw] = {}
        for seat, draw in self.untold.items() if self.leader else ():
            end, started_at = draw.end, draw.started_at
            if end and draw.length_s is None:
                # No less than an age that a frame has implied. A stop may be dated before the start.
                ended_at = max(end.at, self._clock_s)
                draw.length_s = 0.0 if started_at is None else max(ended_at - started_at, 0.0)
            if end and draw.tell_at <= now:
                if len(text) + 8 * len(scores) + EVENT.size * len(ends) > _ROOM_BYTES:
                    clock_s = now if self._clock_s == -math.inf else self._clock_s
                    frames.append(self._frame(clock_s, ends, scores, text, slots, False))
                    ends, scores, text = [], [], bytearray()
                draw.seconds = draw.length_s
                uri, trace = draw.uri.encode(), _trace_bytes(end.trace) if end.trace else b""
                sizes, kind = (len(uri), len(trace), len(end.scores)), end.kind + draw.along
                ends.append(_pack_event(seat, draw.seconds, end.retry_s, *sizes, kind, end.cause))
                scores += [math.nan if score is None else score for score in end.scores]
                text += uri + trace
            elif started_at is None or started_at > now:
                later[seat] = draw
            elif end:
                if draw.hold_told_in != self.session:
                    is_own = end.kind is Happened.FAILED and not end.is_doubtful
                    cause = end.cause if is_own else Cause.PREEMPTED
                    kind = _STARTED + draw.along
                    starts.append(_pack_event(seat, draw.length_s, draw.asks_for, 0, 0, 0, kind, cause))
                    draw.hold_told_in = self.session
                later[seat], slots = draw, slots and min(slots + (not draw.call), MAX_SLOTS)
                self.urgent_at = min(self.urgent_at, draw.tell_at if draw.is_hurried else math.inf)
            elif draw.start_told_in != self.session:
                starts.append(_pack_event(seat, now - started_at, 0, 0, 0, 0, _STARTED + draw.along, 0))
                draw.start_told_in = self.session
        frames.append(self._frame(now, ends + starts, scores, text, slots, is_leaving))
        if self.leader:
            self.untold, self._clock_s = later, now
        return frames

    def _frame(
        self,
        clock_s: float,
        events: list[bytes],
        scores: list[float],
        text: bytearray,
        slots: int,
        last: bool,
    ) -> bytes:
        hello = self._hello(clock_s) if self.leader and not self._sent else b""
        readings = self.meters.take() if self.meters.untold and self.leader else b""
        sizes = len(events), len(scores), len(text), len(hello)
        leaving = Leaving.NOW if last else Leaving.SOON if self.is_draining else Leaving.NO
        head = FRAME.struct.pack(self.leader, clock_s, self.session, self._sent, *sizes, slots, leaving)
        self._sent += 1
        return b"".join([head, *events, struct.pack(f"<{len(scores)}d", *scores), text, readings, hello])

    def _hello(self, now: float) -> bytes:
        draws = self.seats.values()
        held = (
            HELD.struct.pack(d.grant.job, d.grant.rollout, d.grant.draw, d.session, d.seat) for d in draws
        )
        jobs = {draw.grant.job: draw.brief.id for draw in draws}
        waits = {one.seat: wait for one in draws if one.call and (wait := one.call.wait_of(one, now))}
        return msgspec.msgpack.encode(
            Hello(self.info, b"".join(held), jobs, self.affinity, waits, self._rest_s, self.is_pinned, True)
        )

    def _next_beat(self, now: float, beat_s: float) -> float:
        return self._phase_s + beat_s * (math.floor((now - self._phase_s) / beat_s + 1e-6) + 1)


def _trace_bytes(trace: str) -> bytes:
    return trace.encode()[:MAX_TRACE_BYTES].decode(errors="ignore").encode()
