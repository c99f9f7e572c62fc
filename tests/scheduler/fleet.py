"""A scripted worker that speaks `wire.fleet` in virtual time, and keeps a record of what it really ran."""

import heapq
import itertools
import struct
from dataclasses import dataclass
from typing import NamedTuple

import msgspec

from clippool.model.causes import Cause
from clippool.model.draws import Runner
from clippool.scheduler.interface import GATE_SHIFT
from clippool.wire.fleet import ANSWER, BRIEF, EVENT, FRAME, HELD, ORDER, Brief, Do, Happened, Hello, Leaving
from clippool.wire.work import WorkerInfo

PATIENCE_S = 2.5  # without an answer, after which a worker calls again


class Run(NamedTuple):
    """What a draw does, unless it is stopped."""

    seconds: float
    scores: tuple = (1.0,)
    kind: Happened = Happened.SCORED
    cause: Cause = Cause.NONE
    retry_s: float = 0
    kills: bool = False  # its worker, as it ends


def error(seconds=0.05):
    return Run(seconds, (), Happened.FAILED, Cause.ERROR)


@dataclass(slots=True, eq=False)
class Held:
    worker: "Worker"
    seat: int
    token: int
    rollout: int
    draw: int
    session: int
    timeout_s: float
    name: str
    brief: Brief
    began_at: float | None = None
    ended_at: float | None = None
    run: Run | None = None
    is_hurried: bool = False

    @property
    def shard(self):
        return self.rollout // self.brief.per_shard

    @property
    def is_trial(self):
        return self.draw >= 2**30


def frame_of(leader, clock_s, session, number, events=(), slots=1, is_leaving=False):
    """Each event is (seat, seconds, kind, scores, uri, trace, cause, retry_s), or a prefix of that."""
    rows, scores, text = [], [], []
    for event in events:
        seat, seconds, kind, own, uri, trace, cause, retry_s = *event, *((), b"", b"", 0, 0)[len(event) - 3 :]
        rows.append(EVENT.struct.pack(seat, seconds, retry_s, len(uri), len(trace), len(own), kind, cause))
        scores += own
        text += uri, trace
    joined = b"".join(text)
    head = FRAME.struct.pack(
        leader, clock_s, session, number, len(rows), len(scores), len(joined), 0, slots, is_leaving
    )
    return b"".join([head, *rows, struct.pack(f"<{len(scores)}d", *scores), joined])


class Answer(NamedTuple):
    leader: int
    session: int
    number: int
    beat_s: float
    must_retell: bool
    orders: list  # each as ORDER, with its name in place of that name's size
    briefs: dict
    refusal: str

    @classmethod
    def of(cls, data):
        *head, count, text_bytes, briefs_bytes, refusal_bytes, must_retell = ANSWER.struct.unpack_from(data)
        at = start = ANSWER.size + count * ORDER.size
        assert len(data) == at + text_bytes + briefs_bytes + refusal_bytes
        orders, briefs = [], {}
        for *first, size, kind, urgency in ORDER.struct.iter_unpack(data[ANSWER.size : at]):
            orders.append((*first, data[at : (at := at + size)].decode(), kind, urgency))
        assert at == start + text_bytes
        while at < len(data) - refusal_bytes:
            token, size = BRIEF.struct.unpack_from(data, at)
            at += BRIEF.size + size
            briefs[token] = msgspec.msgpack.decode(data[at - size : at], type=Brief)
        return cls(*head, must_retell, orders, briefs, data[at:].decode())


