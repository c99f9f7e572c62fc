"""What Inspect's calls of models have cost, in the units of `clippool.spend`."""

import logging
import math
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import reduce

from inspect_ai.model import ModelUsage, _model

from clippool.client import JobHandle
from clippool.model.errors import ClippoolError, Conflict, Invalid
from clippool.model.spending import Amounts, added, checked

TELL_EVERY_S = 1.0

log = logging.getLogger(__name__)


def hear_of_calls(note: Callable[[Amounts], object]) -> None:
    """Inspect's own hook misses each call that passes a limit. It knows dollars only if it has the prices."""
    add = _model._add_model_usage

    def added_and_noted(model_name: str, usage: ModelUsage, role: str | None) -> None:
        add(model_name, usage, role)
        try:
            note(checked({"tokens": usage.total_tokens, "dollars": usage.total_cost}))
        except Invalid as error:
            log.warning("a call of %s is not counted: %s", model_name, error)

    _model._add_model_usage = added_and_noted


class Tab:
    """Gathers what a live run spends, so that no call of a model waits for the cluster."""

    def __init__(self, job: JobHandle) -> None:
        self._job, self._untold, self._told_at = job, deque[Amounts](), -math.inf
        self._has_failed = False

    def add(self, amounts: Amounts) -> None:
        self._untold.append(amounts)

    def tell(self, *, may_wait: bool = False) -> None:
        """Any thread may call this. It blocks."""
        if may_wait and time.monotonic() < self._told_at + TELL_EVERY_S:
            return
        self._told_at, taken = time.monotonic(), list[Amounts]()
        with suppress(IndexError):
            while True:
                taken.append(self._untold.popleft())
        try:
            if taken or self._has_failed:
                with suppress(Conflict):  # the job has closed
                    self._job.spend(**reduce(added, taken, Amounts()))
                self._has_failed = False
        except ClippoolError as error:
            self._has_failed = True
            log.warning("job %s may lack some of what it has spent: %s", self._job.id, error)
