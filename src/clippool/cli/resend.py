"""The verb that empties a reporter's spool."""

import math
from contextlib import suppress
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import asdict

import clippool
from clippool import program
from clippool.cli import render
from clippool.cli.options import EXIT_ERROR, AsJson
from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.spec import check_job_id

if TYPE_CHECKING:
    from clippool.client import Unsaved
    from clippool.client.spool.report_log import Failed


def register(app: typer.Typer) -> None:
    app.command()(resend)


def resend(
    folder: Annotated[
        Path | None,
        typer.Argument(
            exists=True, file_okay=False, help="A spool. With none, list those that programs left."
        ),
    ] = None,
    job: Annotated[str | None, typer.Option(metavar="OLD", help="Only this job's refused reports.")] = None,
    to: Annotated[
        str | None,
        typer.Option(metavar="NEW", help="Send the refused ones to this job, in place of their own."),
    ] = None,
    generation: Annotated[
        int | None,
        typer.Option(
            min=0, max=limits.MAX_GENERATION, help="Send the refused ones as reruns of this `redo`."
        ),
    ] = None,
    any_cluster: Annotated[
        bool, typer.Option("--any-cluster", help="Also send what a program meant for other URLs and tokens.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Send the reports that a spool holds: those that were refused, and those never sent."""
    import logging

    from clippool.client.spool import leftovers

    if folder is None:
        _list_leftovers(as_json)
        return
    logging.getLogger("clippool.reporter").setLevel(logging.CRITICAL)  # the summary says it once
    with clippool.Client() as client:
        access = None if any_cluster else client._access
        left = leftovers.make_sendable(folder, access, partial(_record, client))
        with _open(client, folder, _moving(client, folder, job, to)) as reporter:
            # Unsent ones go first, so that any of them that is refused now is sent on with the rest.
            _flush(reporter)
            _take_late(reporter)
            reporter.resend(job, to=to, generation=generation)
            refused = _flush(reporter) + _take_late(reporter)
            spool = reporter._sender.outbox.spool
    assert spool
    left += spool.left
    if folder.name.startswith(program.FOLDER_PREFIX):
        with suppress(OSError):  # it is not empty
            folder.rmdir()
    if as_json:
        render.print_json(
            {"saved": reporter.saved, "refused": [one._asdict() for one in refused], "left": left}
        )
    else:
        print(f"Saved {render.count(reporter.saved, 'report')}.")
    for why in left[: render.MAX_SHOWN_FAILURES]:
        render.say(why)
    if len(left) > render.MAX_SHOWN_FAILURES:
        render.say(f"So are {render.count(len(left) - render.MAX_SHOWN_FAILURES, 'more file')}.")
    if refused:
        render.say(f"{render.count(len(refused), 'report')} refused again, such as {refused[0]}")
        if any(one.code == "closed" for one in refused):
            render.say("A closed job takes no more. Use `clippool submit NEW --from OLD`, and --to NEW here.")
        if any(one.code == "void" for one in refused):
            render.say("Void reports stay in the folder. If they are reruns, give their --generation.")
    if refused or left:
        raise typer.Exit(EXIT_ERROR)


def _record(client: "clippool.Client", failed: "Failed") -> None:
    """A failure goes before any report, since it makes its shard's report a rerun."""
    from clippool.client.errors import error_of
    from clippool.model.views import FailedAttempt

    assert failed.failure
    body = to_json(FailedAttempt(**asdict(failed.failure), generation=failed.generation or 0))
    answer = client.call("POST", f"/v1/jobs/{check_job_id(failed.job)}/failures", body)
    if answer.status >= HTTPStatus.MULTIPLE_CHOICES:
        if isinstance(error := error_of(answer), clippool.Unauthorized | clippool.Unavailable):
            raise error  # the file stays, for a later try
        render.say(f"Did not record that {failed.job} shard {failed.failure.shard} failed: {error}")


def _list_leftovers(as_json: bool) -> None:
    from clippool.client.spool import leftovers

    found = list(leftovers.find())
    if as_json:
        render.print_json(
            {"leftovers": [{"folder": str(one.folder), "jobs": dict(one.jobs())} for one in found]}
        )
    elif found:
        print(*(f"A program left {one}" for one in found), sep="\n")
        render.say("Delete a folder whose reports you do not want.")
    else:
        print(f"No program has left reports in {program.home()}.")


def _moving(client: "clippool.Client", folder: Path, job: str | None, to: str | None) -> int | None:
    """The key of the closed job that `to` replaces."""
    from clippool.client.names import job_key

    if to is None or not any(folder.iterdir()):
        return None
    old = job or _replaced_by(client, folder, to)
    return job_key(old) if old and old != to and not _is_open(client, old) else None


def _is_open(client: "clippool.Client", job: str) -> bool:
    """Only an open job refuses a generation that it has not reached. This needs no token that can read."""
    probe = to_json({"shard": 0, "error": "", "generation": limits.MAX_ATTEMPT, "dry_run": True})
    answer = client.call("POST", f"/v1/jobs/{check_job_id(job)}/failures", probe)
    return answer.status == HTTPStatus.UNPROCESSABLE_ENTITY


def _replaced_by(client: "clippool.Client", folder: Path, to: str) -> str | None:
    """As the refused reports show, or else its `from_job`."""
    from clippool.client.names import job_key
    from clippool.client.spool import refused

    paths = refused.files_in(folder, None)
    if len(keys := {int(refused.key_in(path), 16) for path in paths}) > 1:
        return None  # the reporter will ask which
    for job in map(refused.job_in, paths):
        if job_key(job) in keys:  # a worker that packs its own rows knows only the key
            return job
    try:
        return client.job(to).status().spec.from_job
    except clippool.NotFound:
        return None
    except clippool.Forbidden:
        raise clippool.Invalid(
            f"this token cannot read which job {to} replaces: name it with --job"
        ) from None


def _open(client: "clippool.Client", folder: Path, key: int | None) -> "clippool.Reporter":
    """A closed job calls a rival saved, though it never counts there. So those of job `key` go on too."""

    async def before_it_sends() -> "clippool.Reporter":
        reporter = client.reporter(spool=folder, wait_for_job_s=0)
        reporter._sender.keeps_rivals_of = key
        return reporter

    return client._run(before_it_sends(), math.inf)


def _take_late(reporter: "clippool.Reporter") -> list["Unsaved"]:
    late = reporter.late
    reporter._sender.late.clear()
    return late


def _flush(reporter: "clippool.Reporter") -> list["Unsaved"]:
    try:
        reporter.flush()
    except clippool.Undelivered as error:
        if error.unsent:
            raise
        return error.refused
    return []
