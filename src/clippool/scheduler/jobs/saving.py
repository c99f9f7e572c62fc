"""What the replicas' answers mean for a job."""

from collections.abc import Sequence

from clippool.model import limits
from clippool.model.provenance import Source
from clippool.model.report import Refusal
from clippool.model.rows import Rows
from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.jobs.outbox import Save

MAX_HOLD = 0.5  # of the deadline


def saved(job: TaskJob, step: Save, refused: Sequence[Refusal], now: float) -> None:
    for report in step.reports:
        if job.outbox.unsaved.get(report.shard) is report:
            del job.outbox.unsaved[report.shard]
    for refusal in refused:
        if refusal.code == "void":
            job.outbox.must_read = True
        else:
            job.give_up(step.reports[refusal.index], refusal.detail[: limits.MAX_FAILURE_CHARS], now)
    job.outbox.done()


def read(
    job: TaskJob,
    generation: int,
    shards: Sequence[int],
    sources: Sequence[Source],
    age_s: float,
    now: float,
    rows: Rows | None = None,
) -> None:
    """`age_s` is the replicas', which close the job. It leaves out the time that they were down."""
    job.deadline_at = now - age_s + job.spec.deadline_s
    if not job.shards.deck:
        job.hold_until = now - age_s + MAX_HOLD * job.spec.deadline_s
    job.reconcile(generation, shards, sources, rows, now)
    job.drop_kept_out(now)
    job.outbox.done()
