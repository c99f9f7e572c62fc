"""Puts a frame's single rollouts into their jobs' tables of draws, by array operations and one native call.

Python runs only for a job that has had a redo, gets its first rollouts, or needs more memory.
"""

import numpy as np
from numpy.typing import NDArray

from clippool.model.draws import text_sizes
from clippool.model.rows import Rows
from clippool.protocol._place import malformed
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Append
from clippool.protocol.reports.draws._rows import place
from clippool.protocol.reports.draws.sent import sent_rows
from clippool.protocol.reports.draws.sifting import as_outdated
from clippool.protocol.reports.draws.table import CODES, HEAD, PLACED, PLACING
from clippool.protocol.reports.singles import are_rollouts
from clippool.protocol.reports.tables import Tables
from clippool.protocol.reports.uris import uris_at

Places = NDArray[np.intp]


def _runs(keys: NDArray[np.uint64]) -> tuple[Places, Places]:
    """Where each run of equal keys starts, and its length."""
    edges = np.concatenate([[0], (keys[1:] != keys[:-1]).nonzero()[0] + 1, [len(keys)]])
    return edges[:-1], edges[1:] - edges[:-1]


def _fitting(state: State, tables: Tables, frame: Append, kind: int, version: int) -> Places:
    """The places of the rows that fit their jobs' gates, by job and then by cell."""
    offered = np.frombuffer(frame.rows, tables.dtype)
    keys, cells = offered["worker"].copy(), offered["shard"].copy()  # a frame has each job's key there
    is_in_order = (keys == keys[0]).all() and (cells[1:] >= cells[:-1]).all()
    order = np.arange(len(keys)) if is_in_order else np.lexsort((cells, keys))
    keys, cells, generations = keys.take(order), cells.take(order), offered["generation"].take(order)
    starts, counts = _runs(keys)
    gates = tables.gates_near(keys.take(starts))
    are_open = (gates["key"] == keys.take(starts)) & (gates["kind"] | frame.assigned == kind)
    are_open &= gates["open_from"] <= version
    fit = (cells >= gates["shards"].repeat(counts)) & (cells < (gates["cells"] * are_open).repeat(counts))
    fit &= (generations <= gates["generation"].repeat(counts)) & are_rollouts(offered).take(order)
    if bad := malformed(frame.rows, tables.metrics, False, True):
        fit &= ~np.isin(order, bad)
    if frame.teams:
        teams, owners = np.frombuffer(frame.teams, np.uint64).take(order), gates["owner"].repeat(counts)
        fit &= (teams == 0) | (owners == 0) | (teams == owners)
    for at in (are_open & (gates["generation"] > 0)).nonzero()[0].tolist():
        own = slice(starts[at], starts[at] + counts[at])
        fit[own] &= generations[own] >= state.jobs[gates["key"].item(at)].table.floors(cells[own])
    return order.compress(fit)


def _stamps(stamp: int, packed: Rows) -> NDArray[np.uint64]:
    """Of one frame's rivals, the first wins. Each of the others gets the next stamp."""
    stamps, keys, cells = np.full(len(packed), stamp, np.uint64), packed["worker"], packed["shard"]
    if (are_repeats := (cells[1:] == cells[:-1]) & (keys[1:] == keys[:-1])).any():
        firsts = np.maximum.accumulate(np.arange(1, len(packed)) * ~are_repeats)
        stamps[1:] += (np.arange(1, len(packed)) - firsts).astype(np.uint64)
    return stamps


def merge_rollouts(
    state: State, tables: Tables, frame: Append, kind: int, version: int, now: float
) -> tuple[list[int], list[int]]:
    """Gives the indexes of the rows that it leaves, and of those that differ from their rollout's scores."""
    offered = np.frombuffer(frame.rows, tables.dtype)
    if not (tables.keys and len(places := _fitting(state, tables, frame, kind, version))):
        return list(range(len(offered))), []
    packed, workers, uris = offered, np.frombuffer(frame.workers, np.uint64), frame.uris
    if len(places) < len(offered) or (places[1:] < places[:-1]).any():
        packed = np.frombuffer(frame.rows, (np.void, offered.itemsize)).take(places).view(offered.dtype)
        workers, uris = workers.take(places), uris_at(offered, uris, places)
    starts, counts = _runs(packed["worker"])
    gates = tables.gates_near(packed["worker"].take(starts))
    rollouts = (gates["shards"] * gates["per_shard"]).repeat(counts)
    numbers = packed["shard"] - gates["shards"].repeat(counts)
    numbers -= rollouts * (are_pending := numbers >= rollouts)
    stamps = _stamps(frame.stamp, packed)
    draws = sent_rows(packed, numbers, are_pending, workers, stamps, state.names.by_key, uris)
    if len(redone := gates["generation"].nonzero()[0]):
        are_outdated = np.zeros(len(packed), bool)
        for at in redone.tolist():
            own, table = np.arange(starts[at], starts[at] + counts[at]), tables.by_handle[gates["handle"][at]]
            are_outdated[own] = table.sieve.judge(draws.take(own))[1]
        draws = as_outdated(draws, are_outdated)

    heads, conflicts = np.zeros(len(starts), HEAD), bytearray(len(packed))
    heads["rows"], heads["metrics"] = counts, tables.metrics
    heads["text_bytes"] = np.add.reduceat(text_sizes(draws.array), starts)
    targets = tuple(tables.draw_gates.rows.take(gates["handle"]).tolist())
    columns = heads.tobytes(), draws.rows, draws.scores, draws.text, b"", dict(draws.runners)
    placings = np.frombuffer(place(targets, *columns, *CODES, conflicts), PLACING)
    state.runners.add(draws.runners)
    _note_placed(state, tables, gates, placings, now)
    for at in redone.tolist():
        tables.by_handle[gates["handle"][at]].drop_beaten(packed["shard"][starts[at] :][: counts[at]])
    are_left = np.ones(len(offered), bool)
    are_left[places] = (placings["status"] != PLACED).repeat(counts)
    conflicting = np.sort(places.compress(np.frombuffer(conflicts, bool))).tolist() if 1 in conflicts else []
    return are_left.nonzero()[0].tolist(), conflicting


def _note_placed(
    state: State, tables: Tables, gates: NDArray[np.void], placings: NDArray[np.void], now: float
) -> None:
    handles, of_draws, have_changed = gates["handle"], tables.draw_gates, placings["has_changed"] != 0
    tables.before_change(now)
    of_draws.count[handles], of_draws.size_bytes[handles] = placings["count"], placings["size_bytes"]
    tables.note_changes(handles.compress(have_changed), now)
    are_due = have_changed & (placings["ends"] >= of_draws.wake_at_ends.take(handles))
    tables.wake_at_count[handles.compress(are_due)] = 0
    for key in gates["key"].compress(placings["size_bytes"] > of_draws.charged_bytes.take(handles)).tolist():
        state.weigh(state.jobs[key])
