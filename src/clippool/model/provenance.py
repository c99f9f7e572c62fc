"""Where a report came from: who ran its rollouts, who sent it, and which draws were lost on the way.

A *draw* is one run of one rollout. A rollout's first draw to start is the one that counts. If that gives no
score it is *lost*, and a later draw *stands in* for it.
"""

from typing import Literal

import msgspec

LossCause = Literal[
    "preempted",  # its machine went with notice, or in a wave
    "slow_worker",  # other draws showed its worker to be slow
    "crashed",  # its process or machine died, perhaps because of it
    "error",
    "timeout",
    "overdue",  # it was still running when the job could close without it
    "unaccounted",  # it may have started under an earlier scheduler
    "retried",  # an earlier attempt, or an earlier job, ran it and gave no report
]

# These losses have nothing to do with the draw's outcome, beyond the time for which it had run.
CENSORING_CAUSES: frozenset[LossCause] = frozenset({"preempted", "slow_worker"})


class LostDraw(msgspec.Struct, frozen=True, gc=False):
    """A draw that gave no score. `age_s` is how long it is known to have run."""

    rollout: int
    cause: LossCause
    age_s: float = 0


class Provenance(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a stored report's `worker` key stands for, when that is more than one worker's name."""

    worker: str  # the shard was dealt to this one, and the estimator charges the report to it
    others: tuple[str, ...] = ()  # ran some of its rollouts, so a redo of any of them voids the report too
    token: str = ""  # the name of the token that sent it
    # In the order of their starts. None if the sender did not say, and empty if it says that none was lost.
    lost: tuple[LostDraw, ...] | None = None
    seconds: bytes = b""  # a little-endian float32 for each rollout: how long its scored draw ran, or NaN
    scores: bytes = b""  # a little-endian float64 for each rollout and metric, by sorted name, or NaN
