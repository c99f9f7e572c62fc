"""How much a team may have open at once."""

from typing import Annotated

import msgspec
from msgspec import Meta

Amount = Annotated[int, Meta(ge=0, le=2**53)]


class Quota(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """None is no limit."""

    open_jobs: Amount | None = None
    open_shards: Amount | None = None  # over all of its open jobs


class Quotas(msgspec.Struct, frozen=True):
    quotas: dict[str, Quota]  # by team
