"""Runs work beside the event loop: in a thread, or, if it is `Heavy`, in a process of its own.

Long pooling in a thread takes the GIL each time that the loop lets go of it, which stretches the loop's work
threefold, and it leaves the reducer with its peak of memory. A process costs about 0.3 s to start.
"""

import asyncio
import logging
import os
import pickle
import signal
import subprocess
import sys
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

from clippool import __version__
from clippool.model.errors import Unavailable
from clippool.protocol.job.costs import Heavy

MAX_INLINE_BODY_BYTES = 2**18
NICENESS = 5  # it yields to reducers, but still gets a quarter of a busy core
MOST_KILLABLE = "1000"  # so a machine that runs out of memory kills it, and not a reducer

T = TypeVar("T")
logger = logging.getLogger(__name__)


def offload(work: Callable[[], T], /) -> Awaitable[T]:
    run = partial(_in_process, work) if isinstance(work, Heavy) else work
    return asyncio.get_running_loop().run_in_executor(None, run)


async def work_on(body: bytes, work: Callable[[], T]) -> T:
    """Do work that grows with a request's body: on the loop, or in a thread if the body is large."""
    return await offload(work) if len(body) > MAX_INLINE_BODY_BYTES else work()


def _in_process(work: Callable[[], T]) -> T:
    """Large bytes go from their object straight into the pipe, with no copy that would hold the GIL.

    Work that got its process killed might do the same to the reducer, so the caller must try again.
    """
    command, child = [sys.executable, "-P", __file__, __version__], None
    try:
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as child:
            if child.stdin and child.stdout:
                pickle.dump(work, child.stdin, pickle.HIGHEST_PROTOCOL)
                child.stdin.close()
                done: T = pickle.load(child.stdout)
                return done
    except (OSError, EOFError, pickle.UnpicklingError) as error:
        if child and child.returncode < 0:
            raise Unavailable(f"the process that pools was killed by signal {-child.returncode}") from None
        logger.warning("a helper process failed, so its work runs in the reducer: %r", error)
    return work()


if __name__ == "__main__":
    if sys.argv[1] != __version__:
        sys.exit("another release was installed after this reducer started")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    os.nice(NICENESS)
    with suppress(OSError):
        Path("/proc/self/oom_score_adj").write_text(MOST_KILLABLE)
    try:
        pickle.dump(pickle.load(sys.stdin.buffer)(), sys.stdout.buffer, pickle.HIGHEST_PROTOCOL)
    except MemoryError:
        signal.raise_signal(signal.SIGKILL)
