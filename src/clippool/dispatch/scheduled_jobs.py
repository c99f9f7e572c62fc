"""Scheduling's view of the reducers. A job's replicas announce it to its host."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Collection, Coroutine, Sequence
from contextlib import suppress
from itertools import islice
from typing import Any

import msgspec
from msgspec.structs import replace

from clippool.dispatch.places import Places
from clippool.dispatch.port import FleetView, Listener, OpenJob
from clippool.dispatch.verdicts import Verdicts
from clippool.ledger.limits import read_limits
from clippool.ledger.store import PAST_ALL, Txn
from clippool.model import limits
from clippool.model.errors import Conflict, Unavailable
from clippool.model.note import Note
from clippool.model.ranges import ranges_of
from clippool.model.spec import Spec, key_of
from clippool.protocol.messages import Letters
from clippool.protocol.reports import values
from clippool.protocol.reports.values import Decision, Entry, Search
from clippool.protocol.timing import FAILURE_TIMEOUT_S
from clippool.reducer.jobs import owner_of
from clippool.reducer.process import Reducer

STORE_PREFIX = "scheduling/"
MAX_ANNOUNCED_JOBS = 200  # in one call, which also ends once its specs fill a slice
LISTINGS_AT_ONCE = 32
LEADS_SILENT_S, MAX_LEADS_SILENT_S = 1.0, 5.0  # a silent reducer keeps its cells so long
LEADS_LAGS = 4
CONFIRM_EVERY_S = 4 * FAILURE_TIMEOUT_S


class Announcement(msgspec.Struct):
    """Answered with the host's term. In a new one it may have dropped jobs, and needs them all."""

    opened: list[tuple[Entry, int]]  # with its generation
    closed: list[str]
    deadlines_s: dict[str, float] = {}  # of the jobs whose deadlines were lengthened
    versions: dict[str, list[str]] = {}  # of the jobs whose teams have allowed any


class _Audience:
    """What one host has yet to hear."""

    def __init__(self) -> None:
        self.term = b""
        self.unheard: dict[int, str] = {}  # job key -> id
        self.confirmed_at = 0.0


