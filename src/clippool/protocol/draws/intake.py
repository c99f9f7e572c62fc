"""How a replica takes a `Write`: by a few array operations and one native call, whatever its jobs' number.

Python runs only for a job that has something new: its first rows, its end, more memory, or a refusal.
"""

import math
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.draws import ADOPTION_FORMAT, AGE, DRAW
from clippool.model.note import Note
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.consensus.state import State
from clippool.protocol.ingest import memory
from clippool.protocol.messages import Write, Written
from clippool.protocol.placement.partitions import PARTITION_SHIFT
from clippool.protocol.reports.draws._rows import place
from clippool.protocol.reports.draws.batches import HEAD, Outcome
from clippool.protocol.reports.draws.table import CODES, MALFORMED, NO_MEMORY, PLACED, PLACING
from clippool.protocol.reports.draws.voiding import Flags
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.tables import NEVER, Tables
from clippool.protocol.reports.values import Unreadable

Heads = NDArray[np.void]
Outcomes = NDArray[np.uint8]


class Found(NamedTuple):
    """The heads whose jobs are open in one of the `Tables`."""

    tables: Tables
    places: NDArray[np.intp]
    heads: Heads
    gates: NDArray[np.void]

    def where(self, are_kept: Flags) -> "Found":
        if are_kept.all():
            return self
        return Found(self.tables, self.places[are_kept], self.heads[are_kept], self.gates[are_kept])


def _column_bytes(heads: Heads) -> list[NDArray[np.int64]]:
    """Each head's part of the rows, the scores, the text and the ages."""
    rows, text, ages = (heads[name].astype(np.int64) for name in ("rows", "text_bytes", "ages"))
    return [rows * DRAW.itemsize, rows * heads["metrics"] * 8, text, ages * AGE.itemsize]


def _heads_of(write: Write) -> Heads | None:
    """None unless they fit its columns."""
    if len(write.heads) % HEAD.itemsize:
        return None
    heads, columns = np.frombuffer(write.heads, HEAD), (write.rows, write.scores, write.text, write.ages)
    sizes = zip(_column_bytes(heads), map(len, columns), strict=True)
    return heads if all(parts.sum(dtype=float) == size for parts, size in sizes) else None


def _find(state: State, heads: Heads) -> Iterator[Found]:
    for metrics in distinct(heads["metrics"]).tolist():
        if (tables := state.tables.get(metrics)) and tables.keys:
            gates = tables.gates_near(heads["key"])
            are_found = (gates["key"] == heads["key"]) & (heads["metrics"] == metrics)
            yield Found(tables, np.arange(len(heads)), heads, gates).where(are_found)


def _is_its_job(found: Found) -> Flags:
    has_task = (found.gates["kind"] & 1).astype(bool)
    same: Flags = has_task & (
        found.tables.draw_gates.nonce.take(found.gates["handle"]) == found.heads["nonce"]
    )
    return same


