"""Read a team's files as reports. A file's content decides its format, so standard input reads the same.

Each reader gives a `Table` of cells, and `reports.build` makes valid reports of any table.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, BinaryIO

from clippool.formats import delimited, inspect_archive, inspect_log, lm_eval, records, totals, unlike
from clippool.formats.inspect_metrics import Log
from clippool.formats.reports import FileReports, build
from clippool.formats.rules import Rules
from clippool.formats.sources import Source, find
from clippool.formats.table import Table, join, take
from clippool.model.errors import Invalid

__all__ = ["FileReports", "Rules", "Source", "find", "read", "read_by_job"]

_ZIP_MAGIC = b"PK\x03\x04"
_TABLE, _INSPECT, _LM_EVAL = "a table", "an Inspect AI log", "lm-eval samples"
_TOTALS = "lm-eval totals"


def read(sources: Sequence[Source], rules: Rules) -> FileReports:
    """Read the files as one. Raises `Invalid`, naming the place and the cause."""
    table = _table(sources, rules)
    with _naming(_name_of(sources)):
        return build(table, rules)


def read_by_job(sources: Sequence[Source], rules_of: dict[str, Rules]) -> Iterator[FileReports]:
    """The rows of each of these jobs by its own rules, from tables with a job column."""
    by_metrics: dict[Any, tuple[Table, dict[str, list[int]]]] = {}
    for job, rules in rules_of.items():
        if (key := (rules.metrics, rules.metrics_of_job, rules.job_where)) not in by_metrics:
            table, rows = _table(sources, rules), defaultdict(list)
            for row, cell in enumerate(table.columns["job"]):
                rows[str(cell).strip()].append(row)
            by_metrics[key] = table, rows
        whole, rows_of = by_metrics[key]
        with _naming(_name_of(sources)):
            reports = build(take(whole, rows_of[job]), rules)
        yield reports


def _name_of(sources: Sequence[Source]) -> str:
    return sources[0].name if len(sources) == 1 else f"{len(sources):,} files"


def _table(sources: Sequence[Source], rules: Rules) -> Table:
    rules = replace(rules, is_one_file=len(sources) == 1)
    kinds: dict[str, str] = {}
    contents: dict[str, Any] = {}
    for source in sources:
        with _naming(source.name), source.open() as file:
            kind, contents[source.name] = _load(file, source, rules)
        kinds.setdefault(kind, source.name)
        if kind == _TOTALS:
            del contents[source.name]  # the samples' reader finds them
    if (name := kinds.pop(_TOTALS, None)) and _LM_EVAL not in kinds:
        raise Invalid(
            f"{name}: it has only totals; run lm-eval with --log_samples, and read its samples file"
        )
    if len(kinds) > 1:
        raise Invalid(
            f"the files differ in kind: {'; '.join(f'{name} has {kind}' for kind, name in kinds.items())}"
        )
    with _naming(_name_of(sources)):
        if _TABLE in kinds:
            chosen = {name: table for name, table in contents.items() if len(table)}
            if (where := rules.where or rules.job_where) and not chosen:
                found = next((note for table in contents.values() for note in table.notes[-1:]), "")
                raise Invalid(f"no row has {' and '.join(map('='.join, where))}; {found}")
            return join(chosen if where else contents, rules.repeats == "apart")
        if rules.where:
            raise Invalid("--where applies only to tables, not to a harness's logs")
        if rules.repeats == "apart" and _LM_EVAL in kinds:
            raise Invalid("--repeats apart does not apply to lm-eval samples")
        if _LM_EVAL in kinds:
            rules = lm_eval.with_filter_of_metrics(rules)
        rules = replace(rules, filter_name=rules.filter_name or rules.job_filter)
        table = inspect_log.read(contents, rules) if _INSPECT in kinds else lm_eval.read(contents, rules)
        return replace(table, is_log=True, filter_name=rules.filter_name)


@contextmanager
def _naming(name: str) -> Iterator[None]:
    try:
        yield
    except Invalid as error:
        raise Invalid(f"{name}: {error}") from None


def _load(file: BinaryIO, source: Source, rules: Rules) -> tuple[str, Table | Log | lm_eval.Task]:
    start = file.read(len(_ZIP_MAGIC))
    if start == _ZIP_MAGIC:
        return _INSPECT, inspect_archive.unpack(source, rules)
    text = _decode(start + file.read())
    found = records.flatten(records.parse(text), rules) if records.is_json(text) else None
    if found and found.values:
        first = found.values[0]
        if inspect_log.is_log(first):
            if len(found.values) > 1:
                raise Invalid(f"{found.place(1)}: more follows the Inspect AI log; give each log as a file")
            return _INSPECT, first
        if lm_eval.is_sample(first):
            return _LM_EVAL, lm_eval.load(found, source)
        if lm_eval.is_totals(first):
            return _TOTALS, first
    if rules.filter_name is not None:
        raise Invalid("--filter and --reducer apply only to lm-eval samples and Inspect AI logs")
    table = totals.without_totals(records.read(found, rules) if found else delimited.read(text, rules))
    return _TABLE, unlike.select(table, rules)


def _decode(data: bytes) -> str:
    try:
        text = data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise Invalid(f"line {line} is not UTF-8 text: save the file as UTF-8") from None
    if not text or text.isspace():
        raise Invalid("it is empty")
    return text
