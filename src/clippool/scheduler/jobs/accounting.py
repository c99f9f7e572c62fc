"""Derives an attempt's lost draws. `proofs/draws.pml` is the model.

Every draw that an attempt was granted is lost once the attempt has ended, unless its score came or its worker
*denied* it: said that it never began. Other code only records that evidence on the `Attempt`, and an `Ending`
if it knows why and at what age. Without one, the draws that were running are unknown. So a path that records
nothing widens an interval, and never moves an estimate.
"""

import math
from collections.abc import Mapping, Sequence

from clippool.model import limits
from clippool.model.censoring import MIN_AGE_S
from clippool.model.provenance import CENSORING_CAUSES, EVERY_ROLLOUT, LostDraw
from clippool.model.rollouts import ReportedRollout
from clippool.scheduler.jobs.attempts import LIVE, NO_GRANT, OPEN_END, Attempt, Ending, Listed
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.losses import NO_LOSSES, Losses
from clippool.wire.work import MAX_BEAT_S

UNEXPLAINED = Ending("unaccounted")


def lost_draws(shard: OpenShard, attempt: Attempt, saves_singly: bool) -> Losses:
    """Those that it was known to be running, and then those that it may have begun unheard.

    The second kind are dropped whatever their outcomes, so their ages say nothing and their reruns are fair.
    """
    if attempt.denied_from <= attempt.steps:
        return NO_LOSSES
    if attempt.state in LIVE:  # an earlier host's may be awaited only for its scores, having lost the rest
        listed_lost = attempt.listed.lost if attempt.listed else ()
        return Losses((attempt.start_of(attempt.steps), loss) for loss in listed_lost) or NO_LOSSES
    ending, by, listed = attempt.ending or UNEXPLAINED, attempt.subject, attempt.listed
    if listed:
        rollouts = unseen(shard, listed, saves_singly)
        known = [*listed.lost, *(ending.of(at, by) for at in rollouts)]
    else:
        known = running_as_lost(shard, attempt, ending)
    dated = [(attempt.start_of(attempt.steps), loss) for loss in known]
    if EVERY_ROLLOUT not in (named := {loss.rollout for loss in known}):
        cause = ending.cause if ending.cause in CENSORING_CAUSES else "preempted"
        granted = range(attempt.started, min(attempt.granted_to, attempt.denied_from, shard.size))
        dated += [
            (attempt.start_of(max(at, attempt.started)), LostDraw(at, cause, MIN_AGE_S, by))
            for at in _named(shard, granted)
            if at not in named and not (listed and at in shard.counted)
        ]
    return Losses(dated)


def left_by(shard: OpenShard, listed: Listed, saves_singly: bool) -> Sequence[LostDraw]:
    """The lost draws of a listed attempt that has ended with its job, or with its shard's generation.

    Those that it lists come first.
    """
    attempt = Attempt.restored(shard.index, listed, 0)
    take_up_grant(shard, attempt, listed)
    attempt.state, attempt.ending = "stopped", Ending("retried")
    return lost_draws(shard, attempt, saves_singly).draws


def last_start(counted: Mapping[int, ReportedRollout], listed: Listed) -> tuple[int, float]:
    """The first rollout that it is not known to have ended, and its job's age when it got to that."""
    rollout, start_s = max(listed.first, listed.passed_to), listed.began_s + listed.waited_s + listed.passed_s
    while rollout < listed.end and (saved := counted.get(rollout)) and saved.attempt == listed.number:
        rollout, start_s = rollout + 1, start_s + (saved.seconds or 0)
    return rollout, start_s


def age_of_unseen(shard: OpenShard, listed: Listed, saves_singly: bool, until_s: float) -> float:
    """Of the one draw after its saved ones, if that was watched until this age of its job. 0 is unknown."""
    rollout, start_s = last_start(shard.counted, listed)
    is_timed = until_s > -math.inf and listed.is_live and saves_singly
    return max(until_s - start_s, MIN_AGE_S) if is_timed and unseen(shard, listed, True) == [rollout] else 0


def take_up_grant(shard: OpenShard, attempt: Attempt, listed: Listed) -> None:
    """Its worker keeps what an earlier scheduler cleared it for, which each saved score took one further."""
    saved_to = (each + 1 for each in shard.counted if each < listed.end)
    reach = min(listed.grant.reach_from(max(listed.first, listed.held_to, *saved_to)), listed.end)
    attempt.grant, attempt.saved_grant = listed.grant, listed.grant if listed.is_live else NO_GRANT
    attempt.reach = max(attempt.reach, reach, *(loss.rollout + 1 for loss in listed.lost))
    attempt.ignores_reach, attempt.waited_s = listed.ignores_reach, max(attempt.waited_s, listed.waited_s)


