"""One draw in its process, and the job that it belongs to."""

import asyncio
import inspect
import json
from collections.abc import Callable
from concurrent.futures import Future
from contextvars import Context, ContextVar
from functools import cached_property, partial
from time import monotonic
from typing import Any, cast

from clippool.model.causes import Cause
from clippool.model.limits import MAX_ESTIMATE
from clippool.model.preparing import loader_of, setting_up
from clippool.model.shard import Rollout, is_rollout_function
from clippool.model.spending import Amounts, added
from clippool.model.stages import STAGES, Stages, TellsStages
from clippool.wire.fleet import Brief, Happened
from clippool.worker.child.journal import Journal
from clippool.worker.draw import cleanup_s_of, label_of
from clippool.worker.messages import Decided, Ended, Grant, Linked, Spent
from clippool.worker.scoring import scores_of
from clippool.worker.seeds import rollout_seeds
from clippool.worker.traces import trace_of

# Whose code this is. A task or a pool's call inherits it, and may outlive that draw.
CURRENT = cast('ContextVar["Run | None"]', STAGES)
_SCORED = Happened.SCORED


def current_run() -> "Run | None":
    run = CURRENT.get()
    return None if run is None or run.has_ended else run


class Job:
    def __init__(self, brief: Brief, function: Callable[..., Any]) -> None:
        self.brief, self.function, self.cleanup_s = brief, function, cleanup_s_of(brief)
        self.is_shard = not is_rollout_function(function)
        self.spent: Amounts = {}  # in this process
        self.loader = loader_of(function) if brief.affinity else None
        self.is_async = inspect.iscoroutinefunction(function)
        # A harness runs all its rollouts under tasks of its own, and says by `adopt` whose code runs.
        self.is_harness = isinstance(function, TellsStages)
        self._sorted = sorted(range(len(brief.metrics)), key=brief.metrics.__getitem__) or [0]

    @cached_property
    def params(self) -> Any:
        return json.loads(self.brief.params)

    def scores_of(self, given: Any) -> list[float | None]:
        """By the metrics' sorted names. What cannot be a score says nothing of the model."""
        if type(given) in (float, int, bool) and len(self._sorted) == 1 and abs(given) < MAX_ESTIMATE:
            return [float(given)]
        with setting_up():
            scores = scores_of(given, self.brief.metrics)
        return [scores[place] for place in self._sorted]


def _blank_rollout() -> Rollout:
    return object.__new__(Rollout)


class _Rollout(Rollout):
    """Tells of its `uri` at once, so that a draw keeps it through a crash. A copy is a plain `Rollout`."""

    __slots__ = ("_link",)

    def set_uri(self, uri: Any) -> None:
        Rollout.set_uri(self, uri)
        if link := getattr(self, "_link", None):
            journal, id = link
            with journal.lock:
                journal.write(Linked(id, self.uri))

    def __reduce__(self) -> tuple[Any, ...]:
        return _blank_rollout, (), self.__getstate__()


