"""Takes a backup's copy of a job that is open here. See `node.backup.topping_up`."""

from collections.abc import Sequence

import msgspec

from clippool.protocol.messages import Copy, decode_record
from clippool.protocol.reports.values import RedoDecision
from clippool.reducer.process import Reducer

MERGE_FORMAT = 12


class MergeOpen(msgspec.Struct, tag="merge_open"):
    """Answered with the job's redos once the copy is on disk, or with None if that job is not open here."""

    reducer: int
    copy: bytes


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
