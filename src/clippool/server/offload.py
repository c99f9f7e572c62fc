"""Runs work beside the event loop: in a thread, or, if it is `Heavy`, in a process of its own.

Long pooling in a thread takes the GIL each time that the loop lets go of it, which stretches the loop's work
threefold, and it leaves the reducer with its peak of memory. A process costs about 0.3 s to start.
"""

import asyncio
import gc
import logging
import math
import os
import pickle
import resource
import signal
import subprocess
import sys
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import IO, TypeVar, cast

from clippool import __version__
from clippool.model import cgroups
from clippool.model.errors import Overloaded, Unavailable
from clippool.protocol.job.costs import Crowded, Heavy

MAX_INLINE_BODY_BYTES = 2**18
NICENESS = 5  # it yields to reducers, but still gets a quarter of a busy core
NICEST = 19
MAX_STARVED_S = 2.0  # after this, work that has mostly waited for an idle core begins again at `NICENESS`
MOST_KILLABLE = "1000"  # so a machine that runs out of memory kills it, and not a reducer
_CHILD_ERRORS = OSError, EOFError, pickle.UnpicklingError
_SPARE_THREAD = ThreadPoolExecutor(1)  # so that such work holds none of the threads that close jobs
_FOLLOWING_THREAD = ThreadPoolExecutor(1, "pooling")  # one of `affinity.FOLLOWERS`

T = TypeVar("T")
logger = logging.getLogger(__name__)


def offload(work: Callable[[], T], /) -> Awaitable[T]:
    run = partial(_in_process, work) if isinstance(work, Heavy) else work
    threads = _FOLLOWING_THREAD if isinstance(work, Crowded) else None
    return asyncio.get_running_loop().run_in_executor(threads, run)


async def work_on(body: bytes, work: Callable[[], T]) -> T:
    """Do work that grows with a request's body: on the loop, or in a thread if the body is large."""
    return await offload(work) if len(body) > MAX_INLINE_BODY_BYTES else work()


def in_spare_time(work: Callable[[], T], limit_s: int) -> Awaitable[T]:
    """Work that no job waits for. It yields to all else, unless it would then never end.

    Past its limit it raises `TimeoutError`, or `Overloaded` if it mostly waited for an idle core.
    """
    return asyncio.get_running_loop().run_in_executor(_SPARE_THREAD, _at_low_priority, work, limit_s)


def _at_low_priority(work: Callable[[], T], limit_s: int) -> T:
    """A process cannot raise its own priority, so it takes a new one."""
    try:
        return _in_child(work, NICEST, limit_s)
    except Overloaded:
        return _in_child(work, NICENESS, limit_s)


def _in_process(work: Callable[[], T]) -> T:
    """Work that got its process killed might do the same to the reducer, so the caller must try again."""
    try:
        return _in_child(work, NICENESS)
    except _CHILD_ERRORS as error:
        logger.warning("a helper process failed, so its work runs in the reducer: %r", error)
    return work()


def _in_child(work: Callable[[], T], niceness: int, limit_s: int = 0) -> T:
    """Large bytes go from their object straight into the pipe, with no copy that would hold the GIL."""
    command, child = [sys.executable, "-P", __file__, __version__, str(niceness), str(limit_s)], None
    waited_s, ended, starved = 0.0, threading.Event(), threading.Event()
    try:
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
            to_child, from_child = cast(IO[bytes], child.stdin), cast(IO[bytes], child.stdout)
            if niceness == NICEST:
                threading.Thread(target=_end_if_starved, args=(child, ended, starved), daemon=True).start()
            try:
                pickle.dump(work, to_child, pickle.HIGHEST_PROTOCOL)
                to_child.close()
                return cast(T, pickle.load(from_child))
            finally:
                ended.set()
                waited_s = _wait_for_a_core_s(child.pid)
    except _CHILD_ERRORS:
        if limit_s and child and child.returncode == -signal.SIGALRM:
            if starved.is_set() or 2 * waited_s > limit_s:
                raise Overloaded(
                    f"this needs an idle core, and the node had none for {limit_s} s", 5
                ) from None
            raise TimeoutError from None
        if child and child.returncode < 0:
            raise Unavailable(f"the process that pools was killed by signal {-child.returncode}") from None
        raise


def _end_if_starved(
    child: "subprocess.Popen[bytes]", ended: threading.Event, starved: threading.Event
) -> None:
    waited_s = 0.0
    while not ended.wait(MAX_STARVED_S):
        before_s, waited_s = waited_s, _wait_for_a_core_s(child.pid)
        if 2 * (waited_s - before_s) > MAX_STARVED_S:
            starved.set()
            child.send_signal(signal.SIGALRM)


def _wait_for_a_core_s(pid: int) -> float:
    """How long a process has been ready and not running. 0 where the kernel does not say."""
    with suppress(OSError, IndexError):
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    return 0.0


def _fail_before_the_group_is_killed() -> None:
    """There, being the most killable would spare no reducer."""
    if (room_bytes := cgroups.room_before_group_kill()) < math.inf:
        data_bytes = int(Path("/proc/self/statm").read_text().split()[5]) * resource.getpagesize()
        most_bytes = data_bytes + max(int(room_bytes), 0)
        with suppress(ValueError):  # its limit is lower already
            resource.setrlimit(resource.RLIMIT_DATA, (most_bytes, most_bytes))


if __name__ == "__main__":
    if sys.argv[1] != __version__:
        sys.exit("another release was installed after this reducer started")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.nice(int(sys.argv[2]))
    if int(sys.argv[2]) == NICEST and sys.platform == "linux":
        with suppress(OSError):  # its core then counts as idle for any process that wakes
            os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    signal.alarm(int(sys.argv[3]))
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text(MOST_KILLABLE)
    _fail_before_the_group_is_killed()
    gc.disable()  # a job is many objects, and they all stay until the process ends
    try:
        pickle.dump(pickle.load(sys.stdin.buffer)(), sys.stdout.buffer, pickle.HIGHEST_PROTOCOL)
    except MemoryError:
        signal.raise_signal(signal.SIGKILL)
