"""What a process's blocking clients and reporters do for its children, and when it forks or exits."""

import asyncio
import atexit
import functools
import json
import logging
import math
import os
import sys
import threading
import time
import weakref
from collections.abc import Callable, Coroutine
from contextlib import suppress
from multiprocessing.process import BaseProcess
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from clippool import lineage
from clippool.client.address import Access
from clippool.client.aio import DEFAULT_TIMEOUT_S, AsyncClient, before_closing_a_job
from clippool.client.background import Stuck, background, keep_untouched
from clippool.client.failures import TAG_BYTES
from clippool.client.records import Source, record_bytes
from clippool.client.relay import Children, Kind, Owner, ToParent
from clippool.client.sender import Sender
from clippool.line import Reader
from clippool.model.codec import from_json
from clippool.model.errors import Invalid
from clippool.model.result import Failure

T = TypeVar("T")

BRIEF_WAIT_S = 2  # for reports that are safe without it, so that they arrive in order
CHILDS_WAIT_S = 2  # for a report's answer. It outlasts one node's fault
MAX_KNOWN_JOBS = 10_000  # the latest, for each client
MAX_IDLE_STAND_INS = 8

log = logging.getLogger("clippool.reporter")

_lock = threading.RLock()
clients: "WeakValueDictionary[int, ClientInProcess]" = WeakValueDictionary()
reporters: "dict[int, ReporterInProcess]" = {}  # open ones, which must outlive the caller's last reference
_by_number: "WeakValueDictionary[int, ReporterInProcess]" = WeakValueDictionary()  # inherited ones too

_children: Children | None = None
_stand_ins: dict[Access, "ClientInProcess"] = {}  # for children's clients that are not open here
# Those that have taken children's reports over since they were last waited for, with a mark of the last time.
_behind: dict[Sender, object] = {}
_waited_in_vain_at = -math.inf
_has_exit_hook = False


def _new_number() -> int:
    """A forked child has its parent's numbers, and none of its own may match another of theirs."""
    return int.from_bytes(os.urandom(7))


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
        self._heir: ReporterInProcess | None = None  # answers for the reporters that children open with it
        self._claims: dict[str, int] = {}  # by job: 2 if it submitted that, and 1 if it only has a handle
        self._number = _new_number()
        self._settings = json.dumps([*access[:2], access.ca and os.path.abspath(access.ca), float(timeout)])
        lineage.has_had_client = True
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

    def _is_of(self, other: "ClientInProcess") -> bool:
        """Whether the two seem to be of one cluster."""
        mine, its = self._access, other._access
        return mine.token == its.token or not set(mine.urls).isdisjoint(its.urls)

    def _claim(self, job: str, claim: int) -> None:
        self._claims[job] = max(claim, self._claims.pop(job, 0))
        if len(self._claims) > 2 * MAX_KNOWN_JOBS:
            self._claims = dict(list(self._claims.items())[MAX_KNOWN_JOBS:])

    async def _close_ward(self, ward: "ClientInProcess", timeout_s: float) -> None:
        """Answer for a stand-in. It ends only with its cluster's last client, since all rely on it.

        A refusal is left to an open client with a better claim to its job.
        """
        everyone = (one for one in list(clients.values()) if one not in _stand_ins.values())
        if others := [one for one in everyone if one._started and not one._is_closed and one._is_of(ward)]:

            def is_anothers(job: str) -> bool:
                claims = (one._claims.get(job, 0) for one in others if not one._is_closed)
                return max(claims, default=0) > self._claims.get(job, 0)

            if ward._heir:
                await ward._heir._sender.flush(timeout_s, is_anothers)
        else:
            ward._is_closed = True
            await ward._start().close(timeout_s)

    def _wards(self) -> "list[ClientInProcess]":
        """The stand-ins that its close answers for. Another client of their cluster may never close."""
        return [one for one in list(_stand_ins.values()) if one._is_of(self) and not one._is_closed]


