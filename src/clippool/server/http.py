"""The routes over plain HTTP."""

import asyncio
import logging
import math
from functools import partial

from aiohttp import web
from aiohttp.http import HttpProcessingError

from clippool.model import limits
from clippool.model.errors import Malformed, TooLarge
from clippool.server.auth import credential_in
from clippool.server.bodies import SLICE_BYTES, Body, slices
from clippool.server.routing import Router
from clippool.wire.stream import NONCE_HEADER

BODY_TIMEOUT_S = 30
KEEP_ALIVE_S = 75

logger = logging.getLogger(__name__)


class _Connection(web.RequestHandler):
    def data_received(self, data: bytes) -> None:
        """aiohttp's parser lets some errors escape, which would be taken for bugs and stop the reducer."""
        try:
            super().data_received(data)
        except Exception as error:
            logger.warning("closing a connection whose request cannot be parsed: %r", error)
            self.force_close()


class Http:
    def __init__(self, router: Router) -> None:
        self._router = router
        self.protocol = partial(
            _Connection,
            web.Server(self._serve),
            loop=asyncio.get_running_loop(),
            access_log=None,  # type: ignore[arg-type]
            keepalive_timeout=KEEP_ALIVE_S,
        )

    async def _serve(self, request: web.BaseRequest) -> web.StreamResponse:
        credential = credential_in(request.headers.get("Authorization", ""))
        method = "GET" if request.method == "HEAD" else request.method
        body = partial(self._read, request) if request.body_exists else b""
        nonce = request.headers.get(NONCE_HEADER, "")
        response = await self._router.serve(credential, method, request.raw_path, body, nonce=nonce)
        headers = {"Content-Type": response.content_type, "X-Content-Type-Options": "nosniff"}
        if response.retry_after_s is not None:
            headers["Retry-After"] = str(math.ceil(response.retry_after_s))
        if response.status == 401:
            headers["WWW-Authenticate"] = "Bearer"
        headers.update(response.headers or {})
        if isinstance(response.body, bytes) and len(response.body) <= SLICE_BYTES:
            return web.Response(body=response.body, status=response.status, headers=headers)
        return await self._write(
            request, web.StreamResponse(status=response.status, headers=headers), response.body
        )

    async def _write(
        self, request: web.BaseRequest, answer: web.StreamResponse, body: Body
    ) -> web.StreamResponse:
        """Write the body in slices, at the pace of the reader."""
        answer.content_length, abort = len(body), partial(_abort, request)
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
            return body
        if request.headers.get("Expect", "").lower() == "100-continue" and request.transport:
            request.transport.write(b"HTTP/1.1 100 Continue\r\n\r\n")
        parts, size, abort = [], 0, partial(_abort, request)
        try:
            async with asyncio.timeout(BODY_TIMEOUT_S):
                async for part in request.content.iter_any():
                    parts.append(part)
                    size += len(part)
                    _check_size(size)
                    self._router.arriving.hold(abort, size)
            return b"".join(parts)
        except TimeoutError:
            raise Malformed(f"the body did not arrive within {BODY_TIMEOUT_S} s") from None
        except (ConnectionError, HttpProcessingError, web.RequestPayloadError) as error:
            raise Malformed(f"the body could not be read: {error}") from None
        finally:
            self._router.arriving.release(abort)
            parts.clear()  # an error's traceback would keep them until the next collection


def _abort(request: web.BaseRequest) -> None:
    if request.transport:
        request.transport.abort()


def _check_size(size: int) -> None:
    if size > limits.MAX_BODY_BYTES:
        raise TooLarge(f"the body is over the limit of {limits.MAX_BODY_BYTES} bytes; send smaller batches")
