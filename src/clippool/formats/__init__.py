"""Read a team's files as reports. A file's content decides its format, so standard input reads the same.

Each reader gives a `Table` of cells, and `reports.build` makes valid reports of any table.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from io import BytesIO
from typing import Any, BinaryIO

from clippool.formats import delimited, inspect_log, lm_eval, records, unlike
from clippool.formats.inspect_metrics import Log
from clippool.formats.reports import FileReports, build
from clippool.formats.rules import Rules
from clippool.formats.sources import Source, find
from clippool.formats.table import Table, join
from clippool.model.errors import Invalid

__all__ = ["FileReports", "Rules", "Source", "find", "read"]

_ZIP_MAGIC = b"PK\x03\x04"
_TABLE, _INSPECT, _LM_EVAL = "a table", "an Inspect AI log", "lm-eval samples"


def read(sources: Sequence[Source], rules: Rules) -> FileReports:
    """Read the files as one. Raises `Invalid`, naming the place and the cause."""
    kinds: dict[str, str] = {}
    contents: dict[str, Any] = {}
    for source in sources:
        with _naming(source.name), source.open() as file:
            kind, contents[source.name] = _load(file, source, rules)
        kinds.setdefault(kind, source.name)
    if len(kinds) > 1:
        raise Invalid(
            f"the files differ in kind: {'; '.join(f'{name} has {kind}' for kind, name in kinds.items())}"
        )
    with _naming(sources[0].name if len(sources) == 1 else f"{len(sources):,} files"):
        if _TABLE in kinds:
            chosen = {name: table for name, table in contents.items() if len(table)}
            if rules.where and not chosen:
                found = next((note for table in contents.values() for note in table.notes[-1:]), "")
                raise Invalid(f"no row has {' and '.join(map('='.join, rules.where))}; {found}")
            return build(join(chosen if rules.where else contents, rules.repeats == "apart"), rules)
        if rules.where or rules.repeats == "apart":
            raise Invalid("--where and --repeats apart apply only to tables, not to a harness's logs")
        return build((inspect_log if _INSPECT in kinds else lm_eval).read(contents, rules), rules)


@contextmanager
def _naming(name: str) -> Iterator[None]:
    try:
        yield
    except Invalid as error:
        raise Invalid(f"{name}: {error}") from None


def _load(file: BinaryIO, source: Source, rules: Rules) -> tuple[str, Table | Log | lm_eval.Task]:
    start = file.read(len(_ZIP_MAGIC))
    if start == _ZIP_MAGIC:
        return _INSPECT, inspect_log.unpack(file if file.seekable() else BytesIO(start + file.read()), rules)
    text = _decode(start + file.read())
    found = records.flatten(records.parse(text), rules) if records.is_json(text) else None
    if found and found.values:
        first = found.values[0]
        if inspect_log.is_log(first):
            if len(found.values) > 1:
                raise Invalid(f"{found.place(1)}: more follows the Inspect AI log; give each log as a file")
            return _INSPECT, first
        if lm_eval.is_sample(first):
            return _LM_EVAL, lm_eval.load(found, source.path)
        if lm_eval.is_totals(first):
            raise Invalid("it has only totals; run lm-eval with --log_samples, and read its samples file")
    if rules.filter_name is not None:
        raise Invalid("--filter and --reducer apply only to lm-eval samples and Inspect AI logs")
    return _TABLE, unlike.select(
        records.read(found, rules) if found else delimited.read(text, rules), rules.where
    )


def _decode(data: bytes) -> str:
    try:
        text = data.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise Invalid(f"line {line} is not UTF-8 text: save the file as UTF-8") from None
    if not text or text.isspace():
        raise Invalid("it is empty")
    return text
