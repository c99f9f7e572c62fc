"""What a scheduler tells people: its workers, and what a job waits for."""

from operator import attrgetter

import numpy as np

from clippool.coding.placement import spread
from clippool.model.fleet import Standing, WorkerStatus
from clippool.model.scopes import team_in
from clippool.scheduler import backups, copies, limits, placing, slow, versions
from clippool.scheduler.checks import are_suspects
from clippool.scheduler.columns import Array, where
from clippool.scheduler.dealing import are_present
from clippool.scheduler.judge import Judge
from clippool.scheduler.lengths import Running
from clippool.scheduler.silence import LEASE_S
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE
from clippool.wire.parity import MAX_PEERS, Asker
from clippool.wire.work import Mailbox

NEW_SHARDS = 50
TIMED_DRAWS = 8  # before a worker's speed is given


def _are_live(state: State, now: float) -> Array:
    workers = state.workers
    is_heard = np.maximum(workers.heard_at, workers.rests_until) > now - LEASE_S - state.lag_s
    flags: Array = is_heard & ~workers.has_left & (workers.fate == 0)
    return flags


def statuses(state: State, judge: Judge, now: float) -> list[WorkerStatus]:
    """Of the latest run of each live worker."""
    workers, found = state.workers, dict[tuple[str, str | None], WorkerStatus]()
    own = where(_are_live(state, now))
    speeds = np.full(len(own), np.nan)
    if (is_timed := (workers.finished[own] >= TIMED_DRAWS) & (workers.expected[own, 0] > 0)).any():
        slownesses = slow.slownesses(*slow.counts_of(state, own[is_timed], Running.of(state)))
        speeds[is_timed] = np.median(slownesses) / slownesses
    speeds = np.where(workers.slowness[own] > 1, 1 / workers.slowness[own], speeds)
    order, (shards, failures) = workers.heard_at[own].argsort(), judge.totals()
    suspects = {(name, team_in(scope)) for name, scope in state.accounts.subject[are_suspects(state)]}
    for worker, speed in zip(own[order].tolist(), speeds[order].tolist(), strict=True):
        info, verdicts = workers.info[worker], state.eligibility.verdicts
        verdict = verdicts.get((info.name, None)) or verdicts.get((info.name, info.team))
        account, probation = (
            workers.account[worker],
            verdict and judge.probations.get((info.name, verdict.team)),
        )
        standing = _standing(state, worker, (info.name, info.team) in suspects, shards[account])
        if verdict:
            standing = "probation" if probation and probation.is_under_way else verdict.kind
        found[info.name, info.team] = WorkerStatus(
            name=info.name,
            task=info.task,
            standing=standing,
            live=True,
            slots=info.slots,
            zone=info.zone,
            task_version=info.task_version,
            code=info.code,
            shards=int(shards[account] + 1e-6),
            failures=int(failures[account]),
            speed=round(speed, 3) if speed == speed else None,
            reason=verdict.reason if verdict else None,
            team=info.team,
        )
    return list(found.values())


def _standing(state: State, worker: int, is_suspect: bool, shards: float) -> Standing:
    workers = state.workers
    if workers.slowness[worker] > 1:
        return "slow"
    if is_suspect:
        return "suspect"
    if workers.allowance[worker] < np.inf and workers.was_hasty[worker]:
        return "hasty"
    return (
        "failing"
        if workers.is_failing[worker] or worker in state.strikes.unfit
        else "new"
        if shards < NEW_SHARDS
        else "good"
    )


def _are_able(state: State, job: int, now: float) -> Array:
    flags: Array = (
        _are_live(state, now) & state.eligibility.matrix[state.workers.kind, state.jobs.audience[job]]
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
    are_live = _are_live(state, now)
    if awaited := versions.awaited(state, job, are_live) or placing.awaited(state, job, are_live):
        return awaited
    if jobs.is_out[job]:
        return "a rollout that succeeds: the latest ones have all failed, so it runs only trials"
    return limits.awaited(state, job, now) or backups.awaited(state, job, now)
