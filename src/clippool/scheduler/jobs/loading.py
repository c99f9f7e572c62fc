"""Brings a job into line with what its replicas hold: when a scheduler takes it up, and after each redo."""

from collections import ChainMap
from collections.abc import Callable, Collection, Container, Mapping, Sequence
from itertools import islice, zip_longest
from typing import NamedTuple

from msgspec.structs import replace

from clippool.model.censoring import afresh, has_age
from clippool.model.fleet import Subject
from clippool.model.provenance import (
    EVERY_ROLLOUT,
    RETRIED,
    LostDraw,
    Source,
    unpack_ran_by,
    unpack_scores,
    unpack_seconds,
    workers_of,
)
from clippool.model.rollouts import ReportedRollout
from clippool.model.rows import Rows
from clippool.scheduler.identities import id_of, subject_of
from clippool.scheduler.jobs import checkpoints
from clippool.scheduler.jobs.attempts import Attempt
from clippool.scheduler.jobs.closing import PASS_FAIL
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.job import ANY_TEAM, TaskJob
from clippool.scheduler.jobs.losses import NO_LOSSES
from clippool.scheduler.jobs.redone import relisted
from clippool.scheduler.jobs.slices import Work, each_in_slices
from clippool.scheduler.jobs.watching import NO_WATCH, Watch, run_of

MAX_RECALLED_DRAWS = 4096
LOAD_WEIGHT = 10  # of a shard in a slice, beside its rollouts


class Saved(NamedTuple):
    """What the replicas hold of an open job, less what is void."""

    generation: int
    shards: Sequence[int]  # the complete ones
    sources: Sequence[Source]  # of their reports
    age_s: float  # by the replicas, which close the job. It leaves out the time that they were down
    rows: Rows | None = None
    rollouts: Mapping[int, Sequence[ReportedRollout]] = {}  # by each other shard that has any
    checkpoints: Mapping[int, tuple[int, bytes]] = {}  # by shard, each with its version
    checkpoints_version: int = 0
    unsure: Sequence[tuple[int, int]] = ()  # the shard and index of each of `rollouts` that a quorum may lack
    takes_rollouts: bool = False
    voided_losses: Sequence[Mapping[int, Sequence[LostDraw]]] = ()  # by generation and then by shard
    redone_shards: Sequence[Container[int]] = ()  # by redo: those that it made void as a whole
    deadline_s: float = 0  # if it was lengthened
    runners: Collection[Source] = ()  # of the saved rows, so a redo of one of their workers voids something
    # The saved rollouts whose lost draws can be listed anew, as the pending lists that would change nothing.
    stand_ins: Sequence[ReportedRollout] = ()
    redone_in: Mapping[int, int] = {}  # by shard: the generation of the last redo that voided any of it
    named_in: Mapping[int, int] = {}  # likewise, of the last in which the job's team named it
    names_all_workers: bool = True  # of a report. If not, a redo finds it only by the first
    restarted_in: int = 0  # the generation of the last redo that spared no report


