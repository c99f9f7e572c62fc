"""Who is calling, and what they may do."""

import hashlib
import re
from dataclasses import dataclass
from functools import cached_property

import msgspec

from clippool.model.cluster import Role
from clippool.model.errors import Forbidden, Invalid
from clippool.model.spec import key_of

MAX_TOKENS = 1_000
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


class NamedToken(msgspec.Struct, frozen=True):
    """What the ledger keeps of a token that an operator has made. The token itself is stored nowhere."""

    sha256: bytes
    roles: list[Role]
    made_at: str


@dataclass(frozen=True)
class Caller:
    roles: frozenset[Role]
    name: str | None = None  # None for the tokens of `secrets.json`

    def owns(self, owner: str | None) -> bool:
        return self.name == owner or "admin" in self.roles

    @property
    def team(self) -> str | None:
        """The token's name, if it may report only to its own jobs and to unowned ones. None for a shared
        fleet."""
        return self.name if "submit" in self.roles and "admin" not in self.roles else None

    @cached_property
    def team_key(self) -> int:
        return team_key(self.team)

    @cached_property
    def stamp(self) -> str:
        """The `token` in the provenance of its reports."""
        return self.name or ""

    def check_owns(self, job_id: str, owner: str | None) -> None:
        if not self.owns(owner):
            whose = f"the token {owner}" if owner else "the cluster's own submit token"
            raise Forbidden(f"job {job_id} belongs to {whose}: only that or an admin may change it")


def team_key(name: str | None) -> int:
    """What stands for a team or an owner in a frame of reports."""
    return key_of(name) if name else 0


def may_report(team: str | None, owner: str | None) -> bool:
    return not team or not owner or team == owner


def why_not_theirs(job_id: str, owner: str | None) -> str:
    return f"job {job_id} belongs to the token {owner}, and a token that submits reports only to its own jobs"


def digest(token: str) -> bytes:
    """Tokens are looked up by hash, so that timing does not reveal how much of a guess was right."""
    return hashlib.sha256(token.encode(errors="replace")).digest()


def check_name(name: str) -> None:
    if not _NAME.fullmatch(name):
        raise Invalid(f"a token's name is 1 to 64 letters, digits, '.', '-' and '_', not {name[:80]!r}")
