"""The one type of row that every format becomes, and the first half of running a plan: cells to such rows."""

import math
from dataclasses import dataclass
from itertools import chain, zip_longest

import numpy as np

from clippool.formats.cells.checker import Checker
from clippool.formats.cells.headings import SPREADS
from clippool.formats.cells.numbering import grouping, look_up, scope_of, scoped_names, sorted_code
from clippool.formats.plan import DRAW_ROLES, Plan
from clippool.formats.planning.metrics import Columns
from clippool.formats.rules import Rules
from clippool.formats.table import (
    Floats,
    Ints,
    Labels,
    Mask,
    Table,
    combined,
    composed,
    first_rows,
    listed,
    shown,
    take,
)
from clippool.model import limits
from clippool.model.errors import Invalid
from clippool.model.report import why_invalid
from clippool.model.rows import are_valid
from clippool.model.scores import NO_SCORE

Range = tuple[float, float] | None


@dataclass(frozen=True)
class Rollouts:
    """Typed rows, held as columns. Repeats are still among them.

    A row is one draw of one rollout, with an `n` of 1 for each metric that it has a score for. In a file of
    reports, a row stands for all of a shard's rollouts.
    """

    table: Table  # with the same rows
    plan: Plan
    shard: Ints  # -1 where a row's id is invalid
    names: list[str] | None  # by shard, if they were numbered here by name
    scope: Labels
    group: Labels
    task: Labels
    run: Labels
    rollout: Labels
    worker: Labels
    uri: Labels  # where the rollout's transcript is
    lost: Labels  # why a draw gave no score
    attempt: Ints
    record: Ints | None  # for scores that came in lists, which list
    values: Floats  # (estimate, precision, n), by row and metric
    unscored: Ints
    valid: Mask
    seconds: Floats  # how long a draw ran, or NaN

    @property
    def scores(self) -> Floats:
        """By row and metric, with NaN for no score."""
        return np.where(self.values[:, :, 2] > 0, self.values[:, :, 0], math.nan)


def rollouts_of(table: Table, plan: Plan, rules: Rules) -> Rollouts:
    """Raises `Invalid` for any bad row, unless `rules.skip_invalid`."""
    table, record = _spread_lists(table, plan)
    check, scope = Checker(table, plan), scope_of(table, plan)
    shard, names = _shards(check, plan, scope, record, rules)
    worker = table.labels(plan.of("worker"))
    check.refuse(
        worker.where(lambda name: len(name) > limits.MAX_WORKER_CHARS or not name.isprintable()),
        lambda _: f"worker must be up to {limits.MAX_WORKER_CHARS} printable characters",
    )
    attempt, unscored = np.zeros((2, len(table)), np.int64)
    if plan.of("attempt"):
        attempt = check.whole("attempt", plan.of("attempt"), limits.MAX_ATTEMPT, default=0).clip(0)
    if plan.of("unscored") and not plan.has_scores:
        unscored = check.whole("unscored", plan.of("unscored"), limits.MAX_UNSCORED, default=0)
    seconds = _seconds(check, plan, is_by_draw=plan.has_scores and record is None)
    values = np.empty((len(table), len(plan.metrics), 3))
    for at, (name, ends) in enumerate(zip(plan.metrics, rules.ranges(list(plan.metrics)), strict=True)):
        values[:, at] = _values(
            check, f"{name} " if at else "", plan.metrics[name], ends, len(plan.metrics) == 1
        )
    if not plan.has_scores:
        check.refuse(values[:, :, 2].max(axis=1) == 0, lambda _: "no metric has an estimate")
    values[~check.valid] = NO_SCORE
    if complaint := check.complaint():
        if not rules.skip_invalid:
            raise Invalid(f"{complaint}. Correct the file, or pass --skip-invalid to leave such rows out")
        table.notes.append(f"left out {complaint}")
    if not values[:, :, 2].any():
        raise Invalid(f"no row has a valid estimate or score{f': {complaint}' if complaint else ''}")
    task, run, uri, lost = (table.labels(plan.of(role)) for role in ("task", "run", "uri", "lost"))
    rollout = composed([table.labels((one,)) for one in plan.of("rollout")] or [table.labels(())])
    labels = scope, grouping(table, plan, "group"), task, run, rollout, worker, uri, lost
    return Rollouts(
        table, plan, shard, names, *labels, attempt, record, values, unscored, check.valid, seconds
    )


def _seconds(check: Checker, plan: Plan, *, is_by_draw: bool) -> Floats:
    if not is_by_draw and any(map(plan.of, DRAW_ROLES)):
        raise Invalid("columns for seconds and lost need a file with one row, and one score, for each draw")
    if not plan.of("seconds"):
        return np.full(len(check.table), math.nan)
    seconds = check.numbers("seconds", plan.of("seconds")).values
    is_bad = (seconds < 0) | (seconds > limits.MAX_DEADLINE_S)
    check.refuse(is_bad, lambda row: f"seconds must say how long the draw ran, not {seconds[row]}")
    return np.where(is_bad, math.nan, seconds)


