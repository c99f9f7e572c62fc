"""How far an attempt may run. A slot starts a rollout only once its job's host has *cleared* it.

So a host can list every draw that a lost worker may have begun, however long it went unheard. An attempt's
*window* is the number of rollouts that are cleared beyond those whose scores the host has. It is 1, so that
each start is known, unless the draws are too brief to wait for an answer. A checkpoint has the window, and
under two windows are cleared beyond the saved scores, so a later host can list those draws too.
"""

import math

from clippool.scheduler.jobs.attempts import Attempt, most_unsaved
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.state import JobState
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


def clear(job: JobState, shard: OpenShard, attempt: Attempt, now: float) -> int | None:
    """Returns the rollout before which a running attempt may start any, or None for no limit."""
    if not (wanted := window_for(job, attempt.worker)):
        return None
    if not job.shards.is_loaded:  # so it is saving none of the scores that it hears
        return 0
    checkpoints, steps = job.outbox.checkpoints, attempt.steps
    if not checkpoints.is_behind(shard.index):
        attempt.saved_window = attempt.window
    if wanted >= GROWTH * attempt.window:
        attempt.window = wanted
        checkpoints.note_change(shard)
    unsaved = job.outbox.unsaved_rollouts.get(shard.index, ())
    saved = min([steps, *(each for each in unsaved if each >= attempt.first)])
    reach = min(steps + min(wanted, attempt.saved_window), saved + most_unsaved(attempt.saved_window))
    was_cleared, attempt.reach = attempt.reach > steps, max(reach, attempt.reach)
    if attempt.started == steps < min(reach, attempt.end, shard.size):
        attempt.started, attempt.starts_on_answer = steps + 1, True
        if attempt.begun < attempt.started - attempt.first:
            attempt.begun += 1
            job.outbox.rollouts += 1
        if not was_cleared:
            attempt.waited_s = max(attempt.waited_s, now - attempt.dealt_at - attempt.drawn_s)
    return reach
