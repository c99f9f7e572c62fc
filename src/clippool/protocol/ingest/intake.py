"""How a replica takes frames of reports: by native calls if they fit a gate, and else by `validation`."""

from array import array
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from itertools import compress, pairwise
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple, replace
from numpy.typing import NDArray

from clippool.model.provenance import Source, source_key
from clippool.model.rollouts import Layout
from clippool.model.rows import Rows, report_dtype
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import State, kind_of
from clippool.protocol.ingest import memory
from clippool.protocol.ingest.ended_tokens import refusals_in, take_uris, with_refusals, without_rows
from clippool.protocol.ingest.rollouts import merge_rollouts
from clippool.protocol.ingest.validation import (
    ABSTAIN,
    FEW_ROWS,
    NO_SCORE,
    Job,
    Judge,
    Numbers,
    RowVotes,
    take_rows,
)
from clippool.protocol.job.closed_facts import ClosedFacts
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import Ack, Append, Nothing, Vote
from clippool.protocol.reports.drawn_cells import of_cells
from clippool.protocol.reports.duplicates import differ
from clippool.protocol.reports.fold import differ_from_folds
from clippool.protocol.reports.late import LateRows
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.singles import shards_of_cells, starts_with_rollout
from clippool.protocol.reports.tables import NEVER
from clippool.protocol.reports.uris import in_sources, tags_of
from clippool.protocol.reports.values import CONFLICTING, Reports, Unreadable, row_dtype

Places = list[int] | Numbers  # of rows in their frame

_ALL_SAVED, _LATE = Ack(), int(Vote.LATE)


