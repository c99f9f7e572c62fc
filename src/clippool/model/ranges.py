"""Shard ids as a request writes them: a list of ids, [first, last] and [first, last, step]."""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Annotated

from msgspec import Meta

from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.shardset import ShardSet

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

Ranges = list[int | Annotated[list[int], Meta(min_length=2, max_length=3)]]


def ranges_of(shards: Iterable[int]) -> Ranges:
    """A short way to write these ids.

    >>> ranges_of([9, 0, 1, 2, 20, 30, 40, 50])
    [[0, 2], 9, [20, 50, 10]]
    """
    ids, at = sorted(set(shards)), 0
    ranges: Ranges = []
    while at < len(ids):
        end, step = at + 1, ids[at + 1] - ids[at] if at + 1 < len(ids) else 1
        while end < len(ids) and ids[end] - ids[end - 1] == step:
            end += 1
        if end - at < 3:
            ranges.append(ids[at])
            at += 1
        else:
            ranges.append([ids[at], ids[end - 1]] + ([step] if step > 1 else []))
            at = end
    return ranges


def checked_triples(ranges: Ranges, shards: int, field: str) -> list[tuple[int, ...]]:
    """Each range as (first, last, step). Raises `Invalid`, naming `field`, for ids outside the job."""
    if len(ranges) > limits.MAX_RANGES:
        raise Invalid(f"{field} may have {limits.MAX_RANGES:,} ranges, and has {len(ranges):,}")
    triples = [(one, one, 1) if isinstance(one, int) else (*one, 1)[:3] for one in ranges]
    for given, (first, last, step) in zip(ranges, triples, strict=True):
        if not (0 <= first <= last < shards and 1 <= step <= limits.MAX_SHARDS):
            raise Invalid(
                f"{field}: {given} must be an id, [first, last] or [first, last, step], "
                f"within the job's shards 0 to {shards - 1}"
            )
    return triples


def ids_in(ranges: Ranges, shards: int, field: str) -> "NDArray[np.int64]":
    """In the order given, with any repeats. Raises `Invalid`, naming `field`, for ids outside the job."""
    import numpy as np  # kept out of the client's start-up

    if len(triples := checked_triples(ranges, shards, field)) == 1:  # as most groups are
        first, last, step = triples[0]
        return np.arange(first, last + 1, step, dtype=np.int64)
    firsts, lasts, steps = np.array(triples, np.int64).reshape(-1, 3).T
    counts = (lasts - firsts) // steps + 1
    if counts.sum() > 2 * limits.MAX_SHARDS:
        raise Invalid(f"{field} names the same shards many times over")
    place = np.arange(counts.sum()) - np.repeat(counts.cumsum() - counts, counts)
    ids: NDArray[np.int64] = np.repeat(firsts, counts) + place * np.repeat(steps, counts)
    return ids


def shard_set(ranges: Ranges, shards: int, field: str) -> ShardSet:
    import numpy as np

    ids = np.sort(ids_in(ranges, shards, field))  # `np.unique` would hash them, which takes far longer
    return ShardSet.of_sorted(ids[np.diff(ids, prepend=-1) > 0])