class ReporterInProcess:
    """The same part of a blocking reporter."""

    def __init__(self, client: ClientInProcess, *arguments: Any) -> None:
        self._client = client
        self._arguments = arguments  # of `AsyncClient.reporter`
        self._number = _new_number()
        self._likeness = ascii(arguments[:3])
        twin = self._likeness if lineage.is_starting() else ""
        self._owner = Owner(client._number, self._number, client._settings, twin)
        self._started: Sender | None = None
        self._start()
        _by_number[self._number] = self

    def _start(self) -> Sender:
        with _lock:
            if self._started is None:
                self._is_late = is_exiting()
                flush_at_exit()
                lineage.drop_broken_lines()
                self._loop = background().loop
                sender = self._client._start()._new_sender(*self._arguments)
                sender.outbox.parent = self._parent = ToParent(self._owner, sender.wait_for_job_s)
                sender.failures.agree_on = self._agree_on
                sender.before_resending = _read_news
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

    def _agree_on(self, tag: bytes, generation: int) -> int:
        """A failure that two processes send names the earlier generation, so no copy acts after a redo."""
        if _children and (earlier := _children.generation_of(tag)) is not None:
            generation = min(generation, earlier)
        self._parent.tell("dated", None, "", b"%b%d" % (tag, generation))
        return generation

    def _forget_if_closed(self) -> None:
        if self._started and self._started.outbox.closed:
            reporters.pop(self._number, None)
            _behind.pop(self._started, None)


async def with_children(coroutine: Coroutine[Any, Any, T]) -> T:
    """Run a flush or a close, once all that children have reported so far is in this process's reporters."""
    _take_over_all()
    return await coroutine


async def after_children(coroutine: Coroutine[Any, Any, T], timeout_s: float) -> T:
    """Run a call on a job once what children have reported is in, as when their pool has just ended."""
    try:
        await _catch_up(timeout_s)
        return await coroutine
    finally:
        coroutine.close()


async def _catch_up(timeout_s: float) -> bool:
    """Wait briefly for what children have reported so far. True if it is settled."""
    _take_over_all()

    async def wait_for(sender: Sender, mark: object) -> bool:
        position = await sender.wait_for_answers(min(timeout_s, BRIEF_WAIT_S))
        if _behind.get(sender) is mark:
            del _behind[sender]
        return sender.outbox.is_settled_to(position)

    return not _behind or all(await asyncio.gather(*(wait_for(*one) for one in _behind.items())))


def _then_catching_up(end: Callable[[BaseProcess], None]) -> Callable[[BaseProcess], None]:
    """A pool ends its workers by this method, and the program's next step may be an exec or `os._exit`."""

    @functools.wraps(end)
    def end_and_catch_up(self: BaseProcess) -> None:
        global _waited_in_vain_at
        end(self)
        if sys.is_finalizing():  # the client's thread runs no more
            return
        # In an outage, a pool waits once, and not for each worker.
        if _children and not background().is_current and time.monotonic() > _waited_in_vain_at + BRIEF_WAIT_S:
            with suppress(Stuck):
                if background().run(_catch_up(BRIEF_WAIT_S), 0):
                    return
                log.warning("child processes' reports are not saved yet: this process goes on sending them")
            _waited_in_vain_at = time.monotonic()

    return end_and_catch_up


for _name in "terminate", "kill":
    setattr(BaseProcess, _name, _then_catching_up(getattr(BaseProcess, _name)))


async def _wait_for_children(timeout_s: float) -> None:
    """As `after_children`, from an `AsyncClient`'s own loop."""
    if _children and not background().is_current:
        waiting = _catch_up(timeout_s)
        with suppress(TimeoutError):
            async with asyncio.timeout(2 * BRIEF_WAIT_S):
                await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(waiting, background().loop))


before_closing_a_job.append(_wait_for_children)


def _read_news() -> None:
    if _children:
        _children.read()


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


@atexit.register  # also, since the hook of `multiprocessing` stops at a child that it cannot join
def _at_exit() -> None:
    global _has_exit_hook
    if not _has_exit_hook:
        return
    for reporter in list(reporters.values()):
        reporter._is_late = True
    patience_s = max((client._timeout for client in list(clients.values())), default=DEFAULT_TIMEOUT_S)
    try:
        background().run(_flush_all(), patience_s)
    except Stuck as error:
        _has_exit_hook = False  # so that the other hook does not wait as long again
        for reporter in list(reporters.values()):
            reporter._sender.undelivered(math.inf, str(error))  # which logs them


async def _flush_all() -> None:
    _take_over_all()
    senders = [one._started for one in list(reporters.values()) if one._started and one._started.has_news]
    await asyncio.gather(*(flush_for_exit(sender) for sender in senders), return_exceptions=True)


async def flush_for_exit(sender: Sender) -> None:
    """As `close`, but the reporter stays open for any code that has yet to run."""
    try:
        await sender.flush(None)
    finally:
        sender.leave()


