"""Stand-in workers whose seats are columns, so that one core can be tens of thousands of rollouts a second.

Each has a real worker's connection, and follows `wire.fleet`. All of them move together, once a tick. So a
slot stands idle for half a tick between two rollouts.
"""

import asyncio
import mmap
import secrets
import time
from functools import cache, partial

import msgspec
import numpy as np

from clippool.client.fleet_link import FleetLink
from clippool.client.transport.address import Access
from clippool.scheduler.columns import grouped, ranks
from clippool.wire import fleet
from clippool.wire.fleet import ANSWER, BRIEF, FRAME, Brief, Do, Happened, Hello
from clippool.wire.work import MAX_SLOTS, WorkerInfo

TICK_S, BIN_S, MAX_RUN_S, MAX_JOBS = 0.01, 0.1, 3600, 2**20
DIAL_S = 0.01  # about what a handshake costs its caller
STARTS, SAVES, FRAMES, SESSIONS, LATE_MS, BUSY = COUNTED = range(6)  # in each bin of time
FREE, WAITING, RUNNING, ENDED = range(4)
EVENT, HELD, ORDER = (np.dtype(layout.fields) for layout in (fleet.EVENT, fleet.HELD, fleet.ORDER))
SEAT = {
    "state": np.uint8,
    "kind": np.uint8,  # the last `Happened`
    "is_untold": bool,
    "is_hurried": bool,
    "job": np.uint64,
    "number": np.int64,  # of its job
    "rollout": np.uint32,
    "draw": np.uint32,
    "session": np.uint32,
    "began_at": float,
    "ended_at": float,
    "due_at": float,  # when it will end, if it is running
}
URI_START, URI_DIGITS = b"s3://evals/transcripts/run-", 16
URI_BYTES = len(URI_START) + URI_DIGITS
_HEX = np.frombuffer(b"".join(b"%02x" % byte for byte in range(256)), np.uint16)


def key_of(number, rollout):
    return (np.asarray(number, np.uint64) << np.uint64(32)) + np.asarray(rollout, np.uint64)


def scores_of(keys):
    """About 40% pass."""
    mixed = keys * np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ (mixed >> np.uint64(31))) * np.uint64(0xBF58476D1CE4E5B9)
    return (mixed < np.uint64(0.4 * 2**64)).astype("<f8")


def uris_of(keys):
    uris = np.empty((len(keys), URI_BYTES), np.uint8)
    uris[:, : len(URI_START)] = np.frombuffer(URI_START, np.uint8)
    uris[:, len(URI_START) :] = _HEX[keys.astype(">u8").view(np.uint8)].view(np.uint8).reshape(-1, URI_DIGITS)
    return uris.tobytes()


def _shared(kind, *shape):
    return np.frombuffer(mmap.mmap(-1, np.dtype(kind).itemsize * int(np.prod(shape))), kind).reshape(shape)


class Board:
    """What the fleet's processes share with the one that forked them."""

    def __init__(self, parts):
        self.zero_s = time.time()  # when the first bin begins
        self.counts = _shared(np.int32, parts, round(MAX_RUN_S / BIN_S), len(COUNTED))
        self.ended_s = _shared(float, MAX_JOBS)  # by job: when its last rollout ended
        self.surge = _shared(np.int32, 1)  # multiplies each worker's slots
        self.surge[0] = 1


class SharedAccess(Access):
    _parse = cache(Access._parse)  # so all of a process's workers share a context for TLS


class PacedLink(FleetLink):
    """Real workers have a core each for their handshakes. These take turns, before their time-outs begin."""

    _free_at = 0.0

    async def _call(self, address):
        if address.tls and self.is_down:
            PacedLink._free_at = max(PacedLink._free_at + DIAL_S, time.monotonic())
            await asyncio.sleep(PacedLink._free_at - time.monotonic())
        return await super()._call(address)


class Member:
    """One worker's connection and session."""

    def __init__(self, access, info, on_answer, on_reset):
        self.info, self.link = info, PacedLink(access)
        self.channel = self.link.channel(info.task, on_answer, on_reset)
        self.leader = self.session = self.sent = self.heard = 0
        self.beat_s = 1.0


