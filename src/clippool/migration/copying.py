"""Brings one reducer's partitions over from the old ledger and the old disks. Safe to repeat."""

import asyncio
import logging
import sys
import tempfile
import zlib
from array import array
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Sequence
from pathlib import Path
from typing import IO, NamedTuple, TypeVar

import msgspec
import numpy as np

from clippool.migration.disk import GetCounted, GetOpen, Held
from clippool.migration.ledger import CLOSED, OPEN, OldLedger, job_key
from clippool.migration.log import merged
from clippool.migration.values import OldClosed, OldEntry, OldReports, load
from clippool.model.errors import Invalid, Unavailable
from clippool.model.note import Note
from clippool.model.spec import Spec, key_of
from clippool.model.takeover import are_taken_over
from clippool.protocol.placement.partitions import majority
from clippool.protocol.reports.values import NO_REPORTS, Closed, Entry, Reports
from clippool.storage.archive import Archive
from clippool.storage.encoding import CheckedJob, checked
from clippool.storage.folder import verified, with_checksum

PAGE_JOBS = 500
PAGE_SHARDS = 500_000

T = TypeVar("T")
logger = logging.getLogger(__name__)


class Sources(NamedTuple):
    ledger: OldLedger
    reducers: Sequence[str]  # every reducer that may have old files, nearest first
    ask: Callable[[str, bytes], Awaitable[bytes]]
    expired_before_ms: int
    accept_loss: bool


class ImportedJob(NamedTuple):
    entry: Entry
    reports: Reports
    note: Note
    age_s: float


async def _ask_all(
    sources: Sources, reducer: str, request: GetCounted | GetOpen, kind: type[list[T]]
) -> list[T]:
    """Repeat the request until every job is answered, since an answer has only as many as fit in a
    message."""
    answers: list[T] = []
    while len(answers) < len(request.jobs):
        rest = msgspec.structs.replace(request, jobs=request.jobs[len(answers) :])
        answers += msgspec.msgpack.decode(await sources.ask(reducer, msgspec.msgpack.encode(rest)), type=kind)
    return answers


async def _counted(sources: Sources, jobs: dict[int, OldClosed]) -> dict[int, OldReports]:
    """The unexpired reports that any old disk has. The reducers that sealed a job are asked first."""
    found = {key: OldReports(b"", {}) for key, job in jobs.items() if job.digest == NO_REPORTS}
    kept = {key: job for key, job in jobs.items() if job.closed_ms >= sources.expired_before_ms}
    for is_sealer in (True, False):
        for reducer in sources.reducers:
            keys = [k for k, job in kept.items() if k not in found and (reducer in job.reducers) == is_sealer]
            request = GetCounted([(key, jobs[key].digest) for key in keys])
            copies = await _ask_all(sources, reducer, request, list[OldReports | None])
            for key, copy in zip(keys, copies, strict=True):
                if copy and copy.digest() == jobs[key].digest:
                    found[key] = copy
    for key in kept.keys() - found.keys():
        logger.error("no old disk has the reports of job %s; its result stays", jobs[key].job.id)
    return found


