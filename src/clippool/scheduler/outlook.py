"""How long a job will wait for slots, and which of its draws are running. `shares` has the rules of dealing.

A wait goes by the job's own team's queue, and the pace at which that is dealt. Other teams show only in the
pace.
"""

import numpy as np

from clippool.model.backlog import Backlog
from clippool.model.views import RunningRollout
from clippool.scheduler import pace
from clippool.scheduler.columns import where
from clippool.scheduler.shares import SMALLER
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, OPEN
from clippool.wire.fleet import Happened

TIMED_DRAWS = 2  # that must have ended lately, before a pace is given


def backlog(state: State, job: int, now: float) -> Backlog | None:
    jobs = state.jobs
    if jobs.stage[job] != ACTIVE:
        return None
    undealt = np.maximum(jobs.left - jobs.busy, 0)
    are_teams = (jobs.stage == ACTIVE) & (jobs.owner == jobs.owner[job])
    are_rivals = are_teams & (jobs.busy < jobs.max_running) & ~jobs.is_out
    are_older = (
        are_rivals & (jobs.priority == jobs.priority[job]) & (jobs.accepted_ms < jobs.accepted_ms[job])
    )
    are_larger = are_older & (jobs.size >= SMALLER * jobs.size[job])
    are_before = (are_older & ~are_larger) | (are_rivals & (jobs.priority > jobs.priority[job]))
    ahead = int(undealt @ are_before + min(undealt @ are_larger, undealt[job])) if undealt[job] else 0

    draws, mean_s = state.draws, pace.mean_s(state)
    started = np.bincount(draws.job, (draws.told == Happened.STARTED.value) & draws.is_busy, jobs.capacity)
    slots = min(started @ are_teams, np.inf if ahead else jobs.max_running[job])
    is_timed = state.ends >= TIMED_DRAWS and mean_s > 0
    return Backlog(
        int(undealt[job]),
        int(jobs.busy[job]),
        ahead,
        float(slots / mean_s) if is_timed else 0,
        float(mean_s) if is_timed else 0,
        float(now - jobs.scored_at[job]) if jobs.scored_at[job] > -np.inf else 0,
    )


def running(state: State, job: int, shard: int) -> list[RunningRollout]:
    draws, per_shard = state.draws, state.jobs.per_shard.item(job)
    rows = where((draws.job == job) & (draws.phase == OPEN) & (draws.told == Happened.STARTED.value))
    rows = rows[draws.rollout[rows] // per_shard == shard]
    return [
        RunningRollout(
            draws.rollout.item(row) % per_shard,
            state.workers.info[draws.worker[row]].name,
            draws.draw.item(row),
            round(draws.age.item(row), 3),
        )
        for row in rows[draws.rollout[rows].argsort(kind="stable")].tolist()
    ]
