"""The process that keeps a cluster's continuous backup up to date. One node's `Keeper` runs it.

It reads an `Order` from standard input, and prints a `Progress` after each round. At any failure it exits.
"""

import asyncio
import secrets
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import uvloop
from msgspec.structs import replace

from clippool.ledger.store import Txn
from clippool.model import limits
from clippool.model.errors import ClippoolError, Unavailable
from clippool.node import config
from clippool.node.admin.operations import Operator, operate
from clippool.node.backup import backup_ledger, copying
from clippool.node.backup.keeper import Order, Progress
from clippool.node.backup.reach import Reach, about_short, reach
from clippool.node.backup.retiring import Retirer
from clippool.node.backup.saving_closed import ClosedSaver
from clippool.node.backup.saving_ledger import LedgerSaver
from clippool.node.backup.saving_open import OpenSaver
from clippool.node.backup.scrubbing import Scrubber
from clippool.node.backup.series import CLOSED, LEDGER, OPEN, ROUNDS, Round, Series, path_of
from clippool.node.backup.stores import FolderStore, open_store
from clippool.node.link import Link
from clippool.protocol.placement.partitions import PARTITIONS

SERIES_KEY = b"backup/series"  # no backup holds it, so a restored cluster starts a series of its own
BEGUN_KEY = b"backup/begun/"  # and the location of a series whose folder has been made
LEDGER_TIMEOUT_S = 3
CALL_TIMEOUT_S = 15
NAMED_JOBS = 5
RIVAL_ROUNDS = 3  # for so many intervals after its last round, another writer counts as being at work


async def _series_name(operator: Operator) -> str:
    [stored] = await operator.ledger.read([SERIES_KEY])
    while not stored:
        name = f"{time.strftime('%Y%m%dT%H%M%SZ', time.gmtime())}-{secrets.token_hex(6)}"
        [stored] = await operator.ledger.commit(Txn({SERIES_KEY: 0}, {SERIES_KEY: name.encode()}))
    return stored.value.decode()


async def _begin_once(operator: Operator, store: FolderStore, series: Series, order: Order) -> None:
    """Only its first writer makes a series' folder. A later one that finds none may lack the mount."""
    key, has_begun = BEGUN_KEY + series.location.encode(), series.location == order.begun
    with suppress(Unavailable):  # with no ledger, only the other keepers can say
        has_begun |= any(await operator.ledger.read([key]))
    if has_begun and not order.was_gone:
        store.expect(series.name)
    series.declare_format()
    store.expect(series.name)
    with suppress(Unavailable):
        await operator.ledger.commit(Txn({key: 0}, {key: b"1"}))


