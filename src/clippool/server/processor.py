"""What the kernel says of a reducer's processor."""

import os
from collections.abc import Sequence

from clippool.model.cluster import Node


def _open(name: str) -> int | None:
    try:
        return os.open(f"/proc/thread-self/{name}", os.O_RDONLY)
    except OSError:  # some sandboxes lack it. Admission then goes by processor time and queues alone
        return None


def _words(descriptor: int) -> list[bytes]:
    return os.pread(descriptor, 512, 0).split()


class SystemProcessor:
    """Make it in the event loop's thread."""

    def __init__(self, node: Node, nodes: Sequence[Node]) -> None:
        on_this_machine = sum(other.reducers for other in nodes if other.host == node.host)
        self.cores = len(os.sched_getaffinity(0)) / on_this_machine
        self._schedstat, self._io = _open("schedstat"), _open("io")

    def waited_s(self) -> float:
        return int(_words(self._schedstat)[1]) / 1e9 if self._schedstat else 0

    def system_calls(self) -> int:
        return sum(map(int, _words(self._io)[5:8:2])) if self._io else 0  # syscr and syscw
