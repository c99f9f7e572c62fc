"""The two ways in which a task's process runs attempts: one at a time, or many rollouts at once."""

import asyncio
import contextlib
import ctypes
import inspect
import json
import os
import queue
import signal
import threading
import time
import traceback
from collections.abc import AsyncIterable, Callable, Coroutine, Iterable, Iterator, Mapping
from functools import lru_cache, partial
from typing import Any

from clippool.model.errors import Invalid, RetryLater
from clippool.model.preparing import PREPARING_RETRY_S, Patience, Preparing, is_of_set_up, setting_up
from clippool.model.scores import check_not_a_frame
from clippool.model.shard import Rollout, Shard, is_rollout_function
from clippool.model.stages import Stages, TellsStages
from clippool.worker.commands import Form, Outcome, Progress, Start
from clippool.worker.cursor import Cursor
from clippool.worker.scoring import failure_of, log_error, scores_of
from clippool.worker.seeds import NotedSeeds, rollout_seeds

STOP_SIGNAL = signal.SIGUSR1
STOPPED = Outcome(error="stopped")
SPENT = Outcome(error="stopped, and the process must run nothing else")

_shared_params = lru_cache(maxsize=64)(json.loads)  # thousands of rollouts must not each hold a copy


class _Stopped(KeyboardInterrupt):
    """Passes through `except Exception` and asyncio's tasks, as Ctrl-C does."""


def form_of(function: object) -> Form:
    return "rollout" if is_rollout_function(function) else "shard"


class Run(Stages):
    """One attempt. Each change is sent to the parent under `lock`, before the team's code goes on."""

    def __init__(
        self, start: Start, function: Callable[[Any], Any], send: Callable[[Progress], None]
    ) -> None:
        self.function, self.form, self.cleanup_s = function, form_of(function), start.cleanup_s
        self.job, self._given, self._send = start.assignment.job, start.assignment, send
        self.on_error = self._given.on_error
        self.params = (_shared_params if self.form == "rollout" else json.loads)(bytes(self._given.params))
        self._given.params = type(self._given.params)()
        self.cursor = Cursor(start, self.form, time.monotonic())
        self._rollout: Rollout | None = None  # that a rollout function is running
        self.lock = threading.RLock()
        self.is_stopped = self.has_ended = False
        self.interrupt: Callable[[], object] | None = None  # set while the team's code runs
        self._resume: Callable[[], object] | None = None  # set while it waits for its next rollout

    def rollouts(self) -> Iterator[Rollout]:
        given = self._given
        while not (self.cursor.is_done or self.is_stopped):
            index = self.cursor.position
            [seed] = rollout_seeds(given.seed, given.shard, given.rollouts, [index])
            self._rollout = Rollout(
                given.job, given.shard, index, given.name, seed, self.params, given.attempt, given.from_job
            )
            yield self._rollout

    def call(self, argument: Rollout | Shard) -> Any:
        function: Callable[..., Any] = self.function
        return function(argument, self) if isinstance(function, TellsStages) else function(argument)

    def note_set_up(self) -> None:
        self._tell(self.cursor.note_set_up, True)

    def note_start(self) -> None:
        self._tell(self.cursor.note_set_up, False)

    def note_scores(self, scores: Any) -> None:
        self._give(self.cursor.note_scores, scores)

    def shard(self) -> Shard:
        given = self._given
        seeds = NotedSeeds(rollout_seeds(given.seed, given.shard, given.rollouts))
        seeds.note = lambda count: self._tell(self.cursor.note_read, count, time.monotonic())
        return Shard(given.job, given.shard, given.attempt, self.params, seeds)

    def add(self, score: Any) -> None:
        self._give(self.cursor.add, score)

    def _give(self, take: Callable[..., Progress | None], score: Any) -> None:
        if not self.is_stopped:
            uri = self._rollout.uri if self._rollout else ""
            with setting_up():  # what cannot be a score says nothing of the model either
                self._tell(take, scores_of(score, self._given.metrics), time.monotonic(), uri)

    def trim(self, end: int) -> None:
        self._tell(self.cursor.trim, end)
        self._wake()

    def clear(self, reach: int) -> None:
        self._tell(self.cursor.clear, reach, time.monotonic())
        self._wake()

    def wait(self) -> None:
        """Call it after each score. It returns once the next rollout may start, or never will."""
        with self.lock:
            if self.is_stopped or not self.cursor.is_waiting:
                return
            (turn := threading.Lock()).acquire()
            self._resume = turn.release
        turn.acquire()

    async def wait_async(self) -> None:
        with self.lock:
            if self.is_stopped or not self.cursor.is_waiting:
                return
            turn = asyncio.Event()
            self._resume = partial(asyncio.get_running_loop().call_soon_threadsafe, turn.set)
        await turn.wait()

    def _wake(self) -> None:
        with self.lock:
            if self._resume and (self.is_stopped or not self.cursor.is_waiting):
                self._resume()
                self._resume = None

    def stop(self) -> None:
        with self.lock:
            was_stopped, self.is_stopped = self.is_stopped, True
            if self.interrupt and not (was_stopped or self._resume):
                self.interrupt()
            self._wake()

    def end(self, error: BaseException | None = None, stopped: Outcome = STOPPED) -> None:
        with self.lock:
            if self.has_ended:
                return
            self.interrupt, self.has_ended = None, True
            if self.is_stopped:
                last = self.cursor.progress(outcome=stopped)
            elif error:
                last = self.cursor.progress(outcome=failure_of(error))
                last.is_between |= is_of_set_up(error)
            else:
                try:
                    last = self.cursor.finish()
                except Invalid as invalid:
                    last = self.cursor.progress(outcome=failure_of(invalid))
                    last.is_between = True
            self._send(last)

    def _tell(self, change: Callable[..., Progress | None], *arguments: object) -> None:
        with self.lock:
            if not (self.is_stopped or self.has_ended) and (progress := change(*arguments)):
                self._send(progress)


