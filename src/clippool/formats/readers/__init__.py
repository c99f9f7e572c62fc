"""From files of any format to one `Table`. A file's content decides its format, so a pipe reads the same."""

import codecs
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import msgspec

from clippool.formats.cells.selection import select, split_by, split_by_job
from clippool.formats.readers import (
    delimited,
    folders,
    gym,
    harbor,
    indexes,
    inspect_archive,
    inspect_log,
    json_text,
    lm_eval,
    parquet,
    promptfoo,
    records,
    summaries,
    swe_bench,
    tau2,
    totals,
)
from clippool.formats.readers.settings import check_one_checkpoint
from clippool.formats.readers.sources import Source, Torn, naming, short_names
from clippool.formats.rules import Rules
from clippool.formats.table import PLAIN, Table
from clippool.model.errors import Invalid

_ZIP_MAGIC = b"PK\x03\x04"
_TOTALS = "lm-eval totals"
# Each has a `FORMAT`, `recognizes(first JSON object)` and `read(documents by file, rules)`.
_HARNESSES: dict[str, Any] = {one.FORMAT: one for one in (gym, harbor, tau2, promptfoo, swe_bench)}


def load(sources: Sequence[Source], rules: Rules) -> Table:
    return _table(sources, *_contents(sources, rules), rules)


def load_split(sources: Sequence[Source], rules: Rules, column: str) -> dict[str, Table]:
    """A table for each value of a column, in the order in which those first come."""
    kind, contents, notes = _contents(sources, rules)
    if kind in (inspect_log.FORMAT, lm_eval.FORMAT) and column == "model":
        logs: dict[str, dict[Source, Any]] = {}
        for source, log in contents.items():
            if not (model := log.model if kind == lm_eval.FORMAT else log["eval"].get("model")):
                raise Invalid(f"nothing names the model of {source.name}: give each model's files apart")
            logs.setdefault(str(model), {})[source] = log
        return {model: _table(list(own), kind, own, [*notes], rules) for model, own in logs.items()}
    table = _table(sources, kind, contents, notes, rules)
    with naming(sources):
        table = select(table, rules)
        return split_by(split_by_job(table, rules)[rules.job] if rules.job else table, column)


def _contents(sources: Sequence[Source], rules: Rules) -> tuple[str, dict[Source, Any], list[str]]:
    """The files' one kind, what each holds, and notes."""
    notes: list[str] = []
    found: dict[str, dict[Source, Any]] = {}
    errors = []
    for source in sources:
        own_notes: list[str] = []
        try:
            with naming([source]):
                kind, content = _load(source, rules, own_notes, is_alone=len(sources) == 1)
        except Invalid as error:
            if not (
                isinstance(error, Torn)
                or (source.in_folder and (rules.skip_invalid or isinstance(error, records.NoRecords)))
            ):
                raise
            errors.append(error)
            notes.append(f"left out {error}")
        else:
            found.setdefault(kind, {})[source] = content
            notes += [f"{source.name}: {note}" for note in own_notes]
    if not found:
        raise errors[0]
    if (bare := found.pop(_TOTALS, None)) and not (
        (found and lm_eval.FORMAT in found) or (all(one.in_folder for one in bare) and found)
    ):
        raise Invalid(
            f"{next(iter(bare)).name}: it has only totals; run lm-eval with --log_samples, and read those"
        )
    if tables := found.pop(PLAIN.format, None):
        found |= (
            {PLAIN.format: kept}
            if (kept := summaries.with_rollouts(tables, rules, notes, bool(found)))
            else {}
        )
    if len(found) > 1:
        kinds = (f"{next(iter(files)).name} has {kind}" for kind, files in found.items())
        raise Invalid(f"the files differ in kind: {'; '.join(kinds)}")
    [(kind, contents)] = found.items()
    return kind, contents, notes


def _table(
    sources: Sequence[Source], kind: str, contents: dict[Source, Any], notes: list[str], rules: Rules
) -> Table:
    with naming(sources):
        try:
            table = _read(kind, contents, rules, notes)
        except (KeyError, TypeError, AttributeError) as error:
            raise Invalid(f"it is not laid out as {kind} should be ({error!r})") from None
    return replace(table, notes=notes + table.notes, files=short_names(table.files, rules.stored.files))


def _read(kind: str, contents: dict[Source, Any], rules: Rules, notes: list[str]) -> Table:
    by_name = {source.name: content for source, content in contents.items()}
    if kind not in (inspect_log.FORMAT, lm_eval.FORMAT):
        if rules.filter_name is not None:
            raise Invalid("--filter and --reducer apply only to lm-eval samples and Inspect AI logs")
        if kind == PLAIN.format:
            return gym.without_void_scores(folders.joined(by_name, rules, notes), rules)
        table: Table = _HARNESSES[kind].read(by_name, rules)
        return table
    if rules.where or rules.columns:
        raise Invalid(f"{'--where' if rules.where else 'this --column'} does not apply to {kind}")
    if kind == lm_eval.FORMAT:
        rules = lm_eval.with_filter_of_metrics(rules)
    stored = rules.stored  # of a log, it has the keys of metadata that the user named
    keys = {
        role: stored.keys.get(role) if stored.format == kind else None for role in ("shard", "group")
    } | rules.named
    rules = replace(
        rules, filter_name=rules.filter_name or stored.filter, shard_by=keys["shard"], group_by=keys["group"]
    )
    if not (rules.one_model or stored.format):
        check_one_checkpoint(by_name)
    table = inspect_log.read(by_name, rules) if kind == inspect_log.FORMAT else lm_eval.read(by_name, rules)
    table.declared = msgspec.structs.replace(table.declared, filter=rules.filter_name, keys=rules.named)
    return table


def _load(source: Source, rules: Rules, notes: list[str], is_alone: bool) -> tuple[str, Any]:
    with source.open() as file:
        start = file.read(len(_ZIP_MAGIC))
        if start == _ZIP_MAGIC:
            return inspect_log.FORMAT, inspect_archive.unpack(source, rules, notes)
        if start == parquet.MAGIC:
            return PLAIN.format, totals.without_totals(parquet.read(file, source.path), rules)
        text = _decode(start + file.read())
    if not json_text.is_json(text):
        return PLAIN.format, totals.without_totals(delimited.read(text, rules), rules)
    documents = json_text.parse(text, rules.skip_invalid, notes)
    first = next(iter(documents.items()), None)
    for kind, harness in _HARNESSES.items() if type(first) is dict and not rules.records else ():
        if harness.recognizes(first):
            return kind, documents
    found = records.flatten(documents, rules, is_alone)
    first = found.values[0] if found.values else {}
    if inspect_log.is_log(first):
        if len(found.values) > 1:
            raise Invalid(f"{found.place(1)}: more follows the Inspect AI log; give each log as a file")
        return inspect_log.FORMAT, first | ({"status": "cut short"} if documents.is_cut else {})
    if documents.is_cut and first is documents.values[0]:
        raise Torn("its only record is cut short")
    if lm_eval.is_sample(first):
        return lm_eval.FORMAT, lm_eval.load(found, source)
    if indexes.is_totals(first):
        return _TOTALS, None
    return PLAIN.format, totals.without_totals(records.table_of(found, rules), rules)


def _decode(data: bytes) -> str:
    """A crash may leave half a character at the end of a file, or zeros."""
    try:
        text = codecs.getincrementaldecoder("utf-8-sig")().decode(data.rstrip(b"\0"))
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise Invalid(f"line {line} is not UTF-8 text: save the file as UTF-8") from None
    if not text or text.isspace():
        raise Torn("it is empty")
    return text
