"""Brings a job into line with what its replicas hold: when a scheduler takes it up, and after each redo."""

from collections import ChainMap
from collections.abc import Callable, Sequence
from itertools import islice

from msgspec.structs import replace

from clippool.model.censoring import Redos, afresh, losses_of
from clippool.model.provenance import (
    EVERY_ROLLOUT,
    PROVENANCE_FORMAT,
    RETRIED,
    LostDraw,
    Provenance,
    unpack_ran_by,
    unpack_scores,
    unpack_seconds,
)
from clippool.model.rollouts import ReportedRollout
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.jobs import accounting, checkpoints, hangs
from clippool.scheduler.jobs.attempts import Attempt, Ending
from clippool.scheduler.jobs.closing import PASS_FAIL
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.earlier_jobs import EarlierJobs
from clippool.scheduler.jobs.hearing import declared_scores
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.saved import Saved
from clippool.scheduler.jobs.slices import Work, each_in_slices
from clippool.scheduler.jobs.state import ANY_TEAM, subjects_of
from clippool.scheduler.jobs.watching import NO_WATCH, Watch, run_of

MAX_RECALLED_DRAWS = 4096
LOAD_WEIGHT = 10  # of a shard in a slice, beside its rollouts

_Length = tuple[int, str, float]  # a draw's shard, worker and seconds


def load(job: TaskJob, saved: Saved, clock: Callable[[], float]) -> Work:
    shards, outbox, is_first = job.shards, job.outbox, not job.shards.deck
    shards.is_loaded, shards.redone_in = False, saved.redone_in
    if saved.rows is not None:
        job.closing.add_saved(saved.rows)
        if job.adviser:
            job.adviser.add_saved(saved.rows, saved.sources)
    if is_first:
        # Before format 8, a redo finds a report only by its first worker.
        shards.saves_singly, job.shares_shards = saved.takes_rollouts, saved.format >= PROVENANCE_FORMAT
        outbox.checkpoints.has_older_readers = saved.format < checkpoints.HELD_FORMAT
        outbox.checkpoints.takes_last_scores = saved.format >= checkpoints.LAST_SCORES_FORMAT
        shards.note_earlier_redos(saved.generation, saved.redone_shards)
        job.screening.lacks_draws = bool(len(saved.shards) or saved.rollouts)
        _learn_range(job, saved)
    maybe_hung: list[_Length] = []
    yield from each_in_slices(
        range(len(saved.shards)), lambda at: _learn_from(job, saved, at, is_first, maybe_hung, clock())
    )
    _learn_unless_hung(job, maybe_hung, clock())
    yield from each_in_slices(
        list(saved.runners), lambda source: job.contributors.update(subjects_of(source))
    )
    redos, known = saved.redos, job.generation
    voided = redos.outlasting_all(saved.voided_losses, since=0 if is_first else known + 1)
    named = {index: at for index, at in redos.named_in.items() if at > known}
    is_restart, shards.redos = redos.restarted_in > known, redos
    if saved.generation > job.generation:
        shards.retry_spent()
    job.generation = max(saved.generation, job.generation)
    outbox.drop_void(named)
    _amend(job)
    _save_again(job, saved)
    queued = _with_unsaved(job, saved)
    done = {*saved.shards, *outbox.unsaved, *(at for at in queued if len(queued[at]) == shards.rollouts)}
    shards.partial = ChainMap(queued, saved.rollouts)  # type: ignore[arg-type]
    shards.void_before |= named
    redone = shards.reconcile(done, job.generation)
    weight = LOAD_WEIGHT + shards.rollouts
    yield from each_in_slices(
        sorted(named), lambda at: _start_afresh(job, at, named[at], is_restart, clock()), LOAD_WEIGHT
    )
    yield from each_in_slices(
        [*shards.open.values(), *shards.spent.values()], lambda each: _match(job, each, clock()), weight
    )
    yield from each_in_slices(redone, lambda index: _reopen(job, index, clock()), weight)
    if is_first:
        watches, earlier = {0: NO_WATCH}, EarlierJobs(shards)  # the first is by version
        if job.spec.from_job:
            yield from earlier.read(saved)
        yield from each_in_slices(
            sorted(saved.checkpoints),
            lambda at: _restore(job, at, saved, watches, earlier, clock()),
            weight,
        )
        unheard = {run_of(each.worker) for each in shards.live if each.listed}
        job.watcher.take_up(watches[max(watches)], unheard, outbox.checkpoints.accepted_at, clock())
        versions = [saved.checkpoints_version, *(version for version, _ in saved.checkpoints.values())]
        outbox.checkpoints.follow(max(versions), saved.age_s)
        outbox.checkpoints.generation = job.generation
    unknown = {index: lost for index, lost in voided.items() if index not in shards.done}
    for index in () if is_first else (*redone, *shards.open, *shards.spent):
        unknown.pop(index, None)
    yield from each_in_slices(
        sorted(unknown), lambda at: _recall_losses(job, at, unknown[at], clock()), weight
    )
    if redos.last_of_workers > known:
        yield from _follow_redos(job, redos, job.generation if is_first else known, clock)
    outbox.checkpoints.generation = job.generation
    job.drop_kept_out(clock())
    yield from each_in_slices(saved.stand_ins, lambda one: _relist(job, one, redos))
    shards.is_loaded, shards.to_revisit = True, {*shards.open, *shards.spent}
    yield from each_in_slices(sorted(shards.to_revisit), lambda index: _decide(job, index, clock()))


