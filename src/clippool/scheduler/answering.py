"""Sends workers the orders that they are owed, each once the changes that it rests on are saved."""

import numpy as np

from clippool.model.text_spans import gather_text
from clippool.scheduler import briefs, preemption, resting
from clippool.scheduler.columns import Array, are_first, grouped, ranks, sizes_of, totals, where
from clippool.scheduler.interface import Messages
from clippool.scheduler.state import State
from clippool.scheduler.tables import OPEN
from clippool.wire import fleet
from clippool.wire.fleet import Do
from clippool.wire.work import MAX_BEAT_S

ANSWER, ORDER = np.dtype(fleet.ANSWER.fields), np.dtype(fleet.ORDER.fields)
# After a frame, its answer waits for the orders that are being saved: so long, and two usual saves more.
GATHER_S, MAX_GATHER_S = 0.05, 0.25
NO_MESSAGES = Messages(np.zeros(0, np.uint64), np.zeros(0, np.intp), b"")
FIRST_SEATS = 8
DRAINED = b"an admin has drained this worker: see `clippool workers undrain`"

Section = tuple[bytes, Array]  # of all the answers, and its size in each


def answers(state: State, now: float) -> Messages:
    draws, workers = state.draws, state.workers
    rows = draws.owing.take()
    rows = rows.compress(draws.owed.take(rows))
    worker = draws.worker.take(rows)
    is_saved = draws.number.take(rows) <= state.jobs.saved.take(draws.job.take(rows))
    is_due = workers.is_unanswered.copy()
    is_due[worker.compress(is_saved)] = True
    waiting = worker.compress(~is_saved)
    gather_s = min(GATHER_S + 2 * state.journal.save_s, MAX_GATHER_S)
    is_due[waiting.compress(workers.asked_at.take(waiting) > now - gather_s)] = False
    is_due &= workers.is_linked
    is_sent, sent = is_saved & is_due.take(worker), NO_MESSAGES
    is_sent[is_sent] = ~briefs.must_wait(state, rows.compress(is_sent), now)
    draws.owing.add(rows.compress(~is_sent))
    if len(due := where(is_due)):
        rows = rows.compress(is_sent)
        if state.has_shard_workers:  # a run's grants go in order
            rows = rows.take(np.lexsort((draws.rollout.take(rows), draws.run.take(rows))))
        sent = _answer(state, due, grouped(rows, draws.worker.take(rows)), now)
    return _with_retells(state, sent) if state.retells else sent


def _answer(state: State, due: Array, rows: Array, now: float) -> Messages:
    workers, heads = state.workers, np.zeros(len(due), ANSWER)
    sections = _orders(state, due, rows, now) if len(rows) else {}
    if state.drains.names and (flags := state.drains.among(due)).any():
        sections["refusal_bytes"] = DRAINED * int(flags.sum()), len(DRAINED) * flags
    heads["leader"], heads["session"] = state.leader_id, workers.session.take(due)
    heads["number"] = workers.answers.take(due)
    heads["beat_s"] = workers.beat_s[due] = resting.beats_s(state, due, now)
    workers.answers[due] += 1
    workers.is_unanswered[due] = False
    for name, (_, sizes) in sections.items():
        heads[name] = sizes // ORDER.itemsize if name == "orders" else sizes
    data = b"".join([heads.tobytes(), *(data for data, _ in sections.values())])
    sizes = np.stack([np.full(len(due), ANSWER.itemsize), *(sizes for _, sizes in sections.values())])
    firsts = sizes.cumsum().reshape(sizes.shape) - sizes
    return Messages(
        workers.link.take(due), sizes.sum(0), gather_text(data, firsts.T.ravel(), sizes.T.ravel())
    )


def _orders(state: State, due: Array, rows: Array, now: float) -> dict[str, Section]:
    """By their fields in ANSWER. A seat is freed, then granted, and then hurried."""
    draws, sections = state.draws, dict[str, Section]()
    kind = draws.owed.take(rows)
    is_grant = kind == Do.GRANT.value
    granted, others = rows.compress(is_grant), rows.compress(~is_grant)
    ordered = np.concatenate([others, granted, granted.compress(draws.is_hurried.take(granted))])
    whose, orders = due.searchsorted(draws.worker.take(ordered)), np.zeros(len(ordered), ORDER)
    orders["kind"], orders["seat"], draws.owed[rows] = draws.owed.take(ordered), draws.seat.take(ordered), 0
    if len(at := where(orders["kind"] == Do.RERANK.value)):
        orders["rollout"][at] = state.jobs.priority[draws.job[ordered[at]]] + 2**31
    state.drop(rows.compress(kind == Do.FORGET.value))
    if len(granted):
        grants = slice(len(others), len(rows))
        own, job = whose[grants], draws.job.take(granted)
        held = _seat(state, due, granted, own)
        orders["seat"][grants.start :] = draws.seat.take(ordered[grants.start :])
        orders["kind"][grants.stop :] = Do.HURRY
        if names := _describe(state, granted, job, orders[grants], now):
            sections["text_bytes"] = b"".join(names), totals(own, sizes_of(names), len(due))
        sections["briefs_bytes"] = _briefs(state, due, own, job, held)
    data = grouped(orders.view(f"V{ORDER.itemsize}"), whose).tobytes()
    return {"orders": (data, ORDER.itemsize * np.bincount(whose, minlength=len(due))), **sections}


