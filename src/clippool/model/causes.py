"""Why a draw gave no score of its own, as a column holds it. `provenance.LossCause` explains each."""

from enum import IntEnum
from typing import get_args

from clippool.model.provenance import Suspicion

SUSPICIONS: tuple[Suspicion | None, ...] = (None, *get_args(Suspicion))


class Cause(IntEnum):
    """Each name but NONE is that of a `LossCause`, in capitals."""

    NONE = 0
    PREEMPTED = 1
    SLOW_WORKER = 2
    CRASHED = 3
    ERROR = 4
    TIMEOUT = 5
    OVERDUE = 6
    UNACCOUNTED = 7
    RETRIED = 8
