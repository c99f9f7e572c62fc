"""Facts about a job other than its reports, which a team or the scheduler gives to its replicas."""

from typing import NamedTuple

import msgspec

from clippool.model import limits
from clippool.model.job import Failure
from clippool.model.ranges import Ranges

# By shard: a version, and what its scheduler would have a successor know. See `protocol.job.checkpoints`.
Checkpoints = dict[int, tuple[int, bytes]]


class Tenure(NamedTuple):
    """One scheduler's versions of a job's checkpoints, by which replicas refuse one that is replaced."""

    known: int  # the highest version that it has read, or has seen saved
    first: int
    latest: int

    def follows(self, version: int) -> bool:
        """Whether it may write after this version, which is so unless another scheduler wrote that unseen.

        >>> [Tenure(known=5, first=20, latest=22).follows(version) for version in (5, 6, 21, 23)]
        [True, False, True, False]
        """
        return version <= self.known or self.first <= version <= self.latest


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
    checkpoints: Checkpoints = {}  # a node of an earlier format than 8 ignores these three
    checkpoints_version: int = 0  # the highest so far
    tenure: Tenure | None = None  # of the scheduler that sends them. Replicas check it, and do not keep it
    deadline_s: float = 0  # in place of the spec's, if it is longer. From format 8 on
    versions: list[str] = []  # of its task's code, that its team has allowed beside its first
    is_over: bool = False  # with `map_ended`: its leader awaits nothing more, so no draw is on its way


def keep_end(text: str, chars: int = limits.MAX_FAILURE_CHARS) -> str:
    """Shorten the text from its start, since a traceback names its cause last."""
    return text if len(text) <= chars else "…" + text[1 - chars :]