def _seat(state: State, due: Array, rows: Array, own: Array) -> Array:
    """Each grant gets its worker's lowest free seat. Returns the draw that each seat of `due` had before."""
    seats, wanted = state.seats, np.bincount(own, minlength=len(due))
    while True:
        sizes = seats.size.take(due)
        held = seats.draw.take(seats.rows_of(due))
        free, firsts = where(held == 0), sizes.cumsum() - sizes
        first_free = free.searchsorted(firsts)
        lacking = wanted - (free.searchsorted(firsts + sizes) - first_free)
        if not len(short := where(lacking > 0)):
            break
        seats.resize(due[short], sizes[short] + lacking[short] + np.maximum(sizes[short] // 8, FIRST_SEATS))
    state.draws.seat[rows] = seat = free.take(first_free.take(own) + ranks(own)) - firsts.take(own)
    seats.draw[seats.first.take(due.take(own)) + seat] = rows
    return held


def _describe(state: State, rows: Array, job: Array, orders: Array, now: float) -> list[bytes]:
    """Fills in these grants. Returns their shards' names, or nothing if none has one."""
    draws, jobs, rollout = state.draws, state.jobs, state.draws.rollout.take(rows)
    orders["job"], orders["rollout"], orders["draw"] = jobs.token.take(job), rollout, draws.draw.take(rows)
    orders["timeout_s"] = state.groups.timeout_s.take(state.group_rows(rows))
    orders["urgency"] = draws.urgency.take(rows)
    if state.has_preempting_jobs:
        preempts = preemption.may_preempt(state, now).take(job) & (draws.phase.take(rows) == OPEN)
        orders["urgency"][preempts & state.workers.obeys_more.take(draws.worker.take(rows))] |= fleet.PREEMPTS
    if state.has_shard_workers:
        leads = state.workers.runs_shards.take(draws.worker.take(rows)) & ~draws.is_follower.take(rows)
        orders["urgency"][leads] |= fleet.LEADS
    if not state.names.capacity:
        return []
    shard, names = rollout // jobs.per_shard.take(job), np.full(len(rows), b"", object)
    named = where(shard < state.names.size.take(job))
    names[named] = state.names.name.take(state.names.first[job[named]] + shard[named])
    pieces: list[bytes] = names.tolist()
    orders["name_bytes"] = sizes_of(pieces)
    return pieces


def _briefs(state: State, due: Array, own: Array, job: Array, held: Array) -> Section:
    """Of each job that a worker is granted, and holds no seat of."""
    jobs, sizes = state.jobs, state.seats.size.take(due)
    width, kind = 2 * jobs.capacity, np.int32 if 2 * jobs.capacity * len(due) < 2**31 else np.int64
    keys: Array = np.empty(len(held) + len(job), kind)
    keys[: len(held)] = (np.arange(len(due)) * width).repeat(sizes) + 2 * state.draws.job.take(held)
    keys[len(held) :] = own * width + 2 * job + 1
    keys.sort()  # so a grant comes first only if no seat has its worker and job
    whose, twice = np.divmod(keys.compress(are_first(keys >> 1) & (keys & 1).astype(bool)), width)
    pieces = jobs.brief.take(twice >> 1).tolist()
    return b"".join(pieces), totals(whose, sizes_of(pieces), len(due))


def _with_retells(state: State, sent: Messages) -> Messages:
    retells, state.retells = state.retells, {}
    pieces = [
        fleet.ANSWER.struct.pack(state.leader_id, session, 0, MAX_BEAT_S, 0, 0, 0, len(why), True) + why
        for session, why in retells.values()
    ]
    links = np.concatenate([np.fromiter(retells, np.uint64, len(retells)), sent.links])
    return Messages(links, np.concatenate([sizes_of(pieces), sent.sizes]), b"".join([*pieces, sent.data]))
