"""What a job's failed draws left behind, as its team reads it.

A draw has *failed* if it raised an error, ran past its time limit or crashed. So has one that gave scores
though a part of it did, as an epoch under Inspect's reducers. Its *trace* is its error on one line, its
traceback, and the end of its output.
"""

from typing import Literal

import msgspec

OUTPUT_HEADING = "End of its output:"
MANY_DECLARED = 0.05  # the share of the scores from which interfaces warn of declared ones

Fault = Literal["error", "timeout", "crashed"]


class ErrorCount(msgspec.Struct, frozen=True):
    """One error, and how many draws failed with it. `shard` has the first of them."""

    error: str
    draws: int
    shard: int
    varies: bool = False  # the others' numbers or ids are not all the same as in `error`


class Errors(msgspec.Struct, frozen=True):
    """A job's failed draws, including those whose reruns succeeded."""

    draws: int
    scores: int  # how many rollouts have one, declared or not
    declared: dict[
        str, int
    ]  # scores that are its `score_on_error` ("error") or `score_on_timeout` ("timeout")
    commonest: list[ErrorCount]
    estimated: bool = False  # the job is running, and these counts come from a sample

    def warning(self) -> str | None:
        """If many of the scores were declared.

        >>> Errors(50, 80, {"error": 40}, []).warning()
        '50% of the scores were declared, not earned (40 by score_on_error)'
        """
        if not (declared := sum(self.declared.values())) or declared < MANY_DECLARED * self.scores:
            return None
        share = declared / max(self.scores, declared)
        return f"{share:.0%} of the scores were declared, not earned ({self.by_cause()})"

    def by_cause(self) -> str:
        about = "about " * self.estimated
        return ", ".join(f"{about}{count:,} by score_on_{cause}" for cause, count in self.declared.items())


class FailedDraw(msgspec.Struct, frozen=True, kw_only=True):
    rollout: int  # its index in the shard, or its block's first
    attempt: int
    worker: str
    cause: Fault
    declared: bool  # it got the job's declared score
    seconds: float
    uri: str
    error: str
    traceback: str
    output: str  # the end of what it printed


class Logs(msgspec.Struct, frozen=True):
    """Some of a shard's failed draws, in order. Pass `next` as `start` to get more."""

    draws: list[FailedDraw] = []
    next: int | None = None


def parts_of(trace: str) -> tuple[str, str, str]:
    """
    >>> parts_of("ValueError: no\\nEnd of its output:\\nstep 1")
    ('ValueError: no', '', 'step 1')
    """
    before, _, output = trace.partition(f"\n{OUTPUT_HEADING}\n")
    error, _, traceback = before.partition("\n")
    return error, traceback, output
