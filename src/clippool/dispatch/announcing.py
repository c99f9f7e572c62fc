"""A job's replicas tell its task's leader when it opens, changes or closes, and tell a new leader again."""

import asyncio
from collections import defaultdict
from contextlib import suppress
from itertools import islice
from typing import Protocol

import msgspec

from clippool.dispatch.leadership import Leadership
from clippool.dispatch.places import Places
from clippool.model.errors import Unavailable
from clippool.model.note import Note
from clippool.model.spec import key_of
from clippool.protocol.reports import values
from clippool.protocol.reports.values import Decision, Entry
from clippool.protocol.timing import FAILURE_TIMEOUT_S
from clippool.reducer.process import Reducer

MAX_ANNOUNCED_JOBS = 200  # in one call, which also ends once its specs fill a slice
CONFIRM_EVERY_S = 4 * FAILURE_TIMEOUT_S


class JobListener(Protocol):
    def on_job(self, entry: Entry, generation: int, versions: frozenset[str], deadline_s: float) -> None:
        """An open job has a task, which this reducer may lead. A repeat changes nothing.

        Called once any `from_job` reports are in, again after a redo, and again when the task moves here.
        `versions` and `deadline_s` are as in `Note`.
        """

    def on_promised(self, entry: Entry, promised: int) -> None:
        """A replica has promised this epoch, which may be another leader's."""

    def on_closed(self, job: str) -> None: ...


class Announcement(msgspec.Struct):
    """Answered with the leader's term. In a new one it may have dropped jobs, and needs them all."""

    opened: list[tuple[Entry, int]]  # with its generation
    closed: list[str]
    deadlines_s: dict[str, float] = {}  # of the jobs whose deadlines were lengthened
    versions: dict[str, list[str]] = {}  # of the jobs whose teams have allowed any
    promised: dict[str, int] = {}  # the epochs of the jobs that have been claimed


class _Audience:
    """What one reducer has yet to hear."""

    def __init__(self) -> None:
        self.term = b""
        self.unheard: dict[int, str] = {}  # job key -> id
        self.confirmed_at = 0.0


class Announcer:
    def __init__(self, reducer: Reducer, leadership: Leadership) -> None:
        self._reducer, self._peers, self._leadership = reducer, reducer.peers, leadership
        self._now = reducer.ports.clock.now
        self._task_of: dict[int, tuple[str, str]] = {}  # of the open jobs here: key -> (task, id)
        self._audiences: dict[str, _Audience] = defaultdict(_Audience)
        self.begin_term()

    def listen(self, listener: JobListener) -> None:
        reducer, self._listener = self._reducer, listener
        reducer.driver.on_decided.append(self._on_decided)
        reducer.replica.on_loosened = reducer.replica.on_leader_needed = self._announce_soon
        self._peers.handle_extension("announce", self._on_announcement)
        for key, job in reducer.state.jobs.items():
            if job.entry:
                self._on_decided(key, job.entry)

    def begin_term(self) -> None:
        self._term = self._reducer.ports.random.randbytes(8)

    def on_moved(self, before: Places) -> None:
        places = self._leadership.places
        for name in sorted(self._audiences.keys() - set(places.reducers)):
            del self._audiences[name]
        for key, (task, _) in self._task_of.items():
            if before.owner_of(task) != places.owner_of(task):
                self._queue(key)

    def confirm(self) -> None:
        """Repeat what went unheard, and find out about new terms."""
        for name, audience in self._audiences.items():
            if audience.unheard or self._now() - audience.confirmed_at > CONFIRM_EVERY_S:
                self._reducer.tasks.once(("announce", name), self._announce, name)

    def _on_decided(self, key: int, value: Decision) -> None:
        if isinstance(value, Entry) and value.spec.task:
            self._task_of[key] = value.spec.task, value.id
        self._announce_soon(key)

    def _announce_soon(self, key: int) -> None:
        if key in self._task_of and (name := self._queue(key)):
            self._reducer.tasks.once(("announce", name), self._announce, name)

    def _queue(self, key: int) -> str | None:
        task, job_id = self._task_of[key]
        if name := self._leadership.places.owner_of(task):
            self._audiences[name].unheard[key] = job_id
        return name

    async def _announce(self, name: str) -> None:
        audience, state = self._audiences[name], self._reducer.state
        while audience is self._audiences.get(name):
            told, news, size = dict[int, str](), Announcement([], []), 0
            for key in list(islice(audience.unheard, MAX_ANNOUNCED_JOBS)):
                if size > values.SLICE_BYTES:
                    break
                told[key] = job_id = audience.unheard.pop(key)
                if (job := state.jobs.get(key)) and job.entry:
                    news.opened.append((job.entry, job.table.generation))
                    size += len(job.entry.stored.packed)
                    if job.notes.deadline_s:
                        news.deadlines_s[job_id] = job.notes.deadline_s
                    if job.notes.versions:
                        news.versions[job_id] = sorted(job.notes.versions)
                    if job.table.draws.promised:
                        news.promised[job_id] = job.table.draws.promised
                elif key in state.unarchived or key in self._reducer.ports.archive:
                    news.closed.append(job_id)
            try:
                term = await self._peers.call_extension(name, "announce", msgspec.msgpack.encode(news))
            except Unavailable:
                audience.unheard |= told
                return
            for key in told:
                if key not in state.jobs and key not in audience.unheard:
                    self._task_of.pop(key, None)
            if audience.term not in (b"", term):
                for key, (task, _) in self._task_of.items():
                    if self._leadership.places.owner_of(task) == name:
                        self._queue(key)
            audience.term, audience.confirmed_at = term, self._now()
            if not audience.unheard:
                return

    async def _on_announcement(self, body: bytes) -> bytes:
        news = msgspec.msgpack.decode(body, type=Announcement)
        for entry, generation in news.opened:
            if deadline_s := news.deadlines_s.get(entry.id, 0):
                self._reducer.tasks.once((entry.id, deadline_s), self._secure_deadline, entry.id, deadline_s)
            self._listener.on_job(entry, generation, frozenset(news.versions.get(entry.id, ())), deadline_s)
            if promised := news.promised.get(entry.id):
                self._listener.on_promised(entry, promised)
        for job_id in news.closed:
            self._listener.on_closed(job_id)
        return self._term

    async def _secure_deadline(self, job: str, deadline_s: float) -> None:
        """A call that failed may have left it on one replica, and the leader no longer plans for the old."""
        while True:
            with suppress(Unavailable):
                await self._reducer.jobs.note(key_of(job), Note(deadline_s=deadline_s))
                return
            await asyncio.sleep(CONFIRM_EVERY_S)
