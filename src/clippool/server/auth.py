"""Tokens: those of `secrets.json`, and the named ones, which are followed in the ledger."""

import asyncio
from collections.abc import Iterable, Mapping
from contextlib import suppress

from clippool.ledger.store import Store
from clippool.ledger.tokens import read_tokens
from clippool.model.cluster import Role
from clippool.model.errors import Forbidden, Unauthorized, Unavailable
from clippool.model.tokens import Caller, digest

FOLLOW_EVERY_S = 0.25  # most of these reads are answered by the store itself
FIRST_READ_RETRY_S = 0.1
NOBODY = Caller(frozenset())

Needed = Role | tuple[Role, ...] | None


def any_of(needed: Role | tuple[Role, ...]) -> tuple[Role, ...]:
    return (needed,) if isinstance(needed, str) else needed


def credential_in(authorization: str) -> bytes:
    """The hash of the header's token. It is checked at each call, so revoking affects open streams."""
    scheme, _, token = authorization.strip().partition(" ")
    return digest(token.strip()) if scheme.lower() == "bearer" and token.strip() else b""


class Auth:
    def __init__(self, tokens: Mapping[str, Iterable[Role]]) -> None:
        self._own = {digest(token): Caller(frozenset(roles)) for token, roles in tokens.items()}
        self._callers, self._has_named = self._own, False

    async def follow(self, store: Store) -> None:
        while True:
            with suppress(Unavailable):
                named = (await read_tokens(store)).items()
                self._callers = {
                    one.sha256: Caller(frozenset(one.roles), name) for name, one in named
                } | self._own
                self._has_named = True
            await asyncio.sleep(FOLLOW_EVERY_S if self._has_named else FIRST_READ_RETRY_S)

    def require(self, credential: bytes, needed: Needed) -> Caller:
        if needed is None:
            return NOBODY
        caller = self._callers.get(credential)
        if caller is None:
            if credential and not self._has_named:  # a 401 would make a worker with a good token give up
                raise Unavailable("this node has not read the named tokens from the ledger yet")
            raise Unauthorized("send a valid token, as `Authorization: Bearer TOKEN`")
        if (
            needed not in caller.roles
            and "admin" not in caller.roles
            and caller.roles.isdisjoint(any_of(needed))
        ):
            raise Forbidden(f"this call needs a token with the role {' or '.join(any_of(needed))}")
        return caller
