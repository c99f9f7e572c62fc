"""How a replica answers a leader that fences and reads its jobs. Answers leave once the log is on disk."""

import numpy as np

from clippool.model.draws import Draws
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.draws.batches import Outcome
from clippool.protocol.draws.intake import why_not_open
from clippool.protocol.job.comparing import to_bitmap
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import Claim, Claimed, GetDraws, GotDraws, HeldDraws, Message, Nothing
from clippool.protocol.reports.draws.table import FIRST
from clippool.protocol.reports.singles import by_rollout

SAMPLED_SCORES, SAMPLED_SCORES_WITH_GOAL = 128, 32_768  # of one job
MAX_EPOCH = 2**32 - 1
KEYS = range(2**64)


def on_claim(replica: Replica, claim: Claim, _now: float) -> Claimed:
    jobs = {key: _promise(replica, key, epoch, claim.version) for key, epoch in claim.epochs.items()}
    if taken := {key: one.promised for key, one in jobs.items() if one.outcome == Outcome.TAKEN}:
        replica.out.records.append(Claim(claim.version, taken))
    return Claimed(jobs)


def _promise(replica: Replica, key: int, epoch: int, version: int) -> HeldDraws:
    if key not in KEYS or epoch > MAX_EPOCH:
        return HeldDraws(Outcome.MALFORMED)
    if not replica.votes_on(key, version):
        return HeldDraws(Outcome.RETRY)
    if not (job := replica.state.jobs.get(key)) or not job.entry:
        return HeldDraws(why_not_open(replica, key))
    if not job.spec.task:
        return HeldDraws(Outcome.CLOSED)
    if job.is_sealed or epoch <= job.table.draws.promised:
        return HeldDraws(Outcome.RETRY if job.is_sealed else Outcome.FENCED, job.table.draws.promised)
    job.table.draws.promise(epoch)
    return _held(job, HeldDraws(Outcome.TAKEN, epoch, job.entry.nonce, job.redos[:]))


def _held(job: JobReplica, held: HeldDraws) -> HeldDraws:
    table, draws, held.note = job.table, job.table.draws, job.notes.total([])
    if table.count and (layout := table.layout).per_shard:
        seen = table.seen()
        singles = by_rollout(layout, seen)[:1].any(axis=0)
        held.reported = to_bitmap((singles | seen[: layout.shards, None]).ravel())
    if draws.count:
        first_scores = draws.first_scores()
        held.first_scored, held.others = to_bitmap(first_scores), draws.others(first_scores)
        numbers = first_scores.nonzero()[0]
        most = SAMPLED_SCORES_WITH_GOAL if job.spec.stop else SAMPLED_SCORES
        numbers = numbers[:: max(-(-len(numbers) // most), 1)]
        held.ages = draws.ages()
        held.sample = draws.take(numbers, bytes([FIRST]) * len(numbers), with_text=False)
    else:
        held.others = held.sample = Draws(metrics=draws.metrics)
    return held


def on_get_draws(replica: Replica, asked: GetDraws, _now: float) -> Message:
    job = replica.state.jobs.get(asked.key)
    if not job or not job.entry or not replica.votes_on(asked.key, asked.version) or len(asked.rollouts) % 4:
        return Nothing()
    numbers = np.frombuffer(asked.rollouts, "<u4").astype(np.intp)
    if (np.diff(numbers, append=job.table.draws.rollouts) <= 0).any():
        return Nothing()
    return GotDraws(job.table.draws.take(numbers))
