"""What a worker's news of an attempt means for its job."""

from typing import NamedTuple

from clippool.model.provenance import LossCause
from clippool.model.spec import Spec
from clippool.scheduler import tickets
from clippool.scheduler.jobs import accounting, clearance, hangs, retries
from clippool.scheduler.jobs.attempts import NO_GRANT, OPEN_END, TRANSITIONS, Attempt, Ending, Hung
from clippool.scheduler.jobs.closing import PASS_FAIL
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.lengths import MIN_SLOW_S, SLOW
from clippool.scheduler.jobs.state import JobState, why_unfit
from clippool.scheduler.jobs.trials import Outcomes
from clippool.scheduler.messages import FIRST_TRIAL, LEASE_S, PATIENCE, Ended, Profile, Recovered
from clippool.wire.work import MAX_BEAT_S, Draw, News

MIN_BEAT_S = 0.05
RESEND_S = 0.25  # scores and losses that are being saved
RARE = 200  # hardly any draw is shorter than the shortest of so many
QUICK_TRIALS = 3  # in a row, for a slow worker to return


class Reply(NamedTuple):
    """The fields of an `Order`. With no `beat_s`, the worker stops the attempt and forgets it."""

    beat_s: float | None = None
    have: int = 0
    end: int | None = None
    reach: int | None = None


def hear(job: JobState, worker: Profile, news: News, now: float) -> Reply:
    job.members[worker.id].slowness = worker.slowness
    if news.attempt >= FIRST_TRIAL:
        return _hear_trial(job, worker, news, now)
    if news.first >= job.shards.rollouts:  # no such attempt was ever dealt
        return Reply()
    generation = tickets.generation_of(news.ticket)
    if (counted := job.shards.stopped.pop((news.shard, news.attempt), None)) is not None:
        job.outbox.rollouts += max(_begun(job, news) - counted, 0)
    is_void = generation < job.shards.void_before.get(news.shard, 0)
    if news.shard in job.shards.done or is_void or job.shards.redos.has_voided(worker.info.name, generation):
        return _reply_once_done(job, news)
    shard, reach = job.shards.opened(news.shard), None
    attempt = shard.attempts.get((news.attempt, generation, worker.info.name))
    if not attempt or (attempt.listed and "hear" in TRANSITIONS[attempt.state]):
        attempt = _inherit(job, shard, attempt, worker, news, now)
    if attempt.state == "silent" and accounting.is_outlived(
        shard, attempt, job.lengths.shortest_s(shard.group, RARE), now
    ):
        job.shards.move(shard, attempt, "stop")
    if not attempt.inherited and attempt.first < news.steps and 0 < attempt.reach < (news.started or 0):
        _note_ignored_reach(job, worker, news)
    elif attempt.ignores_reach and news.state == "running" and news.started == news.steps == attempt.reach:
        _note_wait(job, worker, news)
    if "hear" in TRANSITIONS[attempt.state]:
        end = attempt.end
        _hear_progress(job, shard, attempt, news, now)
        if news.state != "running" and not _has_more_draws(attempt, news):
            _hear_end(job, shard, attempt, news, now)
        elif news.state == "running" and attempt.hung and attempt.end < end:
            _stop_hung(job, shard, attempt, now)
        job.count(shard)
        if news.state == attempt.state == "running":
            reach = clearance.clear(job, shard, attempt, now)
            if shard.uncounted:  # another attempt may now be known to have started first
                job.count(shard)
        job.settle(now)
    elif attempt.state == "stopped" and news.started and news.started > attempt.reach:
        attempt.reach = news.started  # under a grant that no checkpoint shows
        job.shards.account(shard, attempt)
    if shard.index in job.shards.done:
        return _reply_once_done(job, news)
    if attempt.state == "running":
        is_urgent = attempt.asked_end is not None or news.state != "running"
        beat_s = MIN_BEAT_S if is_urgent else job.beat_s
        if reach is not None and reach <= attempt.steps == attempt.started:  # it has to ask again
            beat_s = MAX_BEAT_S if job.outbox.is_failing else RESEND_S if job.lazy_s else MIN_BEAT_S
        attempt.beat_s = beat_s
        return Reply(beat_s, attempt.steps, attempt.asked_end, reach)
    return _reply_once_ended(job, shard, attempt, news)


