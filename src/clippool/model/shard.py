"""What a team's function is given: one rollout, or a whole shard."""

import functools
import inspect
import os
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, TypeVar, cast

from clippool.model.uri import checked_uri

Function = TypeVar("Function", bound=Callable[..., Any])

_MARK = "__clippool_rollout__"


@dataclass(frozen=True)
class Shard:
    """The argument of a shard function. Every attempt at a shard gets the same `rollout_seeds`."""

    job: str
    index: int
    attempt: int
    params: Any
    rollout_seeds: tuple[int, ...]


class InOrder(list[Any]):
    """A shard function's scores, if they are surely in the order of its seeds and not of finishing."""


@dataclass(frozen=True, slots=True)
class Rollout:
    """The argument of a rollout function: rollout number `index` of shard number `shard`.

    `name` is the shard's, from the job's `shard_names`. A job's rollouts share `params`, so do not change it.
    `attempt` tells one run of a rollout from another. `from_job` is the job that this one carries on.
    """

    job: str
    shard: int
    index: int
    name: str | None
    seed: int
    params: Any
    attempt: int = 0
    from_job: str | None = None
    uri: str = field(default="", init=False, compare=False)

    def set_uri(self, uri: str | os.PathLike[str] | None) -> None:
        """Say where this run's transcript is. The last one given is saved with the scores."""
        object.__setattr__(self, "uri", checked_uri(uri))


def rollout(function: Function) -> Function:
    """Mark a task as running one rollout. It takes a `Rollout`, may be `async`, and returns the scores.

    >>> @rollout
    ... def run(rollout):
    ...     return {"pass": 1, "cost": 0.42}
    >>> run(Rollout("job", shard=0, index=0, name=None, seed=1, params=None))
    {'pass': 1, 'cost': 0.42}
    """
    if not callable(function):
        raise TypeError(f"@clippool.rollout goes on a function, not on {function!r}")
    if inspect.isgeneratorfunction(function) or inspect.isasyncgenfunction(function):
        raise TypeError("a @clippool.rollout function returns one rollout's scores, and does not yield")
    marked = (
        function if inspect.isfunction(function) else functools.partial(function)
    )  # a method takes no mark
    setattr(marked, _MARK, True)
    return cast(Function, marked)


def is_rollout_function(function: object) -> bool:
    if getattr(function, _MARK, False) is True:
        return True
    return isinstance(function, functools.partial) and is_rollout_function(function.func)