class ScheduledJobs:
    def __init__(self, reducer: Reducer) -> None:
        self.name, self._reducer, self._peers, self._jobs = reducer.name, reducer, reducer.peers, reducer.jobs
        self.verdicts, self.doubts = Verdicts(reducer), reducer.state.doubts
        self.deleted: Collection[int] = reducer.state.amendments.deleted
        self._task_of: dict[int, tuple[str, str]] = {}  # of the open jobs here: key -> (task, id)
        self._audiences: dict[str, _Audience] = defaultdict(_Audience)
        self._heard: list[str] = []
        self.places = Places([], self.now())
        self.note_forgotten()

    async def fleet(self, job_id: str, spec: Spec, shard: int | None) -> FleetView:
        return await self._listener.fleet(job_id, spec, shard)

    def listen(self, listener: Listener) -> None:
        reducer, self._listener = self._reducer, listener
        reducer.driver.on_decided.append(self._on_decided)
        reducer.replica.on_loosened = self._announce_soon
        self._peers.handle_extension("scheduling", listener.on_ask)
        self._peers.handle_extension("announce", self._on_announcement)
        self._peers.handle(Letters, lambda sender, letters, _: listener.on_letters(sender, letters.frame))
        for key, job in reducer.state.jobs.items():
            if job.entry:
                self._on_decided(key, job.entry)
        reducer.tasks.every(FAILURE_TIMEOUT_S, self._tick, CONFIRM_EVERY_S)

    # Who schedules

    def live_reducers(self) -> Sequence[str]:
        return self._heard

    def scheduler_of(self, task: str) -> str | None:
        return self.places.owner_of(task)

    def note_forgotten(self) -> None:
        self._term = self._reducer.ports.random.randbytes(8)

    async def _tick(self) -> None:
        peers, partition_map = self._peers, self._reducer.maps.current
        heard = list(filter(self._is_alive, peers.everyone))
        is_cut_off = not any(
            len({*one.reducers}.intersection(heard)) >= one.quorum for one in partition_map.placements
        )
        self._heard = [] if is_cut_off else heard
        candidates = [] if is_cut_off else self._reached_by_most(heard)
        before, self.places = self.places, self.places.after(candidates, self.now())
        if self.places is not before:
            for name in sorted(self._audiences.keys() - set(candidates)):
                del self._audiences[name]
            for key, (task, _) in self._task_of.items():
                if before.owner_of(task) != self.places.owner_of(task):
                    self._queue(key)
            self._listener.on_moved()
        for name, audience in self._audiences.items():
            if audience.unheard or self.now() - audience.confirmed_at > CONFIRM_EVERY_S:
                self._reducer.tasks.once(("announce", name), self._announce, name)

    def _is_alive(self, name: str) -> bool:
        """Moving jobs adds work, so a reducer that has some is waited for, and longer if it is busy."""
        peers = self._peers
        if not (name in peers.heartbeats and peers.heartbeats[name].run_id):
            return False
        patience_s = min(LEADS_SILENT_S + LEADS_LAGS * peers.lag_s(name), MAX_LEADS_SILENT_S)
        is_kept = name in self.places.reducers and peers.may_be_stalled(name, patience_s)
        return is_kept or (peers.is_live(name) and not peers.is_missed(name, patience_s))

    def _reached_by_most(self, heard: list[str]) -> list[str]:
        """Those that may schedule. Every reducer must pick the same, whichever of them it hears itself.

        So neither end of a broken link schedules, and a scheduler that others still hear is not replaced.
        One that stays far slower than its peers schedules only if no other can, unless that made it slow.
        """
        peers = self._peers
        kept = [name for name in self.places.reducers if name in peers.links.doubtful]
        beats = {name: peers.heartbeats[name] for name in heard}
        faults = {name: (beat.broken_links, beat.sheds_schedulers) for name, beat in beats.items()}
        least = min(faults.values(), default=None)
        return sorted({*kept, *(name for name in heard if faults[name] == least)})

    def _on_decided(self, key: int, value: Decision) -> None:
        if isinstance(value, Entry) and value.spec.task:
            self._task_of[key] = value.spec.task, value.id
        self._announce_soon(key)

    def _announce_soon(self, key: int) -> None:
        if key in self._task_of and (name := self._queue(key)):
            self._reducer.tasks.once(("announce", name), self._announce, name)

    def _queue(self, key: int) -> str | None:
        task, job_id = self._task_of[key]
        if name := self.places.owner_of(task):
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
                    if self.places.owner_of(task) == name:
                        self._queue(key)
            audience.term, audience.confirmed_at = term, self.now()
            if not audience.unheard:
                return

    async def _on_announcement(self, body: bytes) -> bytes:
        news = msgspec.msgpack.decode(body, type=Announcement)
        for entry, generation in news.opened:
            job = _open_job(entry, generation)
            if deadline_s := news.deadlines_s.get(entry.id):
                job = replace(job, deadline_s=deadline_s)
                self._reducer.tasks.once((entry.id, deadline_s), self._secure_deadline, entry.id, deadline_s)
            self._listener.on_job(replace(job, versions=frozenset(news.versions.get(entry.id, ()))))
        for job_id in news.closed:
            self._listener.on_closed(job_id)
        return self._term

    async def _secure_deadline(self, job: str, deadline_s: float) -> None:
        """A call that failed may have left it on one replica, and the host no longer prepares for the old."""
        while True:
            with suppress(Unavailable):
                await self._jobs.note(key_of(job), Note(deadline_s=deadline_s))
                return
            await asyncio.sleep(CONFIRM_EVERY_S)

    # The rest of `SchedulingPort`

    def now(self) -> float:
        return self._reducer.ports.clock.now()

    def wall_s(self) -> float:
        return self._reducer.ports.clock.wall_ns() / 1e9

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        self._reducer.tasks.spawn(work)

    def soon(self, work: Callable[[], None]) -> None:
        self._reducer.ports.background.soon(work)

    def send(self, reducer: str, frame: bytes) -> None:
        self._peers.tell(reducer, Letters(frame))

    async def ask(self, reducer: str, body: bytes, timeout_s: float) -> bytes:
        return await self._peers.call_extension(reducer, "scheduling", body, timeout_s)

    async def spec_and_owner(self, job: str) -> tuple[Spec, str | None]:
        return (found := await self._jobs.find_even_deleted(job)).spec, owner_of(found)

    async def note(self, job: str, note: Note) -> None:
        if await self._jobs.note(key_of(job), note, note.generation):
            raise Conflict(f"job {job} is closed")

    async def redo(self, job: str, workers: Sequence[str], request: str, shards: Sequence[int] = ()) -> None:
        await self._jobs.redo(job, ranges_of(shards), workers, request)

    async def closed_jobs_counting(self, workers: Sequence[str], since_ms: int) -> dict[str, list[str]]:
        async def jobs_of(worker: str) -> list[str]:
            search = Search(limits.MAX_PAGE_JOBS, status="final", since_ms=since_ms, worker=key_of(worker))
            return [job.id for job in (await self._reducer.listing.page(search)).jobs]

        found = dict[str, list[str]]()
        for start in range(0, len(workers), LISTINGS_AT_ONCE):
            some = workers[start : start + LISTINGS_AT_ONCE]
            found |= zip(some, await asyncio.gather(*map(jobs_of, some)), strict=True)
        return found

    async def limits(self, *, is_fresh: bool) -> dict[str, int | None]:
        return await read_limits(self._reducer.ports.store, is_fresh=is_fresh)

    async def stored(self, prefix: str) -> dict[str, bytes]:
        start = (STORE_PREFIX + prefix).encode()
        found = await self._reducer.ports.store.scan(start, start + PAST_ALL)
        return {one.key[len(STORE_PREFIX) :].decode(): one.value for one in found}

    async def store(self, key: str, value: bytes | None) -> None:
        name = (STORE_PREFIX + key).encode()
        store = self._reducer.ports.store
        (was,) = await store.read([name])
        puts, deletes = ({}, [name]) if value is None else ({name: value}, [])
        (now,) = await store.commit(Txn({name: was.revision if was else 0}, puts, deletes))
        if (now and now.value) != value:
            raise Unavailable(f"{key} was changed meanwhile")


def _open_job(entry: Entry, generation: int) -> OpenJob:
    return OpenJob(
        entry.id,
        entry.spec,
        entry.accepted_ms,
        entry.owner,
        generation,
        entry.taken_over,
        entry.doubted,
        entry=entry,
    )
