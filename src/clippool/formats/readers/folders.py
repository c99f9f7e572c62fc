"""Several tables as one. A run's folder may also hold copies of its files."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain, combinations, product
from pathlib import PurePath
from typing import Any

from clippool.formats.cells.headings import headings_of, likely_role, words_in
from clippool.formats.planning.metrics import NoScores, find_metrics
from clippool.formats.rules import Rules
from clippool.formats.table import FILE, Table, join, listed, plain, shown
from clippool.model.errors import Invalid

_TIME = re.compile(r"time(stamp)?|duration|latency|elapsed|seconds|started|finished|ended")
_MIN_TIME_DIGITS = 4  # other than 0. A time limit has fewer
_MIN_COPY_ROWS = 20  # smaller files may be alike by chance


def joined(tables: dict[str, Table], rules: Rules, notes: list[str]) -> Table:
    if len(tables) > 1:
        layouts = {layout: name for name in reversed(tables) if (layout := _layout(tables[name], rules))}
        if len(layouts) > 1:
            *_, (other, second), (one, first) = layouts.items()
            raise Invalid(f"{first} has {one}, but {second} has {other}")
        if rules.repeats != "apart" and FILE not in rules.named.values() and not rules.stored.files:
            tables = _without_exports(_without_copies(tables, rules, notes), rules, notes)
    return join(tables)


def _layout(table: Table, rules: Rules) -> str | None:
    """What files must share if their rows are to mean the same."""
    try:
        name, columns = next(iter(find_metrics(table, rules).items()))
    except NoScores:
        return None
    has_lists = "score" in columns and list in set(map(type, table.merged(columns["score"])))
    rows = "lists of scores" if has_lists else "scores" if "score" in columns else "reports"
    ids = next((f"a {role}" for role in ("shard", "task") if headings_of(table, rules, role)), "no shard")
    return f"{rows}{f' of {shown(name)}' if name else ''} with {ids} column"


def _without_copies(tables: dict[str, Table], rules: Rules, notes: list[str]) -> dict[str, Table]:
    """Without each file whose rows are all in another, in whatever format or order."""
    if not rules.repeats and all(
        headings_of(one, rules, "rollout") and headings_of(one, rules, "task", "shard")
        for one in tables.values()
    ):
        return tables  # a repeated rollout counts once in any case
    rows = {name: Counter(_hashes(table, list(table.columns))) for name, table in tables.items()}
    largest, *smaller = sorted(tables, key=lambda name: -len(tables[name]))
    is_merged = rows[largest] == Counter(chain.from_iterable(rows[name].elements() for name in smaller))
    firsts = {name: next(iter(own), None) for name, own in rows.items()}
    kept, having, wanted = dict(tables), defaultdict[int | None, list[str]](list), set(firsts.values())
    for name in (largest, *smaller):
        for original in having[firsts[name]]:
            is_within = all(rows[original][row] >= count for row, count in rows[name].items())
            if is_within and _is_copy(tables, name, original, rules, is_merged):
                del kept[name]
                break
            if is_within and len(tables[original]) == 1:
                break  # and so it is for all the others like this one
        else:
            for row in wanted.intersection(rows[name]):
                having[row].append(name)
    if copies := ["/".join(PurePath(name).parts[-2:]) for name in tables if name not in kept]:
        notes.append(f"left out the files that copy another's rows: {listed(copies)}")
    return kept


def _without_exports(tables: dict[str, Table], rules: Rules, notes: list[str]) -> dict[str, Table]:
    """Without each file that has another's rows under other columns, as a CSV export of JSON does."""

    def worth(name: str) -> tuple[int, int]:
        return sum(bool(likely_role(one, rules)) for one in tables[name].columns), len(tables[name].headings)

    by_size: dict[int, dict[frozenset[str], list[str]]] = {}
    for name in sorted((one for one in tables if len(tables[one]) > 1), key=worth, reverse=True):
        by_size.setdefault(len(tables[name]), {}).setdefault(frozenset(tables[name].headings), []).append(
            name
        )
    kept = dict(tables)
    for layouts in by_size.values():
        for original, name in (pair for two in combinations(layouts.values(), 2) for pair in product(*two)):
            if original in kept and name in kept and _is_export(tables, name, original, rules):
                del kept[name]
                notes.append(f"left out {name}, which has the rows of {original} with other columns")
    return kept


def _is_export(tables: dict[str, Table], name: str, original: str, rules: Rules) -> bool:
    """Whether the files are copies in the columns that they share. Formats differ in how they nest cells."""
    pair = tables[name], tables[original]
    scores = [next(iter(find_metrics(one, rules).values())) if _layout(one, rules) else {} for one in pair]
    needed = {plain(heading) for own in scores for headings in own.values() for heading in headings}
    shared = set(map(plain, pair[0].columns)) & set(map(plain, pair[1].columns))

    def only(table: Table, words: set[str]) -> Table:
        return Table({one: own for one, own in table.columns.items() if plain(one) in words}, table.place)

    def agree(words: set[str]) -> bool:
        first, second = (Counter(_hashes(one, list(only(one, words).columns))) for one in pair)
        return first == second

    ids = set(map(plain, headings_of(pair[0], rules, "task", "shard"))) & shared
    if not (all(scores) and ids and needed <= shared and agree(needed | ids)):
        return False
    for table in pair:
        shared -= {plain(one) for one, own in table.columns.items() if {dict, list} & set(map(type, own))}
    shared |= needed
    cut = {one: only(tables[one], shared) for one in (name, original)}
    return agree(shared) and _is_copy(cut, name, original, rules, is_merged=False)


def _hashes(table: Table, headings: list[str]) -> list[int]:
    """One for each row's cells in these columns, however its format writes them."""

    def hashes(heading: str, cells: list[Any]) -> Iterator[int]:
        texts = cells if set(map(type, cells)) == {str} else list(map(str, cells))
        known = {text: hash(f"{heading}={text.lower().removesuffix('.0')}") for text in set(texts)}
        return map((known | {"": 0, "None": 0}).__getitem__, texts)

    columns = (hashes(plain(name), table.columns[name]) for name in headings if plain(name))
    return list(map(sum, zip(*columns, strict=True)))


def _is_copy(tables: dict[str, Table], name: str, original: str, rules: Rules, is_merged: bool) -> bool:
    """Whether a file whose rows are all in another is a copy, and not a run that scored the same."""
    table, pair = tables[name], (tables[name], tables[original])
    times = (table.cells(one)[0] for one in table.headings if any(map(_TIME.fullmatch, words_in(one))))
    if any(len(re.findall("[1-9]", str(time))) >= _MIN_TIME_DIGITS for time in times):
        return True
    own, others = (_hashes(one, list(one.columns)) for one in pair)
    own_ids, other_ids = (_hashes(one, headings_of(one, rules, "task", "shard", "run")) for one in pair)
    has_whole_tasks = sum(map(set(own_ids).__contains__, other_ids)) == len(table)
    is_alike = len(table) > 1 and (has_whole_tasks or (own == others[: len(own)] and len(set(own)) > 1))
    if is_alike and headings_of(table, rules, "run"):
        return True
    if rules.repeats or (is_merged and own_ids):  # if one file just joins the others, the mean is the same
        return not rules.repeats
    if is_alike and len(table) < _MIN_COPY_ROWS:
        raise Invalid(
            f"the rows of {name} are also in {original}. Remove it if it is a copy. Pass --repeats rollouts "
            "if it is another run, or --repeats apart if it has other tasks"
        )
    return is_alike
