"""NeMo Gym's rollouts, with the files of failures and of planned inputs that a run keeps beside them."""

import os
import re
from dataclasses import replace
from itertools import chain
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
_AGENT = "agent_ref.name"
_AFTER_STEM = re.compile(r"(_materialized_inputs|_failures)?\.\w+$")  # in the names of one run's files

Record = dict[str, Any]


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
    runs = _runs(files)
    # A file of inputs that was renamed is of a run that has none under its own name.
    unplanned = [one for own in runs.values() if all(map(_has_ended, own)) for one in own]
    rows = {}
    for name, own in runs.items():
        ended = list(filter(_has_ended, own))
        planned = [one for one in own if not _has_ended(one)]
        rows[name] = list(map(_row, ended + _absent(planned, ended or unplanned)))
    agents = {dig(one, _AGENT) for own in rows.values() for one in own} - {None}
    group = (_AGENT,) if len(agents) > 1 else ()  # an agent stands for an environment
    columns = {"task": (_TASK,), "rollout": (_ROLLOUT,), "attempt": (_ATTEMPT,), "group": group}
    plan = Plan(format=FORMAT, columns={**columns}, metrics={"reward": {"score": ("reward",)}})
    return harness_table(rows, plan, rules, "task {_ng_task_index}, rollout {_ng_rollout_index}")


def _runs(files: dict[str, Documents]) -> dict[str, list[Record]]:
    """Each run counts its tasks from 0. Its records go under its shortest name, that of its rollouts."""
    names: dict[str, list[str]] = {}
    for name in files:
        names.setdefault(_AFTER_STEM.sub("", os.path.abspath(name)), []).append(name)
    return {
        min(own, key=len): list(chain.from_iterable(files[name].items() for name in own))
        for own in names.values()
    }


def _has_ended(record: Record) -> bool:
    return not record.keys().isdisjoint({"reward", "response", "_ng_failure_class"})


def _absent(planned: list[Record], ended: list[Record]) -> list[Record]:
    """A record that names no agent may be of any."""

    def key(record: Record) -> str:
        return f"{record.get(_TASK)} {record.get(_ROLLOUT)}"

    agents: dict[str, list[Any]] = {}
    for one in ended:
        agents.setdefault(key(one), []).append(dig(one, _AGENT))
    return [
        one
        for one in planned
        if not any(
            None in (agent, own := dig(one, _AGENT)) or agent == own for agent in agents.get(key(one), ())
        )
    ]


def _row(record: Record) -> Record:
    ids = {key: record.get(key) for key in (_TASK, _ROLLOUT, _ATTEMPT, "agent_ref")}
    return ids | {"reward": None} | ({} if _is_void(*map(record.get, _VOIDING)) else record)
