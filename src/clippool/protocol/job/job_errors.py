"""Errors in the work on one job. They hold up that job, and never its reducer.

That work only reads the job, so nothing is left half changed. Nor is the error stored: a reducer that
starts, perhaps with a mended release, tries again at once.
"""

import logging
import math
from dataclasses import dataclass
from typing import Literal

Step = Literal["result", "cancel", "redo", "look"]

FIRST_WAIT_S = 2.0  # it doubles without a limit, since each try adds a decision to the job
MAX_ERROR_CHARS = 200
_DOING: dict[Step, str] = {
    "result": "pool its reports",
    "cancel": "cancel it",
    "redo": "work out a redo",
    "look": "check its goal",
}

logger = logging.getLogger(__name__)


@dataclass
class _JobError:
    error: str
    wait_s: float
    until: float


class JobErrors:
    """The steps of one job that raised at this replica, and when each may be tried again."""

    def __init__(self, job_id: str) -> None:
        self._job_id, self._by_step = job_id, dict[Step, _JobError]()

    def add(self, step: Step, error: Exception, now: float) -> None:
        logger.error("failed to %s: job %s waits", _DOING[step], self._job_id, exc_info=error)
        wait_s = 2 * earlier.wait_s if (earlier := self._by_step.get(step)) else FIRST_WAIT_S
        text = f"{type(error).__name__}: {error}"[:MAX_ERROR_CHARS]
        self._by_step[step] = _JobError(text, wait_s, now + wait_s)

    def discard(self, step: Step) -> None:
        self._by_step.pop(step, None)

    def until(self, step: Step) -> float:
        return job_error.until if (job_error := self._by_step.get(step)) else -math.inf

    def clear(self) -> None:
        self._by_step.clear()

    def describe(self) -> str:
        """As `Progress.waiting_for` says it, or "" if all is well."""
        for step, job_error in self._by_step.items():
            return (
                f"The service failed to {_DOING[step]} ({job_error.error}), and will try again. "
                "Its reports are kept, and the nodes' logs have the cause."
            )
        return ""