def _follow_redos(job: TaskJob, redos: Redos, known: int, clock: Callable[[], float]) -> Work:
    """Take away the draws of the workers that were redone after the `known` generation.

    They need not be kept out any more, since a verdict may have been lifted before this host heard of it.
    """

    def left_of(one: ReportedRollout) -> ReportedRollout:
        return replace(one, lost=redos.of_workers(one.lost, known)) if one.lost else one

    def follow_done(index: int) -> None:
        job.reported_losses[index] = redos.of_workers(job.reported_losses.get(index, ()), known)

    def follow_open(shard: OpenShard) -> None:
        if job.shards.get(shard.index) is not shard:
            return
        shard.counted = {at: left_of(one) for at, one in shard.counted.items()}
        if (lost := redos.of_workers(shard.carried.draws, known)) != shard.carried.draws:
            shard.recarry(lost)
            job.shards.note_change(shard)
        if theirs := [one for one in shard.valid() if redos.has_voided(one.subject[0], one.generation)]:
            job.void(shard, theirs, clock(), leaving=())
        job.settle(clock())

    for unsaved in job.outbox.unsaved_rollouts.values():
        unsaved.update({at: left_of(one) for at, one in unsaved.items()})
    yield from each_in_slices(list(job.reported_losses), follow_done)
    shards = [*job.shards.open.values(), *job.shards.spent.values()]
    yield from each_in_slices(shards, follow_open, LOAD_WEIGHT + job.shards.rollouts)


def _start_afresh(job: TaskJob, index: int, generation: int, is_restart: bool, now: float) -> None:
    """The job's team named this shard in a redo, which voids its running draws with its finished ones.

    It may have been named for being slow, so those are unknown, unless the redo spared no report.
    """
    if index not in job.shards.done and (reported := job.reported_losses.get(index)):
        job.reported_losses[index] = afresh(reported, is_restart=is_restart)
    if shard := job.shards.get(index):
        for attempt in list(shard.live):
            if job.shards.redos.restarted_in <= attempt.generation < generation:
                attempt.ending = Ending("retried")
                job.shards.stop(attempt, None, now)
        shard.recarry(afresh(shard.losses(), is_restart=is_restart))
        shard.counted = {at: one for at, one in shard.counted.items() if one.generation >= generation}
        earlier = [one for one in (*shard.valid(), *shard.recalled) if one.generation < generation]
        job.void(shard, earlier, now, leaving=())
        job.shards.note_change(shard)
        job.settle(now)


