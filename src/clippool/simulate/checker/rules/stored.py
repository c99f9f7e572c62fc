"""The promises about all stored jobs at once: the listing, backups, and a disk that has caught up."""

import collections
import itertools

from clippool.simulate.checker.history import History, Json
from clippool.simulate.checker.recorder import digest_of
from clippool.simulate.checker.rules.registry import Findings, for_history, some


def _lacking(history: History, when: float, held: Json) -> tuple[set[str], set[str]]:
    """The jobs closed by then whose result is not held as it was served, and those whose reports are not."""
    results, reports = set(), set()
    for job in map(history.jobs.__getitem__, history.closed_before(when)):
        result, counted = held.get(job.id, (None, None))
        if result != digest_of(job.closed.text):
            results.add(job.id)
        rollouts = "".join(digest_of(call.text) for call in job.rollouts_once_closed[:1])
        if any(counted != digest_of(call.text) + rollouts for call in job.of("counted", 200)[:1]):
            reports.add(job.id)
    return results, reports


def _struck_around(history: History, start: float, end: float) -> set[str]:
    """The nodes with a fault in that time, and those of the fault before it, which may still catch up."""
    faults = sorted(history.faults, key=lambda fault: fault.t0)
    met = {at for at, fault in enumerate(faults) if fault.t0 < end and start < fault.t1}
    return {node for at, fault in enumerate(faults) if met & {at, at + 1} for node in fault.node.split(",")}


@for_history
def listing_is_whole(history: History) -> Findings:
    """Unless it says that it is partial."""
    for walk in history.noted("walk"):
        rows = walk.sent["listed"]
        listed = collections.Counter(job for job, _ in rows)
        if not walk.sent["partial"] and (skipped := history.accepted_before(walk.t0) - listed.keys()):
            yield f"{walk} and skipped {some(skipped)}"
        if repeated := [job for job, count in listed.items() if count > 1]:
            yield f"{walk} and repeated {some(repeated)}"
        if any(first[1] < second[1] for first, second in itertools.pairwise(rows)):
            yield f"{walk} and was not newest first"


@for_history
def backup_is_whole(history: History) -> Findings:
    """By its own account, and by what a new cluster serves once it is restored there."""
    for backup in history.noted("backup"):
        told, held = backup.sent["told"], backup.sent["held"]
        owed = history.accepted_before(backup.t0) - set(told["open"])
        if closed := history.closed_before(backup.t0).intersection(told["open"]):
            yield f"{backup} and left out the closed jobs {some(closed)}"
        if told["jobs"] < len(owed):
            yield f"{backup} with {told['jobs']} jobs, and did not say that it left out any of {len(owed)}"
        partial = [*told["without_reports"], *told.get("without_late", ())]
        if bool(partial) != bool(backup.sent["code"]):
            yield f"{backup} and exit code {backup.sent['code']}, with {some(partial)} in part"
        if told.get("without_late") and len(_struck_around(history, backup.t0, backup.t1)) < 2:
            yield f"{backup} without the late reports of {some(told['without_late'])}, beside a sound quorum"
        if held is None:
            continue
        results, reports = _lacking(history, backup.t1, held)
        if missed := (owed - held.keys()) | (results & held.keys()):
            yield f"{backup}, and its restore lacks or changed {some(missed)}"
        bare = {job for job, (_, counted) in held.items() if counted is None}
        if wrong := ((reports & held.keys()) - bare) | (bare ^ set(told["without_reports"])):
            yield f"{backup}, and its restore has other reports than it said for {some(wrong)}"


@for_history
def healthy_means_copied(history: History) -> Findings:
    """On three nodes, a healthy node's disk alone can serve every closed job and its counted reports."""
    for disk in history.noted("disk"):
        results, reports = _lacking(history, disk.t0, disk.sent["held"])
        if results or reports:
            yield f"{disk}: healthy without the results of {some(results)}, the reports of {some(reports)}"
