"""The locks on a spool's files. Taking one never waits, and no forked child keeps one."""

import os
from contextlib import suppress
from io import FileIO
from pathlib import Path
from weakref import WeakSet

try:
    import fcntl

    HAS_LOCKS = True
except ModuleNotFoundError:  # so Windows has no spools
    HAS_LOCKS = False

_held: WeakSet[FileIO] = WeakSet()


def lock(path: Path, flags: int = 0) -> FileIO | None:
    """The open file, or None if another has it or has just deleted it."""
    file = FileIO(os.open(path, os.O_RDWR | os.O_APPEND | flags, 0o600), "r+")
    _held.add(file)
    try:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.fstat(file.fileno()).st_nlink:
            return file
    except BlockingIOError:
        pass
    except BaseException:
        unlock(file)
        raise
    unlock(file)
    return None


def unlock(file: FileIO | None) -> None:
    if file is not None:
        _held.discard(file)
        with suppress(OSError, ValueError), file:
            fcntl.flock(file, fcntl.LOCK_UN)  # closing is not enough while a child has a copy


def is_locked(path: Path) -> bool:
    """Whether a living process holds that lock. Those who only ask do not disturb each other."""
    try:
        with FileIO(path) as file:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except FileNotFoundError:
        pass
    except BlockingIOError:
        return True
    return False


def count_held() -> int:
    return len(_held)


def _close_inherited() -> None:
    for file in list(_held):
        file.close()
    _held.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_close_inherited)
