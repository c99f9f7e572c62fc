"""Facts about a job other than its reports, which a team or the scheduler gives to its replicas."""

import msgspec

from clippool.model import limits
from clippool.model.job import Failure
from clippool.model.ranges import Ranges
from clippool.model.spending import Meters

# By shard: a version, and a checkpoint of release 0.15 or before. See `protocol.job.older_losses`.
Checkpoints = dict[int, tuple[int, bytes]]


class RedoRequest(msgspec.Struct, frozen=True):
    request: str
    shards: list[tuple[int, int]] = []
    workers: list[str] = []
    packed: bytes = b""  # in place of many `shards`. See `protocol.reports.redone`
    # By the `SharedClock`, when its caller was last known to wait. It lapses if a later one is decided first.
    asked_ms: int = 0


class Note(msgspec.Struct, frozen=True, omit_defaults=True):
    map_ended: bool = False
    expect: int | Ranges | None = None
    generation: int = 0  # that the end and the failures belong to, since a later redo undoes them
    cancelled: bool = False
    redos: list[RedoRequest] = []
    failures: list[Failure] = []
    task_code: dict[str, list[str]] = {}
    convicted_workers: list[str] = []
    unvouched_workers: list[str] = []
    rollouts_run: dict[int, int] = {}  # a running count by each scheduler that the job has had
    failed: bytes = b""  # packed `reruns.FailedShards`
    checkpoints: Checkpoints = {}
    deadline_s: float = 0  # in place of the spec's, if it is longer. From format 8 on
    versions: list[str] = []  # of its task's code, that its team has allowed beside its first
    is_over: bool = False  # with `map_ended`: its leader awaits nothing more, so no draw is on its way
    spent: Meters = {}
    is_over_budget: bool = False  # its leader will start nothing more, and all that ran is saved


def keep_end(text: str, chars: int = limits.MAX_FAILURE_CHARS) -> str:
    """Shorten the text from its start, since a traceback names its cause last."""
    return text if len(text) <= chars else "…" + text[1 - chars :]
