"""What a backup or a restore may ask of a reducer, which alone opens its archive. Its supervisor relays it.

Standard input is a socket. After the settings, it carries one request at a time and then its answer, each as
msgpack after its length. An answer that is a string says why the request failed.
"""

import asyncio
import logging
import os
import sys
import threading
import time
from collections.abc import Awaitable, Container
from contextlib import suppress
from functools import partial
from typing import Literal, NamedTuple, TypeVar

import msgspec
import numpy as np

from clippool.ledger.amendments import amend_all
from clippool.model.amendments import Amendment
from clippool.model.cluster import BackupView
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Conflict
from clippool.model.note import Note
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.job.amendments import tombstone
from clippool.protocol.placement.partitions import PARTITIONS
from clippool.protocol.reports.late import awaiting
from clippool.protocol.reports.values import Closed, Entry, Reports, Unreadable
from clippool.reducer.jobs import owner_of, place_of
from clippool.reducer.process import Reducer
from clippool.server import changes
from clippool.server.changes import ExportOpen, ListRecords, Survey
from clippool.server.confirming import export_saved
from clippool.server.open_jobs import AddLate, GiveDraws, MergeOpen, add_late, give_draws, merge_open
from clippool.storage.archive import Item
from clippool.storage.encoding import (
    PackedJob,
    checked,
    is_one_slice,
    pack_closed,
    pack_reports,
    unpack_closed,
    unpack_reports,
)
from clippool.storage.late_owed import Debt
from clippool.storage.late_packed import earliest_in
from clippool.storage.late_tags import UNKNOWN_TAG, unfound
from clippool.wire.frames import LENGTH, with_length

MAX_LISTED_KEYS = 65_536
MAX_EXPORTED_BYTES = 4 * 2**20  # an answer ends with the job that passes this
RESTORED_AT_ONCE = 32  # or more, up to the next two limits, if they are small
MAX_RESTORED_AT_ONCE, RESTORED_BYTES = 250, 2**19
REST_PER_CPU_S = 2

LostLate = dict[int, tuple[int, int]]  # by key: when the job closed, and its nonce
LateTags = dict[int, tuple[int, ...]]  # by key: digests that replicas had of a job's late reports
T = TypeVar("T")
logger = logging.getLogger(__name__)


class ListJobs(msgspec.Struct, tag="list"):
    """Answered with a `Listing` of the closed jobs from this key on."""

    reducer: int
    start: int
    only: bytes | None = None  # ascending uint64: the keys to look for. All those are in the first listing


class Listing(msgspec.Struct):
    keys: bytes  # ascending uint64; empty at the end
    places: bytes  # uint64: jobs are read fastest in this order
    partitions: list[int]  # those in which it votes
    open: dict[int, str]  # ids by key, in the first listing
    late: bytes  # uint64: for each key, a digest of the job's late reports, or 0
    doubts_late: bool  # it may lack some, after damage
    late_from_ms: int  # those of jobs that closed before then may have expired
    restored_late: list[int] = []  # except these, which a backup gave back. In the first listing
    unpaid_late: list[Debt] = []  # late reports that these jobs had, and that it does not have


class Export(msgspec.Struct, tag="export"):
    """Answered with a `PackedJob`, or None, for each of the first keys."""

    reducer: int
    keys: list[int]
    only_late: set[int] = set()  # as in `Archive.export_jobs`


class ExportBroken(msgspec.Struct, tag="export_broken"):
    """Answered with a `BrokenLate` for the first few of these jobs whose late reports have a hole."""

    reducer: int
    keys: list[int]


class BrokenLate(NamedTuple):
    key: int
    rows: bytes  # packed: those that can be read, if any
    debts: list[Debt]  # what a whole copy must prove to have


class Restore(msgspec.Struct, tag="restore"):
    """Answered with an `Outcome` for each job."""

    reducer: int
    jobs: list[PackedJob]
    # The jobs whose late reports the backup lacks. They may come in a later call.
    lost_late: LostLate = {}
    late_tags: LateTags = {}  # of what is lost, for a job of `lost_late`, and else of what is sent
    debts: list[Debt] = []  # late reports that the backup knows of, in jobs that it has no reports of
    holds_shares: bool = False  # turn off those of each job that the cluster lacks


class Resume(msgspec.Struct, tag="resume"):
    """Carry on a job under a new id, if a restore interrupted it. Answered with whether one did.

    With `first_ids`, the answer may be a list of the id that the job has got in place of `new_id`.
    """

    reducer: int
    old_id: str
    new_id: str
    shared_with: list[str] | None  # if that has changed since its submit
    labels: dict[str, str] | None = None  # likewise
    deadline_s: float = 0  # if it was lengthened
    kept_out: list[str] = []  # the workers that its team has redone
    held: list[str] = []  # as in `Amendment`
    priority: int | None = None  # if that has changed
    versions: list[str] = []  # of its task's code, that its team has allowed
    first_ids: tuple[str, str] | None = None  # its `old_id` and `new_id`, had the restore not renamed it


