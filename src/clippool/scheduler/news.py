"""What a worker's news of an attempt means for its job."""

from collections.abc import Sequence

from clippool.model.report import why_invalid
from clippool.model.spec import Spec
from clippool.scheduler import tickets
from clippool.scheduler.attempts import Attempt
from clippool.scheduler.fleet import Worker
from clippool.scheduler.job import TaskJob
from clippool.scheduler.reports import ShardReport
from clippool.scheduler.retries import MIN_BEAT_S
from clippool.wire.work import MAX_BEAT_S, News, Record

RESEND_S = 0.25  # a record that is not yet saved


def hear(job: TaskJob, worker: Worker, zone: str, news: News, now: float) -> float | None:
    """Returns how soon the worker should speak of the attempt again, or None if never."""
    job.usage.note_news(news, worker.name)
    generation = tickets.generation_of(news.ticket)
    attempt = job.shards.attempt(news.shard, (news.attempt, generation, worker.name))
    attempt = attempt or job.take_up(worker, zone, news, generation, now)
    if attempt and attempt.report:
        return MAX_BEAT_S
    if news.record:
        if attempt:
            _hear_finished(job, attempt, news, news.record, now)
        elif not job.paces.member(worker.name).finished:  # it lost its race, but has shown its speed
            job.time(worker, None, news, now)
        is_unsaved = news.shard in job.outbox.unsaved or attempt in job.shards.attempts
        return _resend_s(job) if is_unsaved else None
    if not attempt:
        return None
    if news.state == "running":
        return attempt.beat_s if job.hear_running(attempt, news, now) else None
    if news.state == "released":
        job.release(attempt, now)
    elif news.retry_s is None:
        job.fail(attempt, news.error, now)
    else:
        job.defer(attempt, news.error, news.retry_s, now)
    return None


def _hear_finished(job: TaskJob, attempt: Attempt, news: News, record: Record, now: float) -> None:
    worker, values = attempt.worker, record.values(job.metrics)
    if not (reason := why_unfit(job.spec, values)):
        job.time(worker, attempt, news, now)
        report = ShardReport(
            news.shard, news.attempt, attempt.generation, record.unscored, values, worker.name
        )
        job.finish(attempt, report, now)
    elif attempt.id in job.shards.attempts[attempt].ended:  # it was said before
        job.release(attempt, now)
    else:
        job.fail(attempt, reason, now)


def _resend_s(job: TaskJob) -> float:
    """Parity peers pass a record on unless they soon hear that it is saved."""
    if job.outbox.is_failing:
        return MAX_BEAT_S
    return MIN_BEAT_S if job.policy.kind == "parity" else RESEND_S


def why_unfit(spec: Spec, values: Sequence[float]) -> str | None:
    if not spec.metrics:
        return why_invalid(values[0], values[1], values[2], spec.value_range)
    for at, name in enumerate(spec.metric_names):
        estimate, precision, n = values[3 * at : 3 * at + 3]
        reason = why_invalid(estimate, precision, n, spec.metrics[name].value_range)
        if reason and n:
            return f"metric {name!r}: {reason}"
    return None if any(values[2::3]) else "no metric has a score"
