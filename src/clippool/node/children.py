"""The supervisor's child processes."""

import asyncio
import contextlib
import logging
import signal
import subprocess
import time
from collections.abc import AsyncIterator
from pathlib import Path

from clippool.node.parent_death import ending_with_parent

FIRST_RESTART_DELAY_S = 0.05
MAX_RESTART_DELAY_S = 2
STEADY_AFTER_S = 10


@contextlib.asynccontextmanager
async def running(
    command: list[str],
    env: dict[str, str],
    lock_fd: int | None,
    stop_timeout_s: float,
    stderr: int | None = None,
    stdin: int = subprocess.DEVNULL,
    cwd: Path | None = None,
    stdout: int | None = None,
) -> AsyncIterator[asyncio.subprocess.Process]:
    """A child that uses the data folder shares its lock, so no supervisor can start while it lives."""
    child = await asyncio.create_subprocess_exec(
        *ending_with_parent(command, signal.SIGKILL),
        stdin=stdin,
        stdout=stdout,
        stderr=stderr,
        env=env,
        pass_fds=[] if lock_fd is None else [lock_fd],
        cwd=cwd,
    )
    try:
        yield child
    finally:
        for end in (child.terminate, child.kill):
            with contextlib.suppress(ProcessLookupError):
                end()
                await asyncio.wait([asyncio.create_task(child.wait())], timeout=stop_timeout_s)


async def relay(lines: asyncio.StreamReader | None, logger: logging.Logger, harmless: bytes) -> None:
    """Logs what a child prints, so that the node's log is all JSON."""
    while lines and not lines.at_eof():
        with contextlib.suppress(ValueError):  # a line past the reader's limit is dropped
            if (line := (await lines.readline()).strip()) and harmless not in line:
                logger.warning("%s", line.decode(errors="replace"))


class Backoff:
    """Restarts a child at once, but more slowly while it keeps failing."""

    def __init__(self) -> None:
        self._delay_s = 0.0
        self._started_at = time.monotonic()

    async def wait(self) -> None:
        if time.monotonic() - self._started_at > STEADY_AFTER_S:
            self._delay_s = 0
        await asyncio.sleep(self._delay_s)
        self._delay_s = min(MAX_RESTART_DELAY_S, max(FIRST_RESTART_DELAY_S, 2 * self._delay_s))
        self._started_at = time.monotonic()
