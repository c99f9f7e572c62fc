"""Each row's shard, and each shard's group."""

import math
import re
import unicodedata
from collections import Counter
from typing import Any, NamedTuple

import numpy as np

from clippool.formats import numbers
from clippool.formats.checker import Checker, Ints, Mask
from clippool.formats.table import listed, shown
from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.ranges import Ranges, ranges_of
from clippool.model.samples import sample_key
from clippool.model.spec import key_of

NO_GROUP = "(none)"
_MAX_NAME_CHARS = 100
_LONG_HASH = re.compile(r"(?<=:)([0-9a-f]{8})[0-9a-f]{56}$")


class Numbering(NamedTuple):
    shard: Ints  # by row; -1 where it was refused
    shards: int  # the highest shard that the file mentions, plus 1
    names: list[str] | None  # shard i is names[i]; None if shards have no names
    has_own_ids: bool  # False if shards were numbered here, by name or by row


class Ids(NamedTuple):
    """What a file calls each report's shard, whatever number it got."""

    names: list[str] | None  # None unless each has one name
    scopes: list[str]  # its task or group
    suites: list[str]  # the file's own, where --group-by names another column


class Groups(NamedTuple):
    place: Ints  # by shard, into `names`
    names: list[str]

    def ranges(self) -> dict[str, Ranges]:
        return {
            name: ranges_of(np.flatnonzero(self.place == at).tolist()) for at, name in enumerate(self.names)
        }


def number_shards(check: Checker, wanted: Mask, total: int | None, repeats: str | None = None) -> Numbering:
    table, most = check.table, total or limits.MAX_SHARDS
    column = next((name for name in ("shard", "sample") if name in table.columns), None)
    for kind in ("group", "suite"):
        if column and kind in table.columns and "task" not in table.columns:
            _fill_blank_groups(check, kind, column, repeats)
    if column and "suite" in table.columns:
        _scope_by_suite(check, column)
    scope, scopes = _sorted_labels(check, "task" if "task" in table.columns else "group")
    if column == "shard" and _mostly_numbers(table.columns["shard"]):
        shard = check.whole("shard", most - 1)
        known = wanted & (shard >= 0)
        if len(scopes) == 1 or _distinct(shard[known]) == _distinct((shard * len(scopes) + scope)[known]):
            return Numbering(shard, int(shard[wanted].max()) + 1, None, has_own_ids=True)
    if column:
        numbering = _by_name(check, column, wanted, scope, scopes)
    else:
        shard = np.cumsum(wanted) - 1
        if table.origins:
            shard[wanted] = np.unique(np.array(table.origins)[wanted], return_inverse=True)[1]
            shard[~wanted] = -1
        numbering = Numbering(shard, int(shard.max()) + 1, None, has_own_ids=False)
        if table.has_scores and not table.origins:
            table.notes.append(
                "there is no shard column, so each score is a shard of its own. "
                "If several scores are of one task, name its column with --shard-by"
            )
    if numbering.shards > most:
        raise Invalid(f"it has {numbering.shards:,} shards, and the most allowed is {most:,}")
    return numbering


def _fill_blank_groups(check: Checker, kind: str, column: str, repeats: str | None) -> None:
    """A blank group may stand for that of the task's row above, as under a merged cell, or for no group."""
    table, (group, groups) = check.table, check.labels(kind)
    if "" not in groups:
        return
    blank, names, has_rollouts = (
        groups.index(""),
        check.labels(column)[0].tolist(),
        "rollout" in table.columns,
    )
    runs = list(zip(names, check.labels("rollout")[0].tolist(), strict=True))
    named = np.flatnonzero(group != blank).tolist()
    cells = [groups[own] for own in group.tolist()]
    nearest, filled = {names[row]: row for row in reversed(named)}, []
    for row, name in enumerate(names):
        if cells[row]:
            nearest[name] = row
        elif name in nearest:
            cells[row] = cells[nearest[name]]
            filled.append((row, nearest[name]))
    if has_rollouts:  # no merged cell has one rollout twice, or starts below its rows
        taken = {(runs[row], cells[row]) for row in named}
        is_apart = any((runs[row], cells[row]) in taken for row, _ in filled)
    else:
        is_apart = all(row < other for row, other in filled)
    if not filled or (is_apart and not repeats):
        return
    cause = f"{table.place(filled[0][0])} has no group, and {table.place(filled[0][1])} has one for its task"
    if not (has_rollouts or repeats or column == "shard"):
        raise Invalid(
            f"{cause}. Fill in the blank cells, or pass --repeats rollouts if such rows are further rollouts "
            f"of that group, or --repeats apart if they are of {NO_GROUP}"
        )
    table.notes.append(f"{cause}, so that is the group of both; {len(filled):,} rows are like that")
    table.columns[kind] = cells