def _note_ignored_reach(job: JobState, worker: Profile, news: News) -> None:
    """It began a rollout that it was not cleared for, so its attempts are granted their whole ranges."""
    if news.state == "running" and not (member := job.members[worker.id]).ignores_reach:
        member.ignores_reach = True
        _regrant(job, worker)


def _note_wait(job: JobState, worker: Profile, news: News) -> None:
    """It has come to its reach. One that has come to the end of its range shows nothing."""
    if news.steps < (news.end or job.shards.rollouts) and not (member := job.members[worker.id]).has_waited:
        member.has_waited = True
        _regrant(job, worker)


def _regrant(job: JobState, worker: Profile) -> None:
    for shard in job.shards.of_worker[worker.id]:
        for attempt in (each for each in shard.live if each.worker.id == worker.id):
            attempt.ignores_reach = clearance.may_ignore_reach(job, worker)
            job.outbox.checkpoints.note_change(shard)


def _reply_once_ended(job: JobState, shard: OpenShard, attempt: Attempt, news: News) -> Reply:
    """Until they are saved, only the worker could tell a new scheduler of the attempt's scores and losses."""
    is_as_listed = attempt.state == "finished" and not attempt.is_trimmed
    if not is_as_listed and job.outbox.checkpoints.is_behind(shard.index):
        return _reply_while_saving(job, attempt.steps)
    if news.state == "running" or attempt.state == "void":
        return Reply()
    drawn, unsaved = range(attempt.first, attempt.steps), job.outbox.unsaved_rollouts.get(shard.index, ())
    if shard.index in job.shards.open and (
        attempt.record or any(each not in shard.counted for each in drawn)
    ):
        return Reply(MAX_BEAT_S, attempt.steps)
    return _reply_while_saving(job, attempt.steps) if any(each in unsaved for each in drawn) else Reply()


def _has_more_draws(attempt: Attempt, news: News) -> bool:
    """Its worker has yet to send some. A draw that was sent and did not fit the job is not waited for."""
    if not news.draws and (news.record or (news.started is None and news.state != "finished")):
        return False
    return attempt.steps < news.steps and all(draw.rollout != attempt.steps for draw in news.draws)


def _reply_once_done(job: JobState, news: News) -> Reply:
    outbox = job.outbox
    if outbox.holds(news.shard) and (news.state != "running" or outbox.checkpoints.is_behind(news.shard)):
        return _reply_while_saving(job, news.steps)
    return Reply()


def _reply_while_saving(job: JobState, have: int) -> Reply:
    if job.outbox.is_failing or job.outbox.awaits_check:
        return Reply(MAX_BEAT_S, have, reach=0)
    # Parity peers pass scores on unless they soon hear that those are saved.
    return Reply(MIN_BEAT_S if job.policy.kind == "parity" else RESEND_S, have, reach=0)


def _inherit(
    job: JobState, shard: OpenShard, attempt: Attempt | None, worker: Profile, news: News, now: float
) -> Attempt:
    """Take up an attempt that an earlier scheduler dealt. A checkpoint may have told of it already."""
    first, dealt_at, member = news.first, now - news.elapsed_s, job.members[worker.id]
    if not attempt:
        generation = tickets.generation_of(news.ticket)
        attempt = Attempt(shard.index, news.attempt, generation, worker, first, OPEN_END, now, now, first)
        member.taken += not shard.attempts
        job.shards.start(shard, attempt)
    attempt.worker, attempt.listed = job.profile_of(worker)._replace(id=attempt.worker.id), None
    attempt.dealt_at, attempt.end, attempt.asked_end = dealt_at, OPEN_END, None
    attempt.inherited = OPEN_END if news.started is None else max(news.started, news.steps, first + 1)
    attempt.begun, attempt.reach = _begun(job, news), max(news.steps, first, attempt.reach)
    shard.date_unlisted()
    job.shards.touch(shard)
    if member.first_dealt_at is None:
        member.first_dealt_at = dealt_at
    job.shares.note_change(member, now)
    return attempt


