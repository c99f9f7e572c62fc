"""One draw that a worker holds, from its grant until its receipt."""

import math

from clippool.model.causes import Cause
from clippool.model.summaries import Summed
from clippool.wire.fleet import Brief, Happened
from clippool.wire.work import DEFAULT_CLEANUP_S
from clippool.worker.messages import Ended, Grant


def cleanup_s_of(brief: Brief) -> float:
    return DEFAULT_CLEANUP_S if brief.cleanup_s is None else brief.cleanup_s


def label_of(brief: Brief, rollout: int) -> str:
    """
    >>> label_of(Brief("nightly", seed=0, per_shard=4, params=b"null"), 30)
    'job nightly, shard 7, rollout 2'
    """
    shard, index = divmod(rollout, brief.per_shard)
    return f"job {brief.id}, shard {shard}, rollout {index}"


def summary_at(at: float, summed: Summed) -> Ended:
    cause = Cause.NONE if summed.is_full else Cause.UNACCOUNTED
    return Ended(0, at, Happened.SCORED, summed.scores, cause, summed.trace)


class Draw:
    """It *waits* until `started_at`, and then *runs* until it has an `end`."""

    started_at: float | None = None
    end: Ended | None = None
    verdict: Ended | None = None  # its end, if that was decided while it ran
    process = 0  # while none has it
    uri = ""
    start_told_in = hold_told_in = 0  # sessions
    tell_at = -math.inf  # until then, its end is kept back
    asks_for = 0  # meanwhile, the process that wants a trial to judge it by
    length_s: float | None = None  # once a frame has told of its end, or has said that it keeps that back
    seconds: float | None = None  # its length, once its end has been told
    is_hurried = is_recalled = False
    call: "Draw | None" = None  # of a shard function, or of a block. Only that is given to a process
    culprit: "Draw | None" = None  # of such a call: the draw in a seat that bears its failure
    along = 0  # `ALONG`, if it runs together with an earlier draw of that call

    def __init__(self, grant: Grant, brief: Brief, task: str, session: int, seat: int) -> None:
        self.grant, self.brief, self.task, self.session, self.seat = grant, brief, task, session, seat

    @property
    def label(self) -> str:
        return label_of(self.brief, self.grant.rollout)

    def wait_of(self, member: "Draw", now: float) -> tuple[float, float] | None:
        """Of a call: as in `Hello.waits`."""
        return None