class ShowBackup(msgspec.Struct, tag="show_backup"):
    """Answered with the cluster's format."""

    reducer: int
    view: BackupView
    at: float  # by the machine's monotonic clock

    def now(self) -> BackupView:
        if self.view.age_s is None:
            return self.view
        return msgspec.structs.replace(self.view, age_s=self.view.age_s + time.monotonic() - self.at)


Request = (
    ListJobs
    | Export
    | ExportBroken
    | Restore
    | MergeOpen
    | GiveDraws
    | AddLate
    | Resume
    | ShowBackup
    | Survey
    | ListRecords
    | ExportOpen
)
# mended: the other replicas must be sent the job too. lacks: so too, and it may have lost other late reports
Outcome = Literal["stands", "mended", "lacks", "conflicts"]


def serve(reducer: Reducer) -> None:
    """Answer the supervisor from a thread. The process exits when the supervisor has gone."""
    loop = asyncio.get_running_loop()
    threading.Thread(target=_relay, args=(reducer, loop), name="supervised", daemon=True).start()


def _relay(reducer: Reducer, loop: asyncio.AbstractEventLoop) -> None:
    try:
        with open(sys.stdin.fileno(), "wb", closefd=False) as answers:
            while header := sys.stdin.buffer.read(LENGTH.size):
                request = msgspec.msgpack.decode(sys.stdin.buffer.read(*LENGTH.unpack(header)), type=Request)
                answer = asyncio.run_coroutine_threadsafe(_answer(reducer, request), loop).result()
                answers.write(with_length(msgspec.msgpack.encode(answer)))
                answers.flush()
    except Exception:
        logger.critical("a call from the supervisor failed", exc_info=True)
        os._exit(1)
    os._exit(0)


async def _answer(reducer: Reducer, request: Request) -> object:
    if isinstance(request, ShowBackup):
        reducer.status.backup = request.now
        return reducer.maps.current.known_format
    if not reducer.replica.has_claimed:
        return f"{reducer.name} waits for {reducer.status.waiting_for()}"
    try:
        if isinstance(request, ListJobs):
            return await _listing(reducer, request.start, request.only)
        if isinstance(request, Survey):
            return await changes.survey(reducer, request)
        if isinstance(request, ListRecords):
            return await changes.list_records(reducer, request)
        if isinstance(request, ExportOpen):
            return await export_saved(reducer, request)
        if isinstance(request, MergeOpen):
            return await merge_open(reducer, request)
        if isinstance(request, GiveDraws):
            return await give_draws(reducer, request)
        if isinstance(request, AddLate):
            return await add_late(reducer, request)
        if isinstance(request, Resume):
            return await _resume(reducer, request)
        if isinstance(request, Export):
            export = reducer.ports.archive.export_jobs(request.keys, MAX_EXPORTED_BYTES, request.only_late)
            return await _paced(reducer, export)
        if isinstance(request, ExportBroken):
            return await reducer.ports.archive.export_broken_late(request.keys, MAX_EXPORTED_BYTES)
        await reducer.amender.catch_up()  # with the deletions that the restore has just put in the ledger
        if request.holds_shares:
            await _hold_shares(reducer, request.jobs)
        if request.debts:
            await reducer.ports.archive.owe_late(request.debts)
        await _note_lost_late(reducer, request.lost_late, request.late_tags)
        outcomes = await _restore_all(reducer, request.jobs, request.lost_late, request.late_tags)
        return await _with_lacks(reducer, request.jobs, outcomes)
    except (ClippoolError, OSError) as error:
        return str(error)


async def _paced(reducer: Reducer, work: Awaitable[T]) -> T:
    """While jobs are open, sleep after the work, in proportion to the CPU that the process used in it."""
    cpu_s = time.process_time()
    done = await work
    if any(job.entry for job in reducer.state.jobs.values()):
        await asyncio.sleep((time.process_time() - cpu_s) * REST_PER_CPU_S)
    return done