def _begun(job: JobState, news: News) -> int:
    if news.record:
        begun = max(news.steps, int(min(max(news.record.n, 0) + news.record.unscored, OPEN_END)))
    else:
        begun = news.steps + (news.state != "finished") if news.started is None else news.started
    return min(begun, job.spec.most_rollouts or begun) - news.first


def _hear_progress(job: JobState, shard: OpenShard, attempt: Attempt, news: News, now: float) -> None:
    worker, had, end = attempt.worker.id, len(attempt.draws), attempt.end
    if lost := accounting.overtaken(shard, attempt):
        shard.carry(lost)
        job.outbox.checkpoints.note_change(shard)
    if attempt.state == "silent":
        attempt.ending, attempt.denied_from = None, OPEN_END
        attempt.returned = max(attempt.started, attempt.inherited), now
        attempt.saved_grant = NO_GRANT  # its checkpoint says that it has ended
        if worker in shard.died_on:
            shard.died_on.remove(worker)
    job.shards.move(shard, attempt, "hear")
    attempt.hear(news, shard.most, len(job.metrics) or 1, now, job.starts_in_batches)
    if attempt.may_be_batch != attempt.is_batch:
        attempt.may_be_batch = attempt.is_batch
        job.outbox.checkpoints.note_change(shard)
    if (begun := _begun(job, news)) > attempt.begun:
        job.outbox.rollouts += begun - attempt.begun
        attempt.begun = begun
    if new := attempt.draws[had:]:
        for draw in new:
            if not PASS_FAIL.issuperset(draw.scores):
                job.closing.is_pass_fail = False
            if (rival := shard.earliest.get(draw.rollout)) and job.seeding.can_repeat(rival):
                job.compare_copies(shard.index, rival.draw.scores, draw.scores)
        job.note_speed(shard.index, worker, [draw.seconds for draw in new], 1, now)
        if _has_valid_score(job, news, new):
            job.retries.note_success(job.members[worker], now)
        job.has_heard_draws |= not attempt.is_batch
        shard.take(attempt, had)
    if attempt.asked_end is not None and (attempt.end < end or not shard.unstarted(attempt)):
        attempt.asked_end = None
    if attempt.end < end:
        attempt.is_trimmed = True
        job.shards.note_change(shard)
    elif shard.has_all_scores and news.state == "running":
        job.shards.touch(shard)


def _hear_end(job: JobState, shard: OpenShard, attempt: Attempt, news: News, now: float) -> None:
    if news.state == "finished" and (news.record or news.steps <= attempt.steps):
        _finish(job, shard, attempt, news, now)
        return
    # Its last news denies the rollouts that it had not begun. With no free slot it began none.
    is_released = news.state == "released" or news.cause == "preempted"
    had_no_slot = is_released and news.started is None and news.elapsed_s <= MIN_BEAT_S
    attempt.denied_from = attempt.steps if news.retry_s is not None or had_no_slot else attempt.started
    if is_released:
        attempt.ending = Ending("preempted", attempt.age_s / job.members[attempt.worker.id].slowness)
    job.shards.move(shard, attempt, "fail")
    if news.retry_s is not None:  # the team's word that nothing was drawn
        job.shards.delay(shard, retries.affected(attempt), now + news.retry_s)
        _rest_as_asked(job, attempt.worker.id, news.retry_s, now)
        job.note_failure(attempt, news.error)
    elif not is_released:
        fail(
            job,
            shard,
            attempt,
            news.cause or "error",
            news.error or "its scores did not arrive",
            now,
            is_between=news.is_between,
        )


