"""What a function loads before its first draw, as a model, and when a worker gives up on that."""

import functools
import inspect
from abc import ABC, abstractmethod
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from typing import Any, NamedTuple, cast

from clippool.model.limits import MAX_REST_S
from clippool.model.shard import Function

PREPARING_RETRY_S = 1
FIRST_PATIENCE_S = 10.0
_MARK = "__clippool_loader__"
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


class Loader(NamedTuple):
    """How a worker loads a job's affinity before that job's draws start."""

    load: Callable[..., object]  # takes the affinity. Functions that share it share what it has loaded
    is_by_job: bool = False  # then it takes the job's `params` too, and is called for each job


def loads(load: Callable[[str], object]) -> Callable[[Function], Function]:
    """Have a worker call `load(affinity)` in each process, before it starts a rollout of that affinity.

    The time that it takes counts toward no rollout's length or time limit.

    >>> @loads(print)
    ... def run(shard): ...
    >>> loader_of(run).load("step-100")
    step-100
    """
    if not callable(load) or inspect.iscoroutinefunction(load):
        raise TypeError(f"@clippool.loads takes a plain function of an affinity, not {load!r}")
    return lambda function: with_loader(
        function, Loader(load if isinstance(load, Hashable) else functools.partial(load))
    )


def with_loader(function: Function, loader: Loader) -> Function:
    is_markable = inspect.isfunction(function) or isinstance(function, functools.partial)
    setattr(marked := function if is_markable else functools.partial(function), _MARK, loader)
    return cast(Function, marked)


def loader_of(function: object) -> Loader | None:
    if isinstance(function, Preparing):
        return function.loader
    if isinstance(loader := getattr(function, _MARK, None), Loader):
        return loader
    return loader_of(function.func) if isinstance(function, functools.partial) else None


class Preparing(ABC):
    """A function that has something to load first, which a worker does outside any draw.

    For a job with no affinity, the worker hands its draws back meanwhile.
    """

    @functools.cached_property
    def loader(self) -> Loader:
        return Loader(lambda _, params: self.prepare(params), is_by_job=True)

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
