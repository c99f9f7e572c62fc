"""The bodies of `close` and `redo`, and what `peek`, `wanted` and `explain` answer."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from clippool.model import limits
from clippool.model.ranges import Ranges
from clippool.model.report import CountedReport
from clippool.model.result import Failure
from clippool.model.rollouts import CountedRollout
from clippool.model.shardset import ShardSet
from clippool.model.traces import Logs

Generation = Annotated[int, Meta(ge=0, le=limits.MAX_ATTEMPT)]
WorkerName = Annotated[str, Meta(max_length=limits.MAX_WORKER_CHARS)]


class Close(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """`expect` is the shards that were computed, or their count. A redo past `generation` undoes it."""

    expect: Annotated[int, Meta(ge=0, le=limits.MAX_SHARDS)] | Ranges | None = None
    generation: Generation | None = None  # by default the job's, when the call arrives


class FailedAttempt(Failure, frozen=True):
    """Why an attempt at a shard gave no report. A redo of the shard past `generation` undoes it.

    A dry run with `at_ms`, a Unix time, learns the generation that the job had then.
    """

    generation: Generation | None = None  # by default the job's, when the call arrives
    dry_run: bool = False  # record nothing, and only answer


class Noted(msgspec.Struct, frozen=True, omit_defaults=True):
    """The answer to a `close` or a failure."""

    later_generation: int | None = None  # the job's, if a redo has passed the one that the call named
    late: bool = False  # the job has closed without allowing for this failure, and a `from_job` will
    generation_then: int = 0  # for a dry run with `at_ms`


class Redo(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A repeat with the same `request` changes nothing."""

    shards: Ranges = []
    workers: Annotated[list[WorkerName], Meta(max_length=10_000)] = []
    request: Annotated[str, Meta(max_length=256)] = ""


class Provisional(msgspec.Struct, frozen=True, kw_only=True):
    """Figures that later reports will change. The names differ from a result's, so as not to pass for one."""

    coverage: float
    rollout_coverage: float
    provisional_estimate: float | None = None
    provisional_interval: tuple[float, float] | None = None


class ProvisionalMetric(Provisional, frozen=True, kw_only=True):
    by_group: dict[str, Provisional] = {}


Outlook = Literal["waiting", "stalled", "late"]


def duration(seconds: float) -> str:
    for unit, size_s in (("d", 86_400), ("h", 3600), ("min", 60)):
        if seconds >= 2 * size_s:
            return f"{seconds / size_s:.0f} {unit}"
    return f"{max(seconds, 0):.0f} s"


class Peek(Provisional, frozen=True, kw_only=True):
    """Provisional figures for a running job, from its reports so far."""

    id: str
    provisional: bool = True
    suspect_workers: list[str] = []
    by_group: dict[str, Provisional] = {}
    metrics: dict[str, ProvisionalMetric] = {}
    time_left_s: float | None = None  # until the last shard, by the queue and the recent pace
    deadline_in_s: float = 0
    next_look_s: float | None = None  # until a job with a goal may next stop
    outlook: Outlook | None = None  # "late" means that it is likely to miss its deadline
    outlook_text: str | None = None  # with no `outlook`, why the time left cannot be told, or is cut short


class Wanted(msgspec.Struct, frozen=True, kw_only=True):
    """What to run next. Ask again with `next` as `start`, and with `generation` and `failed_by`."""

    shards: list[int] = []  # in the seed's order. Empty, unless `done`, while the job waits for reports
    next: int = 0
    generation: int = 0  # which the reports must carry
    done: bool = False  # the job has closed, or each shard that it wants has a report or a failure
    failed_by: int = 0  # failures up to this time are an earlier loop's, so their retries are waited for
    awaited: int = 0  # the shards that this loop has had, and that have no report or failure yet
    avoid: list[str] = []  # doubted workers, which should run none of these shards


class WantedRollouts(msgspec.Struct, frozen=True):
    """The rollouts that an open job lacks, by number: the shard times `per_shard`, plus the index."""

    rollouts: ShardSet
    per_shard: int
    generation: int  # which their reports must carry


class DoubtedWorkers(msgspec.Struct, frozen=True):
    """The workers that the record of a job's owner doubts now. A result has those of when it closed."""

    workers: list[str]


class RunningRollout(msgspec.Struct, frozen=True):
    """A draw that has run for `seconds` so far. `rollout` is None if it is of the whole shard."""

    rollout: int | None
    worker: str
    attempt: int
    seconds: float


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    """What became of one shard. `text` says it in a sentence."""

    job: str
    shard: int
    name: str | None = None  # of its task, from the spec's `shard_names`
    state: Literal["counted", "missing", "void", "late", "skipped", "unused"]
    group: str | None = None
    report: CountedReport | None = None
    flags: list[str] = []
    failures: list[Failure] = []
    rollouts: list[CountedRollout] = []  # among its first 1,000
    running: list[RunningRollout] = []  # on `clippool worker`
    logs: Logs = Logs()  # the first page of its failed draws
    text: str
