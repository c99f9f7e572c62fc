"""What a process's blocking clients and reporters do for its children, and when it forks or exits."""

import asyncio
import atexit
import os
import sys
import threading
import weakref
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from clippool import program
from clippool.client.api.aio import DEFAULT_TIMEOUT_S, AsyncClient
from clippool.client.background import Stuck, background, keep_untouched
from clippool.client.errors import raise_together
from clippool.client.reporting import children, guardians
from clippool.client.reporting.guardians import Guardian, alive
from clippool.client.reporting.orphans import OpenSenders
from clippool.client.reporting.sender import Position, Sender
from clippool.client.spool import default_spool, leftovers
from clippool.client.spool.report_log import Identity, Opened, new_number
from clippool.client.transport.address import Access
from clippool.model.errors import ClippoolError

T = TypeVar("T")

CHILDS_WAIT_S = 2  # for a report's answer. It outlasts one node's fault

_lock = threading.RLock()
_clients: "WeakValueDictionary[int, ClientInProcess]" = WeakValueDictionary()
reporters: "WeakValueDictionary[int, ReporterInProcess]" = WeakValueDictionary()  # open ones
_senders = OpenSenders()
_lent: "set[ReporterInProcess]" = set()  # to forked children, whose reports must reach their callbacks here
_by_number: "WeakValueDictionary[int, ReporterInProcess]" = WeakValueDictionary()  # inherited ones too

_has_exit_hook = _has_finalizer = _is_stuck = False


def _once_collected(owner: object, callback: Callable[[], object]) -> "weakref.finalize[..., Any]":
    """Have the client's thread call this once nothing in this process refers to `owner`."""
    pid, loop = os.getpid(), background().loop

    def schedule() -> None:
        if not is_finalizing() and pid == os.getpid():
            loop.call_soon_threadsafe(callback)

    is_finalizing = sys.is_finalizing  # by then, this module may have lost its names
    finalizer = weakref.finalize(owner, schedule)
    finalizer.atexit = False
    return finalizer


class ClientInProcess:
    """The part of a blocking client that starts again in a forked child."""

    def __init__(self, access: Access, timeout: float) -> None:
        self._access = access
        self._timeout = timeout
        self._started: AsyncClient | None = None
        self._has_reached = False
        self._guardian = Guardian(access)  # the same in a forked child
        self._start()
        _clients[self._guardian.number] = self

    def _start(self) -> AsyncClient:
        with _lock:
            if self._started is None:
                urls, token, ca = self._access
                self._started = AsyncClient(urls, token, ca=ca, timeout=self._timeout)
                self._started._channel.reached = self._has_reached
                self._started._guardian, self._guardian.is_open = self._guardian, True
                _once_collected(self, self._started._channel.close)
            return self._started

    def _run(self, coroutine: Coroutine[Any, Any, T], timeout: float | None = None) -> T:
        return background().run(coroutine, self._timeout if timeout is None else timeout)

    def _close(self, timeout_s: float) -> None:
        started, was_open = self._start(), self._guardian.is_open
        try:
            self._run(started.close(timeout_s), timeout_s)
        except Stuck as error:
            self._guardian.is_open = was_open
            raise_undelivered(list(started._senders), self._guardian.duty_at_close().covers, error)


class ReporterInProcess:
    """The same part of a blocking reporter."""

    def __init__(self, client: ClientInProcess, *arguments: Any) -> None:
        self._client = client
        self._arguments = arguments  # of `AsyncClient.reporter`
        self._number = new_number()
        self._likeness = ascii(arguments[:3])
        self._pid, self._is_from_import = os.getpid(), program.is_starting()
        self._started: Sender | None = None
        self._start()
        _by_number[self._number] = self

    def _start(self) -> Sender:
        with _lock:
            if self._started is None:
                self._is_late = is_exiting()
                flush_at_exit()
                self._loop = background().loop
                likeness = self._likeness if self._is_from_import else ""
                identity = Identity(
                    self._number, self._client._guardian.number, self._pid != os.getpid(), likeness
                )
                sender = self._client._start()._new_sender(*self._arguments, identity=identity)
                reporters[self._number], _senders.clients[sender] = self, self._client
                self._finalizer = _once_collected(self, partial(_senders.adopt, sender, self._client._access))
                self._started = sender
                if sender.has_unsettled:
                    self._wake()
            return self._started

    @property
    def _sender(self) -> Sender:
        return self._started or self._start()

    def _wake(self) -> None:
        send_next = self._sender.send_next
        self._loop.call_soon_threadsafe(send_next)

    async def _flush(self, timeout_s: float | None, is_closing: bool) -> None:
        """Flush or close, and answer for the same reporter in child processes."""
        timeout_s = self._client._timeout if timeout_s is None else timeout_s
        own = self._sender.close(timeout_s) if is_closing else self._sender.flush(timeout_s)
        theirs = children.children().flush(timeout_s, children.Duty(self._covers, lambda _: is_closing))
        raise_together(await asyncio.gather(own, theirs, return_exceptions=True))

    def _covers(self, opened: Opened) -> bool:
        return _counterpart(opened) is self

    def _forget_if_closed(self) -> None:
        if self._started and self._started.outbox.closed:
            reporters.pop(self._number, None)
            _senders.clients.pop(self._started, None)
            _lent.discard(self)
            self._finalizer.detach()


