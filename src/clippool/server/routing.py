"""Routes, roles and problem documents, the same over HTTP and over the SDK's stream."""

import asyncio
import hashlib
import logging
import re
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from http import HTTPStatus
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote

import msgspec

from clippool.model.cluster import Role
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError, Forbidden, Invalid, NotFound, Unauthorized, Unavailable

MAX_BULKY_CALLS = 4

logger = logging.getLogger(__name__)

Roles = frozenset[Role]


class Request(NamedTuple):
    params: dict[str, str]  # the path's {names}
    query: dict[str, str]
    body: bytes
    pairs: Sequence[tuple[str, str]] = ()  # the query, with any repeated names

    def number(self, name: str, default: float, low: float, high: float) -> float:
        try:
            value = float(self.query.get(name, default))
        except ValueError:
            value = float("nan")
        if not low <= value <= high:
            raise Invalid(f"{name} must be a number from {low} to {high}, not {self.query[name][:40]!r}")
        return value


class Response(NamedTuple):
    body: bytes
    status: int = 200
    content_type: str = "application/json"
    retry_after_s: float | None = None
    headers: Mapping[str, str] | None = None  # HTTP only


class Route(NamedTuple):
    """`role` is the one that a token needs, several of which it needs one, or None for no token."""

    method: str
    pattern: str
    role: Role | tuple[Role, ...] | None
    handler: Callable[[Request], Awaitable[Response]]
    bulky: bool = False  # its answer is large and costly, so such calls take turns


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


def _hashed(token: str) -> bytes:
    return hashlib.sha256(token.encode(errors="replace")).digest()


def any_of(needed: Role | tuple[Role, ...]) -> tuple[Role, ...]:
    return (needed,) if isinstance(needed, str) else needed


def require(roles: Roles | None, needed: Role | tuple[Role, ...] | None) -> None:
    if needed is None:
        return
    if roles is None:
        raise Unauthorized("send a valid token, as `Authorization: Bearer TOKEN`")
    if "admin" not in roles and roles.isdisjoint(any_of(needed)):
        raise Forbidden(f"this call needs a token with the role {' or '.join(any_of(needed))}")


class Router:
    def __init__(self, tokens: Mapping[str, Iterable[Role]]) -> None:
        self.routes: list[Route] = []
        self._bulky_calls = asyncio.Semaphore(MAX_BULKY_CALLS)
        self._patterns: list[re.Pattern[str]] = []
        # Looking up a hash takes no time that depends on how much of a guess was right.
        self._roles = {_hashed(token): frozenset(roles) for token, roles in tokens.items()}

    def add(self, routes: Iterable[Route]) -> None:
        for route in routes:
            self.routes.append(route)
            self._patterns.append(
                re.compile(re.sub(r"\\{(\w+)\\}", r"(?P<\1>[^/]+)", re.escape(route.pattern)))
            )

    def roles_of(self, authorization: str) -> Roles | None:
        scheme, _, token = authorization.strip().partition(" ")
        return self._roles.get(_hashed(token.strip())) if scheme.lower() == "bearer" else None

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
        roles: Roles | None,
        method: str,
        target: str,
        body: bytes | Callable[[], Awaitable[bytes]],
        turn: Callable[[], AbstractAsyncContextManager[object]] = nullcontext,
    ) -> Response:
        """A body that has yet to arrive is read only once the caller has proved its role.

        A bulky call waits for its connection's `turn`, and then for the process's.
        """
        path, _, query = target.partition("?")
        try:
            route, params = self._match(method, path)
            require(roles, route.role)
            content = body if isinstance(body, bytes) else await body()
            pairs = parse_qsl(query) if query else []
            request = Request(params, dict(pairs), content, pairs)
            if not route.bulky:
                return await route.handler(request)
            async with turn(), self._bulky_calls:
                return await route.handler(request)
        except ClippoolError as error:
            return problem(error)
        except Exception:
            logger.exception("%s %s failed", method, path[:200])
            return problem(ClippoolError("the call failed inside the service; its log has the cause"))
