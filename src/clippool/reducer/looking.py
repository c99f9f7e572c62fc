"""Reads an open job from a quorum. Its reports come a slice at a time, so other jobs are not held up."""

from collections.abc import Hashable
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.draws import Draws, Stage
from clippool.model.note import Note
from clippool.model.provenance import Source
from clippool.model.rollouts import Layout
from clippool.protocol.job.notes import add_up
from clippool.protocol.messages import Detail, JobState, ReadJob
from clippool.protocol.reports.draws.sent import merged_draws, only
from clippool.protocol.reports.reruns import Failed, failed_before
from clippool.protocol.reports.singles import padded
from clippool.protocol.reports.tables import merged
from clippool.protocol.reports.values import Closed, Entry, RedoDecision, Reports
from clippool.reducer.handover import contents_of, room_for
from clippool.reducer.quorum import Quorum
from clippool.reducer.saved import ask_saved, step_of


async def look(
    quorum: Quorum, key: int, detail: Detail, shard: int | None, draw_sums: bytes = b""
) -> Closed | list[JobState]:
    """Reports that took several slices are merged already, and are all in the first `JobState`.

    "progress" brings the short reports, or every report if it takes that to see which of two rivals counts.
    """

    async def ask(detail: Detail, start: int) -> Closed | list[JobState]:
        request = partial(ReadJob, key=key, detail=detail, shard=shard, start=start, draw_sums=draw_sums)
        if detail in ("progress", "reports") and shard is None:
            return await ask_saved(
                quorum, key, request, cells_in, brief=partial(ReadJob, key=key, detail="seen")
            )
        if detail in ("progress", "reports"):
            return await ask_saved(quorum, key, request, _rows_in)
        return await quorum.ask(key, request, step_of)

    while True:
        first = await ask(detail, 0)
        if isinstance(first, Closed):
            return first
        if detail == "progress" and _is_disputed(first, first):
            return await look(quorum, key, "reports", None)
        if not any(one.next for one in first):
            return first
        # Shards that come meanwhile are left out, so that the reports agree with the rest of the answer.
        seen = _times_held(first) > 0
        row_bytes = max(one.reports.array.itemsize for one in first if one.reports)
        with room_for(int(np.count_nonzero(seen)) * row_bytes) as rows:
            names, stamps, page = dict[int, Source](), list[bytes](), first
            draws = list[Draws]()
            while page[0].step == first[0].step:  # after a redo, it starts again
                end = min(len(seen), *(one.next or len(seen) for one in page))
                part = _merged_before(page, end, seen, first[0].redos)
                rows.write(part.rows)
                names |= part.names
                stamps.append(part.stamps)
                draws.append(part.draws)
                if end == len(seen):
                    rows.truncate()
                    whole = Reports(
                        contents_of(rows),
                        names,
                        part.metrics,
                        b"".join(stamps),
                        merged_draws(*draws),
                    )
                    return [replace(one, reports=None if at else whole) for at, one in enumerate(first)]
                more = await ask("more_short" if detail == "progress" else "more", end)
                if isinstance(more, Closed):
                    return more
                if detail == "progress" and _is_disputed(more, first):
                    return await look(quorum, key, "reports", None)
                page = more


async def look_at_rollouts(
    quorum: Quorum, key: int, first: int, end: int, *, may_cut: bool = False
) -> tuple[Closed | list[JobState], int]:
    """With the rows that bear on the rollouts with these numbers. Also gives their end.

    Many or bulky ones take several answers from each replica. One that `may_cut` stops after the first.
    """
    states, start = list[JobState](), first
    while True:
        page, cut = await _saved_page(quorum, key, start, min(end, start + limits.MAX_PAGE_ROLLOUTS))
        if isinstance(page, Closed):
            return page, end
        if states and page[0].step != states[0].step:  # after a redo, it starts again
            states, start = [], first
            continue
        states += page
        if (start := cut) == end or may_cut:
            return states, start


async def _saved_page(quorum: Quorum, key: int, start: int, end: int) -> tuple[Closed | list[JobState], int]:
    """And its end. Answers can be compared only if all are cut at one place."""
    request = partial(ReadJob, key=key, detail="reports", start=0, rollouts=(start, end))
    if isinstance(page := await quorum.ask(key, request, step_of), Closed):
        return page, end
    end = min(one.next or end for one in page)
    request = partial(ReadJob, key=key, detail="reports", rollouts=(start, end))
    is_even = len({one.next for one in page}) == 1
    return await ask_saved(quorum, key, request, _rows_in, page if is_even else None), end


def _times_held(states: list[JobState]) -> NDArray[np.uint8]:
    """By cell: how many of these replicas have a row."""
    held = np.zeros(8 * max(len(one.seen) for one in states), np.uint8)
    for one in states:
        held[: 8 * len(one.seen)] += np.unpackbits(np.frombuffer(one.seen, np.uint8))
    return held


def _is_disputed(page: list[JobState], first: list[JobState]) -> bool:
    """Whether a shard's report may be short on one replica, and whole on another."""
    shorts = [one.reports.array["shard"] for one in page if one.reports]
    if not any(map(len, shorts)):
        return False
    shards, short_on = np.unique(np.concatenate(shorts), return_counts=True)
    held_on = padded(_times_held(first), int(shards[-1]) + 1)[shards]
    end = min((one.next for one in page if one.next), default=np.inf)
    return bool(((short_on < held_on) & (shards < end)).any())


def _merged_before(
    page: list[JobState], end: int, seen: NDArray[np.bool_], redos: list[RedoDecision]
) -> Reports:
    sets: list[Reports] = []
    for reports in (one.reports for one in page if one.reports):
        shards = reports.array["shard"]
        if not (wanted := seen.take(shards, mode="clip") & (shards < end)).all():
            reports = reports.where(wanted)
        if not sets or reports.columns != sets[0].columns:
            sets.append(reports)
    return merged(sets, redos) or sets[0]


def failed_in(entry: Entry, states: list[JobState]) -> Failed:
    return failed_before(entry, add_up([Note(failed=one.note.failed) for one in states]))


def reports_in(states: list[JobState]) -> Reports:
    return merged([one.reports for one in states if one.reports], states[0].redos) or Reports()


def saved_only(layout: Layout, states: list[JobState], reports: Reports) -> Reports:
    """Without the scores that came while a large job was read, and that a quorum may lack."""
    if not reports.draws.rows:
        return reports
    rows, seen = reports.draws.array, padded(_times_held(states), layout.losses_from)[layout.shards :]
    is_kept = (rows["stage"] != int(Stage.SCORED)) | (seen.take(rows["rollout"]) > 0)
    return replace(reports, draws=only(reports.draws, is_kept))


def cells_in(states: list[JobState]) -> Hashable:
    """Which shards and rollouts have come."""
    seen = np.zeros(max(len(one.seen) for one in states), np.uint8)
    for one in states:
        seen[: len(one.seen)] |= np.frombuffer(one.seen, np.uint8)
    return seen.tobytes().rstrip(b"\0")


def _rows_in(states: list[JobState]) -> Hashable:
    return reports_in(states).columns