def raise_undelivered(senders: list[Sender], covers: children.Covers, held_up: Stuck) -> None:
    """Stand in for a flush that the client's thread cannot run. It raises unless all is surely saved."""
    errors = [sender.undelivered(Position(), str(held_up)) for sender in senders]
    raise_together([*errors, children.children().undelivered(covers, str(held_up))])


def is_exiting() -> bool:
    """Whether it may be too late for an exit hook to flush what this thread reports."""
    thread, main = threading.current_thread(), threading.main_thread()
    if not background().has_thread or (not main.is_alive() and (thread is main or thread.daemon)):
        return True
    util = sys.modules.get("multiprocessing.util")
    return bool(util and util.is_exiting())


def flush_at_exit() -> None:
    global _has_exit_hook, _has_finalizer
    _has_exit_hook = True
    # A process that has not loaded `multiprocessing` is no child of it, and `at_exit` looks again.
    if not _has_finalizer and "multiprocessing" in sys.modules:
        # Unlike atexit, this also runs when a multiprocessing child ends. Below 0, it follows the children.
        from multiprocessing.util import Finalize, register_after_fork

        Finalize(None, _at_exit, exitpriority=-1)
        register_after_fork(_at_exit, _renew_exit_hook)
        _has_finalizer = True


def _renew_exit_hook(_: object) -> None:
    """A fork server's child drops its hooks as it starts, which is after it has imported the main module."""
    from multiprocessing.util import Finalize

    if _has_exit_hook:
        Finalize(None, _at_exit, exitpriority=-1)


@atexit.register  # also, since the hook of `multiprocessing` stops at a child that it cannot join
def _at_exit() -> None:
    if _has_exit_hook:
        at_exit()


def at_exit() -> None:
    """Flush the open reporters and children's reports. A later call waits only for what is new."""
    global _is_stuck
    if _is_stuck:
        return
    if "multiprocessing.util" in sys.modules:
        flush_at_exit()  # again, once `multiprocessing` has ended the children that are left
    for reporter in alive(reporters):
        reporter._is_late = True
    patience_s = max((client._timeout for client in alive(_clients)), default=DEFAULT_TIMEOUT_S)
    try:
        background().run(_flush_all(), patience_s)
    except Stuck as error:
        _is_stuck = True
        for sender in list(_senders.clients):
            sender.undelivered(Position(), str(error))  # which logs them
    leftovers.warn_of_own()


async def _flush_all() -> None:
    senders = [sender for sender in list(_senders.clients) if sender.has_news]
    flushes = (flush_for_exit(sender, is_heard=False) for sender in senders)
    await asyncio.gather(*flushes, children.children().flush_for_exit(), return_exceptions=True)
    default_spool.remove_if_spent()


async def flush_for_exit(sender: Sender, is_heard: bool) -> None:
    """As `close`, but the reporter stays open for any code that has yet to run."""
    try:
        await sender.flush(None, is_heard)
    finally:
        sender.leave()


def _counterpart(opened: Opened) -> ReporterInProcess | None:
    """This process's open copy of a reporter that a forked child inherited, or a spawned one opened again."""
    if reporter := _by_number.get(opened.reporter):
        return reporter if reporter._started is None or opened.reporter in reporters else None
    for one in alive(reporters) if opened.identity.likeness else ():
        if one._likeness == opened.identity.likeness and opened.is_for(one._client._access):
            return one
    return None


def _counterparts_sender(opened: Opened) -> Sender | None:
    try:
        return reporter._sender if (reporter := _counterpart(opened)) else None
    except ClippoolError:  # it was inherited, and cannot start here
        return None


def _counterparts_guardian(opened: Opened) -> Guardian | None:
    return reporter._client._guardian if (reporter := _counterpart(opened)) else None


children.counterpart, guardians.of_counterpart = _counterparts_sender, _counterparts_guardian


def _note_fork() -> None:
    _lent.update(one for one in alive(reporters) if any(one._arguments[3:]))


def _forget_parent() -> None:
    global _lock, _senders, _has_exit_hook, _has_finalizer, _is_stuck
    _lock = threading.RLock()
    _has_exit_hook = _has_finalizer = _is_stuck = False
    keep_untouched(_senders)
    _senders = OpenSenders()
    for reporter in alive(reporters):
        reporter._started = None
    for client in alive(_clients):
        if client._started:
            keep_untouched(client._started)
            client._has_reached = client._started._channel.reached
            client._started = None
    reporters.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_parent=_note_fork, after_in_child=_forget_parent)
