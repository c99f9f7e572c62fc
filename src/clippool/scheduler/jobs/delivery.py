"""Finds out whether an assignment ever reached its worker. `proofs/delivery.pml` is the model.

An assignment that was lost drew nothing, so dealing it again need not widen the interval. Silence does not
show that, since news and questions get lost too. Only the process that it was dealt to can *deny* it: say
that it never had the attempt, and will never start it.
"""

from clippool.scheduler import tickets
from clippool.scheduler.jobs.state import JobState
from clippool.scheduler.messages import Profile
from clippool.wire.work import AttemptRef, Order


def question(secret: str, job: JobState, worker: str) -> Order | None:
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
        if each.worker.id == worker and not each.is_delivered
    ]
    return Order.retell(job.id, tuple(asks)) if asks else None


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
