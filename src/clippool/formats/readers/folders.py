"""Several tables as one. A run's folder may also hold its config, its summaries, and copies of its files."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain
from pathlib import PurePath
from typing import Any

from clippool.formats.headings import likely_role, words_in
from clippool.formats.metrics import NoScores, find_metrics
from clippool.formats.readers.sources import Source, naming
from clippool.formats.rules import Rules
from clippool.formats.table import FILE, Table, join, listed, plain, shown
from clippool.model.errors import Invalid

_SUMMARY = re.compile(r"summar(y|ies)|aggregated?|metrics|stat(istic)?s|totals?|leaderboard|overview|overall")
# Two runs of one task would not agree in a column with such a word.
_OF_ONE_RUN = re.compile(r"run|uuid|time(stamp)?|duration|latency|elapsed|seconds|started|finished|created")
_MIN_COPY_ROWS = 20  # smaller files may be alike by chance


def _task_ids(table: Table, rules: Rules) -> set[str]:
    headings = (one for one in table.columns if likely_role(one, rules) in ("task", "shard"))
    return {text for one in headings for text in table.labels((one,)).texts if text}


def with_rollouts(
    tables: dict[Source, Table], rules: Rules, notes: list[str], has_harness: bool
) -> dict[Source, Table]:
    """Without the files that were found in a folder and hold no rollouts of their own."""
    scored, errors = {}, []
    for source, table in tables.items():
        try:
            with naming([source]):
                if len(tables) > 1 or has_harness:
                    find_metrics(table, rules)
            scored[source] = table
        except NoScores as error:
            errors.append((len(table), error))
            if not source.in_folder:
                raise
    if not (scored or has_harness):
        raise max(errors, key=lambda one: one[0])[1]
    if not any(source.in_folder for source in tables):
        return tables
    ids = {source: _task_ids(table, rules) for source, table in tables.items()}
    summaries = {one for one in tables if any(map(_SUMMARY.fullmatch, words_in(PurePath(one.name).stem)))}
    main = [one for one in scored if one not in summaries] or ([] if has_harness else list(scored))
    known, names = (
        set(chain.from_iterable(map(ids.__getitem__, main))),
        {PurePath(one.name).name for one in main},
    )
    headings = {heading for one in main for heading in tables[one].columns}

    def is_kept(source: Source) -> bool:
        if source not in scored:  # a rollout that crashed may have a record like the others, with no score
            is_alike = 2 * len(headings & tables[source].columns.keys()) >= len(tables[source].columns)
            return (
                bool(ids[source])
                and is_alike
                and (PurePath(source.name).name in names or known.isdisjoint(ids[source]))
            )
        if source in summaries and source not in main:
            return not has_harness and not ids[source] <= known
        return bool(ids[source]) or not (has_harness or (known and len(tables[source]) == 1))

    kept = {source: table for source, table in tables.items() if not source.in_folder or is_kept(source)}
    if others := dict.fromkeys(PurePath(one.name).name for one in tables if one not in kept):
        notes.append(f"left out the files that are summaries or have no scores: {listed(others)}")
    return kept


def joined(tables: dict[str, Table], rules: Rules, notes: list[str]) -> Table:
    if len(tables) > 1:
        layouts = {
            layout: name for name, table in reversed(tables.items()) if (layout := _layout(table, rules))
        }
        if len(layouts) > 1:
            *_, (other, second), (one, first) = layouts.items()
            raise Invalid(f"{first} has {one}, but {second} has {other}")
        if rules.repeats != "apart" and FILE not in rules.named.values() and not rules.stored.files:
            tables = _without_copies(tables, rules, notes)
    return join(tables)


def _layout(table: Table, rules: Rules) -> str | None:
    """What files must share if their rows are to mean the same."""
    try:
        name, columns = next(iter(find_metrics(table, rules).items()))
    except NoScores:
        return None
    has_lists = "score" in columns and list in set(map(type, table.merged(columns["score"])))
    rows = "lists of scores" if has_lists else "scores" if "score" in columns else "reports"
    roles = {likely_role(heading, rules) for heading in table.columns}
    ids = next((f"a {role} column" for role in ("shard", "task") if role in roles), "no shard column")
    return f"{rows}{f' of {shown(name)}' if name else ''} with {ids}"


def _without_copies(tables: dict[str, Table], rules: Rules, notes: list[str]) -> dict[str, Table]:
    """Without each file whose rows are all in another, in whatever format or order."""
    rows = {name: Counter(_row_hashes(table)) for name, table in tables.items()}
    largest, *smaller = sorted(tables, key=lambda name: -len(tables[name]))
    is_merged = rows[largest] == Counter(chain.from_iterable(rows[name].elements() for name in smaller))
    firsts = {next(iter(own), None) for own in rows.values()}
    kept, having = dict(tables), defaultdict[int | None, list[str]](list)
    for name in (largest, *smaller):
        original = next(
            (
                one
                for one in having[next(iter(rows[name]), None)]
                if all(rows[one][row] >= count for row, count in rows[name].items())
            ),
            None,
        )
        if not original:
            for row in firsts.intersection(rows[name]):
                having[row].append(name)
        elif _is_copy(name, original, tables[name], rules, is_merged):
            del kept[name]
    if copies := [PurePath(name).parts[-2:] for name in tables if name not in kept]:
        notes.append(f"left out the files that copy another's rows: {listed(map('/'.join, copies))}")
    return kept


def _row_hashes(table: Table) -> Iterator[int]:
    def hashes(heading: str, cells: list[Any]) -> Iterator[int]:
        texts = cells if set(map(type, cells)) == {str} else list(map(str, cells))
        known = {text: hash(f"{heading}={text.lower().removesuffix('.0')}") for text in set(texts)}
        return map((known | {"": 0, "None": 0}).__getitem__, texts)

    columns = (hashes(plain(name), cells) for name, cells in table.columns.items() if plain(name))
    return map(sum, zip(*columns, strict=True))


def _is_copy(name: str, original: str, table: Table, rules: Rules, is_merged: bool) -> bool:
    """Whether a file with the same rows as another is its copy, and not a run that scored the same."""
    roles = {likely_role(heading, rules) for heading in table.columns}
    if roles.isdisjoint({"task", "shard"}) and len(table) == 1:
        return False  # only its path says which task it is of
    words = {word for heading in table.headings for word in words_in(heading)} - (
        {"run"} if len(table) == 1 else set()
    )
    if any(map(_OF_ONE_RUN.fullmatch, words)):
        return True
    if rules.repeats or is_merged:  # if one file has just the rows of all the others, the mean is the same
        return not rules.repeats
    if len(table) <= 1 or ("rollout" in roles and not roles.isdisjoint({"task", "shard"})):
        return False  # its rows are judged one by one
    if len(table) < _MIN_COPY_ROWS:
        raise Invalid(
            f"the rows of {name} are also in {original}. Remove it if it is a copy. "
            "Pass --repeats rollouts if it is another run, or --repeats apart if it has other tasks"
        )
    return True
