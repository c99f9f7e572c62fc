"""A rule is a function that yields what breaks it. Its decorator says what it is asked about."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

from clippool.simulate.checker.history import History, JobHistory

Findings = Iterator[str]
JobRule = Callable[[JobHistory, History], Findings]
HistoryRule = Callable[[History], Findings]

FOR_JOBS: list[JobRule] = []
FOR_CLOSED_JOBS: list[JobRule] = []
FOR_HISTORY: list[HistoryRule] = []


def for_jobs(rule: JobRule) -> JobRule:
    """Of each job that anyone saw accepted."""
    FOR_JOBS.append(rule)
    return rule


def for_closed_jobs(rule: JobRule) -> JobRule:
    FOR_CLOSED_JOBS.append(rule)
    return rule


def for_history(rule: HistoryRule) -> HistoryRule:
    FOR_HISTORY.append(rule)
    return rule


def some(items: Iterable[Any]) -> str:
    listed = sorted(items)
    return f"{listed[:4]}" + (f" and {len(listed) - 4} more" if len(listed) > 4 else "")
