"""How a replica answers a leader that fences and reads its jobs. Answers leave once the log is on disk."""

import numpy as np

from clippool.model.draws import ADOPTION_FORMAT, Draws
from clippool.model.lengths import lengths_of
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.draws.intake import why_not_open
from clippool.protocol.job.comparing import to_bitmap
from clippool.protocol.job.job import JobReplica
from clippool.protocol.messages import (
    Adopt,
    Claim,
    Claimed,
    GetDraws,
    GotDraws,
    HeldDraws,
    Message,
    Nothing,
    ReadTable,
    Written,
)
from clippool.protocol.reports import values
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.reports.draws.gates import MAX_EPOCH
from clippool.protocol.reports.draws.table import FIRST, HAS_SCORE
from clippool.protocol.reports.names import distinct

SAMPLED_SCORES, SAMPLED_SCORES_WITH_GOAL = 128, 32_768  # of one job
KEYS = range(2**64)


def page_size() -> int:
    """In rollouts, and whole bytes of a bitmap."""
    return 8 * max(values.SLICE_BYTES // 64, 1)


def on_claim(replica: Replica, claim: Claim, now: float) -> Claimed:
    claimed = Claimed({key: _promise(replica, key, claim, now) for key in claim.epochs})
    taken = {key: one.promised for key, one in claimed.jobs.items() if one.outcome == Outcome.TAKEN}
    if taken and not claim.start:
        replica.out.records.append(Claim(claim.version, taken))
    if parts := [one for held in claimed.jobs.values() for one in (held.others, held.sample) if one.rows]:
        keys = distinct(np.concatenate([one.array["runner"] for one in parts]))
        claimed.runners = replica.state.runners.of(keys)
    return claimed


def _promise(replica: Replica, key: int, claim: Claim, now: float) -> HeldDraws:
    epoch, version = claim.epochs[key], claim.version
    if key not in KEYS or epoch > MAX_EPOCH or claim.start % 8 or claim.start < 0:
        return HeldDraws(Outcome.MALFORMED)
    if not replica.votes_on(key, version):
        return HeldDraws(Outcome.RETRY)
    if not (job := replica.state.jobs.get(key)) or not job.entry:
        return HeldDraws(why_not_open(replica, key))
    if not job.spec.task:
        return HeldDraws(Outcome.CLOSED)
    draws = job.table.draws
    if job.is_sealed or (epoch != draws.promised if claim.start else epoch <= draws.promised):
        return HeldDraws(Outcome.RETRY if job.is_sealed else Outcome.FENCED, draws.promised)
    draws.promise(epoch)
    held = HeldDraws(Outcome.TAKEN, epoch, job.entry.nonce, job.redos[:], watched_s=draws.watched_s(now))
    held.age_s = job.age_s(now)
    if replica.map.known_format >= ADOPTION_FORMAT:
        held.adopted, held.checksum = draws.adopted, draws.drawn_checksum
        held.era = max(replica.map.accept_loss_before, draws.adopted >> 32)
    _add_page(job, held, min(claim.start, draws.rollouts))
    if not held.next:
        _add_rest(job, held)
    return held


def _add_page(job: JobReplica, held: HeldDraws, first: int) -> None:
    if not (draws := job.table.draws).count:
        held.others = held.sample = Draws(metrics=draws.metrics)
        return
    first_scores = draws.first_scores(first, end := first + page_size())
    held.first_scored, held.others = to_bitmap(first_scores), draws.others(first_scores, first)
    most = SAMPLED_SCORES_WITH_GOAL if job.spec.stop else SAMPLED_SCORES
    numbers, most = first + first_scores.nonzero()[0], max(most * len(first_scores) // draws.rollouts, 1)
    held.lengths = lengths_of(draws.first_rows(numbers)).tobytes()
    numbers = numbers[:: max(-(-len(numbers) // most), 1)]
    held.sample = draws.nameless(numbers, bytes([FIRST]) * len(numbers))
    held.next = end * (end < draws.rollouts)


def _add_rest(job: JobReplica, held: HeldDraws) -> None:
    """The ages come last, so that no later page has a score that outdates them."""
    table, held.note, held.ages = job.table, job.notes.total([]), job.table.draws.ages()
    if (table.count or table.draws.sent_count) and (per_shard := table.layout.per_shard):
        held.reported = to_bitmap(table.seen().repeat(per_shard) | table.draws.have_sent(HAS_SCORE))


def on_adopt(replica: Replica, adopt: Adopt, _now: float) -> Written:
    outcomes = [_adopt(replica, table, adopt.version) for table in adopt.tables]
    if taken := [table for table, one in zip(adopt.tables, outcomes, strict=True) if one == Outcome.TAKEN]:
        replica.out.records.append(Adopt(adopt.version, taken))
    return Written(bytes(outcomes))


def _adopt(replica: Replica, table: ReadTable, version: int) -> Outcome:
    """A replica with other rows adopts later, by a copy from one that has."""
    job = replica.state.jobs.get(table.key)
    if not (job and job.entry and job.entry.nonce == table.nonce):
        return Outcome.RETRY
    if job.is_sealed or not replica.votes_on(table.key, version):
        return Outcome.RETRY
    draws = job.table.draws
    if draws.promised > table.adopted & MAX_EPOCH or draws.adopted > table.adopted:
        return Outcome.FENCED
    if draws.adopted < table.adopted and draws.drawn_checksum != table.checksum:
        return Outcome.BEHIND
    was_over = job.is_said_to_be_over
    job.adopt(table.adopted)
    if was_over:
        replica.touch(job)
        replica.on_leader_needed(job.key)
    return Outcome.TAKEN


def on_get_draws(replica: Replica, asked: GetDraws, _now: float) -> Message:
    job = replica.state.jobs.get(asked.key)
    if not job or not job.entry or not replica.votes_on(asked.key, asked.version) or len(asked.rollouts) % 4:
        return Nothing()
    numbers = np.frombuffer(asked.rollouts, "<u4").astype(np.intp)
    if (np.diff(numbers, append=job.table.draws.rollouts) <= 0).any():
        return Nothing()
    numbers = numbers[: job.table.draws.fitting(numbers)]
    return GotDraws(job.table.draws.take(numbers), len(numbers))
