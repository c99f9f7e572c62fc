"""Refuses the reports of job tokens whose worker has been redone since they were made.

Replicas do this, since only they know of every redo at the moment when they take a report. One that has
missed the redo drops the report later. See `reports.ended`.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.provenance import Provenance, source_key
from clippool.model.rows import report_dtype
from clippool.protocol._place import without
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.ingest.validation import Judge
from clippool.protocol.messages import Ack, Append, Vote
from clippool.protocol.reports.ended import why_token_ended
from clippool.protocol.reports.uris import uris_at


def refusals_in(replica: Replica, frame: Append) -> dict[int, str]:
    """By the places of such rows, why each is void."""
    of_tokens = [one for one in frame.names if type(one) is Provenance and "/" in one.token]
    if not of_tokens:
        return {}
    workers = memoryview(frame.workers).cast("Q")
    keys, judge = (
        memoryview(frame.rows).cast("Q")[:: len(frame.rows) // len(frame.workers)],
        Judge(replica, frame),
    )
    if not any((redone := {key: judge.redone_workers(key) for key in set(keys)}).values()):
        return {}
    by_key = {source_key(one): one for one in of_tokens}
    return {
        place: why
        for place, (key, worker) in enumerate(zip(keys, workers, strict=True))
        if (why := why_token_ended(by_key.get(worker), redone[key]))
    }


def without_rows(frame: Append, places: list[int]) -> Append:
    count = len(frame.workers) // 8
    rows, workers, teams = (
        one and without(one, count, places) for one in (frame.rows, frame.workers, frame.teams)
    )
    uris = frame.uris and take_uris(frame, np.delete(np.arange(count), places))
    return replace(frame, rows=rows, workers=workers, teams=teams, uris=uris)


def take_uris(frame: Append, places: NDArray[np.integer] | list[int]) -> bytes:
    return uris_at(np.frombuffer(frame.rows, report_dtype(len(frame.metrics) or 1)), frame.uris, places)


def with_refusals(ack: Ack, frame: Append, refusals: dict[int, str]) -> Ack:
    """The answer to the whole frame, from the one to its other rows."""
    places = [place for place in range(len(frame.workers) // 8) if place not in refusals]
    votes = [*zip(map(places.__getitem__, ack.rows), ack.votes, ack.details, strict=True)]
    votes += ((place, int(Vote.VOID), why) for place, why in refusals.items())
    rows, kinds, details = map(list, zip(*sorted(votes), strict=True))
    return replace(
        ack, rows=rows, votes=kinds, details=details, conflicting=[places[at] for at in ack.conflicting]
    )
