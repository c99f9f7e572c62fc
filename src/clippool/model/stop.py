"""Stopping a job early: the goal in its spec, and what its result says of the stop."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from clippool.model import limits

Outcome = Literal["narrow", "better", "worse", "within", "unmet"]


class Goal(msgspec.Struct, frozen=True, omit_defaults=True):
    """A width for the first metric's interval, or a verdict on it against a baseline."""

    half_width: Annotated[float, Meta(gt=0, le=limits.MAX_ESTIMATE)] | None = None
    baseline: str | None = None  # the id of a final job of the same tasks
    margin: Annotated[float, Meta(ge=0, le=limits.MAX_ESTIMATE)] = 0.0
    # The service packs the baseline's scores here when it accepts the job, so the verdict outlives them.
    baseline_scores: str | None = None
    baseline_doubted: tuple[str, ...] = ()  # and it names the baseline's workers that were in doubt then

    def __repr__(self) -> str:
        if self.baseline is None:
            return f"Goal(half_width={self.half_width})"
        return f"Goal(baseline={self.baseline!r}, margin={self.margin})"


class Stop(msgspec.Struct, frozen=True, kw_only=True):
    """The look at which a job with a goal ended. Its 95% guarantee covers the first metric only."""

    outcome: Outcome
    shards: int  # the look read this many, from the start of the seed's order
    look: int  # from 1
    looks: int  # that were planned
    z: float  # standard errors on each side of the intervals, where one look alone would need 1.96
    difference: float | None = None  # this job less the baseline
    stderr: float | None = None  # of the difference
    interval: tuple[float, float] | None = None  # of the difference

    def finding(self, goal: Goal) -> str:
        if goal.half_width:
            relation = "within" if self.outcome == "narrow" else "wider than"
            return f"the interval is {relation} ±{goal.half_width:g}"
        return {
            "better": f"it is higher than {goal.baseline}",
            "worse": f"it is lower than {goal.baseline}",
            "within": f"it is within {goal.margin:g} of {goal.baseline}",
            "unmet": f"there is no verdict against {goal.baseline}",
        }[self.outcome]
