"""Reading a team's files, such as CSV or a harness's logs, as one report for each shard.

1. `readers` turn files of any format into one `Table` of cells. The content decides the format.
2. `planning` infers a `Plan`, which says what each column means. It is the only step that guesses.
3. `running` applies the plan, and refuses rows that contradict it.

`running/fitting.py` stores a plan in a job's spec, and checks later files against that job.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

from clippool.formats import readers
from clippool.formats.cells.selection import select, split_by_job
from clippool.formats.plan import Plan
from clippool.formats.planning.infer import infer
from clippool.formats.readers.sources import Source, find, naming
from clippool.formats.rules import Rules
from clippool.formats.running import ambiguity
from clippool.formats.running.execute import execute
from clippool.formats.running.reports import FileReports
from clippool.formats.running.rollouts import Rollouts, rollouts_of
from clippool.formats.table import Table
from clippool.model.errors import Invalid

__all__ = [
    "FileReports",
    "Plan",
    "Rollouts",
    "Rules",
    "Source",
    "build",
    "find",
    "jobs_in",
    "read",
    "read_by_job",
    "read_split",
]

_MAX_SHOWN_JOBS = 10


def read(sources: Sequence[Source], rules: Rules) -> FileReports:
    """Read the files as one. Raises `Invalid`, naming the place and the cause."""
    tables = _tables(sources, rules)
    with naming(sources):
        if len(tables) > 1:
            raise Invalid(
                f"it has several jobs: {', '.join(list(tables)[:_MAX_SHOWN_JOBS])}. Choose one with --job"
            )
        [(job, table)] = tables.items()
        return build(table, replace(rules, job=job))


def read_split(sources: Sequence[Source], rules: Rules, column: str) -> dict[str, FileReports]:
    """The rows for each value of a column, such as each model's."""
    tables = readers.load_split(sources, rules, column)
    with naming(sources):
        return {value: build(table, rules) for value, table in tables.items()}


def jobs_in(sources: Sequence[Source], rules: Rules) -> list[str]:
    return list(_tables(sources, rules))


def read_by_job(sources: Sequence[Source], rules_of: dict[str, Rules]) -> Iterator[FileReports]:
    """The rows of each of these jobs, by its own rules."""
    loaded: dict[str, dict[str, Table]] = {}
    for job, rules in rules_of.items():
        if (key := repr((rules.metrics, rules.stored))) not in loaded:
            loaded[key] = _tables(sources, rules)
        with naming(sources):
            if job not in loaded[key]:
                raise Invalid(f"job {job} has no row that its plan selects")
            reports = build(loaded[key][job], replace(rules, job=job))
        yield reports


def build(table: Table, rules: Rules) -> FileReports:
    if table.notes_on_rows:
        table = replace(table, notes=table.notes + table.notes_on_rows(table))
    rollouts = rollouts_of(table, infer(table, rules), rules)
    ambiguity.check_plan(rollouts, rules)
    return execute(rollouts, rules)


def _tables(sources: Sequence[Source], rules: Rules) -> dict[str, Table]:
    table = readers.load(sources, rules)
    with naming(sources):
        return split_by_job(select(table, rules), rules)
