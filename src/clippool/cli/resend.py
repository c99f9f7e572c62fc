"""The verb that empties a reporter's spool."""

import math
from contextlib import suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

import clippool
from clippool import program
from clippool.cli import render
from clippool.cli.options import EXIT_ERROR, AsJson
from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.spec import check_job_id

if TYPE_CHECKING:
    from clippool.client import Unsaved


@dataclass
class _Sent:
    saved: int = 0
    failures: int = 0  # that were saved
    refused: "list[Unsaved]" = field(default_factory=list)
    left: list[str] = field(default_factory=list)  # why anything else stays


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
    from clippool.client.spool.origins import Origin

    if folder is None:
        _list_leftovers(as_json)
        return
    logging.getLogger("clippool.reporter").setLevel(logging.CRITICAL)  # the summary says it once
    with clippool.Client() as client:
        client._start()._takes_any_spool = any_cluster
        parts, left = leftovers.make_sendable(folder, None if any_cluster else Origin.of(client._access))
        sent = _Sent(left=left)
        try:
            for part in parts:
                _send(client, part, sent, job, to, generation)
        finally:
            leftovers.remove_if_sent(folder)
    _summarize(sent, as_json)


def _send(
    client: "clippool.Client",
    folder: Path,
    sent: _Sent,
    job: str | None,
    to: str | None,
    generation: int | None,
) -> None:
    reporter = _open(client, folder, _moving(client, folder, job, to))
    try:
        # Unsent ones go first, so that any of them that is refused now is sent on with the rest.
        _flush(reporter)
        reporter.resend(job, to=to, generation=generation)
        sent.refused += _flush(reporter)
    except clippool.Undelivered as error:
        sent.refused += error.refused + reporter.late
        sent.left.insert(0, str(error))
    with suppress(clippool.Undelivered):  # for the same reports
        reporter.close(0)
    assert reporter._sender.outbox.spool
    sent.left += reporter._sender.outbox.spool.left
    sent.saved += reporter.saved
    sent.failures += reporter._sender.saved_failures


def _summarize(sent: _Sent, as_json: bool) -> None:
    refused, left = sent.refused, sent.left
    if as_json:
        render.print_json(vars(sent) | {"refused": [one._asdict() for one in refused]})
    else:
        failures = f" and {render.count(sent.failures, 'failure')}" if sent.failures else ""
        print(f"Saved {render.count(sent.saved, 'report')}{failures}.")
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

    if to is None or not any(map(Path.is_file, folder.iterdir())):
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
    """All that the spool has for the closed job `key` is to go on, whatever that job answers."""

    async def before_it_sends() -> "clippool.Reporter":
        reporter = client.reporter(spool=folder, wait_for_job_s=0)
        reporter._sender.replaced_job = key
        return reporter

    return client._run(before_it_sends(), math.inf)


def _flush(reporter: "clippool.Reporter") -> list["Unsaved"]:
    """What was refused or late since the last call."""
    refused = []
    try:
        reporter.flush()
    except clippool.Undelivered as error:
        if error.unsent:
            raise
        refused = error.refused
    refused += reporter.late
    reporter._sender.late.clear()
    return refused