async def _listing(reducer: Reducer, start: int, only: bytes | None) -> Listing:
    jobs, open_ids = reducer.state.jobs, {}
    if not start:
        await changes.await_decisions(reducer)
        if only is None:
            open_ids = {key: job.entry.id for key, job in jobs.items() if job.entry}
        await reducer.archiver.archive()
    voting, archive = changes.voting_in(reducer), reducer.ports.archive
    if only is None:
        keys, places = archive.index("results").scan(range(PARTITIONS), start, MAX_LISTED_KEYS)
    else:
        places = archive.index("results").get_many(keys := np.frombuffer(only, np.uint64))
        keys, places = keys[places != 0], places[places != 0]
    late = await asyncio.to_thread(archive.index("late").get_many, keys)
    gaps = archive.doubts_late, archive.late_from_ms, [] if start else await archive.restored_late()
    unpaid = await archive.unpaid_late(keys)
    return Listing(keys.tobytes(), places.tobytes(), voting, open_ids, late.tobytes(), *gaps, unpaid)


async def _resume(reducer: Reducer, request: Resume) -> bool | list[str]:
    found = await reducer.jobs.find(request.old_id)
    old = await reducer.jobs.decoded(found) if isinstance(found, Closed) else None
    if not (old and old.result and old.result.interrupted):
        return False
    new_id = request.new_id
    if request.first_ids and (first := await reducer.jobs.with_key(key_of(request.first_ids[0]))):
        if first.nonce == found.nonce ^ 1:  # the job itself has gone on
            return False
        heir = await reducer.jobs.with_key(key_of(request.first_ids[1]))
        if first.nonce == found.nonce and (not heir or heir.spec.from_job == old.id):  # an outdated copy
            new_id = request.first_ids[1]
    new = await reducer.jobs.with_key(key_of(new_id))
    if new and reducer.state.amendments.is_deleted(key_of(new_id), new):
        return False
    if new and (owner_of(new), new.spec.from_job) != (old.owner, old.id):
        raise Conflict(f"another job has the id {new_id}. Submit one with from_job under a new id")
    new = new or (await reducer.jobs.submit(new_id, _resumed(found.spec, request), old.owner))[1]
    if request.versions:
        await reducer.jobs.note(key_of(new_id), Note(versions=request.versions))
    if request.held:
        held = Amendment().holding(request.held)
        await amend_all(reducer.ports.store, {place_of(new): partial(Amendment.merged, other=held)})
    return new_id == request.new_id or [new_id]


def _resumed(spec: Spec, request: Resume) -> Submission:
    """With no task, nothing is dealt, and a worker that was left out may have sent good reports since."""
    without = sorted({*(spec.without_workers or ()), *request.kept_out}) if spec.task else None
    fields = msgspec.to_builtins(spec) | {"without_workers": without or None, "without_shards": None}
    fields["deadline_s"] = max(spec.deadline_s, request.deadline_s)
    if request.shared_with is not None:
        fields["shared_with"] = request.shared_with or None
    if request.priority is not None:
        fields["priority"] = request.priority
    if request.labels is not None:
        fields["labels"] = {key: value for key, value in request.labels.items() if key} or None
    body = to_json(fields | {"from_job": request.old_id})
    return Submission.parse(body, was_accepted=True)._replace(is_typed=False)


async def _hold_shares(reducer: Reducer, jobs: list[PackedJob]) -> None:
    """Before the jobs exist, so that no team reads one meanwhile."""

    def owned() -> list[Closed]:
        return [one for one in (unpack_closed(job.closed) for job in jobs) if one.summary.owner]

    state, holds = reducer.state, {}
    for closed in await asyncio.to_thread(owned):
        if not ((key := closed.key) in reducer.ports.archive or key in state.unarchived or key in state.jobs):
            holds[place_of(closed)] = partial(Amendment.holding, in_spec=closed.summary.shared_with or ())
    await amend_all(reducer.ports.store, holds)


async def _note_lost_late(reducer: Reducer, jobs: LostLate, tags: LateTags) -> None:
    """A job that is closed here may have come from an older backup, so its late reports must prove the tags.

    Those that no backup gave it need not, since this replica knows more of them.
    """
    state, archive = reducer.state, reducer.ports.archive
    new = []
    for key, (closed_ms, nonce) in jobs.items():
        if (job := state.jobs.get(key)) and job.entry and job.entry.nonce != nonce:
            continue
        if key not in archive and key not in state.unarchived:
            new += [(key, closed_ms, tag) for tag in unfound(tags.get(key, ()), []) or [UNKNOWN_TAG]]
            continue
        with suppress(Unreadable):
            closed = state.closed(key)
            if closed and closed.nonce == nonce and (closed.is_from_backup or archive.needs("late", key)):
                new += [(key, closed_ms, tag) for tag in tags.get(key, ()) if tag != UNKNOWN_TAG]
    if new:
        await archive.note_lost_late(new)


class _Offer(NamedTuple):
    """A job of a backup, as it goes to its register."""

    key: int
    job: PackedJob
    closed: Closed
    reports: Reports | None = None
    was_here: bool = False  # in this reducer's archive
    was_lost: bool = False  # there, and is now mended
    is_deleted: bool = False


