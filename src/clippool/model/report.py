"""A shard's report, one at a time. `rows` has the same for arrays of them."""

import math
import struct
from collections.abc import Iterable
from functools import cache
from typing import Literal

import msgspec

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.provenance import (
    LostDraw,
    Numbers,
    Provenance,
    RolloutScores,
    pack_ran_by,
    pack_scores,
    pack_seconds,
)

# Version 1: job key, shard, attempt, estimate, precision (inf: no spread), n
PACKED = struct.Struct("<QIIddd")

# Every refusal but `unavailable` is final. After that one, the report may be saved or not, and is safe to
# resend.
RefusalCode = Literal["invalid", "unknown_job", "not_assigned", "closed", "void", "unavailable"]


@cache
def packed(metrics: int = 1) -> struct.Struct:
    """Version 2: job key, shard, attempt, generation, unscored, sample, then each metric's three values.

    The values are estimate, precision and n. `sample` is `key_of` the name of what the shard scored, or 0.
    An n of 0 means that the metric has no score, and a report needs a score for some metric.
    """
    return struct.Struct("<QIIIIQ" + "ddd" * metrics)


class Refusal(msgspec.Struct, frozen=True, gc=False):
    index: int
    code: RefusalCode
    detail: str


class Receipt(msgspec.Struct, frozen=True, omit_defaults=True):
    """`conflicting` indexes saved reports that differ from one that a running job had for their shard."""

    saved: int
    refused: list[Refusal]
    conflicting: list[int] = []


class Measure(msgspec.Struct, frozen=True, gc=False):
    """One metric of one report."""

    estimate: float
    precision: float | None
    n: int


class CountedReport(msgspec.Struct, frozen=True, omit_defaults=True):
    """With named metrics, the top-level values are the first one's, and `metrics` has all that scored."""

    shard: int
    attempt: int
    estimate: float
    precision: float | None
    n: int
    worker: str
    unscored: int = 0
    generation: int = 0
    metrics: dict[str, Measure] | None = None
    sample: int = 0  # pairs it with another job's report of the same task; 0 if none was given
    # The rest is its `Provenance`, with lists in place of the packed numbers.
    others: tuple[str, ...] = ()
    token: str = ""
    lost: tuple[LostDraw, ...] | None = None
    seconds: Numbers | None = None
    scores: RolloutScores | None = None
    ran_by: tuple[int, ...] = ()  # for each rollout, its worker's index in `(worker, *others)`

    @property
    def provenance(self) -> Provenance | None:
        """As the estimator takes it, or None if nothing is known but its worker's name."""
        if self.lost is None and not (self.others or self.token or self.seconds or self.scores):
            return None
        seconds, scores = pack_seconds(self.seconds or ()), pack_scores(self.scores or ())
        ran_by = pack_ran_by(self.ran_by, bool(self.others))
        return Provenance(self.worker, self.others, self.token, self.lost, seconds, scores, ran_by=ran_by)


class CountedReports(msgspec.Struct, frozen=True):
    reports: list[CountedReport]


def why_invalid(
    estimate: float, precision: float, n: float, value_range: tuple[float, float] | None = None
) -> str | None:
    """Name the field and the cause, or return None for valid values. No spread is a precision of inf."""
    if not abs(estimate) < limits.MAX_ESTIMATE:
        return f"estimate must be a finite number under 1e50 in size, not {estimate}"
    if value_range and not value_range[0] <= estimate <= value_range[1]:
        return f"estimate {estimate} is outside value_range [{value_range[0]}, {value_range[1]}]"
    if not precision > 0:
        return f"precision must be positive, or null for no spread, not {precision}"
    if not (1 <= n < math.inf and n == int(n)):
        return f"n must be a whole number of at least 1, not {n}"
    return None


def summarize(scores: Iterable[float]) -> tuple[float, float, int]:
    """The (estimate, precision, n) of one shard's scores: their mean, and 1 / the variance of that mean.

    >>> summarize([1, 0, 0, 1])
    (0.5, 12.0, 4)
    """
    try:
        values = [float(score) for score in scores]
    except (TypeError, ValueError, OverflowError) as error:
        raise Invalid(f"scores must be numbers: {error}") from None
    if not values:
        raise Invalid("scores is empty: a shard with no score is missing, not zero")
    for value in values:
        if not abs(value) < limits.MAX_ESTIMATE:
            raise Invalid(f"scores must be finite and under 1e50 in size, not {value}")
    n, low, high = len(values), min(values), max(values)
    mean = min(max(math.fsum(values) / n, low), high)  # rounding must not leave the scores' range
    squares = math.fsum((value - mean) * (value - mean) for value in values)
    return mean, n * (n - 1) / squares if squares else math.inf, n
