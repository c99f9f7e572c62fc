"""Gives each child process a line to this one and to its ancestors, which answer for what it reports.

A pool may be started by a process that has no client, so this loads with the package, and loads the client
only once there is a child. A forked child inherits the lines. One that is spawned, or comes from a fork
server, gets them with the settings that `multiprocessing` sends it.
"""

# Loaded before the fork hooks below are set, so that those never run under its lock.
import logging  # noqa: F401
import multiprocessing
import os
import sys
import threading
from contextlib import suppress
from importlib import import_module
from multiprocessing import context, reduction
from pathlib import Path
from typing import Any

from clippool.line import Line, Reader

POOL_PACKAGES = "multiprocessing", "multiprocess", "billiard"  # the last two are copies of the first

_PF_FORKNOEXEC = 0x40


def _was_forked() -> bool:
    """Linux knows of a fork that came before this module's hooks."""
    try:
        return bool(int(Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()[6]) & _PF_FORKNOEXEC)
    except OSError:
        return False


lines: list[Line] = []  # to the ancestors, the parent last
has_had_client = False
is_forked = _was_forked()
_forked_by = _forking = os.getppid()

_lock = threading.RLock()
_reader: Reader | None = None  # of the line from this process's descendants
_is_listening = False


def drop_broken_lines() -> None:
    with _lock:
        lines[:] = [line for line in lines if line.is_open]


def _selves() -> list[Any]:
    """This process, as each package knows it."""
    finders = (getattr(sys.modules.get(name), "current_process", None) for name in POOL_PACKAGES)
    return [find() for find in finders if find]


def is_pools_worker() -> bool:
    """Such a process gets no exit hook. A spawned one cannot tell as it starts."""
    return is_starting() or any(one.daemon for one in _selves())


def is_child() -> bool:
    """Any may get no exit hook: a fork ends with `os._exit`, and an executor kills its workers.

    A plain fork whose parent has ended is a daemon, which is the program from then on.
    """
    has_parent = is_forked and os.getppid() == _forked_by
    return has_parent or is_pools_worker() or any(getattr(one, "_parent_pid", None) for one in _selves())


def is_starting() -> bool:
    """Whether this is a spawned child that is importing its parent's main module."""
    return getattr(multiprocessing.current_process(), "_inheriting", False)


def _open_line() -> list[Line]:
    """Without one, children wait for their answers."""
    global _reader
    with suppress(OSError):
        _reader = _reader or Reader()
    return [_reader.line] if _reader and _reader.line.is_open else []


def _listen() -> None:
    global _is_listening
    if _reader and not _is_listening:
        import_module("clippool.client.process").listen(_reader)
        _is_listening = True


class _Heritage:
    """It is among a process's settings, which are pickled for each child that is not a plain fork."""

    def __reduce__(self) -> tuple[Any, ...]:
        if context.get_spawning_popen() is None:
            return _Heritage, ()
        with _lock:
            drop_broken_lines()
            given = [*lines, *_open_line()]
            _listen()
        return _inherit, ([(reduction.DupFd(line.file), reduction.DupFd(line.bell)) for line in given],)


def _inherit(given: list[Any]) -> _Heritage:
    lines[:] = [Line(file.detach(), bell.detach()) for file, bell in given]
    for line in lines:
        os.set_inheritable(line.file, False)
        os.set_inheritable(line.bell, False)
    return _Heritage()


class _Settings(dict[str, Any]):
    """They are copied for each new `Process`, which is the time to load the client.

    A fork's hooks run under other libraries' locks, and swallow a signal's exception.
    """

    def copy(self) -> "_Settings":
        with _lock:
            _open_line()
            _listen()
        return _Settings(self)


def _before_fork() -> None:
    global _forking
    _forking = os.getpid()
    _lock.acquire()  # so that no other thread forks while the client is half loaded
    if has_had_client or _reader:
        _open_line()


def _in_parent() -> None:
    try:
        _listen()
    finally:
        _lock.release()


def _in_child() -> None:
    global _lock, _reader, _is_listening, is_forked, _forked_by
    is_forked, _forked_by = True, _forking
    parents, _lock, _reader, _is_listening = _reader, threading.RLock(), None, False
    if parents and parents.line.is_open:
        lines.append(parents.line)
        os.close(parents.bell)  # or the child would never learn that its parent has ended


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_parent=_in_parent, after_in_child=_in_child)
    _process: Any = multiprocessing.current_process()
    # The field is private. Without it, children get no line, and so wait for their answers.
    if isinstance(getattr(_process, "_config", None), dict):
        _process._config = _Settings(_process._config, clippool=_Heritage())
