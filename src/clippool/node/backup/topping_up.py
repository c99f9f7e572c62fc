"""Gives a job that is open in the cluster what a series has of it, as after `accept-loss` on an old disk.

The series' pieces are a replica's copies, and are merged as those are. Draws go back as draws.
"""

import asyncio
import time
from collections.abc import Iterator
from contextlib import suppress
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from clippool.model.cluster import Node
from clippool.model.draws import Draws
from clippool.model.errors import Unavailable
from clippool.model.note import Note, RedoRequest
from clippool.model.rollouts import Layout
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import histories, interrupted
from clippool.node.backup.open_draws import Held, are_scored, versions_in
from clippool.node.backup.packs import Piece, Standing
from clippool.node.backup.reach import Reach
from clippool.protocol.job.verdicts import OWN_REDO, kept_out
from clippool.protocol.messages import Copy, encode
from clippool.protocol.reports.draws.voiding import after_redos
from clippool.protocol.reports.generations import generation_of
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.reruns import as_forgotten
from clippool.protocol.reports.values import Entry, RedoDecision, Reports
from clippool.server.changes import Change, Cursor, ExportOpen
from clippool.server.confirming import SavedChange
from clippool.server.open_jobs import GIVE_DRAWS_FORMAT, GiveDraws, MergeOpen, shared_steps
from clippool.storage.encoding import pack_reports, unpack_reports
from clippool.wire.work import as_known

REDO_TIMEOUT_S, POLL_S = 60, 0.1
MAX_GIVES = 12  # of one slice. A busy leader takes its job back, but waits twice as long each time

Holders = list[tuple[Node, int]]


class _Forgotten(NamedTuple):
    """What a job with a task lacks of a series."""

    draws: list[Draws]
    shards: list[int]  # which may have run more than the job knows
    has_other_code: bool  # than it has gone on with, so that it cannot take the draws


async def top_up(
    operator: Operator, now: Reach, entry: Entry, pieces: list[Piece]
) -> bool | Literal["other code"] | None:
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

    async def gives_up() -> Literal[False] | None:
        await merge(Copy(key, entry, [], Reports(), Note(), 0))
        return None if any(one in lack_it for one in have_had) else False

    if not (own := await merge(Copy(key, entry, [], Reports(), Note(), 0))):
        return None if len(lack_it) >= placement.quorum else False
    have_had += holders
    saved, latest = interrupted.redos_in(pieces), max(own, key=len)
    if interrupted.lacks_a_redo(pieces):
        return False
    steps, standings = shared_steps(saved, latest), interrupted.standings_in(pieces)
    sent = histories.reports_in(entry, pieces, [*saved, *latest[steps:]], len(saved))
    reports = histories.standing_reports(entry, saved, sent)
    asked = [one for _, note in standings for one in note.redos]
    if steps in (len(saved), len(latest)):
        steps = len(saved)
    else:  # the cluster has decided other redos, under which later generations mean something else
        reports = [histories.of_generations(some, 0, generation_of(saved[:steps])) for some in reports]
        # The service's own requests are named for their generations, and it asks again for what it needs.
        asked = [one for one in asked if not one.request.startswith(OWN_REDO)]
        # A redo of shards is not asked for again, since they may have good reports by now.
        if workers := sorted(set(kept_out(saved[steps:])).difference(kept_out(latest[steps:]))):
            asked.append(RedoRequest(f"restored {histories.mark_of(saved)}", workers=workers))
    redos, forgotten = max(saved[:steps], latest, key=len), _Forgotten([], [], False)
    if entry.spec.task and reports:
        exports = [one for home in holders if (one := await _exported(operator, *home, entry))]
        if len(exports) < placement.quorum:  # silence is no sign that it has forgotten anything
            return await gives_up()
        forgotten = _forgotten(entry, pieces, redos, reports, [one for some in exports for one in some])
    if forgotten.shards:
        await merge(
            Copy(key, entry, [], Reports(), Note(failed=as_forgotten(entry.spec, forgotten.shards)), 0)
        )
    given = [] if forgotten.has_other_code else forgotten.draws
    reports = [replace(some, draws=Draws()) for some in reports if some.rows]
    reports += [Reports(metrics=one.metrics, draws=one) for one in given]
    for copy in _copies(entry, standings, reports, saved[:steps], asked):
        if copy.reports.draws.rows:
            if now.map.known_format < GIVE_DRAWS_FORMAT or not await _give(operator, holders, entry, copy):
                return await gives_up()
            continue
        give_up_at = time.monotonic() + REDO_TIMEOUT_S
        while (own := await merge(copy)) and _awaits_a_redo(copy, max(own, key=len)):
            if time.monotonic() > give_up_at:
                return False
            await asyncio.sleep(POLL_S)
    if sum(shared_steps(saved, one) == len(saved) for one in own) >= placement.quorum:
        return "other code" if forgotten.has_other_code else True
    return await gives_up()


