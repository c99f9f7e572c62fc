"""`SchedulingPort` for reducers that all hear of every job. They cannot redo, and keep few facts."""

import asyncio
from collections.abc import Coroutine, Sequence
from typing import Any

import numpy as np

from clippool.ledger.records import Entry
from clippool.ledger.store import PAST_ALL, Txn
from clippool.model.errors import Conflict, Unavailable
from clippool.model.report import Refusal, packed
from clippool.model.spec import key_of
from clippool.reducer.messages import Peek, Peeked
from clippool.reducer.process import Reducer
from clippool.reducer.table import from_bitmap
from clippool.server.scheduling_port import Facts, Listener, OpenJob, SoFar

PREFIX = "scheduling/"


class LedgerScheduling:
    def __init__(self, reducer: Reducer) -> None:
        self.name, self.now = reducer.name, reducer.ports.clock.now
        self._reducer, self._peers, self._store = reducer, reducer.peers, reducer.ports.store

    def listen(self, listener: Listener) -> None:
        def on_entry(_key: int, entry: Entry) -> None:
            if entry.spec.task:
                listener.on_job(OpenJob(entry.id, entry.spec, entry.accepted_ms))

        async def remind() -> None:
            for key, entry in list(self._reducer.directory.open.items()):
                if entry.spec.task and self.scheduler_of(entry.spec.task) == self.name:
                    on_entry(key, entry)

        self._reducer.directory.on_entry.append(on_entry)
        self._reducer.directory.on_closed.append(lambda _key, closed: listener.on_closed(closed.job.id))
        self._reducer.desk.fleet_of = listener.fleet
        self._reducer.tasks.every(1, remind)
        self._peers.handle_extension("scheduling", listener.on_ask)

    def wall_s(self) -> float:
        return self._reducer.ports.clock.wall_ns() / 1e9

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        self._reducer.tasks.spawn(work)

    def live_reducers(self) -> Sequence[str]:
        return [name for name in self._peers.everyone if self._peers.is_started(name)]

    def scheduler_of(self, task: str) -> str | None:
        if self._reducer.cut_off_from():
            return None
        return max(self.live_reducers(), key=lambda name: key_of(f"{name} {task}"), default=None)

    async def ask(self, reducer: str, body: bytes, timeout_s: float) -> bytes:
        return await self._peers.call_extension(reducer, "scheduling", body, timeout_s)

    async def _entry(self, job: str) -> Entry:
        entry = await self._reducer.directory.find(key_of(job))
        if not isinstance(entry, Entry):
            raise Conflict(f"job {job} is not open")
        return entry

    async def look_up(self, job: str) -> OpenJob:
        entry = await self._entry(job)
        return OpenJob(entry.id, entry.spec, entry.accepted_ms)

    async def so_far(self, job: str) -> SoFar:
        entry = await self._entry(job)
        pair: tuple[Peeked, Peeked] | None
        pair = await self._peers.poll(entry.reducers, Peek(key_of(job), entry)).quorum(lambda each: each.vote)
        if not pair or (entry.spec.from_job and not any(each.note.inherited for each in pair)):
            raise Unavailable(f"the replicas of job {job} cannot answer yet")
        first, second = (from_bitmap(each.have, entry.spec.shards) for each in pair)
        shards = np.flatnonzero(first & second).tolist()
        return SoFar(0, shards, [""] * len(shards))

    async def save(self, job: str, workers: Sequence[str], rows: bytes) -> list[Refusal]:
        size, save = packed(1).size, self._reducer.saver.save_records
        saves = (
            save(name, rows[at * size : (at + 1) * size], assigned=True) for at, name in enumerate(workers)
        )
        refused = []
        for at, outcome in enumerate(await asyncio.gather(*saves, return_exceptions=True)):
            if isinstance(outcome, BaseException):
                raise outcome
            refused += [Refusal(at, each.code, each.detail) for each in outcome]
        if any(each.code == "unavailable" for each in refused):
            raise Unavailable(f"the replicas of job {job} cannot save now")
        return refused

    async def note(self, job: str, facts: Facts) -> None:
        if facts.map_ended or facts.failures:
            await self._reducer.saver.note(key_of(job), map_ended=facts.map_ended, failures=facts.failures)

    async def redo(self, job: str, workers: Sequence[str], request: str) -> None:
        pass

    async def closed_jobs_counting(self, workers: Sequence[str], since_ms: int) -> dict[str, list[str]]:
        raise Unavailable("this cluster cannot search closed jobs by worker")

    async def stored(self, prefix: str) -> dict[str, bytes]:
        start = (PREFIX + prefix).encode()
        found = await self._store.scan(start, start + PAST_ALL)
        return {each.key.decode().removeprefix(PREFIX): each.value for each in found}

    async def store(self, key: str, value: bytes | None) -> None:
        whole = (PREFIX + key).encode()
        (was,) = await self._store.read([whole])
        puts, deletes = ({}, [whole]) if value is None else ({whole: value}, [])
        (now,) = await self._store.commit(Txn({whole: was.revision if was else 0}, puts, deletes))
        if (now and now.value) != value:
            raise Unavailable(f"{key} was changed meanwhile")
