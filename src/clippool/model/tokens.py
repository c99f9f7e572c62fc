"""Who is calling, and what they may do."""

import hashlib
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cached_property

import msgspec

from clippool.model.cluster import Role
from clippool.model.errors import Forbidden, Invalid
from clippool.model.grants import Grant
from clippool.model.provenance import Source, stamped
from clippool.model.quotas import Quota
from clippool.model.spec import key_of

MAX_TOKENS = 1_000
_BETWEEN_TEAMS = ","  # no name has it
_NAME = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


class NamedToken(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the ledger keeps of a token that an operator has made. The token itself is stored nowhere."""

    sha256: bytes
    roles: list[Role]
    made_at: str
    teams: tuple[str, ...] = ()  # sorted. If there are any, it works for these teams and no others
    previous: bytes = b""  # the hash of the token that this one replaces, while that works too
    quota: Quota | None = None
    nonces: tuple[int, ...] = ()  # of the latest calls that set its quota
    quota_ms: int = 0  # when that was last set or lifted, from format 11 on

    @property
    def hashes(self) -> list[bytes]:
        return list(filter(None, (self.sha256, self.previous)))


@dataclass(frozen=True)
class Caller:
    """The job tokens that one token made compare equal, so that they share one budget of calls."""

    roles: frozenset[Role]
    name: str | None = None  # None for the tokens of `secrets.json`
    teams: tuple[str, ...] = ()
    grant: Grant | None = field(default=None, compare=False)
    sha256: bytes = field(default=b"", compare=False, repr=False)  # of its token, unless that is a job token
    quota: Quota | None = field(default=None, compare=False)
    has_had_quota: bool = field(default=False, compare=False)

    def owns(self, owner: str | None) -> bool:
        return self.name == owner or "admin" in self.roles

    @property
    def reads_all(self) -> bool:
        return "admin" in self.roles or "read_all" in self.roles

    @property
    def reads_as(self) -> tuple[str, ...]:
        """The teams whose jobs it may read, with the jobs that are shared with them."""
        return (self.name, *self.teams) if self.name else ()

    @property
    def team(self) -> str | None:
        """Whose jobs it may report to, for `may_report`: a team's name, several joined, or None for all."""
        if self.teams:
            return _BETWEEN_TEAMS.join(self.teams)
        return self.name if "submit" in self.roles and "admin" not in self.roles else None

    @cached_property
    def is_screened(self) -> bool:
        """Whether the reducer that receives its reports must check them. Replicas check only for one team."""
        return bool(self.grant) or len(self.teams) > 1

    @cached_property
    def team_key(self) -> int:
        return 0 if len(self.teams) > 1 else team_key(self.team)

    @cached_property
    def stamp(self) -> str:
        """The `token` in the provenance of its reports."""
        return f"{self.name or ''}/{self.grant.id}" if self.grant else self.name or ""

    def source(self, claimed: Source) -> Source:
        """The stored source of its reports. A job token's are its own worker's, whatever it says."""
        if grant := self.grant:
            claimed = (
                grant.worker
                if isinstance(claimed, str)
                else msgspec.structs.replace(claimed, worker=grant.worker, others=())
            )
        return stamped(claimed, self.stamp)

    def check_owns(self, job_id: str, owner: str | None) -> None:
        if not self.owns(owner):
            whose = "another team" if owner else "the cluster's own submit token"
            raise Forbidden(f"job {job_id} belongs to {whose}: only that or an admin may change it")


def team_key(name: str | None) -> int:
    """What stands for a team or an owner in a frame of reports."""
    return key_of(name) if name else 0


def teams_in(team: str) -> list[str]:
    return team.split(_BETWEEN_TEAMS)


def may_report(team: str | None, owner: str | None) -> bool:
    """Whether a caller or worker with this `Caller.team` may report to a job of this owner."""
    return not team or not owner or team == owner or owner in teams_in(team)


def may_see_worker(readers: Iterable[str], team: str | None) -> bool:
    """Whether a worker with this `Caller.team` may run the jobs of any of these teams."""
    return not team or any(may_report(team, one) for one in readers)


def why_not_theirs(job_id: str) -> str:
    return f"job {job_id} belongs to a team that this token does not report for"


def digest(token: str) -> bytes:
    """Tokens are looked up by hash, so that timing does not reveal how much of a guess was right."""
    return hashlib.sha256(token.encode(errors="replace")).digest()


def check_name(name: str) -> None:
    if not _NAME.fullmatch(name):
        raise Invalid(f"a token's name is 1 to 64 letters, digits, '.', '-' and '_', not {name[:80]!r}")
