"""Finds out whether an assignment ever reached its worker. `proofs/delivery.pml` is the model.

An assignment that was lost drew nothing, so dealing it again need not widen the interval. Silence does not
show that, since news and questions get lost too. Only the process that it was dealt to can *deny* it: say
that it never had the attempt, and will never start it.
"""

import math

from clippool.scheduler import tickets
from clippool.scheduler.jobs.state import JobState
from clippool.scheduler.jobs.timing import ASK_AGAIN_S
from clippool.scheduler.jobs.watching import run_of
from clippool.scheduler.messages import Profile
from clippool.wire.work import AttemptRef, Order


def question(secret: str, job: JobState, worker: str, *, of_earlier_hosts: bool = False) -> Order | None:
    """Asks a silent worker about each attempt that it may never have got."""
    asks = [
        AttemptRef(
            job.id,
            each.shard,
            each.number,
            tickets.sign(secret, job.key, each.shard, each.number, each.worker.info.name, each.generation),
        )
        for shard in job.shards.of_worker.get(worker, ())
        for each in shard.live
        if each.worker.id == worker and not each.is_delivered and (each.listed or not of_earlier_hosts)
    ]
    return Order.retell(job.id, tuple(asks)) if asks else None


def question_after_move(secret: str, job: JobState, worker: Profile, now: float) -> Order | None:
    """For the answer to its news, which would age a quiet attempt and one that never arrived alike."""
    ask_at, run = job.watcher.ask_at, run_of(worker)
    if now < ask_at.get(run, math.inf) or not worker.info.can_be_quiet:
        return None
    if order := question(secret, job, worker.id, of_earlier_hosts=True):
        ask_at[run] = now + ASK_AGAIN_S
    else:
        del ask_at[run]
    return order


def hear_denial(secret: str, job: JobState, worker: Profile, denied: AttemptRef, now: float) -> None:
    """One that comes after the attempt was given up takes back its loss, unless a rerun has counted."""
    name, generation = worker.info.name, tickets.generation_of(denied.ticket)
    shard = job.shards.open.get(denied.shard)
    if not shard or not (attempt := shard.attempts.get((denied.attempt, generation, name))):
        return
    if (
        attempt.is_delivered
        or (attempt.worker.id, attempt.worker.info.run_id) != (worker.id, worker.info.run_id)
        or not tickets.is_genuine(
            secret, denied.ticket, job.key, denied.shard, denied.attempt, name, generation
        )
    ):
        return
    if attempt.state == "dealt":
        attempt.denied_from = attempt.first
        job.shards.move(shard, attempt, "fall_silent")
    elif attempt.state == "silent" and not any(loss.rollout in shard.counted for _, loss in attempt.lost):
        attempt.denied_from = attempt.first
        job.shards.account(shard, attempt)
        job.shards.note_change(shard)
    job.settle(now)
