"""What a worker calls with each shard's outcome. The methods check, pack, spool and queue."""

import math
import operator
import os
import socket
import weakref
from asyncio import get_running_loop
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

from clippool.client.errors import Unsaved
from clippool.client.names import job_key, plain
from clippool.client.records import (
    Metrics,
    Source,
    readdressed,
    record_bytes,
    records_of_rows,
    with_provenance,
)
from clippool.client.reporting.blocks import AsyncClosesOnExit
from clippool.client.reporting.draws import (
    Length,
    Lost,
    RolloutsLost,
    Seconds,
    in_seconds,
    provenance_of,
    rollouts_provenance,
)
from clippool.client.reporting.outbox import Outbox
from clippool.client.reporting.sender import Sender, log
from clippool.model import limits
from clippool.model.errors import ClippoolError, Invalid
from clippool.model.job import Failure
from clippool.model.report import PACKED, packed, why_invalid
from clippool.model.scores import NO_SCORE, Score, read_rollouts, summary_of
from clippool.wire.rollouts import ABSENT, packed_outcome

if TYPE_CHECKING:
    from numpy.typing import ArrayLike

    from clippool.model.rows import Rows

Values = Sequence[Any] | Mapping[str, Any]  # an estimate, a precision and an n

_pack_plain = packed(1).pack


class _Nobody(str):
    __slots__ = ()


NOBODY = _Nobody()  # as a reporter's worker: its reports name none. A plain "" is more often a mistake


def worker_name(worker: str | None) -> str:
    if worker is NOBODY:
        return ""
    if worker is None:
        return f"{socket.gethostname()[:100]}-{os.getpid()}"
    if not (isinstance(worker, str) and 0 < len(worker) <= limits.MAX_WORKER_CHARS and worker.isprintable()):
        raise Invalid(f"worker must be 1 to {limits.MAX_WORKER_CHARS} printable characters")
    return plain(worker)


def _whole(name: str, value: Any, most: int) -> int:
    try:
        if 0 <= (number := operator.index(value)) <= most:
            return number
    except TypeError:
        pass
    raise Invalid(f"{name} must be an integer from 0 to {most:,}, not {value!r}")


def _number(name: str, value: Any) -> float:
    try:
        return float(value)
    except (TypeError, ValueError, OverflowError):
        raise Invalid(f"{name} must be a number, not {value!r}") from None


def _values(estimate: Any, precision: Any, n: Any) -> tuple[float, float, float]:
    if type(estimate) is float is type(precision) and type(n) is int and n < 2**53:
        values: tuple[float, float, float] = estimate, precision, n
    else:
        precision = math.inf if precision is None else _number("precision", precision)
        values = _number("estimate", estimate), precision, _number("n", n)
    if why := why_invalid(*values):
        raise Invalid(why)
    return values


def _values_of_metric(name: str, given: Values | None) -> tuple[float, float, float]:
    if given is None:
        return NO_SCORE
    try:
        return _values(**given) if isinstance(given, Mapping) else _values(*given)
    except TypeError:
        raise Invalid(f"metric {name!r} must be (estimate, precision, n) or None, not {given!r}") from None
    except Invalid as error:
        raise Invalid(f"metric {name!r}: {error}") from None


def _score(name: str, value: Any) -> float:
    if value is None:
        return ABSENT
    if not abs(score := _number(name, value)) < limits.MAX_ESTIMATE:
        raise Invalid(f"{name} must be finite and under 1e50 in size, or None for no score, not {score}")
    return score


def _length(seconds: Any) -> float:
    if seconds is None:
        return ABSENT
    with suppress(TypeError, ValueError, OverflowError):
        if 0 <= (length := in_seconds(seconds)) <= limits.MAX_DEADLINE_S:
            return length
    raise Invalid(f"seconds must say how long the rollout ran, not {seconds!r:.80}")


def _checked_names(names: Iterable[str]) -> Metrics:
    """Check metric names here, since the service would refuse the whole batch at every try."""
    metrics = tuple(names)
    for name in metrics:
        if not (isinstance(name, str) and 0 < len(name) <= limits.MAX_NAME_CHARS and name.isprintable()):
            raise Invalid(f"a metric's name must be 1 to {limits.MAX_NAME_CHARS} printable characters")
    if len(set(metrics)) != len(metrics) or len(metrics) > limits.MAX_METRICS:
        raise Invalid(f"a report may have {limits.MAX_METRICS} metrics, each named once")
    return tuple(map(plain, metrics))