def _is_open(reporter: ReporterInProcess) -> bool:
    try:
        return not (reporter._client._is_closed or reporter._sender.outbox.closed)
    except Invalid:  # it was inherited, and cannot open its spool here
        return False


def _counterpart(owner: Owner) -> ReporterInProcess | None:
    """The reporter that a forked child inherited, or that a spawned one opened again."""
    if (reporter := _by_number.get(owner.reporter)) and _is_open(reporter):
        return reporter
    for one in list(reporters.values()) if owner.twin else ():
        if (one._likeness, one._client._settings) == (owner.twin, owner.settings) and _is_open(one):
            return one
    return None


def _access_of(owner: Owner) -> tuple[Access, float]:
    urls, token, ca, timeout = json.loads(owner.settings)
    return Access(tuple(sorted(urls)), token, ca), timeout


def _client_for(owner: Owner) -> ClientInProcess | None:
    client = clients.get(owner.client)
    if client is None or client._is_closed:
        client = _stand_ins.get(_access_of(owner)[0])
    return None if client is None or client._is_closed else client


def _end_idle_stand_ins() -> None:
    """Each task may have a token of its own."""
    idle = [key for key, one in _stand_ins.items() if one._heir is None or one._heir._sender.is_done]
    for one in map(_stand_ins.pop, idle[:-MAX_IDLE_STAND_INS]):
        one._is_closed = True
        one._start()._channel.close()
        if one._heir:
            one._heir._sender.outbox.closed = True
            one._heir._forget_if_closed()


def _heir(owner: Owner) -> ReporterInProcess:
    access, timeout = _access_of(owner)
    if (client := _client_for(owner)) is None:
        _end_idle_stand_ins()
        client = _stand_ins[access] = ClientInProcess(access, timeout)
    if client._heir is None:
        client._heir = ReporterInProcess(client, None, None, None, None, None)
        client._heir._likeness = ""
    heir, wait_s = client._heir._sender, _children.longest_wait_s if _children else 0
    heir.wait_for_job_s = heir.failures.wait_for_job_s = max(heir.wait_for_job_s, wait_s)
    client._timeout = heir.timeout_s = max(client._timeout, timeout)
    return client._heir


def _take_over(owner: Owner, source: Source | None, job: str, records: bytes) -> None:
    try:
        sender = (_counterpart(owner) or _heir(owner))._sender
    except Invalid as error:  # as when the file of its CA is gone
        log.error("cannot send a child process's reports, which may not be saved: %s", error)
        return
    _behind[sender] = object()
    if source is None:
        sender.failures.add(job, from_json(records[TAG_BYTES:], Failure), records[:TAG_BYTES])
    else:
        sender.take_over(source, records)


def _settle(kind: Kind, owner: Owner, source: Source, were_open: bytes, taken_over: bytes) -> None:
    """Take in what a child has learnt of its reports."""
    reporter = _counterpart(owner)
    if reporter and kind == "saved":
        reporter._sender.saved += len(were_open) // record_bytes(source.metrics)
    if kind == "unknown_job" and were_open:
        with suppress(Invalid):  # the child has logged them
            (reporter or _heir(owner))._sender.note_unknown_job(source, were_open)
    if taken_over and not reporter and (client := _client_for(owner)):
        reporter = client._heir
    if taken_over and reporter:
        sender = reporter._sender
        if kind == "saved":
            sender.note_saved_elsewhere(source, taken_over)
            return
        withdrawn = sender.withdraw(source, taken_over)
        if kind == "unknown_job":
            sender.note_unknown_job(source, withdrawn)
        elif kind == "told":
            sender.note_raised_elsewhere(source, taken_over)


def listen(reader: Reader) -> None:
    """`lineage` calls this once the process has a child."""
    global _children
    _children = Children(background().loop, reader, _take_over, _settle)
    flush_at_exit()


def _forget_parent() -> None:
    global _lock, _children, _has_exit_hook
    keep_untouched(_children)
    _lock, _children, _has_exit_hook = threading.RLock(), None, False
    for reporter in reporters.values():
        keep_untouched(reporter._started)
        reporter._started = None
    for client in list(clients.values()):
        if client._started:
            keep_untouched(client._started)
            client._has_reached = client._started._channel.reached
            client._started, client._heir, client._is_closed = None, None, False
    for inherited in reporters, _stand_ins, _behind:
        inherited.clear()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_forget_parent)
