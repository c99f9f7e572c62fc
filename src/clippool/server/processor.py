"""What the kernel says of a reducer's processor."""

import os
import time
import timeit
from collections.abc import Mapping, Sequence
from functools import lru_cache

from clippool.model import cgroups
from clippool.model.cluster import Node
from clippool.protocol.messages import Heartbeat
from clippool.protocol.placement.layout import reducers_of

PROBE_STEPS, USUAL_STEP_S = 5000, 30e-9


def _quickness() -> float:
    """From a few milliseconds of plain Python. A low figure may be only a busy start, so none is under 1."""
    best_s = min(timeit.repeat(lambda: sum(one * one for one in range(PROBE_STEPS)), number=1, repeat=20))
    return max(PROBE_STEPS * USUAL_STEP_S / max(best_s, 1e-5), 1)


def _open(name: str) -> int | None:
    try:
        return os.open(f"/proc/thread-self/{name}", os.O_RDONLY)
    except OSError:  # some sandboxes lack it. Admission then goes by processor time and queues alone
        return None


def _words(descriptor: int) -> list[bytes]:
    return os.pread(descriptor, 512, 0).split()


@lru_cache(1)
def _part_of(own: bytes, everyones: tuple[bytes, ...]) -> float:
    """Each core is split among the reducers that may run on it."""
    return sum(
        1 / sum(cpus[cpu : cpu + 1] == b"\1" for cpus in everyones) for cpu, may in enumerate(own) if may
    )


class SystemProcessor:
    """Make it in the event loop's thread."""

    def __init__(self, node: Node, nodes: Sequence[Node]) -> None:
        allowed = os.sched_getaffinity(0)
        self.cpus = bytes(cpu in allowed for cpu in range(max(allowed) + 1))
        self._on_this_machine = list(reducers_of([other for other in nodes if other.host == node.host]))
        self._quota = cgroups.cpu_limit() / node.reducers
        self.share_with({})
        self.quickness = _quickness()
        self._schedstat, self._io = _open("schedstat"), _open("io")

    def share_with(self, heartbeats: Mapping[str, Heartbeat]) -> None:
        told = (heartbeats[name].cpus if name in heartbeats else b"" for name in self._on_this_machine)
        self.cores = min(_part_of(self.cpus, tuple(cpus or self.cpus for cpus in told)), self._quota)

    def waited_s(self) -> float:
        return int(_words(self._schedstat)[1]) / 1e9 if self._schedstat else 0

    def threads_s(self) -> float:
        return time.process_time() - time.thread_time()

    def system_calls(self) -> int:
        return sum(map(int, _words(self._io)[5:8:2])) if self._io else 0  # syscr and syscw
