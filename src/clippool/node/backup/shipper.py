"""The process that keeps a cluster's continuous backup up to date. One node's `Keeper` runs it.

It reads an `Order` from standard input, and prints a `Progress` after each round. At any failure it exits.
"""

import asyncio
import secrets
import sys
import time
from contextlib import suppress
from pathlib import Path

import msgspec
import uvloop

from clippool.ledger.amendments import amendments_in
from clippool.ledger.store import Txn
from clippool.model import limits
from clippool.model.errors import ClippoolError, Unavailable
from clippool.node import config
from clippool.node.admin.operations import Operator, operate
from clippool.node.backup import backup_ledger, copying
from clippool.node.backup.keeper import Order, Progress
from clippool.node.backup.reach import Reach, about_short, reach
from clippool.node.backup.saving_closed import ClosedSaver
from clippool.node.backup.saving_open import OpenSaver
from clippool.node.backup.scrubbing import Scrubber
from clippool.node.backup.series import CLOSED, LEDGER, OPEN, ROUNDS, Round, Series, path_of
from clippool.node.backup.stores import open_store
from clippool.node.link import Link

SERIES_KEY = b"backup/series"  # no backup holds it, so a restored cluster starts a series of its own
LEDGER_TIMEOUT_S = 3
CALL_TIMEOUT_S = 15
NAMED_JOBS = 5


async def _series_name(operator: Operator) -> str:
    [stored] = await operator.ledger.read([SERIES_KEY])
    while not stored:
        name = f"{time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}-{secrets.token_hex(6)}"
        [stored] = await operator.ledger.commit(Txn({SERIES_KEY: 0}, {SERIES_KEY: name.encode()}))
    return stored.value.decode()


class Shipper:
    def __init__(self, operator: Operator, series: Series, order: Order) -> None:
        self._operator, self._series, self._every_s = operator, series, order.backup.every_s
        self._nodes = order.nodes
        self._reach: Reach | None = None
        self._open = OpenSaver(series, operator.link)
        self._closed = ClosedSaver(series, operator, self._every_s)
        self._ledger: tuple[list[str], dict[bytes, bytes]] = [], {}  # its object's name, and its contents
        self._last = series.last_round()
        self._caught_up_at: float | None = None  # when the last round began, if it caught up with a quorum
        self._scrubber = Scrubber(series, {OPEN: self._open.check, CLOSED: self._closed.check})

    async def save(self) -> Progress:
        """Open jobs go first, so that one which closes meanwhile is found in the archive.

        A job that is younger than one interval waits for the next round, by when a short one has closed.
        So may new late reports. The backup's age counts both waits.
        """
        began, before = time.monotonic(), self._reach
        at_ms = max(time.time_ns() // 10**6, self._last.at_ms + 1)  # the last writer's clock may be ahead
        now = await reach(self._operator.link, self._nodes, before.map if before else None, self._every_s)
        self._reach, self._nodes = now, now.nodes
        self._operator.ledger.set_nodes(now.nodes)
        if before and before.short() - now.short():
            self._closed.retry_now()
        unlisted_s = max((answer.unlisted_s for answer in now.answers.values()), default=0)
        lacks = [] if (has_ledger := await self._save_ledger()) else [copying.WITHOUT_LEDGER]
        await self._open.save(now, at_ms)
        if not (is_whole := await self._closed.save(now, may_wait=self._caught_up_at is not None)):
            lacks.append("closed jobs that it has yet to copy")
        if self._caught_up_at is not None and self._closed.has_waiting():
            unlisted_s = max(unlisted_s, began - self._caught_up_at)
        if short := now.short():
            lacks.append(about_short(short, now.map, now.answers))
        if has_ledger and self._closed.troubled_ids():
            await self._save_ledger()  # a replica erases a job only after the ledger has its deletion
        if ids := self._closed.troubled_ids():
            more = f" and {len(ids) - NAMED_JOBS:,} more" * (len(ids) > NAMED_JOBS)
            lacks.append(f"all or part of these jobs: {', '.join(ids[:NAMED_JOBS])}{more}")
        if damaged := sorted(self._closed.damaged_parts):
            lacks.append(f"any jobs that only its damaged parts hold, such as {path_of(CLOSED, damaged[0])}")
        is_whole &= not short
        self._caught_up_at = began if is_whole else None
        whole_at_ms = at_ms - round(unlisted_s * 1000) if is_whole else self._last.whole_at_ms
        self._last = Round(at_ms, whole_at_ms, lacks)
        self._series.replace(ROUNDS, list(self._series.sizes(ROUNDS)), self._last)
        return Progress(self._series.name, began - unlisted_s if is_whole else None, lacks)

    async def _save_ledger(self) -> bool:
        old = list(self._series.sizes(LEDGER))
        try:
            name, keys = await _series_name(self._operator), await backup_ledger.read(self._operator.ledger)
        except Unavailable:
            return False
        if name != self._series.name:
            raise Unavailable("the ledger is new, so a new series starts")
        if (old, keys) != self._ledger:
            self._ledger = [self._series.replace(LEDGER, old, keys)], keys
            for job, amendment in amendments_in(keys).items():
                self._closed.amended.take(job, amendment)
        return True

    def tidy(self) -> None:
        expired_ms = copying.expired_before_ms(self._operator)
        self._open.tidy(
            self._closed.have_results, expired_ms - limits.MAX_DEADLINE_S * 1000, self._closed.amended.deleted
        )
        self._closed.tidy(expired_ms)
        self._scrubber.step(time.monotonic())


def _tell(progress: Progress) -> None:
    print(msgspec.json.encode(progress).decode(), flush=True)


async def _run(order: Order) -> None:
    store, loaded = open_store(order.backup.to), config.load(Path(order.folder))
    async with operate(loaded, lambda _: None, float("inf")) as operator:
        operator.link = Link(loaded.tls(order.node), CALL_TIMEOUT_S, keeps=True)
        operator.ledger.give_up_after_s = LEDGER_TIMEOUT_S
        operator.ledger.set_nodes(order.nodes)
        name = order.series
        with suppress(Unavailable):
            name = await _series_name(operator)
        if not name:
            raise Unavailable("the ledger has no quorum")
        shipper = Shipper(operator, Series(store, name), order)
        while True:
            next_at = time.monotonic() + order.backup.every_s
            _tell(await shipper.save())
            shipper.tidy()
            await asyncio.sleep(next_at - time.monotonic())


if __name__ == "__main__":
    try:
        uvloop.run(_run(msgspec.json.decode(sys.stdin.readline(), type=Order)))
    except ClippoolError as error:
        _tell(Progress(failure=str(error)))
