"""The routes over plain HTTP."""

import asyncio
import logging
import math
import re
import time
from collections.abc import Callable
from functools import partial
from itertools import starmap
from typing import Any, cast

from aiohttp import web
from aiohttp.http import HttpProcessingError

from clippool.model import limits
from clippool.model.errors import Invalid, Malformed, TooLarge
from clippool.server.auth import credential_in
from clippool.server.bodies import SLICE_BYTES, Body, slices
from clippool.server.buffers import Buffers
from clippool.server.calls import no_room
from clippool.server.presence import AwaitingHttp
from clippool.server.routing import Router, problem
from clippool.wire.stream import CLOCK_HEADER, EXPIRES_HEADER, FIRST_TRY_HEADER, NONCE_HEADER

BODY_TIMEOUT_S = 30
REFUSED_STALL_S = 2  # a body that there was no room for may pause so long before its connection is dropped
KEEP_ALIVE_S = 75
PARSED_BYTES, FIELD_BYTES = 2048, 256  # what a pipelined request, and each header, takes beside its text
_EXPIRES = re.compile(r"[0-9]{1,18}|inf")

logger = logging.getLogger(__name__)


class _Connection(web.RequestHandler):
    """Counts what it has received toward the budget, until the request that it belongs to is whole."""

    def __init__(self, arriving: Buffers, server: web.Server, **options: Any) -> None:
        super().__init__(server, **options)
        self._arriving, self._held_bytes, self._last_read_bytes = arriving, 0, 0
        self.answered_at = -math.inf

    def data_received(self, data: bytes) -> None:
        """aiohttp's parser lets some errors escape, which would be taken for bugs and stop the reducer."""
        try:
            super().data_received(data)
        except Exception as error:
            logger.warning("closing a connection whose request cannot be parsed: %r", error)
            self.force_close()
        self._last_read_bytes = len(data) or self._last_read_bytes  # aiohttp resumes with an empty read
        self._hold(self._held_bytes + len(data))

    def handle_error(
        self,
        request: web.BaseRequest,
        status: int = 500,
        exc: BaseException | None = None,
        message: str | None = None,
    ) -> web.StreamResponse:
        """A request that the parser refuses gets a problem document, like any other."""
        if not isinstance(exc, HttpProcessingError):
            return super().handle_error(request, status, exc, message)
        refusal = problem(Malformed(f"the request is not valid HTTP: {exc.message[:200]}"))
        answer = web.Response(body=refusal.body, status=refusal.status, content_type=refusal.content_type)
        answer.force_close()
        return answer

    def take(self, size: int) -> None:
        """A head or a body of about that size is whole. Unless requests wait, the last read had the rest."""
        left = max(self._held_bytes - size, 0)
        self._hold(left if self._messages else min(left, self._last_read_bytes))

    def _hold(self, size: int) -> None:
        self._held_bytes = size
        if self.transport:
            self._arriving.hold(self.abort, size + sum(starmap(_parsed_bytes, self._messages)))

    def abort(self) -> None:
        self._messages.clear()  # a handler that still waits would keep them
        if self.transport:
            self.transport.abort()

    def connection_lost(self, exc: BaseException | None) -> None:
        self._arriving.release(self.abort)
        self._messages.clear()
        super().connection_lost(exc)


