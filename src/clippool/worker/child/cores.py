"""Measures how long a rollout has waited for cores that something else held, where Linux says so.

That is the longest wait of any of its threads and commands. One that keeps all the cores busy by itself has
lost nothing to others. Commands that come and go between two samples leave no figures, so one that began
since the last sample stands for all of that time.
"""

import contextlib
import math
import os
import re
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from clippool.worker.child.run import Run
from clippool.worker.killing import all_pids

SAMPLES = 16  # within one time limit, since a command's figures go when it ends
STALE_S = 1.0  # the age at which the main thread's figures are read again
_NEVER_SLEPT = re.compile(rb"\nState:\tR.*\nvoluntary_ctxt_switches:\t[01]\n", re.DOTALL)  # but to start

Times = tuple[float, float]  # of a thread: on a core, and waiting for one


class Cores:
    def __init__(self) -> None:
        self._main = f"/proc/self/task/{os.getpid()}"
        self._read_at = self._listed_at = -math.inf
        self._main_times: Times = 0, 0
        self._cores = 0.0  # once it has been read, since `_read_at`
        self._at_start: dict[str, Times] = {}
        self._groups = defaultdict[int, list[int]](list)

    def refresh(self, now: float) -> None:
        """Call it at each tick."""
        if now > self._read_at + STALE_S:
            self._read(now)

    def _read(self, now: float) -> None:
        self._read_at, self._main_times, self._cores = now, _times_of(self._main), 0
        self._at_start = {self._main: self._main_times, "held": (0, 0)}

    def note_start(self, run: Run) -> None:
        """Under a long limit, its first sample is the last that was read. So most rollouts never need one."""
        if (gap_s := run.grant.timeout_s / SAMPLES) >= STALE_S and any(self._main_times):
            run.core_times, run.sampled_at, run.sample_at = (
                self._at_start,
                run.started_at,
                run.started_at + gap_s,
            )

    def sample(self, run: Run, now: float, held_s: float) -> None:
        """Adds to its `starved_s`. `held_s` is how long its code has held the main thread."""
        if now > self._read_at:
            self._read(now)
        if not any(self._main_times):  # the system does not say, or the process is out of files
            return
        before, times = run.core_times, {path: _times_of(path) for path in self._threads_of(run, now)}
        times[self._main], times["held"] = self._main_times, (held_s, held_s)
        if before:
            gains = {
                path: _less(own, before[path]) if path in before else _over(now - run.sampled_at, path, own)
                for path, own in times.items()
            }
            most_s = gains.pop("held")[0]
            gains[self._main] = min(gains[self._main][0], most_s), min(gains[self._main][1], most_s)
            cpu_s, waits_s = zip(*gains.values(), strict=True)
            if max(waits_s) > 0:
                self._cores = self._cores or _cores()
                run.starved_s += max(min(max(waits_s), now - run.sampled_at - sum(cpu_s) / self._cores), 0)
        run.core_times, run.sampled_at = times, now
        run.sample_at = now + (run.grant.timeout_s / SAMPLES or math.inf)

    def _threads_of(self, run: Run, now: float) -> Iterator[str]:
        if run.thread:
            yield f"/proc/self/task/{run.native_thread}"
        if run.offspring and now > self._listed_at:
            self._listed_at = now
            self._groups.clear()
            with contextlib.suppress(OSError):
                for pid in all_pids():
                    with contextlib.suppress(OSError):
                        self._groups[os.getpgid(pid)].append(pid)
        for command in run.offspring or ():
            for pid in self._groups.get(command.pid, ()):
                with contextlib.suppress(OSError):
                    yield from (f"/proc/{pid}/task/{one}" for one in os.listdir(f"/proc/{pid}/task"))


def _less(times: Times, before: Times) -> Times:
    return max(times[0] - before[0], 0), max(times[1] - before[1], 0)


def _over(gap_s: float, thread: str, times: Times) -> Times:
    """A new thread's times, had it gone on so for all of that gap. Linux adds a wait only once it is over."""
    (cpu_s, waited_s), age_s = times, gap_s
    with contextlib.suppress(OSError, IndexError):
        ticks = int(Path(thread, "stat").read_bytes().rpartition(b") ")[2].split()[19]) + 1
        age_s = time.clock_gettime(time.CLOCK_BOOTTIME) - ticks / os.sysconf("SC_CLK_TCK")
        if _NEVER_SLEPT.search(Path(thread, "status").read_bytes()):
            waited_s = max(waited_s, age_s - cpu_s)
    scale = max(gap_s / max(age_s, cpu_s + waited_s, 1e-3), 1)
    return cpu_s * scale, waited_s * scale


def _times_of(thread: str) -> Times:
    with contextlib.suppress(OSError, ValueError), open(f"{thread}/schedstat", "rb", 0) as figures:
        cpu_ns, waited_ns, _ = figures.read().split()
        return int(cpu_ns) / 1e9, int(waited_ns) / 1e9
    return 0, 0


def _cores() -> float:
    """That the worker may use. A container's limit counts too."""
    cores: float = len(os.sched_getaffinity(os.getpid()))
    with contextlib.suppress(OSError, ValueError):
        quota, period = Path("/sys/fs/cgroup/cpu.max").read_text().split()
        cores = min(cores, int(quota) / int(period))
    return cores
