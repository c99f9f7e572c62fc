"""All that a reducer needs from the world, apart from the ledger's `Store`."""

from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from random import Random
from typing import Protocol, TypeVar

from clippool.ledger.store import Store
from clippool.model.cluster import Node
from clippool.protocol.messages import Heartbeat
from clippool.reducer.background import Background
from clippool.storage.archive import Archive as Archive

T = TypeVar("T")


class Clock(Protocol):
    def now(self) -> float:
        """Monotonic seconds, at the pace of the event loop's timers."""

    def wall_ns(self) -> int:
        """May be minutes off."""

    def busy_s(self) -> float:
        """The processor time that the event loop has used, without work that only fills its idle time."""


class Processor(Protocol):
    cores: float  # this reducer's part of its machine
    quickness: float  # of a core, as a multiple of that for which `FIRST_SPEED_PER_CORE` was measured
    cpus: bytes  # as in its heartbeat

    def share_with(self, heartbeats: Mapping[str, Heartbeat]) -> None:
        """Work out `cores` again. A reducer of this machine that has not said otherwise shares our cores."""

    def waited_s(self) -> float:
        """The time for which the event loop has had work, and no core to do it on."""

    def threads_s(self) -> float:
        """The processor time that this reducer's other threads have used."""

    def system_calls(self) -> int:
        """The event loop's reads and writes so far."""


class OwnCore:
    """A `Processor` that never waits for its core, for simulations."""

    cores, quickness, cpus = 1.0, 1.0, b""

    def share_with(self, heartbeats: Mapping[str, Heartbeat]) -> None:
        pass

    def waited_s(self) -> float:
        return 0

    def threads_s(self) -> float:
        return 0

    def system_calls(self) -> int:
        return 0


class Network(Protocol):
    """Frames between reducers. Any may be lost, repeated or late."""

    def listen(self, on_frame: Callable[[str, memoryview], None], on_lost: Callable[[str], None]) -> None:
        """`on_lost` is a hint that the named reducer has died."""

    def set_nodes(self, nodes: Sequence[Node]) -> None: ...

    def send(self, reducer: str, frame: bytes) -> bool:
        """False if the frame is already known to be lost."""

    def flush(self) -> None:
        """Write what was sent now. Otherwise it waits for the event loop's next pass."""

    def arriving_bytes(self, reducer: str) -> int:
        """How much has come of a frame from that reducer that is not whole yet."""


class Log(Protocol):
    """Records in numbered segments. They become durable in the order in which they were appended."""

    segment: int  # a record appended now lands in this segment or a later one
    oldest_segment: int
    backlog_bytes: int
    knows_its_end: bool  # if not, the last records that earlier runs confirmed may be gone unnoticed
    witnessed_id: str | None  # the last run's `supervision_id`, if a witness shows that nothing of it is gone

    @property
    def problem(self) -> str | None:
        """Why writes are stuck."""

    def replay(self) -> tuple[Iterable[bytes], bool]:
        """The readable records of earlier runs, and whether no more than a torn tail is missing."""

    def append(self, record: bytes) -> None: ...

    def flush(self) -> None:
        """Start writing what was appended, unless a write is under way. Otherwise it waits for that pass."""

    def when_durable(self, callback: Callable[[], None]) -> None:
        """Call back once all that was appended so far is on disk."""

    def start_afresh(self) -> None:
        """Put the next record in a new segment. Once earlier ones are dropped, nothing stays of them."""

    def drop_before(self, segment: int) -> None: ...

    def free_bytes(self) -> int: ...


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
    processor: Processor = field(default_factory=OwnCore)
    release: str = ""  # of the program, for heartbeats

    @cached_property
    def background(self) -> Background:
        return Background(self.clock.now, self.clock.busy_s)