class Fleet:
    """A seat's row is its number times the workers, plus its worker. A job's id ends with its number."""

    def __init__(self, names, slots, mean_s, board, part):
        """`names` has each worker's name, task and zone."""
        access, self._random = SharedAccess.of(None, None, None), np.random.default_rng()
        self._usual_slots, self._mean_s, self._board, self._counts = slots, mean_s, board, board.counts[part]
        self._members = [
            Member(
                access,
                WorkerInfo(*name, slots, code="stand-in", run_id=secrets.token_hex(8)),
                partial(self._on_answer, worker),
                partial(self._on_reset, worker),
            )
            for worker, name in enumerate(names)
        ]
        size = self._size = len(names)
        self._phase_s, self._beat_s = self._random.random(size), np.ones(size)
        self._beat_at, self._is_urgent = np.zeros(size), np.zeros(size, bool)
        self._busy, self._waiting = np.zeros(size, np.intp), np.zeros(0, np.intp)
        self._begun = np.zeros(size, np.intp)
        self._orders, self._ids, self._numbers = [], {}, {}
        for name, kind in SEAT.items():
            setattr(self, name, np.zeros(0, kind))
        self._grow(slots)

    async def run(self):
        async with asyncio.TaskGroup() as group:
            for member in self._members:
                group.create_task(member.link.run())
            while True:
                self._tick(now := time.monotonic())
                await asyncio.sleep(max(now + TICK_S - time.monotonic(), 0.001))
                late_ms = 1000 * (time.monotonic() - now - TICK_S)
                self._bin[LATE_MS] = max(self._bin[LATE_MS], late_ms)

    def _grow(self, seats):
        more = seats * self._size - len(self.state)
        for name, kind in SEAT.items():
            added = np.full(more, np.inf if name == "due_at" else 0, kind)
            setattr(self, name, np.concatenate([getattr(self, name), added]))

    def _on_reset(self, worker):
        self._members[worker].leader, self._is_urgent[worker] = 0, True

    def _on_answer(self, worker, answer):
        member = self._members[worker]
        leader, session, number, beat_s, orders, text, briefs, _, must_retell = ANSWER.struct.unpack_from(
            answer
        )
        if session != member.session or not (must_retell or leader == member.leader):
            return
        if not (must_retell or number == member.heard):
            self._on_reset(worker)
            return
        if beat_s != member.beat_s:
            member.beat_s = self._beat_s[worker] = beat_s
            self._beat_at[worker] = min(self._beat_at[worker], self._next_beat(worker, time.monotonic()))
        if must_retell:
            self._is_urgent[worker] |= bool(leader != member.leader or member.heard)
            member.leader, member.session, member.sent, member.heard = leader, session + 1, 0, 0
            return
        member.heard += 1
        if orders:
            self._orders.append(
                (worker, session, orders, answer[ANSWER.size : ANSWER.size + orders * ORDER.itemsize])
            )
        at = ANSWER.size + orders * ORDER.itemsize + text
        end = at + briefs
        while at < end:
            job, size = BRIEF.struct.unpack_from(answer, at)
            at += BRIEF.size + size
            if job not in self._ids:
                self._ids[job] = msgspec.msgpack.decode(answer[at - size : at], type=Brief).id
                self._numbers[job] = int(self._ids[job].rpartition("-")[2])

    def _next_beat(self, workers, now):
        phase_s, beat_s = self._phase_s[workers], self._beat_s[workers]
        return phase_s + (np.floor((now - phase_s) / beat_s) + 1) * beat_s

    def _tick(self, now):
        self._bin = self._counts[min(int((time.time() - self._board.zero_s) / BIN_S), len(self._counts) - 1)]
        self._slots = min(self._usual_slots * self._board.surge.item(), MAX_SLOTS)
        ended = (self.due_at <= now).nonzero()[0]
        self._board.ended_s[self.number[ended] % MAX_JOBS] = time.time()
        self._end(ended, Happened.SCORED, self.due_at[ended])
        if self._orders:
            self._obey(now)
        if len(self._waiting):
            self._start(now)
        self._bin[BUSY] = self._busy.sum()
        is_beat = self._beat_at <= now
        self._beat_at[is_beat] = self._next_beat(is_beat, now)
        if len(due := (is_beat | self._is_urgent).nonzero()[0]):
            self._is_urgent[due] = False
            self._send(due, now)

    def _end(self, rows, kind, at):
        self._busy -= np.bincount(rows[self.state[rows] == RUNNING] % self._size, minlength=self._size)
        self.state[rows], self.kind[rows], self.is_untold[rows] = ENDED, kind, True
        self.ended_at[rows], self.due_at[rows] = at, np.inf
        self._is_urgent[rows[self.is_hurried[rows] | (kind == Happened.DENIED)] % self._size] = True

    def _obey(self, now):
        workers, sessions, counts, pieces = zip(*self._orders, strict=True)
        orders, self._orders = np.frombuffer(b"".join(pieces), ORDER), []
        if (seats := int(orders["seat"].max()) + 1) * self._size > len(self.state):
            self._grow(seats + seats // 4)
        rows = orders["seat"].astype(np.intp) * self._size + np.repeat(workers, counts)
        kind, places = orders["kind"].copy(), np.arange(len(rows))
        forgotten = rows[kind == Do.FORGET]
        self._bin[SAVES] += np.count_nonzero(self.kind[forgotten] == Happened.SCORED)
        self._end(forgotten, 0, now)
        self.state[forgotten], self.is_untold[forgotten], self.is_hurried[forgotten] = FREE, False, False
        self._waiting = self._waiting[self.state[self._waiting] == WAITING]

        emptied_at = np.empty(len(self.state), np.int32)  # an order counts only after its seat's last FORGET
        emptied_at[rows] = -1
        emptied_at[forgotten] = places[kind == Do.FORGET]
        kind[places < emptied_at[rows]] = 0
        granted, grants = rows[is_grant := kind == Do.GRANT], orders[is_grant]
        if self.state[granted].any():
            raise RuntimeError("a seat that was not free got a grant")
        jobs, places = np.unique(grants["job"], return_inverse=True)
        self.number[granted] = np.array([self._numbers[job] for job in jobs.tolist()], np.int64)[places]
        self.state[granted], self.session[granted] = WAITING, np.repeat(sessions, counts)[is_grant]
        for name in "job", "rollout", "draw":
            getattr(self, name)[granted] = grants[name]
        self._waiting = np.concatenate([self._waiting, granted])
        if kind.max() > Do.FORGET:
            self._interrupt(rows, kind, now)

    def _interrupt(self, rows, kind, now):
        hurried = rows[(kind == Do.HURRY) & (self.state[rows] != FREE)]
        self.is_hurried[hurried] = True
        self._is_urgent[hurried[(self.state[hurried] == ENDED) & self.is_untold[hurried]] % self._size] = True
        is_stop = kind == Do.STOP
        denied = np.unique(rows[(is_stop | (kind == Do.RECALL)) & (self.state[rows] == WAITING)])
        self.began_at[denied] = now
        self._end(denied, Happened.DENIED, now)
        self._end(np.unique(rows[is_stop & (self.state[rows] == RUNNING)]), Happened.STOPPED, now)
        self._waiting = self._waiting[self.state[self._waiting] == WAITING]

    def _start(self, now):
        workers, free = self._waiting % self._size, self._slots - self._busy
        places = (free > 0)[workers].nonzero()[0]
        places = grouped(places, workers[places])
        places = places[ranks(workers[places]) < free[workers[places]]]
        rows, self._waiting = self._waiting[places], np.delete(self._waiting, places)
        self._busy += np.bincount(workers[places], minlength=self._size)
        self.state[rows], self.kind[rows], self.is_untold[rows] = RUNNING, Happened.STARTED, True
        self.began_at[rows] = now
        lengths_s = self._mean_s * self._random.uniform(0.5, 1.5, len(rows))
        is_first = (
            self._begun[workers[places]] < self._usual_slots
        )  # these are cut short, or all would end in waves
        lengths_s[is_first] *= self._random.random(np.count_nonzero(is_first))
        self.due_at[rows] = now + lengths_s
        self._begun += np.bincount(workers[places], minlength=self._size)
        self._bin[STARTS] += len(rows)

    def _send(self, due, now):
        members, hellos = [self._members[worker] for worker in due.tolist()], {}
        for worker, member in zip(due.tolist(), members, strict=True):
            if member.leader and not member.sent:
                hellos[member] = self._hello(worker)
        has_leader = np.array([bool(member.leader) for member in members])
        whose, seats = (self.is_untold.reshape(-1, self._size).T[due] & has_leader[:, None]).nonzero()
        rows, events = seats * self._size + due[whose], np.zeros(len(seats), EVENT)
        self.is_untold[rows] = False
        is_scored = (kind := self.kind[rows]) == Happened.SCORED
        events["seat"], events["kind"] = seats, kind
        events["seconds"] = np.where(kind == Happened.STARTED, now, self.ended_at[rows]) - self.began_at[rows]
        events["scores"], events["uri_bytes"] = is_scored, URI_BYTES * is_scored
        keys = key_of(self.number[rows[is_scored]], self.rollout[rows[is_scored]])
        told, scores, text = events.tobytes(), scores_of(keys).tobytes(), uris_of(keys)
        counts = (np.bincount(own, minlength=len(due)).tolist() for own in (whose, whose[is_scored]))
        event_at = score_at = 0
        for member, count, scored in zip(members, *counts, strict=True):
            hello = hellos.get(member, b"")
            sizes = count, scored, URI_BYTES * scored, len(hello)
            parts = (
                FRAME.struct.pack(member.leader, now, member.session, member.sent, *sizes, self._slots, 0),
                told[EVENT.itemsize * event_at : EVENT.itemsize * (event_at + count)],
                scores[8 * score_at : 8 * (score_at + scored)],
                text[URI_BYTES * score_at : URI_BYTES * (score_at + scored)],
                hello,
            )
            member.channel.send(b"".join(parts))
            member.sent, event_at, score_at = member.sent + 1, event_at + count, score_at + scored
        self._bin[FRAMES] += len(members)
        self._bin[SESSIONS] += len(hellos)

    def _hello(self, worker):
        seats = self.state[worker :: self._size].nonzero()[0]
        rows, held = seats * self._size + worker, np.zeros(len(seats), HELD)
        held["seat"], self.is_untold[rows] = seats, self.state[rows] > WAITING
        for name in "job", "rollout", "draw", "session":
            held[name] = getattr(self, name)[rows]
        jobs = {job: self._ids[job] for job in set(held["job"].tolist())}
        return msgspec.msgpack.encode(Hello(self._members[worker].info, held.tobytes(), jobs))
