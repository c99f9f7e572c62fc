"""Lets a backup have a leader's rows only once a quorum holds them, as `reducer.saved` does for a reader.

The cluster drops the others if their leader is deposed. A series could not tell those from rows that the
cluster has lost with its disks, and a restore would put them in place of the saved ones.
"""

import asyncio
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from clippool.model.draws import DrawRows, Draws, are_written
from clippool.model.errors import Unavailable
from clippool.protocol.messages import HasDraws
from clippool.protocol.reports.draws.batches import Outcome
from clippool.reducer.process import Reducer
from clippool.server.changes import Change, Cursor, ExportOpen, export_open


class SavedChange(Change):
    is_whole: bool = True  # else it lacks its draws, and the job must be asked for again


async def export_saved(reducer: Reducer, asked: ExportOpen) -> list[SavedChange | None]:
    jobs = [reducer.state.jobs.get(cursor.key) for cursor in asked.cursors]
    adopted = [job.table.draws.adopted if job and job.entry else 0 for job in jobs]
    changes = await export_open(reducer, asked)
    each = zip(changes, asked.cursors, adopted, strict=False)
    return await asyncio.gather(*(_confirmed(reducer, *one) for one in each))


async def _confirmed(
    reducer: Reducer, change: Change | None, before: Cursor, adopted: int
) -> SavedChange | None:
    if not change:
        return None
    saved = SavedChange(change.cursor, change.entry, change.reports, change.redos, change.note)
    rows = [one.draws.array[are_written(one.draws.array)] for one in change.reports if one.draws.rows]
    if not (adopted and any(map(len, rows))) or await _is_held(reducer, before.key, adopted, rows):
        return saved
    # The cursor's sent rows are in its `draws` too, so those come again.
    draws = before.draws if before.nonce == change.cursor.nonce else {}
    reports = [replace(one, draws=Draws()) for one in change.reports if one.rows]
    return replace(saved, cursor=replace(change.cursor, draws=draws), reports=reports, is_whole=False)


async def _is_held(reducer: Reducer, key: int, adopted: int, rows: list[DrawRows]) -> bool:
    packed = np.concatenate(rows).tobytes()
    try:
        answers = await reducer.quorum.ask(
            key, lambda version: HasDraws(version, key, adopted, packed), attrgetter("outcomes"), by_rows=True
        )
    except Unavailable:
        return False
    return isinstance(answers, list) and answers[0].outcomes == bytes([Outcome.TAKEN])
