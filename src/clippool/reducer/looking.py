"""Reads an open job from a quorum. Its reports come a slice at a time, so other jobs are not held up."""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.provenance import Source
from clippool.protocol.messages import Detail, JobState, ReadJob
from clippool.protocol.reports.tables import merged
from clippool.protocol.reports.values import Closed, RedoDecision, Reports
from clippool.reducer.handover import contents_of, room_for
from clippool.reducer.quorum import Quorum


async def look(quorum: Quorum, key: int, detail: Detail, shard: int | None) -> Closed | list[JobState]:
    """Reports that took several slices are merged already, and are all in the first `JobState`.

    "progress" brings the short reports, or every report if it takes that to see which of two rivals counts.
    """

    async def ask(detail: Detail, start: int) -> Closed | list[JobState]:
        return await quorum.ask(key, lambda version: ReadJob(version, key, detail, shard, start), _step_of)

    while True:
        first = await ask(detail, 0)
        if isinstance(first, Closed):
            return first
        if detail == "progress" and _is_disputed(first, first):
            return await look(quorum, key, "reports", None)
        if not any(one.next for one in first):
            return first
        # Shards that come meanwhile are left out, so that the reports agree with the rest of the answer.
        seen = np.unpackbits(np.bitwise_or.reduce([np.frombuffer(one.seen, np.uint8) for one in first]))
        row_bytes = max(one.reports.array.itemsize for one in first if one.reports)
        with room_for(int(np.count_nonzero(seen)) * row_bytes) as rows:
            names, page = dict[int, Source](), first
            while page[0].step == first[0].step:  # after a redo, it starts again
                end = min((one.next for one in page if one.next), default=len(seen))
                part = _merged_before(page, end, seen.view(bool), first[0].redos)
                rows.write(part.rows)
                names |= part.names
                if end == len(seen):
                    rows.truncate()
                    whole = Reports(contents_of(rows), names, part.metrics)
                    return [replace(one, reports=None if at else whole) for at, one in enumerate(first)]
                more = await ask("more_short" if detail == "progress" else "more", end)
                if isinstance(more, Closed):
                    return more
                if detail == "progress" and _is_disputed(more, first):
                    return await look(quorum, key, "reports", None)
                page = more


def _is_disputed(page: list[JobState], first: list[JobState]) -> bool:
    """Whether a shard's report may be short on one replica, and whole on another."""
    shorts = [one.reports.array["shard"] for one in page if one.reports]
    if not any(map(len, shorts)):
        return False
    shards, short_on = np.unique(np.concatenate(shorts), return_counts=True)
    held_on = sum(np.unpackbits(np.frombuffer(one.seen, np.uint8))[shards] for one in first)
    end = min((one.next for one in page if one.next), default=np.inf)
    return bool(((short_on < held_on) & (shards < end)).any())


def _step_of(state: JobState) -> int:
    return state.step


def _merged_before(
    page: list[JobState], end: int, seen: NDArray[np.bool_], redos: list[RedoDecision]
) -> Reports:
    sets: list[Reports] = []
    for reports in (one.reports for one in page if one.reports):
        shards = reports.array["shard"]
        if not (wanted := seen[shards] & (shards < end)).all():
            stamps = np.frombuffer(reports.stamps, np.uint64)[wanted].tobytes()
            reports = replace(reports, rows=reports.array.compress(wanted).tobytes(), stamps=stamps)
        if not sets or reports.rows != sets[0].rows:
            sets.append(reports)
    return merged(sets, redos) or sets[0]


def reports_in(states: list[JobState]) -> Reports:
    return merged([one.reports for one in states if one.reports], states[0].redos) or Reports()
