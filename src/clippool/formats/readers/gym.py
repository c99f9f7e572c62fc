"""NeMo Gym's rollouts, with the files of failures and of planned inputs that a run keeps beside them."""

from dataclasses import replace
from typing import Any

from clippool.formats.cells.headings import likely_role
from clippool.formats.cells.numbers import BLANKS
from clippool.formats.plan import Plan
from clippool.formats.readers.json_text import Documents
from clippool.formats.readers.records import harness_table
from clippool.formats.rules import Rules
from clippool.formats.table import Table, dig

FORMAT = "NeMo Gym rollouts"
_TASK, _ROLLOUT, _ATTEMPT = "_ng_task_index", "_ng_rollout_index", "_ng_attempt_index"
_VOIDING = "_ng_failure_class", "mask_sample"


def recognizes(record: dict[str, Any]) -> bool:
    return _TASK in record and _ROLLOUT in record


def _is_void(failure: object, is_masked: object) -> bool:
    has_failed = bool(failure) and str(failure).strip().lower() not in {*BLANKS, "nan", "<na>"}
    return has_failed or str(is_masked).strip().lower() in ("true", "1", "1.0")


def without_void_scores(table: Table, rules: Rules) -> Table:
    """For rows that have lost Gym's indices, or were saved as a table."""
    if table.columns.keys().isdisjoint(_VOIDING):
        return table
    are_void = list(map(_is_void, *map(table.cells, _VOIDING)))
    scores = {
        heading: [None if is_void else cell for cell, is_void in zip(cells, are_void, strict=True)]
        for heading, cells in table.columns.items()
        if likely_role(heading, rules) in ("score", "outcome")
    }
    notes = [f"{sum(are_void):,} of the rows are masked or failed, so they are unscored"] * any(are_void)
    return replace(table, columns=table.columns | scores, notes=table.notes + notes)


def read(files: dict[str, Documents], rules: Rules) -> Table:
    """Gym's own figures leave out a failed or masked rollout, whatever its reward says, so it is unscored."""

    def row(record: dict[str, Any]) -> dict[str, Any]:
        ids = {key: record.get(key) for key in (_TASK, _ROLLOUT, _ATTEMPT, "agent_ref")}
        return ids | {"reward": None} | ({} if _is_void(*map(record.get, _VOIDING)) else record)

    def key(record: dict[str, Any]) -> str:
        return f"{record.get(_TASK)} {record.get(_ROLLOUT)}"

    def has_ended(record: dict[str, Any]) -> bool:
        return not record.keys().isdisjoint({"reward", "response", "_ng_failure_class"})

    ended = {key(one) for documents in files.values() for one in filter(has_ended, documents.items())}
    rows = {
        name: [row(one) for one in documents.items() if has_ended(one) or key(one) not in ended]
        for name, documents in files.items()
    }
    agents = {dig(one, "agent_ref.name") for own in rows.values() for one in own} - {None}
    group = ("agent_ref.name",) if len(agents) > 1 else ()  # an agent stands for an environment
    columns = {"task": (_TASK,), "rollout": (_ROLLOUT,), "attempt": (_ATTEMPT,), "group": group}
    plan = Plan(format=FORMAT, columns={**columns}, metrics={"reward": {"score": ("reward",)}})
    return harness_table(rows, plan, rules, "task {_ng_task_index}, rollout {_ng_rollout_index}")
