"""What a task's judge needs of the cluster: verdicts, doubts, jobs to replay, and a place for its table."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from clippool.dispatch.port import SchedulingPort
from clippool.model.errors import ClippoolError, NotFound, Unavailable
from clippool.model.spec import key_of
from clippool.scheduler.accounts import MAX_STORED
from clippool.scheduler.judge import Judge

STORE_EVERY_S, STORED_A_SECOND = 1.0, 50  # the second is in accounts
GROWTH = 1.25  # of its evidence, at which the table is stored without waiting
RESTORE_S = 1.0  # for which a new leader's jobs wait for the stored table


class Judging:
    def __init__(
        self, task: str, port: SchedulingPort, judge: Judge, change: Callable[[Callable[[float], None]], None]
    ) -> None:
        """`change` makes a call to the judge, with the time."""
        self._port, self._judge, self._change, self._key = port, judge, change, f"records/{key_of(task):016x}"
        self._store_at: float | None = None  # None while the stored table is read or written
        self._recalling, self._is_closed = set[str](), False
        self._began_at = port.now()  # a young table changes most, and so is stored more often
        self._taken_at, self._taken_units = self._began_at, 0.0  # of the last table to be stored
        judge.avoided = port.doubts.avoided_by_fleet  # which is kept current
        port.spawn(self._restore())

    def close(self) -> None:
        self._is_closed = True

    def after_turn(self, now: float) -> None:
        judge, port = self._judge, self._port
        while judge.found:
            judge.pauses += 1
            port.spawn(self._tell(port.verdicts.find(*judge.found.pop(0))))
        if judge.probations:
            for job in sorted(judge.wanted_jobs(now) - self._recalling):
                self._recalling.add(job)
                port.spawn(self._recall(job))
            for job in judge.replayed_jobs():
                if key_of(job) in port.deleted:
                    judge.recall(job, None, None)
        if self._store_at is not None and (now >= self._store_at or self._has_grown(now)):
            self._store_at, self._taken_at, self._taken_units = None, now, judge.units
            port.spawn(self._store(*judge.take_table()))

    def _has_grown(self, now: float) -> bool:
        """A later leader with too little evidence would hold jobs until a new round of draws had ended."""
        return now >= self._taken_at + STORE_EVERY_S and self._judge.units > GROWTH * self._taken_units

    async def _tell(self, spreading: Awaitable[None]) -> None:
        try:
            await spreading
        finally:
            self._change(self._go_on)

    def _go_on(self, _now: float) -> None:
        self._judge.pauses -= 1

    async def _recall(self, job: str) -> None:
        try:
            spec, owner = await self._port.spec_and_owner(job)
            is_kept = key_of(job) not in self._port.deleted
            self._change(lambda _now: self._judge.recall(job, spec if is_kept else None, owner))
        except NotFound:
            self._change(lambda _now: self._judge.recall(job, None, None))
        except ClippoolError:
            await asyncio.sleep(STORE_EVERY_S)
        self._recalling.remove(job)

    async def _restore(self) -> None:
        """A read that is late goes on, and its jobs go on without it meanwhile."""
        self._judge.pauses += 1
        has_read = asyncio.Event()
        self._port.spawn(self._read(has_read))
        try:
            with suppress(TimeoutError):
                await asyncio.wait_for(has_read.wait(), RESTORE_S)
        finally:
            self._change(self._go_on)

    async def _read(self, has_read: asyncio.Event) -> None:
        while not self._is_closed:
            with suppress(Unavailable):
                packed = (await self._port.stored(self._key)).get(self._key, b"")
                self._change(partial(self._judge.restore, packed))
                self._store_at = self._port.now() + STORE_EVERY_S
                has_read.set()
                return
            await asyncio.sleep(STORE_EVERY_S)

    async def _store(self, packed: bytes, accounts: int) -> None:
        try:
            if packed:
                await self._port.store(self._key, packed)
        finally:
            wait_s = min(min(accounts, MAX_STORED) / STORED_A_SECOND, (self._port.now() - self._began_at) / 2)
            self._store_at = self._port.now() + max(STORE_EVERY_S, wait_s)
