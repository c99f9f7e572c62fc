"""Gives a job that is open in the cluster what a series has of it, as after `accept-loss` on an old disk.

The series' pieces are a replica's copies, and are merged as those are.
"""

import asyncio
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec.structs import replace

from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.model.note import Note, RedoRequest
from clippool.model.rollouts import Layout
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import histories, interrupted
from clippool.node.backup.packs import Piece, Standing, only
from clippool.node.backup.reach import Reach
from clippool.protocol.job.verdicts import OWN_REDO, kept_out
from clippool.protocol.messages import Copy, encode
from clippool.protocol.reports.generations import generation_of
from clippool.protocol.reports.reruns import as_forgotten
from clippool.protocol.reports.values import Entry, RedoDecision, Reports
from clippool.server.changes import Change, Cursor, ExportOpen
from clippool.server.open_jobs import MergeOpen, shared_steps
from clippool.storage.encoding import unpack_reports

REDO_TIMEOUT_S, POLL_S = 60, 0.1


async def top_up(operator: Operator, now: Reach, entry: Entry, pieces: list[Piece]) -> bool | None:
    """Whether a quorum now has all of it. None if the cluster has no such open job, or if that closes."""
    placement, holders = now.map.placement_of(key := key_of(entry.id)), now.holders_of(key)
    have_had, lack_it = list[tuple[Node, int]](), list[tuple[Node, int]]()

    async def merge(copy: Copy) -> list[list[RedoDecision]]:
        """The redos of each replica that has the job. One that lacks it, or fails, is asked no more."""
        found = []
        for node, index in holders[:]:
            redos = None
            with suppress(Unavailable):
                request = MergeOpen(index, encode(copy))
                redos = await operator.link.call(node, request, list[RedoDecision] | None)  # type: ignore[arg-type]
                if redos is None:
                    lack_it.append((node, index))
            if redos is None:
                holders.remove((node, index))
            else:
                found.append(redos)
        return found

    if not (own := await merge(Copy(key, entry, [], Reports(), Note(), 0))):
        return None if len(lack_it) >= placement.quorum else False
    have_had += holders
    saved, latest = interrupted.redos_in(pieces), max(own, key=len)
    if interrupted.lacks_a_redo(pieces):
        return False
    steps, standings = shared_steps(saved, latest), interrupted.standings_in(pieces)
    sent = list(histories.reports_in(entry, pieces, [*saved, *latest[steps:]], len(saved)))
    reports = histories.standing_reports(entry, saved, sent)
    asked = [one for _, note in standings for one in note.redos]
    if steps in (len(saved), len(latest)):
        steps = len(saved)
    else:  # the cluster has decided other redos, under which later generations mean something else
        generation = generation_of(saved[:steps])
        reports = [only(some, some.array["generation"] <= generation) for some in reports]
        # The service's own requests are named for their generations, and it asks again for what it needs.
        asked = [one for one in asked if not one.request.startswith(OWN_REDO)]
        # A redo of shards is not asked for again, since they may have good reports by now.
        if workers := sorted(set(kept_out(saved[steps:])).difference(kept_out(latest[steps:]))):
            asked.append(RedoRequest(f"restored {histories.mark_of(saved)}", workers=workers))
    redos = max(saved[:steps], latest, key=len)
    if any(some.draws.rows for some in sent):
        reports = await _less_held(operator, holders, placement.quorum, entry, redos, reports)
    if entry.spec.task and (new := await _new_scores(operator, holders, entry, redos, reports)):
        # They are of the draws that ended first, and the record of the others' starts is lost.
        rows = ((one.at_ms, unpack_reports(one.value)) for one in pieces if one.kind == "reports")
        last_ms = max(at_ms for at_ms, some in rows if _has_any(entry, some, new))
        forgotten = as_forgotten(entry.spec, interrupted.may_have_run(entry, pieces, last_ms))
        await merge(Copy(key, entry, [], Reports(), Note(failed=forgotten), 0))
    for copy in _copies(entry, standings, reports, saved[:steps], asked):
        give_up_at = time.monotonic() + REDO_TIMEOUT_S
        while (own := await merge(copy)) and _awaits_a_redo(copy, max(own, key=len)):
            if time.monotonic() > give_up_at:
                return False
            await asyncio.sleep(POLL_S)
    is_whole = sum(shared_steps(saved, one) == len(saved) for one in own) >= placement.quorum
    has_closed = any(one in lack_it for one in have_had)
    return None if not is_whole and has_closed else is_whole


