"""Tokens: those of `secrets.json`, and the named ones, which `following` keeps current."""

import math
import time
from collections.abc import Callable, Iterable, Mapping

from clippool.model.cluster import Role
from clippool.model.errors import Forbidden, Unauthorized, Unavailable
from clippool.model.tokens import Caller, NamedToken, digest

# How long after the named tokens were last confirmed one of them is let in, and an unknown one gets 401.
TRUSTED_FOR_S, COMPLETE_FOR_S = 9, 2
NOBODY = Caller(frozenset())

Needed = Role | tuple[Role, ...] | None


def any_of(needed: Role | tuple[Role, ...]) -> tuple[Role, ...]:
    return (needed,) if isinstance(needed, str) else needed


def credential_in(authorization: str) -> bytes:
    """The hash of the header's token. It is checked at each call, so revoking affects open streams."""
    scheme, _, token = authorization.strip().partition(" ")
    return digest(token.strip()) if scheme.lower() == "bearer" and token.strip() else b""


class Auth:
    def __init__(
        self, tokens: Mapping[str, Iterable[Role]], now: Callable[[], float] = time.monotonic
    ) -> None:
        self._own = {digest(token): Caller(frozenset(roles)) for token, roles in tokens.items()}
        self._callers, self._now, self._confirmed_at = self._own, now, -math.inf

    def set_named(self, tokens: Mapping[str, NamedToken]) -> None:
        self._callers = {
            one.sha256: Caller(frozenset(one.roles), name) for name, one in tokens.items()
        } | self._own

    def is_team(self, name: str) -> bool:
        """Whether that token is a team's. One that is not known may have been."""
        return all(one.team for one in self._callers.values() if one.name == name)

    def confirm(self, at: float) -> None:
        """The named tokens were current at that time."""
        self._confirmed_at = max(self._confirmed_at, at)

    def _check_confirmed(self, within_s: float) -> None:
        if self._now() - self._confirmed_at > within_s:  # a 401 would make a worker with a good token give up
            raise Unavailable("this node cannot confirm the named tokens with the ledger or the other nodes")

    def require(self, credential: bytes, needed: Needed) -> Caller:
        if needed is None:
            return NOBODY
        caller = self._callers.get(credential)
        if caller is None:
            if credential:
                self._check_confirmed(COMPLETE_FOR_S)
            raise Unauthorized("send a valid token, as `Authorization: Bearer TOKEN`")
        if caller.name:
            self._check_confirmed(TRUSTED_FOR_S)
        if (
            needed not in caller.roles
            and "admin" not in caller.roles
            and caller.roles.isdisjoint(any_of(needed))
        ):
            raise Forbidden(f"this call needs a token with the role {' or '.join(any_of(needed))}")
        return caller
