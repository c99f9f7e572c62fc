"""Backs closed jobs up into one SQLite file, and restores them into any running cluster.

A closed job never changes, so a backup needs no pause and no snapshot. Its counted reports are checked
against the ledger's digest both ways. Open jobs are left out: their reports are still arriving.
"""

import asyncio
import contextlib
import os
import sqlite3
import time
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from itertools import islice
from pathlib import Path

import msgspec

from clippool.ledger.jobs import CLOSED, OPEN, index_entries
from clippool.ledger.records import Closed, Entry, in_groups
from clippool.ledger.store import PAST_ALL, Store, Stored, Txn
from clippool.ledger.values import load
from clippool.model.cluster import Node
from clippool.model.errors import Conflict, Invalid, Unavailable
from clippool.model.files import sync_folder
from clippool.node.operations import Operator
from clippool.reducer.messages import Reports
from clippool.reducer.placement import holders, reducers_of
from clippool.server.supervised import GetCounted, PutCounted

FORMAT = 1
APPLICATION_ID = int.from_bytes(b"clip")
PAGE_KEYS = 200
MAX_SHARDS_AT_ONCE = 500_000
ARCHIVE_WAIT_S = 10  # reducers archive a job a second or so after it closes

# `indexes` orders a restore, and 0.1.0 restores the listing from it.
_SCHEMA = f"""
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = {FORMAT};
PRAGMA journal_mode = OFF;
CREATE TABLE jobs (job BLOB PRIMARY KEY, closed BLOB NOT NULL, reports BLOB);
CREATE TABLE indexes (job BLOB NOT NULL, key BLOB NOT NULL, value BLOB NOT NULL, PRIMARY KEY (job, key));
"""


class Summary(msgspec.Struct):
    jobs: int = 0
    open: list[str] = []  # in a backup: left out, as they had not closed
    without_reports: list[str] = []  # their reports had not expired, yet no good copy was found
    conflicting: list[str] = []  # in a restore: left alone, as the cluster has another job by that id


async def back_up(operator: Operator, path: Path) -> Summary:
    if path.exists():
        raise Conflict(f"{path} exists: give a new name")
    partial, summary = path.with_name(path.name + ".partial"), Summary()
    os.close(os.open(partial, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600))
    try:
        with _opened(partial, "rw") as db:
            db.executescript(_SCHEMA)
            async for page in _pages(operator.ledger, OPEN):
                summary.open += [load(found.value, Entry).id for found in page]
            await _copy_closed(operator, db, summary)
            db.commit()
        partial.replace(path)
        sync_folder(path.parent)
    finally:
        partial.unlink(missing_ok=True)
    return summary


async def restore(operator: Operator, path: Path) -> Summary:
    """Safe to repeat. It replaces no job, and mends lost reports of those that the cluster already has."""
    summary, nodes = Summary(), await operator.nodes()
    with _opened(path, "ro") as db:
        [(application,)], [(version,)] = (
            db.execute("PRAGMA application_id"),
            db.execute("PRAGMA user_version"),
        )
        if application != APPLICATION_ID:
            raise Invalid(f"{path} is not a clippool backup")
        if version > FORMAT:
            raise Invalid(f"{path} is in format {version}, which needs a later release of clippool")
        jobs = _in_order_of_time(db)
        while page := dict(islice(jobs, PAGE_KEYS)):
            for group in _groups({job: _closed_in(path, value) for job, value in page.items()}):
                writes = [_restore_result(operator.ledger, job, page[job], group[job]) for job in group]
                agreed = dict(zip(group, await asyncio.gather(*writes), strict=True))
                summary.conflicting += [group[job].job.id for job in group if not agreed[job]]
                restored = {job: closed for job, closed in group.items() if agreed[job]}
                summary.without_reports += await _restore_reports(operator, nodes, db, restored)
                summary.jobs += len(restored)
    return summary


async def _copy_closed(operator: Operator, db: sqlite3.Connection, summary: Summary) -> None:
    nodes, still_open = await operator.nodes(), set(summary.open)
    first_revision, began_at = await operator.ledger.revision(), time.monotonic()
    async for page in _pages(operator.ledger, CLOSED):
        now = time.monotonic()
        closed_by = {one.key[-16:]: now if one.revision > first_revision else began_at for one in page}
        values = {found.key[-16:]: found.value for found in page}
        for group in _groups({job: load(value, Closed) for job, value in values.items()}):
            kept = {job: closed for job, closed in group.items() if not _expired(operator, closed)}
            copies = await _fetch(operator, nodes, kept, closed_by)
            db.executemany(
                "INSERT INTO jobs VALUES (?, ?, ?)", [(j, values[j], copies.get(j)) for j in group]
            )
            for job, closed in group.items():
                rows = [(job, *entry) for entry in index_entries(int(job, 16), closed).items()]
                db.executemany("INSERT INTO indexes VALUES (?, ?, ?)", rows)
            summary.without_reports += [closed.job.id for job, closed in kept.items() if job not in copies]
            summary.jobs += len(group)
            still_open -= {closed.job.id for closed in group.values()}
    summary.open = sorted(still_open)


