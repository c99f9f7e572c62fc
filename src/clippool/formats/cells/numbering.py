"""Shards' names and numbers, and the group of each."""

import math
from collections import Counter
from typing import NamedTuple

import numpy as np

from clippool.formats.plan import Plan
from clippool.formats.rules import Rules
from clippool.formats.table import FILE, Ints, Labels, Table, composed
from clippool.model import limits
from clippool.model.ranges import Ranges, ranges_of
from clippool.model.samples import cut_name, short_name

NO_GROUP = "(none)"


class Groups(NamedTuple):
    place: Ints  # by shard, into `names`
    names: list[str]

    def ranges(self) -> dict[str, Ranges]:
        return {
            name: ranges_of(np.flatnonzero(self.place == at).tolist()) for at, name in enumerate(self.names)
        }


def filled_groups(ids: Labels, groups: Labels) -> Ints:
    """For each row, the nearest row of its task that has a group: itself, else one above, else one below."""
    source, is_named = np.arange(len(ids.code)), groups.where(bool)
    if is_named.any() and not is_named.all():
        tasks = ids.code.tolist()
        nearest = {tasks[row]: row for row in np.flatnonzero(is_named)[::-1].tolist()}
        for row, task in enumerate(tasks):
            if is_named[row]:
                nearest[task] = row
            source[row] = nearest.get(task, row)
    return source


def grouping(table: Table, plan: Plan, role: str) -> Labels:
    """Each row's "file", "group" or "suite"."""
    own = table.labels((FILE,) if role == "file" else plan.of(role))
    return (
        own._replace(code=own.code[filled_groups(table.labels(plan.naming), own)])
        if plan.fills_groups
        else own
    )


def scope_of(table: Table, plan: Plan) -> Labels:
    """What each row's id is unique within."""
    return composed([grouping(table, plan, role) for role in plan.scope] or [table.labels(())])


def sorted_code(labels: Labels) -> Ints:
    """Each row's rank among the names: whole numbers first, by size, and then the others by code point."""
    texts = labels.texts
    order = sorted(range(len(texts)), key=texts.__getitem__)
    order.sort(key=[len(text) if text.isdecimal() else math.inf for text in texts].__getitem__)
    return np.argsort(order)[labels.code]


def scoped_names(names: list[str], scopes: list[str]) -> list[str]:
    """A name has its scope in front if another scope has that name too."""
    if len(set(scopes)) == 1:
        return names
    uses = Counter(names)
    return [f"{scope}/{name}" if uses[name] > 1 else name for name, scope in zip(names, scopes, strict=True)]


def look_up(names: list[str], scopes: list[str], rules: Rules) -> Ints:
    """The job's number for each of these shards, or -1."""

    def find(name: str, scope: str) -> int:
        for form in (f"{scope}/{name}", name):
            if (shard := rules.numbers.get(form, rules.numbers.get(short_name(form)))) is not None:
                return shard
        return find(name[:-2], scope) if name.endswith(".0") and name[:-2].isdecimal() else -1

    return np.array(list(map(find, names, scopes)), np.int64)


def groups_of(labels: Labels, shard: Ints, total: int, notes: list[str]) -> Groups | None:
    """None if there is no group column, or it cannot serve. A shard with no row is in `NO_GROUP`."""
    if not any(labels.texts):
        return None
    rank = sorted_code(Labels(np.arange(len(labels.texts)), labels.texts))
    code, known = rank[labels.code], shard >= 0
    by_shard = np.full(total, len(rank))
    by_shard[shard[known]] = code[known]
    if (by_shard[shard[known]] != code[known]).any():
        notes.append("the groups are not used, because some shards have rows in two of them")
        return None
    texts = [*(group_name(labels.texts[at]) for at in np.argsort(rank).tolist()), NO_GROUP]
    names = list(dict.fromkeys(texts[at] for at in np.unique(by_shard).tolist()))
    if len(names) > limits.MAX_GROUPS:
        notes.append(
            f"the groups are not used: there are {len(names):,}, and the limit is {limits.MAX_GROUPS:,}"
        )
        return None
    if NO_GROUP in names:
        notes.append(
            f"shards of no known group are in {NO_GROUP}, and the other groups' figures leave them out"
        )
    place = {name: at for at, name in enumerate(names)}
    return Groups(np.array([place.get(text, -1) for text in texts])[by_shard], names)


def group_name(text: str) -> str:
    return cut_name(text or NO_GROUP, limits.MAX_NAME_CHARS)
