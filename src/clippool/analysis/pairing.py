"""Which metrics and which tasks of two jobs go together in a comparison. Loads numpy."""

import math
from collections.abc import Iterator, Mapping, Sequence
from itertools import product
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.analysis.asked import Asked, are_other_questions
from clippool.model import datasets
from clippool.model.errors import Conflict
from clippool.model.job import Job
from clippool.model.samples import SCOPE_BITS, sample_key, unlisted_name
from clippool.model.spec import Spec
from clippool.pooling.gaps import Gaps
from clippool.pooling.pairs import Strata

LEAST_CHANCE = 1e-3

Ints = NDArray[np.int64]
Mask = NDArray[np.bool_]


class Tasks(NamedTuple):
    """What one job says of its tasks."""

    spec: Spec
    shards: Ints  # that it counted
    samples: Ints  # each report's `sample_key`, or 0
    past: Mask  # by shard: whether the job stopped before it
    group: Ints  # by shard
    suites: frozenset[str] = frozenset()  # within which a harness numbered the tasks
    asked: Asked | None = None
    job_names: Sequence[str] = ()  # of a harness's file: what its connector's job calls the same shards
    datasets: Mapping[str, str] = {}  # the digest of each lm-eval task's documents, where it is known

    def keys_of_names(self, other: Spec) -> tuple[Ints, Ints] | None:
        """By shard: the name's key within its group, and as a whole. None if a counted shard has no name."""
        names, groups = self.spec.shard_names, list(self.spec.groups or [""])
        if not names or self.shards.max() >= len(names):
            return None
        keys = np.zeros((2, self.spec.shards), np.uint64)
        own = [groups[at] for at in self.group.tolist()[: len(names)]]
        whole = _with_suites(names, own, other) if self.spec.groups and other.groups else names
        for shard, (name, group, full) in enumerate(zip(names, own, whole, strict=True)):
            keys[:, shard] = sample_key(name.removeprefix(f"{group}/"), group), sample_key(full)
        return keys[0].view(np.int64), keys[1].view(np.int64)

    def keys_of_samples(self) -> Ints | None:
        """By shard, and 0 for none. None unless most reports have one."""
        keys = np.zeros(self.spec.shards, np.int64)
        keys[self.shards] = self.samples
        return keys if 2 * np.count_nonzero(self.samples) > len(self.samples) else None

    def are_unlisted(self) -> Mask | None:
        """By shard: whether it stands for a task that a list of only the passed ones leaves out."""
        first = np.array(sample_key(unlisted_name(0)), np.uint64).view(np.int64)
        if not (self.samples >> SCOPE_BITS == first >> SCOPE_BITS).any():
            return None
        keys = np.array([sample_key(unlisted_name(at)) for at in range(self.spec.shards)], np.uint64)
        found = np.zeros(self.spec.shards, bool)
        found[self.shards] = np.isin(self.samples >> SCOPE_BITS, keys.view(np.int64) >> SCOPE_BITS)
        return found


def _with_suites(names: list[str], groups: list[str], other: Spec) -> list[str]:
    """Each name, with its group in front if it means a task only there.

    That takes two of three signs: it is a mere number; the job has names that need their group, as where each
    suite counts from 1; and the other job has groups of the same kind, not another cut of the same tasks.
    """
    own, theirs = set(groups), set(other.groups or ())
    has_group = [name.startswith(f"{group}/") for name, group in zip(names, groups, strict=True)]
    signs = any(has_group) + (bool(own & theirs) or len(own) == len(theirs) == 1)
    return [
        f"{group}/{name}" if not is_whole and signs + name.isdecimal() >= 2 else name
        for name, group, is_whole in zip(names, groups, has_group, strict=True)
    ]


class Match(NamedTuple):
    """Each field but the first has a part for each job."""

    by: Literal["sample", "shard"]
    at: tuple[Ints, Ints]  # the shards of the tasks that both are known to have planned, counted or not
    alone: tuple[Ints, Ints]  # the other shards whose task is known
    unnamed: tuple[Ints, Ints]  # and the rest. Each may have been any task

    def apart(self, side: int) -> int:
        """How many of a job's tasks the other cannot have planned."""
        return max(len(self.alone[side]) - len(self.unnamed[1 - side]), 0)


