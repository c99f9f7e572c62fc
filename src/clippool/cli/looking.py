"""The verbs that look without changing anything: peek, wanted, explain, logs and jobs."""

import json
import re
from contextlib import suppress
from typing import Annotated, Any

import typer

import clippool
from clippool.cli import render
from clippool.cli.options import EXIT_INCOMPLETE, AsJson, JobId
from clippool.cli.parsing import labels_in
from clippool.model import limits
from clippool.model.errors import Forbidden
from clippool.model.job import JobPage
from clippool.model.report import CountedReport, Measure
from clippool.model.rollouts import CountedRollout
from clippool.model.traces import FailedDraw
from clippool.model.views import Peek, Provisional, duration

ShardOrTask = Annotated[str, typer.Argument(metavar="SHARD", help="The shard's id, or its task's name.")]
ByName = Annotated[bool, typer.Option("--name", help="SHARD is a name, though it is a number.")]


def register(app: typer.Typer) -> None:
    for verb in (peek, wanted, explain, logs, jobs):
        app.command()(verb)


def peek(job_id: JobId, as_json: AsJson = False) -> None:
    """Show a running job's provisional figures, its suspects and the time left."""
    with clippool.Client() as client:
        seen = client.job(job_id).peek()
    if as_json:
        render.print_json(seen)
    else:
        render.print_fields(f"{seen.id}: PROVISIONAL, not a result", _peek_fields(seen))


def _so_far(figures: Provisional) -> str:
    covered = f"{render.percent(figures.rollout_coverage)} in"
    if figures.provisional_estimate is None:
        return f"nothing yet  ({covered})"
    interval = figures.provisional_interval
    scale = (interval[1] - interval[0]) / 4 if interval else None
    span = f"{render.span(interval, scale)}, with " if interval else ""
    return f"{render.figure(figures.provisional_estimate, scale)}  ({span}{covered})"


def _peek_fields(seen: Peek) -> render.Fields:
    fields = [("so far", _so_far(seen))]
    fields += [(f"metric {render.printable(name)}", _so_far(one)) for name, one in seen.metrics.items()]
    fields += [(f"group {render.printable(name)}", _so_far(one)) for name, one in seen.by_group.items()]
    if seen.suspect_workers:
        fields.append(("suspect workers", render.some(seen.suspect_workers)))
    return fields + forecast_fields(seen)


def forecast_fields(seen: Peek, *, with_outlook: bool = True) -> render.Fields:
    left = "unknown" if seen.time_left_s is None else f"about {duration(seen.time_left_s)}"
    if seen.next_look_s is not None:
        left += f", or {duration(seen.next_look_s)} if it meets its goal at the next look"
    fields = [("time left", f"{left}  (the deadline is in {duration(seen.deadline_in_s)})")]
    if with_outlook and seen.outlook_text:
        fields.append((seen.outlook or "why", seen.outlook_text))
    return fields