class Reporting:
    """The methods that `Reporter` and `AsyncReporter` share."""

    _sender: Sender

    def _queue(self, job: str, records: bytes, source: Source | None = None) -> None:
        raise NotImplementedError

    def _queue_failure(self, job: str, failure: Failure) -> None:
        raise NotImplementedError

    def _wake(self) -> None:
        raise NotImplementedError

    def _ids(self, key: int, shard: int, attempt: int, generation: int, unscored: int) -> tuple[int, ...]:
        shard = _whole("shard", shard, limits.MAX_SHARDS - 1)
        least = self._sender.failures.next_attempts.get((key, shard), 0)
        are_ints = type(attempt) is type(generation) is type(unscored) is int
        if are_ints and not (attempt or generation or unscored):
            return shard, least, 0, 0
        return (
            shard,
            max(_whole("attempt", attempt, limits.MAX_ATTEMPT), least),
            _whole("generation", generation, limits.MAX_GENERATION),
            _whole("unscored", unscored, limits.MAX_UNSCORED),
        )

    @property
    def worker(self) -> str:
        return self._sender.outbox.worker

    @property
    def saved(self) -> int:
        """How many reports the service has saved. Here and below, a single rollout counts as a report."""
        return self._sender.saved

    @property
    def conflicting(self) -> int:
        """How many of those differed from a report that a running job already had for their shard."""
        return self._sender.conflicting

    @property
    def pending(self) -> int:
        """How many reports the service has not yet saved or refused for good."""
        return self._sender.outbox.pending

    @property
    def late(self) -> list[Unsaved]:
        """Reports that came after their job closed. That is normal for a straggler, so nothing is raised."""
        return list(self._sender.late)

    def report(
        self,
        job: str,
        shard: int,
        estimate: float | None = None,
        precision: float | None = None,
        n: int | None = None,
        attempt: int = 0,
        *,
        unscored: int = 0,
        generation: int = 0,
        metrics: Mapping[str, Values | None] | None = None,
        lost: Lost | None = None,
        seconds: Seconds | None = None,
        others: Iterable[str] | None = None,
    ) -> None:
        """Queue one shard's report. `precision` is 1 / the variance of `estimate`; None or inf if no spread.

        With named metrics, `metrics` has each one's (estimate, precision, n) in place of those three.
        `lost`, `seconds` and `others` are as in `report_scores`, but `seconds` is of the whole shard.
        Raises `Invalid` at once for what no job could accept. Other refusals come from `flush`.
        """
        ids = self._ids(key := job_key(job), shard, attempt, generation, unscored)
        names: Metrics = ()
        try:
            if metrics is None:
                record = _pack_plain(key, *ids, 0, *_values(estimate, precision, n))
            elif metrics and isinstance(metrics, Mapping) and estimate is precision is n is None:
                names = tuple(sorted(_checked_names(metrics)))
                values = [value for name in names for value in _values_of_metric(name, metrics[name])]
                record = packed(len(names)).pack(key, *ids, 0, *values)
            else:
                raise Invalid(
                    "metrics must be a dict by name, and takes the place of estimate, precision and n"
                )
            source = Source(self.worker, names) if names else None
            if lost is not None or seconds is not None or others is not None:
                provenance = provenance_of(self.worker, lost, seconds, others)
                record, source = with_provenance(record, Source(self.worker, names), provenance)
        except Invalid as error:
            raise Invalid(f"{job} shard {shard}: {error}") from None
        self._queue(job, record, source)

    def report_scores(
        self,
        job: str,
        shard: int,
        scores: Iterable[Score],
        attempt: int = 0,
        *,
        generation: int = 0,
        lost: Lost | None = None,
        seconds: Seconds | None = None,
        others: Iterable[str] | None = None,
    ) -> None:
        """Queue the report that summarizes the rollouts: each a score, a dict of scores by metric, or None.

        None, or a dict with no score for the job's first metric, is `unscored`. With no score at all, the
        shard has failed.

        A report with an `attempt` above 0, or for a shard that has failed, stands in for scores that nobody
        saw, and the interval allows for them. `lost` replaces that assumption: it lists each run of a rollout
        that gave no score, as a `LostDraw`, and is empty if the earlier attempts never started. `seconds` is
        how long each scored run took, or the whole shard. If every report gives it, preempted runs are
        corrected for their age. `others` names any other workers that ran some of the rollouts.
        """
        key = job_key(job)
        summary = summary_of(rollouts := read_rollouts(scores))
        if summary is None:
            self.fail(job, shard, "no rollout gave a score", attempt)
            return
        names = _checked_names(summary.metrics)
        ids = self._ids(key, shard, attempt, generation, summary.unscored)
        record = packed(len(names) or 1).pack(key, *ids, 0, *summary.values)
        source = Source(self.worker, names, plain(summary.unscored_of)) if names else None
        if lost is not None or seconds is not None or others is not None:
            provenance = provenance_of(self.worker, lost, seconds, others, rollouts, names)
            record, source = with_provenance(record, source or Source(self.worker, ()), provenance)
        self._queue(job, record, source)

    def report_rollout(
        self,
        job: str,
        shard: int,
        rollout: int,
        scores: Score,
        uri: str | os.PathLike[str] | None = None,
        seconds: Length | None = None,
        *,
        attempt: int = 0,
        generation: int = 0,
        lost: RolloutsLost | None = None,
    ) -> None:
        """Queue the outcome of one of a shard's rollouts. The service folds those into the shard's report.

        `scores` is a number, a dict of numbers by metric, or None if the rollout has no score. `uri` says
        where its transcript is, and `seconds` how long it ran. `attempt` and `lost` are as in
        `report_scores`, and a lost draw may also be just its cause, or (cause, age_s).
        Raises `Invalid` at once for what no job could accept. Other refusals come from `flush`.
        """
        key = job_key(job)
        try:
            ids = self._ids(key, shard, attempt, generation, 0)[:3]
            index = _whole("rollout", rollout, limits.MAX_UNSCORED)
            names: Metrics = ()
            given: Any = scores if type(scores) in (float, int, bool) else read_rollouts([scores])[0]
            if not isinstance(given, dict):
                values = [_score("scores", given)]
            else:
                names = tuple(sorted(_checked_names(given)))
                values = [_score(f"metric {name!r}", given[name]) for name in names] or [ABSENT]
            record = packed_outcome(len(values)).pack(key, *ids, index, _length(seconds), *values)
            source = Source(self.worker, names, are_rollouts=True)
            provenance = rollouts_provenance(source.worker, index, uri, lost)
        except Invalid as error:
            raise Invalid(f"{job} shard {shard} rollout {rollout}: {error}") from None
        self._queue(job, *with_provenance(record, source, provenance))

    def report_rollouts(
        self,
        job: str,
        shards: "ArrayLike",
        rollouts: "ArrayLike",
        scores: "ArrayLike | Mapping[str, ArrayLike] | Iterable[Score]",
        uris: Iterable[str | os.PathLike[str] | None] | None = None,
        seconds: "ArrayLike | Sequence[Length | None] | None" = None,
        *,
        attempts: "ArrayLike" = 0,
        generation: "ArrayLike" = 0,
        lost: Iterable[RolloutsLost | None] | None = None,
    ) -> None:
        """As `report_rollout`, from columns. A number fills its column. A bad score is refused alone.

        `scores` has an item for each rollout, or is a dict or data frame with a column for each metric.
        """
        from clippool.client.reporting.rollout_columns import pack_rollouts, score_columns  # loads numpy

        by_metric = score_columns(scores)
        names = () if list(by_metric) == [None] else tuple(sorted(_checked_names(by_metric)))
        columns = [by_metric[name] for name in names] or [by_metric[None]]
        ids = job_key(job), shards, attempts, generation, self._sender.failures.next_attempts
        source = Source(self.worker, names, are_rollouts=True)
        by_source = pack_rollouts(ids, rollouts, columns, seconds, uris, lost, source)
        self._sender.outbox.check_room(sum(map(len, by_source.values())), source)  # for all, or for none
        for alike, records in by_source.items():
            self._queue(job, records, alike)

    def report_many(
        self,
        job: str,
        shards: "ArrayLike",
        estimates: "ArrayLike",
        precisions: "ArrayLike | None",
        ns: "ArrayLike",
        attempts: "ArrayLike" = 0,
        *,
        unscored: "ArrayLike" = 0,
        generation: "ArrayLike" = 0,
    ) -> None:
        """Queue reports from columns. A scalar fills its column. One with bad values is refused alone."""
        from clippool.client.reporting.columns import pack_columns  # loads numpy

        columns = shards, estimates, precisions, ns, attempts, unscored, generation
        self._queue(job, pack_columns(job_key(job), *columns, self._sender.failures.next_attempts))

    def report_rows(self, rows: "Rows | bytes | bytearray | memoryview") -> None:
        """Queue packed reports: an array of `model.rows.REPORT`, or its bytes. They may span jobs."""
        if not isinstance(rows, bytes | bytearray | memoryview):
            from clippool.client.reporting.columns import bytes_of_rows

            rows = bytes_of_rows(rows)
        rows = bytes(rows)
        if len(rows) % PACKED.size:
            raise Invalid(f"rows must be a whole number of {PACKED.size}-byte reports, not {len(rows)} bytes")
        self._queue("", records_of_rows(rows))

    def report_records(
        self,
        records: "Rows | bytes | bytearray | memoryview",
        metrics: Sequence[str] = (),
        *,
        unscored_of: str = "",
        lost: Lost | None = None,
        seconds: Seconds | None = None,
        scores: Iterable[Score] | None = None,
        others: Iterable[str] | None = None,
        uris: Iterable[str] | None = None,
        ran_by: Sequence[str] = (),
    ) -> None:
        """As `report_rows`, for `model.rows.report_dtype`, which has every field of a report.

        `metrics` is the sorted names of the columns of `values`, or empty for the one unnamed metric.
        `unscored_of` is the one whose rollouts `unscored` counts, if that may not be the job's first.
        `lost`, `seconds`, `scores` and `others` are as in `report_scores`, and hold for each of the records.
        `uris` says where the transcript of each of `scores` is, and `ran_by` who ran it: one of `others`, or
        else this worker.
        """
        names = _checked_names(metrics) if metrics is not None and len(metrics) else ()
        if unscored_of and unscored_of not in names:
            raise Invalid(f"unscored_of must be one of metrics, not {unscored_of!r}")
        if names and list(names) != sorted(names):
            raise Invalid(f"metrics must be sorted, as the records' columns are, not {names}")
        if type(records) is not bytes:
            if isinstance(records, bytes | bytearray | memoryview):
                records = bytes(records)
            else:
                from clippool.client.reporting.columns import bytes_of_records

                records = bytes_of_records(records, len(names) or 1)
        if len(records) % (size := record_bytes(names)):
            raise Invalid(f"records must be a whole number of {size}-byte reports, not {len(records)} bytes")
        source = Source(self.worker, names, plain(unscored_of)) if names else None
        if lost is not None or seconds is not None or others is not None or uris is not None:
            rollouts = () if scores is None else read_rollouts(scores)
            provenance = provenance_of(self.worker, lost, seconds, others, rollouts, names, uris, ran_by)
            records, source = with_provenance(records, source or Source(self.worker, ()), provenance)
        self._queue("", records, source)

    def resend(self, job: str | None = None, *, to: str | None = None, generation: int | None = None) -> int:
        """Queue the refused reports and failures that the spool kept, or only one job's, and return how many.

        With `to`, they go to that job in place of their own, as those of a closed or misspelt job must.
        `generation` replaces their own. Without it, void reports stay void: they go to no other job.
        Those that `to` was submitted without are refused as void.
        """
        outbox = self._sender.outbox
        if (spool := outbox.spool) is None:
            raise Invalid("only a reporter with a spool folder of its own keeps refused reports")
        from clippool.client.spool import refused

        paths, count, key = refused.files_in(spool.folder, job), 0, None if to is None else job_key(to)
        if generation is not None:
            generation = _whole("generation", generation, limits.MAX_GENERATION)
        jobs = len({refused.key_in(path) for path in paths})
        if (to is not None or generation is not None) and jobs > 1:
            raise Invalid(f"{spool.folder} has refused reports of {jobs} jobs: say which to send")
        if outbox.closed:
            raise ClippoolError("the reporter is closed")
        try:
            for path in paths:
                code, given = refused.code_in(path), generation
                are_moved = refused.are_moved(path) and generation is None
                if given is None and key and refused.key_in(path) != f"{key:016x}":
                    if code == "void":
                        spool.leave(f"{path} has reports that a redo made void, so it goes to no other job")
                        continue
                    # A misspelt id had the right job's generations. Those of a real job end with it.
                    given = None if code == "unknown_job" else 0
                    are_moved |= code != "unknown_job"
                if path.suffix == refused.FAILURE_SUFFIX:
                    count += self._resend_failure(path, to and plain(to), given)
                else:
                    count += self._resend_file(path, to and plain(to), given, are_moved)
        finally:
            self._wake()
        return count

    def _resend_failure(self, path: Path, to: str | None, generation: int | None) -> int:
        outbox = self._sender.outbox
        assert outbox.spool
        if (one := outbox.spool.read_failure(path)) is None:
            return 0
        one.job = to or one.job
        if generation is not None:
            one.generation, one.at_ms = generation, 0
        if copy := outbox.spool.keep_failure(one):
            outbox.spool.settle_failure(path, one.job, "")
        outbox.expect_earlier_failure(one.job)
        self._sender.adopt_failure(copy or path, one)
        return 1

    def _resend_file(self, path: Path, to: str | None, generation: int | None, are_moved: bool) -> int:
        outbox, count = self._sender.outbox, 0
        assert outbox.spool
        if (taken := outbox.spool.take(path)) is None:
            return 0
        segment, entries = taken
        try:
            is_copied = True
            for entry in entries:
                name, records = to or entry.job, entry.records
                key = job_key(name) if name else None  # which also lets an error name the job
                if to or generation is not None:
                    records = readdressed(records, entry.source, key, generation)
                source = entry.source._replace(are_moved=are_moved)
                is_copied &= outbox.arrive(name, records, source, follows_failures=True)
                count += len(records) // entry.source.record_bytes
        except BaseException:
            segment.unlock()
            raise
        outbox.spool.let_go(segment, is_copied)
        return count

    def fail(self, job: str, shard: int, error: str | BaseException, attempt: int = 0) -> None:
        """Record why an attempt gave no report. The shard stays missing, and is never scored as zero."""
        key = job_key(job)
        job = plain(job)
        text = f"{type(error).__name__}: {error}" if isinstance(error, BaseException) else str(error)
        failure = Failure(
            _whole("shard", shard, limits.MAX_SHARDS - 1),
            _shortened(text).encode(errors="replace").decode(),
            self.worker,
            _whole("attempt", attempt, limits.MAX_ATTEMPT),
        )
        self._sender.failures.remember(key, failure)
        self._queue_failure(job, failure)


