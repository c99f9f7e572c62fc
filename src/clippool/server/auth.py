"""Tokens: those of `secrets.json`, the named ones, which `following` keeps current, and job tokens."""

import hmac
import math
import time
from collections.abc import Callable, Iterable, Mapping
from functools import lru_cache

from clippool.model import grants
from clippool.model.cluster import Role
from clippool.model.errors import Forbidden, Unauthorized, Unavailable
from clippool.model.tokens import Caller, NamedToken, digest

# How long after the named tokens were last confirmed one of them is let in, and an unknown one gets 401.
TRUSTED_FOR_S, COMPLETE_FOR_S = 9, 2
NOBODY = Caller(frozenset())
REPORTERS: tuple[Role, ...] = "report", "job_token"
MAX_CACHED_JOB_TOKENS = 4096

Needed = Role | tuple[Role, ...] | None


def any_of(needed: Role | tuple[Role, ...]) -> tuple[Role, ...]:
    return (needed,) if isinstance(needed, str) else needed


def credential_in(authorization: str) -> bytes:
    """The header's job token, or any other's hash. Each call checks it, so revoking affects open streams."""
    scheme, _, token = authorization.strip().partition(" ")
    if scheme.lower() != "bearer" or not (token := token.strip()):
        return b""
    is_job_token = token.startswith(grants.PREFIX) and len(token) <= grants.MAX_TOKEN_CHARS
    return token.encode(errors="replace") if is_job_token else digest(token)


def _with_implied(roles: Iterable[Role]) -> frozenset[Role]:
    given = frozenset(roles)
    return frozenset[Role]([*given, "read"]) if "read_all" in given else given


@lru_cache(maxsize=MAX_CACHED_JOB_TOKENS)
def token_id(sha256: bytes) -> str:
    return grants.fingerprint(sha256).hex()


class Auth:
    def __init__(
        self,
        tokens: Mapping[str, Iterable[Role]],
        now: Callable[[], float] = time.monotonic,
        secret: str = "",
    ) -> None:
        self._own = {
            digest(token): Caller(_with_implied(roles), sha256=digest(token))
            for token, roles in tokens.items()
        }
        self._secret, self._now, self._confirmed_at = secret, now, -math.inf
        self.set_named({})

    def set_named(self, tokens: Mapping[str, NamedToken]) -> None:
        self._callers = {
            sha256: Caller(
                _with_implied(one.roles), name, one.teams, None, sha256, one.quota, bool(one.quota_ms)
            )
            for name, one in tokens.items()
            for sha256 in one.hashes
        } | self._own
        self._makers = {grants.fingerprint(sha256): sha256 for sha256 in self._callers}
        self._holder_of = lru_cache(MAX_CACHED_JOB_TOKENS)(self._verify)

    def _verify(self, token: bytes) -> Caller | None:
        """The holder of a job token, if its signature is right and the token that made it still works."""
        if not (grant := grants.claimed_by(token)) or not (sha256 := self._makers.get(grant.maker)):
            return None
        genuine = grants.sign(grants.signing_key(self._secret, sha256), grant).encode()
        if not self._secret or not hmac.compare_digest(token, genuine):
            return None
        maker = self._callers[sha256]
        return Caller(frozenset(["job_token"]), maker.name, (maker.team,) if maker.team else (), grant)

    def credential_of(self, token_id: str) -> bytes:
        """Of the token with this id, or b"" if that no longer works."""
        try:
            return self._makers.get(bytes.fromhex(token_id), b"")
        except ValueError:
            return b""

    def parity_key(self, credential: bytes, nonce: str) -> str:
        return hmac.digest(self._secret.encode(), b"parity\0" + credential + nonce.encode(), "sha256")[
            :16
        ].hex()

    def is_team(self, name: str) -> bool:
        """Whether the token with that stamp serves only some teams. One that is not known may have.

        A job token speaks for its job's owner, and so for no team of its own.
        """
        return "/" not in name and all(one.team for one in self._callers.values() if one.name == name)

    def confirm(self, at: float) -> None:
        """The named tokens were current at that time."""
        self._confirmed_at = max(self._confirmed_at, at)

    def _check_confirmed(self, within_s: float) -> None:
        if self._now() - self._confirmed_at > within_s:  # a 401 would make a worker with a good token give up
            raise Unavailable("this node cannot confirm the named tokens with the ledger or the other nodes")

    def identify(self, credential: bytes) -> Caller | None:
        return self._callers.get(credential) or self._holder_of(credential)

    def require(self, credential: bytes, needed: Needed) -> Caller:
        if needed is None:
            return NOBODY
        caller = self.identify(credential)
        if caller is None:
            if credential:
                self._check_confirmed(COMPLETE_FOR_S)
                raise Unauthorized("this token is not one of the cluster's: it is mistyped, or was revoked")
            raise Unauthorized("send a valid token, as `Authorization: Bearer TOKEN`")
        if caller.grant and time.time() * 1000 >= caller.grant.expires_ms:
            raise Unauthorized(f"this token for job {caller.grant.job} has expired")
        if caller.name:
            self._check_confirmed(TRUSTED_FOR_S)
        if caller.roles.isdisjoint(any_of(needed)) and "admin" not in caller.roles:
            if caller.grant:
                raise Forbidden(f"this token can only report shards of job {caller.grant.job}")
            raise Forbidden(f"this call needs a token with the role {' or '.join(any_of(needed))}")
        return caller
