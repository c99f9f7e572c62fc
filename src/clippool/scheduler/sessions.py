"""Begins workers' sessions, and places each frame in one. `wire.fleet` has the rules."""

import math
from collections.abc import Mapping
from itertools import chain

import numpy as np

from clippool.model.draws import Runner
from clippool.model.index import rows_for
from clippool.model.spec import JOB_ID, key_of
from clippool.scheduler import loads
from clippool.scheduler.columns import Array, distinct, grouped, ranks, sizes_of, where
from clippool.scheduler.frames import Frames
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, CLAIMED, LISTED, NO_SEAT, OPEN, UNREAD
from clippool.wire import fleet
from clippool.wire.fleet import MAX_SEATS, Hello

HELD = np.dtype(fleet.HELD.fields)
MALFORMED = b"the cluster could not read this worker's last frame"
MAX_IDS = 8  # that are tried for one token


def greet(state: State, links: Array, frames: Frames, hellos: Mapping[int, Hello], now: float) -> None:
    """Begin the session of each sound `Hello`. Of one worker's, only the latest counts."""
    workers, heads, greeted = state.workers, frames.heads, dict[int, Hello]()
    places = np.array(sorted(hellos, reverse=True))
    frames.is_valid[places] &= _are_sound([hellos[at] for at in places.tolist()])
    is_ours = frames.is_valid & (heads["leader"] == state.leader_id) & (heads["number"] == 0)
    places = places[is_ours[places]]
    for at in places.tolist():
        info, link, session = hellos[at].worker, links.item(at), heads["session"].item(at)
        version = info.task_version or info.code or ""
        runner = Runner(
            info.name, info.team or "", info.token, info.run_id or "", version, None, info.form != "rollout"
        )
        worker = state.worker_row(runner.key, runner, now)
        if session <= workers.session.item(worker) or state.link_rows.get(link) in greeted:
            continue
        state.hang_up(worker)
        state.hang_up(state.link_rows.get(link, 0))
        if workers.info[worker] is None and (workers.busy[worker] or hellos[at].held):
            state.returned_s = state.listened_s
        workers.link[worker], workers.session[worker], workers.info[worker] = link, session, info
        workers.is_linked[worker], state.link_rows[link], greeted[worker] = True, worker, hellos[at]
        workers.zone[worker] = key_of(info.zone)
        workers.rest_s[worker] = min(rest_s, fleet.MAX_REST_S) if (rest_s := hellos[at].rest_s) > 0 else 0
        workers.is_stepwise[worker] = info.form == "generator"
        workers.account[worker] = state.accounts.row((info.name, info.team))
        state.accounts.used_at[workers.account[worker]] = now
        state.eligibility.add_worker(worker)
        loads.greet(state, worker, hellos[at], now)
    if greeted:
        rows = np.fromiter(greeted, np.intp, len(greeted))
        workers.frames[rows] = workers.answers[rows] = workers.fate[rows] = 0
        workers.has_told_all[rows], workers.has_left[rows], workers.clock_s[rows] = True, False, -math.inf
        _forget_seats(state, rows)
        _claim(state, rows, list(greeted.values()), now)
        state.must_match = True


def _held(hellos: list[Hello]) -> tuple[Array, Array]:
    """All their seats, and the place of each one's `Hello`."""
    pieces = [b"" if len(one.held) % HELD.itemsize else one.held for one in hellos]
    return np.frombuffer(b"".join(pieces), HELD), np.arange(len(pieces)).repeat(
        sizes_of(pieces) // HELD.itemsize
    )


def _are_sound(hellos: list[Hello]) -> Array:
    are_sound = np.array([len(one.held) % HELD.itemsize == 0 for one in hellos])
    held, whose = _held(hellos)
    keys = np.sort(whose << 32 | held["seat"])
    are_sound[whose[held["job"] == 0]] = False
    are_sound[keys[1:][keys[1:] == keys[:-1]] >> 32] = are_sound[whose[held["seat"] >= MAX_SEATS]] = False
    return are_sound


