"""How a scheduler is driven. Each turn, its driver calls `hear`, then `turn`, and then `answers`.

It calls `answers` again once `on_saved` has news, so that grants and receipts need not wait for a turn.
"""

from collections.abc import Mapping
from contextlib import AbstractContextManager
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from clippool.model.amendments import JobPlace
from clippool.model.changes import Changes, Loaded, Tokens
from clippool.wire.fleet import Hello

TURN_S = 0.02
GATE_SHIFT = 32  # the bits of a link above these name its gate


class Messages(NamedTuple):
    """Frames or answers, as `wire.fleet` has them, one after another. Those of one link are in order.

    A *link* is the number of one worker's connection for one task. Gates never use one twice.
    """

    links: NDArray[np.uint64]
    sizes: NDArray[np.intp]
    data: bytes


class Driven(Protocol):
    def add(self, job: Loaded, now: float) -> None:
        """Take up a job, or take it up again after `suspend`."""

    def together(self, now: float) -> AbstractContextManager[None]:
        """Call only `add` within it. Those jobs' rows are then taken in at once, which is far quicker."""

    def suspend(self, token: int, now: float) -> None:
        """Its unsaved changes may never be saved, and it must be read again. Its draws go on running."""

    def remove(self, token: int, now: float) -> None:
        """It has closed, or no longer exists. Its draws are stopped."""

    def set_priority(self, place: JobPlace, priority: int, now: float) -> None: ...

    def unknown_jobs(self) -> Mapping[int, str]:
        """The ids, by token, of the jobs whose draws workers hold, and which await an `add` or a `remove`."""

    def ending_jobs(self) -> list[int]:
        """The tokens of the jobs that await an `add`, with those first that have fewest draws running."""

    def hear(self, frames: Messages, hellos: Mapping[int, Hello], now: float) -> None:
        """Frames are not trusted. `hellos` are by place in `frames`, with their tokens' teams filled in."""

    def turn(self, now: float) -> Changes | None:
        """Decide. None if there is nothing to save."""

    def on_saved(self, jobs: Tokens, number: int, now: float) -> None:
        """All changes to these jobs, up to those of this number, are on a quorum."""

    def answers(self, now: float) -> Messages: ...
