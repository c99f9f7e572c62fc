"""A `seeded` job's team promises that a rollout gives the same scores in every draw.

So a stand-in's score *waives* its rollout's lost draws, and copies may race. The promise holds until two
draws of one rollout differ. A race stops its loser, and would never show that. So a few finished rollouts are
run again as *checks*, and no race is decided until enough have agreed. `model.draws` has the rows.
"""

import logging

import numpy as np

from clippool.model.changes import Loaded
from clippool.model.draws import IS_SHORT, WAIVES, WITHDRAWN, DrawRows, Stage, are_withdrawals
from clippool.scheduler import scores
from clippool.scheduler.columns import Array, distinct, sizes_of
from clippool.scheduler.state import State

MAX_CHECKS, CHECKED_SHARE = 16, 0.125  # of its rollouts. Up to as many again are spare
WITHDRAWAL_GAP = 1_000  # between a waiver's number and its withdrawal's, which no other draw gets to

logger = logging.getLogger(__name__)


def describe(state: State, job: int, loaded: Loaded) -> None:
    jobs, spec, table = state.jobs, loaded.spec, loaded.draws.array
    is_seeded = spec.seeded and not are_withdrawals(table).any()
    if is_seeded and spec.top_ups:  # it has new seeds, so it does not repeat an earlier job's lost draws
        lost = table["rollout"][(table["epoch"] == 0) & (table["stage"] == Stage.LOST.value)]
        is_seeded = bool(np.isin(lost, table["rollout"][table["stage"] == Stage.SCORED.value]).all())
    checks = min(MAX_CHECKS, int(CHECKED_SHARE * jobs.size[job])) * (is_seeded and jobs.may_hedge[job])
    jobs.is_seeded[job], jobs.unconfirmed[job] = is_seeded, checks
    jobs.unplanned[job] = checks + min(jobs.per_shard[job], checks)
    if is_seeded:
        waivers = table[
            (table["stage"] == Stage.SCORED.value) & (table["suspect"] | IS_SHORT == WAIVES | IS_SHORT)
        ]
        state.waivers.add(_keys(np.full(len(waivers), job), waivers))


def _keys(job: Array, rows: DrawRows) -> Array:
    return job << 42 | rows["rollout"].astype(np.intp) << 20 | rows["draw"]


def waive(state: State, job: Array, written: DrawRows) -> None:
    """These rows are of draws that have just scored."""
    are_waivers = state.jobs.is_seeded.take(job) & (written["draw"] > 0)
    written["suspect"][are_waivers] += WAIVES
    state.waivers.add(_keys(job[are_waivers], written[are_waivers]))


def compare(state: State, rows: Array, packed: Array) -> None:
    """These draws have just given these scores. No two are of one family."""
    draws, families, jobs = state.draws, state.families, state.jobs
    earlier = families.scores[draws.family[rows]]
    is_pair = jobs.is_seeded[draws.job[rows]] & (sizes_of(earlier.tolist()) > 0)
    if len(rows := rows[is_pair]):
        one, other = (scores.values_of(each[is_pair].tolist()) for each in (earlier, packed))
        np.subtract.at(jobs.unconfirmed, job := draws.job[rows], 1)
        differing = rows.repeat(jobs.metrics[job])[~np.isclose(one, other, 1e-6, 0, equal_nan=True)]
        for row in differing[np.unique(draws.job[differing], True)[1]].tolist():
            _withdraw(state, row)


def _withdraw(state: State, row: int) -> None:
    """In the name of this draw's worker. Its own rollout gets a withdrawal too, so that there is one."""
    draws, jobs, job, rollout = (
        state.draws,
        state.jobs,
        state.draws.job.item(row),
        state.draws.rollout.item(row),
    )
    jobs.is_seeded[job] = jobs.unplanned[job] = 0
    keys = distinct(np.append(state.take_waivers(job), job << 42 | rollout << 20 | draws.draw.item(row)))
    rows = draws.add(len(keys))
    draws.job[rows], draws.worker[rows], draws.generation[rows] = job, draws.worker[row], jobs.generation[job]
    draws.rollout[rows], draws.draw[rows] = keys >> 20 & 2**22 - 1, (keys & 2**20 - 1) + WITHDRAWAL_GAP
    state.journal.write(rows, Stage.DENIED)["cause"] = WITHDRAWN
    draws.free(rows)
    shard = rollout // jobs.per_shard[job]
    logger.warning("job %s is no longer taken as seeded: two runs of shard %d differ", jobs.id[job], shard)
