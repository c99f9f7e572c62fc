"""One function for each promise in the documents."""

from collections.abc import Iterator
from typing import Any, NamedTuple

from clippool.simulate.checker.history import History, JobHistory
from clippool.simulate.checker.rules import (
    answers,
    closing,
    counting,
    deleting,
    draws,
    figures,
    keeping,
    mending,
    reruns,
    sandboxes,
    singles,
    stopping,
    stored,
)
from clippool.simulate.checker.rules.registry import FOR_CLOSED_JOBS, FOR_HISTORY, FOR_JOBS

__all__ = [
    "NAMES",
    "Violation",
    "answers",
    "closing",
    "counting",
    "deleting",
    "draws",
    "figures",
    "keeping",
    "mending",
    "reruns",
    "sandboxes",
    "singles",
    "stopping",
    "stored",
    "violations",
]

NAMES = [rule.__name__ for rule in (*FOR_HISTORY, *FOR_JOBS, *FOR_CLOSED_JOBS)]
# These compare a job with the whole reports that it was sent. `singles` has their like for single rollouts.
_OF_WHOLE_REPORTS = {
    counting.counted_was_sent,
    counting.conflicts_are_flagged,
    reruns.redo_takes_the_right_shards,
    reruns.void_stays_void,
    reruns.heir_has_the_counted_reports,
}


class Violation(NamedTuple):
    rule: str
    job: str
    detail: str


def _chosen(rules: list[Any], only: str) -> list[Any]:
    return [rule for rule in rules if only in ("", rule.__name__)]


def _caveat(job: JobHistory, history: History) -> str:
    """The rules take unread reports for none, so a run that stalls before its last reads breaks several."""
    needed = [job, counting.source_of(job, history)]
    unread = [one.id for one in needed if one and one.closed_views and not one.of("counted", 200)]
    return f" (judged without the counted reports of {unread[0]}, which no node served)" if unread else ""


def violations(history: History, part: int = 0, parts: int = 1, only: str = "") -> Iterator[Violation]:
    """Each of `parts` processes may take one part of the jobs. A job breaks a rule at most once."""
    for whole in [] if part else _chosen(FOR_HISTORY, only):
        yield from (Violation(whole.__name__, "", detail) for detail in whole(history))
    for job in list(history.jobs.values())[part::parts]:
        for rule in _chosen(FOR_JOBS * bool(job.views) + FOR_CLOSED_JOBS * bool(job.closed_views), only):
            if job.is_sent_singly and rule in _OF_WHOLE_REPORTS:
                continue
            try:
                detail = next(rule(job, history), None)
            except Exception as error:  # an answer so wrong that the rule cannot read it
                detail = f"it cannot be judged: {error!r}"
            if detail:
                yield Violation(rule.__name__, job.id, detail + _caveat(job, history))
