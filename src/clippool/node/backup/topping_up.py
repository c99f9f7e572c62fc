"""Gives a job that is open in the cluster what a series has of it, as after `accept-loss` on an old disk.

The series' pieces are a replica's copies, and are merged as those are.
"""

import asyncio
import time
from collections.abc import Iterator
from contextlib import suppress

from msgspec.structs import replace

from clippool.model.errors import Unavailable
from clippool.model.note import Note, RedoRequest
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import histories, interrupted
from clippool.node.backup.packs import Piece, Standing, only
from clippool.node.backup.reach import Reach
from clippool.protocol.job.verdicts import OWN_REDO, kept_out
from clippool.protocol.messages import Copy, encode
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.reports.values import Entry, RedoDecision, Reports
from clippool.server.open_jobs import MERGE_FORMAT, MergeOpen, shared_steps
from clippool.storage.encoding import unpack_reports

REDO_TIMEOUT_S, POLL_S = 60, 0.1


async def top_up(operator: Operator, now: Reach, entry: Entry, pieces: list[Piece]) -> bool | None:
    """Whether a quorum now has all of it. None if the cluster has no such open job."""
    if now.map.known_format < MERGE_FORMAT:
        return None
    placement, homes = now.map.placement_of(key := key_of(entry.id)), reducers_of(now.nodes)
    holders = [homes[name] for name in placement.reducers if name in now.answers]

    async def merge(copy: Copy) -> list[list[RedoDecision]]:
        """The redos of each replica that has the job. One that lacks it, or fails, is asked no more."""
        found = []
        for node, index in holders[:]:
            redos = None
            with suppress(Unavailable):
                request = MergeOpen(index, encode(copy))
                redos = await operator.link.call(node, request, list[RedoDecision] | None)  # type: ignore[arg-type]
            if redos is None:
                holders.remove((node, index))
            else:
                found.append(redos)
        return found

    if not (own := await merge(Copy(key, entry, [], Reports(), Note(), 0))):
        return None
    saved = max((redos for redos, _ in interrupted.standings_in(pieces)), key=len, default=[])
    if interrupted.lacks_a_redo(pieces):
        return False
    sent = (unpack_reports(one.value) for one in pieces if one.kind == "reports")
    reports, standings = histories.standing_reports(entry, saved, sent), interrupted.standings_in(pieces)
    asked = [one for _, note in standings for one in note.redos]
    if (steps := shared_steps(saved, latest := max(own, key=len))) in (len(saved), len(latest)):
        steps = len(saved)
    else:  # the cluster has decided other redos, under which later generations mean something else
        generation = sum(bool(one.request) for one in saved[:steps])
        reports = [only(some, some.array["generation"] <= generation) for some in reports]
        # The service's own requests are named for their generations, and it asks again for what it needs.
        asked = [one for one in asked if not one.request.startswith(OWN_REDO)]
        # A redo of shards is not asked for again, since they may have good reports by now.
        if workers := sorted(set(kept_out(saved[steps:])).difference(kept_out(latest[steps:]))):
            asked.append(RedoRequest(f"restored {histories.mark_of(saved)}", workers=workers))
    for copy in _copies(entry, standings, reports, saved[:steps], asked):
        give_up_at = time.monotonic() + REDO_TIMEOUT_S
        while (own := await merge(copy)) and _awaits_a_redo(copy, max(own, key=len)):
            if time.monotonic() > give_up_at:
                return False
            await asyncio.sleep(POLL_S)
    return sum(shared_steps(saved, one) == len(saved) for one in own) >= placement.quorum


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
        yield Copy(key, entry, redos, Reports(), replace(note, map_ended=False, cancelled=False), 0)
    for some in reports:
        yield Copy(key, entry, saved, some, Note(), 0)
    for redos, note in standings:
        if note.map_ended or note.cancelled:
            yield Copy(key, entry, redos, Reports(), note, 0)