def _forget_seats(state: State, greeted: Array) -> None:
    """Their open draws wait to be claimed again, and the `Hello` tells of all the rest."""
    draws = state.draws
    unsent = state.unsent()
    rows = np.concatenate([state.seated(greeted), unsent[np.isin(draws.worker[unsent], greeted)]])
    is_open = draws.phase[rows] == OPEN
    state.drop(rows[~is_open])
    rows = rows[is_open]
    draws.phase[rows], draws.seat[rows] = LISTED, NO_SEAT
    draws.told[rows] = draws.owed[rows] = draws.uri_bytes[rows] = 0
    draws.text[rows] = b""
    state.seats.size[greeted] = 0


def _claim(state: State, greeted: Array, hellos: list[Hello], now: float) -> None:
    draws, (held, whose) = state.draws, _held(hellos)
    jobs = state.jobs_of(held["job"])
    if len(doubtful := where(state.jobs.stage[jobs] != ACTIVE)):
        tokens = set(distinct(held["job"][doubtful]).tolist())
        for token in tokens:
            state.job_row(token)
        named = chain.from_iterable(hellos[at].jobs.items() for at in distinct(whose[doubtful]).tolist())
        for token, job_id in dict.fromkeys(named):
            if token in tokens:
                _ask_about(state, token, job_id)
        jobs = state.jobs_of(held["job"])
    sizes, seats, workers = np.zeros(len(greeted), np.intp), held["seat"].astype(np.intp), greeted[whose]
    np.maximum.at(sizes, whose, seats + 1)
    state.seats.resize(greeted, sizes)
    rows = state.seats.draw[state.seats.first[workers] + seats] = draws.add(len(held))
    draws.phase[rows], draws.job[rows], draws.seat[rows], draws.at[rows] = CLAIMED, jobs, seats, now
    for name in "rollout", "draw", "session":
        getattr(draws, name)[rows] = held[name]
    state.occupy(rows, workers)
    for worker, hello in zip(greeted.tolist(), hellos, strict=True):
        if hello.waits:
            _note_waits(state, worker, hello, now)


def _note_waits(state: State, worker: int, hello: Hello, now: float) -> None:
    """So that a hang between two rollouts is timed from its start, however many leaders follow each other."""
    draws, seats = state.draws, state.seats
    for seat, (waited_s, longest_s) in hello.waits.items():
        is_sound = 0 <= seat < seats.size[worker] and 0 <= waited_s < math.inf and 0 <= longest_s < math.inf
        if is_sound and (row := seats.draw[seats.first[worker] + seat]):
            draws.at[row], draws.is_next[row] = now - waited_s, True
            state.jobs.wait_s[draws.job[row]] = max(state.jobs.wait_s[draws.job[row]], longest_s)


def _ask_about(state: State, token: int, job_id: str) -> None:
    """A worker may give a false id, so only the store's word on each id that was given ends the question."""
    if job_id not in (ids := state.unread.get(token, [])) and len(ids) < MAX_IDS and JOB_ID.fullmatch(job_id):
        state.unread[token], state.jobs.stage[state.job_rows[token]] = [*ids, job_id], UNREAD


def place(state: State, links: Array, frames: Frames) -> tuple[Array, Array]:
    """Returns each frame's worker, or 0 if it cannot be placed, and the placed frames by worker."""
    workers, heads = state.workers, frames.heads
    worker = rows_for(state.link_rows, links)
    worker *= heads["session"] >= workers.session[worker]  # an earlier session's frame ends nothing
    order = where(worker)
    order = grouped(order, worker[order])
    own, clocks = worker[order], heads["clock_s"][order]
    rank = ranks(own)
    is_next = (
        frames.is_valid & (heads["leader"] == state.leader_id) & (heads["session"] == workers.session[worker])
    )
    is_next = is_next[order] & (heads["number"][order] == workers.frames[own] + rank)
    is_next &= clocks >= np.where(rank, clocks[np.arange(len(order)) - 1], workers.clock_s[own])
    if not is_next.all():  # the next session tells of it all again
        for one in set(own[~is_next].tolist()):
            state.hang_up(one)
        worker *= workers.is_linked[worker]
        order = order[worker[order] > 0]
    for at in where(worker == 0).tolist():
        state.retells[links.item(at)] = heads["session"].item(at), b"" if frames.is_valid[at] else MALFORMED
    return worker, order
