"""Named limits: each caps the running rollouts of all jobs that name it."""

from typing import Annotated

import msgspec
from msgspec import Meta

MAX_RUNNING = 10**9
MAX_JOB_LIMITS = 8
MAX_LIMITS = 1_000

LimitName = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._:/@-]{0,127}(?![\s\S])")]


class Limit(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: LimitName
    max_running: Annotated[int, Meta(ge=0, le=MAX_RUNNING)]


class LimitChoice(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: LimitName


class Limits(msgspec.Struct, frozen=True):
    limits: dict[str, int]
