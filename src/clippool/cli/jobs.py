"""The verbs of a job's life: submit, status, result, close, redo and cancel."""

import os
from contextlib import suppress
from pathlib import Path
from typing import Annotated, Any

import typer

import clippool
from clippool.cli import render
from clippool.cli.looking import forecast_fields
from clippool.cli.options import EXIT_INCOMPLETE, AsJson, JobId
from clippool.cli.parsing import labels_in, metrics_in, named_shards_in, shards_in
from clippool.cli.steering import cancel_labelled
from clippool.cli.waiting import wait_for
from clippool.model import limits
from clippool.model.codec import from_json
from clippool.model.errors import Conflict, Invalid, Unavailable
from clippool.model.job import Job

Wait = Annotated[bool, typer.Option("--wait", help="Wait until the job closes, and print its result.")]
Timeout = Annotated[
    float | None, typer.Option(min=0, metavar="SECONDS", help="Give up waiting after this long.")
]


def register(app: typer.Typer) -> None:
    for verb in (submit, status, result, close, redo, cancel):
        app.command()(verb)


def _show(job: Job, as_json: bool) -> None:
    render.print_job(job, as_json=as_json)
    if job.status in ("incomplete", "cancelled"):
        raise typer.Exit(EXIT_INCOMPLETE)


def _show_result(client: "clippool.Client", job_id: str, timeout_s: float | None, as_json: bool) -> None:
    job = wait_for(client.job(job_id), timeout_s)
    _show(job, as_json)
    if job.status == "running":
        raise clippool.StillRunning.after(timeout_s or 0, job)


def _json_of(name: str, text: bytes, kind: Any) -> Any:
    try:
        return from_json(text.removeprefix(b"\xef\xbb\xbf"), kind)
    except Invalid as error:
        raise Invalid(f"{name}: {error}") from None


def _spec_in(path: Path) -> dict[str, Any]:
    with path.open("rb") as file:
        text = file.read(limits.MAX_BODY_BYTES + 1)
    if len(text) > limits.MAX_BODY_BYTES:
        raise Invalid(f"{path} is too large for a spec")
    spec: dict[str, Any] = _json_of(str(path), text, dict[str, Any])
    return spec


def _option(help: str, metavar: str, *names: str) -> Any:
    return typer.Option(*names, help=help, metavar=metavar, show_default=False)