def running_as_lost(shard: OpenShard, attempt: Attempt, ending: Ending) -> list[LostDraw]:
    cause, by = ending.cause, attempt.subject
    if attempt.may_be_batch and shard.counted:  # a batch's age says nothing of one rollout's
        return [LostDraw(at, cause, 0, by) for at in range(attempt.steps, min(attempt.end, shard.size))]
    rollouts = _named(shard, range(attempt.steps, attempt.started))
    if len(rollouts) == shard.size > 1:
        rollouts = [EVERY_ROLLOUT]
    return [ending._replace(age_s=max(ending.age_s, MIN_AGE_S)).of(at, by) for at in rollouts]


def unseen(shard: OpenShard, listed: Listed, saves_singly: bool) -> list[int]:
    """The rollouts whose draws may have run to any age, in an attempt that nobody is left to tell of.

    If its scores were saved as they came, those are the ones that were held, and the one after each run of
    held or saved ones.
    """
    rollouts = _named(shard, range(listed.first, min(listed.end, shard.size)))
    if saves_singly and not listed.may_be_batch:
        running = max(listed.first, listed.held_to)
        rollouts = [each for each in rollouts if each <= running or each - 1 in shard.counted]
    elif rollouts and (shard.size == OPEN_END or (len(rollouts) == shard.size > 1 and not shard.counted)):
        rollouts = [EVERY_ROLLOUT]
    return [each for each in rollouts if each not in shard.counted]


def overtaken(shard: OpenShard, attempt: Attempt) -> list[LostDraw]:
    """The draws of others that may have begun before this attempt's, of which news has just come.

    They give way whatever their outcomes. The news may be old, and the order that it answers may have been
    late, so neither shows when the attempt's own draws began.
    """
    rollouts, late_at = dict[int, None](), attempt.heard_at + MAX_BEAT_S
    if (not attempt.is_delivered or attempt.starts_on_answer) and any(
        each.dealt_at > late_at and each.first <= attempt.steps < each.started
        for each in shard.attempts.values()
    ):
        rollouts[attempt.steps] = None
    if attempt.state == "silent":
        others = [each for each in shard.valid() if each.number > attempt.number]
        rollouts |= {
            at: None
            for at in (loss.rollout for loss in attempt.lost.draws if may_not_have_begun(attempt, loss))
            if at >= attempt.inherited
            and any(each.first <= at < max(each.started, min(each.reach, each.end)) for each in others)
        }
    return [LostDraw(at, "preempted", MIN_AGE_S) for at in rollouts if at not in shard.counted]


def forgotten_copies(shard: OpenShard, rollouts: int) -> list[LostDraw]:
    """Of a shard whose scores were voided with their worker: the copies of them, which nothing has saved.

    They give way whatever their outcomes.
    """
    gaps = [range(first, min(end, rollouts)) for first, end in shard.gaps]
    named = (
        [EVERY_ROLLOUT] if gaps == [range(rollouts)] else [at for gap in gaps for at in _named(shard, gap)]
    )
    listed = {loss.rollout for loss in shard.losses()}
    return [LostDraw(at, "preempted", MIN_AGE_S) for at in named if listed.isdisjoint({at, EVERY_ROLLOUT})]


def may_not_have_begun(attempt: Attempt, loss: LostDraw) -> bool:
    return loss.rollout >= attempt.started and loss.age_s == MIN_AGE_S


def is_outlived(shard: OpenShard, attempt: Attempt, shortest_s: float, now: float) -> bool:
    """Whether a draw that it lost has a stand-in that is running, and has got past the lost draw's age.

    Such a stand-in would have been believed, had it ended by now. So it must count now too, or only the
    quick ones would. A younger one that has ended is not believed, and the estimator allows for that.
    One that is under `shortest_s` old could hardly have ended, so nothing was chosen by its length.
    """
    return any(
        each.number > attempt.number
        and each.steps == loss.rollout < each.started
        and each.age_at(now) >= max(loss.age_s, shortest_s)
        for loss in attempt.lost.draws
        if loss.cause in CENSORING_CAUSES and not may_not_have_begun(attempt, loss)
        for each in shard.live
    )


def _named(shard: OpenShard, rollouts: range) -> Sequence[int]:
    """As losses name them. A worker may claim any number, which only a shard's size would bound."""
    is_unbounded = shard.most > limits.MAX_SINGLE_ROLLOUTS and len(rollouts) > limits.MAX_LOST_DRAWS
    return [EVERY_ROLLOUT] if is_unbounded else rollouts