def _rest_as_asked(job: JobState, worker: str, retry_s: float, now: float) -> None:
    most_s = 2 * max(retry_s, 1)  # so that other workers get the first turn at it
    job.members[worker].rest(now, min(most_s, job.retries.longest_wait_s))


def _finish(job: JobState, shard: OpenShard, attempt: Attempt, news: News, now: float) -> None:
    worker = attempt.worker.id
    if (record := news.record) and not 0 < news.steps <= attempt.steps:
        attempt.record, attempt.is_batch = record, True
        job.closing.is_pass_fail &= record.n == 1 and PASS_FAIL.issuperset(record.values(job.metrics)[::3])
        job.note_speed(shard.index, worker, [news.elapsed_s], job.shards.rollouts, now)
        if shard.whole and shard.whole.record:
            job.compare_copies(
                shard.index, shard.whole.record.values(job.metrics), record.values(job.metrics)
            )
    if attempt.worker.info.form == "shard":
        job.starts_in_batches = bool(attempt.record) or news.is_batch
    job.longest_attempt_s = max(job.longest_attempt_s, attempt.elapsed_s)
    if attempt.record and _has_valid_score(job, news, attempt.draws):
        job.retries.note_success(job.members[worker], now)
    attempt.denied_from = attempt.steps
    job.shards.move(shard, attempt, "finish")
    shard.take(attempt, len(attempt.draws))


def _has_valid_score(job: JobState, news: News, draws: list[Draw]) -> bool:
    if news.record:
        return not why_unfit(job.spec, news.record.values(job.metrics))
    low, high = job.spec.first_range or (float("-inf"), float("inf"))
    scored = [draw.scores for draw in draws if any(score is not None for score in draw.scores)]
    return bool(scored) and all(each[0] is None or low <= each[0] <= high for each in scored)


def declared_scores(spec: Spec, cause: LossCause) -> tuple[float | None, ...] | None:
    """The scores that the team gives to a draw that ends so, in the declared order of the metrics."""
    given = {"timeout": spec.score_on_timeout, "error": spec.score_on_error}.get(cause)
    if isinstance(given, dict):
        return tuple(map(given.get, spec.metrics or ()))
    return None if given is None else (given, *[None] * (len(spec.metrics or ()) - 1))


def fail(
    job: JobState,
    shard: OpenShard,
    attempt: Attempt,
    cause: LossCause,
    error: str,
    now: float,
    *,
    is_between: bool = False,
) -> None:
    """The running draw of an attempt that has just ended gets its declared score, or else is lost.

    If several rollouts were running, it is not known which of them failed, so all are lost. A generator that
    `is_between` two rollouts may have failed in neither.
    """
    scores, rollout = declared_scores(job.spec, cause), attempt.steps
    worker, is_replay = attempt.worker.id, rollout in shard.earliest
    ran_alone = (
        attempt.started == rollout + 1 and (shard.most == 1 or not attempt.is_batch) and not is_between
    )
    if scores and ran_alone:
        job.retries.note_success(job.members[worker], now)
        attempt.add(Draw(rollout, attempt.age_s, scores))
        job.shards.account(shard, attempt)
        shard.take(attempt, len(attempt.draws) - 1)
        is_hung = cause == "timeout" and job.learns_limit(shard.index)
        job.note_speed(shard.index, worker, [attempt.age_s], 1, now, is_hung=is_hung)
        if is_replay and attempt.worker.info.form != "rollout":  # it may never get past this rollout
            job.retries.strike(shard, attempt, now)
        job.note_failure(attempt, error)
        return
    attempt.ending = Ending(cause, attempt.age_s)
    job.shards.account(shard, attempt)
    was_waiting = bool(attempt.draws) and attempt.started == rollout  # to be cleared
    shard.crashed += [rollout] * (cause == "crashed")
    if not (is_replay or was_waiting) or attempt.worker.info.form != "rollout":
        job.retries.strike(shard, attempt, now)
    job.blame(attempt, error, now)


