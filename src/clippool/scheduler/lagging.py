"""Gives an idle slot the rest of a lagging generator's shard, if a replay would reach its end sooner.

It moves only rollouts that are not granted yet, so it chooses between no outcomes. One long draw looks like a
slow worker, but only early in its run, when the replay is short.
"""

import numpy as np

from clippool.scheduler import placing
from clippool.scheduler import runs as shard_runs
from clippool.scheduler.columns import ranks, where
from clippool.scheduler.dealing import are_sound
from clippool.scheduler.lengths import Running, start_of
from clippool.scheduler.state import State
from clippool.scheduler.tables import BINS

GAIN = 2.0  # times sooner
MIN_GAIN_S, MIN_DRAWS = 2.0, 16  # the second are finished ones, by which a fresh call is timed
SHUNNED_S = 1.0


def review(state: State, running: Running, now: float) -> None:
    draws, jobs, runs, workers = state.draws, state.jobs, state.runs, state.workers
    run, idle = draws.run.take(running.rows), (workers.slots - workers.busy).clip(0) * are_sound(state)
    idle = placing.count_holding(state, idle) * (jobs.may_hedge & (jobs.undealt == jobs.kept_back))
    at = where((state.reserved.size.take(run) > 0) & (idle.take(runs.job.take(run)) > 0))
    if not len(at := at.take(np.unique(run.take(at), return_index=True)[1])):
        return
    own, job, finished = run.take(at), runs.job.take(run.take(at)), state.groups.finished[running.group[at]]
    usual_s = finished @ start_of(np.arange(BINS) + 0.5) / np.maximum(finished.sum(1), 1)
    own_s = (runs.spent_s.take(own) + running.age_s.take(at)) / (runs.scores.take(own) + 1)
    rest_s, anew_s = own_s * state.reserved.size.take(own), usual_s * jobs.per_shard.take(job)
    is_lagging = (rest_s > GAIN * anew_s + MIN_GAIN_S) & (finished.sum(1) >= MIN_DRAWS)
    at = where(is_lagging)[np.lexsort((-rest_s[is_lagging], job[is_lagging]))]
    if len(own := own[at[ranks(job[at]) < idle[job[at]]]]):
        heads = shard_runs.give_away(state, own)
        draws.loser[heads], draws.shuns_until[heads] = runs.worker.take(own), now + SHUNNED_S
