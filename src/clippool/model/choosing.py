"""Which of the jobs that a search finds take part in a ranking. The command and the dashboard both use it."""

from collections.abc import Sequence

from clippool.model.job import JobSummary


def left_out(jobs: Sequence[JobSummary]) -> dict[str, str]:
    """By id, why a job is not ranked: its status, or "replaced".

    A final job replaces those that it carries on with `from_job`, under the same labels.
    """
    found: dict[str, str] = {one.id: one.status for one in jobs if one.status != "final"}
    by_id = {one.id: one for one in jobs}
    for one in (one for one in jobs if one.status == "final"):
        while (source := by_id.get(one.from_job or "")) and source.labels == one.labels:
            found[(one := by_id.pop(source.id)).id] = "replaced"
    return found