def _scope_by_suite(check: Checker, column: str) -> None:
    """Under --group-by, the file's own suites still keep apart the tasks that share a name."""
    columns = check.table.columns
    outer = columns.get("task", columns["group"])
    pairs = list(zip(map(str, outer), map(str, columns[column]), strict=True))
    suites = [str(suite or "").strip() for suite in columns["suite"]]
    named = {(pair, suite) for pair, suite in zip(pairs, suites, strict=True) if suite}
    if len(named) > len({pair for pair, _ in named}):
        columns["task"] = [f"{one or ''}/{suite}" for one, suite in zip(outer, suites, strict=True)]


def _by_name(check: Checker, column: str, wanted: Mask, scope: Ints, scopes: list[str]) -> Numbering:
    """In sorted order, so that the same samples get the same numbers however they were run and filed.

    Suites often count their tasks from 1, so one name in two suites is two shards.
    """
    code, texts = _sorted_labels(check, column)
    named = np.array([bool(text) for text in texts])[code]
    check.refuse(~named, lambda _: f"{column} has no value")
    shard = np.full(len(code), -1)
    keys, shard[wanted & named] = np.unique((code * len(scopes) + scope)[wanted & named], return_inverse=True)
    names = [texts[at] for at in (keys // len(scopes)).tolist()]
    _note_lookalikes(names, check.table.notes)
    within = (keys % len(scopes)).tolist()
    if len(scopes) > 1:
        uses = Counter(names)
        if "task" not in check.table.columns and (shared := [name for name in uses if uses[name] > 1]):
            _check_groups_differ(names, [scopes[at] for at in within])
            check.table.notes.append(f"a name that is in several groups is a shard in each: {listed(shared)}")
        names = [
            f"{scopes[at]}/{name}" if uses[name] > 1 else name for name, at in zip(names, within, strict=True)
        ]
    return Numbering(shard, len(names), names, False)


def read_groups(check: Checker, shard: Ints, wanted: Mask, total: int) -> Groups | None:
    """None if there is no group column, or it cannot serve. A shard with no row is in `NO_GROUP`."""
    code, texts = _sorted_labels(check, "group")
    known, notes = wanted & (shard >= 0), check.table.notes
    if not any(texts):
        return None
    by_shard = np.full(total, len(texts))
    by_shard[shard[known]] = code[known]
    if (by_shard[shard[known]] != code[known]).any():
        notes.append("the groups are not used, because some shards have rows in two of them")
        return None
    labels = [group_name(text) for text in [*texts, ""]]
    names = list(dict.fromkeys(labels[at] for at in np.unique(by_shard).tolist()))
    if len(names) > limits.MAX_GROUPS:
        notes.append(
            f"the groups are not used: there are {len(names):,}, and the limit is {limits.MAX_GROUPS:,}"
        )
        return None
    _note_lookalikes(names, notes, "groups")
    if NO_GROUP in names:
        notes.append(
            f"shards of no known group are in {NO_GROUP}, and the other groups' figures leave them out"
        )
    place = {name: at for at, name in enumerate(names)}
    return Groups(np.array([place.get(label, -1) for label in labels])[by_shard], names)


def sample_keys(check: Checker, numbering: Numbering, rows: Ints) -> list[int]:
    """What lets `compare` pair these rows' shards with another job's, however each was numbered; or 0."""
    columns = check.table.columns
    if numbering.names is None and "sample" not in columns:
        return [0] * len(rows)
    code, texts = check.labels("shard" if numbering.names and "shard" in columns else "sample")
    if _distinct(numbering.shard * len(texts) + code) != _distinct(numbering.shard):
        return [0] * len(rows)  # shards hold several samples
    scope, scopes = check.labels("task" if "task" in columns else "group")
    pairs = zip(code[rows].tolist(), scope[rows].tolist(), strict=True)
    return [sample_key(texts[name], scopes[within]) if texts[name] else 0 for name, within in pairs]


def ids_of(check: Checker, numbering: Numbering, rows: Ints) -> Ids:
    columns = check.table.columns
    scope, scopes = check.labels("task" if "task" in columns else "group")
    code, texts = check.labels("shard" if numbering.names and "shard" in columns else "sample")
    known = numbering.shard >= 0
    is_single = _distinct((numbering.shard * len(texts) + code)[known]) == _distinct(numbering.shard[known])
    names = [texts[at] for at in code[rows].tolist()]
    suite, suites = check.labels("suite")
    return Ids(
        names if is_single and all(names) else None,
        [scopes[at] for at in scope[rows].tolist()],
        [suites[at] for at in suite[rows].tolist()],
    )


def names_for_job(check: Checker, numbering: Numbering) -> list[str] | None:
    """Each shard's name as a spec's `shard_names` takes it; None unless every shard has one of its own."""
    names = numbering.names
    if names is None and "sample" in check.table.columns:  # beside the shards' own numbers
        code, texts = check.labels("sample")
        known = numbering.shard >= 0
        pairs = set(zip(numbering.shard[known].tolist(), code[known].tolist(), strict=True))
        by_shard = {shard: texts[at] for shard, at in pairs}
        if len(by_shard) == len(pairs):
            names = [by_shard.get(shard) or f"shard {shard}" for shard in range(numbering.shards)]
    short = list(map(short_name, names or ()))
    return short if short and len(set(short)) == len(short) else None


def short_name(name: str) -> str:
    """A task may be named by its whole text, or by a long hash."""
    return _cut(_LONG_HASH.sub(r"\1", name), _MAX_NAME_CHARS)


def group_name(text: str) -> str:
    return _cut(text or NO_GROUP, limits.MAX_NAME_CHARS)


def _cut(name: str, most: int) -> str:
    """Names that differ stay different."""
    name = name.encode(errors="backslashreplace").decode()
    return name if len(name) <= most else f"{name[: most - 20]}... {key_of(name):016x}"


def _distinct(values: Ints) -> int:
    return len(np.unique(values))


def _sorted_labels(check: Checker, column: str) -> tuple[Ints, list[str]]:
    """As `Checker.labels`, with whole numbers first, by size, and then other names by code point."""
    code, texts = check.labels(column)
    in_order = sorted(sorted(texts), key=lambda name: len(name) if name.isdecimal() else math.inf)
    rank = {text: at for at, text in enumerate(in_order)}
    return np.array([rank[text] for text in texts])[code], in_order


def _mostly_numbers(cells: list[Any]) -> bool:
    """Whether most ids are numbers. Then a mistyped one is an error, and does not make them all names."""
    probe = cells[:: len(cells) // 100 + 1]
    return 2 * len(numbers.read_column("shard", probe, ".").unreadable) <= len(probe)


def _look(name: str) -> str:
    return unicodedata.normalize("NFKC", name).casefold().rstrip(".")


def _check_groups_differ(names: list[str], groups: list[str]) -> None:
    """A group that is typed in two ways would split a task's rollouts, and so change the estimate."""
    looks = {group: _look(group) for group in groups}
    seen: dict[tuple[str, str], str] = {}
    for name, group in zip(names, groups, strict=True) if len(set(looks.values())) < len(looks) else ():
        if (first := seen.setdefault((name, looks[group]), group)) != group:
            raise Invalid(
                f"task {shown(name)} is in the groups {first!a} and {group!a}, which look alike. "
                "Spell them the same, or pass --repeats apart if they are two groups"
            )


def _note_lookalikes(names: list[str], notes: list[str], what: str = "shards") -> None:
    """Warn of ids that look alike. They stay apart, but may be one id typed in two ways."""
    seen: dict[str, str] = {}
    for name in names:
        first = seen.setdefault(_look(name), name)
        if first != name:
            notes.append(f"{shown(first)} and {shown(name)} are spelled differently, so they are two {what}")
            return