async def _give(operator: Operator, holders: Holders, entry: Entry, copy: Copy) -> bool:
    packed = pack_reports(copy.reports)
    for node, index in (holders * MAX_GIVES)[:MAX_GIVES]:
        with suppress(Unavailable):
            if await operator.link.call(node, GiveDraws(index, copy.key, entry.nonce, packed), bool):
                return True
    return False


def _forgotten(
    entry: Entry, pieces: list[Piece], redos: list[RedoDecision], saved: list[Reports], own: list[Change]
) -> _Forgotten:
    """`own` is all that a quorum has of the job."""
    layout, has = Layout.of(entry.spec), [some for change in own for some in change.reports]
    held = Held(after_redos(some.draws, redos, layout.per_shard) for some in has)
    saved = histories.standing_reports(entry, redos, saved)
    draws = [one for some in saved if (one := held.to_give(some.draws)).rows]
    cells = {one for some in saved for one in _scores_in(layout, some)}
    cells.difference_update(*(_scores_in(layout, some) for some in has if cells))
    new = [one.array["rollout"][are_scored(one) & held.lacks(one)] for one in draws]
    rollouts = np.concatenate([np.zeros(0, np.uint32), *new])
    if not (cells or len(rollouts)):
        return _Forgotten(draws, [], False)

    def has_any(some: Reports) -> bool:
        lacked = some.draws.array["rollout"][are_scored(some.draws) & held.lacks(some.draws)]
        return bool(np.isin(lacked, rollouts).any()) or not cells.isdisjoint(_scores_in(layout, some))

    # They are of the draws that ended first, and the record of the others' starts is lost.
    rows = (one for one in reversed(pieces) if one.kind == "reports")
    last_ms = next(one.at_ms for one in rows if has_any(unpack_reports(one.value)))
    notes = [note for _, note in interrupted.standings_in(pieces)] + [change.note for change in own]
    versions, allowed = versions_in(draws), {one for note in notes for one in note.versions}
    known = versions | held.versions | allowed
    theirs, ours = ({as_known(one, known) for one in some} for some in (versions, held.versions))
    has_other_code = bool(ours and theirs - ours) and len((theirs | ours) - allowed) > 1
    rerun = new if has_other_code else [one.array["rollout"][held.outrank(one)] for one in draws]
    shards = {at for some in rerun for at in distinct(some // layout.per_shard).tolist()}
    return _Forgotten(
        draws, sorted(shards.union(interrupted.may_have_run(entry, pieces, last_ms))), has_other_code
    )


def _scores_in(layout: Layout, some: Reports) -> set[tuple[int, bytes]]:
    rows = some.array[some.array["shard"] < layout.losses_from]
    return {(int(row["shard"]), row["values"].tobytes()) for row in rows}


async def _exported(operator: Operator, node: Node, index: int, entry: Entry) -> list[Change] | None:
    """All that this replica has of the job, or None if it does not give all."""
    changes, cursor = list[Change](), Cursor(key_of(entry.id))
    with suppress(Unavailable):
        while True:
            [change] = await operator.link.call(node, ExportOpen(index, [cursor]), list[SavedChange | None])
            if not (change and change.is_whole):
                break
            changes.append(change)
            if not (cursor := change.cursor).start:
                return changes
    return None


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
