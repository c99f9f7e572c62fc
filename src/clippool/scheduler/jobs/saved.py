"""What a scheduler is told of a job's replicas."""

from collections.abc import Collection, Container, Mapping, Sequence
from typing import NamedTuple

from clippool.model.censoring import Redos
from clippool.model.provenance import LostDraw, Source
from clippool.model.rollouts import ReportedRollout
from clippool.model.rows import Rows
from clippool.model.spec import FORMAT


class Saved(NamedTuple):
    """What a quorum holds of an open job, less what is void.

    A shard whose rollouts were all saved singly is folded into a report, unless none has a score.
    """

    generation: int
    shards: Sequence[int]  # the complete ones
    sources: Sequence[Source]  # of their reports
    age_s: float  # by the replicas, which close the job. It leaves out the time that they were down
    rows: Rows | None = None  # each one's `worker` is the key of its worker's name
    # Those saved singly, by each other shard that has any, with all their lost draws. Some are only pending.
    rollouts: Mapping[int, Sequence[ReportedRollout]] = {}
    checkpoints: Mapping[int, tuple[int, bytes]] = {}  # by shard, each with its version
    checkpoints_version: int = 0
    unsure: Sequence[tuple[int, int]] = ()  # the shard and index of each of `rollouts` that a quorum may lack
    takes_rollouts: bool = False  # singly. If not, its shards are saved whole
    # By generation and then by shard: the lost draws that were listed in the reports that it left out.
    voided_losses: Sequence[Mapping[int, Sequence[LostDraw]]] = ()
    redone_shards: Sequence[Container[int]] = ()  # by redo: those that it made void as a whole
    deadline_s: float = 0  # if it was lengthened
    runners: Collection[Source] = ()  # of the saved rows, so a redo of one of their workers voids something
    # For each saved rollout whose lost draws name a worker, the pending list that would change nothing,
    # with that rollout's generation.
    stand_ins: Sequence[ReportedRollout] = ()
    redone_in: Mapping[int, int] = {}  # by shard: the generation of the last redo that voided any of it
    redos: Redos = Redos()  # they have had their effect on the lost draws in `sources` and `rollouts`
    format: int = FORMAT  # the job's
    without: Sequence[str] = ()  # the workers that the job's team named in a redo
