"""Doubted workers, as `clippool workers` shows them."""

from collections.abc import Iterable

from msgspec.structs import replace

from clippool.model.fleet import WorkerStatus
from clippool.record.doubts import UNOWNED, Doubted, Findings


def with_doubts(statuses: Iterable[WorkerStatus], findings: Iterable[Findings]) -> list[WorkerStatus]:
    """A verdict hides a doubt. A doubted worker that no scheduler lists for that team gets its own row."""
    reasons = {(one.name, own.fleet): _reason(one, own.fleet) for own in findings for one in own.workers}
    listed, unlisted = [], dict(reasons)
    for status in statuses:
        unlisted.pop(worker := (status.name, status.team or UNOWNED), None)
        is_doubted = worker in reasons and not status.reason
        listed.append(replace(status, standing="doubted", reason=reasons[worker]) if is_doubted else status)
    return listed + [
        WorkerStatus(name=name, task=None, standing="doubted", reason=reason, team=fleet or None)
        for (name, fleet), reason in sorted(unlisted.items())
    ]


def _reason(worker: Doubted, fleet: str) -> str:
    jobs = f"the recent jobs of {fleet}" if fleet else "recent jobs"
    advice = "avoided" if worker.is_avoided else "watched"
    return f"its scores were {'higher' if worker.is_higher else 'lower'} than others' in {jobs} ({advice})"