class _Spill:
    """Old results in a temporary file, to be copied in order of closing. That keeps listings and expiry
    quick."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self._keys, self._times, self._ends = array("Q"), array("Q"), array("Q", [0])

    def __len__(self) -> int:
        return len(self._keys)

    def add(self, key: int, value: bytes) -> None:
        self._keys.append(key)
        self._times.append(load(value, OldClosed).closed_ms)
        self._ends.append(self._ends[-1] + self._file.write(with_checksum(value)))

    def order(self) -> "array[int]":
        return array("q", np.frombuffer(self._times, np.uint64).argsort().tobytes())

    def get(self, at: int) -> tuple[int, OldClosed]:
        self._file.seek(self._ends[at])
        if not (value := verified(self._file.read(self._ends[at + 1] - self._ends[at]))):
            raise OSError("a temporary file failed its checksum")
        return self._keys[at], load(value, OldClosed)


async def copy_closed(
    sources: Sources, partitions: Collection[int], archive: Archive, folder: Path, say: Callable[[str], None]
) -> int:
    with tempfile.TemporaryFile(dir=folder) as file:
        spill = _Spill(file)
        async for key, value in _readable(sources, CLOSED, partitions):
            spill.add(key, value)
        page, shards = {}, 0
        for done, at in enumerate(spill.order(), 1):
            key, page[key] = spill.get(at)
            shards += page[key].job.spec.shards
            if len(page) >= PAGE_JOBS or shards >= PAGE_SHARDS or done == len(spill):
                await _copy_page(sources, page, archive)
                say(f"its copy of {len(spill):,} closed jobs, which is {done * 20 // len(spill) * 5}% done")
                page, shards = {}, 0
        return len(spill)


async def _read_back(archive: Archive, keys: list[int]) -> dict[int, CheckedJob]:
    jobs = await archive.export_jobs(keys, sys.maxsize)
    return await asyncio.to_thread(
        lambda: {key: checked(job) for key, job in zip(keys, jobs, strict=True) if job}
    )


async def _copy_page(sources: Sources, page: dict[int, OldClosed], archive: Archive) -> None:
    def upgraded(key: int) -> tuple[int, Closed, Reports | None]:
        reports = copies[key].upgraded() if key in copies else None
        return key, page[key].upgraded(reports), reports

    done = {  # already copied, before a crash
        key
        for key, saved in (await _read_back(archive, [key for key in page if key in archive])).items()
        if saved.packed.counted or saved.closed.closed_ms < sources.expired_before_ms
    }
    lacking = {key: job for key, job in page.items() if key not in done}
    copies = await _counted(sources, lacking)
    jobs = await asyncio.to_thread(lambda: [upgraded(key) for key in lacking])
    await archive.put(jobs)
    stored = await _read_back(archive, list(lacking))
    for key, closed, reports in jobs:
        saved = stored.get(key)
        wants_reports = saved and reports and reports.rows and saved.closed.digest == closed.digest
        if not saved or saved.closed.body != closed.body or (wants_reports and not saved.packed.counted):
            raise OSError(f"the new copy of job {page[key].job.id} does not read back")


def _id_in(prefix: bytes, value: bytes) -> str:
    if prefix == CLOSED:
        return load(value, OldClosed).job.id
    entry = load(value, OldEntry)
    msgspec.msgpack.decode(entry.spec, type=Spec)
    return entry.id


async def _readable(
    sources: Sources, prefix: bytes, partitions: Collection[int]
) -> AsyncIterator[tuple[int, bytes]]:
    """Yields the values that decode. A damaged one stops the upgrade, unless an operator has accepted
    loss."""
    async for key, value in sources.ledger.jobs(prefix, partitions):
        try:
            if key_of(_id_in(prefix, value)) != key:
                raise ValueError("it names another job")
        except (ValueError, zlib.error, Invalid) as error:
            what = f"the ledger's value of {job_key(prefix, key).decode()} cannot be read: {error}"
            if not sources.accept_loss:
                raise Unavailable(
                    f"an operator: {what}. `clippool cluster accept-loss` gives that job up"
                ) from None
            logger.error("%s. It was %s", what, value.hex())
        else:
            yield key, value


async def copy_open(
    sources: Sources,
    partitions: Collection[int],
    take: Callable[[ImportedJob], Awaitable[None]],
) -> int:
    """Each job gets the reports of every old disk, so it does not matter which disks were up to date."""
    entries = {key: load(value, OldEntry) async for key, value in _readable(sources, OPEN, partitions)}
    page, shards = {}, 0
    for done, (key, entry) in enumerate(entries.items(), 1):
        page[key] = entry
        shards += entry.upgraded().spec.shards
        if len(page) >= PAGE_JOBS or shards >= PAGE_SHARDS or done == len(entries):
            held = await asyncio.gather(*(_held_by(sources, reducer, page) for reducer in sources.reducers))
            jobs = [
                await _open_job(sources, entry, disks)
                for entry, *disks in zip(page.values(), *held, strict=True)
            ]
            await asyncio.gather(*map(take, jobs))
            page, shards = {}, 0
    return len(entries)


async def _held_by(sources: Sources, reducer: str, page: dict[int, OldEntry]) -> list[Held]:
    jobs = [
        (key, next((s for s in entry.slots if s.reducer == reducer), None)) for key, entry in page.items()
    ]
    return await _ask_all(sources, reducer, GetOpen(jobs), list[Held])


async def _open_job(sources: Sources, old: OldEntry, disks: list[Held]) -> ImportedJob:
    if sum(disk.is_whole for disk in disks) < majority(len(old.slots)) and not sources.accept_loss:
        raise Unavailable(
            f"an operator: two of the three disks of job {old.id} are lost, so saved reports may be missing. "
            "Bring back any disk that you can, and then run `clippool cluster accept-loss`"
        )
    entry, parts = old.upgraded(), [disk.reports for disk in disks]
    notes = [note for disk in disks for note in disk.notes]
    if entry.spec.from_job and not any(note.inherited for note in notes):
        parts += await _inherited(sources, entry.spec)
    reports = await asyncio.to_thread(lambda: merged(parts).upgraded())
    note = Note(
        map_ended=any(note.map_ended for note in notes),
        expect=next((note.expect for note in notes if note.expect is not None), None),
        failures=list({failure for note in notes for failure in note.failures}),
    )
    return ImportedJob(entry, reports, note, max(disk.age_s for disk in disks))


async def _inherited(sources: Sources, spec: Spec) -> list[OldReports]:
    """For a job that was accepted, and had not taken over its `from_job` yet."""
    key = key_of(spec.from_job or "")
    value = await sources.ledger.get(CLOSED, key)
    if not value or not (old := (await _counted(sources, {key: load(value, OldClosed)})).get(key)):
        return []
    rows, (low, high) = old.array, spec.value_range or (-np.inf, np.inf)
    taken = (rows["shard"] < spec.shards) & are_taken_over(spec, rows["shard"], rows["worker"])
    taken &= (rows["estimate"] >= low) & (rows["estimate"] <= high)
    return [OldReports(rows[taken].tobytes(), old.names, np.ones(taken.sum(), np.uint64).tobytes())]