def headlines(a: Job, b: Job) -> tuple[str | None, str | None]:
    """Each job's name for the metric that leads. An unnamed metric goes with the other job's first."""
    if not a.spec.metrics or not b.spec.metrics:
        return None, None
    spelt = {_unspelt(name): name for name in b.spec.metrics}
    for name in a.spec.metrics:
        if other := name if name in b.spec.metrics else spelt.get(_unspelt(name)):
            return name, other
    raise Conflict(
        f"jobs {a.id} and {b.id} have no metric in common: {list(a.spec.metrics)} and {list(b.spec.metrics)}"
    )


def _unspelt(metric: str) -> str:
    return "".join(filter(str.isalnum, metric)).casefold()


def value_range_of(spec: Spec, metric: str | None) -> tuple[float, float] | None:
    return spec.metrics[metric or next(iter(spec.metrics))].value_range if spec.metrics else spec.value_range


def check_same_scale(a: Job, b: Job, names: tuple[str | None, str | None]) -> None:
    """Refuse jobs whose scores seem to be on different scales, such as percent and fractions."""
    first, second = value_range_of(a.spec, names[0]), value_range_of(b.spec, names[1])
    if first and second and {first, second} == {(0, 1), (0, 100)}:
        raise Conflict(f"job {a.id} scores in {list(first)} and job {b.id} in {list(second)}")


def match(a: Tasks, b: Tasks) -> Match:
    """The shards of each job that ran the same task: by name where both jobs name theirs."""
    if changed_datasets(a, b):
        return _matched("sample", _apart_keys(a, b))
    if (keys := _keys_of_lists(a, b) or _keys_past_names(a, b)) is not None:
        return _matched("sample", keys)
    if _are_named_alike(a.spec, b.spec):
        shards = np.arange(a.spec.shards)
        return Match("sample", (shards, shards), (shards[:0], shards[:0]), (shards[:0], shards[:0]))
    by: Literal["sample", "shard"] = "shard"
    keys, best = (np.arange(a.spec.shards) + 1, np.arange(b.spec.shards) + 1), -1
    for way in _keys(a, b):
        first, second = (one[one != 0] for one in way)
        is_unique = all(len(np.unique(one)) == len(one) for one in (first, second))
        if is_unique and (shared := len(np.intersect1d(first, second))) > best:
            by, keys, best = "sample", way, shared
    return _matched(by, keys)


def changed_datasets(a: Tasks, b: Tasks) -> list[str]:
    """The lm-eval tasks whose numbers mean other documents in each. Two files pair by each one's hash."""
    return [] if a.job_names and b.job_names else datasets.changed(a.datasets, b.datasets)


def are_other_suites(a: Tasks, b: Tasks) -> bool:
    are_apart = a.suites and b.suites and a.suites.isdisjoint(b.suites)
    return bool(are_apart) and _counts_its_tasks(a) and _counts_its_tasks(b)


def _counts_its_tasks(one: Tasks) -> bool:
    """Numbers that are all past the dataset's size are its own ids, which two suites may share."""
    ids = (name.rpartition("/")[2] for name in one.spec.shard_names or ["0"])
    numbers, size = [int(id) for id in ids if id.isdecimal()], one.asked.counted_to if one.asked else 0
    return bool(numbers) and (min(numbers) <= one.spec.shards or max(numbers) <= size)


def _keys_of_lists(a: Tasks, b: Tasks) -> tuple[Ints, Ints] | None:
    """Each job's keys, if either names only the tasks that it passed.

    Its other shards all score alike. So any of them may stand for a task that only the other job names.
    """
    if (unlisted := [a.are_unlisted(), b.are_unlisted()])[0] is unlisted[1] is None:
        return None
    named = []
    for one, other, are_unlisted in zip((a, b), (b, a), unlisted, strict=True):
        if (keys := one.keys_of_samples()) is None:
            if not (by_name := one.keys_of_names(other.spec)):
                return None
            keys = by_name[0]
        named.append(np.where(False if are_unlisted is None else are_unlisted, 0, keys >> SCOPE_BITS))
    if not _are_of_one_benchmark(named[0], named[1], are_lists=all(one is not None for one in unlisted)):
        return _apart_keys(a, b)
    filled = [one.copy() for one in named]
    for keys, theirs, are_unlisted in zip(filled, named[::-1], unlisted, strict=True):
        if are_unlisted is not None:
            count, lacking = int(are_unlisted.sum()), np.setdiff1d(theirs[theirs != 0], keys)
            keys[are_unlisted] = np.append(lacking, 2**62 + np.arange(count))[:count]
    return filled[0], filled[1]


