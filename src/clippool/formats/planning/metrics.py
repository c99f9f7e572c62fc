"""The part of inferring a plan that finds each metric's columns."""

from typing import Any

from clippool.formats.cells.headings import OUTCOMES, SPREADS, STANDARD, VALUES
from clippool.formats.cells.numbers import BLANKS
from clippool.formats.plan import Headings
from clippool.formats.rules import Rules
from clippool.formats.table import Table, labels_of, listed, plain, shown
from clippool.model import limits
from clippool.model.errors import Invalid

_VERDICTS = {*BLANKS, "nan", "0", "1", "true", "false"}

Columns = dict[str, Headings]  # of one metric: by "score", or by "estimate", "n" and a spread


class NoScores(Invalid):
    """A table lacks the scores that were asked for. In a folder, it may be a summary or a config."""


def find_metrics(table: Table, rules: Rules) -> dict[str, Columns]:
    """The metrics that were asked for, else those that the table offers, with the headline first."""
    unnamed, offered = _offered(table)
    stored = {name: own for name, own in rules.stored.metrics.items() if _is_in(table, own)}
    if not rules.metrics:
        return stored or table.declared.metrics or _by_default(table, unnamed, offered)
    found = {}
    for name in rules.metrics:
        columns = stored.get(name) or table.declared.metrics.get(name) or _named(table, name, offered)
        is_headline = name == rules.metrics[0]
        if not columns and is_headline and rules.metrics_of_job:
            # Other parts may have the column that the plan names. With no plan, it needs no name.
            columns = rules.stored.metrics.get(name, unnamed)
            columns = columns if stored or columns is unnamed else {}
        if columns:
            found[name] = columns
        elif is_headline or not rules.metrics_of_job:
            raise NoScores(f"no column is named {shown(name)}; found {_choices(table)}")
    return found


def _is_in(table: Table, columns: Columns) -> bool:
    return all(
        any(one in table.headings or one in table.find(one) for one in own) for own in columns.values()
    )


def _offered(table: Table) -> tuple[Columns, dict[str, Columns]]:
    """The plain columns of values, and by metric those like `cost.estimate` or `scores.cost`."""
    found: dict[str, Columns] = {}
    for heading in table.headings:
        owner, _, last = heading.rpartition(".")
        kind = STANDARD.get(plain(last))
        if heading in table.columns and STANDARD.get(plain(heading)) in VALUES:
            owner, kind = "", STANDARD[plain(heading)]
        elif owner in table.columns and STANDARD.get(plain(owner)) == "score":
            owner, kind = last, "score"
        elif heading not in table.columns and not owner.startswith("metrics."):
            continue
        if kind in VALUES and not _has_fields(table, heading):
            columns = found.setdefault(owner.removeprefix("metrics."), {})
            columns[kind] = (*columns.get(kind, ()), heading)
    offered = {
        name: {kind: own for kind, own in columns.items() if (kind == "score") != ("estimate" in columns)}
        for name, columns in found.items()
        if "score" in columns or "estimate" in columns
    }
    return offered.pop("", {}), offered


def _has_fields(table: Table, heading: str) -> bool:
    return any(one.startswith(f"{heading}.") and one not in table.columns for one in table.headings)


def _named(table: Table, name: str, offered: dict[str, Columns]) -> Columns:
    """A name is a metric's, a column's, a whole path, or the end of just one path."""
    if columns := next((own for metric, own in offered.items() if plain(metric) == plain(name)), None):
        return columns
    if headings := table.find(name):
        return {"score": headings}
    ends = tuple(one for one in table.headings if one.endswith(f".{name}"))
    if len(ends) > 1:
        raise Invalid(
            f"{shown(name)} may be any of {listed(ends)}; give --metric the whole path{_hint(table)}"
        )
    return {"score": ends} if ends else {}


def _by_default(table: Table, unnamed: Columns, offered: dict[str, Columns]) -> dict[str, Columns]:
    check_agree(table, "score", tuple(one for one in table.columns if STANDARD.get(plain(one)) == "score"))
    if {"estimate", "n"} <= unnamed.keys():  # the API's reports repeat their headline at the top level
        reports = {name: own for name, own in offered.items() if {"estimate", "n"} <= own.keys()}
        for name, own in reports.items():
            if _estimates(table, own) == _estimates(table, unnamed):
                return {name: own} | reports
    if unnamed or offered:
        return {"": unnamed} if unnamed else offered
    outcomes = [found for word in OUTCOMES if (found := table.find(word)) and _is_pass_fail(table, found)]
    if only := table.find("reward") or (outcomes[0] if len(outcomes) == 1 else ()):
        return {plain(only[0]).replace("is", "is_", 1): {"score": only}}  # however its heading is spelt
    if not table.columns:
        raise NoScores("there are no reports or scores in it")
    raise NoScores(
        f"no column is named estimate or score; found {_choices(table)}. Reports need estimate, n and "
        "precision (or stderr or variance). To read another column as scores, pass --metric NAME"
        + _hint(table)
    )


def _hint(table: Table) -> str:
    return ". If its records are nested or keyed by id, pass --column records=PATH" * (len(table) == 1)


def _is_pass_fail(table: Table, headings: Headings) -> bool:
    """A column such as `passed` may also count tests."""
    if list in set(map(type, cells := table.merged(headings))):
        cells = [one for cell in cells for one in (cell if type(cell) is list else [cell])]
    return {text.lower().removesuffix(".0") for text in labels_of(cells).texts} <= _VERDICTS


def _estimates(table: Table, columns: Columns) -> list[Any]:
    pairs = zip(table.merged(columns["estimate"]), table.merged(columns["n"]), strict=True)
    return [None if n in (None, 0, "0") else (estimate, n) for estimate, n in pairs]


def _choices(table: Table) -> str:
    """The table's headings, with those that hold numbers first."""
    numeric = {int, float, bool}
    return listed(sorted(table.headings, key=lambda one: numeric.isdisjoint(map(type, table.cells(one)))))


def check_agree(table: Table, role: str, headings: Headings) -> None:
    """Raise if two columns that claim one role differ."""
    for other in headings[1:]:
        if (row := table.clash(headings[0], other)) is not None:
            option = {"task": "--shard-by", "shard": "--shard-by", "score": "--metric"}.get(role)
            choice = f", or choose with {option}" if option and plain(headings[0]) != plain(other) else ""
            raise Invalid(
                f"{table.place(row)}: two columns give the {role}, {shown(headings[0])} and {shown(other)}; "
                f"remove or rename one{choice}"
            )


def check_metrics(table: Table, metrics: dict[str, Columns]) -> None:
    if len(metrics) > limits.MAX_METRICS:
        raise Invalid(f"it has {len(metrics)} metrics; choose up to {limits.MAX_METRICS} with --metric")
    for at, (name, columns) in enumerate(metrics.items()):
        whose = f"{name} " if at else ""
        if ("score" in columns) != ("score" in next(iter(metrics.values()))):
            raise Invalid(f"of metric {shown(name)} and the first, one has scores and the other reports")
        if "estimate" in columns and "n" not in columns:
            raise Invalid(f"no column is named {whose}n, the number of rollouts behind each estimate")
        if "estimate" in columns and columns.keys().isdisjoint(SPREADS):
            raise Invalid(f"no column is named {whose}precision, stderr or variance")
        for kind, headings in columns.items():
            check_agree(table, kind, headings)
