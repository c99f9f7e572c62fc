"""A fast path for HTTP connections that only post small batches of reports.

aiohttp spends several times as long on such a request as its reports take. So this serves the plainest
form of it, one at a time, and hands the connection to aiohttp at the first request of another form.
"""

import asyncio
import math
import re
import time
from collections.abc import Callable
from email.utils import formatdate
from functools import lru_cache
from http import HTTPStatus
from typing import NamedTuple, cast

from clippool.model.errors import ClippoolError
from clippool.reducer.process import Reducer
from clippool.server.auth import REPORTERS, credential_in
from clippool.server.bodies import SLICE_BYTES
from clippool.server.http import KEEP_ALIVE_S
from clippool.server.polling import Poller
from clippool.server.presence import AwaitingHttp
from clippool.server.reports import submit_plain
from clippool.server.routing import Response, Router

MAX_HEAD_BYTES, MAX_FIELDS = 2048, 64
CHECK_EVERY_S = 5  # for a connection that is idle, or stuck in a request

_HEAD = re.compile(rb"POST (/v1/reports|/v1/records|/v1/rollouts) HTTP/1\.1((?:\r\n[A-Za-z0-9-]+:[ -~]*)+)")
_NOT_PLAIN = {
    "transfer-encoding",
    "content-encoding",
    "expect",
    "upgrade",
    "proxy-connection",
    "sec-websocket-key1",
}


class _Head(NamedTuple):
    path: str
    credential: bytes
    length: int


@lru_cache(maxsize=2048)
def plain_head(head: bytes) -> _Head | None:
    """The parsed head, or None unless it is so plain that every HTTP parser would read it alike."""
    if not (match := _HEAD.fullmatch(head)):
        return None
    lines = [line.partition(":") for line in match[2].decode().split("\r\n")[1:]]
    fields = {name.lower(): value.strip() for name, _, value in lines}
    length, stays_open = (
        fields.get("content-length", ""),
        fields.get("connection", "keep-alive").lower() == "keep-alive",
    )
    if (
        len(fields) < len(lines)
        or len(lines) > MAX_FIELDS
        or "host" not in fields
        or not _NOT_PLAIN.isdisjoint(fields)
        or not stays_open
    ):
        return None
    if not length.isdigit() or int(length) > SLICE_BYTES:
        return None
    return _Head(match[1].decode(), credential_in(fields.get("authorization", "")), int(length))


@lru_cache(maxsize=64)
def _before_length(response: Response, second: int) -> bytes:
    headers = {"Content-Type": response.content_type, "X-Content-Type-Options": "nosniff"}
    headers["Date"] = formatdate(second, usegmt=True)
    if response.retry_after_s is not None:
        headers["Retry-After"] = str(math.ceil(response.retry_after_s))
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"HTTP/1.1 {response.status} {HTTPStatus(response.status).phrase}\r\n{lines}".encode()


def in_http(response: Response) -> bytes:
    """The bytes of a response that has a small body and no headers of its own."""
    body = cast(bytes, response.body)
    head = _before_length(Response(b"", *response[1:4]), int(time.time()))
    return b"%bContent-Length: %d\r\n\r\n%b" % (head, len(body), body)


class Posts(asyncio.Protocol):
    def __init__(
        self,
        reducer: Reducer,
        router: Router,
        http: Callable[[], asyncio.Protocol],
        poller: Poller,
        socket: asyncio.Transport,
    ) -> None:
        self._reducer, self._router, self._http = reducer, router, http
        self._poller, self._socket = poller, socket
        self._data = b""
        self._is_serving = self._is_full = self._is_paused = False
        self._quiet_s = 0  # since the last request began to be served
        self._answered_at = -math.inf

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = asyncio.get_running_loop().call_later(CHECK_EVERY_S, self._check)
        self._poller.add(self._socket)

    def connection_lost(self, exc: Exception | None) -> None:
        self._timer.cancel()
        self._poller.remove(self._socket)

    def _check(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(CHECK_EVERY_S, self._check)
        self._quiet_s += CHECK_EVERY_S
        if self._quiet_s > KEEP_ALIVE_S:
            self._transport.abort()
        elif self._data and self._quiet_s > CHECK_EVERY_S and not (self._is_serving or self._is_full):
            self._hand_over()

    def pause_writing(self) -> None:
        self._is_full = True

    def resume_writing(self) -> None:
        self._is_full = False
        asyncio.get_running_loop().call_soon(self._go_on)

    def data_received(self, data: bytes) -> None:
        self._data += data
        if (self._is_serving or self._is_full) and not self._is_paused:  # the client is pipelining requests
            self._is_paused = True
            self._poller.remove(self._socket)
            self._transport.pause_reading()
        self._go_on()

    def _go_on(self) -> None:
        if not self._data or self._is_serving or self._is_full or self._transport.is_closing():
            return
        data, ends_at = self._data, self._data.find(b"\r\n\r\n", 0, MAX_HEAD_BYTES)
        is_plain = ends_at >= 0 and not (self._is_paused or self._router.is_closing)
        if not is_plain or not (head := plain_head(data[:ends_at])):
            self._hand_over()
            return
        try:
            caller = self._router.auth.require(head.credential, REPORTERS)
        except ClippoolError:
            self._hand_over()
            return
        if len(body := data[ends_at + 4 :]) > head.length:
            self._hand_over()
        elif self._poller.has_hung_up(self._socket):
            self._transport.abort()
        elif len(body) == head.length:
            self._data, self._is_serving, self._quiet_s = b"", True, 0
            presence = AwaitingHttp(self._transport, self._answered_at)
            is_quick = head.path == "/v1/reports" and not caller.is_screened and presence.is_recent()
            if not is_quick or not submit_plain(self._reducer, body, caller, self._respond):
                self._task = asyncio.create_task(self._serve(head, body, presence))

    async def _serve(self, head: _Head, body: bytes, presence: AwaitingHttp) -> None:
        response = await self._router.serve(head.credential, "POST", head.path, body, presence=presence)
        self._respond(response, presence.begin_answer())

    def _respond(self, response: Response, sent_bytes: int = 0) -> None:
        self._is_serving, self._answered_at = False, time.monotonic()
        if not self._transport.is_closing():
            self._transport.write(in_http(response)[sent_bytes:])
        if self._data:
            asyncio.get_running_loop().call_soon(self._go_on)

    def _hand_over(self) -> None:
        self.connection_lost(None)
        data, self._data = self._data, b""
        if self._is_paused:
            self._transport.resume_reading()
        self._transport.set_protocol(protocol := self._http())
        protocol.connection_made(self._transport)
        protocol.data_received(data)
