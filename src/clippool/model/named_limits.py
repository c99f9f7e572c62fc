"""Named limits: each caps the running rollouts of all jobs that name it, or their starts, or both."""

from typing import Annotated

import msgspec
from msgspec import Meta

from clippool.model.codec import name_of
from clippool.model.errors import Invalid

MAX_RUNNING = 10**9
MIN_PER_S, MAX_PER_S = 0.001, 1e6
BURST_S = 0.25  # the starts of so long a time may come at once
MAX_JOB_LIMITS = 8
MAX_LIMITS = 1_000

LimitName = Annotated[str, name_of(128)]


class Limit(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: LimitName
    max_running: Annotated[int, Meta(ge=0, le=MAX_RUNNING)] | None = None
    per_s: Annotated[float, Meta(ge=MIN_PER_S, le=MAX_PER_S)] | None = None  # starts a second

    def __post_init__(self) -> None:
        if self.max_running is None and self.per_s is None:
            raise Invalid("a limit needs max_running, per_s or both")


class LimitChoice(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: LimitName


class Limits(msgspec.Struct, frozen=True, omit_defaults=True):
    limits: dict[str, int | None]  # each one's `max_running`
    per_s: dict[str, float] = {}  # of those that have a rate
