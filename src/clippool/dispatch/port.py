"""What scheduling uses of its reducer. Any call that waits may raise `Unavailable`, and is safe to repeat."""

import asyncio
from collections.abc import Callable, Collection, Coroutine, Sequence
from typing import Any, Protocol

import msgspec

from clippool.dispatch.announcing import CONFIRM_EVERY_S, Announcer, JobListener
from clippool.dispatch.leadership import Leadership
from clippool.dispatch.places import Places
from clippool.dispatch.verdicts import Verdicts
from clippool.ledger.limits import read_limits
from clippool.ledger.store import PAST_ALL, Txn
from clippool.model import limits
from clippool.model.errors import Unavailable
from clippool.model.named_limits import Limit
from clippool.model.spec import Spec, key_of
from clippool.model.views import RunningRollout
from clippool.protocol.messages import Letters
from clippool.protocol.reports.values import Search
from clippool.protocol.timing import FAILURE_TIMEOUT_S
from clippool.reducer.jobs import owner_of
from clippool.reducer.process import Reducer

STORE_PREFIX = "scheduling/"
MAX_STORE_CALLS = 4  # at once. Thousands of tasks may start here together, and a late answer is no use


class FleetView(msgspec.Struct, frozen=True):
    """For a running job's progress."""

    workers: int | None = None  # the live ones that may run it; None if the scheduler did not answer
    slow_workers: list[str] = []
    running: list[RunningRollout] = []  # of the shard that was asked about
    waiting_for: str | None = None  # why its scheduler gives it no grants


class Listener(JobListener, Protocol):
    def on_moved(self) -> None:
        """The port's `places` have changed."""

    def on_letters(self, sender: str, frame: bytes) -> None:
        """What another reducer gave to `send`."""

    async def on_ask(self, body: bytes) -> bytes:
        """Answer another reducer's `ask`. It may take a few seconds."""


class SchedulingPort:
    def __init__(self, reducer: Reducer) -> None:
        self.name, self._reducer, self._peers = reducer.name, reducer, reducer.peers
        self.verdicts, self.doubts = Verdicts(reducer), reducer.state.doubts
        self.deleted: Collection[int] = reducer.state.amendments.deleted  # jobs' keys
        self._leadership, self._store_turns = Leadership(reducer), asyncio.Semaphore(MAX_STORE_CALLS)
        self._announcer = Announcer(reducer, self._leadership)

    def listen(self, listener: Listener) -> None:
        self._listener = listener
        self._peers.handle_extension("scheduling", listener.on_ask)
        self._peers.handle(Letters, lambda sender, letters, _: listener.on_letters(sender, letters.frame))
        self._announcer.listen(listener)
        self._reducer.tasks.every(FAILURE_TIMEOUT_S, self._tick, CONFIRM_EVERY_S)

    async def _tick(self) -> None:
        before = self.places
        self._leadership.review()
        if self.places is not before:
            self._announcer.on_moved(before)
            self._listener.on_moved()
        self._announcer.confirm()

    @property
    def places(self) -> Places:
        return self._leadership.places

    def live_reducers(self) -> Sequence[str]:
        return self._leadership.live

    def scheduler_of(self, task: str) -> str | None:
        return self.places.owner_of(task)

    def note_forgotten(self) -> None:
        """Scheduling has dropped a job that was announced to it, and may need it again."""
        self._announcer.begin_term()

    def now(self) -> float:
        """Monotonic seconds."""
        return self._reducer.ports.clock.now()

    def wall_s(self) -> float:
        return self._reducer.ports.clock.wall_ns() / 1e9

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        """Run it in the background. `Unavailable` just ends it, and any other error stops the process."""
        self._reducer.tasks.spawn(work)

    def soon(self, work: Callable[[], None]) -> None:
        """Run a slice of work, of a few milliseconds, once votes and closes have had their turn."""
        self._reducer.ports.background.soon(work)

    def send(self, reducer: str, frame: bytes) -> None:
        """It may be lost."""
        self._peers.tell(reducer, Letters(frame))

    async def ask(self, reducer: str, body: bytes, timeout_s: float) -> bytes:
        """Call another reducer's `on_ask`. Raises `Unavailable` as soon as that reducer is taken for dead."""
        return await self._peers.call_extension(reducer, "scheduling", body, timeout_s)

    async def spec_and_owner(self, job: str) -> tuple[Spec, str | None]:
        """Of a closed job too."""
        return (found := await self._reducer.jobs.find_even_deleted(job)).spec, owner_of(found)

    async def closed_jobs_counting(self, workers: Sequence[str], since_ms: int) -> dict[str, list[str]]:
        """By worker: the final jobs with a task, accepted since then, that counted a report of that worker.

        Newest first. The search stops after a page of jobs for each.
        """
        keys = list(map(key_of, workers))
        search = Search(limits.MAX_PAGE_JOBS, status="final", since_ms=since_ms, workers=keys)
        found, _ = await self._reducer.listing.counting(search)
        return {worker: found[key] for worker, key in zip(workers, keys, strict=True)}

    async def limits(self, *, is_fresh: bool) -> dict[str, Limit | None]:
        """Each named limit, or None if it has been removed."""
        return await read_limits(self._reducer.ports.store, is_fresh=is_fresh)

    async def stored(self, prefix: str) -> dict[str, bytes]:
        """The small durable store: each key that starts with the prefix, and its value. May be stale."""
        start = (STORE_PREFIX + prefix).encode()
        async with self._store_turns:
            found = await self._reducer.ports.store.scan(start, start + PAST_ALL)
        return {one.key[len(STORE_PREFIX) :].decode(): one.value for one in found}

    async def store(self, key: str, value: bytes | None) -> None:
        """None deletes the key. The last write wins."""
        name = (STORE_PREFIX + key).encode()
        store = self._reducer.ports.store
        puts, deletes = ({}, [name]) if value is None else ({name: value}, [])
        async with self._store_turns:
            (was,) = await store.read([name])
            (now,) = await store.commit(Txn({name: was.revision if was else 0}, puts, deletes))
        if (now and now.value) != value:
            raise Unavailable(f"{key} was changed meanwhile")
