"""Which metrics and which tasks of two jobs go together in a comparison. Loads numpy."""

from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.errors import Conflict
from clippool.model.job import Job
from clippool.model.samples import SCOPE_BITS, sample_key
from clippool.model.spec import Spec

Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]


class Tasks(NamedTuple):
    """What one job says of the tasks that it counted."""

    spec: Spec
    shards: Ints
    samples: Ints  # each report's `sample_key`, or 0

    def names(self) -> list[tuple[str, str]]:
        """Each named shard's own name, and its group."""
        groups = list(self.spec.groups or [""])
        pairs = zip(self.spec.shard_names or (), self.spec.group_index().tolist(), strict=False)
        return [(name.removeprefix(f"{groups[at]}/"), groups[at]) for name, at in pairs]

    def keys_of_names(self) -> Ints | None:
        """As `samples`, from the spec. None unless it names every counted shard."""
        if not self.spec.shard_names or self.shards.max() >= len(self.spec.shard_names):
            return None
        return np.array([sample_key(*one) for one in self.names()], np.uint64).view(np.int64)[self.shards]


class Match(NamedTuple):
    by: Literal["sample", "shard"]
    at: tuple[Ints, Ints]  # each pair's shard in each job
    apart: tuple[Mask, Mask]  # by shard: whether the other job did not plan its task


def headlines(a: Job, b: Job) -> tuple[str | None, str | None]:
    """Each job's name for the metric that leads. An unnamed metric goes with the other job's first."""
    if not a.spec.metrics or not b.spec.metrics:
        return None, None
    for name in a.spec.metrics:
        if name in b.spec.metrics:
            return name, name
    raise Conflict(
        f"jobs {a.id} and {b.id} have no metric in common: {list(a.spec.metrics)} and {list(b.spec.metrics)}"
    )


def check_same_scale(a: Job, b: Job, names: tuple[str | None, str | None]) -> None:
    """Refuse jobs whose scores seem to be on different scales, such as percent and fractions."""
    first, second = (
        spec.metrics[name or next(iter(spec.metrics))].value_range if spec.metrics else spec.value_range
        for spec, name in zip((a.spec, b.spec), names, strict=True)
    )
    if first and second and {first, second} == {(0, 1), (0, 100)}:
        raise Conflict(f"job {a.id} scores in {list(first)} and job {b.id} in {list(second)}")


def match(a: Tasks, b: Tasks) -> Match:
    """The shards of each job that ran the same task: by name where both jobs name theirs."""
    by: Literal["sample", "shard"] = "shard"
    keys = a.shards, b.shards
    if named := _keys(a, b):
        for way in (named, (named[0] >> SCOPE_BITS, named[1] >> SCOPE_BITS)):
            is_unique = all(len(np.unique(one)) == len(one) for one in way)
            if is_unique and (by == "shard" or len(np.intersect1d(*way)) > len(np.intersect1d(*keys))):
                by, keys = "sample", way
    _, i, j = np.intersect1d(*keys, return_indices=True)
    at = a.shards[i], b.shards[j]
    if by == "shard":
        return Match(by, at, (np.zeros(a.spec.shards, bool), np.zeros(b.spec.shards, bool)))
    return Match(by, at, (_apart(a, at[0], b), _apart(b, at[1], a)))


def _keys(a: Tasks, b: Tasks) -> tuple[Ints, Ints] | None:
    """Keys of one kind if both jobs have that kind, since a spec shortens a long name."""
    if a.samples.all() and b.samples.all():
        return a.samples, b.samples
    first, second = (one.samples if (keys := one.keys_of_names()) is None else keys for one in (a, b))
    return (first, second) if first.all() and second.all() else None


def _apart(own: Tasks, paired: Ints, other: Tasks) -> Mask:
    apart = np.zeros(own.spec.shards, bool)
    if all(len(one.spec.shard_names or ()) == one.spec.shards for one in (own, other)):
        planned = {name for name, _ in other.names()}
        apart[:] = [name not in planned for name, _ in own.names()]
    # Names aside, the other job's missing shards may be these tasks, if it has enough of them.
    alone = np.setdiff1d(own.shards, paired)
    if len(alone) - apart[alone].sum() > other.spec.shards - len(other.shards):
        apart[alone] = True
    apart[paired] = False
    return apart
