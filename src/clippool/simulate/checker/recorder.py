"""Makes calls, and records what was sent and what came back as gzipped lines of JSON."""

import asyncio
import gzip
import hashlib
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from clippool.client import AsyncClient
from clippool.model.errors import Overloaded, Unavailable
from clippool.simulate.checker.history import NO_ANSWER, Call

CALL_TIMEOUT_S = 4
SHUN_S = 1
REPEAT_CALL_S = 0.25

# The method, the path and the role of each call.
ROUTES = {
    "put": ("PUT", "/v1/jobs/{}", "submit"),
    "get": ("GET", "/v1/jobs/{}", "read"),
    "close": ("POST", "/v1/jobs/{}/close", "submit"),
    "cancel": ("POST", "/v1/jobs/{}/cancel", "submit"),
    "delete": ("DELETE", "/v1/jobs/{}", "submit"),
    "redo": ("POST", "/v1/jobs/{}/redo", "submit"),
    "token": ("POST", "/v1/jobs/{}/tokens", "submit"),
    "fail": ("POST", "/v1/jobs/{}/failures", "report"),
    "counted": ("GET", "/v1/jobs/{}/reports", "read"),
    "peek": ("GET", "/v1/jobs/{}/peek", "read"),
    "explain": ("GET", "/v1/jobs/{}/shards/", "read"),
    "report": ("POST", "/v1/reports", "report"),
    "singles": ("POST", "/v1/rollouts", "report"),
    "rollouts": ("GET", "/v1/jobs/{}/rollouts", "read"),
    "wanted_rollouts": ("GET", "/v1/jobs/{}/rollouts/wanted", "read"),
    "ban": ("POST", "/v1/workers/ban", "admin"),
    "clear": ("POST", "/v1/workers/clear", "admin"),
    "workers": ("GET", "/v1/workers", "read"),
    "list": ("GET", "/v1/jobs", "read"),
    "health": ("GET", "/healthz", "read"),
    "schema": ("GET", "/openapi.json", "read"),
}


def digest_of(text: str) -> str:
    return hashlib.blake2b(text.encode(), digest_size=8).hexdigest()


class Record:
    """Holds each distinct body once."""

    def __init__(self, path: Path) -> None:
        self._file = gzip.open(path, "wb", compresslevel=1)  # noqa: SIM115 - `close` closes it
        self._bodies: set[str] = set()

    def close(self) -> None:
        self._file.close()

    def write(self, call: Call) -> Call:
        entry = {name: getattr(call, name) for name in Call.__dataclass_fields__}
        entry["body"] = key = digest_of(call.text)
        if key in self._bodies:
            del entry["text"]
        self._bodies.add(key)
        self._file.write(msgspec.json.encode(entry) + b"\n")
        return call

    def note(self, op: str, t0: float, node: str = "", /, **facts: Any) -> None:
        self.write(Call(op, None, node, t0, time.monotonic(), NO_ANSWER, "", facts))


class Recorder(Record):
    """`tokens` is by role. Where a role has none, the admin's stands in."""

    def __init__(self, path: Path, urls: Sequence[str], tokens: Mapping[str, str], ca: str | None) -> None:
        super().__init__(path)
        self.urls, self.tokens, self._ca = urls, tokens, ca
        self._shunned_until = dict.fromkeys(urls, 0.0)
        tls = ssl.create_default_context(cafile=ca)
        self.http = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls, limit=0))

    def token(self, role: str) -> str:
        return "no-such-token" if role == "none" else self.tokens.get(role) or self.tokens["admin"]

    def sdk(self, node: str | None = None, role: str = "admin", timeout_s: float = 30) -> AsyncClient:
        return AsyncClient(node or self.urls, self.token(role), ca=self._ca, timeout=timeout_s)

    async def once(
        self,
        node: str,
        op: str,
        job: str | None = None,
        sent: Any = None,
        *,
        query: str = "",
        wrong: str | None = None,
        token: str = "",
        sdk: AsyncClient | None = None,
    ) -> Call:
        """Over plain HTTP, or through an SDK client, whose own retries then lie within the call's times."""
        method, path, role = ROUTES[op]
        call = Call(op, job, node, time.monotonic(), 0, NO_ANSWER, "", sent, wrong=wrong)
        call.client = id(sdk) if sdk and method == "PUT" else 0
        target, body = path.format(job) + query, b"" if sent is None else msgspec.json.encode(sent)
        try:
            if sdk:
                answer = await sdk.call(method, target, body)
                call.status, call.text = answer.status, answer.body.decode()
            else:
                token = token or self.token(role if wrong in (None, "spec") else wrong)
                await self._request(call, method, target, body, token)
        except Overloaded as error:
            call.status, call.retry_after = error.status, str(error.retry_after_s or "")
        except (Unavailable, aiohttp.ClientError, OSError) as error:
            call.text = type(error).__name__
        finally:
            call.t1 = time.monotonic()
            self.write(call)
        if call.status in (NO_ANSWER, 503):
            self._shunned_until[node] = time.monotonic() + SHUN_S
        return call

    async def _request(self, call: Call, method: str, target: str, body: bytes, token: str) -> None:
        held_s = float(target.partition("?wait=")[2] or 0)
        async with self.http.request(
            method,
            call.node + target,
            data=body or None,
            headers={"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
            timeout=aiohttp.ClientTimeout(CALL_TIMEOUT_S + held_s),
        ) as response:
            call.text = (await response.read()).decode(errors="replace")
            call.status, call.retry_after = response.status, response.headers.get("Retry-After")

    def pick(self) -> str:
        now = time.monotonic()
        return random.choice([url for url in self.urls if self._shunned_until[url] < now] or self.urls)

    async def call(self, op: str, job: str | None = None, sent: Any = None, **options: Any) -> Call:
        """Repeats the call on any node until one is sure of its answer. The caller bounds the time."""
        while True:
            call = await self.once("sdk" if options.get("sdk") else self.pick(), op, job, sent, **options)
            if call.status not in (NO_ANSWER, 429) and call.status < 500:
                return call
            await asyncio.sleep(1 if call.status == 429 else REPEAT_CALL_S)
            if call.client and call.status == 429:  # the repeat would hide a job that it made
                await self.once(self.pick(), "get", job)
