"""The limits that cgroups put on this process, as in a container or a systemd unit, and what fits in them."""

import math
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

OWN_GROUPS, MOUNT = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")

NODE_BYTES = 512 * 2**20  # for the supervisor, etcd and the process that writes backups
REDUCER_BYTES = 512 * 2**20  # for a reducer's code, caches and buffers
SHARD_BYTES = 128  # a shard takes 64, and a reducer may hold one and a half times its limit
MIN_OPEN_SHARDS = 100_000


def cpu_limit() -> float:
    """In cores. Infinite if there is none."""
    limit = math.inf
    for words in _settings("cpu", "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"):
        limit = min(limit, int(words[0]) / int(words[1]))
    return limit


def memory_limit() -> float:
    """In bytes. Infinite, or far more than any machine has, if there is none."""
    hard, soft = _settings("memory", "memory.max", "memory.limit_in_bytes"), _settings("", "memory.high")
    return min((int(words[0]) for words in (*hard, *soft)), default=math.inf)


def room_before_group_kill() -> float:
    """The bytes that this group may still take, if running out would kill all of it, as in Kubernetes."""
    if ["1"] not in _settings("", "memory.oom.group"):
        return math.inf
    with suppress(OSError, ValueError):
        own = OWN_GROUPS.read_text().rpartition("0::/")[2].strip()
        words = (MOUNT / own / "memory.stat").read_text().split()
        return memory_limit() - sum(int(words[words.index(kind) + 1]) for kind in ("anon", "shmem"))
    return math.inf


def usable_cores() -> float:
    return min(len(os.sched_getaffinity(0)), cpu_limit())


def open_shards_that_fit(wanted: int, reducers: int) -> int:
    """How many open shards each of a node's reducers may hold, up to `wanted`."""
    room_bytes = (memory_limit() - NODE_BYTES) / reducers - REDUCER_BYTES
    return int(min(wanted, max(room_bytes / SHARD_BYTES, MIN_OPEN_SHARDS)))


def _settings(controller: str, file_in_v2: str, *files_in_v1: str) -> Iterator[list[str]]:
    """The words of those files, for this process's group and each one above it that sets a limit.

    A container may have its own group mounted as the root, so folders that do not exist are passed over.
    """
    with suppress(OSError):
        for line in OWN_GROUPS.read_text().splitlines():
            _, controllers, path = line.split(":", 2)
            if controllers and controller not in controllers.split(","):
                continue
            root, files = (MOUNT / controller, files_in_v1) if controllers else (MOUNT, (file_in_v2,))
            for group in (own := Path(path.lstrip("/")), *own.parents):
                with suppress(OSError):
                    words = " ".join((root / group / file).read_text() for file in files).split()
                    if words and words[0].isdigit():  # no limit is "max", or -1
                        yield words