class Worker:
    def __init__(self, world, name, slots, slowness=1, task=None, gate=0, **info):
        self.world, self.slots, self.slowness, self.task = world, slots, slowness, task or world.task
        self.link, self.clock_s = gate << GATE_SHIFT | next(world.serials), world.random.uniform(0, 1e5)
        info = {"zone": name, "form": "rollout", "run_id": str(self.link), **info}
        self.info = WorkerInfo(name, "t:run", slots=slots, **info)
        version = self.info.task_version or self.info.code or ""
        self.key = Runner(name, self.info.team or "", "", self.info.run_id, version).key
        self.seats, self.news, self.waiting, self.order = {}, {}, [], itertools.count()
        self.briefs, self.holds = {}, {}
        self.leader = self.session = self.frames = self.answers = self.running = 0
        self.beat_s, self.beat_at, self.answered_at, self.refusal = 1.0, None, world.now, ""
        self.is_alive, self.is_cut_off, self.leaving = True, False, Leaving.NO
        self.beat_in(0.02 * world.random.random())

    def beat_in(self, wait_s):
        if self.beat_at is None or self.world.now + wait_s < self.beat_at:
            self.beat_at = self.world.now + wait_s
            self.world.at(self.beat_at, self.beat, self.beat_at)

    def beat(self, due_at):
        if self.is_alive and due_at == self.beat_at:
            if self.world.now > self.answered_at + PATIENCE_S:
                self.call_again()
            self.beat_at = None
            self.send()
            self.beat_in(self.beat_s * self.world.random.uniform(0.95, 1))

    def call_again(self):
        self.link, self.leader, self.answered_at = next(self.world.serials), 0, self.world.now

    def send(self, hello=None, is_leaving=False):
        now, events = self.world.now, []
        if self.leader:
            for seat, one in self.news.items():
                if one.ended_at is None:
                    events.append((seat, now - one.began_at, Happened.STARTED))
                else:
                    run, uri = one.run, b"s3://transcripts/%d/%d/%d" % (one.token, one.rollout, one.draw)
                    trace = b"Boom\n  at line 1" * (run.kind == Happened.FAILED)
                    events.append(
                        (seat, run.seconds, run.kind, run.scores, uri, trace, run.cause, run.retry_s)
                    )
            self.news, self.frames = {}, self.frames + 1
        number = max(self.frames - 1, 0)
        frame = frame_of(
            self.leader,
            self.clock_s + now,
            self.session,
            number,
            events,
            self.slots * (not self.leaving),
            is_leaving or self.leaving,
        )
        self.world.send(self, frame, hello)

    def hear(self, data):
        answer = Answer.of(data)
        if not self.is_alive or answer.session != self.session:
            return
        self.refusal = answer.refusal
        if answer.must_retell:
            self.retell(answer.leader)
        elif answer.leader == self.leader and answer.number != self.answers:
            self.leader = 0
            self.send()
        elif answer.leader == self.leader:
            self.answers, self.answered_at, self.beat_s = self.answers + 1, self.world.now, answer.beat_s
            self.beat_in(self.beat_s)
            self.briefs |= answer.briefs
            is_urgent = [self.obey(*order) for order in answer.orders]
            self.briefs = {token: self.briefs[token] for token in self.holds}
            self.start()
            if any(is_urgent):
                self.send()

    def retell(self, leader):
        self.leader, self.session, self.frames, self.answers = leader, self.session + 1, 0, 0
        self.news, self.answered_at = (
            {seat: one for seat, one in self.seats.items() if one.run},
            self.world.now,
        )
        rows = (
            HELD.struct.pack(one.token, one.rollout, one.draw, one.session, one.seat)
            for one in self.seats.values()
        )
        self.send(Hello(self.info, b"".join(rows), {token: self.briefs[token].id for token in self.holds}))

    def obey(self, token, rollout, draw, seat, timeout_s, name, kind, urgency):
        """Returns whether it has news to send at once."""
        if kind == Do.GRANT:
            assert seat not in self.seats
            one = Held(self, seat, token, rollout, draw, self.session, timeout_s, name, self.briefs[token])
            self.seats[seat], self.holds[token] = one, self.holds.get(token, 0) + 1
            self.world.note_grant(one)
            heapq.heappush(self.waiting, (-urgency, next(self.order), one))
            return False
        one = self.seats[seat]
        if kind == Do.FORGET:
            self.world.note_receipt(one)
            del self.seats[seat]
            self.news.pop(seat, None)
            self.holds[one.token] -= 1
            if not self.holds[one.token]:
                del self.holds[one.token]
        elif kind == Do.HURRY:
            one.is_hurried = True
            return one.ended_at is not None and seat in self.news
        elif one.run is None:
            self.end(one, Run(0, (), Happened.DENIED))
            return True
        elif kind == Do.STOP and one.ended_at is None:
            self.end(one, Run(self.world.now - one.began_at, (), Happened.STOPPED))
        return False

    def start(self):
        while self.waiting and self.running < self.slots and not self.leaving:
            if (one := heapq.heappop(self.waiting)[2]).run is None:
                run = self.task(one, self.world.random)
                run = run._replace(seconds=run.seconds * self.slowness) if self.slowness != 1 else run
                if 0 < one.timeout_s < run.seconds:
                    run = Run(one.timeout_s, (), Happened.FAILED, Cause.TIMEOUT)
                one.run, one.began_at, self.news[one.seat] = run, self.world.now, one
                self.running += 1
                self.world.note_start(one)
                self.world.at(self.world.now + run.seconds, self.finish, one)

    def finish(self, one):
        if one.ended_at is None and one.run.kills:
            self.die()
        elif one.ended_at is None:
            self.end(one, one.run)
            self.start()
            if one.is_hurried:
                self.send()

    def end(self, one, run):
        one.run, one.ended_at, self.news[one.seat] = run, self.world.now, one
        if one.began_at is not None:
            self.running -= 1
            self.world.busy_s += self.world.now - one.began_at

    def drain(self):
        self.leaving = Leaving.SOON
        self.send()

    def leave(self):
        self.die()
        self.send(is_leaving=True)

    def die(self):
        self.is_alive = False
        for one in self.seats.values():
            if one.began_at is not None and one.ended_at is None:
                self.end(one, Run(self.world.now - one.began_at, (), Happened.LOST, Cause.PREEMPTED))