def _relist(job: TaskJob, stand_in: ReportedRollout, redos: Redos) -> None:
    if (lost := job.standing(redos.of_workers(stand_in.lost or (), stand_in.generation))) != stand_in.lost:
        unsaved = job.outbox.unsaved_rollouts.setdefault(stand_in.shard, {})
        unsaved.setdefault(stand_in.rollout, replace(stand_in, lost=lost, generation=job.generation))


def _decide(job: TaskJob, index: int, now: float) -> None:
    """Catch up with what was heard of a shard while its job was being loaded."""
    job.shards.to_revisit.remove(index)
    if shard := job.shards.get(index):
        job.shards.touched[index] = shard
        job.settle(now)


def _learn_range(job: TaskJob, saved: Saved) -> None:
    job.closing.is_pass_fail &= all(
        isinstance(one.scores, tuple) and PASS_FAIL.issuperset(one.scores)
        for shard in islice(saved.rollouts, MAX_RECALLED_DRAWS // job.shards.rollouts + 1)
        for one in saved.rollouts[shard]
        if one.scores is not None
    )


def _learn_from(
    job: TaskJob, saved: Saved, at: int, is_first: bool, maybe_hung: list[_Length], now: float
) -> None:
    """Recover from a saved report what an earlier scheduler knew: losses, shares, speeds and lengths."""
    shard, source, rollouts = saved.shards[at], saved.sources[at], job.shards.rollouts
    if not isinstance(source, str) and source.lost and shard not in job.reported_losses:
        job.reported_losses[shard] = losses_of(source)
    if not is_first:
        return
    if not (isinstance(source, str) or saved.takes_rollouts) and source.others:
        job.shared[shard] = source
    name, team = subjects_of(source)[0]
    member = job.members[worker := id_of(name, None if team == ANY_TEAM else team)]
    member.taken += not job.spec.from_job
    if not (isinstance(source, str) or job.spec.from_job):
        job.closing.lengths.note_shard(shard, source.seconds)
    if at % max(len(saved.shards) * rollouts // MAX_RECALLED_DRAWS, 1) or isinstance(source, str):
        return
    job.closing.is_pass_fail &= bool(source.scores) and PASS_FAIL.issuperset(unpack_scores(source.scores))
    if job.spec.from_job:  # they may be another fleet's
        return
    if saved.rows is not None:
        member.note_estimate(float(saved.rows["values"][at, 0, 0]))
    lengths = {at: each for at, each in enumerate(unpack_seconds(source.seconds)) if each is not None}
    if lengths:
        member.first_dealt_at = member.first_dealt_at or now
    for rollout in _scored_as_hung(job, shard, source):
        if lengths.get(rollout, 0) >= hangs.MIN_LIMIT_S:
            maybe_hung.append((shard, worker, lengths.pop(rollout)))
    if lengths:
        job.note_speed(shard, worker, [*lengths.values()], 1 if source.scores else rollouts, now)


def _scored_as_hung(job: TaskJob, shard: int, source: Provenance) -> list[int]:
    """The report's rollouts that have the scores which a learnt limit would give."""
    if not ((declared := declared_scores(job.spec, "timeout")) and job.learns_limit(shard)):
        return []
    row = [score for _, score in sorted(zip(job.metrics or [""], declared, strict=True))]
    scores = [*unpack_scores(source.scores)]
    return [at // len(row) for at in range(0, len(scores), len(row)) if scores[at : at + len(row)] == row]


def _learn_unless_hung(job: TaskJob, lengths: list[_Length], now: float) -> None:
    """No report says which draws hung. Those did that came near the limit which the others give."""
    if lengths:
        job.lengths.update(now)
    for shard, worker, seconds in lengths:
        usual = job.lengths.usual.get(group := job.shards.group_of[shard])
        if not usual or 2 * seconds < hangs.learnt_limit_s(job.spec, usual, 1, 0):
            job.note_speed(shard, worker, [seconds], 1, now)
        else:
            job.stopped[group].add(job.spec, seconds, now)


def _amend(job: TaskJob) -> None:
    """Once `seeded` is withdrawn and the shards that relied on it are redone, they go again in full."""
    if job.seeding.holds or job.outbox.to_amend:
        return
    waived, job.waived = job.waived, {}
    for shard in waived.values():
        shard.least_generation = job.generation
        if shard.is_saved_whole:
            job.queue_report(shard, job.fold(shard))
        else:
            for rollout in list(shard.counted.values()):
                job.queue_rollout(shard, replace(rollout, generation=job.generation))
        if job.adviser and shard.index in job.shards.done:
            job.adviser.add(shard.index, job.fold(shard))


def _save_again(job: TaskJob, saved: Saved) -> None:
    """A rollout that only some replicas have is sent again, since its worker may have forgotten it."""
    unsure = set(saved.unsure)
    for index in sorted({index for index, _ in unsure}):
        for one in saved.rollouts.get(index, ()):
            if (index, one.rollout) in unsure:
                job.outbox.unsaved_rollouts.setdefault(index, {})[one.rollout] = one


def _with_unsaved(job: TaskJob, saved: Saved) -> dict[int, Sequence[ReportedRollout]]:
    """The counted rollouts of each shard that has some which are still on their way."""
    found: dict[int, Sequence[ReportedRollout]] = {}
    for index, unsaved in job.outbox.unsaved_rollouts.items():
        both = *unsaved.values(), *saved.rollouts.get(index, ())
        found[index] = list({one.rollout: one for one in both if not one.is_pending}.values())
    return found


def _match(job: TaskJob, shard: OpenShard, now: float) -> None:
    """Make an open shard's counted rollouts the saved ones. The attempt of one that was redone is void."""
    excludes = job.eligibility.excludes
    saved = {one.rollout: one for one in job.shards.partial.get(shard.index, ()) if not one.is_pending}
    if shard.awaits_redo and not job.outbox.to_redo:
        shard.awaits_redo, shard.least_generation = False, job.generation
        job.shards.touch(shard)
    if gone := [shard.counted[rollout] for rollout in sorted(shard.counted.keys() - saved.keys())]:
        if all(excludes(one.worker, one.team or None) for one in gone):
            shard.least_generation = job.generation  # other workers' copies of them may count
        job.uncount(shard, [one.rollout for one in gone])
        attempts = list({shard.earliest[one.rollout].attempt: None for one in gone})
        sound = [one for one in attempts if not (one.is_recalled or excludes(*subject_of(one.worker.id)))]
        for attempt in [one for one in sound if one in shard.live]:
            job.shards.stop(attempt, "retried", now)
        job.void(shard, attempts, now, leaving=[loss for one in sound for loss in one.lost.draws])
    for rollout in sorted(saved.keys() - shard.counted.keys()):
        job.shards.recall(shard, saved[rollout])
        job.shards.touch(shard)
    job.settle(now)


def _reopen(job: TaskJob, index: int, now: float) -> None:
    """A redone shard's lost draws are still lost, but for those of a worker that is kept out."""
    job.waived.pop(index, None)
    reported = job.reported_losses.pop(index, ())
    if lost := [one for one in reported if not job.keeps_out(one.lost_by)]:
        shard = job.shards.opened(index)
        shard.recarry(one for one in lost if one.rollout not in shard.counted)
        job.shards.note_change(shard)
    _keep_sound_draws(job, index)
    job.settle(now)


def _recall_losses(job: TaskJob, index: int, lost: Sequence[LostDraw], now: float) -> None:
    """As `_reopen`, for reports that this scheduler never saw. A checkpoint may have some of these."""
    shard = job.shards.opened(index)
    listed = (loss for each in shard.valid() if each.listed for loss in each.listed.lost)
    known = {loss.rollout for loss in (*shard.losses(), *listed)}
    if EVERY_ROLLOUT not in known:
        shard.carry(loss for loss in lost if loss.rollout not in known)
    job.shards.note_change(shard)
    job.settle(now)


def _keep_sound_draws(job: TaskJob, index: int) -> None:
    """A redo of one worker voids all of a whole report. The other workers' draws in it still count."""
    if not (source := job.shared.pop(index, None)):
        return
    workers = [(name, None if team == ANY_TEAM else team) for name, team in subjects_of(source)]
    are_out = [job.eligibility.excludes(*each) for each in workers]
    if all(are_out) or not any(are_out) or (source.seconds and not source.scores):  # the last was one draw
        return
    job.shards.note_change(shard := job.shards.opened(index))
    if not 0 < 2 * len(source.seconds) * (len(job.metrics) or 1) == len(source.scores):
        # A large job's replicas keep no scores, and a sender may give one length for all.
        shard.carry([RETRIED])
        return
    columns = unpack_scores(source.scores, job.spec.metric_names)
    rows = zip(
        *(map(columns.__getitem__, job.metrics) if isinstance(columns, dict) else [columns]), strict=True
    )
    ran_by = unpack_ran_by(source.ran_by)
    for at, (scores, seconds) in enumerate(zip(rows, unpack_seconds(source.seconds), strict=True)):
        if seconds is not None and not are_out[by := ran_by[at] if ran_by else 0]:
            name, team = workers[by]
            one = ReportedRollout(
                job.id, index, at, scores, shard.next_attempt, job.generation, name, seconds, team=team
            )
            job.shards.adopt(shard, Attempt.recalled(one, len(job.metrics)))


def _restore(
    job: TaskJob, index: int, saved: Saved, watches: dict[int, Watch], earlier: EarlierJobs, now: float
) -> None:
    version, encoded = saved.checkpoints[index]
    checkpoint = checkpoints.decode(encoded).after(saved.redos, index, job.key)
    if checkpoint.job_key == job.key:  # an earlier release saves no watch, and then none before it holds
        watches[version] = checkpoint.watch or watches.get(version, NO_WATCH)
    if checkpoint.draws_differ:
        job.seeding.holds, job.outbox.checkpoints.draws_differ = False, True
    is_left_out = checkpoint.job_key != job.key and index in job.left_out_shards
    if index not in job.shards.done and not is_left_out:
        _take_up(job, index, checkpoint, earlier, now)
        job.settle(now)
    elif not job.outbox.holds(index):
        job.outbox.checkpoints.delete(index)


def _take_up(
    job: TaskJob, index: int, checkpoint: checkpoints.Checkpoint, earlier: EarlierJobs, now: float
) -> None:
    """Take up another scheduler's attempts. Their workers have a lease in which to tell of them."""
    shards, shard = job.shards, job.shards.opened(index)
    shard.recarry(checkpoint.losses)  # it also has any that were saved as pending
    shards.touch(shard)
    if checkpoint.job_key != job.key:  # its attempts ended with their job
        kept = [
            each for each in checkpoint.attempts if not job.eligibility.excludes(*subject_of(each.worker))
        ]
        shard.carry(earlier.left_by(shard, kept, checkpoint.job_key))
        return
    shard.next_attempt = max(shard.next_attempt, checkpoint.next_attempt)
    for one in checkpoint.last_scores if checkpoint.generation == job.generation else ():
        if one.rollout not in shard.counted:
            shards.recall(shard, one)
            job.queue_rollout(shard, one)
            job.contributors.add((one.worker, one.team or None))
    for rollout, saved in shard.counted.items():
        job.closing.lengths.note(index, rollout, saved.seconds)
    for each in checkpoint.attempts:
        if each.generation < shards.void_before.get(index, 0):
            if shards.redos.restarted_in <= each.generation:
                shard.carry(afresh(accounting.left_by(shard, each, shards.saves_singly), is_restart=False))
            continue
        is_saved = all(at in shard.counted for at in range(each.first, each.end))
        if (attempt := Attempt.restored(index, each, now)).id not in shard.attempts and (
            each.lost or not is_saved
        ):
            job.members[each.worker].taken += not shard.attempts
            accounting.take_up_grant(shard, attempt, each)
            shards.start(shard, attempt)
            if is_saved:
                shards.move(shard, attempt, "fall_silent")
        elif heard := shard.attempts.get(attempt.id):
            accounting.take_up_grant(shard, heard, each)
            heard.note_beginning(each.began_s)
    shard.date_unlisted()
    for attempt in shard.valid():
        shards.account(shard, attempt)
    if shard.uncounted:
        shard.take_all_again(len(job.metrics))
