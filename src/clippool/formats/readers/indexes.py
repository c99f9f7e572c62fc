"""What the harnesses keep beside their logs: totals and indexes, with no samples."""

import json
from fnmatch import fnmatch
from pathlib import Path
from typing import Any

LM_EVAL_RESULTS = "results_????-??-??T*.json"


def is_totals(record: dict[str, Any]) -> bool:
    """Of lm-eval."""
    tasks = record.get("results")
    return type(tasks) is dict and all(type(one) is dict and "score" not in one for one in tasks.values())


def _lists_logs(record: dict[str, Any]) -> bool:
    """Of Inspect."""
    are_logs = (type(one) is dict and ("eval" in one or "eval_id" in one) for one in record.values())
    return "eval_set_id" in record or all(are_logs)


_TESTS = {LM_EVAL_RESULTS: is_totals} | dict.fromkeys(
    ["logs.json", "listing.json", "eval-set.json"], _lists_logs
)


def is_index(path: Path) -> bool:
    """A team's own file may have such a name too."""
    if not (test := next((one for name, one in _TESTS.items() if fnmatch(path.name, name)), None)):
        return False
    try:
        record = json.loads(path.read_bytes())
    except ValueError:
        return False
    return type(record) is dict and test(record)
