"""The audit lines of a node's log: one for each change that a person makes, and for refused credentials.

A line never has a token, a spec, a label or an error's text, since any of those may hold a secret.
"""

import logging
from collections import Counter
from collections.abc import Callable, Mapping
from contextlib import suppress

import msgspec

from clippool.model.spec import JOB_ID
from clippool.model.tokens import Caller, NamedToken

WINDOW_S = 60.0
MAX_REFUSALS, MAX_REFUSALS_EACH = 100, 10  # lines in one window: in all, and for one address and caller
MAX_NAMES, MAX_CHARS = 100, 128

logger = logging.getLogger("clippool.audit")
logger.setLevel(logging.INFO)  # whatever CLIPPOOL_LOG says


class _Holder(msgspec.Struct):
    worker: str


class _Shown(msgspec.Struct, omit_defaults=True):
    """The fields of a request that its line repeats."""

    teams: list[str] = []
    worker: str | None = None
    workers: list[str] = []
    name: str | None = None
    max_running: int | None = None
    per_s: float | None = None
    deadline_s: float | None = None
    version: str | None = None
    open_jobs: int | None = None
    open_shards: int | None = None
    tokens: list[_Holder] = []


def _who(caller: Caller | None) -> str | None:
    return (caller.stamp or f"({','.join(sorted(caller.roles))})") if caller else None


def _cut(value: object) -> object:
    if isinstance(value, dict):
        return {name: _cut(one) for name, one in value.items()}
    if isinstance(value, list):
        return list(map(_cut, value[:MAX_NAMES]))
    return value[:MAX_CHARS] if isinstance(value, str) else value


def _subject(params: Mapping[str, str]) -> dict[str, str]:
    named = {"job": params.get("id", ""), "team": params.get("team", "")}
    return {field: value for field, value in named.items() if JOB_ID.fullmatch(value)}


def note_tokens(before: Mapping[str, NamedToken], after: Mapping[str, NamedToken]) -> None:
    """An operator changes tokens in the ledger, with no call to a node."""
    for name in sorted(before.keys() | after.keys()):
        old, new = before.get(name), after.get(name)
        if not new:
            logger.info("token revoked", extra={"team": name})
        elif not old:
            logger.info("token added", extra={"team": name, "roles": new.roles, "teams": new.teams})
        elif old.hashes != new.hashes:
            logger.info(
                "token rotated" if new.sha256 != old.sha256 else "old token revoked", extra={"team": name}
            )


class Audit:
    """`call_later` is the event loop's."""

    def __init__(self, call_later: Callable[[float, Callable[[], None]], object]) -> None:
        self._call_later = call_later
        self._written, self._left_out = Counter[tuple[str, str | None]](), 0

    def changed(
        self,
        call: str,
        params: Mapping[str, str],
        body: bytes,
        caller: Caller,
        address: str,
        status: int | None,
    ) -> None:
        """`status` is None if the caller hung up. Then, as after a 5xx, the change may have been made."""
        fields: dict[str, object] = {"call": call, **_subject(params), "by": _who(caller)}
        with suppress(ValueError, RecursionError):
            if body and (shown := msgspec.to_builtins(msgspec.json.decode(body, type=_Shown))):
                fields["request"] = _cut(shown)
        logger.info("change", extra=fields | {"address": address, "status": status})

    def refused(
        self, call: str, params: Mapping[str, str], caller: Caller | None, address: str, status: int
    ) -> None:
        if not self._written:
            self._call_later(WINDOW_S, self._end_window)
        source = address, _who(caller)
        if self._written[source] >= MAX_REFUSALS_EACH or self._written.total() >= MAX_REFUSALS:
            self._left_out += 1
            return
        self._written[source] += 1
        fields = {"call": call, **_subject(params), "by": source[1], "address": address, "status": status}
        logger.info("refused", extra=fields)

    def _end_window(self) -> None:
        if self._left_out:
            logger.info("more were refused", extra={"count": self._left_out})
        self._written, self._left_out = Counter(), 0