async def _fetch(
    operator: Operator, nodes: list[Node], jobs: dict[bytes, Closed], closed_by: dict[bytes, float]
) -> dict[bytes, bytes]:
    """A good copy of each job's reports, from whichever node has one. Silent nodes move to the end.

    It waits for a silent node, and for a job to be archived. `closed_by` is a time by which each had closed.
    """
    copies: dict[bytes, bytes] = {}
    give_up_at = time.monotonic() + ARCHIVE_WAIT_S
    while True:
        asked_at, all_answered = time.monotonic(), True  # a silent node may use up the wait
        for node in list(nodes):
            if not (wanted := [int(job, 16) for job in jobs if job not in copies]):
                return copies
            try:
                for key, blob in await operator.link.call(node, GetCounted(wanted), list[tuple[int, bytes]]):
                    if _matches(blob, jobs[job := b"%016x" % key]):
                        copies[job] = blob
            except Unavailable:
                nodes.sort(key=lambda other: other is node)
                all_answered = False
        archived_by = [closed_by[job] + ARCHIVE_WAIT_S for job in jobs if job not in copies]
        if not archived_by or asked_at > (max(archived_by) if all_answered else give_up_at):
            return copies
        await asyncio.sleep(0.2)


async def _restore_result(ledger: Store, job: bytes, value: bytes, closed: Closed) -> bool:
    """The index entries are derived, since a backup that 0.1.0 made of a later ledger lacks most of them."""
    puts = {CLOSED + job: value, **index_entries(int(job, 16), closed)}
    _, stored = await ledger.commit(Txn({OPEN + job: 0, CLOSED + job: 0}, puts))
    return stored is not None and stored.value == value


async def _restore_reports(
    operator: Operator, nodes: list[Node], db: sqlite3.Connection, jobs: dict[bytes, Closed]
) -> list[str]:
    """Returns the ids of the jobs whose reports the backup lacks."""
    items, lacking = defaultdict(list), []
    for job, closed in jobs.items():
        [(blob,)] = db.execute("SELECT reports FROM jobs WHERE job = ?", [job])
        if blob and _matches(blob, closed):
            for reducer in holders(int(job, 16), closed.reducers, nodes):
                items[reducer].append((int(job, 16), closed.closed_ms, blob))
        elif not _expired(operator, closed):
            lacking.append(closed.job.id)
    homes = reducers_of(nodes)
    await asyncio.gather(
        *(
            operator.link.call(homes[name][0], PutCounted(homes[name][1], some), type(None))
            for name, some in items.items()
        )
    )
    return lacking


def _in_order_of_time(db: sqlite3.Connection) -> Iterator[tuple[bytes, bytes]]:
    """In any other order, each job would cost the ledger's indexes the rewriting of a page."""
    by_time = "SELECT job FROM jobs ORDER BY (SELECT max(key) FROM indexes WHERE job = jobs.job) DESC"
    for (job,) in db.execute(by_time):
        yield from db.execute("SELECT job, closed FROM jobs WHERE job = ?", [job])


def _groups(jobs: dict[bytes, Closed]) -> Iterator[dict[bytes, Closed]]:
    return in_groups(jobs, PAGE_KEYS, MAX_SHARDS_AT_ONCE)


async def _pages(ledger: Store, prefix: bytes) -> AsyncIterator[list[Stored]]:
    start = prefix
    while page := await ledger.scan(start, prefix + PAST_ALL, limit=PAGE_KEYS):
        yield page
        start = page[-1].key + b"\0"


def _expired(operator: Operator, closed: Closed) -> bool:
    return closed.closed_ms / 1000 < time.time() - operator.config.settings.tuning.keep_reports_s


def _closed_in(path: Path, value: bytes) -> Closed:
    try:
        return load(value, Closed)
    except (ValueError, RuntimeError) as error:
        raise Invalid(f"{path} holds a result that cannot be read: {error}") from None


def _matches(blob: bytes, closed: Closed) -> bool:
    try:
        return load(blob, Reports).digest() == closed.digest
    except (ValueError, RuntimeError):
        return False


@contextlib.contextmanager
def _opened(path: Path, mode: str) -> Iterator[sqlite3.Connection]:
    try:
        with contextlib.closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode={mode}", uri=True)) as db:
            yield db
    except sqlite3.Error as error:
        raise Invalid(f"{path}: {error}") from None
