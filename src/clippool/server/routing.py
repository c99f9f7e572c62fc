"""Routes, roles and problem documents, the same over HTTP and over the SDK's stream."""

import asyncio
import math
import re
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote

import msgspec

from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Invalid, NotFound, Unauthorized, Unavailable
from clippool.model.presence import PRESENT, Presence
from clippool.model.tokens import Caller
from clippool.reducer import contained
from clippool.server.audit import Audit
from clippool.server.auth import NOBODY, REPORTERS, Auth, Needed
from clippool.server.bodies import SLICE_BYTES, Body
from clippool.server.buffers import Buffers
from clippool.server.calls import Calls


class Request(NamedTuple):
    params: dict[str, str]  # the path's {names}
    query: dict[str, str]
    body: bytes
    caller: Caller = NOBODY
    labels: tuple[str, ...] = ()  # each `label` of the query, the one parameter that may repeat
    nonce: str = ""  # which the SDK chooses for a submit
    presence: Presence = PRESENT
    is_first: bool = False  # its client has no earlier try of this submit without an answer

    def number(self, name: str, default: float, low: float, high: float) -> float:
        try:
            value = float(self.query.get(name, default))
        except ValueError:
            value = float("nan")
        if not low <= value <= high:
            raise Invalid(f"{name} must be a number from {low} to {high}, not {self.query[name][:40]!r}")
        return value


class Response(NamedTuple):
    body: Body
    status: int = 200
    content_type: str = "application/json"
    retry_after_s: float | None = None
    headers: Mapping[str, str] | None = None  # HTTP only


class Route(NamedTuple):
    """`role` is the one that a token needs, several of which it needs one, or None for no token."""

    method: str
    pattern: str
    role: Needed
    handler: Callable[[Request], Awaitable[Response]]
    bulky: bool = False  # its answer is large and costly, so a connection runs `at_once` such calls
    query: tuple[str, ...] = ()  # under /v1/, any other parameter is an error
    at_once: int = 1

    @property
    def is_audited(self) -> bool:
        """Whether it is a change that a person makes, unlike a worker's."""
        return self.method != "GET" and self.role in ("submit", "admin")


class WrongMethod(Invalid):
    status = 405
    code = "wrong_method"


class Problem(msgspec.Struct):
    """An RFC 9457 problem document. `code` is stable, and `detail` names the cause."""

    type: str
    title: str
    status: int
    code: str
    detail: str


def problem(error: ClippoolError) -> Response:
    detail = str(error).encode(errors="replace").decode()
    document = Problem("about:blank", HTTPStatus(error.status).phrase, error.status, error.code, detail)
    retry_after_s = error.retry_after_s if isinstance(error, Unavailable) else None
    return Response(to_json(document), error.status, "application/problem+json", retry_after_s)


def _query(route: Route, text: str) -> tuple[dict[str, str], tuple[str, ...]]:
    """Refuses unknown parameters, since an ignored filter would silently give a wrong list."""
    if not text or not route.pattern.startswith("/v1/"):
        return {}, ()
    pairs, query = parse_qsl(text, keep_blank_values=True), dict[str, str]()
    for name, value in pairs:
        if name not in route.query:
            takes = f"it takes {', '.join(route.query)}" if route.query else "it takes none"
            raise Invalid(f"{route.pattern} has no query parameter {name[:40]!r}: {takes}")
        if name in query and name != "label":
            raise Invalid(f"the query has {name} twice")
        if value:
            query[name] = value
    return query, tuple(value for name, value in pairs if name == "label" and value)


class Router:
    def __init__(self, auth: Auth) -> None:
        self.routes: list[Route] = []
        self.auth, self.arriving, self.unread = auth, Buffers(), Buffers(SLICE_BYTES)
        self.calls = Calls()
        self.audit = Audit(lambda delay_s, then: asyncio.get_running_loop().call_later(delay_s, then))
        self.readiness_asked_at = -math.inf
        self.is_finishing = False  # streams then take no new requests
        self.is_closing = False  # each HTTP connection then ends after its next answer
        self._patterns: list[re.Pattern[str]] = []

    def add(self, routes: Iterable[Route]) -> None:
        for route in routes:
            self.routes.append(route)
            self._patterns.append(
                re.compile(re.sub(r"\\{(\w+)\\}", r"(?P<\1>[^/]+)", re.escape(route.pattern)))
            )

    def _match(self, method: str, path: str) -> tuple[Route, dict[str, str]]:
        allowed = []
        for route, pattern in zip(self.routes, self._patterns, strict=True):
            if match := pattern.fullmatch(path):
                if route.method == method:
                    return route, {name: unquote(value) for name, value in match.groupdict().items()}
                allowed.append(route.method)
        if allowed:
            raise WrongMethod(f"{path[:200]} takes {' or '.join(allowed)}, not {method[:20]}")
        raise NotFound(f"the API has no path {path[:200]}")

    async def serve(
        self,
        credential: bytes,
        method: str,
        target: str,
        body: bytes | Callable[[], Awaitable[bytes]],
        turn: Callable[[int], AbstractAsyncContextManager[object]] = nullcontext,
        nonce: str = "",
        head_bytes: int = 0,
        presence: Presence = PRESENT,
        is_first: bool = False,
        address: str = "",
    ) -> Response:
        """A body that has yet to arrive is read only once the caller has proved its role.

        A bulky call waits for its connection's `turn`. `head_bytes` is what else the call holds meanwhile.
        The token is checked again after each wait, since it may have been revoked.
        """
        path, _, query = target.partition("?")
        try:
            route, params = self._match(method, path)
        except ClippoolError as error:
            return problem(error)
        try:
            caller = self.auth.require(credential, route.role)
            parameters, labels = _query(route, query)
            content = body if isinstance(body, bytes) else await body()
            if content is not body:
                caller = self.auth.require(credential, route.role)
            request = Request(params, parameters, content, caller, labels, nonce, presence, is_first)
            with self.calls.holding(caller, len(content) + len(target) + len(nonce) + head_bytes, method):
                if route.is_audited:
                    return await self._audited(route, request, address)
                async with turn(route.at_once) if route.bulky else nullcontext():
                    response = await route.handler(request)
            if route.role != REPORTERS:  # a receipt reveals nothing, and says what has been done
                self.auth.require(credential, route.role)
            return response
        except Unauthorized as error:
            self.note_refused(error, f"{method} {route.pattern}", credential, address, params)
            return problem(error)
        except ClippoolError as error:
            return problem(error)
        except Exception as error:
            contained.note(f"{method} {path[:200]}", error)
            return problem(ClippoolError("the call failed inside the service; its log has the cause"))

    def note_refused(
        self,
        error: ClippoolError,
        call: str,
        credential: bytes,
        address: str,
        params: dict[str, str] | None = None,
    ) -> None:
        if isinstance(error, Unauthorized):
            self.audit.refused(call, params or {}, self.auth.identify(credential), address, error.status)

    async def _audited(self, route: Route, request: Request, address: str) -> Response:
        status = None
        try:
            status = (response := await route.handler(request)).status
            return response
        except ClippoolError as error:
            status = error.status
            raise
        finally:
            if not status or not 400 <= status < 500:
                body = b"" if route.method == "PUT" else request.body  # a spec may hold secrets
                call = f"{route.method} {route.pattern}"
                self.audit.changed(call, request.params, body, request.caller, address, status)