def _are_of_one_benchmark(a: Ints, b: Ints, *, are_lists: bool) -> bool:
    """By shard, each has a key or 0. Two lists share at least about as many passes as chance gives."""
    first, second, shared = map(int, map(np.count_nonzero, (a, b, np.intersect1d(a, b))))
    if (size := len(a)) != len(b) or first + second - shared > size:
        return False
    ways = (math.comb(first, count) * math.comb(size - first, second - count) for count in range(shared + 1))
    return not are_lists or sum(ways) / math.comb(size, second) >= LEAST_CHANCE


def _apart_keys(a: Tasks, b: Tasks) -> tuple[Ints, Ints]:
    return np.arange(a.spec.shards) + 1, -1 - np.arange(b.spec.shards)


def _keys_past_names(a: Tasks, b: Tasks) -> tuple[Ints, Ints] | None:
    """Each job's keys, if one name means two tasks: after a shuffle, in other slices, or in other suites."""
    if a.asked and b.asked:
        if a.asked.is_surely(b.asked):
            is_renamed = a.spec.shard_names != b.spec.shard_names and a.spec.shards == b.spec.shards
            return (np.arange(a.spec.shards) + 1,) * 2 if is_renamed else None
        i, j = _matched("sample", inputs := (a.asked.keys, b.asked.keys)).at
        if are_other_suites(a, b):
            return inputs
        if (names := _keys_of_ids(a, b)) is not None:
            on_metadata = a.asked.rests_on_metadata or b.asked.rests_on_metadata
            is_chance = on_metadata and 2 * len(i) <= min(a.asked.known, b.asked.known)
            if ((names[0][i] ^ names[1][j]) >> SCOPE_BITS).any() and not is_chance:
                return inputs
            are_counted = _counts_its_tasks(a) and _counts_its_tasks(b)
            if are_counted and are_other_questions(a.asked, b.asked, _matched("sample", names).at):
                return inputs
    if are_other_suites(a, b):
        return _apart_keys(a, b)
    return None


def _keys_of_ids(a: Tasks, b: Tasks) -> tuple[Ints, Ints] | None:
    """By shard: the keys of two logs' reports, or else of the names. A job's rollouts have no such keys."""
    if any(one.asked and one.asked.fingerprint for one in (a, b)):
        names = a.keys_of_names(b.spec), b.keys_of_names(a.spec)
        return (names[0][0], names[1][0]) if names[0] and names[1] else None
    sent = a.keys_of_samples(), b.keys_of_samples()
    return None if sent[0] is None or sent[1] is None else (sent[0], sent[1])


def are_grouped_crosswise(a: Tasks, b: Tasks) -> bool:
    """Of two jobs of one size: whether a group that both have has other shards in each."""
    shared = {name: at for at, name in enumerate(a.spec.groups or ()) if name in (b.spec.groups or ())}
    first, second = (
        np.array([shared.get(name, -1) for name in one.spec.groups or [""]])[one.group] for one in (a, b)
    )
    return bool((first != second).any())


def _matched(by: Literal["sample", "shard"], keys: tuple[Ints, Ints]) -> Match:
    named = [np.flatnonzero(one) for one in keys]
    _, i, j = np.intersect1d(keys[0][named[0]], keys[1][named[1]], return_indices=True)
    at, alone = (named[0][i], named[1][j]), (np.delete(named[0], i), np.delete(named[1], j))
    return Match(by, at, alone, (np.flatnonzero(keys[0] == 0), np.flatnonzero(keys[1] == 0)))


def _are_named_alike(a: Spec, b: Spec) -> bool:
    """So are the jobs of most sweeps, and then no name need be hashed."""
    is_whole = len(a.shard_names or ()) == a.shards == b.shards
    return is_whole and a.shard_names == b.shard_names and a.groups == b.groups


