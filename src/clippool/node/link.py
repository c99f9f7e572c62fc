"""Calls to a supervisor: requests and answers in turn over mutual TLS, each as msgpack after its length.

An answer that is a string says why the request failed.
"""

import asyncio
import contextlib
import logging
import math
import ssl
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

import msgspec

from clippool.model.cluster import Node, Tls
from clippool.model.errors import Unavailable
from clippool.node.guard import Announcement, MemberReport
from clippool.server import supervised
from clippool.wire import hosts
from clippool.wire.frames import LENGTH, with_length
from clippool.wire.peer_names import PeerNames
from clippool.wire.tls import tls_context

log = logging.getLogger(__name__)

REPORT_TIMEOUT_S, FIRST_REPORT_TIMEOUT_S, MAX_REPORT_TIMEOUT_S = 1.5, 5, 20
TRANSFER_TIMEOUT_S = 120
HANDSHAKE_TIMEOUT_S = 5
MAX_MESSAGE_BYTES = 2**30

T = TypeVar("T")
Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


class Ask(msgspec.Struct, tag="ask"):
    """Answered with a `MemberReport`, or with `Noted`."""

    announcement: Announcement | None = None
    only_to_note: bool = False


class Noted(msgspec.Struct):
    """The member's witness has noted its log's end. The report of a release before 0.12 reads as this too."""

    running_s: float = math.inf  # for how long its etcd has run, or 0


class ForceStart(msgspec.Struct, tag="waive"):
    """Start the ledger with what is left, without these nodes. Answered with a `MemberReport`."""

    gone: list[str]
    recovered: int = 0  # for its roster, once it has a leader


class AskKeeper(msgspec.Struct, tag="keeper"):
    """Answered with the `Standing` of the node's part in the continuous backup."""


class AskNodes(msgspec.Struct, tag="nodes"):
    """Answered with the cluster's nodes, as this one knows them."""


Request = Ask | ForceStart | AskKeeper | AskNodes | supervised.Request


async def serve(
    node: Node, tls: Tls, names: PeerNames, handle: Callable[[Request], Awaitable[object]]
) -> asyncio.Server:
    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while names.admits(writer.transport):  # until the caller hangs up, once it has everything
                async with asyncio.timeout(TRANSFER_TIMEOUT_S):
                    request = msgspec.msgpack.decode(await _receive(reader), type=Request)
                if not server.is_serving():
                    return
                try:
                    async with asyncio.timeout(TRANSFER_TIMEOUT_S):
                        _send(writer, await handle(request))
                except Unavailable as error:
                    _send(writer, str(error))
        except (ConnectionError, EOFError, TimeoutError, asyncio.CancelledError):
            pass
        except (OSError, ValueError) as error:
            log.warning("a call to the supervisor failed: %r", error)
        finally:
            writer.transport.abort()

    context = tls_context(tls, ssl.PROTOCOL_TLS_SERVER)
    server = await asyncio.start_server(
        answer, node.listen_host, node.supervisor_port, ssl=context, ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S
    )
    return server


class Link:
    """One that `keeps` its connections saves each later call a handshake, which costs far more than a call.

    It is for a process that calls for as long as it runs. One that `is_patient` waits longer for each node's
    first report. It is for a command, which may act on that one.
    """

    def __init__(
        self,
        tls: Tls,
        timeout_s: float = TRANSFER_TIMEOUT_S,
        *,
        keeps: bool = False,
        is_patient: bool = False,
    ) -> None:
        self._timeout_s, self._keeps, self._is_patient = timeout_s, keeps, is_patient
        self._context = tls_context(tls, ssl.PROTOCOL_TLS_CLIENT)
        self._kept = defaultdict[tuple[str, int], list[Streams]](list)
        self._took_s: dict[str, float] = {}  # each node's last report
        self._late: dict[str, asyncio.Task[MemberReport]] = {}

    async def call(self, node: Node, request: Request, kind: type[T], timeout_s: float = 0) -> T:
        timeout_s, address = timeout_s or self._timeout_s, (node.host, node.supervisor_port)
        kept = self._kept[address]

        async def call_on(streams: Streams) -> T:
            try:
                async with asyncio.timeout(timeout_s):
                    answer = await exchange(*streams, request)
            except BaseException:
                for _, writer in streams, *kept:  # the others lead to the same process
                    writer.transport.abort()
                kept.clear()
                raise
            kept.append(streams) if self._keeps else streams[1].transport.abort()
            return decode_answer(node.name, answer, kind)

        try:
            if kept:  # its node may have restarted since, or run a release that answers only once
                with contextlib.suppress(ConnectionError, EOFError, ssl.SSLError):
                    return await call_on(kept.pop())
            async with asyncio.timeout(min(timeout_s, HANDSHAKE_TIMEOUT_S)):
                streams = await hosts.connect(asyncio.open_connection, *address, self._context)
            return await call_on(streams)
        except (OSError, EOFError, ValueError) as error:
            raise Unavailable(f"{node.name} did not answer: {str(error) or 'timed out'}") from None

    def close(self) -> None:
        for call in self._late.values():
            call.cancel()
        while self._kept:
            for _, writer in self._kept.popitem()[1]:
                writer.transport.abort()

    async def reports(
        self, nodes: Iterable[Node], request: Ask | ForceStart | None = None
    ) -> dict[str, MemberReport]:
        """By name, from those that answer in time. A late answer gives its node longer for the next one.

        So a starved node is heard, and one that is off or paused holds nobody up for long.
        """
        answers: dict[str, MemberReport] = {}

        async def timed(node: Node) -> MemberReport:
            began = time.monotonic()
            report = await self.call(node, request or Ask(), MemberReport, MAX_REPORT_TIMEOUT_S)
            self._took_s[node.name] = time.monotonic() - began
            return report

        async def ask(node: Node) -> None:
            timeout_s = max(REPORT_TIMEOUT_S, 3 * self._took_s.pop(node.name, 0))
            if self._is_patient and node.name not in self._late:
                timeout_s = FIRST_REPORT_TIMEOUT_S
            call = asyncio.create_task(timed(node))
            call.add_done_callback(lambda call: call.cancelled() or call.exception())
            try:
                with contextlib.suppress(Unavailable, TimeoutError):
                    async with asyncio.timeout(timeout_s):
                        answers[node.name] = await asyncio.shield(call)
            finally:
                if node.name in self._late and not self._late[node.name].done():
                    call.cancel()
                else:
                    self._late[node.name] = call

        await asyncio.gather(*map(ask, nodes))
        return answers


async def exchange(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, request: Request) -> bytes:
    _send(writer, request)
    return await _receive(reader)


def decode_answer(sender: str, encoded: bytes, kind: type[T]) -> T:
    answer: T | str = msgspec.msgpack.decode(encoded, type=kind | str)
    if isinstance(answer, str):
        raise Unavailable(f"{sender}: {answer}")
    return answer


def _send(writer: asyncio.StreamWriter, message: object) -> None:
    writer.write(with_length(msgspec.msgpack.encode(message)))


async def _receive(reader: asyncio.StreamReader) -> bytes:
    (size,) = LENGTH.unpack(await reader.readexactly(LENGTH.size))
    if size > MAX_MESSAGE_BYTES:
        raise ValueError(f"a message of {size} bytes is too large")
    return await reader.readexactly(size)
