"""What a local cluster uses: processor time, memory and disk."""

import contextlib
import os
import re
from pathlib import Path

import psutil

from clippool.node.local import LocalCluster


class Meter:
    """Counts from when it is made. A process that dies keeps the processor time of its last sample."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._reducers: set[int] = set()
        self._processes: dict[int, psutil.Process] = {}
        self._cpu_s: dict[int, float] = {}
        self._written_bytes: dict[int, int] = {}
        self.reducer_rss_bytes = self.peak_reducer_rss_bytes = 0
        self.find_processes()
        self.sample()
        self._cpu_before_s, self._written_before = dict(self._cpu_s), sum(self._written_bytes.values())

    def find_processes(self) -> None:
        """Costs milliseconds, so it is kept out of the timed part."""
        for name in self._cluster.names:
            self._reducers.update(self._cluster.reducer_pids(name))
            for pid in self._cluster.pids(name):
                with contextlib.suppress(psutil.Error):
                    self._processes.setdefault(pid, psutil.Process(pid))

    def sample(self) -> None:
        self.reducer_rss_bytes = 0
        for pid, process in self._processes.items():
            with contextlib.suppress(psutil.Error, OSError):
                times = process.cpu_times()
                self._cpu_s[pid] = times.user + times.system
                self._written_bytes[pid] = process.io_counters().write_bytes
                if pid in self._reducers:
                    self.reducer_rss_bytes = max(self.reducer_rss_bytes, process.memory_info().rss)
                    self.peak_reducer_rss_bytes = max(self.peak_reducer_rss_bytes, _peak_rss_bytes(pid))

    def cpu_s(self, *, reducers_only: bool = False) -> float:
        pids = self._reducers & self._cpu_s.keys() if reducers_only else self._cpu_s
        return sum(self._cpu_s[pid] - self._cpu_before_s.get(pid, 0) for pid in pids)

    def written_bytes(self) -> int:
        """That all of its processes sent to their disks."""
        return sum(self._written_bytes.values()) - self._written_before

    def disk_bytes(self) -> int:
        """Of the fullest node."""
        return max(_folder_bytes(self._cluster.data_dir(name)) for name in self._cluster.names)


def _peak_rss_bytes(pid: int) -> int:
    """The kernel's own high-water mark, which no spike between two samples escapes."""
    found = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    return int(found[1]) * 1024 if found else 0


def _folder_bytes(folder: Path) -> int:
    total = 0
    for parent, _, files in os.walk(folder):
        for file in files:
            with contextlib.suppress(FileNotFoundError):
                total += os.stat(os.path.join(parent, file)).st_blocks * 512
    return total
