"""Child processes that each run one coroutine, and start their timed work at a common instant.

A child prepares, says that it is ready, and is told the instant. All times are `time.monotonic()`, which is
one clock for every process on a machine.
"""

import asyncio
import gc
import logging
import multiprocessing
import os
import resource
import signal
import time
from collections.abc import Callable, Coroutine
from multiprocessing.connection import Connection
from typing import Any

import uvloop

from clippool import program
from clippool.model.errors import ClippoolError

SPAWN = multiprocessing.get_context("spawn")
TIMER_GRAIN_S = 0.001  # the event loop's timers count whole milliseconds
YOUNG_OBJECTS_PER_COLLECTION = 100_000


class Child:
    """Runs `main(parent, *args)` and sends what it returns. A daemon may start no children of its own."""

    def __init__(
        self, main: Callable[..., Coroutine[Any, Any, Any]], *args: Any, daemon: bool = True
    ) -> None:
        os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
        self.pipe, theirs = SPAWN.Pipe()
        self.process = SPAWN.Process(target=_run, args=(main, theirs, args), daemon=daemon)
        self.process.start()
        theirs.close()

    def receive(self) -> Any:
        try:
            message = self.pipe.recv()
        except EOFError:
            raise ClippoolError("a process of the simulation ended early") from None
        if isinstance(message, ClippoolError):
            raise message
        return message

    def close(self) -> None:
        self.process.kill()
        self.process.join()
        self.pipe.close()


def _run(main: Callable[..., Coroutine[Any, Any, Any]], parent: Connection, args: tuple[Any, ...]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent cleans up
    allow_many_connections()
    logging.getLogger("asyncio").addFilter(_is_worth_printing)
    try:
        parent.send(uvloop.run(main(parent, *args)))
    except ClippoolError as error:
        parent.send(error)
    except (EOFError, BrokenPipeError):
        pass  # the parent is gone


def _is_worth_printing(record: logging.LogRecord) -> bool:
    """uvloop logs a traceback for each TLS connection that a fault cuts. Its client is told anyway."""
    error = record.exc_info[1] if record.exc_info else None
    return not isinstance(error, ConnectionResetError) and not str(error).endswith("the handler is closed")


def answer_for_own_reports() -> None:
    """Keep this process's ancestors from sending its reports again, and from raising their refusals."""
    program.lineage = program.lineage[-1:]


def allow_many_connections() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))


async def receive(parent: Connection) -> Any:
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(parent.fileno(), readable.set)
    try:
        await readable.wait()
    finally:
        loop.remove_reader(parent.fileno())
        os.set_blocking(parent.fileno(), True)  # watching it made it non-blocking
    return parent.recv()


async def wait_for_start(parent: Connection) -> float:
    gc.collect()
    gc.freeze()
    gc.set_threshold(YOUNG_OBJECTS_PER_COLLECTION)
    parent.send("ready")
    return float(await receive(parent))


async def sleep_until(at: float) -> None:
    """A long sleep ends on time, by blocking for its last moment. A short one may end 1 ms late."""
    left_s = at - time.monotonic()
    if left_s > 10 * TIMER_GRAIN_S:
        await asyncio.sleep(left_s - 2 * TIMER_GRAIN_S)
        time.sleep(max(at - time.monotonic(), 0))
    while (left_s := at - time.monotonic()) > 0:
        await asyncio.sleep(max(left_s, TIMER_GRAIN_S))
