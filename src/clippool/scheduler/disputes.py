"""Makes suspects of the two workers of a job whose halves disagree, so that `checks` brings a third.

`evidence` needs three workers in a job, and one with an affinity often has two. So each such job is a bet on
the gap between their means, for both of them. Those bets add up over jobs. They can raise an account only to
a little past suspicion, since two workers cannot show which of them is wrong.
"""

import math

import numpy as np

from clippool.model.scopes import may_testify
from clippool.scheduler import ranks
from clippool.scheduler.columns import Array, where
from clippool.scheduler.state import State

SHARD_DRAWS, ENOUGH_DRAWS = 4, 256  # a shard's draws are alike, so few are read once the job has enough
SHIFT, MIN_STAKE, MAX_STAKE = 0.5, 1.5, 4.0  # in deviations of a score, and then of the gap


def _per_shard(state: State, job: Array | int) -> Array:
    per_shard = state.jobs.per_shard[job]
    counts: Array = np.minimum(-(-ENOUGH_DRAWS * per_shard // state.jobs.size[job]), per_shard)
    return np.minimum(counts, SHARD_DRAWS)


def note(state: State, rows: Array, values: Array) -> None:
    """These draws have these scores, on every metric."""
    draws, jobs, job = state.draws, state.jobs, state.draws.job.take(rows)
    metrics = jobs.metrics.take(job)
    score = values.take(metrics.cumsum() - metrics + jobs.headline.take(job))
    is_read = (jobs.affinity.take(job) > 0) & (draws.draw.take(rows) == 0) & ~np.isnan(score)
    at = where(is_read & (draws.rollout.take(rows) % jobs.per_shard.take(job) < _per_shard(state, job)))
    job, score, account = (
        job.take(at),
        score.take(at),
        state.workers.account.take(draws.worker.take(rows[at])),
    )
    for side in 0, 1:  # the first two workers to score
        is_new = jobs.pair[job, side] == 0
        jobs.pair[job[is_new], side] = account[is_new]
        own = (is_own := account == jobs.pair[job, side]).nonzero()[0]
        for power in range(3):
            np.add.at(jobs.pair_sums, (job.take(own), 3 * side + power), score.take(own) ** power)
        job, score, account = (one.compress(~is_own) for one in (job, score, account))


def weigh(state: State, have_ended: Array, most: float) -> None:
    """These jobs' pairs. No account is raised past `most`."""
    jobs, accounts = state.jobs, state.accounts
    for job in where(have_ended & (jobs.pair[:, 1] > 0)).tolist():
        pair, (counts, sums, squares) = jobs.pair[job].tolist(), jobs.pair_sums[job].reshape(2, 3).T
        jobs.pair[job], page = 0, jobs.pages[job, jobs.headline[job]]
        variance = (squares.sum() - sums.sum() ** 2 / counts.sum()) / (counts.sum() - 1)
        if page >= 0 and variance > 1e-12 * squares.sum() / counts.sum() and all(accounts.subject[pair]):
            root = math.sqrt(2 / (1 + _per_shard(state, job)) / (1 / counts).sum())
            gap = root * float(np.diff(sums / counts)[0]) / math.sqrt(variance)
            stake = min(max(SHIFT * root, MIN_STAKE), MAX_STAKE)
            for own, other, way in (*pair, -1), (*pair[::-1], 1):
                if may_testify(accounts.subject[other][1], accounts.subject[own][1]):
                    _credit(state, own, page, stake * way * gap, stake**2 / 2, most)
        jobs.pair_sums[job] = 0


def _credit(state: State, account: int, page: int, lead: float, price: float, most: float) -> None:
    evidence = state.accounts.evidence[account, page]
    for way in -1, 1:
        held = evidence[:, ranks.TILTS.tolist().index(way * SHIFT)]
        held[:] = np.clip(held + way * lead - price, held * (held > most), np.maximum(held, most))
    state.accounts.relevel(np.array([account]))
