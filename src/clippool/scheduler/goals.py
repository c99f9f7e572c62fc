"""Deals a job that has a goal one *look* at a time, so that it spends few rollouts past its stop.

The replicas decide where such a job stops. A scheduler only foresees that, by the same rule, from
its own sums of
each shard's scores. Those leave out workers, lost draws, and the scores that it never saw. So a wrong guess
can cost rollouts or a few seconds, and never changes a result.
"""

import logging
import math

import numpy as np

from clippool.model.changes import Loaded
from clippool.scheduler import scores
from clippool.scheduler.columns import Array, where
from clippool.scheduler.state import State
from clippool.scheduler.tables import ACTIVE, ENDED
from clippool.stopping import Rule, Scores, looks_of, order_of, waiting
from clippool.stopping.order import MIN_LOOK_COVERAGE

# A job whose whole look seems to meet its goal closes in this time, or else its replicas judge otherwise.
CLOSING_S, CLOSING_READINGS = 1.0, 20
MIN_REST_S, REST_S_PER_SHARD = 0.05, 2e-5  # between two readings of one job
MAX_READINGS = 4  # in a turn

logger = logging.getLogger(__name__)


class Looks:
    def __init__(self, state: State, job: int, is_fresh: Array, loaded: Loaded) -> None:
        """`is_fresh` is by rollout. The sample has all first scores, unless they are very many."""
        spec, sample, is_unseen = loaded.spec, loaded.sample, loaded.is_done.copy()
        is_unseen[seen := sample.array["rollout"]] = False
        self.rule, self.sizes, order = Rule(spec), looks_of(spec), order_of(spec)
        fresh = is_fresh.reshape(spec.shards, -1).sum(1)[order]
        self.beyond = dict(
            zip(self.sizes, fresh.sum() - fresh.cumsum()[np.array(self.sizes) - 1], strict=True)
        )
        self.unseen = where(is_unseen.reshape(spec.shards, -1).sum(1)).tolist()
        self.deal_to = self.sizes[0]
        self.is_met, self.overdue = False, 0  # so many draws were given up waiting for at an earlier look
        self.left, self.changed_at, self.closes_by = -1, -math.inf, math.inf
        state.shards.reserve(job, spec.shards * state.jobs.metrics.item(job))
        scores.tally_shards(state, np.full(len(seen), job), seen, sample.score_matrix.ravel())
        state.jobs.kept_back[job] = self.beyond[self.deal_to]


def review(state: State, now: float) -> None:
    jobs = state.jobs
    is_dealt = (jobs.kept_back > 0) & (jobs.undealt <= jobs.kept_back) & (jobs.stage == ACTIVE)
    if len(due := where(is_dealt & (jobs.read_at <= now))):
        for job in due[jobs.read_at[due].argsort()[:MAX_READINGS]].tolist():
            looks = jobs.looks[job]
            _advance(state, job, looks, now)
            jobs.kept_back[job] = looks.beyond[looks.deal_to]
            jobs.read_at[job] = now + max(MIN_REST_S, REST_S_PER_SHARD * looks.deal_to)


def _advance(state: State, job: int, looks: Looks, now: float) -> None:
    jobs, per_shard = state.jobs, state.jobs.per_shard.item(job)
    if (left := jobs.left.item(job)) != looks.left:
        looks.left, looks.changed_at = left, now
        if left - jobs.kept_back[job] <= (1 - MIN_LOOK_COVERAGE) * looks.deal_to * per_shard:
            _read(state, job, looks)
    usual_s = state.groups.p99_s[state.groups.rows_of(np.array([job]))].max()
    is_few = (awaited := left - jobs.kept_back.item(job)) > 0 and waiting.are_few(awaited, looks.deal_to)
    is_overdue = is_few and (
        awaited <= looks.overdue or waiting.is_overdue(_waited_s(state, job, now), usual_s)
    )
    if looks.is_met and (is_overdue or not awaited) and jobs.spec[job].close != "hold":
        pooling_s = CLOSING_READINGS * REST_S_PER_SHARD * looks.deal_to
        looks.closes_by = min(looks.closes_by, now + CLOSING_S + 2 * state.journal.save_s + pooling_s)
    has_run = left == looks.beyond[looks.deal_to]  # as it may have before the job was read
    if now > looks.closes_by or ((is_overdue or has_run) and not looks.is_met):
        looks.deal_to, looks.overdue = waiting.look_after(looks.sizes, looks.deal_to), awaited * is_few
        looks.changed_at, looks.closes_by, looks.is_met = now, math.inf, False


def _waited_s(state: State, job: int, now: float) -> float:
    """For the last draws of a look: since the youngest began, or since the last end if that is longer."""
    draws, rows = state.draws, where(state.draws.job == job)
    youngest_s = np.nan_to_num(draws.age[rows[draws.phase[rows] != ENDED]]).min(initial=math.inf)
    return max(float(youngest_s), now - state.jobs.looks[job].changed_at)


def _read(state: State, job: int, looks: Looks) -> None:
    try:
        advice = looks.rule.advise(_scores(state, job, looks), looks.unseen)
    except Exception:  # one job's error must not stop the others. Its replicas say what is wrong
        logger.exception("failed to check a job's goal, so all of its shards are dealt")
        looks.deal_to = looks.sizes[-1]
        return
    looks.deal_to, looks.is_met = max(advice.deal_to, looks.deal_to), advice.is_met


def _scores(state: State, job: int, looks: Looks) -> Scores:
    """Of the shards whose rollouts have all ended, and have a score."""
    sums, own, per_shard = state.shards, state.shards.rows_of(np.array([job])), state.jobs.per_shard[job]
    ended, count, total, squares = (
        one[own].reshape(-1, state.jobs.metrics[job])
        for one in (sums.ended, sums.count, sums.total, sums.squares)
    )
    is_whole = ended[:, 0] >= per_shard
    looks.unseen = sorted({*looks.unseen, *where(is_whole & (count.sum(1) == 0)).tolist()})
    shards = where(is_whole & (count.sum(1) > 0))
    count, total = count[shards], total[shards]
    mean = total / np.maximum(count, 1)
    spread = squares[shards] - total * mean
    precision = np.divide(
        count * (count - 1), spread, out=np.full_like(mean, math.inf), where=spread > 1e-12 * squares[shards]
    )
    rows = {
        "shard": shards,
        "values": np.stack([mean, np.where(count > 0, precision, 0), count], -1),
        "worker": np.zeros(len(shards), np.uint64),
        "unscored": (per_shard - count.max(1, initial=0)).astype(np.uint32),
    }
    return Scores.of_rows(looks.rule.spec, rows)
