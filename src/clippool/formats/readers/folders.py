"""Several tables as one. A run's folder may also hold its config, its summaries, and copies of its files."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain, combinations, product
from pathlib import PurePath
from typing import Any

from clippool.formats.cells.headings import likely_role, words_in
from clippool.formats.planning.metrics import NoScores, find_metrics
from clippool.formats.readers.sources import Source, naming
from clippool.formats.rules import Rules
from clippool.formats.table import FILE, Table, join, listed, plain, shown
from clippool.model.errors import Invalid

_SUMMARY = re.compile(r"summar(y|ies)|aggregated?|metrics|stat(istic)?s|totals?|leaderboard|overview|overall")
_TIME = re.compile(r"time(stamp)?|duration|latency|elapsed|seconds|started|finished|ended")
_MIN_TIME_DIGITS = 4  # other than 0. A time limit has fewer
_MIN_COPY_ROWS = 20  # smaller files may be alike by chance


def _headings(table: Table, rules: Rules, *roles: str) -> list[str]:
    return [heading for heading in table.columns if likely_role(heading, rules) in roles]


def _task_ids(table: Table, rules: Rules) -> set[str]:
    return {
        text
        for one in _headings(table, rules, "task", "shard")
        for text in table.labels((one,)).texts
        if text
    }


def with_rollouts(
    tables: dict[Source, Table], rules: Rules, notes: list[str], has_harness: bool
) -> dict[Source, Table]:
    """Without the files that were found in a folder and hold no rollouts of their own."""
    if not has_harness and len(tables) == 1:
        return tables
    scored, errors = {}, []
    for source, table in tables.items():
        try:
            with naming([source]):
                find_metrics(table, rules)
            scored[source] = table
        except NoScores as error:
            errors.append((len(table), error))
            if not source.in_folder:
                raise
    if not (scored or has_harness):
        raise max(errors, key=lambda one: one[0])[1]
    summaries = {one for one in scored if any(map(_SUMMARY.fullmatch, words_in(PurePath(one.name).stem)))}
    main = {one: scored[one] for one in scored if one not in summaries} or ({} if has_harness else scored)
    names, headings = {PurePath(one.name).name for one in main}, Counter[str]()
    for table in main.values():
        headings.update(dict.fromkeys(map(plain, _headings(table, rules, "task", "shard")), len(table)))
    rows, largest = sum(map(len, main.values())), max(map(len, main.values()), default=0)
    known = set[str]().union(*(_task_ids(one, rules) for one in main.values() if len(main) < len(tables)))

    def is_kept(source: Source, table: Table) -> bool:
        own = _headings(table, rules, "task", "shard")
        has_usual_ids = any(2 * headings[plain(heading)] > rows for heading in own)
        if source not in scored:  # a rollout that crashed may have a record like the others, with no score
            is_new = known.isdisjoint(_task_ids(table, rules)) and (len(table) > 1 or largest == 1)
            return has_usual_ids and (is_new or PurePath(source.name).name in names)
        if source not in main:
            return has_usual_ids and not _task_ids(table, rules) <= known
        if len(table) == 1:
            return not has_harness and (has_usual_ids or (largest == 1 and bool(own or not headings)))
        return bool(own) or not (has_harness or (headings and _headings(table, rules, "group")))

    kept = {
        source: table for source, table in tables.items() if not source.in_folder or is_kept(source, table)
    }
    if others := dict.fromkeys(PurePath(one.name).name for one in tables if one not in kept):
        notes.append(f"left out the files that are summaries or have no scores: {listed(others)}")
    return kept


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
    ids = next((f"a {role}" for role in ("shard", "task") if _headings(table, rules, role)), "no shard")
    return f"{rows}{f' of {shown(name)}' if name else ''} with {ids} column"


def _without_copies(tables: dict[str, Table], rules: Rules, notes: list[str]) -> dict[str, Table]:
    """Without each file whose rows are all in another, in whatever format or order."""
    if not rules.repeats and all(
        _headings(one, rules, "rollout") and _headings(one, rules, "task", "shard") for one in tables.values()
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

    ids = set(map(plain, _headings(pair[0], rules, "task", "shard"))) & shared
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
    own_ids, other_ids = (_hashes(one, _headings(one, rules, "task", "shard", "run")) for one in pair)
    has_whole_tasks = sum(map(set(own_ids).__contains__, other_ids)) == len(table)
    is_alike = len(table) > 1 and (has_whole_tasks or (own == others[: len(own)] and len(set(own)) > 1))
    if is_alike and _headings(table, rules, "run"):
        return True
    if rules.repeats or (is_merged and own_ids):  # if one file just joins the others, the mean is the same
        return not rules.repeats
    if is_alike and len(table) < _MIN_COPY_ROWS:
        raise Invalid(
            f"the rows of {name} are also in {original}. Remove it if it is a copy. Pass --repeats rollouts "
            "if it is another run, or --repeats apart if it has other tasks"
        )
    return is_alike
