"""The promises about all stored jobs at once: the listing, backups, and a disk that has caught up."""

import collections
import itertools

from rules import FOR_HISTORY, rule

from clippool.model.spec import key_of


def noted(history, op):
    return [call for call in history.calls if call.op == op]


def accepted_before(history, when):
    return {job.id for job in history.jobs.values() if job.views and job.views[0].t1 < when}


def closed_before(history, when):
    return {job.id for job in history.jobs.values() if job.closed and job.closed.t1 < when}


def some(jobs):
    return f"{len(jobs)} jobs, such as {sorted(jobs)[:3]}"


@rule(FOR_HISTORY)
def listing_is_whole(history):
    for walk in noted(history, "walk"):
        rows = walk.sent["listed"]
        listed = collections.Counter(job for job, _ in rows)
        if skipped := accepted_before(history, walk.t0) - listed.keys():
            yield f"{walk} and skipped {some(skipped)}"
        if repeated := [job for job, count in listed.items() if count > 1]:
            yield f"{walk} and repeated {some(repeated)}"
        if any(first[1] < second[1] for first, second in itertools.pairwise(rows)):
            yield f"{walk} and was not newest first"


@rule(FOR_HISTORY)
def backup_is_whole(history):
    for backup in noted(history, "backup"):
        jobs, bare, told = set(backup.sent["jobs"]), set(backup.sent["bare"]), backup.sent["told"]
        if missed := closed_before(history, backup.t0) - jobs:
            yield f"{backup} and missed {some(missed)}"
        if silent := accepted_before(history, backup.t0) - jobs - set(told["open"]):
            yield f"{backup} and did not say that it left out {some(silent)}"
        if bare != set(told["without_reports"]) or bool(bare) != bool(backup.sent["code"]):
            yield f"{backup} and exit code {backup.sent['code']}, without the reports of {some(bare)}"


@rule(FOR_HISTORY)
def healthy_means_copied(history):
    """On three nodes, each holds the counted reports of every closed job."""
    for disk in noted(history, "disk"):
        keys = {int(key, 16) for key in disk.sent["keys"]}
        if lacking := [job for job in closed_before(history, disk.t0) if key_of(job) not in keys]:
            yield f"{disk}: healthy without the reports of {some(lacking)}"
