"""Ends a task's process with all that it has started.

Each such process runs under a *keeper*, which is this file as a program, with no module but Python's own.
On Linux the keeper inherits every orphan below it, even a daemon in a session of its own. When the task's
process ends, the keeper kills them all, waits until they have freed their memory and ports, and then ends as
that process did.

But a *daemon*, such as tmux's server, may serve other processes too. That is an orphan which leads a session,
and which was neither a command of the process nor left by a load. Only a switch or the worker's end kills it.
"""

import contextlib
import ctypes
import os
import resource
import signal
import sys
import time

KILL_SIGNAL, SWEEP_SIGNAL = signal.SIGUSR2, signal.SIGUSR1  # to a keeper. The second kills daemons too
_OWNED = "CLIPPOOL_KEEPER"  # names a file with the pids that are no daemons
DYING_S = 10.0  # a process may be another user's, or stuck on a dead mount
_PR_SET_PDEATHSIG, _PR_SET_CHILD_SUBREAPER = 1, 36


def all_pids() -> list[int]:
    with contextlib.suppress(FileNotFoundError):
        if os.readlink("/proc/self") == str(os.getpid()):
            return [int(name) for name in os.listdir("/proc") if name.isdecimal()]
        return []  # that `/proc` numbers the processes of another namespace
    return list(_parents_by_ps())


def _parents_by_ps() -> dict[int, int]:
    """As on macOS. The light client has no psutil."""
    with os.popen("ps -axo pid=,ppid=") as lines:
        return {int(pid): int(parent) for pid, parent in map(str.split, lines)}


def _parents() -> dict[int, int]:
    parents = {} if sys.platform == "linux" else _parents_by_ps()
    for pid in () if parents else all_pids():
        with contextlib.suppress(OSError, IndexError), open(f"/proc/{pid}/stat", "rb", 0) as figures:
            parents[pid] = int(figures.read().rpartition(b") ")[2].split()[1])
    return parents


def descendants_of(ancestor: int, but_for: "set[int] | None" = None) -> list[int]:
    parents, found, generation = _parents(), list[int](), {ancestor}
    while generation := {pid for pid, parent in parents.items() if parent in generation} - (but_for or set()):
        found += generation
    return found


def note_owned(pids: list[int]) -> None:
    """In a task's process: these end with it. From one 0 to the next, as during a load, all do."""
    with contextlib.suppress(KeyError, OSError), open(os.environ[_OWNED], "a") as file:
        print(*pids, file=file)


def _daemons() -> set[int]:
    found, keeper = set[int](), os.getpid()
    for pid in (pid for pid, parent in _parents().items() if parent == keeper):
        with contextlib.suppress(OSError):
            found |= {pid} if os.getsid(pid) == pid else set()
    with contextlib.suppress(KeyError, OSError), open(os.environ[_OWNED]) as file:
        pids = list(map(int, file.read().split()))
        found = set() if pids.count(0) % 2 else found - set(pids)
    return found


def kill_all(pids: list[int]) -> None:
    for pid in pids:
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)


def kill_session(leader: int) -> None:
    """The leader's own group goes last, since it may be the caller's."""
    for pid in all_pids():
        with contextlib.suppress(OSError):
            if os.getsid(pid) == leader and (group := os.getpgid(pid)) != leader:
                os.killpg(group, signal.SIGKILL)
    with contextlib.suppress(OSError):
        os.killpg(leader, signal.SIGKILL)


def _prctl(option: int, value: int) -> None:
    if sys.platform == "linux":
        ctypes.CDLL(None).prctl(option, ctypes.c_ulong(value), *[ctypes.c_ulong(0)] * 3)


def _keep(command: list[str]) -> int:
    """Returns its exit code. No signal to the keeper is passed on, since one to all would then come twice."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)
    signal.signal(signal.SIGCHLD, lambda *_: None)  # or macOS would drop it
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    owned, sweeps = 0, False
    with contextlib.suppress(AttributeError, OSError):
        owned = os.memfd_create("owned")
        os.environ[_OWNED] = f"/proc/{os.readlink('/proc/self')}/fd/{owned}"
    if not (kept := os.fork()):
        os.setsid()
        _prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
        os.execv(command[0], command)
    for file in set(map(int, os.listdir("/dev/fd"))) - {0, 1, 2, owned}:
        os.closerange(file, file + 1)
    while (ended := os.waitpid(-1, os.WNOHANG))[0] != kept:
        if (
            not ended[0]
            and (got := signal.sigwait([signal.SIGCHLD, KILL_SIGNAL, SWEEP_SIGNAL])) != signal.SIGCHLD
        ):
            sweeps |= got == SWEEP_SIGNAL
            kill_all([kept] if sys.platform == "linux" else descendants_of(os.getpid()))
    until, spared = time.monotonic() + DYING_S, set() if sweeps or not owned else _daemons()
    with contextlib.suppress(ChildProcessError):  # none is left
        while time.monotonic() < until:
            if not os.waitpid(-1, os.WNOHANG)[0]:
                if not (left := descendants_of(os.getpid(), spared)):
                    break
                kill_all(left)
                time.sleep(0.01)
    return os.waitstatus_to_exitcode(ended[1])


if __name__ == "__main__":
    if (code := _keep(sys.argv[1:])) < 0:
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        with contextlib.suppress(OSError):  # SIGKILL has no handler
            signal.signal(-code, signal.SIG_DFL)
        signal.raise_signal(-code)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [-code])
    os._exit(code)
