"""Gives up workers that have fallen silent, and says why their draws were lost.

Silence is measured in the time for which this leader has *listened*. That stands still while the leader does,
and while it hears nobody at all, since it may then be cut off and has no one to give the reruns to.
"""

import math
from collections import deque

import numpy as np

from clippool.model.causes import SUSPICIONS, Cause
from clippool.scheduler import ending
from clippool.scheduler.columns import Array, are_first, totals, where
from clippool.scheduler.interface import GATE_SHIFT
from clippool.scheduler.runs import shard_keys
from clippool.scheduler.state import State
from clippool.scheduler.tables import CLAIMED, LISTED, NO_SESSION, OPEN
from clippool.scheduler.waves import RECENT_S, Death, Proven, Zones, in_waves
from clippool.wire.fleet import Do, Happened
from clippool.wire.work import MAX_BEAT_S

LEASE_S = 5.0
NOTICE_LEASE_S = 2.5 * MAX_BEAT_S  # for a worker that has said that it will soon go
SILENT_S = 3.0  # a worker that has been silent for so long counts toward a wave
GATE_LEASE_S = 8.0  # for the workers of a silent gate, who may be calling another
RESTART_LEASE_S = 30.0  # for draws whose ages are forgotten, since all their replicas have restarted
AGE_SHARE, MAX_LEASE_S = 0.1, 120.0  # a worker is awaited for this share of the time that its draws have run
STALL_S = 0.25  # a longer gap between turns shows that this process stood still
DEAF_S = 1.5 * MAX_BEAT_S
FATES = None, "died", "preempted", "early", "ragged", "host"
DIED, PREEMPTED, EARLY, RAGGED, HOST = range(1, len(FATES))
MAX_LOSSES = 30_000  # of a turn, unless one worker has more
_SUSPECT = np.array([SUSPICIONS.index(one) if one in SUSPICIONS else 0 for one in FATES])
_UNHEARD = b"the worker was not heard from for %.0f s" % LEASE_S
_UNTOLD = b"it failed, and its worker was lost before it had said why"
_OWN_FAULTS = Cause.ERROR, Cause.CRASHED, Cause.TIMEOUT