def merge_frame(state: State, frame: Append, now: float, *, replaying: bool) -> tuple[list[int], list[int]]:
    """Merge the rows that fit an open job. Returns the indexes of the rest, and of conflicting rows."""
    state.names.learn(frame.names)
    if not (tables := state.tables.get(len(frame.metrics) or 1)):
        return list(range(len(frame.workers) // 8)), []
    # A logged row was already accepted, so a seal must not stop its replay.
    kind, version = kind_of(frame.metrics, frame.assigned), NEVER if replaying else frame.version
    if starts_with_rollout(frame.rows):
        for key, cell in tables.too_small_for(frame.rows).items():
            state.grow(key, cell, is_logged=replaying)
        return merge_rollouts(state, tables, frame, kind, version, now)
    wanted = kind, int(frame.assigned), version
    left, conflicting = tables.place(frame.rows, frame.workers, frame.stamp, wanted, now, frame.teams)
    if state.names.bulky:
        memory.note_bulk(state, frame, left)
    return left, conflicting


def take_frames(replica: Replica, frames: Sequence[Append], now: float) -> list[Ack | Nothing]:
    acks = [_take_within_memory(replica, frame, now) for frame in frames]
    for tables in replica.state.tables.values():
        for key in tables.woken():
            replica.out.changed[key] = replica.state.jobs[key]
    return acks


def _take_within_memory(replica: Replica, frame: Append, now: float) -> Ack | Nothing:
    if memory.is_tight(replica.state):
        with memory.within_limit(replica, frame, now):
            return _take_frame(replica, frame, now)
    return _take_frame(replica, frame, now)


def _take_frame(replica: Replica, frame: Append, now: float) -> Ack | Nothing:
    if not replica.earliest_epoch <= frame.version <= replica.map.version:
        return Nothing()
    if not (refusals := refusals_in(replica, frame)):
        return _take_rows(replica, frame, now)
    rest = without_rows(frame, list(refusals))
    ack = _take_rows(replica, rest, now) if rest.rows else _ALL_SAVED
    return with_refusals(ack, frame, refusals) if isinstance(ack, Ack) else ack


def _take_rows(replica: Replica, frame: Append, now: float) -> Ack | Nothing:
    """Only accepted rows are logged, so a replay rebuilds the same tables."""
    left, conflicting = merge_frame(replica.state, frame, now, replaying=False)
    if has_taken := len(left) < len(frame.workers) // 8:
        taken = replace(frame, teams=b"") if frame.teams else frame  # a replay checks no owners
        replica.out.records.append(without_rows(taken, left) if left else taken)
    if not left:
        return Ack([], [], [], conflicting) if conflicting else _ALL_SAVED
    details, late = _take_late(replica, frame, left)
    if late == len(left):
        return Ack(left, [_LATE] * late, details, conflicting)
    rest = [at for at, detail in enumerate(details) if not detail] if late else None
    verdicts, numbers = Judge(replica, frame).verdicts(judged := [left[at] for at in rest] if rest else left)
    if not has_taken and not late and all(verdict is ABSTAIN for verdict in verdicts):
        return Nothing()
    votes, said = _carry_out(replica, frame, judged, verdicts, numbers, conflicting, now)
    if rest:
        rest_votes, votes = votes, [_LATE] * len(left)
        for at, vote, detail in zip(rest, rest_votes, said, strict=True):
            votes[at], details[at] = vote, detail
        said = details
    if any(verdict.vote == Vote.SAVED for verdict in verdicts):
        left, said, votes = (
            list(compress(left, votes)),
            list(compress(said, votes)),
            list(filter(None, votes)),
        )
    fence_ns = replica.state.facts_cache.highest_fence_ns
    return Ack(left, votes, said, conflicting, fence_ns if frame.sent_ns <= fence_ns else 0)


def _take_late(replica: Replica, frame: Append, places: list[int]) -> tuple[list[Any], int]:
    """Keep the rows that are plainly late. Returns each one's detail, or None for the rest, and how many."""
    kind = kind_of(frame.metrics, frame.assigned)
    details, jobs, closed_ms, rows = replica.state.facts_cache.take_late(frame, places, kind, replica.epochs)
    if rows:
        uris = frame.uris and take_uris(frame, list(compress(places, details)))
        _keep_late(replica, frame, jobs, closed_ms, rows, len(frame.metrics) or 1, uris)
    return details, len(jobs) // 8


def _carry_out(
    replica: Replica,
    frame: Append,
    left: list[int],
    verdicts: list[RowVotes],
    numbers: Numbers | None,
    conflicting: list[int],
    now: float,
) -> tuple[list[int], list[str]]:
    """Keep the rows whose verdicts say so, and add to `conflicting`. Returns each row's vote and detail."""
    votes, details, jobs = map(list, zip(*map(astuple, verdicts), strict=True))
    for (metrics, is_open), wanted in _kept(jobs).items():
        closed_ms = [] if is_open else [jobs[number].closed_ms for number in wanted]
        places: Places
        if numbers is None:
            places, times = [left[number] for number in wanted], array("Q", closed_ms).tobytes()
        else:
            is_wanted = np.isin(numbers, wanted, kind="table")
            places = np.fromiter(left, np.int64, len(left))[is_wanted]
            by_number = np.zeros(len(jobs), np.uint64)
            by_number[wanted] = closed_ms or 0
            times = by_number.take(numbers[is_wanted]).tobytes()
        if is_open:
            conflicting += _merge_widened(replica, frame, places, metrics, now)
        else:
            keys, wide = as_kept(frame, places, metrics)
            uris = take_uris(frame, places)
            _keep_late(replica, frame, keys, times, wide.tobytes(), len(metrics) or 1, uris)
    if numbers is None:
        return votes, details
    return np.array(votes).take(numbers).tolist(), np.array(details, object).take(numbers).tolist()


def _kept(jobs: list[Job | None]) -> dict[tuple[tuple[str, ...], bool], list[int]]:
    """The numbers of the verdicts that keep their rows, by their job's metrics and whether it is open."""
    alike: dict[tuple[tuple[str, ...], bool], list[int]] = defaultdict(list)
    for number, job in enumerate(jobs):
        if job:
            spec = job.spec
            alike[spec.metric_names if spec.metrics else (), type(job) is JobReplica].append(number)
    return alike


def _merge_widened(
    replica: Replica, frame: Append, places: Places, metrics: tuple[str, ...], now: float
) -> list[int]:
    """Merge rows that name only some of their job's metrics. Returns the indexes of conflicting ones."""
    rows = _widened(take_rows(frame, places), frame.metrics, metrics)
    workers = np.frombuffer(frame.workers, np.uint64).take(places)
    wide = replace(frame, metrics=metrics, rows=rows.tobytes(), workers=workers.tobytes(), teams=b"")
    refused, differing = merge_frame(replica.state, wide, now, replaying=False)
    if refused:
        raise RuntimeError(f"rows judged fit for job key {rows['job'][refused[0]]} were not taken")
    replica.out.records.append(wide)
    return [int(places[at]) for at in differing]


class Repeats(NamedTuple):
    """A frame's rows for shards that one closed job has counted."""

    key: int
    numbers: Numbers  # of their votes in the frame's `Ack`
    places: Numbers
    rows: Rows  # with the frame's metrics, and their workers' keys in place of the job's


def repeats_by_job(frame: Append, ack: Ack) -> list[Repeats]:
    """In the order of their keys, so that frames which wait for the archive share its reads."""
    numbers = (np.frombuffer(bytes(ack.votes), np.uint8) == Vote.COUNTED).nonzero()[0]
    places = np.array(ack.rows).take(numbers)
    order = take_rows(frame, places)["job"].argsort(kind="stable")
    numbers, places = numbers.take(order), places.take(order)
    packed_keys, rows = as_kept(frame, places, frame.metrics)
    keys = np.frombuffer(packed_keys, np.uint64)
    edges = [0, *((keys[1:] != keys[:-1]).nonzero()[0] + 1).tolist(), len(keys)]
    return [Repeats(keys.item(a), numbers[a:b], places[a:b], rows[a:b]) for a, b in pairwise(edges)]


def facts_to_vote_by(replica: Replica, frame: Append, key: int) -> ClosedFacts | None:
    with suppress(Unreadable):
        if replica.votes_on(key, frame.version):
            return replica.state.facts_cache.get(key)
    return None


def are_resends(frame: Append, repeats: Repeats, facts: ClosedFacts, counted: Reports | None) -> bool:
    """Whether each is its shard's counted report to the byte, so that `take_rivals` would change nothing."""
    metrics = facts.spec.metric_names if facts.spec.metrics else ()
    if not counted or metrics != frame.metrics or facts.is_past(frame):
        return False
    if not (counted := of_cells(facts.spec, counted, repeats.rows["shard"])).rows:
        return False
    positions = _positions(counted.array["shard"], repeats.rows["shard"])
    held = np.frombuffer(counted.rows, np.uint8).reshape(-1, repeats.rows.itemsize)
    return held.take(positions, axis=0, mode="clip").tobytes() == repeats.rows.tobytes()


def take_rivals(
    replica: Replica,
    frame: Append,
    ack: Ack,
    repeats: Repeats,
    facts: ClosedFacts,
    counted: Reports | None,
    kept_from_ms: float = 0,
) -> None:
    """Settle one job's `COUNTED` votes in `ack`, by the reports that it counted.

    A row is kept as late unless it is known to be the counted one. A single rollout is refused as late
    unless the job counted another for it, or a whole report for its shard. For a partial shard only `counted`
    can tell. So a replica that lacks it abstains, unless the job closed before `kept_from_ms`.
    """
    key, numbers, places = repeats.key, repeats.numbers.tolist(), repeats.places
    metrics = facts.spec.metric_names if facts.spec.metrics else ()
    rows = as_kept(frame, places, metrics)[1].view(row_dtype(len(metrics) or 1))
    is_new, was_missing = np.ones(len(rows), bool), rows["shard"] >= facts.spec.shards
    is_known = bool(counted and not counted.is_empty)
    if counted and (counted := of_cells(facts.spec, counted, rows["shard"])).rows:
        held = counted.array
        held = held.take(_positions(held["shard"], rows["shard"]), mode="clip")
        if was_missing.any():
            cells, shards = counted.array["shard"], shards_of_cells(Layout.of(facts.spec), rows["shard"])
            whole = cells[: bisect_left(cells, facts.spec.shards)]
            was_missing &= (rows["shard"] != held["shard"]) & ~np.isin(shards, whole)
        differs = differ(rows, held) & (rows["shard"] == held["shard"])
        if (is_folded := (rows["shard"] < facts.spec.shards) & (rows["shard"] != held["shard"])).any():
            differs[is_folded] = differ_from_folds(facts.spec, counted, rows[is_folded])
        ack.conflicting = sorted([*ack.conflicting, *places[differs].tolist()])
        is_new = differs | (rows["attempt"] != held["attempt"] & (CONFLICTING - 1))
        is_new |= (rows["shard"] != held["shard"]) | (rows["sample"] != held["sample"])
        is_new |= _differ_in_source(frame, places, rows, held)
    elif was_missing.any() and not is_known:
        own = shards_of_cells(Layout.of(facts.spec), rows["shard"]).astype(np.uint32)
        are_partial = facts.are_partial(own) > 0
        is_new = ~are_partial | (facts.closed_ms < kept_from_ms)
        was_missing = is_new & (are_partial | (facts.are_missing(own) > 0))
        for at in compress(numbers, ~is_new):
            ack.votes[at] = Vote.RETRY
    if facts.is_past(frame):
        ack.fence_ns = max(ack.fence_ns, facts.fence_ns)
        for at in compress(numbers, is_new):
            ack.votes[at] = Vote.RETRY
    elif count := int(is_new.sum()):
        replica.state.names.learn(frame.names)  # they may have been pruned since the frame came
        keys, times = array("Q", [key] * count).tobytes(), array("Q", [facts.closed_ms] * count).tobytes()
        _keep_late(
            replica,
            frame,
            keys,
            times,
            rows[is_new].tobytes(),
            len(metrics) or 1,
            take_uris(frame, places[is_new]),
        )
        for at in compress(numbers, is_new):
            ack.votes[at] = Vote.RIVAL
        for at in compress(numbers, was_missing):
            ack.votes[at], ack.details[at] = _LATE, f"job {facts.id} closed without this rollout"


def _differ_in_source(frame: Append, places: Numbers, rows: Rows, held: Rows) -> NDArray[np.bool_]:
    """Or in their uris. A held row may have its uri in its source."""
    tags, held_tags = tags_of(rows), tags_of(held)
    differs: NDArray[np.bool_] = (rows["worker"] != held["worker"]) | (tags != held_tags)
    if (may_match := (tags > 0) & (held_tags == 0)).any():
        own = in_sources(rows[may_match], names_in(frame), take_uris(frame, places[may_match]))[0]
        differs[may_match] = own["worker"] != held["worker"][may_match]
    return differs


def names_in(frame: Append) -> dict[int, Source]:
    return dict(zip(map(source_key, frame.names), frame.names, strict=True))


def _positions(ascending: NDArray[np.uint32], wanted: NDArray[np.uint32]) -> Places:
    """numpy's search would first copy the whole column, which may have a million shards."""
    if len(wanted) < len(ascending) // 1000:
        return [bisect_left(ascending, shard) for shard in wanted.tolist()]
    return ascending.searchsorted(wanted)


def as_kept(frame: Append, places: Places, metrics: tuple[str, ...]) -> tuple[bytes, Rows]:
    """The keys of these rows' jobs, and the rows with their workers' keys in place of those."""
    wide = _widened(take_rows(frame, places), frame.metrics, metrics)
    keys = wide["job"].tobytes()
    wide["job"] = np.frombuffer(frame.workers, np.uint64).take(places)
    return keys, wide


def _keep_late(
    replica: Replica, frame: Append, jobs: bytes, closed_ms: bytes, rows: bytes, metrics: int, uris: bytes
) -> None:
    """A kept row has its worker's key in place of its job's."""
    workers, names = memoryview(rows).cast("Q")[:: len(rows) // len(jobs)], replica.state.names.by_key
    keys = set(workers) if len(workers) < FEW_ROWS else distinct(np.asarray(workers)).tolist()
    stamps = frame.stamp.to_bytes(8, "little") * (len(jobs) // 8)
    late = Reports(rows, {key: names[key] for key in keys}, metrics, uris=uris).with_uris_in_sources()
    replica.keep_late(LateRows(jobs, closed_ms, late.rows, dict(late.names), metrics, stamps))


def _widened(rows: Rows, given: tuple[str, ...], names: tuple[str, ...]) -> Rows:
    """With a column for each of the job's metrics."""
    if given == names:
        return rows
    wide = np.empty(len(rows), report_dtype(len(names)))
    for field in wide.dtype.names or ():
        wide[field] = NO_SCORE if field == "values" else rows[field]
    wide["values"][:, list(map(names.index, given))] = rows["values"]
    return wide
