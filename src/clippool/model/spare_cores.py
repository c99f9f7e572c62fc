"""Shares a list of pure computations with forked copies of this process, on Linux.

The copies only speed the work up. If one dies, raises, or hangs on a lock that another thread held at the
fork, this process does the rest of its share.
"""

import gc
import math
import os
import signal
import sys
import threading
import time
import warnings
from collections.abc import Callable, Sequence
from contextlib import suppress
from multiprocessing.connection import Connection, Pipe, wait
from typing import NoReturn, TypeVar

from clippool.model import cgroups

VARIABLE = "CLIPPOOL_PROCESSES"
MAX_PROCESSES = 16
WORTH_A_FORK_S = 0.03  # of work for each process

A = TypeVar("A")
T = TypeVar("T")


def _has_one_thread() -> bool:
    """Apart from the SDK's own, which work only for a caller that waits.

    A fork never returns if another thread is multiplying matrices, since it waits for OpenBLAS's threads.
    """
    own = {one.ident for one in threading.enumerate() if one.name.startswith("clippool-")}
    return len(sys._current_frames().keys() - own) <= 1


def _most_processes() -> int:
    if sys.platform != "linux" or not _has_one_thread():
        return 1
    chosen = os.environ.get(VARIABLE, "")
    return min(math.ceil(cgroups.usable_cores()), int(chosen) if chosen.isdecimal() else MAX_PROCESSES)


def map_on_spare_cores(work: Callable[[A], T], items: Sequence[A], about_s: float) -> list[T]:
    """`list(map(work, items))`, for work with no side effect, whose results pickle.

    `about_s` is roughly how long one core would take for it all.
    """
    count = max(min(_most_processes(), len(items), int(about_s / WORTH_A_FORK_S)), 1)
    own, *shares = (range(at, len(items), count) for at in range(count))
    copies, done = dict[Connection, int](), dict[int, T]()
    try:
        for share in shares:
            with suppress(OSError):  # with no room for another process, its share stays here
                copies.update([_fork(work, items, share)])
        working, began = list(copies), time.monotonic()
        for at in own:
            done[at] = work(items[at])
            _collect(working, done, 0)
        _collect(working, done, max(time.monotonic() - began, about_s))
    finally:
        for pid in copies.values():
            with suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        for pipe, pid in copies.items():
            pipe.close()
            with suppress(ChildProcessError):  # the program may reap all its children
                os.waitpid(pid, 0)
    return [done[at] if at in done else work(item) for at, item in enumerate(items)]


def _collect(working: list[Connection], done: dict[int, T], patience_s: float) -> None:
    """Until each copy has ended its share, or all have been silent for so long."""
    while working and (ready := wait(working, patience_s)):
        for pipe in [one for one in working if one in ready]:
            result = None
            with suppress(EOFError, OSError):
                result = pipe.recv()
            if result:
                done.update([result])
            else:
                working.remove(pipe)


def _fork(work: Callable[[A], T], items: Sequence[A], share: range) -> tuple[Connection, int]:
    ours, theirs = Pipe()
    unblocked = signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())  # no handler runs in a copy
    try:
        with theirs, warnings.catch_warnings(action="ignore", category=DeprecationWarning):  # of threads
            if not (pid := os.fork()):
                ours.close()
                _serve(work, items, share, theirs)
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, unblocked)
    return ours, pid


def _serve(work: Callable[[A], T], items: Sequence[A], share: range, pipe: Connection) -> NoReturn:
    """It lives until it is killed or its parent ends, so that its id cannot pass to another process."""
    try:
        gc.freeze()  # or the parent's garbage would be finalized twice
        with suppress(Exception):  # the parent meets the same error, and raises it
            for at in share:
                pipe.send((at, work(items[at])))
        pipe.send(None)
        pipe.recv()
    finally:
        os._exit(0)
