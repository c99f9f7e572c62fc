"""Takes what a backup has of an open job. See `topping_up` and `closed_early` in `node.backup`."""

import asyncio
from collections.abc import Sequence

import msgspec
import numpy as np

from clippool.dispatch.draw_store import DrawStore
from clippool.model.changes import Changes
from clippool.model.draws import AGE
from clippool.model.errors import Invalid
from clippool.protocol.messages import Copy, decode_record
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.values import RedoDecision
from clippool.protocol.timing import CALL_TIMEOUT_S
from clippool.reducer.process import Reducer
from clippool.reducer.tasks import resolve, within
from clippool.storage.encoding import unpack_reports

GIVE_DRAWS_FORMAT = 15


class MergeOpen(msgspec.Struct, tag="merge_open"):
    """Answered with the job's redos once the copy is on disk, or with None if that job is not open here."""

    reducer: int
    copy: bytes


class GiveDraws(msgspec.Struct, tag="give_draws"):
    """Answered with whether a quorum has saved the draws of these packed reports."""

    reducer: int
    key: int
    nonce: int
    reports: bytes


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


async def give_draws(reducer: Reducer, request: GiveDraws) -> bool:
    """Only a leader writes draws, so this claims the job for one write. Its own leader then reads it anew."""
    job = reducer.state.jobs.get(request.key)
    if not (job and job.entry and job.entry.nonce == request.nonce):
        return False
    draws, is_saved = unpack_reports(request.reports).draws, asyncio.get_running_loop().create_future()
    store = DrawStore(reducer, lambda *_: resolve(is_saved, True), lambda *_: resolve(is_saved))
    try:
        loaded = await store.load(job.entry)
        if draws.array["generation"].max() > loaded.generation:
            return False
        jobs, text = np.full(draws.count, loaded.token, np.uint64), np.frombuffer(draws.text, np.uint8)
        columns = jobs, draws.array, draws.score_matrix.ravel(), text, draws.runners
        store.write(Changes(1, *columns, jobs[:0], np.zeros(0, AGE), jobs[:0]))
        return bool(await within(CALL_TIMEOUT_S, is_saved))
    finally:
        store.close()
        reducer.replica.on_loosened(request.key)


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