def refusal(write: Write, outcome: Outcome) -> Written:
    return Written(bytes([outcome]) * (len(write.heads) // HEAD.itemsize))


def take_write(replica: Replica, write: Write, now: float) -> Written:
    if (heads := _heads_of(write)) is None:
        return refusal(write, Outcome.MALFORMED)
    if not replica.earliest_epoch <= write.version <= replica.map.version:
        return refusal(write, Outcome.RETRY)
    state, outcomes = replica.state, np.full(len(heads), Outcome.RETRY, np.uint8)
    are_missing, has_news, admitted = np.ones(len(heads), bool), heads["is_over"] != 0, []
    for found in _find(state, heads):
        are_missing[found.places] = False
        outcomes[found.places] = votes = _votes_on(replica, found, write.version)
        found = _with_room(state, found.where(votes == int(Outcome.TAKEN)), outcomes, now)
        promised = found.tables.draw_gates.promised.take(found.gates["handle"])
        has_news[found.places] |= found.heads["epoch"] > promised
        admitted.append(found)
    if are_missing.any():
        _judge_missing(replica, heads, are_missing, write.version, outcomes)
    write = _without_older_ages(write, heads, admitted, replica.run_id)
    for key in _place(state, write, admitted, outcomes, now):
        replica.out.changed[key] = state.jobs[key]
    if write.notes:
        has_news |= np.isin(heads["key"], np.fromiter(write.notes, np.uint64))
    are_logged = (outcomes == int(Outcome.TAKEN)) & (has_news | (heads["rows"] > 0))
    if are_logged.any():
        replica.out.records.append(_for_the_log(write, heads, are_logged))
    return Written(outcomes.tobytes(), (replica.run_id, now))


def _without_older_ages(write: Write, heads: Heads, admitted: list[Found], run_id: int) -> Write:
    """Those of a job that may have copied later scores since the write was made. See `draws.ages`."""
    made_after, are_older = (
        write.after[1] if write.after[0] == run_id else -math.inf,
        np.zeros(len(heads), bool),
    )
    for found in admitted if write.ages else ():
        copied_at = found.tables.draw_gates.copied_at.take(found.gates["handle"])
        are_older[found.places] = (copied_at != 0) & (copied_at >= made_after)
    if not are_older.any():
        return write
    ages = np.frombuffer(write.ages, AGE).copy()
    ages["seconds"][are_older.repeat(heads["ages"])] = np.nan
    return replace(write, ages=ages.tobytes())


def replay_write(state: State, write: Write, now: float) -> None:
    """Its parts were taken, so no seal or promise stops them. A missing job has a later copy."""
    heads = np.frombuffer(write.heads, HEAD)
    admitted = [found.where(_is_its_job(found)) for found in _find(state, heads)]
    for found in admitted:
        for at in _first_rows(found):
            state.grow(found.heads["key"].item(at), found.gates["shards"].item(at), is_logged=True)
    outcomes = np.zeros(len(heads), np.uint8)
    _place(state, write, admitted, outcomes, now)
    if (outcomes == int(Outcome.RETRY)).any():
        raise MemoryError("there is no memory for the draws in the log")


def _votes_on(replica: Replica, found: Found, version: int) -> Outcomes:
    """Each later rule overrides the earlier ones."""
    heads, gates = found.heads, found.gates
    votes = np.full(len(heads), Outcome.TAKEN, np.uint8)
    votes[heads["generation"] > gates["generation"]] = Outcome.RETRY
    if replica.map.known_format >= ADOPTION_FORMAT:
        adopted = found.tables.draw_gates.adopted.take(gates["handle"])
        votes[heads["epoch"] != adopted.astype(np.uint32)] = Outcome.BEHIND
    votes[heads["generation"] < gates["generation"]] = Outcome.STALE
    votes[heads["epoch"] < found.tables.draw_gates.promised.take(gates["handle"])] = Outcome.FENCED
    votes[~_is_its_job(found)] = Outcome.CLOSED
    are_lagging = (votes == int(Outcome.RETRY)) | (votes == int(Outcome.BEHIND))
    replica.out.wanted.update(heads["key"].compress(are_lagging).tolist())
    votes[gates["open_from"] > version] = Outcome.RETRY
    return votes


def _judge_missing(
    replica: Replica, heads: Heads, are_missing: Flags, version: int, outcomes: Outcomes
) -> None:
    epochs = np.array(replica.epochs).take((heads["key"] >> np.uint64(PARTITION_SHIFT)).astype(np.intp))
    for at in (are_missing & (epochs <= version)).nonzero()[0].tolist():
        job = replica.state.jobs.get(key := heads["key"].item(at))
        if job and job.entry:  # with another number of metrics
            outcomes[at] = Outcome.MALFORMED if job.entry.nonce == heads["nonce"].item(at) else Outcome.CLOSED
        else:
            outcomes[at] = why_not_open(replica, key)


def why_not_open(replica: Replica, key: int) -> Outcome:
    """For a job that this replica votes on, and has no table of. It pulls one that it has missed."""
    with suppress(Unreadable):
        if replica.state.closed(key):
            return Outcome.CLOSED
        replica.out.wanted.add(key)
    return Outcome.RETRY


def _first_rows(found: Found) -> list[int]:
    """Where a job's table has yet to get the cells of its rollouts."""
    lack_cells = (found.gates["cells"] == found.gates["shards"]) & (found.gates["per_shard"] > 0)
    places: list[int] = (lack_cells & (found.heads["rows"] > 0)).nonzero()[0].tolist()
    return places


def _with_room(state: State, found: Found, outcomes: Outcomes, now: float) -> Found:
    """Admission has paid for the rows, but no spec foretells their text. `ingest.memory` says who waits."""
    heads, handles, gates = found.heads, found.gates["handle"], found.tables.draw_gates
    has_room, are_stuck = np.ones(len(heads), bool), np.zeros(len(heads), bool)
    for at in _first_rows(found):
        job = state.jobs[heads["key"].item(at)]
        state.grow(job.key, job.spec.shards, is_logged=False)
        has_room[at] = job.table.has_singles
    if memory.is_tight(state):
        spare_bytes = np.maximum(gates.charged_bytes.take(handles) - gates.size_bytes.take(handles), 0)
        places = (heads["text_bytes"] > spare_bytes).nonzero()[0]
        jobs = [state.jobs[key] for key in heads["key"].take(places).tolist()]
        shut = memory.why_shut(state, jobs, now)
        has_room[places] &= np.array([job not in shut for job in jobs], bool)
        are_stuck[places] = [shut.get(job) == memory.NO_ROOM for job in jobs]
        for job in shut:
            job.lacked_memory_at = now
    outcomes[found.places[~has_room]] = Outcome.RETRY
    outcomes[found.places[are_stuck]] = Outcome.NO_ROOM
    return found.where(has_room)


def _place(state: State, write: Write, admitted: list[Found], outcomes: Outcomes, now: float) -> list[int]:
    """Merge those parts, and note the ones that fail. Returns the keys of the jobs that may now be due."""
    try:
        runners = state.runners.unpacked(write.runners)
    except ValueError:
        outcomes[:] = Outcome.MALFORMED
        return []
    targets, woken = np.full(len(outcomes), None, object), list[int]()
    for found in admitted:
        targets[found.places] = found.tables.draw_gates.rows.take(found.gates["handle"])
    columns = write.heads, write.rows, write.scores, write.text, write.ages, write.runners
    placings = np.frombuffer(place(tuple(targets.tolist()), *columns, *CODES), PLACING)
    outcomes[placings["status"] == MALFORMED] = Outcome.MALFORMED
    outcomes[placings["status"] == NO_MEMORY] = Outcome.RETRY
    if placings["has_changed"].any():
        state.runners.add(runners)
    for found in admitted:
        found = found.where(placings["status"].take(found.places) == PLACED)
        for key in write.notes.keys() & found.heads["key"].tolist() if write.notes else ():
            for note in write.notes[key]:
                state.jobs[key].take_note(note, now)
                woken += [key] * note.is_over_budget
        woken += _note_placed(state, found, placings.take(found.places), now)
    return woken


def _note_placed(state: State, found: Found, placings: NDArray[np.void], now: float) -> list[int]:
    heads, handles, gates = found.heads, found.gates["handle"], found.tables.draw_gates
    have_changed = placings["has_changed"] != 0
    np.maximum.at(gates.promised, handles, heads["epoch"])
    gates.count[handles], gates.size_bytes[handles] = placings["count"], placings["size_bytes"]
    found.tables.note_changes(handles.compress(have_changed), now)
    for key in heads["key"].compress(placings["size_bytes"] > gates.charged_bytes.take(handles)).tolist():
        state.weigh(state.jobs[key])
    are_over = heads["is_over"] != 0
    for key, generation in heads[["key", "generation"]].compress(are_over).tolist():
        if (job := state.jobs[key]).spec.close != "hold":
            job.take_note(Note(map_ended=True, is_over=True, generation=generation), now)
    may_be_due = have_changed & (placings["ends"] >= gates.wake_at_ends.take(handles))
    gates.wake_at_ends[handles.compress(may_be_due)] = NEVER
    keys: list[int] = heads["key"].compress(may_be_due | are_over).tolist()
    return keys


def _for_the_log(write: Write, heads: Heads, are_logged: Flags) -> Write:
    """With only those parts, and no ages."""
    columns = [write.rows, write.scores, write.text]
    if heads["rows"].compress(~are_logged).any() or heads["text_bytes"].compress(~are_logged).any():
        columns = [
            np.frombuffer(column, np.uint8)[are_logged.repeat(sizes)].tobytes()
            for column, sizes in zip(columns, _column_bytes(heads), strict=False)
        ]
    (heads := heads.compress(are_logged))["ages"] = 0
    rows, scores, text = columns
    runners = write.runners if rows else {}
    keys = write.notes.keys() & heads["key"].tolist() if write.notes else ()
    notes = {key: write.notes[key] for key in sorted(keys)}
    return Write(write.version, heads.tobytes(), rows, scores, text, b"", runners, notes=notes)
