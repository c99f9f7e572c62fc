"""What a function loads before its first draw, as a model, and when a worker gives up on that."""

import math
from abc import ABC, abstractmethod
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from clippool.model.limits import MAX_REST_S

PREPARING_RETRY_S = 1
FIRST_PATIENCE_S = 10.0
KEPT_FOR_LOADS, IDLE_S = 10, 1.0
_OF_THE_WORKER = "This is the worker's error, so no rollout gets the score that the job declares for errors."


@contextmanager
def setting_up() -> Iterator[None]:
    """An error in here is the worker's, and says nothing of the model."""
    try:
        yield
    except Exception as error:
        error.add_note(_OF_THE_WORKER)
        raise


def is_of_set_up(error: BaseException) -> bool:
    return _OF_THE_WORKER in getattr(error, "__notes__", ())


class Preparing(ABC):
    """A shard function that has something to load first, which a worker does outside any draw."""

    @abstractmethod
    def is_ready(self, params: Any) -> bool: ...

    @abstractmethod
    def prepare(self, params: Any) -> None: ...


class Patience:
    """Nothing tells a hung load from a slow one, so a load goes on for as long as its job asks for it.

    A job that has failed here may rest for as long as it has asked so far. The wait beyond that
    doubles with each load that is given up, so that a slow one still ends among jobs that come and go.
    """

    def __init__(self) -> None:
        self._job, self._started_at, self._due_at, self._wait_s = "", 0.0, 0.0, FIRST_PATIENCE_S

    def note_start(self, job: str, now: float) -> None:
        self._job, self._started_at, self._due_at = job, now, now

    def note_end(self) -> None:
        self._wait_s = FIRST_PATIENCE_S

    def has_run_out(self, waiting_job: str, now: float) -> bool:
        """Call it whenever a job's draws are turned away because of the load."""
        if waiting_job == self._job:
            self._due_at = now + min(now - self._started_at, MAX_REST_S)
        elif now >= self._due_at + self._wait_s:
            self._due_at, self._wait_s = now, 2 * self._wait_s
            return True
        return False


class Tenure:
    """What is loaded is kept while it has work, or jobs that take turns would leave time for little else."""

    def __init__(self) -> None:
        self._kept_until = self._used_until = -math.inf

    def note_load(self, began_at: float, now: float) -> None:
        self._used_until = now + FIRST_PATIENCE_S  # by then its job has asked again
        self._kept_until = now + KEPT_FOR_LOADS * (now - began_at)

    def note_use(self, now: float) -> None:
        self._used_until = min(now + IDLE_S, self._kept_until)

    def is_in_use(self, now: float) -> bool:
        return now < self._used_until
