"""Which reports of a batch were not saved, and why."""

from collections.abc import Iterator, Mapping

from clippool.ledger.jobs import Standing
from clippool.ledger.records import Closed
from clippool.model import limits
from clippool.model.errors import Unavailable
from clippool.model.report import PACKED, Refusal, why_invalid
from clippool.model.spec import Spec
from clippool.reducer.table import ROW, keep_valid, limits_of


def jobs_in(rows: bytes) -> memoryview:
    """The job of each packed report."""
    return memoryview(rows).cast("Q")[:: PACKED.size // 8]


def takes_all(job: Standing, run: bytes, assigned: bool) -> bool:
    """A quick test that none of a job's run has a refusal, so that a resent batch need not be searched."""
    if job is None:
        return False
    spec = (job.job if isinstance(job, Closed) else job).spec
    if (spec.task and not assigned) or keep_valid(run, limits_of(spec)) is not run:
        return False
    shards = memoryview(run).cast("I")[:: ROW.itemsize // 4]
    return not isinstance(job, Closed) or all(map(job.counted.__contains__, shards))


def refusals(rows: bytes, jobs: Mapping[int, Standing | Unavailable], assigned: bool) -> Iterator[Refusal]:
    """The refusals among the packed reports of these jobs. An open one has saved those that it may take."""
    for index, key in enumerate(jobs_in(rows)):
        if key not in jobs:
            continue
        if (job := jobs[key]) is None:
            yield Refusal(index, "unknown_job", "job: no job has this id")
            continue
        if isinstance(job, Unavailable):
            yield Refusal(index, "unavailable", str(job))
            continue
        _, shard, attempt, *values = PACKED.unpack_from(rows, index * PACKED.size)
        known = job.job if isinstance(job, Closed) else job
        if known.spec.task and not assigned:
            detail = f"ticket: job {known.id} has a task, so it takes only the reports of assigned shards"
            yield Refusal(index, "not_assigned", detail)
        elif problem := _why_invalid(known.spec, shard, attempt, *values):
            yield Refusal(index, "invalid", problem)
        elif isinstance(job, Closed) and shard not in job.counted:
            yield Refusal(index, "closed", f"job {known.id} closed without shard {shard}")


def _why_invalid(
    spec: Spec, shard: int, attempt: int, estimate: float, precision: float, n: float
) -> str | None:
    if shard >= spec.shards:
        return f"shard {shard} is out of range: the job's shards are 0 to {spec.shards - 1}"
    if attempt > limits.MAX_ATTEMPT:
        return f"attempt must be from 0 to {limits.MAX_ATTEMPT}, not {attempt}"
    return why_invalid(estimate, precision, n, spec.value_range)