def _shortened(text: str) -> str:
    """A traceback's last lines say the most, so the cut is in the middle."""
    head = limits.MAX_FAILURE_CHARS // 4
    tail = limits.MAX_FAILURE_CHARS - head - len(" ... ")
    return text if len(text) <= limits.MAX_FAILURE_CHARS else f"{text[:head]} ... {text[-tail:]}"


def _log_if_abandoned(outbox: Outbox, pid: int) -> None:
    if pid == os.getpid() and not outbox.closed and (count := outbox.pending):
        log.error("an AsyncReporter was never closed, and %d of its reports may not be saved", count)


class AsyncReporter(Reporting, AsyncClosesOnExit):
    """From `AsyncClient.reporter`. Call it only on the client's event loop."""

    def __init__(self, sender: Sender) -> None:
        self._sender = sender
        weakref.finalize(sender, _log_if_abandoned, sender.outbox, os.getpid())

    def _queue(self, job: str, records: bytes, source: Source | None = None) -> None:
        get_running_loop()  # off the loop, raise before the report is taken
        self._sender.outbox.add(job, records, source)
        self._wake()
        if spool := self._sender.outbox.spool:
            spool.syncer.cover_call()

    def _wake(self) -> None:
        self._sender.send_next()

    def _queue_failure(self, job: str, failure: Failure) -> None:
        get_running_loop()
        self._sender.take_failure(job, failure)
        self._wake()

    async def flush(self, timeout: float | None = None) -> None:
        """Wait until the service has answered for every report and failure so far, or for `timeout`.

        Raises `Undelivered` for those refused since the last flush, and for those unsent, which stay queued.
        """
        await self._sender.flush(timeout)

    async def close(self, timeout: float | None = None) -> None:
        """Flush, and stop. What is unsent then survives only in the spool."""
        await self._sender.close(timeout)