def _scores_in(entry: Entry, some: Reports) -> set[tuple[int, bytes]]:
    return set(_contents(only(some, some.array["shard"] < Layout.of(entry.spec).losses_from)))


def _has_any(entry: Entry, saved: Reports, scores: set[tuple[int, bytes]]) -> bool:
    drawn = (saved.draws.array["rollout"] + entry.spec.shards).tolist()
    return not (
        scores.isdisjoint(_scores_in(entry, saved)) and {cell for cell, _ in scores}.isdisjoint(drawn)
    )


async def _exported(operator: Operator, node: Node, index: int, entry: Entry) -> AsyncIterator[Reports]:
    """What that replica has of the job, until it fails to answer."""
    cursor: Cursor | None = Cursor(key_of(entry.id))
    with suppress(Unavailable):
        while cursor:
            [change] = await operator.link.call(node, ExportOpen(index, [cursor]), list[Change | None])
            for some in change.reports if change else ():
                yield some
            cursor = change.cursor if change and change.cursor.start else None


def _contents(some: Reports) -> list[tuple[int, bytes]]:
    return [(int(row["shard"]), row["values"].tobytes()) for row in some.array]


async def _less_held(
    operator: Operator,
    holders: list[tuple[Node, int]],
    quorum: int,
    entry: Entry,
    redos: list[RedoDecision],
    reports: list[Reports],
) -> list[Reports]:
    """Less the cells that a quorum has as draws. A second list of lost draws would be added to those."""
    layout, held, listed = Layout.of(entry.spec), Counter[tuple[int, bytes]](), set[int]()
    for node, index in holders:
        exported = [some async for some in _exported(operator, node, index, entry)]
        for some in histories.standing_reports(entry, redos, exported):
            held.update(_contents(some))
            cells = some.array["shard"][some.array["shard"] >= layout.shards]
            listed.update((layout.losses_from + (cells - layout.shards) % layout.rollouts).tolist())
    kept = (
        only(some, np.array([held[one] < quorum and one[0] not in listed for one in _contents(some)], bool))
        for some in reports
    )
    return [some for some in kept if some.rows]


async def _new_scores(
    operator: Operator,
    holders: list[tuple[Node, int]],
    entry: Entry,
    redos: list[RedoDecision],
    reports: list[Reports],
) -> set[tuple[int, bytes]]:
    """Those of these scores that outlast the job's redos, and are on none of its replicas."""
    scores_in = partial(_scores_in, entry)
    new = set[tuple[int, bytes]]().union(*map(scores_in, histories.standing_reports(entry, redos, reports)))
    for node, index in holders:
        if new:
            async for some in _exported(operator, node, index, entry):
                new -= scores_in(some)
    return new


def _awaits_a_redo(copy: Copy, decided: list[RedoDecision]) -> bool:
    """A request that has a time may lapse, and nobody was told that it was done."""
    return not {one.request for one in copy.note.redos if not one.asked_ms} <= {
        one.request for one in decided
    }


def _copies(
    entry: Entry,
    standings: list[Standing],
    reports: list[Reports],
    saved: list[RedoDecision],
    asked: list[RedoRequest],
) -> Iterator[Copy]:
    """Redos and deadlines come first, and whatever may close the job last."""
    key = key_of(entry.id)
    deadline_s = max((note.deadline_s for _, note in standings), default=0)
    yield Copy(key, entry, saved, Reports(), Note(redos=asked, deadline_s=deadline_s), 0)
    standings = [(redos, note) for redos, note in standings if len(redos) <= len(saved)]
    for redos, note in standings:
        lasting = replace(note, map_ended=False, cancelled=False, is_over_budget=False)
        yield Copy(key, entry, redos, Reports(), lasting, 0)
    for some in reports:
        yield Copy(key, entry, saved, some, Note(), 0)
    for redos, note in standings:
        if note.map_ended or note.cancelled or note.is_over_budget:
            yield Copy(key, entry, redos, Reports(), note, 0)
