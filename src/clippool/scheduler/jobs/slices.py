"""Long work on a large job is a generator that yields between slices, so that other work goes on."""

from collections.abc import Callable, Iterator, Sequence
from typing import TypeVar

SLICE = 1_500  # attempts or rollouts

T = TypeVar("T")
Work = Iterator[None]


def in_slices(items: Sequence[T], act: Callable[[Sequence[T]], object], weight: int = 1) -> Work:
    """Act on the items a slice at a time. Each counts `weight` toward a slice, and one slice yields nothing.

    >>> len(list(in_slices(range(SLICE), len))), len(list(in_slices(range(SLICE), len, weight=3)))
    (0, 3)
    """
    step = max(SLICE // weight, 1)
    for start in range(0, len(items), step):
        act(items[start : start + step])
        if len(items) > step:
            yield


def each_in_slices(items: Sequence[T], act: Callable[[T], object], weight: int = 1) -> Work:
    return in_slices(items, lambda some: [act(each) for each in some], weight)
