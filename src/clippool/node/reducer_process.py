"""Keeps one reducer process running, and passes calls to it."""

import asyncio
import contextlib
import logging
import os
import secrets
import socket
import sys
import time

import msgspec

from clippool.model.cluster import (
    EXIT_LOG_UNTRUSTED,
    EXIT_OTHER_LIFE,
    EXIT_WRITTEN_OFF,
    Node,
    ReducerSettings,
)
from clippool.model.errors import Unavailable
from clippool.node import link
from clippool.node.children import Backoff, running
from clippool.node.config import Config
from clippool.node.folder import OWED, DataFolder
from clippool.node.vectors import numpy_environment
from clippool.server.supervised import Request

log = logging.getLogger(__name__)

STOP_TIMEOUT_S = 10  # longer than `server.draining` takes
ANSWER_TIMEOUT_S = 20
RESTART_POLL_S = 0.05
# On huge pages, a large job's reports copy far faster. With one arena, threads reuse freed memory.
ALLOCATOR = {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1:glibc.malloc.arena_max=1"}


class ReducerProcess:
    def __init__(self, config: Config, node: Node, folder: DataFolder, index: int) -> None:
        self._config, self._node, self._folder, self._index = config, node, folder, index
        self._streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None
        self._child: asyncio.subprocess.Process | None = None
        self._turn = asyncio.Lock()
        self._exchange: asyncio.Task[bytes] | None = None

    async def run(self) -> None:
        backoff, supervision_id = Backoff(), secrets.token_hex(16)
        while True:
            try:
                code = await self._run_once(supervision_id)
            except OSError as error:
                log.error("reducer %d cannot be started: %s", self._index, error)
                await backoff.wait()
                continue
            if code in (EXIT_OTHER_LIFE, EXIT_WRITTEN_OFF):
                self._set_aside(OWED if code == EXIT_WRITTEN_OFF else "")
            if code in (EXIT_LOG_UNTRUSTED, EXIT_OTHER_LIFE, EXIT_WRITTEN_OFF):
                supervision_id = secrets.token_hex(16)
            log.warning(
                "a reducer ended, and will restart", extra={"reducer": self._index, "exit_code": code}
            )
            await backoff.wait()

    def restart(self) -> None:
        if self._child:
            with contextlib.suppress(ProcessLookupError):
                self._child.terminate()

    def _set_aside(self, suffix: str) -> None:
        """Only an operator deletes it, since it may have results that no backup has."""
        folder = self._folder.reducer(self._index)
        aside = folder.with_name(f"aside-{int(time.time())}-{folder.name}{suffix}")
        try:
            folder.rename(aside)
        except OSError as error:
            log.error("cannot move %s aside: %s", folder, error.strerror)
        else:
            log.warning("moved a reducer's files aside, and it starts empty", extra={"to": aside})

    async def call(self, request: Request) -> bytes:
        """The answer, still encoded. Every request is safe to repeat, so a call outlasts a restart."""
        name = f"reducer {self._index}"
        try:
            async with asyncio.timeout(ANSWER_TIMEOUT_S), self._turn:
                if self._exchange:  # read the previous answer first, even if its caller has given up
                    await asyncio.wait([self._exchange])
                while not (answer := await self._try(request)):
                    await asyncio.sleep(RESTART_POLL_S)
        except TimeoutError:
            raise Unavailable(f"{name} did not answer within {ANSWER_TIMEOUT_S} s") from None
        return answer

    async def _try(self, request: Request) -> bytes:
        """Empty if no process runs, or if it ends first."""

        async def exchange() -> bytes:
            with contextlib.suppress(OSError, EOFError):
                if self._streams:
                    return await link.exchange(*self._streams, request)
            return b""

        self._exchange = asyncio.create_task(exchange())
        return await asyncio.shield(self._exchange)

    async def _run_once(self, supervision_id: str) -> int:
        command = [sys.executable, "-P", "-m", "clippool.server"]
        env = ALLOCATOR | numpy_environment() | os.environ | {"OPENBLAS_NUM_THREADS": "1"}
        lock_fd = self._folder.lock_fd
        ours, theirs = socket.socketpair()
        reader, writer = await asyncio.open_connection(sock=ours)
        with theirs, contextlib.closing(writer):
            writer.write(msgspec.json.encode(self._settings(supervision_id)) + b"\n")
            async with running(command, env, lock_fd, STOP_TIMEOUT_S, stdin=theirs.fileno()) as child:
                self._streams, self._child = (reader, writer), child
                code = await child.wait()
                self._streams = self._child = None
        return code

    def _settings(self, supervision_id: str) -> ReducerSettings:
        config, name, known = self._config, self._node.name, self._folder.known.nodes
        is_known = any(each.name == name for each in known) and not self._node.successor_among(known)
        return ReducerSettings(
            node=name,
            index=self._index,
            nodes=known if is_known else config.nodes,
            data_dir=str(self._folder.reducer(self._index)),
            tokens={token: [role] for role, token in config.secrets.tokens.items()},
            secret=config.secrets.secret,
            ledger_tls=config.tls(name),
            tls=config.tls(name) if config.settings.tls else None,
            tuning=config.tuning_for(self._node),
            supervision_id=supervision_id,
        )
