"""A slot runs one shard at a time."""

import asyncio
import contextlib
import mmap
import os
import signal
import socket
import subprocess
import sys
import tempfile
from collections.abc import Mapping, Sequence
from typing import Protocol

import msgspec

from clippool.model.errors import Invalid
from clippool.wire.work import Assignment, Record, encode
from clippool.worker import slot_main

STOP_GRACE_S = 2.0


class Outcome(msgspec.Struct, frozen=True):
    record: Record | None = None
    error: str = ""
    retry_s: float | None = None
    code: dict[str, str] = {}  # only on loading
    is_spent: bool = False  # the process must run no other shard


class Slot(Protocol):
    @property
    def steps(self) -> int:
        """How many rollouts the current shard has run."""

    async def prepare(self) -> Mapping[str, str]:
        """Get ready for a shard, and return the fingerprint of each task's code.

        This also cleans up after a `run` that was cancelled.
        """

    async def run(self, task: str, assignment: Assignment) -> Outcome: ...

    async def close(self) -> None: ...


class ProcessSlot:
    """Runs the tasks in a child, which is replaced if it crashes or will not stop."""

    def __init__(self, tasks: Sequence[str]) -> None:
        self._tasks = tasks
        self._code: Mapping[str, str] = {}
        self._child: asyncio.subprocess.Process | None = None
        self._busy = False
        with tempfile.TemporaryFile() as page:
            page.truncate(slot_main.STEPS.size)
            self._page_fd = os.dup(page.fileno())
        self._page = mmap.mmap(self._page_fd, slot_main.STEPS.size)

    @property
    def steps(self) -> int:
        return int(slot_main.STEPS.unpack_from(self._page)[0])

    async def prepare(self) -> Mapping[str, str]:
        await self._stop_shard()
        if self._child is None or self._child.returncode is not None:
            await self._kill()
            await self._spawn()
        slot_main.STEPS.pack_into(self._page, 0, 0)
        return self._code

    async def run(self, task: str, assignment: Assignment) -> Outcome:
        self._busy = True
        self._writer.write(encode((task, assignment)) + b"\n")
        return await self._read()

    async def close(self) -> None:
        await self._stop_shard()
        await self._kill()
        self._page.close()
        os.close(self._page_fd)

    async def _spawn(self) -> None:
        ours, theirs = socket.socketpair()
        self._reader, self._writer = await asyncio.open_unix_connection(sock=ours)
        with theirs:
            fds = [theirs.fileno(), self._page_fd]
            self._child = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-u", "-m", slot_main.__name__, *map(str, fds), *self._tasks),
                stdin=subprocess.DEVNULL,
                pass_fds=fds,
                # So that Ctrl-C does not reach it, and its children can be killed with it.
                start_new_session=True,
            )
        loaded = await self._read()
        if loaded.error:
            raise Invalid(f"cannot load {' and '.join(self._tasks)}: {loaded.error}")
        self._code = loaded.code

    async def _read(self) -> Outcome:
        try:
            line = await self._reader.readline()
        except ConnectionError:
            line = b""
        self._busy = False
        if line.endswith(b"\n"):
            return msgspec.json.decode(line, type=Outcome)
        if self._child:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._child.wait(), STOP_GRACE_S)
        code = await self._kill()
        how = (
            f"was killed by signal {-code} ({signal.strsignal(-code)})"
            if code < 0
            else f"exited with code {code}"
        )
        return Outcome(error=f"the shard function's process {how}")

    async def _stop_shard(self) -> None:
        if not (self._busy and self._child):
            return
        with contextlib.suppress(ProcessLookupError):
            self._child.send_signal(slot_main.STOP_SIGNAL)
        try:
            is_spent = (await asyncio.wait_for(self._read(), STOP_GRACE_S)).is_spent
        except TimeoutError:
            is_spent = True
        if is_spent:
            await self._kill()

    async def _kill(self) -> int:
        child, self._child, self._busy = self._child, None, False
        if child is None:
            return 0
        with contextlib.suppress(ProcessLookupError):
            os.killpg(child.pid, signal.SIGKILL)
        self._writer.close()
        return await child.wait()