def load(job: TaskJob, saved: Saved, clock: Callable[[], float]) -> Work:
    shards, outbox, is_first = job.shards, job.outbox, not job.shards.deck
    shards.is_loaded = False
    if saved.rows is not None:
        job.closing.add_saved(saved.rows)
        if job.adviser:
            job.adviser.add_saved(saved.rows, saved.sources)
    if is_first:
        shards.saves_singly, job.shares_shards = saved.takes_rollouts, saved.names_all_workers
        shards.note_earlier_redos(saved.generation, saved.redone_shards)
        job.screening.lacks_draws = bool(len(saved.shards) or saved.rollouts)
        _learn_range(job, saved)
    yield from each_in_slices(
        range(len(saved.shards)), lambda at: _learn_from(job, saved, at, is_first, clock())
    )
    yield from each_in_slices(list(saved.runners), lambda source: job.contributors.update(_subjects(source)))
    voided = _outlasting(saved, since=0 if is_first else job.generation + 1)
    named = {index: at for index, at in saved.named_in.items() if at > job.generation}
    is_restart, shards.restarted_in, shards.redone_in = (
        saved.restarted_in > job.generation,
        saved.restarted_in,
        saved.redone_in,
    )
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
    yield from each_in_slices(
        redone,
        lambda index: _reopen(job, index, None if index in named else voided.get(index, ()), clock()),
        weight,
    )
    if is_first:
        watches = {0: NO_WATCH}  # by version
        yield from each_in_slices(
            sorted(saved.checkpoints),
            lambda at: _restore(job, at, *saved.checkpoints[at], watches, clock()),
            weight,
        )
        unheard = {run_of(each.worker) for each in shards.live if each.listed}
        job.watcher.take_up(watches[max(watches)], unheard, outbox.checkpoints.accepted_at, clock())
        versions = [saved.checkpoints_version, *(version for version, _ in saved.checkpoints.values())]
        outbox.checkpoints.follow(max(versions), saved.age_s)
    unknown = {index: lost for index, lost in voided.items() if index not in shards.done}
    for index in () if is_first else (*redone, *shards.open, *shards.spent):
        unknown.pop(index, None)
    yield from each_in_slices(
        sorted(unknown), lambda at: _recall_losses(job, at, unknown[at], clock()), weight
    )
    job.drop_kept_out(clock())
    yield from each_in_slices(saved.stand_ins, lambda one: _relist(job, one))
    shards.is_loaded, shards.to_revisit = True, {*shards.open, *shards.spent}
    yield from each_in_slices(sorted(shards.to_revisit), lambda index: _decide(job, index, clock()))


def _outlasting(saved: Saved, since: int) -> dict[int, list[LostDraw]]:
    """By shard: the lost draws that outlast the redos from this generation on."""
    found = dict[int, list[LostDraw]]()
    for generation, by_shard in enumerate(saved.voided_losses[since:], since):
        for index, listed in by_shard.items():
            is_named_since = saved.named_in.get(index, 0) > generation
            lost = afresh(listed, is_restart=saved.restarted_in > generation) if is_named_since else listed
            own = {loss.rollout for loss in lost}
            found[index] = [*(loss for loss in found.get(index, ()) if loss.rollout not in own), *lost]
    return {index: lost for index, lost in found.items() if lost}


def _cut_short(job: TaskJob, shard: OpenShard, attempt: Attempt) -> list[LostDraw]:
    """What a team's redo loses with a running attempt. The shard may have been named for being slow."""
    if job.shards.restarted_in > attempt.generation:
        return []
    if listed := attempt.listed:
        return [
            *afresh(listed.lost, is_restart=False),
            *shard.unseen(listed, "retried", job.shards.saves_singly),
        ]
    return shard.running_as_lost(attempt, "retried", attempt.age_s)


def _start_afresh(job: TaskJob, index: int, generation: int, is_restart: bool, now: float) -> None:
    """The job's team named this shard in a redo, which voids its running draws with its finished ones."""
    if index not in job.shards.done and (reported := job.reported_losses.get(index)):
        job.reported_losses[index] = [
            (one, id) for loss, id in reported for one in afresh([loss], is_restart=is_restart)
        ]
    if shard := job.shards.get(index):
        lost, shard.earlier_losses = shard.losses(), NO_LOSSES
        shard.keep_losses(afresh(lost, is_restart=is_restart))
        for attempt in [each for each in shard.live if each.generation < generation]:
            shard.keep_losses(_cut_short(job, shard, attempt))
        shard.counted = {at: one for at, one in shard.counted.items() if one.generation >= generation}
        job.void(
            shard, [one for one in (*shard.valid(), *shard.recalled) if one.generation < generation], now
        )
        job.shards.note_change(shard)
        job.settle(now)


def _relist(job: TaskJob, stand_in: ReportedRollout) -> None:
    if (anew := relisted(stand_in, job.eligibility)) is not stand_in:
        unsaved = job.outbox.unsaved_rollouts.setdefault(anew.shard, {})
        unsaved.setdefault(anew.rollout, replace(anew, generation=job.generation))


