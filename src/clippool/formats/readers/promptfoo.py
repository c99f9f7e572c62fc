"""promptfoo's results, as its JSON or JSON Lines output has them. A test is a task."""

import hashlib
import json
from collections import Counter
from dataclasses import replace
from typing import Any

from clippool.formats.plan import Plan
from clippool.formats.readers.json_text import Documents
from clippool.formats.readers.records import harness_table
from clippool.formats.rules import Rules
from clippool.formats.table import Table

FORMAT = "promptfoo results"
_ERROR = 2  # a `failureReason`: the provider or a grader failed, and not an assertion
_MAX_LABEL_CHARS = 60
_NAMING = {
    "description",
    "vars",
    "assert",
    "metadata",
}  # of a test: what its name covers, and what changes nothing

Record = dict[str, Any]


def _results_in(document: Record) -> list[Any]:
    rows = document.get("results")
    rows = rows.get("results") if type(rows) is dict else rows
    return rows if type(rows) is list else [document]


def recognizes(document: Record) -> bool:
    first = next(iter(_results_in(document)), None)
    return (
        type(first) is dict
        and "provider" in first
        and not first.keys().isdisjoint({"testIdx", "gradingResult"})
    )


def read(files: dict[str, Documents], rules: Rules) -> Table:
    rows = {
        name: [
            _row(one, run, at, rules) for run in documents.items() for at, one in enumerate(_results_in(run))
        ]
        for name, documents in files.items()
    }
    every = [one for own in rows.values() for one in own]
    # One run may be saved both ways, and JSON Lines has each result's id but not the run's.
    runs = {one["id"]: one["evalId"] for one in every if one["evalId"]}
    for one in every:
        one["evalId"] = one["evalId"] or runs.get(one["id"])
    _tell_apart(every)
    names = [name for name in ("score", "success") if any(name in one for one in every)]
    columns = {"task": ("test",), "rollout": ("id",), "run": ("evalId",)}
    plan = Plan(format=FORMAT, columns={**columns}, metrics={name: {"score": (name,)} for name in names})
    table = harness_table(rows, plan, rules, "test {testIdx}")
    table.notes_on_rows = None if rules.errors_missing else _notes_on_errors
    return replace(table, is_whole=all(one["evalId"] for one in every))


def _notes_on_errors(table: Table) -> list[str]:
    if not (errors := table.cells("failureReason").count(_ERROR)):
        return []
    return [
        f"{errors:,} of the results are errors. They score 0, as in promptfoo's own pass rate; "
        "--errors-missing leaves them unscored"
    ]


def _row(result: Record, run: Record, at: int, rules: Rules) -> Record:
    provider = result.get("provider")
    row = (
        {"testIdx": at, "id": _place_of(result, at)}
        | result
        | {"test": _test_of(result, at), "evalId": run.get("evalId")}
    )
    row["provider"] = provider.get("label") or provider.get("id") if type(provider) is dict else provider
    if rules.errors_missing and result.get("failureReason") == _ERROR:
        row |= {"score": None, "success": None, "namedScores": None}
    return row


def _place_of(result: Record, at: int) -> str:
    """An id for a result that has none, which is the same in both forms of output."""
    return f"{result.get('testIdx', at)}/{result.get('promptIdx', at)}"


def _test_of(result: Record, at: int) -> str:
    """A name from the test's content, since `--repeat` gives each of its runs a `testIdx` of its own."""
    case = result.get("testCase") or {}
    given = case.get("vars") or result.get("vars") or {}
    given = {key: value for key, value in given.items() if key != "sessionId" and not key.startswith("_")}
    content = [case.get("description"), given, case.get("assert")]
    if not any(content):
        return str(result.get("testIdx", at))
    label = " ".join(str(case.get("description") or " ".join(map(str, given.values()))).split())
    return f"{label[:_MAX_LABEL_CHARS]} {_digest(content)}"


def _tell_apart(rows: list[Record]) -> None:
    """Tests of one run that share a name may differ in the rest, such as `providerOutput` or `options`.

    Only then is the rest in their names, so that two runs of the same tests pair although it changes.
    """
    cases = (row.get("testCase") or {} for row in rows)
    rests = [_digest({key: one for key, one in case.items() if one and key not in _NAMING}) for case in cases]
    kinds = {(row["evalId"], row["test"], rest) for row, rest in zip(rows, rests, strict=True)}
    shared = {test for (_, test), count in Counter(kind[:2] for kind in kinds).items() if count > 1}
    for row, rest in zip(rows, rests, strict=True):
        if row["test"] in shared:
            row["test"] += f" {rest}"


def _digest(content: Any) -> str:
    return hashlib.sha256(json.dumps(content, sort_keys=True).encode()).hexdigest()[:12]