def time_out(job: JobState, shard: OpenShard, attempt: Attempt, now: float) -> None:
    """Its draw is hung. Its worker has a lease in which to deny the further ones that it was granted."""
    if not attempt.hung or attempt.hung.rollout != attempt.steps:
        attempt.hung = Hung(attempt.steps, now)
    if attempt.started < min(attempt.granted_to, shard.size) and now < attempt.hung.found_at + LEASE_S:
        attempt.asked_end = attempt.started
    else:
        _stop_hung(job, shard, attempt, now)


def _stop_hung(job: JobState, shard: OpenShard, attempt: Attempt, now: float) -> None:
    if attempt.hung and attempt.hung.rollout == attempt.steps:
        job.shards.stop(attempt, None, now)
        is_new = not job.members[attempt.worker.id].draws  # it may be setting up, as by pulling an image
        error = f"hung: no score for {attempt.age_s:.0f} s"
        may_have_paused = bool(attempt.returned and attempt.steps < attempt.returned[0])
        is_excused = may_have_paused or (is_new and job.learns_limit(shard.index))
        fail(job, shard, attempt, "timeout", error, now, is_between=is_excused)
    elif job.policy.kind == "none" and attempt.worker.info.form != "rollout":
        job.shards.stop(
            attempt, "preempted", now
        )  # the draw ended after all. A replay must not run beside it


def _hear_trial(job: JobState, worker: Profile, news: News, now: float) -> Reply:
    trial, member = job.trials.get(worker.id), job.members[worker.id]
    if not trial or trial.number != news.attempt:
        return Reply()
    usual = job.lengths.usual.get(job.shards.group_of[trial.shard])
    if news.state == "running":
        rollouts = news.end or job.shards.rollouts
        limit_s = (
            hangs.learnt_limit_s(job.spec, usual, rollouts, 0) if usual else PATIENCE * job.spec.deadline_s
        )
        if news.elapsed_s < limit_s:
            trial.heard_at = now
            return Reply(MAX_BEAT_S)
    del job.trials[worker.id]
    has_scored = news.state == "finished" and _has_valid_score(job, news, news.draws)
    if news.retry_s is not None or news.state == "released":  # it was handed back, and shows nothing
        _rest_as_asked(job, worker.id, news.retry_s or 0, now)
        job.seeding.to_check += [(trial.shard, trial.expected)] if trial.expected else []
    elif trial.expected:
        _check_seeding(job, trial.shard, trial.expected, news)
    elif trial.purpose == "slow":
        draw_s = news.elapsed_s / (job.shards.rollouts if news.record else max(news.steps, 1))
        is_quick = (
            has_scored and usual and draw_s < max(min(SLOW * usual.mean_s, 2 * usual.p99_s), MIN_SLOW_S)
        )
        member.quick_trials = member.quick_trials + 1 if is_quick else 0
        if member.quick_trials >= QUICK_TRIALS:
            job.lengths.forget(worker.id)
            job.mail.append(Recovered(worker.id))
    elif has_scored or (news.cause and not news.is_between and declared_scores(job.spec, news.cause)):
        job.retries.note_success(member, now)
        job.mail.append(Ended(worker.id))
    else:
        job.retries.excuse(worker.id, member)
        member.rest(now, job.retries.longest_wait_s)
        job.mail.append(Ended(worker.id, failures=1, is_failing=True))
        job.settle(now)
    return Reply()


def _check_seeding(job: JobState, shard: int, expected: Outcomes, news: News) -> None:
    if news.record and not news.draws:
        job.compare_copies(shard, expected[0], news.record.values(job.metrics), _begun(job, news))
    for draw in news.draws:
        job.compare_copies(shard, expected.get(draw.rollout, ()), draw.scores)
