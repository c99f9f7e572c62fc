"""The thread whose event loop runs every blocking client of this process."""

import asyncio
import logging
import math
import os
import signal
import socket
import threading
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator
from concurrent.futures import Executor
from contextlib import contextmanager, suppress
from typing import Any, TypeVar

from clippool.model.errors import ClippoolError, Unavailable

T = TypeVar("T")

PROBE_S = 0.5
GRACE_S = 2
LONG_CALLBACK_S = 0.1
HELD_UP = "the client's thread is held up, as by on_receipt or a logging handler"

_programs = threading.local()  # `mask` has the signals that were blocked where this thread was started


class Stuck(Unavailable):
    """The client's thread is held up, so its own time-outs cannot fire."""


def start_thread(name: str, run: Callable[[], object]) -> threading.Thread:
    """It takes no signal from outside, since the program may have blocked that in its own threads."""
    mask: Iterable[int] | None = None

    def begin() -> None:
        _programs.mask = mask
        run()

    thread = threading.Thread(target=begin, name=name, daemon=True)
    if not hasattr(signal, "pthread_sigmask"):  # Windows
        thread.start()
        return thread
    faults = {signal.SIGSEGV, signal.SIGBUS, signal.SIGFPE, signal.SIGILL}
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, ())
    try:
        signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals() - faults)
        thread.start()
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    return thread


@contextmanager
def as_the_program() -> Iterator[None]:
    """For the program's own code on such a thread, since what that starts inherits the thread's signals."""
    if (mask := getattr(_programs, "mask", None)) is None:
        yield
        return
    own = signal.pthread_sigmask(signal.SIG_SETMASK, mask)
    thread = _current or background()
    try:
        thread.called_back_at = time.monotonic()
        yield
    except (SystemExit, KeyboardInterrupt) as error:  # which would end the thread's event loop for good
        raise ClippoolError("a callback runs on the client's thread, and cannot end the program") from error
    finally:
        thread.called_back_at = math.inf
        signal.pthread_sigmask(signal.SIG_SETMASK, own)


class _Loop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        """It logs nothing, since a fork's hook may make it while a log's handler is locked."""
        log, thread = logging.getLogger("asyncio"), threading.get_ident()
        log.addFilter(is_anothers := lambda record: record.thread != thread)
        try:
            super().__init__()
        finally:
            log.removeFilter(is_anothers)
        self._helpers: Executor | None = None

    def run_in_executor(self, executor: Any, func: Any, *args: Any) -> Any:  # type: ignore[override]
        """Its threads are named as the SDK's own, for `spare_cores`."""
        from concurrent.futures import ThreadPoolExecutor  # late: it cannot be imported at exit

        self._helpers = self._helpers or ThreadPoolExecutor(thread_name_prefix="clippool-helper")
        return super().run_in_executor(executor or self._helpers, func, *args)

    async def getaddrinfo(self, host: Any, port: Any, **options: Any) -> Any:
        # Thread pools refuse work once the main thread has ended, and the last flush comes after that.
        try:
            return await super().getaddrinfo(host, port, **options)
        except RuntimeError:
            return socket.getaddrinfo(host, port, **options)


class Background:
    def __init__(self) -> None:
        self.loop = _Loop()
        self.called_back_at = math.inf  # since when the thread runs the program's own code
        self._thread: threading.Thread | None = None
        with suppress(RuntimeError):  # some Pythons start none once the main thread has ended
            self._thread = start_thread("clippool-client", self.loop.run_forever)
        self.has_thread = self._thread is not None  # with none, each caller runs the loop in turn
        self._turn = threading.Lock()

    @property
    def is_current(self) -> bool:
        return threading.current_thread() is self._thread

    def wait_for(self, lock: "threading.Lock", timeout_s: float) -> bool:
        """Whether the thread releases it in time. A callback that lasts may be waiting for this caller."""
        deadline = time.monotonic() + timeout_s
        while not lock.acquire(timeout=min(timeout_s, LONG_CALLBACK_S)):
            if time.monotonic() >= min(deadline, self.called_back_at + LONG_CALLBACK_S):
                return False
        return True

    def run(self, coroutine: Coroutine[Any, Any, T], patience_s: float = math.inf) -> T:
        """Raises `Stuck` once the thread has done nothing for `patience_s`.

        It may be waiting for a lock, such as a log's, of the code that a signal's handler has interrupted.
        """
        if self.is_current:
            coroutine.close()
            raise ClippoolError(
                "on_receipt runs on the client's own thread, so it cannot make a call that waits"
            )
        if not self.has_thread:
            return self._run_here(coroutine)
        future = asyncio.run_coroutine_threadsafe(coroutine, self.loop)
        done, turns = threading.Lock(), [None]
        done.acquire()
        future.add_done_callback(lambda _: done.release())
        try:
            probes = 0  # since the thread's last turn; a process that was paused has made none
            while not done.acquire(timeout=PROBE_S):
                probes = 0 if turns else probes + 1
                if probes * PROBE_S >= patience_s + GRACE_S:
                    raise Stuck(HELD_UP)
                if turns:
                    turns.clear()
                    self.loop.call_soon_threadsafe(turns.append, None)
            return future.result()
        finally:
            future.cancel()  # after Ctrl-C

    def _run_here(self, coroutine: Coroutine[Any, Any, T]) -> T:
        with self._turn:
            self._thread = threading.current_thread()
            try:
                return self.loop.run_until_complete(coroutine)
            finally:
                self._thread = None


_lock = threading.RLock()
_current: Background | None = None
# A forked child shares its parent's sockets and poller. It must never close them, even by collecting them.
_inherited: list[object] = []


def background() -> Background:
    global _current
    with _lock:
        _current = _current or Background()
        return _current


def keep_untouched(parents: object) -> None:
    _inherited.append(parents)


def _forget_parent() -> None:
    global _current, _lock
    keep_untouched(_current)
    _current, _lock = None, threading.RLock()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
