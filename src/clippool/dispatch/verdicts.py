"""This process's copy of the stored convictions and bans."""

import asyncio
import logging
import math
from collections.abc import Callable
from contextlib import suppress

import msgspec

from clippool.dispatch.port import SchedulingPort
from clippool.model.errors import Unavailable
from clippool.model.fleet import Verdict

PREFIX = "verdicts/"
CLEARED_PREFIX = "cleared/"  # when a worker was last cleared, so that no restore undoes it
REFRESH_S = 1.0
STALE_S = 3.0  # a read of the store may lack a change for this long

logger = logging.getLogger(__name__)


class Verdicts:
    def __init__(self, port: SchedulingPort) -> None:
        self.all: dict[str, Verdict] = {}
        self.on_change: Callable[[], None] = lambda: None
        self._port = port
        self._changes: dict[str, tuple[Verdict | None, float]] = {}  # and until when each outranks the store
        self._refresh_at = -math.inf

    def learn(self, worker: str, verdict: Verdict | None, for_s: float = STALE_S) -> None:
        self._changes[worker] = verdict, self._port.now() + for_s
        self._update(dict(self.all))

    def _update(self, verdicts: dict[str, Verdict]) -> None:
        for worker, (verdict, _) in self._changes.items():
            if verdict:
                verdicts[worker] = verdict
            else:
                verdicts.pop(worker, None)
        if verdicts != self.all:
            self.all = verdicts
            self.on_change()

    async def refresh(self) -> None:
        asked_at = self._port.now()
        stored = await self._port.stored(PREFIX)
        self._changes = {worker: change for worker, change in self._changes.items() if change[1] > asked_at}
        verdicts = {}
        for key, value in stored.items():
            try:
                verdict = msgspec.json.decode(value, type=Verdict)
            except (msgspec.DecodeError, UnicodeDecodeError):
                logger.error("the stored %s cannot be read", key)
            else:
                verdicts[verdict.worker] = verdict
        self._update(verdicts)

    def refresh_soon(self) -> None:
        async def refresh() -> None:
            with suppress(Unavailable):
                await self.refresh()
            self._refresh_at = self._port.now() + REFRESH_S

        if self._port.now() >= self._refresh_at:
            self._refresh_at = math.inf
            self._port.spawn(refresh())

    async def _store(self, worker: str, verdict: Verdict | None) -> None:
        if not verdict:
            cleared = {"at_ms": int(self._port.wall_s() * 1000)}
            await self._port.store(CLEARED_PREFIX + worker, msgspec.json.encode(cleared))
        await self._port.store(PREFIX + worker, msgspec.json.encode(verdict) if verdict else None)

    async def change(self, worker: str, verdict: Verdict | None) -> None:
        await self._store(worker, verdict)
        self.learn(worker, verdict)

    def change_soon(self, worker: str, verdict: Verdict | None) -> None:
        """A scheduler's finding holds at once, and is stored as soon as it can be."""
        verdict = verdict and msgspec.structs.replace(verdict, at_ms=int(self._port.wall_s() * 1000))
        logger.warning(
            "worker %s %s", worker, f"is convicted: {verdict.reason}" if verdict else "passed probation"
        )
        self.learn(worker, verdict, math.inf)

        async def store() -> None:
            while self._changes.get(worker) == (verdict, math.inf):
                try:
                    await self._store(worker, verdict)
                except Unavailable:
                    await asyncio.sleep(REFRESH_S)
                else:
                    if self._changes.get(worker) == (verdict, math.inf):
                        self.learn(worker, verdict)

        self._port.spawn(store())