def _spread_lists(table: Table, plan: Plan) -> tuple[Table, Ints | None]:
    """One row for each score, where records have lists of them, and the record of each row."""
    headings = [columns["score"] for columns in plan.metrics.values() if "score" in columns]
    scores = list(map(table.merged, headings))
    if table.is_log or not any(list in set(map(type, cells)) for cells in scores):
        return table, None
    lists = [[cell if type(cell) is list else [cell] for cell in cells] for cells in scores]
    rollouts = [list(zip_longest(*own)) or [(None,) * len(lists)] for own in zip(*lists, strict=True)]
    record = np.repeat(np.arange(len(table)), list(map(len, rollouts)))
    table = take(table, record.tolist())
    for own, cells in zip(headings, zip(*chain.from_iterable(rollouts), strict=True), strict=True):
        table.columns |= {heading: list(cells) for heading in own}
    return table, record


def _shards(
    check: Checker, plan: Plan, scope: Labels, record: Ints | None, rules: Rules
) -> tuple[Ints, list[str] | None]:
    """Named shards get the job's numbers. With no job they are sorted, so the order of rows is no matter."""
    table, most = check.table, rules.shards or limits.MAX_SHARDS
    if plan.numbered:
        return check.whole("shard", plan.naming, most - 1), None
    shard, names = np.arange(len(table)) if record is None else record, None
    if plan.naming:
        ids = table.labels(plan.naming)
        check.refuse(~ids.where(bool), lambda _: f"{plan.naming[0]} has no value")
        rows, shard = np.flatnonzero(check.valid), np.full(len(table), -1)
        shard[rows] = combined(sorted_code(ids)[rows], sorted_code(scope)[rows])
        firsts = rows[first_rows(shard[rows])]
        if rules.numbers:
            shard[rows] = _in_job(table, ids.at(firsts), scope.at(firsts), firsts, rules)[shard[rows]]
            return shard, None
        names = scoped_names(ids.at(firsts), scope.at(firsts))
    if shard.max() >= most:
        raise Invalid(f"it has {shard.max() + 1:,} shards, and the most allowed is {most:,}")
    return shard, names


def _in_job(table: Table, names: list[str], scopes: list[str], rows: Ints, rules: Rules) -> Ints:
    found = look_up(names, scopes, rules)
    if (found < 0).any():
        raise Invalid(
            f"the job has no shard named {shown(names[found.argmin()])}; it has {listed(rules.numbers)}"
        )
    if len(same := np.flatnonzero((first := first_rows(found)[found]) != np.arange(len(found)))):
        raise Invalid(
            f"{table.place(rows[first[same[0]]])} and {table.place(rows[same[0]])} are of two shards, which "
            f"would both be the job's {shown(names[same[0]])}; `pool --print-spec` gives a spec that fits"
        )
    return found


def _values(check: Checker, whose: str, columns: Columns, ends: Range, is_alone: bool) -> Floats:
    """One metric's (estimate, precision, n) in each row. A report may lack some metrics, but not all."""
    if "score" in columns:
        estimate = check.numbers(f"{whose}score", columns["score"]).values
        precision, n, blank = np.full(len(estimate), math.inf), np.ones(len(estimate)), np.isnan(estimate)
    else:
        estimate, n = (check.numbers(whose + one, columns[one], is_alone).values for one in ("estimate", "n"))
        precision, blank = _precision(check, whose, columns), (np.isnan(estimate) | (n == 0)) & (not is_alone)

    def cause(row: int) -> str:
        why = str(why_invalid(estimate[row], precision[row], n[row], ends))
        return whose + (why.replace("estimate", "score") if "score" in columns else why)

    check.refuse(~blank & ~are_valid(estimate, precision, n, *(ends or (-math.inf, math.inf))), cause)
    return np.where(blank[:, None], NO_SCORE, np.column_stack([estimate, precision, n]))


def _precision(check: Checker, whose: str, columns: Columns) -> Floats:
    """From each row's first value among precision, stderr and variance. With none, there is no spread."""

    def read(kind: str) -> Floats:
        given = check.numbers(whose + kind, columns[kind]).values
        if kind == "precision":
            return given
        check.refuse(
            np.isnan(precision) & ((given < 0) | (given == math.inf)),
            lambda row: f"{kind} must be finite and not negative, not {given[row]}",
        )
        with np.errstate(divide="ignore", over="ignore"):
            return 1 / np.abs(given * given if kind == "stderr" else given)

    precision = np.full(len(check.table), math.nan)
    for kind in filter(columns.get, SPREADS):
        precision = np.where(np.isnan(precision), read(kind), precision)
    return np.where(np.isnan(precision), math.inf, precision)
