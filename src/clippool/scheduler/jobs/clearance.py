"""How far an attempt may run. A slot starts a rollout only once its job's host has *cleared* it.

So a host can list every draw that a lost worker may have begun, however long it went unheard. An attempt's
*window* is the number of rollouts that are cleared beyond those whose scores the host has. It is 1, so that
each start is known, unless the draws are too brief to wait for an answer.

A later host must be able to list those draws too. So a slot is cleared only for what the attempt's saved
`Grant` allows. `proofs/grants.pml` is the model.
"""

import math

from clippool.scheduler.jobs.attempts import OPEN_END, Attempt, Grant
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.state import JobState
from clippool.scheduler.jobs.watching import allowed_error_s
from clippool.scheduler.messages import Profile
from clippool.wire.work import DRAW_GAP_S

BRIEF_S, LAZY_BRIEF_S = 0.5, 3.0  # longer draws wait for an answer. A lazy attempt's takes longer to come
GAPS = 2  # a window of brief draws lasts for so many of the gaps between an attempt's news
GROWTH = 1.5  # a window grows by at least this factor, since each change is saved


def window_for(job: JobState, worker: Profile) -> int:
    """0 is no limit, for a worker of 0.9. Under `parity`, a worker must run on while it gets no answers."""
    if not worker.info.can_be_quiet:
        return 0
    if job.policy.kind == "parity":
        return job.shards.rollouts
    member = job.members[worker.id]
    mean_s = job.lengths.mean_s or (max(member.draw_s, 1e-6) if member.draws else math.inf)
    if mean_s >= (LAZY_BRIEF_S if job.lazy_s else BRIEF_S):
        return 1
    return min(1 + math.ceil(GAPS * (job.lazy_s or DRAW_GAP_S) / mean_s), job.shards.rollouts)


def may_ignore_reach(job: JobState, worker: Profile) -> bool:
    """Workers of 0.10 and 0.11 do, and only a wait tells those of 0.12 and 0.13 from them."""
    member, info = job.members[worker.id], worker.info
    return member.ignores_reach or not (
        info.keeps_reach or info.zone_is_host is not None or member.has_waited
    )


def held_to(job: JobState, shard: OpenShard, attempt: Attempt) -> int:
    """The rollout after its last draw that has ended, and is not on its way to be saved."""
    if not job.shards.saves_singly:
        return OPEN_END
    held = (each + 1 for each in shard.uncounted if attempt.first <= each < attempt.steps)
    return max([attempt.grant.held_to, *held])


def clear(job: JobState, shard: OpenShard, attempt: Attempt, now: float) -> int | None:
    """Returns the rollout before which a running attempt may start any, or None for no limit."""
    if not (wanted := window_for(job, attempt.worker)):
        return None
    if not job.shards.is_loaded:  # so it is saving none of the scores that it hears
        return 0
    checkpoints, steps = job.outbox.checkpoints, attempt.steps
    if not checkpoints.is_behind(shard.index):
        attempt.saved_grant = attempt.grant
    window = wanted if wanted >= GROWTH * attempt.grant.window else attempt.grant.window
    if (grant := Grant(window, held_to(job, shard, attempt))) != attempt.grant:
        attempt.grant = grant
        checkpoints.note_change(shard)
    saved, unsaved = attempt.saved_grant, job.outbox.unsaved_rollouts.get(shard.index, ())
    first_unsaved = steps
    if (since := max(attempt.first, saved.held_to)) < steps:
        first_unsaved = min([steps, *(each for each in (*unsaved, *shard.uncounted) if each >= since)])
    reach = min(steps + min(wanted, saved.window), max(saved.reach_from(first_unsaved), 0))
    was_cleared, attempt.reach = attempt.reach > steps, max(reach, attempt.reach)
    if attempt.started == steps < min(reach, attempt.end, shard.size):
        attempt.started, attempt.starts_on_answer = steps + 1, True
        if attempt.begun < attempt.started - attempt.first:
            attempt.begun += 1
            job.outbox.rollouts += 1
        if not was_cleared:
            attempt.waited_s = max(attempt.waited_s, now - attempt.dealt_at - attempt.drawn_s)
            if attempt.waited_s > attempt.listed_wait_s + allowed_error_s(job.lengths.mean_s):
                attempt.listed_wait_s = attempt.waited_s
                checkpoints.note_change(shard)
    return reach