def _decide(job: TaskJob, index: int, now: float) -> None:
    """Catch up with what was heard of a shard while its job was being loaded."""
    job.shards.to_revisit.remove(index)
    if shard := job.shards.get(index):
        job.shards.touched[index] = shard
        job.settle(now)


def _subjects(source: Source) -> list[Subject]:
    names = workers_of(source)
    teams = () if isinstance(source, str) else source.teams
    return [
        (name, team or None) for name, team in zip_longest(names, teams[: len(names)], fillvalue=ANY_TEAM)
    ]


def _learn_range(job: TaskJob, saved: Saved) -> None:
    job.closing.is_pass_fail &= all(
        isinstance(one.scores, tuple) and PASS_FAIL.issuperset(one.scores)
        for shard in islice(saved.rollouts, MAX_RECALLED_DRAWS // job.shards.rollouts + 1)
        for one in saved.rollouts[shard]
        if one.scores is not None
    )


def _learn_from(job: TaskJob, saved: Saved, at: int, is_first: bool, now: float) -> None:
    """Recover from a saved report what an earlier scheduler knew: losses, shares, speeds and lengths."""
    shard, source, rollouts = saved.shards[at], saved.sources[at], job.shards.rollouts
    if not isinstance(source, str) and source.lost and shard not in job.reported_losses:
        job.reported_losses[shard] = [(loss, None) for loss in source.lost]
    if not is_first:
        return
    if not (isinstance(source, str) or saved.takes_rollouts) and source.others:
        job.shared[shard] = source
    name, team = _subjects(source)[0]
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
    if seconds := [each for each in unpack_seconds(source.seconds) if each is not None]:
        member.first_dealt_at = member.first_dealt_at or now
        job.note_speed(shard, worker, seconds, 1 if source.scores else rollouts, now)


def _amend(job: TaskJob) -> None:
    """Once `seeded` is withdrawn and the shards that relied on it are redone, they go again in full."""
    if job.seeding.holds or job.outbox.to_amend:
        return
    waived, job.waived = job.waived, {}
    for shard in waived.values():
        shard.least_generation = job.generation
        if shard.is_saved_whole:
            job.queue_report(shard, shard.fold(job.metrics, job.slowness))
        else:
            for rollout in list(shard.counted.values()):
                job.queue_rollout(shard, replace(rollout, generation=job.generation))
        if job.adviser and shard.index in job.shards.done:
            job.adviser.add(shard.index, shard.fold(job.metrics, job.slowness))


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
        for attempt in attempts:
            if not (attempt.is_recalled or excludes(*subject_of(attempt.worker.id))):
                shard.keep_losses(attempt.lost.draws)
        job.void(shard, attempts, now)
    for rollout in sorted(saved.keys() - shard.counted.keys()):
        job.shards.recall(shard, saved[rollout])
        job.shards.touch(shard)
    job.settle(now)


def _reopen(job: TaskJob, index: int, staying: Collection[LostDraw] | None, now: float) -> None:
    _keep_losses(job, index, staying)
    _keep_sound_draws(job, index)
    job.settle(now)


def _keep_losses(job: TaskJob, index: int, staying: Collection[LostDraw] | None) -> None:
    """A redone shard's lost draws are still lost, but for those of a worker that is kept out.

    Of the censored draws whose workers are not known here, a redo of workers says which are `staying`.
    """
    job.waived.pop(index, None)
    lost, excludes = job.reported_losses.pop(index, ()), job.eligibility.excludes
    kept = {loss for loss, _ in lost if staying is None or not has_age(loss)}.union(staying or ())
    if losses := [
        loss for loss, id in lost if (loss in kept if id is None else not excludes(*subject_of(id)))
    ]:
        (shard := job.shards.opened(index)).keep_losses(losses)
        shard.earlier_losers |= {loss: id for loss, id in lost if id}
        job.shards.note_change(shard)


def _recall_losses(job: TaskJob, index: int, lost: Sequence[LostDraw], now: float) -> None:
    """As `_keep_losses`, for reports that this scheduler never saw. A checkpoint may have some of these."""
    shard = job.shards.opened(index)
    listed = (loss for each in shard.valid() if each.listed for loss in each.listed.lost)
    known = {loss.rollout for loss in (*shard.losses(), *listed)}
    if EVERY_ROLLOUT not in known:
        shard.keep_losses(loss for loss in lost if loss.rollout not in known)
    job.shards.note_change(shard)
    job.settle(now)


def _keep_sound_draws(job: TaskJob, index: int) -> None:
    """A redo of one worker voids all of a whole report. The other workers' draws in it still count."""
    if not (source := job.shared.pop(index, None)):
        return
    workers = [(name, None if team == ANY_TEAM else team) for name, team in _subjects(source)]
    are_out = [job.eligibility.excludes(*each) for each in workers]
    if all(are_out) or not any(are_out) or (source.seconds and not source.scores):  # the last was one draw
        return
    job.shards.note_change(shard := job.shards.opened(index))
    if not (source.scores and source.seconds):  # a large job's replicas keep none, so they are unknown
        shard.keep_losses([RETRIED])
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
    job: TaskJob, index: int, version: int, encoded: bytes, watches: dict[int, Watch], now: float
) -> None:
    checkpoint = checkpoints.decode(encoded)
    if checkpoint.job_key == job.key:  # an earlier release saves no watch, and then none before it holds
        watches[version] = checkpoint.watch or watches.get(version, NO_WATCH)
    if checkpoint.draws_differ:
        job.seeding.holds, job.outbox.checkpoints.draws_differ = False, True
    is_left_out = checkpoint.job_key != job.key and index in job.left_out_shards
    if index not in job.shards.done and not is_left_out:
        _take_up(job, index, checkpoint, now)
        job.settle(now)
    elif not job.outbox.holds(index):
        job.outbox.checkpoints.delete(index)


