"""Which program this process belongs to, and where that program's default spool is.

A program is a process with all that it forks, or starts through `multiprocessing` or a library like it. They
share one private folder, whose name children inherit through the environment. A command that the program runs
is another program, and gets its own.

A pool may be started before any client is made, so this module loads with the package. It only names the
folder: the first report creates it.
"""

import os
import sys
import time
from typing import Any

from clippool import sealing

VARIABLE = "CLIPPOOL_PROGRAM"
FOLDER_PREFIX = "clippool-spool-"
MAX_ANCESTORS = 8  # that a file's name lists: the first process, and the nearest ones
POOL_PACKAGES = "multiprocessing", "multiprocess", "billiard"  # the last two are copies of the first

_PF_FORKNOEXEC = 0x40


def home() -> str:
    """The folder that holds every program's default spool."""
    if chosen := os.environ.get("CLIPPOOL_SPOOLS"):
        return os.path.abspath(chosen)
    usual = filter(None, [os.environ.get("TMPDIR"), "/tmp", "/var/tmp", "/dev/shm"])
    return os.path.abspath(next((one for one in usual if os.access(one, os.W_OK | os.X_OK)), "/tmp"))


def _was_forked() -> bool:
    """Whether Linux knows of a fork that came before this module was loaded."""
    try:
        with open("/proc/self/stat", "rb") as status:
            return bool(int(status.read().rpartition(b")")[2].split()[6]) & _PF_FORKNOEXEC)
    except OSError:
        return False


def _selves() -> list[Any]:
    """This process, as each package of pools knows it."""
    finders = (getattr(sys.modules.get(name), "current_process", None) for name in POOL_PACKAGES)
    return [find() for find in finders if find]


def is_starting() -> bool:
    """Whether this is a spawned child that is importing its parent's main module."""
    return any(getattr(one, "_inheriting", False) for one in _selves())


def is_pools_worker() -> bool:
    """Whether a pool will end this process with a signal. A spawned one cannot tell as it starts."""
    return is_starting() or any(one.daemon for one in _selves())


def is_child() -> bool:
    """Whether this process may get no exit hook: a fork calls `os._exit`, and an executor kills its workers.

    A plain fork whose parent has ended is a daemon, which is the program from then on.
    """
    has_parent = is_forked and os.getppid() == _forked_by
    return has_parent or is_pools_worker() or any(getattr(one, "_parent_pid", None) for one in _selves())


def _new_name() -> str:
    """A name for this process. Its id alone may be used again."""
    return f"{os.getpid()}x{os.urandom(4).hex()}"


def pid_in(name: str) -> int:
    return int(name.partition("x")[0])


def is_running(name: str) -> bool:
    if os.name != "posix":  # where signal 0 is Ctrl-C
        return False
    try:
        os.kill(pid_in(name), 0)
    except OSError:
        return False
    return True


def has_living_ancestor() -> bool:
    return any(map(is_running, lineage[:-1]))


def _inherited() -> tuple[list[bytes], tuple[str, ...], str] | None:
    """The public keys, ancestors and folder that this process's own parent has left in the environment."""
    theirs, _, rest = os.environ.get(VARIABLE, "").partition(":")
    names, _, path = rest.partition(":")
    ancestors = tuple(names.split("-"))
    is_from_parent = is_child() and ancestors[-1].startswith(f"{os.getppid()}x")
    is_from_fork_server = any("multiprocessing.forkserver import main" in one for one in sys.orig_argv)
    if not (path and (is_from_parent or is_from_fork_server)):
        return None
    return list(map(bytes.fromhex, theirs.split("-"))), ancestors, path


def _publish() -> None:
    os.environ[VARIABLE] = f"{'-'.join(map(bytes.hex, keys))}:{'-'.join(lineage)}:{folder}"


def _after_fork() -> None:
    global is_forked, _forked_by, lineage
    is_forked, _forked_by = True, pid_in(lineage[-1])
    lineage = (lineage[0], *lineage[1:][1 - MAX_ANCESTORS :], _new_name())
    _publish()


is_forked, _forked_by, _name = _was_forked(), os.getppid(), _new_name()
_keys, _ancestors, folder = _inherited() or (
    [],
    (),
    os.path.join(home(), f"{FOLDER_PREFIX}{time.strftime('%Y%m%d-%H%M%S')}-{_name}"),
)
lineage: tuple[str, ...] = (*_ancestors, _name)  # from the program's first process to this one
# The public keys of those processes. Tokens in the folder are sealed for them, so none outlasts the program.
keys = [*_keys, sealing.public_key]
_publish()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)