class Http:
    def __init__(
        self,
        router: Router,
        clock_ms: Callable[[], int] = lambda: 0,
        has_stood_still: Callable[[float], bool] = lambda in_last_s: False,
    ) -> None:
        self._router, self._clock_ms, self._has_stood_still = router, clock_ms, has_stood_still
        self.protocol = partial(
            _Connection,
            router.arriving,
            web.Server(self._serve),
            loop=asyncio.get_running_loop(),
            access_log=None,
            keepalive_timeout=KEEP_ALIVE_S,
        )

    async def _serve(self, request: web.BaseRequest) -> web.StreamResponse:
        (connection := _connection_of(request)).take(head_bytes := _head_bytes(request))
        credential = credential_in(request.headers.get("Authorization", ""))
        method = "GET" if request.method == "HEAD" else request.method
        body = partial(self._read, request) if request.body_exists else b""
        nonce = request.headers.get(NONCE_HEADER, "")
        expires = request.headers.get(EXPIRES_HEADER, "inf")
        presence = AwaitingHttp(
            request.transport, connection.answered_at, lambda: self._clock_ms() >= float(expires)
        )
        if EXPIRES_HEADER not in request.headers:
            presence.lapse_after(self._has_stood_still, is_always=bool(nonce) and method != "PUT")
        if not _EXPIRES.fullmatch(expires):
            response = problem(Invalid(f"{EXPIRES_HEADER} must be a time in ms, as {CLOCK_HEADER} gives it"))
        else:
            response = await self._router.serve(
                credential,
                method,
                request.raw_path,
                body,
                nonce=nonce,
                head_bytes=head_bytes,
                presence=presence,
                is_first=request.headers.get(FIRST_TRY_HEADER) == "1",
                address=request.remote or "",
            )
        connection.answered_at = time.monotonic()
        if sent_bytes := presence.begin_answer():
            _leave_out(request, sent_bytes)
        headers = {"Content-Type": response.content_type, "X-Content-Type-Options": "nosniff"}
        headers[CLOCK_HEADER] = str(self._clock_ms())
        if response.retry_after_s is not None:
            headers["Retry-After"] = str(math.ceil(response.retry_after_s))
        if response.status == 401:
            headers["WWW-Authenticate"] = "Bearer"
        headers.update(response.headers or {})
        if isinstance(response.body, bytes) and len(response.body) <= SLICE_BYTES:
            answer = web.Response(body=response.body, status=response.status, headers=headers)
            if self._router.is_closing:
                answer.force_close()
            return answer
        return await self._write(
            request, web.StreamResponse(status=response.status, headers=headers), response.body
        )

    async def _write(
        self, request: web.BaseRequest, answer: web.StreamResponse, body: Body
    ) -> web.StreamResponse:
        """Write the body in slices, at the pace of the reader."""
        answer.content_length, abort = len(body), _connection_of(request).abort
        try:
            await answer.prepare(request)
            for part, held_bytes in slices(b"" if request.method == "HEAD" else body):
                self._router.unread.hold(abort, held_bytes)
                await answer.write(part)
                await asyncio.sleep(0)
        except ConnectionError:
            pass
        finally:
            self._router.unread.release(abort)
        return answer

    async def _read(self, request: web.BaseRequest) -> bytes:
        _check_size(request.content_length or 0)
        if request.content.is_eof() and not request.content.exception():
            body = request.content.read_nowait()
            _check_size(len(body))
            _connection_of(request).take(len(body))
            return body
        if request.headers.get("Expect", "").lower() == "100-continue" and request.transport:
            request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        parts, size, connection = list[bytes](), 0, _connection_of(request)
        loop, drop = asyncio.get_running_loop(), cast(asyncio.TimerHandle | None, None)

        def give_up() -> None:
            """The rest is read and thrown away, since most clients see no answer until they have sent it."""
            nonlocal drop
            parts.clear()
            if drop:
                drop.cancel()
            drop = loop.call_later(REFUSED_STALL_S, connection.abort)

        try:
            async with asyncio.timeout(BODY_TIMEOUT_S):
                async for part in request.content.iter_any():
                    parts.append(part)
                    size += len(part)
                    _check_size(size)
                    connection.take(len(part))
                    del part  # it may be the last to come, and must then be freed with the rest
                    if drop:
                        give_up()
                    else:  # apart from the connection's bytes, since a compressed body grows as it is read
                        self._router.arriving.hold(give_up, size)
            if drop:
                raise no_room(
                    request.method, "the requests that are arriving at this reducer fill its memory"
                )
            return b"".join(parts)
        except TimeoutError:
            raise Malformed(f"the body did not arrive within {BODY_TIMEOUT_S} s") from None
        except (ConnectionError, HttpProcessingError, web.RequestPayloadError) as error:
            raise Malformed(f"the body could not be read: {error}") from None
        finally:
            if drop:
                drop.cancel()
            self._router.arriving.release(give_up)
            parts.clear()  # an error's traceback would keep them until the next collection


def _leave_out(request: web.BaseRequest, size: int) -> None:
    """That much of the answer's status line has been sent."""
    write = request.writer.write_headers
    request.writer.write_headers = lambda line, headers: write(line[size:], headers)  # type: ignore[method-assign, assignment]


def _parsed_bytes(head: object, body: object) -> int:
    """Of a request that waits behind another. aiohttp has parsed its head, and inflated its body."""
    fields, body_bytes = getattr(head, "raw_headers", ()), getattr(body, "total_bytes", 0)
    return PARSED_BYTES + FIELD_BYTES * len(fields) + body_bytes


def _connection_of(request: web.BaseRequest) -> _Connection:
    return cast(_Connection, request.protocol)


def _head_bytes(request: web.BaseRequest) -> int:
    """With the usual spaces."""
    fields = sum(len(name) + len(value) + len(": \r\n") for name, value in request.raw_headers)
    return len(f"{request.method} {request.raw_path} HTTP/1.1\r\n\r\n") + fields


def _check_size(size: int) -> None:
    if size > limits.MAX_BODY_BYTES:
        raise TooLarge(f"the body is over the limit of {limits.MAX_BODY_BYTES} bytes; send smaller batches")
