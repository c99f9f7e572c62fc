"""Choosing a table's rows: by `--where`, and by job."""

import unicodedata
from dataclasses import replace
from itertools import pairwise

import numpy as np

from clippool.formats.cells.headings import STANDARD
from clippool.formats.plan import Headings
from clippool.formats.rules import Rules
from clippool.formats.table import PLAIN, Labels, Table, labels_of, listed, plain, shown, take
from clippool.model.errors import Invalid


def look_of(name: str) -> str:
    """The same for names that differ only in case, a last full stop or their letters' width."""
    return unicodedata.normalize("NFKC", name).casefold().rstrip(".")


def names_in(table: Table, headings: Headings) -> Labels:
    """A column as users write its values: `true` for JSON's, and an object, such as a model, by its name."""
    cells = table.merged(headings)
    if {dict, bool}.isdisjoint(map(type, cells)):
        return table.labels(headings)
    cells = [str(cell).lower() if type(cell) is bool else cell for cell in cells]
    return labels_of(
        [
            one.get("label") or one.get("name") or one.get("id") or one if type(one) is dict else one
            for one in cells
        ]
    )


def select(table: Table, rules: Rules) -> Table:
    """The rows in which each column has the value asked for. A job's own conditions skip files without it."""
    asked = {plain(name) for name, _ in rules.where}
    for name, value in [*rules.where, *(one for one in rules.stored.where if plain(one[0]) not in asked)]:
        if not (headings := table.find(name)):
            if plain(name) not in asked:
                continue
            raise Invalid(f"no column is named {shown(name)}; found {listed(table.headings)}")
        labels, cells = names_in(table, headings), table.merged(headings)
        wanted = labels.where(value.__eq__)
        for file, (start, end) in zip(table.files, pairwise([*table.starts, len(table)]), strict=True):
            _check_not_merged(table, name, labels.at(np.arange(start, end)), value, start)
            if start < end and all(cell is None for cell in cells[start:end]):
                wanted[start:end] |= plain(name) not in asked
                table.notes.append(f"{file} has no {shown(name)}")
        if len(others := np.flatnonzero(~wanted)):
            found = listed(dict.fromkeys(labels.at(others)))
            note = f"left out {len(others):,} rows whose {shown(name)} is {found}"
            if not wanted.any():
                raise Invalid(f"no row has {name}={value}; {note}")
            table.notes.append(note)
            table = take(table, np.flatnonzero(wanted).tolist())
    return table


def _check_not_merged(table: Table, heading: str, texts: list[str], value: str, start: int) -> None:
    """A spreadsheet saves a merged cell's value in its first row, and leaves the others blank."""
    pairs = list(pairwise(texts))
    if value and (value, "") in pairs and texts[0] and not any(one and one == below for one, below in pairs):
        raise Invalid(
            f"{table.place(start + pairs.index((value, '')) + 1)} has no {shown(heading)}, as under a merged "
            f"cell, so it may be {shown(value)} too. Fill in the blank cells"
        )


def split_by(table: Table, column: str) -> dict[str, Table]:
    if not (headings := table.find(column)):
        raise Invalid(f"no column is named {shown(column)}; found {listed(table.headings)}")
    labels = names_in(table, headings)
    if len(blank := np.flatnonzero(~labels.where(bool))):
        raise Invalid(f"{table.place(blank[0])} has no {shown(column)}")
    rows: dict[str, list[int]] = {}
    for row, value in enumerate(labels.at(np.arange(len(table)))):
        rows.setdefault(value, []).append(row)
    firsts: dict[str, str] = {}
    for value, own in rows.items():
        if (first := firsts.setdefault(look_of(value), value)) != value:
            alike = f"{shown(column)} has {first!a} and {value!a}, which look alike"
            if len(own) != len(rows[first]):  # so one may have rows that the other lacks
                raise Invalid(
                    f"{alike}, in {len(rows[first]):,} and {len(own):,} rows, as at {table.place(own[0])}. "
                    "Spell them the same if they are one, and more unlike if they are two"
                )
            table.notes.append(f"{alike}, and count as two")
    return {value: replace(take(table, own), notes=[*table.notes]) for value, own in rows.items()}


def split_by_job(table: Table, rules: Rules) -> dict[str, Table]:
    """Each job's rows, or only those of `rules.job`. The job is "" if nothing names one."""
    headings = tuple(one for one in table.columns if STANDARD.get(plain(one)) == "job")
    is_free = table.declared == PLAIN and set(map(plain, headings)).isdisjoint(
        map(plain, rules.named.values())
    )
    is_free = is_free and headings not in rules.stored.columns.values()
    jobs, only = table.labels(headings if is_free and len(table) else ()), rules.job
    if len(jobs.texts) == 1:
        if only and jobs.texts[0] not in ("", only):
            table.notes.append(f"read the rows of job {shown(jobs.texts[0])} as those of {shown(only)}")
        return {only or jobs.texts[0]: table}
    if only:
        if only not in jobs.texts:
            raise Invalid(f"no row is of job {shown(only)}; found {listed(jobs.texts)}")
        rows = np.flatnonzero(jobs.where(lambda name: name in ("", only))).tolist()
        table.notes.append(f"left out {len(table) - len(rows):,} of the rows, which are of other jobs")
        return {only: take(table, rows)}
    if len(blank := np.flatnonzero(~jobs.where(bool))):
        cause = f"{table.place(blank[0])}: job has no value"
        if not rules.skip_invalid:
            raise Invalid(f"{cause}. Correct the file, or pass --skip-invalid to leave such rows out")
        table.notes.append(f"left out {len(blank):,} of the rows, such as {cause}")
    parts = np.split(np.argsort(jobs.code, kind="stable"), np.cumsum(np.bincount(jobs.code))[:-1])
    return {job: take(table, own.tolist()) for job, own in zip(jobs.texts, parts, strict=True) if job}
