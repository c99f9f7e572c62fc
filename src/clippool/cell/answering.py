"""Sends workers the orders that they are owed, each once the changes that it rests on are saved."""

import numpy as np

from clippool.cell import pace
from clippool.cell.columns import Array, are_first, grouped, objects, ranks, sizes_of, totals, where
from clippool.cell.interface import Messages
from clippool.cell.state import State
from clippool.wire import fleet
from clippool.wire.fleet import Do
from clippool.wire.work import MAX_BEAT_S

ANSWER, ORDER = np.dtype(fleet.ANSWER.fields), np.dtype(fleet.ORDER.fields)
GATHER_S = 0.05  # after a frame, its answer waits up to this long for orders that are being saved
NO_MESSAGES = Messages(np.zeros(0, np.uint64), np.zeros(0, np.intp), b"")
NOT_ROLLOUTS = b"this cluster's scheduler runs only functions that are marked @clippool.rollout"
FIRST_SEATS = 8


def answers(state: State, now: float) -> Messages:
    draws, workers = state.draws, state.workers
    rows = where(draws.owed != 0)
    worker, is_saved = draws.worker[rows], draws.number[rows] <= state.jobs.saved[draws.job[rows]]
    is_due = workers.is_unanswered.copy()
    is_due[worker[is_saved]] = True
    waiting = worker[~is_saved]
    is_due[waiting[workers.asked_at[waiting] > now - GATHER_S]] = False
    is_due &= workers.is_linked
    rows, due = rows[is_saved & is_due[worker]], where(is_due)
    sent = _answer(state, due, grouped(rows, draws.worker[rows])) if len(due) else NO_MESSAGES
    return _with_retells(state, sent) if state.retells else sent


def _answer(state: State, due: Array, rows: Array) -> Messages:
    draws, workers = state.draws, state.workers
    kind = draws.owed[rows]
    granted, forgotten, others = (
        rows[kind == Do.GRANT.value],
        rows[kind == Do.FORGET.value],
        rows[kind != Do.GRANT.value],
    )
    hurried = granted[draws.is_hurried[granted]]
    ordered = np.concatenate([others, granted, hurried])
    whose = due.searchsorted(draws.worker[ordered])
    orders, grants = np.zeros(len(ordered), ORDER), slice(len(others), len(rows))
    orders["kind"], orders["seat"] = draws.owed[ordered], draws.seat[ordered]
    draws.owed[rows] = 0
    state.drop(forgotten)
    names, briefs, briefed = list[bytes](), list[bytes](), whose[:0]
    if len(granted):
        held = state.seated(due)
        briefed, briefs = _briefs(state, granted, held)
        _seat(state, granted)
        orders["seat"][len(others) :], orders["kind"][len(rows) :] = (
            draws.seat[ordered[len(others) :]],
            Do.HURRY,
        )
        names, briefed = _describe(state, granted, orders[grants]), due.searchsorted(briefed)

    heads, named = np.zeros(len(due), ANSWER), whose[grants][: len(names)]
    workers.beat_s[due] = np.where(workers.busy[due] > 0, pace.beat_s(state), MAX_BEAT_S)
    heads["leader"], heads["session"], heads["number"] = (
        state.leader_id,
        workers.session[due],
        workers.answers[due],
    )
    heads["beat_s"], heads["orders"] = workers.beat_s[due], np.bincount(whose, minlength=len(due))
    heads["text_bytes"] = totals(named, sizes_of(names), len(due))
    heads["briefs_bytes"] = totals(briefed, sizes_of(briefs), len(due))
    refused = where(workers.is_refused[due])
    heads["refusal_bytes"][refused] = len(NOT_ROLLOUTS)
    workers.answers[due] += 1
    workers.is_unanswered[due] = False
    pieces = objects([*_each(heads), *_each(orders), *names, *briefs, *[NOT_ROLLOUTS] * len(refused)])
    places = np.concatenate([np.arange(len(due)), whose, named, briefed, refused])
    sizes = ANSWER.itemsize + ORDER.itemsize * heads["orders"].astype(np.intp)
    sizes += heads["text_bytes"] + heads["briefs_bytes"] + heads["refusal_bytes"]
    return Messages(workers.link[due], sizes, b"".join(grouped(pieces, places).tolist()))


def _each(rows: Array) -> list[bytes]:
    pieces: list[bytes] = rows.view(np.dtype((np.void, rows.itemsize))).tolist()
    return pieces


def _briefs(state: State, granted: Array, held: Array) -> tuple[Array, list[bytes]]:
    """The workers that hold no seat of a job that they are granted, and those jobs' briefs."""
    draws, rows = state.draws, np.concatenate([held, granted])
    keys = (draws.worker[rows] << 32 | draws.job[rows]) << 1
    keys[len(held) :] |= 1
    keys.sort()
    keys = keys[are_first(keys >> 1) & (keys & 1 == 1)] >> 1
    return keys >> 32, state.jobs.brief[keys & 0xFFFFFFFF].tolist()


def _seat(state: State, rows: Array) -> None:
    """Each gets its worker's lowest free seat. The rows are in the order of their workers."""
    seats, worker = state.seats, state.draws.worker[rows]
    firsts = where(are_first(worker))
    own, wanted = worker[firsts], np.bincount(are_first(worker).cumsum() - 1)
    while True:
        sizes, places = seats.size[own], seats.rows_of(own)
        free, ends = where(seats.draw[places] == 0), sizes.cumsum()
        first_free = free.searchsorted(ends - sizes)
        lacking = wanted - (free.searchsorted(ends) - first_free)
        if not len(short := where(lacking > 0)):
            break
        more = np.maximum(sizes[short] // 4, FIRST_SEATS)
        seats.resize(own[short], sizes[short] + lacking[short] + more)
    taken = places[free[first_free.repeat(wanted) + ranks(worker)]]
    seats.draw[taken], state.draws.seat[rows] = rows, taken - seats.first[worker]


def _describe(state: State, rows: Array, orders: Array) -> list[bytes]:
    """Fills in these grants. Returns their shards' names, or nothing if none has one."""
    draws, jobs, job = state.draws, state.jobs, state.draws.job[rows]
    orders["job"], orders["rollout"], orders["draw"] = jobs.token[job], draws.rollout[rows], draws.draw[rows]
    orders["timeout_s"], orders["urgency"] = (
        state.groups.timeout_s[state.group_rows(rows)],
        draws.urgency[rows],
    )
    shard = draws.rollout[rows] // jobs.per_shard[job]
    if not len(named := where(shard < state.names.size[job])):
        return []
    names = np.full(len(rows), b"", object)
    names[named] = state.names.name[state.names.first[job[named]] + shard[named]]
    pieces: list[bytes] = names.tolist()
    orders["name_bytes"] = sizes_of(pieces)
    return pieces


def _with_retells(state: State, sent: Messages) -> Messages:
    retells, state.retells = state.retells, {}
    pieces = [
        fleet.ANSWER.struct.pack(state.leader_id, session, 0, MAX_BEAT_S, 0, 0, 0, len(why), True) + why
        for session, why in retells.values()
    ]
    links = np.concatenate([np.fromiter(retells, np.uint64, len(retells)), sent.links])
    return Messages(links, np.concatenate([sizes_of(pieces), sent.sizes]), b"".join([*pieces, sent.data]))
