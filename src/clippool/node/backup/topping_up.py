"""Gives a job that is open in the cluster what a series has of it, as after `accept-loss` on an old disk.

The series' pieces are a replica's copies, and are merged as those are.
"""

from collections.abc import Iterator
from contextlib import suppress

from msgspec.structs import replace

from clippool.model.errors import Unavailable
from clippool.model.note import Note, RedoRequest
from clippool.model.spec import key_of
from clippool.node.admin.operations import Operator
from clippool.node.backup import histories, interrupted
from clippool.node.backup.packs import Piece, Standing
from clippool.node.backup.reach import Reach
from clippool.protocol.messages import Copy, encode
from clippool.protocol.placement.layout import reducers_of
from clippool.protocol.reports.values import Entry, RedoDecision, Reports
from clippool.server.open_jobs import MERGE_FORMAT, MergeOpen, shared_steps
from clippool.storage.encoding import unpack_reports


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
    steps = shared_steps(saved, latest := max(own, key=len))
    reports = every = [one for one in pieces if one.kind == "reports"]
    if steps in (len(saved), len(latest)):
        steps = len(saved)
    else:  # the cluster has decided other redos, under which later generations mean something else
        reports = [histories.up_to(sum(bool(one.request) for one in saved[:steps]), one) for one in every]
    for copy in _copies(entry, interrupted.standings_in(pieces), reports, saved, steps):
        own = await merge(copy)
    return reports == every and sum(shared_steps(saved, one) >= steps for one in own) >= placement.quorum


def _copies(
    entry: Entry, standings: list[Standing], reports: list[Piece], saved: list[RedoDecision], steps: int
) -> Iterator[Copy]:
    """Redos and deadlines come first, and whatever may close the job last.

    The `saved` redos after so many `steps` are asked for again.
    """
    key = key_of(entry.id)
    asked = [one for _, note in standings for one in note.redos]
    asked += [
        RedoRequest(one.request, one.shards, one.without, one.packed) for one in saved[steps:] if one.request
    ]
    deadline_s = max((note.deadline_s for _, note in standings), default=0)
    yield Copy(key, entry, saved[:steps], Reports(), Note(redos=asked, deadline_s=deadline_s), 0)
    standings = [(redos, note) for redos, note in standings if len(redos) <= steps]
    for redos, note in standings:
        yield Copy(key, entry, redos, Reports(), replace(note, map_ended=False, cancelled=False), 0)
    for piece in reports:
        yield Copy(key, entry, saved[:steps], unpack_reports(piece.value), Note(), 0)
    for redos, note in standings:
        if note.map_ended or note.cancelled:
            yield Copy(key, entry, redos, Reports(), note, 0)