class Silence:
    def __init__(self, state: State, now: float) -> None:
        self._state, self._at, self._began_at = state, now, now
        self._proven = Proven()
        self._deaths = deque[tuple[Death, float]]()  # each with the time at which its worker joined

    def listen(self, now: float) -> None:
        state = self._state
        state.listened_s += min(max(min(now, state.heard_at + DEAF_S) - self._at, 0), STALL_S)
        self._at = now

    def review(self, now: float) -> None:
        state, workers = self._state, self._state.workers
        self._proven.note(shards=int(state.ended_shards))
        self._proven.review(int(np.count_nonzero(workers.busy)), now)
        state.ended_shards %= 1
        # While the workers of an earlier leader keep coming, more may be on their way.
        since_s = np.maximum(workers.listened_s, state.returned_s * (workers.session == NO_SESSION))
        silent_s = (state.listened_s - since_s - state.lag_s) * (workers.key != 0)
        if len(late := where(silent_s > np.where(workers.has_notice, NOTICE_LEASE_S, LEASE_S))):
            silent = where((silent_s > SILENT_S) & (workers.fate == 0) & ~workers.has_notice)
            self._expire(late, silent_s, self._leases_s(silent), silent, now)

    def next_review_at(self, rows: Array, now: float) -> float:
        """When a job that has only these draws left may next see all of their workers given up."""
        state, workers, worker = self._state, self._state.workers, self._state.draws.worker[rows]
        has_notice = workers.has_notice[worker]
        silent_s = state.listened_s - workers.listened_s[worker] - state.lag_s
        if not len(at := where((silent_s > SILENT_S) | has_notice)):
            return math.inf
        job, waits_s = state.draws.job[rows[at]], np.zeros(state.jobs.capacity)
        np.maximum.at(waits_s, job, (np.where(has_notice, NOTICE_LEASE_S, LEASE_S) - silent_s)[at])
        # Each may have a reserve running.
        is_due = (2 * np.bincount(job, minlength=len(waits_s)) >= state.jobs.left) & (waits_s > 0)
        return now + float(waits_s[is_due].min(initial=math.inf))

    def _leases_s(self, silent: Array) -> Array:
        """By worker. If all of a gate's workers are silent, it may be the gate that has gone."""
        workers = self._state.workers
        _, gate = np.unique(workers.link >> np.uint64(GATE_SHIFT), return_inverse=True)
        is_heard = workers.is_linked & (workers.listened_s > self._state.listened_s - SILENT_S)
        is_lost = (np.bincount(gate[silent], minlength=len(gate)) > 1) & (
            totals(gate, is_heard, len(gate)) == 0
        )
        return np.where(is_lost[gate], GATE_LEASE_S, np.where(workers.has_notice, NOTICE_LEASE_S, LEASE_S))

    def _expire(self, late: Array, silent_s: Array, leases_s: Array, silent: Array, now: float) -> None:
        state, draws, workers = self._state, self._state.draws, self._state.workers
        is_late = np.zeros(workers.capacity, bool)
        is_late[late] = True
        rows = where(is_late[draws.worker])
        worker, ages_s = draws.worker[rows], draws.age[rows]
        left_s = np.maximum(RESTART_LEASE_S - state.jobs.watched_s[draws.job[rows]], 0)
        waits_s = np.where(np.isnan(ages_s), left_s, np.minimum(AGE_SHARE * ages_s, MAX_LEASE_S))
        counts = np.maximum(totals(worker, ages_s != 0, workers.capacity), 1)
        is_late &= silent_s > np.maximum(np.bincount(worker, waits_s, workers.capacity) / counts, leases_s)
        is_late |= workers.fate > 0
        late = where(is_late)
        if len(dead := late[workers.fate[late] == 0]):
            self._judge(dead, silent)
            if hosts := {one.zone for one in workers.info[dead[workers.fate[dead] == HOST]] if one}:
                # One draw of a host is blamed, so its other workers are given up at the same time.
                zones = [getattr(one, "zone", None) for one in workers.info[silent]]
                mates = silent[
                    np.array([zone in hosts for zone in zones], bool) & (workers.fate[silent] == 0)
                ]
                self._judge(mates, silent[workers.fate[silent] == 0])
                is_late[mates] = True
                rows = where(is_late[draws.worker])
                worker = draws.worker[rows]
        rows = rows[is_late[worker] & (draws.phase[rows] != CLAIMED)]
        if len(rows) > MAX_LOSSES:
            rows = rows[draws.worker[rows] <= np.sort(draws.worker[rows])[MAX_LOSSES]]
        _dismiss(state, rows, now)

    def _judge(self, dead: Array, silent: Array) -> None:
        """A worker was preempted if it gave notice, or went in a wave. If not, a draw may have killed it."""
        state, workers = self._state, self._state.workers
        for worker in dead.tolist():
            state.hang_up(worker)
        workers.has_told_all[dead], workers.fate[dead] = False, PREEMPTED
        if not len(dead := dead[~workers.has_notice[dead]]):
            return
        deaths = {worker: self._death(worker) for worker in {*silent.tolist(), *dead.tolist()}}
        since = min(one.heard_at for one in deaths.values()) - RECENT_S
        while self._deaths and self._deaths[0][0].heard_at < since:
            self._deaths.popleft()
        known = sorted([*deaths.values(), *(death for death, _ in self._deaths)])
        waves = in_waves(known, self._proven.since, self._zones()) if len(known) > 1 else {}
        for worker in dead.tolist():
            workers.fate[worker] = fate = FATES.index(waves.get(deaths[worker].heard_at, "died"))
            self._deaths.append((deaths[worker], workers.joined_at.item(worker)))
            self._proven.note(lone_deaths=fate in (DIED, RAGGED, HOST) and not deaths[worker].was_idle)

    def _death(self, worker: int) -> Death:
        """It is dated by when its last frame was sent. One that was never heard went with the last leader."""
        workers, unique_s = self._state.workers, 1e-7 * worker
        if math.isinf(clock_s := workers.clock_s.item(worker)):
            return Death.after(self._began_at + unique_s, 0)
        at, zone = clock_s + workers.offset_s.item(worker) + unique_s, workers.info[worker].zone
        return Death.after(at, workers.beat_s.item(worker) / 2, zone, not workers.busy[worker])

    def _zones(self) -> Zones:
        """A fleet on one host has only its processes to lose, so those count as its machines."""
        workers = self._state.workers
        known = where(workers.kind)
        infos = workers.info[known].tolist()
        hosts = {info.zone for info in infos if info.zone_is_host}
        living = known[workers.fate[known] <= PREEMPTED]
        zones = [info.zone for info in workers.info[living].tolist()]
        lives = list(
            zip(workers.joined_at[living].tolist(), workers.heard_at[living].tolist(), zones, strict=True)
        )
        return Zones(
            hosts if len(hosts) > 1 else set(),
            {info.zone for info in infos if info.zone_is_host is False} - hosts,
            [*lives, *((joined_at, one.heard_at, one.zone) for one, joined_at in self._deaths)],
        )


