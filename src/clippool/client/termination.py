"""A last flush in a pool's worker whose parent cannot answer for it, as when it was spawned and not forked.

A pool ends its workers with SIGTERM, and waits for them. So the worker must end promptly whatever its main
thread is doing, and the signal also wakes the client's own thread.
"""

import asyncio
import os
import signal
import socket
import sys
import threading
from collections.abc import Callable, Coroutine
from contextlib import suppress
from typing import Any

from clippool.client.background import background

LAST_FLUSH_S = 2

Flush = Callable[[float], Coroutine[Any, Any, None]]


class _Ending:
    def __init__(self, flush: Flush) -> None:
        self._flush = flush
        self._task: asyncio.Task[None] | None = None
        self._reading, self._writing = socket.socketpair()
        self._writing.setblocking(False)
        signal.signal(signal.SIGTERM, self)
        if (other := signal.set_wakeup_fd(self._writing.fileno(), warn_on_full_buffer=False)) != -1:
            signal.set_wakeup_fd(other)
        loop = background().loop
        loop.call_soon_threadsafe(loop.add_reader, self._reading.fileno(), self._woken)

    def __call__(self, *_: object) -> None:
        try:
            background().run(self._flush(LAST_FLUSH_S), 0)
        finally:
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
            signal.raise_signal(signal.SIGTERM)

    def _is_in_force(self) -> bool:
        return signal.getsignal(signal.SIGTERM) is self

    def _woken(self) -> None:
        if signal.SIGTERM in self._reading.recv(4096) and self._is_in_force():
            self._task = self._task or asyncio.create_task(self._end())

    async def _end(self) -> None:
        try:
            await self._flush(LAST_FLUSH_S)
            await asyncio.sleep(0.1)  # for the main thread, which alone can end it by the signal
        finally:
            os._exit(128 + signal.SIGTERM)

    def undo(self) -> None:
        if self._is_in_force():
            signal.signal(signal.SIGTERM, signal.SIG_DFL)
        if (other := signal.set_wakeup_fd(-1)) != self._writing.fileno():
            signal.set_wakeup_fd(other)


_ending: _Ending | None = None


def flush_when_terminated(flush: Flush) -> None:
    """Only in a daemonic child of `multiprocessing`, and only if SIGTERM would otherwise just kill it.

    A spawned child imports the main module before it knows whether it is daemonic.
    """
    global _ending
    multiprocessing = sys.modules.get("multiprocessing")
    process = multiprocessing and multiprocessing.current_process()
    if (
        process
        and (process.daemon or getattr(process, "_inheriting", False))
        and threading.current_thread() is threading.main_thread()
        and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL
    ):
        _ending = _Ending(flush)


def _forget_parent() -> None:
    global _ending
    if _ending:
        with suppress(ValueError):
            _ending.undo()
        _ending = None


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
