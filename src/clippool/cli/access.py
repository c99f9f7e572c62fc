"""The verbs that let others at a job: share and token."""

from typing import Annotated

import typer

import clippool
from clippool.cli import render
from clippool.cli.options import AsJson, JobId
from clippool.cli.parsing import shards_in


def register(app: typer.Typer) -> None:
    for verb in (share, token):
        app.command()(verb)


def share(
    job_id: JobId,
    teams: Annotated[list[str] | None, typer.Argument(metavar="TEAM...", help="'*' is every team.")] = None,
    undo: Annotated[bool, typer.Option("--undo", help="Stop sharing it with these teams.")] = False,
    as_json: AsJson = False,
) -> None:
    """Let other teams read a job, open or closed. With no team, show those that may."""
    if undo and not teams:
        raise typer.BadParameter("name the teams", param_hint="--undo")
    with clippool.Client() as client:
        job = client.job(job_id)
        now = (job.unshare if undo else job.share)(*teams) if teams else job.shared_with()
    if as_json:
        render.print_json({"teams": now})
    else:
        print(f"{job_id} is shared with {'every team' if '*' in now else ', '.join(now) or 'no other team'}.")


def token(
    job_id: JobId,
    shards: Annotated[str, typer.Option(help="Such as 17,40-49.")],
    worker: Annotated[str, typer.Option(metavar="NAME", help="The name that its reports get.")],
    ttl_s: Annotated[float, typer.Option("--ttl", metavar="SECONDS", help="How long it works.")],
) -> None:
    """Print a token for a sandbox, which can only report these shards of this job."""
    with clippool.Client() as client:
        print(client.job(job_id).token(shards=shards_in(shards, "--shards"), worker=worker, ttl_s=ttl_s))
