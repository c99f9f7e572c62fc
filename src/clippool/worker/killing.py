"""Ends a task's process with all that it has started. Its rollouts' commands have groups of their own."""

import contextlib
import os
import signal
import subprocess


def all_pids() -> list[int]:
    with contextlib.suppress(FileNotFoundError):
        if os.readlink("/proc/self") == str(os.getpid()):
            return [int(name) for name in os.listdir("/proc") if name.isdecimal()]
        return []  # that `/proc` numbers the processes of another namespace
    with contextlib.suppress(OSError):  # as on macOS. The light client has no psutil
        return list(map(int, subprocess.run(["ps", "-axo", "pid="], capture_output=True).stdout.split()))
    return []


def birth_of(pid: int) -> int:
    """Tells a process from a later one with its number. 0 if it has gone, or the system does not say."""
    with contextlib.suppress(OSError), open(f"/proc/{pid}/stat", "rb") as figures:
        return int(figures.read().rpartition(b") ")[2].split()[19])
    return 0


def kill_session(leader: int) -> None:
    """The leader's own group goes last, since it may be the caller's."""
    for pid in all_pids():
        with contextlib.suppress(OSError):
            if os.getsid(pid) == leader and (group := os.getpgid(pid)) != leader:
                os.killpg(group, signal.SIGKILL)
    with contextlib.suppress(OSError):
        os.killpg(leader, signal.SIGKILL)
