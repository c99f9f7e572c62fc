"""What a scheduler tells people: what a job waits for, and which workers may run it."""

from operator import attrgetter

import numpy as np

from clippool.coding.placement import spread
from clippool.scheduler import backups, census, copies, halves, limits, placing, versions
from clippool.scheduler.columns import Array, where
from clippool.scheduler.dealing import are_present
from clippool.scheduler.silence import LEASE_S
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE
from clippool.wire.parity import MAX_PEERS, Asker
from clippool.wire.work import Mailbox


def are_live(state: State, now: float) -> Array:
    workers = state.workers
    is_heard = np.maximum(workers.heard_at, workers.rests_until) > now - LEASE_S - state.lag_s
    flags: Array = is_heard & ~workers.has_left & (workers.fate == 0)
    return flags


def _are_able(state: State, job: int, now: float) -> Array:
    flags: Array = (
        are_live(state, now) & state.eligibility.matrix[state.workers.kind, state.jobs.audience[job]]
    )
    return flags


def peers_of(state: State, asker: Asker) -> list[Mailbox]:
    """For its parity pieces: workers that are heard directly, from each other zone in turn, then its own."""
    own = where(are_present(state) & ~copies.are_missing(state))
    infos = state.workers.info[state.random.permutation(own)[: 4 * MAX_PEERS]].tolist()
    infos = [one for one in infos if one.mailbox and one.name != asker.name]
    infos.sort(key=lambda one: one.zone == asker.zone)
    return [one.mailbox for one in spread(infos, attrgetter("zone"), MAX_PEERS)]


def live_workers(state: State, job: int, now: float) -> int | None:
    return int(np.count_nonzero(_are_able(state, job, now))) if state.jobs.stage[job] == ACTIVE else None


def slow_workers(state: State, job: int, now: float) -> list[str]:
    own = where(_are_able(state, job, now) & (state.workers.slowness > 1))
    return sorted({info.name for info in state.workers.info[own]})


def waiting_for(state: State, job: int, now: float) -> str | None:
    jobs = state.jobs
    if jobs.stage[job] == ACTIVE and jobs.is_held[job]:
        return "a cross-check of its workers, since some may score wrongly: see `clippool workers`"
    if jobs.stage[job] != ACTIVE or not jobs.left[job]:
        return None
    live = are_live(state, now)
    if awaited := versions.awaited(state, job, live) or placing.awaited(state, job, live):
        return awaited
    if jobs.is_out[job]:
        return "a rollout that succeeds: the latest ones have all failed, so it runs only trials"
    if halves.awaits_another(state, job) and not census.have_started(state)[state.draws.job == job].any():
        return "a second worker, since one has run half of it and another must check that"
    return limits.awaited(state, job, now) or backups.awaited(state, job, now)
