"""The bodies of the calls that change a job after its submit. None of them rewrites its spec or result."""

from typing import Annotated

import msgspec
from msgspec import Meta

from clippool.model import limits

AMENDMENTS_FORMAT = 8  # an earlier release would ignore them


class Deadline(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Seconds from the job's acceptance, as in its spec."""

    deadline_s: Annotated[float, Meta(gt=0, le=limits.MAX_DEADLINE_S)]


class LabelChanges(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A null removes its label. Labels that are not named stay."""

    labels: dict[str, str | None]


class Labels(msgspec.Struct, frozen=True):
    labels: dict[str, str]


class Deletion(msgspec.Struct, frozen=True):
    """A job whose `from_job` was the deleted one has its own copy of the `params`, and is not deleted."""

    id: str
    copies: list[str]  # those that the caller may read
    other_copies: int  # how many more there are
    partial: bool  # some copies may be left out