class _Direct(NamedTuple):
    """What goes straight into this reducer's archive. It is gathered, so that a page shares its syncs."""

    jobs: list[tuple[int, Closed, Reports | None]]
    counted: list[Item]
    late: list[Item]


async def _restore_all(
    reducer: Reducer, jobs: list[PackedJob], lost_late: Container[int] = (), tags: LateTags | None = None
) -> list[Outcome]:
    outcomes: list[Outcome] = []
    archive, direct = reducer.ports.archive, _Direct([], [], [])
    size = sum(len(job.closed) + len(job.counted or b"") for job in jobs)
    step = min(max(RESTORED_AT_ONCE, len(jobs) * RESTORED_BYTES // (size or 1)), MAX_RESTORED_AT_ONCE)
    for at in range(0, len(jobs), step):
        outcomes += await _paced(reducer, _restore(reducer, jobs[at : at + step], direct, lost_late))
    await archive.absorb("counted", direct.counted)
    await archive.put(direct.jobs)
    await archive.restore_late(direct.late, tags or {})
    await reducer.archiver.archive()  # so that a restore goes no faster than the disk, and hears if it fails
    return outcomes


def _identities(jobs: list[PackedJob]) -> list[tuple[int, int]]:
    """Each job's key, and when it closed."""
    return [(one.key, one.closed_ms) for one in (unpack_closed(job.closed) for job in jobs)]


async def _with_lacks(reducer: Reducer, jobs: list[PackedJob], outcomes: list[Outcome]) -> list[Outcome]:
    archive, results = reducer.ports.archive, await asyncio.to_thread(_identities, jobs)
    unpaid = await archive.unpaid_late(np.array([key for key, _ in results], np.uint64))
    broken, owing = archive.broken_late(), {debt[:2] for debt in unpaid}
    return [
        "lacks" if (result[0] in broken or result in owing) and how != "conflicts" else how
        for result, how in zip(results, outcomes, strict=True)
    ]


async def _restore(
    reducer: Reducer, jobs: list[PackedJob], direct: _Direct, lost_late: Container[int]
) -> list[Outcome]:
    """Large reports skip the register, and go straight to each replica's archive."""
    offers = [await _offer(reducer, job) for job in jobs]
    found = await reducer.jobs.restore_all([(offer.closed, offer.reports) for offer in offers])
    return [await _settle(reducer, *one, direct, lost_late) for one in zip(offers, found, strict=True)]


async def _offer(reducer: Reducer, job: PackedJob) -> _Offer:
    archive, closed = reducer.ports.archive, unpack_closed(job.closed)
    if reducer.state.amendments.is_deleted(key := closed.key, closed):
        return _Offer(key, job, tombstone(closed), is_deleted=True)
    reports = unpack_reports(job.counted) if job.counted and is_one_slice(job.counted) else None
    if key in archive:
        if was_lost := await archive.is_lost_copy_of(key, closed):
            await archive.put([(key, closed, reports)])
        return _Offer(key, job, closed, reports, was_here=True, was_lost=was_lost)
    if job.late:
        earliest = partial(earliest_in, job.late)
        closed = awaiting(closed, earliest() if is_one_slice(job.late) else await asyncio.to_thread(earliest))
    return _Offer(key, job, msgspec.structs.replace(closed, is_restored=True), reports)


async def _settle(
    reducer: Reducer, offer: _Offer, standing: Entry | Closed, direct: _Direct, lost_late: Container[int]
) -> Outcome:
    """`standing` is the job that has the offer's id."""
    key, job, closed, reports, was_here, was_lost, is_deleted = offer
    if is_deleted:
        return "stands" if standing.accepted_ms == closed.accepted_ms else "conflicts"
    archive, is_large = reducer.ports.archive, bool(job.counted and not is_one_slice(job.counted))
    outcome: Outcome = "mended" if was_lost else "stands"
    if not isinstance(standing, Closed) or standing.body != closed.body:
        return "conflicts"
    counted = job.counted
    if standing.digest != closed.digest:
        counted = checked(job._replace(closed=pack_closed(standing))).packed.counted
    if counted and (was_here or is_large) and not await archive.has_counted(key):
        direct.counted.append((key, standing.closed_ms, counted))
        outcome = "mended"
    if counted and is_large:  # also on a repeat, which may be for the sake of the other replicas
        outcome = "mended"
    late = job.late
    if job.counted and not late and key not in lost_late and closed.closed_ms < archive.late_from_ms:
        late = pack_reports(Reports())  # it had none, which this cluster no longer knows
    if late or outcome == "mended":
        direct.jobs.append((key, standing, reports if counted else None))
    if late:
        direct.late.append((key, closed.closed_ms, late))
        outcome = "mended"
    return outcome