def _take_up(job: TaskJob, index: int, checkpoint: checkpoints.Checkpoint, now: float) -> None:
    """Take up another scheduler's attempts. Their workers have a lease in which to tell of them."""
    shards, shard = job.shards, job.shards.opened(index)
    shard.earlier_losses = NO_LOSSES  # the checkpoint also has any that were saved as pending
    shard.keep_losses(checkpoint.losses)
    shards.touch(shard)
    if checkpoint.job_key != job.key:  # its attempts ended with their job
        for each in checkpoint.attempts:
            if not job.eligibility.excludes(*subject_of(each.worker)):
                lost = [*each.lost, *shard.unseen(each, "retried", shards.saves_singly)]
                shard.keep_losses([*lost, *shard.cleared_after(each, lost)])
        return
    shard.next_attempt = max(shard.next_attempt, checkpoint.next_attempt)
    for rollout, saved in shard.counted.items():
        job.closing.lengths.note(index, rollout, saved.seconds)
    for each in checkpoint.attempts:
        if each.generation < shards.void_before.get(index, 0):
            shard.keep_losses(_cut_short(job, shard, Attempt.restored(index, each, now)))
            continue
        is_saved = all(at in shard.counted for at in range(each.first, each.end))
        if (attempt := Attempt.restored(index, each, now)).id not in shard.attempts and (
            each.lost or not is_saved
        ):
            job.members[each.worker].taken += not shard.attempts
            shard.take_up_grant(attempt, each)
            shards.start(shard, attempt)
            if is_saved:
                shard.lose(attempt, each.lost)
                shards.move(shard, attempt, "fall_silent")
        elif heard := shard.attempts.get(attempt.id):
            shard.date(heard, each.began_s)
            shard.take_up_grant(heard, each)
    shard.date_unlisted()
    if shard.uncounted:
        shard.take_all_again(len(job.metrics))