def wanted(
    job_id: JobId,
    patience: Annotated[
        float | None,
        typer.Option(metavar="SECONDS", help="Also end once no shard has reported or failed for this long."),
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Print the shards to run, one a line, as the job comes to want them. It ends when it wants no more."""
    with clippool.Client() as client:
        avoid = frozenset[str]()
        for batch in client.job(job_id).wanted(patience_s=patience):
            if batch.avoid - avoid and not as_json:
                render.say(f"give these doubted workers no shard: {render.some(sorted(batch.avoid))}")
            fields: dict[str, object] = {"shards": batch, "generation": batch.generation}
            if avoid := batch.avoid:
                fields["avoid"] = sorted(avoid)
            print(*([json.dumps(fields)] if as_json else batch), sep="\n", flush=True)
        with suppress(Forbidden):  # a fleet's token may only ask what to run
            if (status := client.job(job_id).status().status) in ("incomplete", "cancelled"):
                render.say(f"job {job_id} is {status}")
                raise typer.Exit(EXIT_INCOMPLETE)


def _id_or_name(shard: str, by_name: bool) -> int | str:
    return int(shard) if re.fullmatch(r"[0-9]{1,9}", shard) and not by_name else shard


def explain(job_id: JobId, shard: ShardOrTask, by_name: ByName = False, as_json: AsJson = False) -> None:
    """Say what became of one shard, and show its rollouts."""
    with clippool.Client() as client:
        explanation = client.job(job_id).explain(_id_or_name(shard, by_name))
    if as_json:
        render.print_json(explanation)
        return
    fields = [("why", explanation.text)]
    if explanation.name is not None:
        fields.append(("task", explanation.name))
    if explanation.group is not None:
        fields.append(("group", explanation.group))
    if report := explanation.report:
        fields.append(
            ("report", f"attempt {report.attempt}{f' from {report.worker}' if report.worker else ''}")
        )
        values: dict[str, Measure | CountedReport] = {**(report.metrics or {"values": report})}
        fields += [(render.printable(name), _values(one)) for name, one in values.items()]
    if explanation.flags:
        fields.append(("flags", ", ".join(explanation.flags)))
    for failure in explanation.failures:
        first, *rest = failure.error.splitlines() or [""]
        on = f" on {failure.worker}" if failure.worker else ""
        fields += [("failed", f"attempt {failure.attempt}{on}: {first}"), *(("", line) for line in rest)]
    for one in explanation.running:
        what = "the whole shard" if one.rollout is None else f"rollout {one.rollout}"
        fields.append(("running", f"{what} on {one.worker} for {duration(one.seconds)}"))
    render.print_fields(f"{explanation.job} shard {explanation.shard}: {explanation.state}", fields)
    if explanation.rollouts:
        print()
        header = "ROLLOUT", "SCORES", "SECONDS", "WORKER", "NOTE", "URI"
        render.print_table(header, map(_rollout_row, explanation.rollouts))
    if explanation.logs.draws:
        print()
        _print_failed(explanation.logs.draws)
    if explanation.logs.draws and explanation.logs.next:
        print(f"\nFor later rollouts: clippool logs {explanation.job} {explanation.shard}")


def logs(job_id: JobId, shard: ShardOrTask, by_name: ByName = False, as_json: AsJson = False) -> None:
    """Show each failed draw of one shard, with its link, its traceback and the end of its output."""
    with clippool.Client() as client:
        draws = client.job(job_id).logs(_id_or_name(shard, by_name))
    if as_json:
        render.print_json({"draws": draws})
    elif draws:
        _print_failed(draws)
    else:
        print("No draw of this shard has failed on `clippool worker`.")


def _print_failed(draws: list[FailedDraw]) -> None:
    """A user's lines are indented, so that none can pass for a heading."""
    for last, one in zip([None, *draws], draws, strict=False):
        how = f"{one.cause} after {one.seconds:,.1f} s{', with the declared score' * one.declared}"
        title = f"rollout {one.rollout}, attempt {one.attempt} on {one.worker}: {how}"
        is_repeat = one.traceback and last and last.traceback == one.traceback
        parts = {
            "error": one.error,
            "uri": one.uri,
            "traceback": "as above" if is_repeat else one.traceback,
            "last output": one.output,
        }
        fields = [
            ("" if at else name, line.expandtabs())
            for name, text in parts.items()
            for at, line in enumerate(text.split("\n") if text else [])
        ]
        print(end="\n" if last else "")
        render.print_fields(title, fields)


def _rollout_row(one: CountedRollout) -> tuple[object, ...]:
    named = one.scores if isinstance(one.scores, dict) else {"": one.scores}
    scores = ", ".join(f"{name} {score:.6g}".lstrip() for name, score in named.items() if score is not None)
    notes = [f"redrawn ({one.lost[0].cause})"] if one.lost else []
    notes += ["conflicting"] * one.conflicting + ["averaged"] * one.averaged
    seconds = "-" if one.seconds is None else f"{one.seconds:,.1f}"
    return one.rollout, scores or "none", seconds, one.worker or "-", ", ".join(notes) or "-", one.uri or "-"


def _values(one: Measure | CountedReport) -> str:
    precision = "no spread" if one.precision is None else f"precision {one.precision:.4g}"
    return f"estimate {one.estimate:.6g}, {precision}, n {one.n:,}"


def _filter(help: str, metavar: str) -> Any:
    return typer.Option(help=help, metavar=metavar, show_default=False)


def jobs(
    label: Annotated[list[str] | None, _filter("Has this label. Repeat it for more.", "KEY=VALUE")] = None,
    status: Annotated[str | None, _filter("Has this status.", "running|final|incomplete|cancelled")] = None,
    since: Annotated[str | None, _filter("Accepted since this UTC time, or age such as 7d.", "TIME")] = None,
    until: Annotated[str | None, _filter("Accepted before this.", "TIME")] = None,
    search: Annotated[str | None, _filter("Has this in its id.", "TEXT")] = None,
    owner: Annotated[str | None, _filter("Submitted with the token of this name.", "NAME")] = None,
    limit: Annotated[int, typer.Option(min=1, max=limits.MAX_PAGE_JOBS, help="How many to list.")] = 50,
    cursor: Annotated[str | None, typer.Option(help="Go on from an earlier page.")] = None,
    as_json: AsJson = False,
) -> None:
    """List jobs, newest first."""
    filters: dict[str, Any] = {
        "status": status,
        "since": since,
        "until": until,
        "search": search,
        "owner": owner,
    }
    filters["labels"] = labels_in(label or [])
    with clippool.Client() as client:
        page = client.jobs(limit, cursor, **filters)
    if as_json:
        render.print_json(page)
    elif page.jobs:
        _print_page(page)
    else:
        print("No jobs.")
    if page.next and not as_json:
        again = "the same filters, and" if any(filters.values()) else "clippool jobs"
        print(f"For more: {again} --cursor {render.printable(page.next)}")
    if page.partial:
        render.say("Part of the cluster did not answer, so some jobs may be left out.")


def _print_page(page: JobPage) -> None:
    rows = (
        (
            job.id,
            f"{job.status}, stopped at {job.stopped_at:,}" if job.stopped_at else job.status,
            f"{job.shards:,}",
            "-" if job.coverage is None else render.percent(job.coverage),
            "-" if job.estimate is None else f"{job.estimate:.6g}",
            job.accepted_at,
            " ".join(f"{key}={value}" for key, value in (job.labels or {}).items()),
        )
        for job in page.jobs
    )
    render.print_table(("JOB", "STATUS", "SHARDS", "COVERAGE", "ESTIMATE", "ACCEPTED", "LABELS"), rows)
