"""One call of a shard function in its process. `seated/shard_call.py` turns what it tells into draws.

A generator is *in step* while it reads one seed, and yields that rollout's score before it reads the next.
Then it waits at each `yield` until the next rollout is granted. Any other function's rollouts run together.
"""

import asyncio
import contextlib
import dis
import inspect
import json
import math
import threading
import traceback
from collections.abc import AsyncIterable, Callable, Coroutine, Iterable, Iterator, Mapping
from functools import lru_cache, partial
from time import monotonic
from types import CodeType
from typing import Any

from msgspec.structs import replace

from clippool.model.errors import Invalid, NotReady
from clippool.model.preparing import PREPARING_RETRY_S, Preparing, setting_up
from clippool.model.scores import check_not_a_frame
from clippool.model.shard import InOrder, Shard
from clippool.model.summaries import Scores
from clippool.wire.fleet import Happened
from clippool.wire.work import Form
from clippool.worker.child.offspring import is_doubtful
from clippool.worker.child.run import Run
from clippool.worker.messages import Ended, Gave, Step, Stepped
from clippool.worker.scoring import log_error
from clippool.worker.seeds import MAX_ROLLOUTS, NotedSeeds, rollout_seeds

ATTEMPTS_PER_ROLLOUT = 1000  # each rollout numbers its own draws, and any of them may begin a call

_load_errors: dict[str, Exception] = {}  # by job


def form_of(function: Any) -> Form:
    """Of a shard function, as far as can be told without calling it."""
    function = inspect.unwrap(function)
    if isinstance(function, partial):
        return form_of(function.func)
    for one in function, inspect.unwrap(type(function).__call__):
        if inspect.isgeneratorfunction(one) or inspect.isasyncgenfunction(one):
            return "generator" if _names_seeds(one.__code__) else "list"
    return "list"


@lru_cache(256)
def _names_seeds(code: CodeType | None) -> bool:
    """Apart from keeping them and taking their `len`. Any other may run all its rollouts before it yields."""
    if not code:
        return False
    steps = list(dis.get_instructions(code))

    def may_read(name: str, is_attribute: bool) -> bool:
        for at, step in enumerate(steps):
            is_named = name in (step.argval if type(step.argval) is tuple else [step.argval])
            if not is_named or step.opname == "STORE_FAST" or steps[at - 1 - is_attribute].argval == "len":
                continue
            kept = steps[at + 1] if is_attribute else None
            if not (kept and kept.opname == "STORE_FAST") or may_read(kept.argval, False):
                return True
        return False

    return may_read("rollout_seeds", True) or any(
        _names_seeds(one) for one in code.co_consts if isinstance(one, CodeType)
    )