def _dismiss(state: State, rows: Array, now: float) -> None:
    """The draws of workers that are given up."""
    draws, rows = state.draws, _without_known_failures(state, rows)
    is_open, is_unsent = np.isin(draws.phase[rows], (OPEN, LISTED)), draws.owed[rows] == Do.GRANT.value
    state.drop(rows[~is_open])
    state.unseat(rows[is_open])
    ending.deny(state, rows[is_open & is_unsent], now)
    if not len(rows := rows[is_open & ~is_unsent]):
        return
    fate, is_forgotten = state.workers.fate[draws.worker[rows]], np.isnan(draws.age[rows])
    # If their job had no score yet, a wave left it no quick outcomes to lean to.
    is_unscored = ~state.jobs.was_begun & (state.jobs.scored_at == -math.inf)
    draws.age[rows[is_forgotten & (fate != DIED) & is_unscored[draws.job[rows]]]] = 0
    is_known = ~np.isnan(draws.age[rows])
    is_blamed = _are_blamed(state, rows, fate) & is_known
    has_crashed = is_blamed & (fate == DIED)
    draws.text[rows[has_crashed]] = _UNHEARD
    draws.deaths[rows] += np.isin(fate, (DIED, RAGGED, HOST)) & ((draws.age[rows] > 0) | is_blamed)
    cause = np.select([~is_known, has_crashed], [Cause.UNACCOUNTED, Cause.CRASHED], Cause.PREEMPTED)
    ending.lose(
        state, rows, cause, now, cut_short=is_known & (fate == DIED), suspect=_SUSPECT[fate] * is_blamed
    )


def _without_known_failures(state: State, rows: Array) -> Array:
    """A failure that was kept back stands, and is settled next turn. To rerun it would favour passes."""
    draws = state.draws
    has_failed = (draws.phase[rows] == OPEN) & (draws.told[rows] == Happened.STARTED.value)
    has_failed &= np.isin(draws.cause[rows], _OWN_FAULTS) & ~state.workers.has_notice[draws.worker[rows]]
    failed = rows[has_failed]
    draws.told[failed], draws.text[failed] = Happened.FAILED, _UNTOLD
    state.vacate(failed)
    draws.ended.add(failed)
    return rows[~has_failed]


def _are_blamed(state: State, rows: Array, fate: Array) -> Array:
    """One draw of each job on each machine may have killed it, and keeps the full allowance.

    That is as wide for any draw, so it goes to the youngest that began, whose age would have said least. But
    it would add nothing to a rollout that may have it already.
    """
    draws, machine, hosts = state.draws, state.draws.worker[rows], dict[str, int]()
    for worker in set(machine[fate == HOST].tolist()):
        machine[machine == worker] = hosts.setdefault(getattr(state.workers.info[worker], "zone", ""), worker)
    keys, ages_s = machine << 32 | draws.job[rows], draws.age[rows]
    may_have_it = (draws.deaths[rows] > 0) | (draws.failures[rows] > 0)
    order = np.lexsort((ages_s, may_have_it, ~(ages_s > 0), keys))
    is_blamed = np.zeros(len(rows), bool)
    is_blamed[order] = are_first(keys[order])
    is_blamed &= fate != PREEMPTED
    if state.has_shard_workers:  # a list is one draw, though it has a row for each rollout
        at = where(state.workers.runs_shards[worker := draws.worker[rows]] & (ages_s > 0))
        calls = np.stack([worker, shard_keys(state, draws.job[rows], draws.rollout[rows])], axis=1)[at]
        call = np.unique(calls, axis=0, return_inverse=True)[1].ravel()
        is_blamed[at] = np.isin(call, call[is_blamed[at]])
    return is_blamed
