"""What the replicas' answers mean for a job."""

import logging
from collections.abc import Callable, Sequence

from clippool.model import limits
from clippool.model.report import Refusal
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.loading import load
from clippool.scheduler.jobs.outbox import Read, Save
from clippool.scheduler.jobs.saved import Saved
from clippool.scheduler.jobs.slices import Work

MAX_HOLD = 0.5  # of the deadline

logger = logging.getLogger(__name__)


def saved(job: TaskJob, step: Save, refused: Sequence[Refusal], now: float) -> None:
    """A refusal's index counts through the step's reports, and then its rollouts."""
    outbox = job.outbox
    for report in step.reports:
        if outbox.unsaved.get(report.shard) is report:
            del outbox.unsaved[report.shard]
    for rollout in step.rollouts:
        outbox.drop_rollout(rollout)
    shards = [each.shard for each in step.reports] + [each.shard for each in step.rollouts]
    for index in set(shards).difference(shards[refusal.index] for refusal in refused):
        if index in job.shards.done and not outbox.holds(index):
            outbox.checkpoints.delete(index)
    for refusal in refused:
        if refusal.code == "void":
            outbox.must_read = True
        elif refusal.index < len(step.reports):
            job.give_up(step.reports[refusal.index], refusal.detail[: limits.MAX_FAILURE_CHARS], now)
        elif job.shards.saves_singly:
            logger.warning(
                "job %s goes on with whole shards, as a rollout was refused: %s", job.id, refusal.detail
            )
            job.shards.saves_singly, outbox.must_read = False, True
    outbox.done(step, now)


def read(job: TaskJob, saved: Saved, clock: Callable[[], float]) -> Work:
    job.keep_out(saved.without)
    if job.outbox.checkpoints.is_superseded_by(saved.checkpoints_version):
        job.is_superseded = True
        return
    now = clock()
    job.outbox.checkpoints.accepted_at = now - saved.age_s
    job.deadline_at = now - saved.age_s + job.spec.deadline_s + job.outbox.added_s
    lengthen(job, saved.deadline_s)
    if not job.shards.deck:
        job.hold_until = now - saved.age_s + MAX_HOLD * job.spec.deadline_s
    yield from load(job, saved, clock)
    job.outbox.done(Read(), clock())


def lengthen(job: TaskJob, deadline_s: float) -> None:
    if (more_s := deadline_s - job.spec.deadline_s - job.outbox.added_s) > 0:
        job.outbox.added_s += more_s
        job.deadline_at += more_s