def submit(
    job_id: JobId,
    shards: Annotated[int | None, _option("How many shards the job has.", "N")] = None,
    deadline_s: Annotated[
        float | None, _option("When the job closes at the latest.", "SECONDS", "--deadline-s", "--deadline")
    ] = None,
    min_coverage: Annotated[
        float | None, _option("The share of shards that a final result needs: 0.98 if not given.", "SHARE")
    ] = None,
    rollouts_per_shard: Annotated[
        int | None, _option("The rollouts of every shard. Any that a report lacks are missing.", "N")
    ] = None,
    max_rollouts_per_shard: Annotated[
        int | None, _option("For shards that differ in size: the most rollouts that one has.", "N")
    ] = None,
    value_range: Annotated[tuple[float, float] | None, _option("The range of a score.", "LOW HIGH")] = None,
    weighting: Annotated[
        str | None,
        _option(
            "'precision' always weighs by claimed precision, and 'shards' counts each alike.",
            "auto|precision|shards",
        ),
    ] = None,
    close: Annotated[
        str | None,
        _option(
            "'auto' infers the end of the map phase. It is the default only with --min-coverage. "
            "'hold' waits for `close` even with every shard.",
            "auto|manual|hold",
        ),
    ] = None,
    group: Annotated[
        list[str] | None,
        _option("A suite and its shards, such as swe=0-499. Repeat it for each.", "NAME=SHARDS"),
    ] = None,
    assignment: Annotated[
        str | None,
        _option("'random' if shards were dealt without regard to their content.", "unknown|random"),
    ] = None,
    metric: Annotated[
        list[str] | None,
        _option(
            "A metric, such as cost or pass=0:1. Repeat it for each; the first leads.", "NAME[=LOW:HIGH]"
        ),
    ] = None,
    judge: Annotated[
        list[str] | None, _option("Test workers on this metric too, as on the first. Repeat it.", "METRIC")
    ] = None,
    own_scores: Annotated[
        bool, typer.Option("--own-scores", help="The scores come from your own harness, so none is cut.")
    ] = False,
    stop_half_width: Annotated[
        float | None, _option("Stop once the first metric's interval is this narrow.", "WIDTH")
    ] = None,
    stop_baseline: Annotated[
        str | None,
        _option("Stop once it is better or worse than this final job, or within the margin.", "JOB"),
    ] = None,
    stop_margin: Annotated[float | None, _option("A difference too small to matter.", "MARGIN")] = None,
    task: Annotated[
        str | None, _option("The function that `clippool worker` runs.", "MODULE:FUNCTION")
    ] = None,
    task_version: Annotated[str | None, _option("Only workers of this version get shards.", "TEXT")] = None,
    priority: Annotated[int | None, _option("Workers serve a higher one first.", "N")] = None,
    preempts: Annotated[
        bool, typer.Option("--preempts", help="It may stop your running rollouts of lower priority.")
    ] = False,
    affinity: Annotated[
        str | None, _option("What workers load for it, such as a checkpoint. They stay with one.", "TEXT")
    ] = None,
    needs: Annotated[
        list[str] | None, _option("What a worker must have, such as gpu. Repeat it for more.", "NAME")
    ] = None,
    group_needs: Annotated[
        list[str] | None, _option("The same for one group, such as vision=gpu. Repeat it.", "GROUP=NAME")
    ] = None,
    budget: Annotated[
        list[str] | None,
        _option("Start nothing once so much is spent, such as dollars=50. Repeat it.", "UNIT=N"),
    ] = None,
    max_attempts: Annotated[int | None, _option("Failures before a rollout is given up.", "N")] = None,
    seeded: Annotated[
        bool, typer.Option("--seeded", help="A rollout gives the same score whenever it runs.")
    ] = False,
    rollout_timeout_s: Annotated[float | None, _option("Stop a rollout that runs longer.", "SECONDS")] = None,
    score_on_timeout: Annotated[float | None, _option("For a rollout that is stopped so.", "SCORE")] = None,
    score_on_error: Annotated[float | None, _option("For a rollout that raises.", "SCORE")] = None,
    cleanup_s: Annotated[float | None, _option("For a stopped rollout to clean up.", "SECONDS")] = None,
    max_running: Annotated[int | None, _option("The most rollouts to run at once.", "N")] = None,
    limit: Annotated[
        list[str] | None, _option("A named limit to keep to. Repeat it for more.", "NAME")
    ] = None,
    params: Annotated[str | None, _option("Given to the task as shard.params.", "JSON")] = None,
    redundancy: Annotated[str | None, _option("none, hedge, replicate:R or parity:K+M.", "POLICY")] = None,
    seed: Annotated[int | None, _option("Fixes the rollout seeds.", "N")] = None,
    shared_with: Annotated[
        list[str] | None, _option("Another team that may read it. Repeat it for more.", "TEAM")
    ] = None,
    label: Annotated[
        list[str] | None, _option("A label of your own. Repeat it for more.", "KEY=VALUE")
    ] = None,
    from_job: Annotated[
        str | None,
        _option("Take over this closed job's spec and reports. --shards may add to it.", "OLD", "--from"),
    ] = None,
    without_worker: Annotated[
        list[str] | None,
        _option(
            "With --from: leave out its reports. Repeat it for more.",
            "NAME",
            "--without-worker",
            "--without-workers",
        ),
    ] = None,
    without_shards: Annotated[
        list[str] | None, _option("With --from: leave out these, such as 3,10-19.", "SHARDS")
    ] = None,
    spec_file: Annotated[
        Path | None, _option("A JSON spec, which other options override.", "FILE", "--spec")
    ] = None,
    exist_ok: Annotated[
        bool, typer.Option("--exist-ok", help="If this same job has closed already, show it and do not fail.")
    ] = False,
    wait: Wait = False,
    timeout: Timeout = None,
    as_json: AsJson = False,
) -> None:
    """Submit a job. The same one again changes nothing while it runs, and fails once it has closed."""
    goal = {"half_width": stop_half_width, "baseline": stop_baseline, "margin": stop_margin}
    given = {
        "shards": shards,
        "deadline_s": deadline_s,
        "min_coverage": min_coverage,
        "rollouts_per_shard": rollouts_per_shard,
        "max_rollouts_per_shard": max_rollouts_per_shard,
        "value_range": value_range,
        "weighting": weighting,
        "close": close,
        "task": task,
        "params": None if params is None else _json_of("--params", os.fsencode(params), Any),
        "redundancy": redundancy,
        "seed": seed,
        "shared_with": shared_with or None,
        "labels": labels_in(label) if label else None,
        "from_job": from_job,
        "groups": named_shards_in(group, "--group") if group else None,
        "assignment": assignment,
        "metrics": metrics_in(metric) if metric else None,
        "own_scores": own_scores or None,
        "stop": {name: value for name, value in goal.items() if value is not None} or None,
        "task_version": task_version,
        "priority": priority,
        "preempts": preempts or None,
        "affinity": affinity,
        "needs": needs or None,
        "group_needs": _needs_by_group(group_needs) if group_needs else None,
        "max_attempts": max_attempts,
        "seeded": seeded or None,
        "rollout_timeout_s": rollout_timeout_s,
        "score_on_timeout": score_on_timeout,
        "score_on_error": score_on_error,
        "cleanup_s": cleanup_s,
        "max_running": max_running,
        "budget": _budget_in(budget) if budget else None,
        "limits": limit or None,
        "without_workers": without_worker or None,
        "without_shards": shards_in(",".join(without_shards), "--without-shards") if without_shards else None,
    }
    spec = _spec_in(spec_file) if spec_file else {}
    spec |= {name: value for name, value in given.items() if value is not None}
    for name in judge or ():
        metrics = spec.get("metrics")
        if not isinstance(metrics, dict) or not isinstance(metrics.get(name), dict):
            raise typer.BadParameter(f"{name!r} is not one of the job's metrics", param_hint="--judge")
        metrics[name]["judge"] = True
    if reserved := spec.keys() & {"id", "exist_ok", "timeout"}:
        raise Invalid(f"{spec_file}: a spec has no field `{reserved.pop()}`")
    for name in ("shards", "deadline_s"):
        if name not in spec and not spec.get("from_job"):
            raise typer.BadParameter("it is required", param_hint=f"--{name.replace('_', '-')}")
    with clippool.Client() as client:
        handle = client.submit(job_id, exist_ok=exist_ok, **spec)
        if wait:
            _show_result(client, job_id, timeout, as_json)
        else:
            _show(handle.status(), as_json)


