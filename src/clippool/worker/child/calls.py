"""The calls that rollouts hand to pools of threads or processes. Nothing stops one that has begun."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial, wraps
from multiprocessing.pool import Pool
from typing import Any

from clippool.model.spend import paid_by, payer
from clippool.worker.board import STRAYS, THREADS
from clippool.worker.child.run import CURRENT, Run, current_run

THREAD_NAME = "clippool"
_USERS = "_clippool_users"  # of a pool: the first draw that used it, or 0 once another has


class Calls:
    """Make only one."""

    def __init__(self, board: "memoryview[float]") -> None:
        self._board, self._lock = board, threading.RLock()
        self.unfinished = set[object]()  # of rollouts
        # asyncio's own has at most 32 threads, whatever `--concurrency` is.
        self.default_pool = ThreadPoolExecutor(2**20, THREAD_NAME)
        self.watch(ThreadPoolExecutor)
        for name in "apply_async", "_map_async", "imap", "imap_unordered":
            setattr(Pool, name, self._watched(getattr(Pool, name)))

    def count(self, place: int, change: int) -> None:
        with self._lock:
            self._board[place] += change

    def watch(self, kind: Any) -> None:
        plain = kind.submit

        @wraps(plain)
        def submit(pool: Any, function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
            function = _lent(pool, run := current_run(), function)
            if kind is ThreadPoolExecutor:
                function = partial(self._in_thread, run, function)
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

    def _watched(self, plain: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(plain)
        def submit(pool: Any, func: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
            result = plain(pool, _lent(pool, run := current_run(), func), *arguments, **keywords)
            if run:
                run.result = result
                self.unfinished.add(Pool)  # for good, since its results do not tell of their ends
                with suppress(AttributeError):  # an `imap` in chunks gives a plain generator
                    setattr(result, _USERS, run.id)
            return result

        return submit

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


def _lent(pool: object, run: Run | None, function: Callable[..., Any]) -> Callable[..., Any]:
    """Notes who uses the pool. What the function spends there is that job's."""
    if run:
        setattr(pool, _USERS, run.id if getattr(pool, _USERS, run.id) == run.id else 0)
        run.pool = pool
    job = run.grant.job if run else payer()
    return partial(paid_by, job, function) if job else function


def waits_for_shared_pool(run: Run) -> bool:
    """Whether it has calls, none of which has begun, and other rollouts use their pool."""
    if pool := getattr(run.result, "_pool", None):  # it is unfinished, and that pool goes by their order
        ahead = 0
        for one in list(pool._cache.values()):
            if ahead >= pool._processes or getattr(one, _USERS, 0) == run.id:
                break
            ahead += getattr(one, "_number_left", 0) or (getattr(one, "_length", 0) or 1) - getattr(
                one, "_index", 0
            )
        return bool(ahead >= pool._processes)
    calls = dict(run.calls or {})
    return any(map(is_shared, calls.values())) and not any(call.running() for call in calls)


def is_shared(pool: object) -> bool:
    return not getattr(pool, _USERS, 0)
