"""What a local cluster uses: processor time, memory and disk."""

import contextlib
import os
import re
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

import psutil

from clippool.node.local import LocalCluster

RESET_PEAK = "5"

T = TypeVar("T")


class Meter:
    """Counts from when it is made. A process that dies keeps the processor time of its last sample."""

    def __init__(self, cluster: LocalCluster) -> None:
        self._cluster = cluster
        self._reducers: dict[int, str] = {}  # the node of each
        self._peak_bytes: dict[int, int] = {}
        self._processes: dict[int, psutil.Process] = {}
        self._cpu_s: dict[int, float] = {}
        self._written_bytes: dict[int, int] = {}
        self._table_bytes: dict[int, int] = {}
        self._samples = 0
        self.reducer_rss_bytes = self.peak_reducer_rss_bytes = self.peak_beside_tables_bytes = 0
        self.find_processes()
        self.sample()
        self._cpu_before_s, self._written_before = dict(self._cpu_s), sum(self._written_bytes.values())

    def find_processes(self) -> None:
        """Costs milliseconds, so it is kept out of the timed part."""
        for name in self._cluster.names:
            self._reducers.update(dict.fromkeys(self._cluster.reducer_pids(name), name))
            for pid in self._cluster.pids(name):
                with contextlib.suppress(psutil.Error):
                    self._processes.setdefault(pid, psutil.Process(pid))

    def sample(self) -> None:
        self.reducer_rss_bytes, self._samples = 0, self._samples + 1
        for pid, process in self._processes.items():
            with contextlib.suppress(psutil.Error, OSError):
                times = process.cpu_times()
                self._cpu_s[pid] = times.user + times.system
                self._written_bytes[pid] = process.io_counters().write_bytes
                if pid in self._reducers:
                    self.reducer_rss_bytes = max(self.reducer_rss_bytes, rss := process.memory_info().rss)
                    self._note_peak(pid, rss)

    def _note_peak(self, pid: int, rss: int) -> None:
        """Measuring tables takes up to 30 ms, so a reducer waits its turn unless it may have set a record."""
        peak, tables = _take_peak_rss_bytes(pid), self._table_bytes
        is_turn = pid == sorted(self._reducers)[self._samples % len(self._reducers)]
        if is_turn or peak - tables.get(pid, 0) > self.peak_beside_tables_bytes:
            before, tables[pid] = tables.get(pid, 0), _table_bytes(pid)
            # A table that has gone since is taken to have been there at the peak, as it is while it closes.
            beside = max(rss - tables[pid], peak - max(before, tables[pid]))
            self.peak_beside_tables_bytes = max(self.peak_beside_tables_bytes, beside)
        self.peak_reducer_rss_bytes = max(self.peak_reducer_rss_bytes, peak)
        self._peak_bytes[pid] = max(self._peak_bytes.get(pid, 0), peak)

    def cpu_s(self, *, reducers_only: bool = False) -> float:
        pids = self._reducers.keys() & self._cpu_s.keys() if reducers_only else self._cpu_s
        return sum(self._cpu_s[pid] - self._cpu_before_s.get(pid, 0) for pid in pids)

    def cpu_s_by_reducer(self) -> dict[str, list[float]]:
        return self._by_node(lambda pid: self._cpu_s.get(pid, 0) - self._cpu_before_s.get(pid, 0))

    def peak_bytes_by_reducer(self) -> dict[str, list[int]]:
        return self._by_node(lambda pid: self._peak_bytes.get(pid, 0))

    def _by_node(self, value_of: Callable[[int], T]) -> dict[str, list[T]]:
        values: dict[str, list[T]] = {}
        for pid, node in self._reducers.items():
            values.setdefault(node, []).append(value_of(pid))
        return values

    def written_bytes(self) -> int:
        """That all of its processes sent to their disks."""
        return sum(self._written_bytes.values()) - self._written_before

    def disk_bytes(self) -> int:
        """Of the fullest node."""
        return max(_folder_bytes(self._cluster.data_dir(name)) for name in self._cluster.names)


def _take_peak_rss_bytes(pid: int) -> int:
    """The kernel's own high-water mark, which no spike between two samples escapes. It then starts anew."""
    found = re.search(r"VmHWM:\s*(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    with contextlib.suppress(OSError):
        Path(f"/proc/{pid}/clear_refs").write_text(RESET_PEAK)
    return int(found[1]) * 1024 if found else 0


def _table_bytes(pid: int) -> int:
    """The resident pages of the mappings that `protocol.reports.columns` has marked as not for a child."""
    *mappings, _ = Path(f"/proc/{pid}/smaps").read_text().split(" dc ")
    return 1024 * sum(int(text.rpartition("\nRss:")[2].split(None, 1)[0]) for text in mappings)


def _folder_bytes(folder: Path) -> int:
    total = 0
    for parent, _, files in os.walk(folder):
        for file in files:
            with contextlib.suppress(FileNotFoundError):
                total += os.stat(os.path.join(parent, file)).st_blocks * 512
    return total