class OneAtATime:
    """Runs each attempt on the main thread, where a signal interrupts even a call that is blocked."""

    def __init__(self) -> None:
        self._queue = queue.SimpleQueue[Run]()
        self._stoppable: Run | None = None
        self._async = asyncio.Runner()  # one loop for all shards, as a team's shared clients expect
        self._main: asyncio.Task[Any] | None = None  # the running shard's
        self._shared_tasks: set[asyncio.Task[Any]] = set()  # that were there before it
        self._loading: Run | None = None  # was handed back, and its job's load goes on
        self._patience = Patience()
        self._errors: dict[str, Exception] = {}  # of loads, by job
        signal.signal(STOP_SIGNAL, self._on_stop)

    def start(self, run: Run) -> None:
        if not (loading := self._loading):
            self._queue.put(run)
            return
        run.end(RetryLater(PREPARING_RETRY_S))
        if self._patience.has_run_out(run.job):
            if loading.is_stopped:  # and would not stop, so the worker must start another process
                os._exit(1)
            loading.stop()
            self._queue.put(run)  # only for its load

    def _prepare_instead(self, run: Run) -> bool:
        """Whether the attempt has ended. A load's error goes to its job's next attempt."""
        if not isinstance(function := run.function, Preparing):
            return run.has_ended
        with contextlib.suppress(_Stopped):
            try:
                with setting_up():
                    if error := self._errors.pop(run.job, None):
                        raise error
                    if function.is_ready(run.params):
                        return run.has_ended
                    if self._patience.is_in_use():
                        run.end(RetryLater(PREPARING_RETRY_S))
                    else:
                        self._load(run, function)
            except Exception as error:
                if run.has_ended:
                    traceback.clear_frames(error.__traceback__)  # they may hold most of a model
                    self._errors[run.job] = error
                run.end(error)
        self._loading = None
        return True

    def _load(self, run: Run, function: Preparing) -> None:
        self._patience.note_start(run.job)
        self._loading = run
        self.start(run)
        run.is_stopped = False  # a stop until now was for the attempt
        self._stoppably(run, partial(function.prepare, run.params))
        self._patience.note_end()

    def serve(self) -> None:
        while True:
            run, self._main = self._queue.get(), None
            if self._prepare_instead(run):
                continue
            try:
                self._stoppably(run, partial(self._run, run))
            except _Stopped:
                run.end(stopped=STOPPED if self._unwind() else SPENT)
            except (Exception, asyncio.CancelledError) as error:
                run.end(error)
            else:
                run.end()
            self._patience.note_use()

    def _stoppably(self, run: Run, work: Callable[[], None]) -> None:
        try:
            self._stoppable = run
            run.interrupt = partial(signal.pthread_kill, threading.get_ident(), STOP_SIGNAL)
            self._on_stop()
            work()
        finally:
            self._stoppable = None

    def _on_stop(self, *_: object) -> None:
        if self._stoppable and self._stoppable.is_stopped:
            self._stoppable = None
            raise _Stopped

    def _unwind(self) -> bool:
        """End a stopped `async` shard. Returns whether the loop is as the shard found it.

        Tasks that it left may be its rollouts, which must stop, or a shared client's, which must not. Only a
        new process is right for both.
        """
        if not self._main:
            return True
        self._main.cancel()
        with contextlib.suppress(_Stopped):
            self._async.run(asyncio.wait([self._main]))
            self._async.run(asyncio.sleep(0))
            if asyncio.all_tasks(self._async.get_loop()) == self._shared_tasks:
                return True
        with contextlib.suppress(_Stopped):
            self._async.close()
        return False

    def _result(self, output: Any) -> Any:
        async def main(work: Coroutine[Any, Any, Any]) -> Any:
            self._main = asyncio.current_task()
            return await work

        if not inspect.iscoroutine(output):
            return output
        self._shared_tasks = asyncio.all_tasks(self._async.get_loop())
        return self._async.run(main(output))

    def _run(self, run: Run) -> None:
        if run.form == "rollout":
            for rollout in run.rollouts():
                run.add(self._result(run.call(rollout)))
                run.wait()
            return
        output = self._result(run.call(run.shard()))
        if isinstance(output, AsyncIterable):
            self._result(_follow_async(run, output))
        elif isinstance(output, Iterator):
            _follow(run, output)
        elif output is None or isinstance(output, str | bytes):
            with setting_up():
                raise Invalid(f"a shard function must yield or return scores, not {type(output).__name__}")
        elif (
            isinstance(output, Mapping)
            or not isinstance(output, Iterable)
            or getattr(output, "shape", None) == ()
        ):
            run.add(output)
        else:
            with setting_up():
                check_not_a_frame(output)
            for score in output:
                run.add(score)


