"""Single rollouts: one as it is reported, one as it is read back, and how a job numbers them.

A rollout travels as a packed report whose `shard` is the number of a *cell*. A job has three ranges of those.
The first has a cell for each shard's whole report, the second one for each rollout's scores, and the third
one for the draws that each rollout has lost so far. A replica keeps a rollout as a row: see `model.draws`.
"""

import struct
from collections.abc import Mapping
from functools import cache
from typing import NamedTuple

import msgspec

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.provenance import LostDraw
from clippool.model.scores import Score
from clippool.model.spec import Spec

ROLLOUTS_FORMAT = 8  # an earlier release has no cells for them
KEPT_ROWS_FORMAT = 15  # an earlier release ignores `rows_per_shard`
MAX_BLOCKS = 4096  # of one shard

# A packed rollout has one of these in place of each metric's n. No report can be taken for one.
SCORED, UNSCORED = -(2.0**64), -(2.0**65)
# One of the rollouts of a report that gave only their mean. Its estimate is that mean, and in place of a
# precision it has its share of their sum of squares.
AVERAGED = -(2.0**66)
# A replica's word on a summary that lacks some score. It has its rollouts in place of a precision, and each
# metric's n in place of its estimate.
SUMMED = -(2.0**67)


class ReportedRollout(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """One rollout's outcome. Of several for one rollout, the lowest `attempt` counts, then the earliest."""

    job: str
    shard: int
    rollout: int
    # As a shard function yields it, or a tuple in the declared order of the job's metrics. None is unscored.
    scores: Score | tuple[float | None, ...] = None
    attempt: int = 0
    generation: int = 0
    worker: str = ""
    seconds: float | None = None
    uri: str = ""
    # All its earlier draws, in order. Their `rollout` is ignored. None if the sender cannot say.
    lost: tuple[LostDraw, ...] | None = None
    is_pending: bool = False  # it has no outcome yet, and this only records its `lost`
    sample: int = 0  # `key_of` the name of its shard's task
    team: str | None = None  # its worker's, or "" for a shared worker. No sender may say
    token: str = ""  # the name of the token that sent it. No sender may say
    # As in `Provenance`, and no sender may say. A pending list that has it takes ages away from a
    # saved rollout's own list, and ranks by its `attempt`.
    dealt_to: tuple[str, str] | None = None


class CountedRollout(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """`scores` is a number for a job with one unnamed metric, and else has every metric. None is unscored."""

    shard: int
    rollout: int
    scores: float | dict[str, float | None] | None
    worker: str
    attempt: int = 0
    generation: int = 0
    seconds: float | None = None
    uri: str = ""
    lost: tuple[LostDraw, ...] = ()  # if it has any, it was redrawn
    conflicting: bool = False  # other scores were reported for it too
    averaged: bool = False  # it came from an earlier job's whole report, so `scores` is that report's mean
    token: str = ""


class CountedRollouts(msgspec.Struct, frozen=True):
    """By shard and then rollout. Pass `next` as `start` for the next page, even after an empty one."""

    rollouts: list[CountedRollout]
    next: int | None = None


class Layout(NamedTuple):
    """A job's cells. A rollout's *number* is its shard times `per_shard`, plus its index in the shard.

    >>> layout = Layout(shards=10, per_shard=4)
    >>> layout.cell(2, 1), layout.cell(2, 1, is_pending=True), layout.cells
    (19, 59, 90)
    """

    shards: int
    per_shard: int  # 0 for a job with no task that takes only whole reports. See also `has_blocks`

    @classmethod
    def of(cls, spec: Spec) -> "Layout":
        if spec.rows_per_shard:
            return cls(spec.shards, spec.rows_per_shard)
        per_shard = spec.most_rollouts or 0
        if per_shard and spec.shards * per_shard <= limits.MAX_SINGLE_ROLLOUTS:
            return cls(spec.shards, per_shard)
        blocks = min(per_shard, limits.MAX_SHARDS // spec.shards, MAX_BLOCKS)
        return cls(spec.shards, max(blocks, 1) if spec.task else 0)

    @property
    def rollouts(self) -> int:
        return self.shards * self.per_shard

    @property
    def losses_from(self) -> int:
        return self.shards + self.rollouts

    @property
    def cells(self) -> int:
        return self.shards + 2 * self.rollouts

    def cell(self, shard: int, rollout: int, is_pending: bool = False) -> int:
        return (self.losses_from if is_pending else self.shards) + shard * self.per_shard + rollout

    def failure_cell(self, shard: int) -> int:
        """No table has it. Among a closed job's late reports, it stands for a failure of that shard."""
        return self.cells + shard

    def parts(self, first: int, end: int) -> list[range]:
        """The cells that bear on the rollouts with the numbers from `first` up to `end`."""
        whole = range(first // self.per_shard, (end - 1) // self.per_shard + 1)
        return [whole, *(range(start + first, start + end) for start in (self.shards, self.losses_from))]

    def parts_of_shard(self, shard: int) -> list[range]:
        if not self.per_shard:
            return [range(shard, shard + 1)]
        return self.parts(shard * self.per_shard, (shard + 1) * self.per_shard)


def has_blocks(spec: Spec) -> bool:
    """Whether its leader's rows are for blocks of rollouts, or for whole shards. See `model.summaries`."""
    return bool(spec.task) and Layout.of(spec).per_shard != spec.most_rollouts


def why_no_single_rollouts(spec: Spec, accepted_in_format: int = ROLLOUTS_FORMAT) -> str | None:
    """None if the job takes single rollouts."""
    if not spec.most_rollouts:
        return "a single rollout needs a job with rollouts_per_shard or max_rollouts_per_shard"
    if (planned := spec.shards * spec.most_rollouts) > limits.MAX_SINGLE_ROLLOUTS:
        return (
            f"the job has {planned:,} rollouts, and only one of up to {limits.MAX_SINGLE_ROLLOUTS:,} takes "
            "them singly. Report its shards whole"
        )
    if accepted_in_format < ROLLOUTS_FORMAT:
        return "the job was accepted before every node was upgraded, so it takes only whole shards"
    return None


@cache
def packed_rollout(metrics: int = 1) -> struct.Struct:
    """As `report.packed`, with its seconds as a float32, or NaN, in place of `unscored`.

    In place of its first precision it has the tag of its `uri`, as in `protocol.reports.uris`. If the `uri`
    is in a source of its own, it has a *likeness* there: 62 bits of a hash of all else in that source. So a
    fold reads only one source of each likeness.
    """
    return struct.Struct("<QIIIfQdQd" + "ddd" * (metrics - 1))


_NAN, _NO_SCORE = float("nan"), (0.0, 0.0, UNSCORED)
_ANY_SCORE = -limits.MAX_ESTIMATE, limits.MAX_ESTIMATE


class Packer:
    """Checks and packs the rollouts of one job that takes them."""

    def __init__(self, key: int, spec: Spec) -> None:
        self._key, self._names, self.layout = key, spec.metric_names, Layout.of(spec)
        ranges = spec.metric_ranges or {"": spec.value_range}
        self._declared = list(ranges)
        self._columns = [
            (self._declared.index(name), *(ranges[name] or _ANY_SCORE)) for name in sorted(ranges)
        ]
        self.ranges = [(low, high) for _, low, high in self._columns]  # by sorted name
        self._pack = packed_rollout(len(ranges)).pack

    def pack(self, one: ReportedRollout, uri_tag: int = 0) -> bytes:
        """Raises `Invalid`. Of a rollout's lists of lost draws, the longest gets the lowest attempt."""
        self._check(one)
        scores = self._in_order(one.scores)
        values: list[float | int] = []
        for place, low, high in self._columns:
            if (score := scores[place]) is None:
                values += _NO_SCORE
            elif isinstance(score, float | int) and low <= score <= high and abs(score) < limits.MAX_ESTIMATE:
                values += score + 0.0, 0.0, SCORED
            else:
                raise Invalid(self._why_bad(score, self._declared[place], low, high))
        values[1] = uri_tag
        cell = self.layout.cell(one.shard, one.rollout, one.is_pending)
        attempt = (
            limits.MAX_ATTEMPT - len(one.lost or ()) if one.is_pending and not one.dealt_to else one.attempt
        )
        seconds = _NAN if one.seconds is None else one.seconds
        return self._pack(self._key, cell, attempt, one.generation, seconds, one.sample, *values)

    def _check(self, one: ReportedRollout) -> None:
        shards, per_shard = self.layout
        if not 0 <= one.shard < shards:
            raise Invalid(f"shard {one.shard} is out of range: the job's shards are 0 to {shards - 1}")
        if not 0 <= one.rollout < per_shard:
            raise Invalid(
                f"rollout {one.rollout} is outside the plan: each shard's rollouts are 0 to {per_shard - 1}"
            )
        if not 0 <= one.attempt <= limits.MAX_ATTEMPT:
            raise Invalid(f"attempt must be from 0 to {limits.MAX_ATTEMPT}, not {one.attempt}")
        if not 0 <= one.generation <= limits.MAX_GENERATION:
            raise Invalid(f"generation must be 0 or one that redo returned, not {one.generation}")
        if not 0 <= one.sample < 2**64:
            raise Invalid(f"sample must fit 64 bits, not {one.sample}")
        if one.seconds is not None and not 0 <= one.seconds <= limits.MAX_DEADLINE_S:
            raise Invalid(f"seconds must say how long the rollout ran, not {one.seconds}")
        if len(one.worker) > limits.MAX_WORKER_CHARS:
            raise Invalid(f"a worker's name may have {limits.MAX_WORKER_CHARS} characters")
        if len(one.uri) > limits.MAX_URI_CHARS:
            raise Invalid(f"uri may have {limits.MAX_URI_CHARS:,} characters")
        if one.is_pending and (one.lost is None or one.scores is not None):
            raise Invalid("a rollout with no outcome yet must have a list of lost draws, and no scores")
        if one.lost:
            check_lost(one.lost)

    def _in_order(self, scores: Score | tuple[float | None, ...]) -> tuple[float | None, ...]:
        """As from a shard function, extra metrics are dropped, and a plain number is the first metric."""
        if isinstance(scores, tuple):
            if len(scores) != len(self._declared):
                raise Invalid(f"scores: the job has {len(self._declared)} metrics, not {len(scores)}")
            return scores
        if scores is None:
            return (None,) * len(self._declared)
        if isinstance(scores, float | int) or not isinstance(scores, Mapping):
            return (scores, *[None] * (len(self._declared) - 1)) if self._names else (scores,)
        if scores and scores.keys().isdisjoint(self._names):
            known = f"{', '.join(map(repr, self._names)):.160}" or "one unnamed metric"
            raise Invalid(f"metrics: the job has {known}, and no {next(iter(scores))!r:.160}")
        return tuple(map(scores.get, self._declared))

    @staticmethod
    def _why_bad(score: object, metric: str, low: float, high: float) -> str:
        if isinstance(score, float | int) and abs(score) < limits.MAX_ESTIMATE:
            why = f"score {score} is outside value_range [{low}, {high}]"
        else:
            why = f"scores must be finite and under 1e50 in size, not {score!r:.80}"
        return f"metric {metric!r}: {why}" if metric else why


def check_lost(lost: tuple[LostDraw, ...]) -> None:
    if len(lost) > limits.MAX_LOST_DRAWS:
        raise Invalid(f"a rollout may have {limits.MAX_LOST_DRAWS:,} lost draws")
    for draw in lost:
        if not 0 <= draw.age_s <= limits.MAX_DEADLINE_S:
            raise Invalid(f"a lost draw's age_s must be the seconds for which it ran, not {draw.age_s}")
