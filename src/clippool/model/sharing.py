"""Which other teams may read a job."""

from collections.abc import Collection
from typing import Annotated

import msgspec
from msgspec import Meta

EVERY_TEAM = "*"
MAX_SHARED_WITH = 100

# Python's `$` also matches before a final newline.
Team = Annotated[str, Meta(pattern=r"^(\*|[A-Za-z0-9][A-Za-z0-9._-]{0,63})(?!\n)$")]
Teams = Annotated[list[Team], Meta(max_length=MAX_SHARED_WITH)]


class Shared(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Names of teams' tokens, or "*" for every team."""

    teams: Teams


def may_read(readers: Collection[str], owner: str | None, shared_with: Collection[str] = ()) -> bool:
    """Whether a token that reads as these teams may read the job. One with no owner is open to all."""
    return not owner or owner in readers or any(team == EVERY_TEAM or team in readers for team in shared_with)