@contextlib.contextmanager
def _logging_errors() -> Iterator[None]:
    """For what fails no rollout, as when we close a generator that has given its scores."""
    try:
        yield
    except Exception as error:
        log_error(error)


def _follow(run: Run, scores: Iterator[Any]) -> None:
    run.cursor.note_generator()
    try:
        for score in scores:
            run.add(score)
            run.wait()
            if run.cursor.is_done or run.is_stopped:
                break
    finally:
        if inspect.isgenerator(scores):
            with _logging_errors():
                scores.close()


async def _follow_async(run: Run, scores: AsyncIterable[Any]) -> None:
    run.cursor.note_generator()
    try:
        async for score in scores:
            run.add(score)
            await run.wait_async()
            if run.cursor.is_done or run.is_stopped:
                break
    finally:
        if inspect.isasyncgen(scores):
            with _logging_errors():
                await scores.aclose()


class ManyAtOnce:
    """Runs `async` rollout functions on the main thread's event loop, and plain ones in a thread each."""

    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._tasks: set[asyncio.Task[None]] = set()  # the loop itself keeps only weak references

    def start(self, run: Run) -> None:
        if inspect.iscoroutinefunction(run.function):
            self._loop.call_soon_threadsafe(self._start_task, run)
            return
        try:
            threading.Thread(target=self._in_thread, args=[run], daemon=True).start()
        except RuntimeError as error:  # the system allows no more threads
            run.end(error)

    def serve(self) -> None:
        asyncio.set_event_loop(self._loop)
        self._loop.run_forever()

    def _start_task(self, run: Run) -> None:
        async def attempt() -> None:
            run.interrupt = lambda: self._loop.call_soon_threadsafe(task.cancel)
            try:
                for rollout in run.rollouts():
                    run.add(await run.call(rollout))
                    await run.wait_async()
                    await asyncio.sleep(0)  # a function that never waits must not starve the others
            except BaseException as error:
                run.end(error)
            else:
                run.end()

        self._tasks.add(task := self._loop.create_task(attempt()))
        task.add_done_callback(self._tasks.remove)

    def _on_loop(self, run: Run, work: Coroutine[Any, Any, Any]) -> Any:
        """Wait in a rollout's thread for its coroutine, which a stop cancels meanwhile."""
        started: list[asyncio.Task[Any]] = []
        ended = threading.Event()

        def start() -> None:
            started.append(self._loop.create_task(work))
            started[0].add_done_callback(lambda _: ended.set())

        with run.lock:
            if run.is_stopped:
                work.close()
                raise _Stopped
            self._loop.call_soon_threadsafe(start)
            of_thread = run.interrupt
            run.interrupt = lambda: self._loop.call_soon_threadsafe(lambda: started[0].cancel())
        ended.wait()
        with run.lock:
            run.interrupt = of_thread
        return started[0].result()

    def _in_thread(self, run: Run) -> None:
        """Python can interrupt a thread only between its calls, so a blocked call first has to return."""
        thread, stop = ctypes.c_ulong(threading.get_ident()), ctypes.py_object(_Stopped)
        try:
            try:
                run.interrupt = lambda: ctypes.pythonapi.PyThreadState_SetAsyncExc(thread, stop)
                for rollout in run.rollouts():
                    score = run.call(rollout)
                    if inspect.iscoroutine(score):  # a plain wrapper around an `async` function
                        score = self._on_loop(run, score)
                    run.add(score)
                    run.wait()
            finally:
                with run.lock:
                    run.interrupt = None
                time.sleep(0)  # an interruption that is still on its way lands here
        except BaseException as error:
            run.end(error)
        else:
            run.end()
