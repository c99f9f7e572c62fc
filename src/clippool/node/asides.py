"""Makes deletions and expiry reach the reducers' folders that were moved aside, and gives owed ones back."""

import asyncio
import contextlib
import logging
import os
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from clippool.ledger import admin
from clippool.ledger.amendments import read_after
from clippool.model.amendments import JobPlace
from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.node.backup.giving_back import GiveBack
from clippool.node.children import running
from clippool.node.config import Config
from clippool.node.folder import OWED, DataFolder
from clippool.reducer.amending import LOG_TERMS, RENEW_LOG_EVERY_S
from clippool.server.aside import Erase

log = logging.getLogger(__name__)

LOOK_EVERY_S = 2
STOP_TIMEOUT_S = 1


class Asides:
    def __init__(self, config: Config, node: Node, folder: DataFolder) -> None:
        self._config, self._name = config, node.name
        self._tls, self._folder = config.tls(node.name), folder
        self._keep_reports_s = config.tuning_for(node).keep_reports_s
        self._number, self._deleted = 0, set[JobPlace]()
        self._done: dict[Path, tuple[int, float]] = {}  # how many deletions each had, and in which term

    async def run(self) -> None:
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            with contextlib.suppress(OSError):
                has_erased = bool(paths := self._folder.asides()) and await self._erase_in(paths)
                for path in paths:
                    if path.suffix == OWED:
                        await self._give_back(path)
                await asyncio.sleep(RENEW_LOG_EVERY_S * has_erased)

    async def _give_back(self, path: Path) -> None:
        request = GiveBack(str(self._config.folder), self._name, self._folder.known.nodes, str(path))
        if await self._succeeds("clippool.node.backup.giving_back", request):
            path.rename(path.with_suffix(""))

    async def _erase_in(self, paths: list[Path]) -> bool:
        """Returns whether any was due."""
        with contextlib.suppress(Unavailable):
            async with admin.connect(self._folder.known.nodes, self._tls, searches=True) as ledger:
                self._number, news = await read_after(ledger, self._number)
            self._deleted.update(job for job, amendment in news.items() if amendment.is_deleted)
        wanted = len(self._deleted), time.time() // max(self._keep_reports_s / LOG_TERMS, LOOK_EVERY_S)
        for path in (due := [path for path in paths if self._done.get(path) != wanted]):
            if await self._erase(path):
                self._done[path] = wanted
            else:
                log.error("cannot erase deleted jobs from a damaged folder: delete it", extra={"path": path})
        return bool(due)

    async def _erase(self, path: Path) -> bool:
        request = Erase(str(path), sorted(self._deleted), int(1000 * (time.time() - self._keep_reports_s)))
        return await self._succeeds("clippool.server.aside", request)

    async def _succeeds(self, module: str, request: Erase | GiveBack) -> bool:
        command, lock_fd = [sys.executable, "-P", "-m", module], self._folder.lock_fd
        async with running(
            command, dict(os.environ), lock_fd, STOP_TIMEOUT_S, stdin=subprocess.PIPE
        ) as child:
            await child.communicate(msgspec.json.encode(request))
        return child.returncode == 0
