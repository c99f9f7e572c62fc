"""The three ways to run a rollout function and to stop it: as a task, in a thread, or on the main thread."""

import asyncio
import contextlib
import contextvars
import ctypes
import inspect
import queue
import signal
import sys
import threading
import time
from collections.abc import Callable, Coroutine
from functools import partial
from time import monotonic
from typing import Any

from clippool.worker.board import HELD_SINCE, HOLDER, NUDGE_SIGNAL, THREAD_PREFIX, THREADS
from clippool.worker.child.calls import THREAD_NAME, Calls
from clippool.worker.child.interrupts import Interrupter
from clippool.worker.child.loop import SharedLoop, Task
from clippool.worker.child.run import Run

STOP_SIGNAL = signal.SIGUSR1
BLOCKED_S = 0.25  # a callback that has run this long is in the team's code, and may be interrupted there
_PR_SET_NAME = 15

Finish = Callable[[Run, Any, BaseException | None], None]  # with what it gave, or what it raised


class _Stopped(KeyboardInterrupt):
    """Passes through `except Exception`, as Ctrl-C does."""


class Ways:
    """Make it on the main thread. If `is_inline`, that thread runs each rollout itself, one at a time."""

    def __init__(self, shared: SharedLoop, calls: Calls, finish: Finish, is_inline: bool) -> None:
        self._shared, self._loop, self._calls, self._finish = shared, shared.loop, calls, finish
        self._is_inline, self._main = is_inline, threading.get_ident()
        self._inline = queue.SimpleQueue[Callable[[], None]]()  # for the main thread
        self._stoppable: Run | None = None  # by the signal
        asyncio.set_event_loop(self._loop)
        signal.signal(STOP_SIGNAL, self._on_signal)
        signal.signal(NUDGE_SIGNAL, lambda *_: time.sleep(0.02))

    def serve(self) -> None:
        while True:
            while not self._is_inline and self._inline.empty():
                self._loop.run_forever()  # a rollout may stop it
            self._inline.get()()

    def call_on_main(self, work: Callable[[], None]) -> None:
        """While no rollout runs. The event loop stands still meanwhile."""
        self._inline.put(work)
        if not self._is_inline:
            self._loop.call_soon_threadsafe(self._loop.stop, context=_NOBODYS)

    def _serve_inline(self, run: Run) -> None:
        run.context.run(self._run_inline, run)
        while run.task and not run.has_ended:
            with contextlib.suppress(RuntimeError):
                self._loop.run_until_complete(run.task)

    def soon(self, work: Callable[[], None]) -> None:
        """Do what may start rollouts. While the loop is blocked it waits, so that they can be recalled."""
        if self._is_inline:
            work()
        else:
            self._loop.call_soon_threadsafe(work, context=_NOBODYS)

    def start(self, run: Run) -> None:
        if self._is_inline:
            self._inline.put(partial(self._serve_inline, run))
        elif not run.job.is_async:
            try:
                threading.Thread(target=self._in_thread, args=[run], name=THREAD_NAME, daemon=True).start()
            except RuntimeError as error:  # the system allows no more threads
                self._loop.call_soon_threadsafe(self._finish, run, None, error, context=_NOBODYS)
        elif threading.get_ident() == self._main:
            self._start_task(run, None)
        else:
            self._loop.call_soon_threadsafe(self._start_task, run, None, context=_NOBODYS)

    def _start_task(self, run: Run, work: Coroutine[Any, Any, Any] | None) -> None:
        run.busy_seen_s = self._shared.busy_s
        run.task = task = Task(self._as_task(run, work), loop=self._loop, context=run.context)
        task.run = run

    async def _as_task(self, run: Run, work: Coroutine[Any, Any, Any] | None) -> None:
        try:
            run.has_begun, run.interrupt = True, self._cancel_soon
            if run.is_stopping:
                if work:
                    work.close()
                raise asyncio.CancelledError
            given = await (work or run.call())
        except BaseException as error:
            self._finish(run, None, error)
        else:
            self._finish(run, given, None)

    def _cancel_soon(self, run: Run) -> None:
        def cancel() -> None:
            if run.task and not run.is_interrupted:
                run.task.cancel()

        self._loop.call_soon_threadsafe(cancel, context=_NOBODYS)

    def unblock(self, run: Run) -> None:
        """Interrupt a stopped task where it blocks the loop. Its clean-up is never interrupted."""
        if self._is_blocking(run):
            self._stoppable = run
            signal.pthread_kill(self._main, STOP_SIGNAL)

    def _is_blocking(self, run: Run) -> bool:
        board = self._shared.board
        is_holder = board[HOLDER] == run.id and not run.is_unblocked
        return is_holder and 0 < board[HELD_SINCE] < min(run.stopped_at, monotonic() - BLOCKED_S)

    def _on_signal(self, *_: object) -> None:
        if not ((run := self._stoppable) and run.is_stopping):
            return
        self._stoppable = None
        if not run.task:
            raise _Stopped
        if self._is_blocking(run):
            run.is_unblocked, run.is_interrupted = True, asyncio.current_task(self._loop) is run.task
            raise asyncio.CancelledError

    def _run_inline(self, run: Run) -> None:
        """Here a signal interrupts even a call that is blocked."""
        try:
            try:
                self._stoppable = run
                run.interrupt = lambda _: signal.pthread_kill(self._main, STOP_SIGNAL)
                self._on_signal()
                given = run.call()
            finally:
                self._stoppable = run.interrupt = None
        except BaseException as error:
            self._finish(run, None, error)
        else:
            if inspect.iscoroutine(given):
                self._start_task(run, given)
            else:
                self._finish(run, given, None)

    def _in_thread(self, run: Run) -> None:
        """Python can interrupt a thread only between its calls, so a blocked call first has to return."""
        if run.grant.timeout_s:
            run.thread, run.cpu_from_s = threading.get_ident(), time.process_time()
            if sys.platform == "linux":
                run.native_thread = threading.get_native_id()
                _libc.prctl(_PR_SET_NAME, f"{THREAD_PREFIX}{run.id}".encode())
        interrupter = Interrupter(_Stopped, Ways._in_thread.__code__)
        self._calls.count(THREADS, 1)
        given, failure = None, None
        try:
            try:
                with run.journal.lock:
                    run.interrupt = lambda _: interrupter.interrupt()
                    if run.is_stopping:
                        raise _Stopped
                given = run.context.run(run.call)
            finally:
                with run.journal.lock:
                    run.interrupt = None
                interrupter.close()
        except BaseException as error:
            failure = error
        self._calls.count(THREADS, -1)
        if inspect.iscoroutine(given):  # a plain wrapper around an `async` function
            with run.journal.lock:
                run.thread = 0
            self._loop.call_soon_threadsafe(self._start_task, run, given, context=_NOBODYS)
        else:
            self._finish(run, given, failure)


_NOBODYS = contextvars.Context()
_libc = ctypes.CDLL(None)