class ShardRun(Run):
    _position = _reads = 0  # its rollouts that have a score, and that have begun
    _is_lazy = _is_together = _is_in_order = False
    _resume: Callable[[], object] | None = None

    def _prepared(self) -> Callable[[], Any]:
        brief = self.job.brief
        self._shard, self._size = self.grant.rollout // brief.per_shard, brief.blocks.rollouts
        self._limit_s, self._kept = self.grant.timeout_s, list[Scores]()  # the scores that it has not told
        self._reach = self.grant.reach
        return self._call

    @property
    def label(self) -> str:
        return f"job {self.job.brief.id}, shard {self._shard}"

    def extend(self, reach: int) -> None:
        self._reach = reach
        if self._resume and reach > self._position:
            self._resume()

    def end_with(self, given: Any, now: float) -> Ended:
        if self._position == len(self._kept) and all(one is None for each in self._kept for one in each):
            with setting_up():
                raise Invalid(f"none of the shard's {self._position} rollouts gave a score")
        scores = [score for each in self._kept for score in each]
        return Ended(self.id, now, Happened.SCORED, scores, *self.fault, is_in_order=self._is_in_order)

    def _call(self) -> Coroutine[Any, Any, None] | None:
        brief, function = self.job.brief, self.job.function
        with setting_up():
            params = json.loads(brief.params)
            seeds = NotedSeeds(rollout_seeds(brief.seed, self._shard, self._size))
            if isinstance(function, Preparing):
                self._load(function, params)
        seeds.note = self._note_read
        self._tell(Step.CALLED, self._size * self._limit_s)
        attempt = self.grant.draw + ATTEMPTS_PER_ROLLOUT * (self.grant.rollout % brief.per_shard)
        shard = Shard(brief.id, self._shard, attempt, params, seeds)
        output = function(shard, self) if self.job.is_harness else function(shard)
        if inspect.iscoroutine(output) or isinstance(output, AsyncIterable):
            return self._follow_async(output)
        self._follow(output)
        return None

    def _load(self, function: Preparing, params: Any) -> None:
        """It has no time limit, and its draws go back to the leader. Its error is for the job's next call."""
        if error := _load_errors.pop(self.job.brief.id, None):
            raise error
        if function.is_ready(params):
            return
        self._tell(Step.LOADING, math.inf)
        self.journal.ring()
        try:
            function.prepare(params)
        except Exception as error:
            traceback.clear_frames(error.__traceback__)  # they may hold most of a model
            _load_errors[self.job.brief.id] = error
        raise NotReady(PREPARING_RETRY_S)

    def release(self) -> None:
        self._resume = None
        super().release()

    def _follow(self, output: Any) -> None:
        if isinstance(output, Iterator):
            self._note_lazy(getattr(output, "gi_code", None))
            with _closing(output):
                for score in output:
                    self._add(score)
                    if self._must_wait((turn := threading.Event()).set):
                        turn.wait()
            return
        with setting_up():
            if output is None or isinstance(output, str | bytes):
                raise Invalid(f"a shard function must yield or return scores, not {type(output).__name__}")
            is_one = isinstance(output, Mapping) or getattr(output, "shape", None) == ()
            check_not_a_frame(output := output if isinstance(output, Iterable) and not is_one else [output])
        self._note_together()
        self._is_in_order = isinstance(output, InOrder)
        for score in output:
            self._keep(self.job.scores_of(score))

    async def _follow_async(self, output: Any) -> None:
        """Tasks that a stopped shard leaves may be its rollouts, which must stop, or a shared client's."""
        loop, tasks = asyncio.get_running_loop(), asyncio.all_tasks()
        try:
            output = await output if inspect.iscoroutine(output) else output
            if not isinstance(output, AsyncIterable):
                return self._follow(output)
            self._note_lazy(getattr(output, "ag_code", None))
            async for score in output:
                self._add(score)
                if self._must_wait(partial(loop.call_soon_threadsafe, (turn := asyncio.Event()).set)):
                    await turn.wait()
        finally:
            if inspect.isasyncgen(output):
                with _logging_errors():
                    await output.aclose()
            if self.is_stopping:
                await asyncio.sleep(0)
                if asyncio.all_tasks() != tasks:
                    self.spoils = "a stopped shard has left its event loop with other tasks"

    def _note_lazy(self, code: CodeType | None) -> None:
        self._is_lazy = True
        if not self._is_together and form_of(self.job.function) == "list" and _names_seeds(code):
            self._tell(Step.LAZY)

    def _note_read(self, count: int) -> None:
        if count > self._reads and not self._is_together:
            self._reads = count
            if self._is_lazy and count == self._position + 1:
                self._tell(Step.BEGAN, self._limit_s)
            else:
                self._note_together()

    def _note_together(self) -> None:
        if not self._is_together:
            self._is_together = True
            self._tell(Step.TOGETHER, self._rest_s)

    @property
    def _rest_s(self) -> float:
        return max(self._size - self._position, 1) * self._limit_s

    def _add(self, given: Any) -> None:
        scores = self.job.scores_of(given)
        if self._reads != self._position + 1:
            self._note_together()
        with self.journal.lock:
            if self._is_together:
                self._keep(scores)
                self._set_limit(self._rest_s, monotonic())
            elif not self.is_stopping:
                self._position, now = self._position + 1, monotonic()
                is_last, cleanup_s = self._position == self._size, self.job.cleanup_s
                self._set_limit(self._limit_s + cleanup_s - self.fair_s(now) * is_last, now)
                self.journal.write(Gave(self.id, now, scores, bool(self.offspring) and is_doubtful(self)))
        if self.is_hurried:
            self.journal.ring()

    def _keep(self, scores: Scores) -> None:
        self._position += 1
        self._kept.append(scores)
        if self._position > MAX_ROLLOUTS:
            with setting_up():
                raise Invalid(f"a shard may have at most {MAX_ROLLOUTS:,} scores")

    def _must_wait(self, resume: Callable[[], object]) -> bool:
        """The team's code may have caught a stop, and must get no further."""
        with self.journal.lock:
            if self.is_stopping:
                raise asyncio.CancelledError
            if self._is_together or not self._reach <= self._position < self._size:
                return False
            limit_s = self.grant.timeout_s
            self._set_limit(math.inf, monotonic())

            def go_on() -> None:
                self._resume = None
                self._set_limit(limit_s, monotonic())
                resume()

            self._resume = go_on
            return True

    def _tell(self, step: Step, limit_s: float | None = None) -> None:
        with self.journal.lock:
            if not (self.is_stopping or self.has_ended):
                now = monotonic()
                if limit_s is not None:
                    self._set_limit(limit_s, now)
                self.journal.write(Stepped(self.id, now, step))

    def _set_limit(self, limit_s: float, now: float) -> None:
        """For what follows, if its job has one."""
        if self._limit_s:
            self.grant, self.started_at = replace(self.grant, timeout_s=max(limit_s, 1e-3)), now
            self.frozen_s = self.excused_s = self.held_s = self.set_up_s = self.staged_at_s = 0.0
            self.starved_s, self.sample_at, self.core_times = 0.0, 0.0, None


@contextlib.contextmanager
def _logging_errors() -> Iterator[None]:
    """For what fails no rollout, as when a generator is closed."""
    try:
        yield
    except Exception as error:
        log_error(error)


@contextlib.contextmanager
def _closing(scores: Iterator[Any]) -> Iterator[None]:
    try:
        yield
    finally:
        if inspect.isgenerator(scores):
            with _logging_errors():
                scores.close()
