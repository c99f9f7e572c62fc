"""The verbs that change a job after its submit, and those for teams' quotas."""

from typing import Annotated

import typer

import clippool
from clippool.cli.options import AsJson, JobId
from clippool.cli.parsing import labels_in
from clippool.cli.render import count, print_json, print_table, printable, say

Team = Annotated[str, typer.Argument(metavar="TEAM", help="The name of its token.")]


def register(app: typer.Typer) -> None:
    for verb in (label, extend, allow_version, delete):
        app.command()(verb)
    verbs = typer.Typer(rich_markup_mode=None)
    verbs.callback(invoke_without_command=True)(quotas)
    verbs.command("set")(set_quota)
    verbs.command("remove")(remove_quota)
    app.add_typer(verbs, name="quotas")


def label(
    job_id: JobId,
    labels: Annotated[list[str] | None, typer.Argument(metavar="KEY=VALUE...")] = None,
    remove: Annotated[list[str] | None, typer.Option(metavar="KEY", help="Repeat it for more.")] = None,
    as_json: AsJson = False,
) -> None:
    """Change the labels of a job, open or closed. With no change, show them."""
    changes: dict[str, str | None] = {**dict.fromkeys(remove or ()), **labels_in(labels or [])}
    with clippool.Client() as client:
        now = client.job(job_id).label(changes) if changes else client.job(job_id).labels()
    if as_json:
        print_json({"labels": now})
    else:
        print("\n".join(f"{key}={value}" for key, value in now.items()) or f"{job_id} has no labels.")


def delete(
    job_id: JobId,
    yes: Annotated[bool, typer.Option("--yes", help="Do not ask first.")] = False,
    as_json: AsJson = False,
) -> None:
    """Delete a closed job for good, with its params, result and reports."""
    if not yes:
        typer.confirm(f"Delete {job_id}? Nothing can undo that", abort=True, err=True)
    with clippool.Client() as client:
        done = client.job(job_id).delete()
    if as_json:
        print_json(done)
        return
    print(f"{job_id} is deleted.")
    if done.copies:
        say(f"These jobs copied it with from_job, and may have its params: {', '.join(done.copies)}")
    if done.other_copies:
        say(f"{count(done.other_copies, 'job')} of other teams copied it. An admin can see which.")
    if done.partial:
        say("More jobs may have copied it. Repeat this command to look again.")


def extend(
    job_id: JobId,
    deadline_s: Annotated[
        float, typer.Option("--deadline", metavar="SECONDS", help="From when the job was accepted.")
    ],
    as_json: AsJson = False,
) -> None:
    """Lengthen an open job's deadline."""
    with clippool.Client() as client:
        deadline_s = client.job(job_id).extend(deadline_s=deadline_s)
    if as_json:
        print_json({"deadline_s": deadline_s})
    else:
        print(f"The deadline of {job_id} is {deadline_s:,.10g} s after it was accepted.")


def allow_version(
    job_id: JobId,
    version: Annotated[str, typer.Argument(metavar="VERSION", help="As `clippool status JOB` names it.")],
    as_json: AsJson = False,
) -> None:
    """Let an open job go on with another version of its task's code."""
    with clippool.Client() as client:
        versions = client.job(job_id).allow_version(version)
    if as_json:
        print_json({"versions": versions})
    else:
        print(printable(f"{job_id} now also runs on {' and '.join(versions)}."))


def quotas(context: typer.Context, as_json: AsJson = False) -> None:
    """List, set or remove the limits on what a team may have open."""
    if context.invoked_subcommand:
        return
    with clippool.Client() as client:
        found = client.quotas()
    if as_json:
        print_json({"quotas": found})
    elif found:
        rows = [
            (team, *("any" if most is None else f"{most:,}" for most in (one.open_jobs, one.open_shards)))
            for team, one in found.items()
        ]
        print_table(("team", "open jobs", "open shards"), rows)
    else:
        say("No quota is set. An admin sets one with `clippool quotas set TEAM --open-jobs N`.")


def set_quota(
    team: Team,
    open_jobs: Annotated[int | None, typer.Option(metavar="N", show_default="any")] = None,
    open_shards: Annotated[
        int | None, typer.Option(metavar="N", help="Over all of its open jobs.", show_default="any")
    ] = None,
) -> None:
    """Replace a team's quota. Jobs that are open go on."""
    if open_jobs is None and open_shards is None:
        raise typer.BadParameter("give --open-jobs, --open-shards or both")
    with clippool.Client() as client:
        client.set_quota(team, open_jobs=open_jobs, open_shards=open_shards)
    say(f"The quota of {team} is set")


def remove_quota(team: Team) -> None:
    """Lift a team's quota."""
    with clippool.Client() as client:
        client.set_quota(team)
    say(f"The quota of {team} is removed")
