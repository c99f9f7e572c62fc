"""The seeds of a shard's rollouts."""

from collections.abc import Callable, Iterable, Iterator
from functools import lru_cache
from typing import Any

from clippool.model.errors import Invalid
from clippool.model.spec import key_of

MAX_ROLLOUTS = 1_000_000
_MASK = 2**31 - 1  # every random number library takes a seed of 31 bits


@lru_cache(1024)
def _keys_of(job_seed: int) -> tuple[int, int]:
    return divmod(key_of(str(job_seed)), 2**32)


def rollout_seeds(
    job_seed: int, shard: int, rollouts: int, indices: Iterable[int] | None = None
) -> tuple[int, ...]:
    """A keyed permutation of the rollouts' numbers, so no two of a job's first 2**31 share a seed.

    Jobs that are compared or taken over rely on these values, so they never change.
    """
    if rollouts > MAX_ROLLOUTS:
        raise Invalid(f"rollouts_per_shard is {rollouts:,}, and a worker runs at most {MAX_ROLLOUTS:,}")
    inner, outer = _keys_of(job_seed)
    seeds = []
    for index in range(rollouts) if indices is None else indices:
        seed = (shard * rollouts + index + inner) * 0x7FEB352D & _MASK
        seed = (seed ^ seed >> 15 ^ outer) * 0x846CA68B & _MASK
        seeds.append(seed ^ seed >> 16)
    return tuple(seeds)


class NotedSeeds(tuple[int, ...]):
    """A shard's seeds, which tell `note` how far they have been read. Reading a seed starts its rollout."""

    note: Callable[[int], None] = staticmethod(lambda count: None)

    def __iter__(self) -> Iterator[int]:
        for count, seed in enumerate(super().__iter__(), 1):
            self.note(count)
            yield seed

    def __getitem__(self, at: Any) -> Any:
        value, read = super().__getitem__(at), range(len(self))[at]
        self.note(1 + (max(read, default=-1) if isinstance(read, range) else read))
        return value

    def __add__(self, other: Any) -> Any:
        return tuple(iter(self)) + other

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy is a plain tuple, and making it reads every seed."""
        return tuple, (list(self),)
