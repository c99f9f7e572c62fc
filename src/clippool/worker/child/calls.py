"""The calls that rollouts hand to pools of threads or processes. Nothing stops one that has begun."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial, wraps
from typing import Any

from clippool.worker.board import STRAYS, THREADS
from clippool.worker.child.run import CURRENT, Run, current_run

THREAD_NAME = "clippool"
_USERS = "_clippool_users"  # of a pool: the first draw that used it, or 0 once another has


class Calls:
    """Make only one."""

    def __init__(self, board: "memoryview[float]") -> None:
        self._board, self._lock = board, threading.RLock()
        self.unfinished = set[Future[Any]]()  # of rollouts
        # asyncio's own has at most 32 threads, whatever `--concurrency` is.
        self.default_pool = ThreadPoolExecutor(2**20, THREAD_NAME)
        self.watch(ThreadPoolExecutor)

    def count(self, place: int, change: int) -> None:
        with self._lock:
            self._board[place] += change

    def watch(self, kind: Any) -> None:
        plain = kind.submit

        @wraps(plain)
        def submit(pool: Any, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
            run = current_run()
            if kind is ThreadPoolExecutor:
                function = partial(self._in_thread, run, function)
            if run:
                setattr(pool, _USERS, run.id if getattr(pool, _USERS, run.id) == run.id else 0)
                run.pool = pool
            call = plain(pool, function, *arguments, **keywords)
            if run:
                with self._lock:
                    calls = run.calls = {} if run.calls is None else run.calls
                calls[call] = pool
                self.unfinished.add(call)
                call.add_done_callback(calls.pop)
                call.add_done_callback(self.unfinished.discard)
            return call

        kind.submit = submit

    def _in_thread(self, run: Run | None, function: Callable[..., Any], /, *given: Any, **named: Any) -> Any:
        token = CURRENT.set(run)
        self.count(THREADS, 1)
        try:
            return function(*given, **named)
        finally:
            self.count(THREADS, -1)
            CURRENT.reset(token)

    def note_end(self, run: Run) -> None:
        for call in list(run.calls or ()):
            self.count(STRAYS, 1)
            call.add_done_callback(self._note_return)

    def _note_return(self, _: Future[Any]) -> None:
        self.count(STRAYS, -1)


def waits_for_shared_pool(run: Run) -> bool:
    """Whether it has calls, none of which has begun, and other rollouts use their pool."""
    calls = dict(run.calls or {})
    return any(map(is_shared, calls.values())) and not any(call.running() for call in calls)


def is_shared(pool: object) -> bool:
    return not getattr(pool, _USERS, 0)
