"""What `queue` and `ps` answer, and the bodies of the calls that reorder or cancel jobs."""

from collections.abc import Mapping
from typing import Annotated

from msgspec import Meta, Struct

DEFAULT_ROWS, MAX_ROWS = 50, 1000


class Pool(Struct, kw_only=True):
    """The jobs that ask for exactly this version and need, and the workers that offer exactly those."""

    task: str
    version: str = ""  # the declared `task_version`
    need: str = ""  # a job's `needs`, or a worker's `has`, sorted and joined by commas
    queued: int = 0  # rollouts
    running: int = 0
    wanted_slots: int = 0  # that the jobs could use now, within their limits
    free_slots: int = 0
    total_slots: int = 0  # of the workers that take work


class QueuedJob(Struct, frozen=True, gc=False):
    id: str
    task: str
    owner: str | None
    priority: int
    accepted_ms: int
    queued: int
    running: int


class Queue(Struct, frozen=True):
    """`partial`: a task is left out, since its scheduler did not answer or has only just taken over."""

    pools: list[Pool] = []
    jobs: list[QueuedJob] = []  # by priority, and then oldest first
    total_jobs: int = 0  # before the `limit`
    partial: bool = False


class Started(Struct, frozen=True, gc=False):
    """A running draw. `worker` is None if it is another team's."""

    job: str
    task: str
    shard: int
    rollout: int | None  # None if the draw is of a whole shard
    attempt: int | None  # None for a trial, which never counts
    worker: str | None
    seconds: float


class Running(Struct, frozen=True):
    """`partial` is as in `Queue`."""

    rollouts: list[Started] = []  # the longest running first
    total: int = 0  # before the `limit`
    partial: bool = False


class Priority(Struct, frozen=True, forbid_unknown_fields=True):
    priority: Annotated[int, Meta(ge=-(10**6), le=10**6)]


class CancelRequest(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The open jobs of one owner that have all of these labels."""

    labels: Mapping[str, str]
    owner: str | None = None  # by default the caller. Only an admin may name another
    dry_run: bool = False  # only list them
    cursor: str | None = None  # the `next` of the last answer


class CancelledJobs(Struct, frozen=True):
    jobs: list[str]
    next: str | None = None  # more may match, so call again with this `cursor`
