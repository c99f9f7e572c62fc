"""The verbs that show and reorder the fleet's work: ps, queue and priority. And `cancel --label`."""

from typing import Annotated

import typer

import clippool
from clippool.cli.options import AsJson, JobId
from clippool.cli.render import count, print_json, print_table, say, some
from clippool.model.steering import DEFAULT_ROWS, MAX_ROWS
from clippool.model.views import duration

Task = Annotated[str | None, typer.Option(metavar="MODULE:FUNCTION", help="Only this task's.")]
Limit = Annotated[int, typer.Option(min=1, max=MAX_ROWS, help="How many to list.")]
PARTIAL = "A task's scheduler did not answer, or has only just taken over. Its work may be left out."


def register(app: typer.Typer) -> None:
    app.command()(ps)
    app.command()(queue)
    app.command(context_settings={"ignore_unknown_options": True})(priority)  # so that -5 is a number


def ps(
    job: Annotated[str | None, typer.Option(metavar="JOB", help="Only this job's.")] = None,
    worker: Annotated[str | None, typer.Option(metavar="NAME", help="Only on this worker.")] = None,
    task: Task = None,
    limit: Limit = DEFAULT_ROWS,
    as_json: AsJson = False,
) -> None:
    """List the running rollouts, the longest running first."""
    with clippool.Client() as client:
        found = client.ps(job=job, worker=worker, task=task, limit=limit)
    if as_json:
        print_json(found)
    elif found.rollouts:
        rows = (
            (
                one.job,
                one.shard,
                "-" if one.rollout is None else one.rollout,
                "trial" if one.attempt is None else one.attempt,
                one.worker or "(another team's)",
                duration(one.seconds),
            )
            for one in found.rollouts
        )
        print_table(("JOB", "SHARD", "ROLLOUT", "ATTEMPT", "WORKER", "RUNNING FOR"), rows)
        if found.total > len(found.rollouts):
            say(f"{len(found.rollouts):,} of {found.total:,} are shown. Use a filter, or --limit.")
    elif not found.partial:
        print("No rollout is running." if job is worker is task is None else "No such rollout is running.")
    if found.partial:
        say(PARTIAL)


def queue(task: Task = None, limit: Limit = DEFAULT_ROWS, as_json: AsJson = False) -> None:
    """Show each task's queue and slots, and its open jobs by priority."""
    with clippool.Client() as client:
        found = client.queue(task=task, limit=limit)
    if as_json:
        print_json(found)
    elif found.pools:
        pools = (
            (
                *(one.task, one.version or "-", one.need or "-"),
                *(f"{n:,}" for n in (one.queued, one.running, one.free_slots, one.total_slots)),
            )
            for one in found.pools
        )
        print_table(("TASK", "VERSION", "NEED", "QUEUED", "RUNNING", "FREE SLOTS", "SLOTS"), pools)
        if found.jobs:
            print()
            rows = (
                (one.id, one.task, one.owner or "-", one.priority, f"{one.queued:,}", f"{one.running:,}")
                for one in found.jobs
            )
            print_table(("JOB", "TASK", "OWNER", "PRIORITY", "QUEUED", "RUNNING"), rows)
        if found.total_jobs > len(found.jobs):
            say(f"{len(found.jobs):,} of {found.total_jobs:,} jobs are shown. Use --task or --limit.")
    elif not found.partial:
        print("No job waits for workers, and no worker waits for a job.")
    if found.partial:
        say(PARTIAL)


def priority(
    job_id: JobId,
    to: Annotated[int | None, typer.Argument(metavar="N", help="Workers serve a higher one first.")] = None,
    as_json: AsJson = False,
) -> None:
    """Change an open job's priority. With no number, show it."""
    with clippool.Client() as client:
        now = client.job(job_id).priority() if to is None else client.job(job_id).set_priority(to)
    if as_json:
        print_json({"priority": now})
    else:
        print(f"The priority of {job_id} is {now}.")


def cancel_labelled(labels: dict[str, str], owner: str | None, is_sure: bool, as_json: bool) -> None:
    with clippool.Client() as client:
        if not is_sure and (found := client.cancel(labels=labels, owner=owner, dry_run=True)):
            typer.confirm(f"Cancel {count(len(found), 'open job')}: {some(found)}?", abort=True, err=True)
        cancelled = client.cancel(labels=labels, owner=owner) if is_sure or found else []
    if as_json:
        print_json({"jobs": cancelled})
    elif cancelled:
        print(f"Cancelled {count(len(cancelled), 'job')}: {some(cancelled)}")
    else:
        print("Every job with these labels had closed.")