class Shipper:
    def __init__(self, operator: Operator, series: Series, order: Order) -> None:
        self._operator, self._series, self._every_s = operator, series, order.backup.every_s
        self._nodes = order.nodes
        self._reach: Reach | None = None
        self._open = OpenSaver(series, operator.link)
        self._closed = ClosedSaver(series, operator, self._every_s)
        self._retirer = Retirer(series, self._open, self._closed)
        self._ledger = LedgerSaver(series, self._closed.amended)
        self._last = series.last_round()
        self._accepted_loss, self._given_up = self._last.accepted_loss, self._last.given_up
        self._own_at_ms = 0  # of the last round that this writer recorded
        self._caught_up_at: float | None = None  # when the last round began, if it caught up with a quorum
        checks = {OPEN: self._open.check, CLOSED: self._closed.check, LEDGER: self._ledger.check}
        self._scrubber = Scrubber(series, checks)

    async def save(self) -> Progress:
        """Open jobs go first, so that one which closes meanwhile is found in the archive.

        After a round that caught up, new jobs and late reports wait for the next. The backup is then whole
        only as of that last round.
        """
        began, before, caught_up_at = time.monotonic(), self._reach, self._caught_up_at
        began_ms = time.time_ns() // 10**6
        now = await reach(self._operator.link, self._nodes, before.map if before else None, with_jobs=True)
        at_ms = max(now.no_later(began_ms), self._last.at_ms + 1)  # the last writer's clock may be ahead
        self._reach, self._nodes = now, now.nodes
        self._operator.ledger.set_nodes(now.nodes)
        self._retirer.note_survey(now)
        if before and before.short() - now.short():
            self._closed.retry_now()
        lacks = [] if (has_ledger := await self._save_ledger()) else [copying.WITHOUT_LEDGER]
        await asyncio.to_thread(self._closed.read_marks)
        if not before:  # results do not wait while a new writer reads the packs
            await self._closed.save(now, may_wait=False)
        await self._open.save(now, at_ms, self._closed.have_results, may_wait=caught_up_at is not None)
        has_new_loss = now.map.accept_loss_before not in (0, self._accepted_loss)
        if has_new_loss or set(now.map.given_up).difference(self._given_up):
            await asyncio.to_thread(self._open.keep_all, at_ms, self._closed.have_results)
        self._accepted_loss = now.map.accept_loss_before  # old disks can take it back, and then repeat it
        self._given_up = now.map.given_up
        if not (is_whole := await self._closed.save(now, may_wait=caught_up_at is not None)):
            lacks.append("closed jobs that it has yet to copy")
        has_waiting = self._open.has_waiting or self._closed.has_waiting()
        whole_at = caught_up_at if has_waiting and caught_up_at is not None else began
        if self._open.lacks_draws and caught_up_at is None:
            is_whole = False
            lacks.append("rollouts that a quorum has yet to confirm")
        if short := now.short():
            lacks.append(about_short(short, now.map, now.answers))
        if has_ledger and self._closed.troubled_ids():
            await self._save_ledger()  # a replica erases a job only after the ledger has its deletion
        if ids := self._closed.troubled_ids():
            more = f" and {len(ids) - NAMED_JOBS:,} more" * (len(ids) > NAMED_JOBS)
            lacks.append(f"all or part of these jobs: {', '.join(ids[:NAMED_JOBS])}{more}")
        if damaged := sorted(self._closed.damaged_parts):
            lacks.append(f"any jobs that only its damaged parts hold, such as {path_of(CLOSED, damaged[0])}")
        objects = {folder: list(self._series.sizes(folder)) for folder in (OPEN, CLOSED, LEDGER)}
        has_all = self._open.names <= set(objects[OPEN]) and self._closed.names <= set(objects[CLOSED])
        is_whole &= has_all and has_ledger and not short
        self._caught_up_at = (whole_at if self._open.lacks_draws else began) if is_whole else None
        if has_all:  # or else the last round's list shows what is gone, until that is saved again
            whole_at_ms = at_ms - round((began - whole_at) * 1000) if is_whole else 0
            self._record(Round(at_ms, whole_at_ms, lacks, objects, self._accepted_loss, self._given_up))
        return Progress(self._series.name, whole_at if is_whole else None, lacks)

    def _record(self, own: Round) -> None:
        """Unless another writer is at work, and has got as far."""
        old, self._last = list(self._series.sizes(ROUNDS)), (last := self._series.last_round())
        is_recent = abs(time.time() - last.at_ms / 1000) < RIVAL_ROUNDS * self._every_s
        if own.whole_at_ms > last.whole_at_ms or last.at_ms == self._own_at_ms or not is_recent:
            self._last = replace(own, whole_at_ms=max(own.whole_at_ms, last.whole_at_ms))
            self._own_at_ms = own.at_ms
            self._series.replace_rounds(old, self._last)

    async def _save_ledger(self) -> bool:
        name, keys = self._series.name, None
        with suppress(Unavailable):
            name, keys = await _series_name(self._operator), await backup_ledger.read(self._operator.ledger)
        if name != self._series.name:
            raise Unavailable("the ledger is new, so a new series starts")
        await self._ledger.save(keys)
        return keys is not None

    def tidy(self) -> None:
        """A writer that is cut off from every quorum leaves the objects to the one that is not."""
        if self._reach and len(self._reach.short()) < PARTITIONS:
            keep_ms = self._operator.config.settings.tuning.keep_reports_s * 1000
            expired_ms = self._reach.no_later(time.time_ns() // 10**6) - keep_ms
            lost_ms, deleted = expired_ms - limits.MAX_DEADLINE_S * 1000, self._retirer.deleted()
            self._open.tidy(partial(self._retirer.needless, expired_ms), lost_ms, deleted, self._every_s)
            self._closed.tidy(expired_ms)
        self._scrubber.step(time.monotonic())


def _tell(progress: Progress) -> None:
    """Any thread may call it."""
    sys.stdout.buffer.write(msgspec.json.encode(progress) + b"\n")
    sys.stdout.buffer.flush()


async def _run(order: Order) -> None:
    store, loaded = open_store(order.backup.to), config.load(Path(order.folder))
    async with operate(loaded, lambda _: None, float("inf"), acts_as=order.node) as operator:
        operator.link = Link(loaded.tls(order.node), CALL_TIMEOUT_S, keeps=True)
        operator.ledger.give_up_after_s = LEDGER_TIMEOUT_S
        operator.ledger.set_nodes(order.nodes)
        name = order.series
        with suppress(Unavailable):
            name = await _series_name(operator)
        if not name:
            raise Unavailable("the ledger has no quorum")
        series = Series(store, name, lambda size: _tell(Progress(sending=size)))
        if isinstance(store, FolderStore):
            await _begin_once(operator, store, series, order)
        else:
            series.declare_format()
        shipper = Shipper(operator, series, order)
        while True:
            next_at = time.monotonic() + order.backup.every_s
            _tell(await shipper.save())
            shipper.tidy()
            await asyncio.sleep(next_at - time.monotonic())


if __name__ == "__main__":
    order = msgspec.json.decode(sys.stdin.readline(), type=Order)
    try:
        uvloop.run(_run(order))
    except ClippoolError as error:
        _tell(Progress(failure=str(error), is_gone=not Path(order.backup.to).exists()))
