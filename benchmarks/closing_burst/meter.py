"""Processor time by process. Unlike a wait, it hardly depends on what else the machine runs."""

import os
import time
from contextlib import suppress

import psutil


class Meter:
    def __init__(self, cluster):
        self.reducers = [psutil.Process(pid) for name in cluster.names for pid in cluster.reducer_pids(name)]

    def cpu_s(self):
        """Of each reducer with its helper processes, and last of this process."""
        return [*map(_cpu_s, self.reducers), _cpu_s(psutil.Process(os.getpid()))]

    def since(self, before):
        return [now - then for now, then in zip(self.cpu_s(), before, strict=True)]

    def resident_bytes(self):
        return sum(one.memory_info().rss for one in self.reducers)


def _cpu_s(process):
    times = process.cpu_times()
    with suppress(OSError):  # Linux names a clock for each process, which is finer than its ticks
        return time.clock_gettime(~process.pid << 3 | 2) + times.children_user + times.children_system
    return sum(times[:4])
