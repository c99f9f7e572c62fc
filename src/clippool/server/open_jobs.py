"""Takes what a backup has of an open job. See `topping_up` and `closed_early` in `node.backup`."""

from collections.abc import Sequence

import msgspec

from clippool.model.errors import Invalid
from clippool.protocol.messages import Copy, decode_record
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.values import RedoDecision
from clippool.reducer.process import Reducer
from clippool.storage.encoding import unpack_reports


class MergeOpen(msgspec.Struct, tag="merge_open"):
    """Answered with the job's redos once the copy is on disk, or with None if that job is not open here."""

    reducer: int
    copy: bytes


class AddLate(msgspec.Struct, tag="add_late"):
    """Answered with whether that job is closed here. These packed reports are then on disk."""

    reducer: int
    key: int
    nonce: int
    reports: bytes


def shared_steps(some: Sequence[RedoDecision], others: Sequence[RedoDecision]) -> int:
    """How many redos two histories of a job have in common, before they part or one ends."""
    differing = (at for at, (one, other) in enumerate(zip(some, others, strict=False)) if one != other)
    return next(differing, min(len(some), len(others)))


async def merge_open(reducer: Reducer, request: MergeOpen) -> list[RedoDecision] | None:
    """A copy from another history is left out, as is a redo for a step that has accepted another value."""
    copy = decode_record(request.copy)
    assert isinstance(copy, Copy)
    job = reducer.state.jobs.get(copy.key)
    if not (job and job.entry and copy.entry and job.entry.nonce == copy.entry.nonce):
        return None
    steps = shared_steps(job.redos, copy.redos)
    if steps == len(copy.redos) or (steps == len(job.redos) and not job.register.accepted):
        reducer.replica.on_copy(copy, reducer.ports.clock.now())
        await reducer.driver.durable()
    return job.redos[:]


async def add_late(reducer: Reducer, request: AddLate) -> bool:
    closed = reducer.state.closed(request.key)
    if not closed or closed.nonce != request.nonce:
        return False
    late = unpack_reports(request.reports)
    if not late.names.keys() >= set(late.array["worker"].tolist()):  # it would be logged, and never archived
        raise Invalid("a late report lacks its source")
    if not reducer.state.amendments.is_deleted(request.key, closed):
        reducer.replica.keep_late(LateRows.of(request.key, closed.closed_ms, late))
        await reducer.driver.durable()
    return True