def _needs_by_group(pairs: list[str]) -> dict[str, list[str]]:
    needs: dict[str, list[str]] = {}
    for pair in pairs:
        group, _, need = pair.rpartition("=")
        if not (group and need):
            raise typer.BadParameter(f"{pair!r} is not GROUP=NAME", param_hint="--group-needs")
        needs.setdefault(group, []).append(need)
    return needs


def _budget_in(pairs: list[str]) -> dict[str, float]:
    try:
        budget = {unit: float(amount) for unit, amount in (pair.split("=") for pair in pairs)}
    except ValueError:
        raise typer.BadParameter("it takes UNIT=N, such as dollars=50", param_hint="--budget") from None
    if len(budget) < len(pairs):
        raise typer.BadParameter("give each unit once", param_hint="--budget")
    return budget


def status(job_id: JobId, as_json: AsJson = False) -> None:
    """Show a job as it stands: its progress and time left, or its result."""
    with clippool.Client() as client:
        _show(job := client.job(job_id).status(), as_json)
        if job.progress and not as_json:
            with suppress(Conflict, Unavailable):  # it has closed since, or the node is too busy to look
                fields = forecast_fields(client.job(job_id).peek(), with_outlook=not job.progress.waiting_for)
                render.print_fields("forecast", fields)


