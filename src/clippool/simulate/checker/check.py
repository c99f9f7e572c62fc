"""Checks the records of one run against every rule, and sums the run up."""

import gc
import multiprocessing
import os
from collections import Counter
from collections.abc import Iterator, Sequence
from pathlib import Path

from clippool.model.errors import Invalid
from clippool.simulate.checker import forgeries, rules
from clippool.simulate.checker.history import BATCHES, History, Json, read_calls

MAX_PROCESSES = 8

_history: History  # forked processes inherit it


def _check_part(part: int, parts: int) -> list[rules.Violation]:
    return list(rules.violations(_history, part, parts))


def _records_in(folder: Path) -> list[Path]:
    if not (paths := sorted(folder.glob("*.gz"))):
        raise Invalid(f"{folder} has no records of a load")
    return paths


def timeline_of(folder: Path, job: str) -> Iterator[str]:
    """Every call that concerned the job, and the faults meanwhile, in the order in which they started."""
    lines, faults = [], []
    for call in read_calls(_records_in(folder)):
        if call.op == "fault":
            faults.append(
                (call.t0, f"fault {call.sent['name']} on {call.node} at {call.t0:.3f}..{call.t1:.3f}")
            )
        elif call.job == job:
            lines.append((call.t0, f"{call}{f' for {call.sent}' if call.sent else ''}: {call.text}"))
        elif call.op in BATCHES and any(report["job"] == job for report in call.sent[BATCHES[call.op]]):
            own = History([call]).jobs[job]
            lines += [
                (call.t0, f"{call}: {one.fate}: {one.worker} {one.report}") for one in own.sent + own.singles
            ]
    yield from (line for _, line in sorted(lines + faults, key=lambda pair: pair[0]))


def check(folder: Path, *, forge: bool = False, found: Sequence[rules.Violation] = ()) -> Json:
    """`found` is what went wrong outside the records. `forge` also tries whether each rule can fail."""
    global _history
    gc.disable()  # the history is millions of objects, and all of them stay
    _history = History(list(read_calls(_records_in(folder))))
    parts = min(MAX_PROCESSES, len(os.sched_getaffinity(0)))
    with multiprocessing.get_context("fork").Pool(parts) as pool:
        by_part = pool.starmap(_check_part, [(part, parts) for part in range(parts)])
    violations = [*found, *(violation for part in by_part for violation in part)]
    return _describe(_history) | {
        "rules": len(rules.NAMES),
        **({"forgeries_not_caught": forgeries.not_caught(_history)} if forge else {}),
        "broken": dict(Counter(violation.rule for violation in violations)),
        "violations": [violation._asdict() for violation in violations],
    }


def _describe(history: History) -> Json:
    closed = [job for job in history.jobs.values() if job.closed_views]
    endings = Counter(f"{job.status} by {job.result['closed_by']}" for job in closed)
    fates = Counter(sent.fate or "unanswered" for job in history.jobs.values() for sent in job.sent)
    seen = {
        "run by workers": sum(bool(job.spec["task"]) for job in closed),
        "redone": sum(bool(job.redone) for job in closed),
        "taken over": sum(bool(job.spec["from_job"]) for job in closed),
        "sent singly": sum(job.is_sent_singly for job in closed),
        "whole listings": sum(not walk.sent["partial"] for walk in history.noted("walk")),
        "partial listings": sum(walk.sent["partial"] for walk in history.noted("walk")),
        "backups": sum(backup.sent["held"] is None for backup in history.noted("backup")),
        "restores": sum(backup.sent["held"] is not None for backup in history.noted("backup")),
        "lone disks": len(history.noted("disk")),
        "spools": len(history.noted("spool")),
    }
    return {
        "faults": dict(Counter(note.sent["name"] for note in history.noted("fault"))),
        "jobs": sum(bool(job.views) for job in history.jobs.values()),
        "endings": dict(sorted(endings.items())),
        "reports": dict(fates.most_common()),
        "calls": dict(Counter(str(call.status or "no answer") for call in history.calls).most_common()),
        "seen": seen,
    }