def _keys(a: Tasks, b: Tasks) -> Iterator[tuple[Ints, Ints]]:
    """The ways to read both jobs' names. Of those that match equally many tasks, the first is taken."""
    names, samples = (
        (a.keys_of_names(b.spec), b.keys_of_names(a.spec)),
        (a.keys_of_samples(), b.keys_of_samples()),
    )
    if names[0] and names[1]:
        yield names[0][1], names[1][1]
    if bool(a.job_names) != bool(b.job_names):
        first, second = (
            _keys_by_shard(one.job_names or one.spec.shard_names or (), one.spec) for one in (a, b)
        )
        if np.intersect1d(first[first != 0], second).size:
            yield first, second
    # A name may have a suite in only one job. Where both name their suites, math/7 is not swe/7.
    has_suites = all(one.spec.groups and one.spec.shard_names for one in (a, b))
    kinds = (
        [keys for keys in (own and own[0], sent) if keys is not None]
        for own, sent in zip(names, samples, strict=True)
    )
    for first, second in product(*kinds):
        yield first, second
        if not has_suites:
            yield first >> SCOPE_BITS, second >> SCOPE_BITS


def _keys_by_shard(names: Sequence[str], spec: Spec) -> Ints:
    keys = np.zeros(spec.shards, np.uint64)
    keys[: len(names)] = [sample_key(name) if name else 0 for name in names]
    return keys.view(np.int64)


def strata_of(a: Tasks, b: Tasks, matched: Match) -> tuple[tuple[Ints, Ints], Strata, list[str]]:
    """The tasks that both jobs planned and neither stopped before, their groups, and the groups' names."""
    lead = 0 if _are_grouped_alike(a, b, matched) else int(_grouping(b) > _grouping(a))
    spec, other = (a, b)[lead].spec, (b, a)[lead]
    names, index = list(spec.groups or ()), (a, b)[lead].group
    size, is_due = len(names) or 1, ~a.past[matched.at[0]] & ~b.past[matched.at[1]]
    at = matched.at[0][is_due], matched.at[1][is_due]
    # The groups of the other job's shards, or -1 where only a pair could say.
    places = {name: place for place, name in enumerate(names)}
    theirs = np.array([places.get(name, -1 if names else 0) for name in other.spec.groups or [""]])
    theirs = theirs[other.group]

    def gaps_of(is_past: tuple[Mask, Mask]) -> Gaps:
        """A shard with no name is taken for one of the other job's unpaired tasks, while there are any."""
        if not any(map(len, matched.unnamed)):
            return Gaps.none()
        (alone, unnamed), (their_alone, their_unnamed) = (
            [shards[~is_past[side][shards]] for shards in (matched.alone[side], matched.unnamed[side])]
            for side in (lead, 1 - lead)
        )
        in_both = max(min(len(unnamed) - len(their_alone), len(their_unnamed) - len(alone)), 0)
        is_placed = theirs[their_alone] >= 0
        placed, gaps = their_alone[is_placed], Gaps.none()
        for shards, side, group, quota in (
            (alone, lead, index[alone], len(their_unnamed)),
            (placed, 1 - lead, theirs[placed], len(unnamed)),
            (unnamed, None, index[unnamed], in_both + int((~is_placed).sum())),
        ):
            if quota:
                none = np.full(len(shards), -1)
                gaps = gaps.adding(
                    (shards if side == 0 else none, shards if side == 1 else none), group, quota
                )
        return gaps

    whole = gaps_of((np.zeros_like(a.past), np.zeros_like(b.past)))
    planned = np.bincount(index[matched.at[lead]], minlength=size) + whole.counts(size)
    return at, Strata(index[at[lead]], gaps_of((a.past, b.past)), planned, spec.equal_groups), names


def _are_grouped_alike(a: Tasks, b: Tasks, matched: Match) -> bool:
    """Then either job may lend its groups."""
    first, second = ((one.spec.equal_groups, list((one.spec.groups or {}).items())) for one in (a, b))
    return matched.at[0] is matched.at[1] and first == second


def _grouping(tasks: Tasks) -> tuple[bool, int, list[str], list[bytes]]:
    """The job for which this is greater lends its groups, so that the order of the two changes nothing."""
    spec, names = tasks.spec, sorted(tasks.spec.groups or ())
    rest = [one.tobytes() for one in (tasks.group, tasks.shards, tasks.samples)]
    return spec.equal_groups and bool(names), len(names), names + (spec.shard_names or []), rest
