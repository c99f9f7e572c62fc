"""All that scheduling needs of the reducers, and all that they need of it.

Any call that waits may raise `Unavailable`, and is then safe to repeat. A call about a job that has closed
raises `Conflict`, and one about a job that never was raises `NotFound`.
"""

from collections.abc import Callable, Collection, Coroutine, Sequence
from typing import Any, Protocol

import msgspec

from clippool.dispatch.places import Places
from clippool.dispatch.verdicts import Verdicts
from clippool.model.note import Note
from clippool.model.spec import Spec
from clippool.model.views import RunningRollout
from clippool.protocol.reports.values import Entry
from clippool.record.doubts import Doubts


class OpenJob(msgspec.Struct, frozen=True):
    id: str
    spec: Spec
    accepted_ms: int
    owner: str | None = None
    generation: int = 0
    taken_over: int = 0  # reports, from an earlier job
    doubted: tuple[str, ...] = ()  # the workers of those reports that were in doubt
    deadline_s: float = 0  # if it was lengthened
    versions: frozenset[str] = frozenset()  # of its task's code, that its team has allowed
    entry: Entry | None = None  # which a cell loads it by


class FleetView(msgspec.Struct, frozen=True):
    """For a running job's progress."""

    workers: int | None = None  # the live ones that may run it; None if the scheduler did not answer
    slow_workers: list[str] = []
    awaited_limit: str | None = None  # the name of a limit that it waits for, or "" for its own `max_running`
    running: list[RunningRollout] = []  # of the shard that was asked about
    awaits_check: bool = False  # all of it has run, and one of its workers is likely to be convicted
    waiting_for: str | None = None  # why its cell gives it no grants


class Listener(Protocol):
    """Scheduling's side."""

    def on_job(self, job: OpenJob) -> None:
        """An open job has a task, and this process may be its host. A repeat changes nothing.

        Called once any `from_job` reports are in, again after a redo, and again when the job moves here.
        Scheduling itself drops the jobs that move away.
        """

    def on_closed(self, job: str) -> None: ...

    def on_moved(self) -> None:
        """The port's `places` have changed."""

    def on_letters(self, sender: str, frame: bytes) -> None:
        """What another reducer gave to `send`."""

    async def on_ask(self, body: bytes) -> bytes:
        """Answer another reducer's `ask`. It may take a few seconds."""

    async def fleet(self, job: str, spec: Spec, shard: int | None) -> FleetView:
        """Any reducer may call this, for a job with a task. It never raises."""


class SchedulingPort(Protocol):
    """The reducers' side."""

    name: str
    verdicts: Verdicts
    doubts: Doubts
    places: Places
    deleted: Collection[int]  # the keys of the deleted jobs

    def listen(self, listener: Listener) -> None: ...

    def now(self) -> float:
        """Monotonic seconds."""

    def wall_s(self) -> float: ...

    def spawn(self, work: Coroutine[Any, Any, None]) -> None:
        """Run it in the background. `Unavailable` just ends it, and any other error stops the process."""

    def soon(self, work: Callable[[], None]) -> None:
        """Run a slice of work, of a few milliseconds, once votes and closes have had their turn."""

    def live_reducers(self) -> Sequence[str]: ...

    def note_forgotten(self) -> None:
        """Scheduling has dropped a job that was announced to it, and may need it again."""

    def send(self, reducer: str, frame: bytes) -> None:
        """It may be lost."""

    async def ask(self, reducer: str, body: bytes, timeout_s: float) -> bytes:
        """Call another reducer's `on_ask`. Raises `Unavailable` as soon as that reducer is taken for dead."""

    async def spec_and_owner(self, job: str) -> tuple[Spec, str | None]:
        """Of a closed job too."""

    async def note(self, job: str, note: Note) -> None:
        """Returns once they are durable, so that any later result has them."""

    async def redo(self, job: str, workers: Sequence[str], request: str, shards: Sequence[int] = ()) -> None:
        """Void the reports of these workers and shards. A repeat of `request` changes nothing.

        The job does not keep those workers out, since a verdict can be lifted.
        """

    async def closed_jobs_counting(self, workers: Sequence[str], since_ms: int) -> dict[str, list[str]]:
        """By worker: the final jobs with a task, accepted since then, that counted a report of that worker.

        Newest first. The search may stop after a thousand jobs or so.
        """

    async def limits(self, *, is_fresh: bool) -> dict[str, int | None]:
        """The size of each named limit, or None if it has been removed."""

    async def stored(self, prefix: str) -> dict[str, bytes]:
        """The small durable store: each key that starts with the prefix, and its value. May be stale."""

    async def store(self, key: str, value: bytes | None) -> None:
        """None deletes the key. The last write wins."""