def result(job_id: JobId, timeout: Timeout = None, as_json: AsJson = False) -> None:
    """Wait until a job closes, and show its result."""
    with clippool.Client() as client:
        _show_result(client, job_id, timeout, as_json)


def close(
    job_id: JobId,
    expect: Annotated[
        int | None, _option("How many shards were computed: close once they are in.", "N")
    ] = None,
    expect_shards: Annotated[
        list[str] | None, _option("The same by their ids, such as 0-16,18-99.", "SHARDS")
    ] = None,
    wait: Wait = False,
    timeout: Timeout = None,
    as_json: AsJson = False,
) -> None:
    """Say that a job's map phase has ended."""
    if expect is not None and expect_shards is not None:
        raise typer.BadParameter("give it or --expect-shards, not both", param_hint="--expect")
    expected = expect if expect_shards is None else shards_in(",".join(expect_shards), "--expect-shards")
    with clippool.Client() as client:
        client.job(job_id).close(expected)
        if wait:
            _show_result(client, job_id, timeout, as_json)
        else:
            _show(client.job(job_id).status(), as_json)


def redo(
    job_id: JobId,
    shards: Annotated[
        list[str] | None, _option("Shards, such as 17,40-49.", "SHARDS", "--shards", "--shard")
    ] = None,
    worker: Annotated[
        list[str] | None,
        _option("Every shard that it reported. Repeat it for more.", "NAME", "--worker", "--workers"),
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Make some of an open job's reports void, so that reruns replace them."""
    if shards is None and not worker:
        raise typer.BadParameter("say what to redo", param_hint="--shards or --worker")
    with clippool.Client() as client:
        redone = client.job(job_id).make_void(shards_in(",".join(shards or ()), "--shards"), worker or ())
    if as_json:
        render.print_json(redone)
        return
    fields = [
        ("void", render.shard_list(redone.shards) if redone.shards else "no shard"),
        ("from workers", render.some(redone.workers) or "none"),
        ("generation", f"{redone.generation}  (reruns must report with it; `clippool worker` does)"),
    ]
    if redone.rollouts:
        fields.insert(1, ("also void", f"{render.count(len(redone.rollouts), 'rollout')} of other shards"))
    render.print_fields(f"{job_id}: redo", fields)


def cancel(
    job_id: Annotated[str | None, typer.Argument(metavar="JOB", help="The job's id.")] = None,
    label: Annotated[
        list[str] | None,
        _option("In place of JOB: your open jobs with this label. Repeat it for more.", "KEY=VALUE"),
    ] = None,
    owner: Annotated[str | None, _option("With --label, for an admin: this team's jobs.", "NAME")] = None,
    yes: Annotated[bool, typer.Option("--yes", help="With --label: do not ask first.")] = False,
    as_json: AsJson = False,
) -> None:
    """Cancel a job, or all of yours with some labels. One that has closed stays as it is."""
    if label and job_id is None:
        if len(labels := labels_in(label)) < len(set(label)):
            raise typer.BadParameter("a job has only one value for each label", param_hint="--label")
        cancel_labelled(labels, owner, yes, as_json)
    elif job_id is None or label or owner is not None:
        raise typer.BadParameter("give either a job's id or --label")
    else:
        with clippool.Client() as client:
            render.print_job(client.job(job_id).cancel(), as_json=as_json)
