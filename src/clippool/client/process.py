"""What a process's blocking clients and reporters do when it forks, and when it exits."""

import asyncio
import itertools
import math
import os
import socket
import sys
import threading
import weakref
from collections.abc import Coroutine
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from clippool.client.address import Access
from clippool.client.aio import AsyncClient
from clippool.client.background import Stuck, background, keep_untouched
from clippool.client.records import Source
from clippool.client.relay import Children, Owner, ToParent, is_intact
from clippool.client.sender import Sender
from clippool.client.termination import flush_when_terminated
from clippool.model.codec import from_json
from clippool.model.result import Failure

T = TypeVar("T")
Line = tuple[socket.socket, Owner]  # to the process that answers for a reporter

_lock = threading.RLock()
numbers = itertools.count()
clients: "WeakValueDictionary[int, ClientInProcess]" = WeakValueDictionary()
reporters: "dict[int, ReporterInProcess]" = {}  # open ones, which must outlive the caller's last reference

_children: Children | None = None
_settings: dict[int, tuple[Access, float]] = {}  # of the clients that children have a line to, by number
_stand_ins: dict[int, "ClientInProcess"] = {}  # for those of them that have since been closed or dropped
_has_exit_hook = False


def _disconnect(client: AsyncClient, pid: int, loop: Any) -> None:
    if pid == os.getpid():
        loop.call_soon_threadsafe(client._channel.close)


class ClientInProcess:
    """The part of a blocking client that starts again in a forked child."""

    def __init__(self, access: Access, timeout: float) -> None:
        self._access = access
        self._timeout = timeout
        self._started: AsyncClient | None = None
        self._has_reached = self._is_closed = False
        self._heir: ReporterInProcess | None = None  # answers for the reporters that forked children open
        # In a forked child, an inherited client of the same cluster has the way to the parent.
        same = (one._line for one in reversed(list(clients.values())) if one._access == self._access)
        self._line: Line | None = next(filter(None, same), None)
        self._number = next(numbers)
        self._start()
        clients[self._number] = self

    def _start(self) -> AsyncClient:
        with _lock:
            if self._started is None:
                urls, token, ca = self._access
                self._started = AsyncClient(urls, token, ca=ca, timeout=self._timeout)
                self._started._channel.reached = self._has_reached
                weakref.finalize(
                    self, _disconnect, self._started, os.getpid(), background().loop
                ).atexit = False
            return self._started

    def _run(self, coroutine: Coroutine[Any, Any, T], timeout: float | None = None) -> T:
        return background().run(coroutine, self._timeout if timeout is None else timeout)


class ReporterInProcess:
    """The same part of a blocking reporter."""

    def __init__(self, client: ClientInProcess, *arguments: Any) -> None:
        self._client = client
        self._arguments = arguments  # of `AsyncClient.reporter`
        self._number = next(numbers)
        self._line = client._line
        self._started: Sender | None = None
        self._start()

    def _start(self) -> Sender:
        with _lock:
            if self._started is None:
                self._is_late = is_exiting()
                flush_at_exit()
                nearest = self._client._line  # its own may lead to a process further up
                if nearest and not (self._line and self._line[0] is nearest[0]):
                    self._line = nearest
                if self._line and not is_intact(self._line[0]):
                    self._line = None
                self._loop = background().loop
                sender = self._client._start()._new_sender(*self._arguments)
                sender.outbox.parent = parent = self._line and ToParent(*self._line, sender.wait_for_job_s)
                if not (parent and parent.is_there):  # a handler cannot end a worker that holds the GIL
                    flush_when_terminated(_flush_all)
                reporters[self._number] = self
                self._started = sender
                if sender.outbox.pending:
                    self._wake()
            return self._started

    @property
    def _sender(self) -> Sender:
        return self._started or self._start()

    def _wake(self) -> None:
        send_next = self._sender.send_next
        self._loop.call_soon_threadsafe(send_next)

    def _forget_if_closed(self) -> None:
        if self._started and self._started.outbox.closed:
            reporters.pop(self._number, None)


async def with_children(coroutine: Coroutine[Any, Any, T]) -> T:
    """Run a flush or a close, once all that children have reported so far is in this process's reporters."""
    _take_over_all()
    return await coroutine


def _take_over_all() -> None:
    if _children:
        _children.take_over_all()