class Run(Stages):
    """Times that end in `_s` are totals since it began. `limits.py` makes its own time out of them."""

    has_ended = is_stopping = is_hurried = is_setting_up = is_doubtful = False
    spoils = ""  # why its process must start nothing more
    is_alone = True  # no other rollout has run beside it
    verdict: Ended | None = None  # its end, whatever follows
    interrupt: "Callable[[Run], object] | None" = None  # stops the team's code
    started_at = stopped_at = 0.0
    so_far: list[float | None] | None = None  # what a time-out gives it. If that is empty, it is lost
    fault = Cause.NONE, ""  # the cause and trace that go with its scores

    task: "asyncio.Task[None] | None" = None
    has_begun = has_cancelled = is_cancelled_by_other = False
    is_unblocked = is_interrupted = False  # a stop has been raised in one of its tasks, and in the main one
    thread = native_thread = 0  # its own, if it has one, as Python and the system number it
    cpu_from_s = 0.0  # the process's CPU time when that thread began

    frozen_s = 0.0  # in which the whole process stood still
    excused_s = 0.0  # in which it waited for what other rollouts held
    starved_s = 0.0  # in which it waited for cores. `cores.py` keeps this and the next two lines
    sampled_at = sample_at = 0.0
    core_times: dict[str, tuple[float, float]] | None = None
    held_s = 0.0  # in which its code held the event loop
    busy_seen_s = 0.0  # the loop's `busy_s` when its code last ran
    set_up_s = staged_at_s = 0.0  # of its own time: that spent setting up, and when its stage last changed

    pool: object = None  # the last that it has used
    result: Any = None  # of its last call to a `multiprocessing.Pool`
    calls: "dict[Future[Any], Any] | None" = None  # that are unfinished, with their pools
    offspring: list[Any] | None = None
    note_folders: Callable[[], set[str]] | None = None  # lists those that its commands have made as outputs
    line: dict[int, bytes] | None = None  # by file: what it has printed since its last newline
    output = b""  # the end of what it has printed

    def __init__(self, grant: Grant, job: Job, journal: Journal, context: Context) -> None:
        """A batch of grants is prepared together, while this code is in the processor's cache."""
        self.id, self.grant, self.job, self.journal = grant.id, grant, job, journal
        self.job_token = grant.job
        self.on_error, self.on_timeout = job.brief.on_error, job.brief.on_timeout
        self.context = context.copy()
        if not job.is_harness:
            self.context.run(CURRENT.set, self)
        try:
            self.call: Callable[[], Any] = self._prepared()
        except Exception as error:
            self.call = partial(raise_in_set_up, error)

    def _prepared(self) -> Callable[[], Any]:
        grant, job, brief = self.grant, self.job, self.job.brief
        shard, index = divmod(grant.rollout, brief.per_shard)
        [seed] = rollout_seeds(brief.seed, shard, brief.per_shard, (index,))
        rollout = _Rollout(brief.id, shard, index, grant.name, seed, job.params, grant.draw, brief.from_job)
        object.__setattr__(rollout, "_link", (self.journal, self.id))
        return partial(job.function, rollout, self) if job.is_harness else partial(job.function, rollout)

    def end_with(self, given: Any, now: float) -> Ended:
        return Ended(self.id, now, _SCORED, self.job.scores_of(given), *self.fault)

    def release(self) -> None:
        """It has ended, or was given back. Cycles would keep it until the next collection of garbage."""
        self.has_ended, self.task, self.interrupt = True, None, None
        del self.context, self.call

    @property
    def label(self) -> str:
        return label_of(self.job.brief, self.grant.rollout)

    def fair_s(self, now: float) -> float:
        """How long it has run, less the time that others cost it."""
        return max(now - self.started_at - self.excused_s, self.held_s) - self.frozen_s

    def adopt(self) -> None:
        CURRENT.set(self)

    def note_spent(self, amounts: Amounts) -> bool:
        """A thread or task that outlives its draw may since have been given another's work."""
        with self.journal.lock:
            if self.has_ended or self.journal.is_forked:
                return False
            self.job.spent = added(self.job.spent, amounts)
            self.journal.write(Spent(self.grant.job, amounts))
            return True

    def note_scores_so_far(self, scores: Any) -> None:
        """A team's function that wraps the harness's might have changed them."""
        self.so_far = None if not scores else self.job.scores_of(scores) if self.job.is_harness else []

    def note_failed_part(self, error: str) -> None:
        self.fault = Cause.ERROR, trace_of(error, "", self.output.decode(errors="ignore"))

    def note_set_up(self) -> None:
        self._change_stage(True)

    def note_start(self) -> None:
        self._change_stage(False)

    def _change_stage(self, is_setting_up: bool) -> None:
        with self.journal.lock:
            fair_s = self.fair_s(monotonic())
            self.set_up_s += (fair_s - self.staged_at_s) * self.is_setting_up
            self.staged_at_s, self.is_setting_up = fair_s, is_setting_up

    def note_scores(self, scores: Any) -> None:
        end = Ended(self.id, monotonic(), Happened.SCORED, self.job.scores_of(scores), *self.fault)
        with self.journal.lock:
            if not (self.verdict or self.has_ended):
                self.verdict = end
                self.journal.write(Decided(end, False))


def raise_in_set_up(error: BaseException) -> None:
    with setting_up():
        raise error
