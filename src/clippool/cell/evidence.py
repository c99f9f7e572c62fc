"""Tests whether each worker scores like the others, on the draws that count. It needs no replays.

Rollouts are dealt at random. So of two draws of one shard on two sound workers, either is as likely to score
higher, however hard the task is. With d = 1, 0 or -1 for such a *pair*, a bet of 1 + b d pays 1 on average.
A worker's evidence is the CUSUM of each bet's log. If it is sound, that reaches h under once in exp(h) pairs.
Four things would break the symmetry:

- A slower worker's quick outcomes come first. So a draw is paired only once it is *ripe*: so long after its
  start that nearly all draws have ended. One with no score by then is read as what speaks least against
  anyone. - A lost draw is more often a long one. So a draw is paired only if its worker lived until it was
  ripe. - A broken worker makes its partners look wrong the other way. So pairs are thinned until no one
  partner has over half of a worker's, and no worker has many times as many as the median one. - A team can
  make its own workers score as it likes. So a partner must serve every team that the worker serves.

It tests each job's first metric. A worker's evidence lasts as long as its run and its leader.
"""

import math

import numpy as np

from clippool.cell import records
from clippool.cell.columns import Array, are_first, ranks, totals, where
from clippool.cell.dealing import are_present
from clippool.cell.lengths import Running
from clippool.cell.state import State
from clippool.cell.tables import ACTIVE, BETS, MIN_WORKERS, OPEN
from clippool.model.fleet import Verdict

CONVICTED, USUAL_WORKERS = 18.0, 100  # the first is h, in a fleet of up to this size
MIN_DRAWS = 16  # of one group that are paired at a time, so that they are of several workers
MAX_PAIRS = 3  # times the median worker's
_PAYOFFS = np.log1p(np.outer([-1, 0, 1], BETS))  # by d + 1, and by bet


def level(state: State) -> float:
    return CONVICTED + math.log(max(state.workers.count / USUAL_WORKERS, 1))


def review(state: State, running: Running) -> int:
    """Returns how many records it read. None that it keeps names a job or a worker that has gone."""
    draws, jobs, workers = state.draws, state.jobs, state.workers
    old = running.rows.compress(running.age_s >= state.groups.ripe_s.take(running.group))
    records.keep(state, old.compress((draws.phase.take(old) == OPEN) & ~draws.is_recorded.take(old)))
    if not state.records:
        return 0
    kept = np.frombuffer(b"".join(state.records), records.RECORD)
    job, worker = kept["job"].astype(np.intp), kept["worker"].astype(np.intp)
    is_valid = (jobs.serial.take(job) == kept["serial"]) & (workers.slowness == 1).take(worker)
    is_over = is_valid & jobs.is_over.take(job)
    is_open = is_valid & ((jobs.stage == ACTIVE) & ~jobs.is_over).take(job)
    is_ripe = is_over & are_present(state).take(worker)
    if is_open.any():
        ripe_s = state.groups.ripe_s.take(state.groups.first.take(job) + kept["group"], mode="clip")
        is_ripe |= is_open & (workers.clock_s.take(worker) - kept["began"] >= ripe_s)
    if len(at := _in_order(state, kept, where(is_ripe))):
        _bet(state, kept.take(at))
    is_open &= (workers.fate == 0).take(worker)
    is_open[at] = False
    state.records = [kept.compress(is_open).tobytes()] if is_open.any() else []
    return len(kept)


def _in_order(state: State, kept: Array, at: Array) -> Array:
    """By job, group and shard, and else at random. It leaves out the groups that should wait for more."""
    ripe = kept.take(at := state.random.permutation(at))
    keys = (ripe["job"].astype(np.int64) << 10 | ripe["group"]) << 20 | ripe["shard"]
    order = keys.argsort()
    group = are_first(keys.take(order) >> 20).cumsum()
    is_due = (np.bincount(group).take(group) >= MIN_DRAWS) | state.jobs.is_over.take(keys.take(order) >> 30)
    ordered: Array = at.take(order).compress(is_due)
    return ordered


def _bet(state: State, ripe: Array) -> None:
    workers = state.workers
    second = where(ranks(ripe["job"].astype(np.int64) << 10 | ripe["group"]) & 1)
    own, other = ripe.take(np.append(second - 1, second)), ripe.take(np.append(second, second - 1))
    worker, job = own["worker"].astype(np.intp), own["job"].astype(np.intp)
    is_kept = state.random.random(len(worker)) < _chances(state, worker, other["worker"].astype(np.intp), job)
    won = []
    for difference in own["least"] - other["most"], own["most"] - other["least"]:
        cells = 3 * worker + np.sign(difference).astype(np.intp) + 1
        won.append(np.bincount(cells, is_kept, 3 * workers.capacity).reshape(-1, 3) @ _PAYOFFS)
    workers.evidence[:] = np.maximum(workers.evidence + np.where(BETS > 0, *won), 0)
    workers.last_paired[worker] = state.jobs.headline.take(job)


def _chances(state: State, worker: Array, partner: Array, job: Array) -> Array:
    """That each pair is kept, for the first of its workers."""
    workers, matrix, testifies = state.workers, state.eligibility.matrix, state.eligibility.testifies
    kind, other = workers.kind.take(worker), workers.kind.take(partner)
    audience = state.jobs.audience.take(job)
    slots = np.maximum(workers.slots, 1)
    is_witness = are_present(state) & (workers.slowness == 1)
    witnesses = (testifies.T * totals(workers.kind, slots * is_witness, len(matrix))) @ matrix
    own, others, usual = slots.take(worker), slots.take(partner), np.median(slots[workers.kind > 0])
    chances: Array = np.minimum((witnesses[kind, audience] - own - others) / np.maximum(own, others), 1)
    chances *= (worker != partner) & testifies[other, kind] & matrix[other, audience] & matrix[kind, audience]
    chances *= np.minimum(MAX_PAIRS * usual / own, 1)
    return chances


def convict(state: State) -> list[Verdict]:
    """The worst first. A test tells only who differs, so it never takes half of a fleet."""
    workers, verdicts, found = state.workers, dict(state.eligibility.verdicts), list[Verdict]()
    while workers.evidence.max() >= level(state):
        worker, bet = np.unravel_index(workers.evidence.argmax(), workers.evidence.shape)
        info, metric, workers.evidence[worker] = workers.info[worker], workers.last_paired[worker], 0
        workers.evidence[:, BETS * BETS[bet] < 0] = 0  # it has made the others seem to err the other way
        present = workers.info[are_present(state)].tolist()
        barred = sum((one.name, one.team) in verdicts or (one.name, None) in verdicts for one in present)
        if len(present) >= MIN_WORKERS and 2 * (barred + 1) < len(present):
            reason = (
                f"its {metric or 'score'} was {'higher' if BETS[bet] > 0 else 'lower'} than other workers'"
            )
            verdicts[info.name, info.team] = verdict = Verdict(
                worker=info.name,
                kind="convicted",
                reason=reason,
                task=info.task,
                metric=metric,
                team=info.team,
            )
            found.append(verdict)
    if found:
        state.eligibility.set_verdicts(verdicts.values())
    return found
