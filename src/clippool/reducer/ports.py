"""All that a reducer needs from the world, apart from the ledger's `Store`."""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass
from random import Random
from typing import Protocol, TypeVar

from clippool.ledger.store import Store
from clippool.model.cluster import Node
from clippool.protocol.values import Closed, Listed, Reports, Search

T = TypeVar("T")


class Clock(Protocol):
    def now(self) -> float:
        """Monotonic seconds, at the pace of the event loop's timers."""

    def wall_ns(self) -> int:
        """May be minutes off."""


class Network(Protocol):
    """Frames between reducers. Any may be lost, repeated or late."""

    def listen(self, on_frame: Callable[[str, memoryview], None], on_lost: Callable[[str], None]) -> None:
        """`on_lost` is a hint that the named reducer has died."""

    def set_nodes(self, nodes: Sequence[Node]) -> None: ...

    def send(self, reducer: str, frame: bytes) -> bool:
        """False if the frame is already known to be lost."""


class Log(Protocol):
    """Records in numbered segments. They become durable in the order in which they were appended."""

    segment: int  # a record appended now lands in this segment or a later one
    oldest_segment: int
    backlog_bytes: int

    @property
    def problem(self) -> str | None:
        """Why writes are stuck."""

    def replay(self) -> tuple[Iterable[bytes], bool]:
        """The readable records of earlier runs, and whether no more than a torn tail is missing."""

    def append(self, record: bytes) -> None: ...

    def when_durable(self, callback: Callable[[], None]) -> None:
        """Call back once all that was appended so far is on disk."""

    def drop_before(self, segment: int) -> None: ...

    def free_bytes(self) -> int: ...


class Archive(Protocol):
    """Closed jobs by key: the `Closed`, its counted reports, and reports that came late.

    Everything read is verified, and so is an absence. A copy that fails its check counts as lacking, for repair
    to fetch again. If the archive may have lost track of a job, it ends the process, and opens as not `intact`.
    The coroutines run beside the event loop, and raise `OSError` when the disk fails them.
    """

    intact: bool  # False if damage may have dropped a job, until `mark_intact`
    sequence: int  # counts commits, so that the log can tell an archive that is older than itself

    def lookup(self, key: int) -> Closed | None:
        """Runs on the event loop, for every new job. Raises `Unreadable`."""

    async def put(self, jobs: Sequence[tuple[int, Closed, Reports | None]]) -> None:
        """Durably. With None, the counted reports are lacking until repair finds them. Safe to repeat."""

    async def put_late(self, late: Sequence[tuple[int, Reports]]) -> None:
        """Durably. For each shard the first one stays. They expire with the counted reports."""

    async def counted(self, key: int) -> Reports | None:
        """Only if they match the job's digest."""

    async def late(self, key: int) -> Reports | None: ...

    async def search(self, search: Search) -> list[Listed]: ...

    async def expire(self, before_ms: int) -> None:
        """Drop the reports of jobs closed before then, and give their disk space back."""

    async def drop(self, partitions: Sequence[int]) -> None: ...

    async def mark_intact(self) -> None: ...


class Offload(Protocol):
    def __call__(self, work: Callable[[], T], /) -> Awaitable[T]:
        """Run long computation beside the event loop."""


@dataclass(frozen=True)
class Ports:
    clock: Clock
    network: Network
    log: Log
    archive: Archive
    store: Store
    offload: Offload
    random: Random
