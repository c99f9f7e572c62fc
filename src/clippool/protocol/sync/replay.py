"""Rebuilds a replica's state from its log.

The oldest segments may be gone. A job that was in them is in the archive, or has a whole `Copy` further
on.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from functools import cache

from clippool.model.note import Checkpoints
from clippool.protocol.consensus.blobs import Blobs
from clippool.protocol.consensus.state import State
from clippool.protocol.draws.intake import replay_write
from clippool.protocol.ingest.intake import merge_frame
from clippool.protocol.job.job import JobReplica
from clippool.protocol.job.older_losses import copy_of_losses, keep_latest
from clippool.protocol.messages import (
    Accept,
    AddNote,
    Adopt,
    Ages,
    Append,
    Checkpoint,
    Claim,
    Copy,
    Decide,
    Forget,
    Late,
    Piece,
    Prepare,
    Record,
    Thinned,
    WithBlob,
    Withdraw,
    Write,
    decode_message,
)
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.placement.recovery import DiskHistory
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.values import NO_REPORTS, Closed, Unreadable


def replay(
    state: State,
    records: Iterable[Record],
    now: float,
    has_reports: Callable[[int], bool] = lambda key: False,
) -> tuple[DiskHistory, set[int]]:
    """Returns the latest disk history, and the keys of the jobs that could not be rebuilt.

    `has_reports` says whether the archive can read a job's counted reports. If not, the log may hold their
    only copy.
    """
    history, misfits, blobs = DiskHistory(), set[int](), Blobs()
    bare: dict[int, Closed | None] = {}  # the archive's jobs that lack reports, with the results it can read
    checkpoints = defaultdict[int, Checkpoints](dict)  # by key

    @cache
    def is_archived(key: int) -> bool:
        try:
            if not (closed := state.closed(key)):
                return False
        except Unreadable:  # the archive has a damaged copy, which repair will replace
            closed = None
        if (closed and closed.digest == NO_REPORTS) or has_reports(key):
            return True
        bare[key] = closed
        return False

    for record in records:
        if isinstance(record, WithBlob) and blobs.have_logged(record):
            record = blobs.opened(record)
        match record:
            case Piece():
                blobs[record.label].add(record)
            case WithBlob():  # its pieces were in segments that are gone
                if (key := decode_message(record.message).key) not in state.unarchived and not is_archived(
                    key
                ):
                    misfits.add(key)
            case Append():
                merge_frame(state, record, now, replaying=True)
            case Write():
                replay_write(state, record, now)
            case Claim():
                for key, epoch in record.epochs.items():
                    if (job := state.jobs.get(key)) and job.entry:
                        job.table.draws.promise(epoch)
            case Adopt():
                for table in record.tables:
                    if (job := state.jobs.get(table.key)) and job.entry:
                        job.adopt(table.adopted)
            case Late():
                for one in record.reports:
                    state.keep_late(LateRows.of(*one))
            case LateRows():
                state.keep_late(record)
            case Ages():
                for key, age_s in record.ages_s.items():
                    if (job := state.jobs.get(key)) and job.entry:
                        job.take_age(age_s, now)
            case Forget():
                state.forget(partitions := set(record.partitions))
                misfits = {key for key in misfits if partition_of(key) not in partitions}
            case Withdraw():
                misfits.discard(record.key)
                if (job := state.jobs.get(record.key)) and not job.entry:
                    state.drop(job)
            case Thinned():
                if (job := state.jobs.get(record.key)) and job.may_thin(record.step):
                    list(job.table.thin(record.start, record.bars))
            case Checkpoint():
                if record.history.format and not history.format:
                    _read_older_losses(state, checkpoints, now)
                history = record.history
            case _:
                if isinstance(record, AddNote | Copy) and record.note.checkpoints:
                    keep_latest(checkpoints[record.key], record.note.checkpoints)
                is_closed = record.key in state.unarchived or is_archived(record.key)
                if not is_closed and not _apply(state, record, now):
                    misfits.add(record.key)
                # A whole copy replaces any earlier records that are gone.
                elif isinstance(record, Copy) and record.register:
                    misfits.discard(record.key)
    for key, closed in bare.items():
        if key in state.jobs and closed:
            state.decide(Decide(key, 0, closed), now)
        elif key in state.jobs:
            state.set_aside(state.jobs[key])
    if not history.format:
        _read_older_losses(state, checkpoints, now)
    for job in state.jobs.values():
        job.stopped_at = now if job.entry else None
    return history, misfits - bare.keys()


def _read_older_losses(state: State, checkpoints: dict[int, Checkpoints], now: float) -> None:
    """Where an earlier release's records end. Every replay finds the same, so nothing is logged."""
    for key, job in state.jobs.items():
        if copy := copy_of_losses(job, checkpoints.pop(key, {}), state.names):
            state.merge(copy, now)


def _apply(state: State, record: AddNote | Prepare | Accept | Decide | Copy, now: float) -> bool:
    job = state.jobs.get(record.key)
    if isinstance(record, Copy):
        state.merge(record, now)
    elif isinstance(record, AddNote):
        if job and job.entry:
            job.take_note(record.note, now)
    elif isinstance(record, Decide):
        if state.can_decide(record):
            state.decide(record, now)
    elif record.step == (job.step if job else 0):
        if isinstance(record, Prepare):
            state.promise(state.job(record.key, now), record, now)
        elif proposal := state.proposal_in(job or JobReplica(record.key, now), record):
            state.accept(state.job(record.key, now), record, proposal, now)
        else:
            return False
    return True