def is_exiting() -> bool:
    """Whether it may be too late for an exit hook to flush what this thread reports."""
    thread, main = threading.current_thread(), threading.main_thread()
    if not main.is_alive() and (thread is main or thread.daemon):
        return True
    util = sys.modules.get("multiprocessing.util")
    return bool(util and util.is_exiting())


def flush_at_exit() -> None:
    global _has_exit_hook
    if not _has_exit_hook:
        # Unlike atexit, this also runs when a multiprocessing child ends. Below 0, it follows the children.
        from multiprocessing.util import Finalize, register_after_fork

        Finalize(None, _at_exit, exitpriority=-1)
        register_after_fork(_at_exit, _renew_exit_hook)
        _has_exit_hook = True


def _renew_exit_hook(_: object) -> None:
    """A fork server's child drops its hooks as it starts, which is after it has imported the main module."""
    from multiprocessing.util import Finalize

    if _has_exit_hook:
        Finalize(None, _at_exit, exitpriority=-1)


def _at_exit() -> None:
    for reporter in list(reporters.values()):
        reporter._is_late = True
    patience_s = max((client._timeout for client in list(clients.values())), default=0)
    try:
        background().run(_flush_all(None), patience_s)
    except Stuck as error:
        for reporter in list(reporters.values()):
            reporter._sender.undelivered(math.inf, str(error))  # which logs them


async def _flush_all(timeout_s: float | None) -> None:
    _take_over_all()
    senders = [reporter._started for reporter in list(reporters.values()) if reporter._started]
    await asyncio.gather(*(flush_for_exit(sender, timeout_s) for sender in senders), return_exceptions=True)


async def flush_for_exit(sender: Sender, timeout_s: float | None = None) -> None:
    """As `close`, but the reporter stays open for any code that has yet to run."""
    try:
        await sender.flush(timeout_s)
    finally:
        sender.leave()


def _sender_of(owner: Owner, *, may_open: bool) -> Sender | None:
    reporter = None if owner.reporter is None else reporters.get(owner.reporter)
    if reporter is None or reporter._sender.outbox.closed:
        client = clients.get(owner.client)
        if (client is None or client._is_closed) and may_open:  # children may outlive it
            if owner.client not in _stand_ins:
                _stand_ins[owner.client] = ClientInProcess(*_settings[owner.client])
            client = _stand_ins[owner.client]
        if client is None or client._is_closed or not (client._heir or may_open):
            return None
        reporter = client._heir = client._heir or ReporterInProcess(client, None, None, None, None, None)
        heir, wait_s = reporter._sender, _children.longest_wait_s if _children else 0
        heir.wait_for_job_s = heir.failures.wait_for_job_s = max(heir.wait_for_job_s, wait_s)
    return reporter._sender


def _take_over(owner: Owner, source: Source | None, job: str, records: bytes) -> None:
    if (sender := _sender_of(owner, may_open=True)) is None:
        return
    if sender.outbox.parent:
        sender.outbox.parent.tell("taken", source, job, records)
    if source is None:
        sender.failures.add(job, from_json(records, Failure))
    else:
        sender.outbox.take_over(source, records)
        sender.send_next()


def _count_saved(owner: Owner, count: int) -> None:
    if sender := _sender_of(owner, may_open=False):
        sender.saved += count


def _before_fork() -> None:
    global _children
    with _lock:
        still_open = {
            n: (one._access, one._timeout) for n, one in list(clients.items()) if not one._is_closed
        }
        _settings.update(still_open)
        if _children is None and still_open:
            _children = Children(background().loop, _take_over, _count_saved)
            flush_at_exit()


def _forget_parent() -> None:
    global _lock, _children, _has_exit_hook
    children, _lock, _children, _has_exit_hook = _children, threading.RLock(), None, False
    if children:
        children.disown()
    for number, reporter in reporters.items():
        keep_untouched(reporter._started)
        reporter._started = None
        if children and not reporter._client._is_closed:
            reporter._line = children.line, Owner(reporter._client._number, number)
    reporters.clear()
    _stand_ins.clear()
    for number, client in list(clients.items()):
        if children and not client._is_closed:
            client._line = children.line, Owner(number, None)
        if client._started:
            keep_untouched(client._started)
            client._has_reached = client._started._channel.reached
            client._started, client._heir, client._is_closed = None, None, False


if hasattr(os, "register_at_fork"):
    os.register_at_fork(before=_before_fork, after_in_child=_forget_parent)
