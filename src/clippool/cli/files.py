"""The verbs that read a team's files: `pool` and `report`."""

import sys
from enum import StrEnum
from itertools import islice
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from clippool.cli import render
from clippool.cli.options import AsJson
from clippool.model import limits
from clippool.model.errors import ClippoolError
from clippool.model.result import Result
from clippool.model.samples import unlisted_name
from clippool.model.shardset import ShardSet
from clippool.model.spec import Spec, check_value_range

if TYPE_CHECKING:
    from clippool.formats import FileReports, Rules, Source

MAX_LISTED_REFUSALS = 100

Files = Annotated[
    list[str] | None,
    typer.Argument(
        metavar="FILE...",
        help="Files or folders of CSV, TSV, JSON, JSON Lines or Parquet, or the output of Inspect AI, "
        "lm-eval, Harbor, tau2-bench, SWE-bench, NeMo Gym or promptfoo. With none, or -, standard input.",
    ),
]
Metrics = Annotated[
    list[str] | None,
    typer.Option(
        "--metric",
        help="A metric, or the column or dotted path of scores. Repeat it for more; the first leads.",
    ),
]
Filter = Annotated[
    str | None, typer.Option("--filter", "--reducer", help="lm-eval's filter, or Inspect's epoch reducer.")
]
GroupBy = Annotated[
    str | None, typer.Option(help="The column, or key of a sample's metadata, that names suites.")
]
ShardBy = Annotated[
    str | None, typer.Option(help="The column, or key of a sample's metadata, that names tasks.")
]
Columns = Annotated[
    list[str] | None,
    typer.Option(
        "--column",
        metavar="ROLE=NAME",
        help="The column or dotted path of the task, rollout, attempt, run, group, worker, score, shard, "
        "suite, uri, seconds or lost, or of a JSON file's records. Repeat it for more. An empty NAME "
        "means none.",
    ),
]
ErrorsMissing = Annotated[
    bool, typer.Option("--errors-missing", help="An error that the harness scores as 0 has no score.")
]
Where = Annotated[
    list[str] | None, typer.Option(metavar="COLUMN=VALUE", help="Read only such rows. Repeat it for more.")
]
OneModel = Annotated[
    bool,
    typer.Option("--one-model", help="The files are of one model, though its settings differ."),
]
ValueRange = Annotated[
    tuple[float, float] | None, typer.Option(metavar="LOW HIGH", help="The range of the first metric.")
]
JobInFile = Annotated[str | None, typer.Option(help="The job to read, of a file with several.")]
Shards = Annotated[
    int | None, typer.Option(min=1, max=limits.MAX_SHARDS, help="How many shards were planned.")
]
SkipInvalid = Annotated[bool, typer.Option("--skip-invalid", help="Leave invalid rows out, and go on.")]


class Weighting(StrEnum):
    auto = "auto"
    precision = "precision"
    shards = "shards"


class Assignment(StrEnum):
    unknown = "unknown"
    random = "random"


class Repeats(StrEnum):
    last = "last"
    rollouts = "rollouts"
    apart = "apart"


RepeatsOption = Annotated[
    Repeats | None,
    typer.Option(
        help="A task's later rows replace the earlier, are more rollouts, or in other files are other tasks."
    ),
]


def _pairs(texts: list[str] | None, option: str, form: str) -> tuple[tuple[str, str], ...]:
    parts = [text.partition("=") for text in texts or ()]
    if not all(name and sign for name, sign, _ in parts):
        raise typer.BadParameter(f"write it as {form}", param_hint=option)
    return tuple((name, value.strip()) for name, _, value in parts)


def rules_of(options: dict[str, Any]) -> "Rules":
    """From the options of `pool` or `report`, by their parameters' names."""
    from clippool.formats import Rules
    from clippool.formats.plan import ROLES

    pairs, roles = _pairs(options["columns"], "--column", "ROLE=NAME"), (*ROLES, "score", "records")
    if unknown := [role for role, _ in pairs if role not in roles]:
        raise typer.BadParameter(f"{unknown[0]!r} is not one of {', '.join(roles)}", param_hint="--column")
    columns = {role: name for role, name in pairs if role != "score"}
    metrics = [*(options["metrics"] or ()), *(name for role, name in pairs if role == "score")]
    as_given = ("job", "shards", "value_range", "skip_invalid", "filter_name", "one_model", "errors_missing")
    return Rules(
        **{name: options[name] for name in as_given if name in options},
        metrics=tuple(dict.fromkeys(metrics)),
        group_by=columns.pop("group", options["group_by"]),
        shard_by=columns.pop("shard", options["shard_by"]),
        records=columns.pop("records", None),
        columns=columns,
        where=_pairs(options["where"], "--where", "COLUMN=VALUE"),
        repeats=options["repeats"] and options["repeats"].value,
    )


def register(app: typer.Typer) -> None:
    app.command()(pool)
    app.command()(report)


def find(paths: list[str] | None) -> "list[Source]":
    from clippool import formats

    paths = paths or ["-"]
    if "-" in paths and sys.stdin.isatty():
        raise typer.BadParameter("give a path, or pipe a file in", param_hint="FILE")
    notes: list[str] = []
    sources = formats.find(paths, notes)
    for note in notes:
        _note(note)
    return sources


def _note(text: str) -> None:
    render.say(f"note: {text}")


def _explain(parts: "list[FileReports]") -> None:
    for plan in dict.fromkeys(str(reports.plan) for reports in parts):
        render.say(f"plan: {plan}")
    for note in dict.fromkeys(note for reports in parts for note in reports.notes):
        _note(note)


def pool(
    files: Files = None,
    job: JobInFile = None,
    metrics: Metrics = None,
    filter_name: Filter = None,
    group_by: GroupBy = None,
    shard_by: ShardBy = None,
    columns: Columns = None,
    where: Where = None,
    repeats: RepeatsOption = None,
    shards: Shards = None,
    rollouts_per_shard: Annotated[
        int | None, typer.Option(min=1, max=10**9, help="The planned n. What a shard lacks is missing.")
    ] = None,
    max_rollouts_per_shard: Annotated[
        int | None, typer.Option(min=1, max=10**9, help="For uneven shards. Larger claims are clipped to it.")
    ] = None,
    value_range: ValueRange = None,
    weighting: Annotated[
        Weighting | None,
        typer.Option(help="As in a job. [default: shards for rollouts and logs, auto for reports]"),
    ] = None,
    assignment: Annotated[
        Assignment, typer.Option(help="`random` if shards were dealt without regard to their content.")
    ] = Assignment.unknown,
    skip_invalid: SkipInvalid = False,
    one_model: OneModel = False,
    errors_missing: ErrorsMissing = False,
    print_spec: Annotated[
        bool,
        typer.Option("--print-spec", help="Print the spec of a job for these files, for `submit --spec`."),
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Pool files of reports or scores, with no server."""
    from clippool.formats import read
    from clippool.formats.running import fitting

    rules = rules_of(locals())
    if value_range:
        check_value_range(value_range)
    sources = find(files)
    reports = read(sources, rules)
    _explain([reports])
    spec = reports.spec_fields(with_names=print_spec)
    sizes = {"rollouts_per_shard": rollouts_per_shard, "max_rollouts_per_shard": max_rollouts_per_shard}
    spec = {name: value for name, value in spec.items() if name not in sizes or not any(sizes.values())}
    spec |= {
        name: value for name, value in (sizes | {"weighting": weighting and weighting.value}).items() if value
    }
    spec["assignment"] = assignment.value
    if print_spec:
        spec |= fitting.fields_for_parts(reports, spec, sources)
        if unlisted_name(0) in spec.get("shard_names", ()):  # another model's list names other tasks
            del spec["shard_names"]
        if "min_coverage" in spec:
            _note(f"min_coverage is {spec['min_coverage']:.3g}, since no more of these files has a score")
        render.print_json(spec)
        return
    result = _pool(reports, spec)
    render.print_result(result, as_json=as_json)
    if spec["weighting"] == "shards":
        _note_uneven(reports, result)
    if reports.names:
        named = {"missing": result.missing, "short": result.short, "outlying": result.flags["outlying"]}
        _name_samples(reports.names, named)
    elif result.missing == {0} and 0 not in reports.invalid:
        _note("shards count from 0, so shard 0 is missing")


def _pool(reports: "FileReports", spec: dict[str, Any]) -> Result:
    from clippool.formats.evaluations import counted_of
    from clippool.pooling import arguments_of, pool_counted

    (shard, values, worker, unscored, provenance), name_of, _ = counted_of(reports, with_samples=False)
    result = pool_counted(
        shard,
        values,
        worker,
        name_of,
        provenance=provenance,
        unscored=unscored,
        conflicting=reports.conflicting,
        **arguments_of(msgspec.convert(spec | {"deadline_s": 1}, Spec)),
    )
    return msgspec.structs.replace(result, flags=result.flags | {"invalid": reports.invalid})


def _note_uneven(reports: "FileReports", result: Result) -> None:
    """Tasks that ran more often than others pull the mean of all rollouts away from the mean of tasks."""
    rows = reports.rows[reports.rows["values"][:, 0, 2] > 0]
    if not len(rows):
        return
    estimates, sizes = rows["values"][:, 0, 0], rows["values"][:, 0, 2] + rows["unscored"]
    by_task, by_rollout = (
        render.figure(mean, result.stderr) for mean in (estimates.mean(), estimates @ sizes / sizes.sum())
    )
    if by_task != by_rollout:
        _note(
            f"shards have {sizes.min():,.0f} to {sizes.max():,.0f} rollouts, and each shard weighs alike. "
            f"By rollout the mean is {by_rollout}, which --weighting auto estimates"
        )


def _name_samples(names: list[str], sets: dict[str, ShardSet]) -> None:
    for kind, shards in sets.items():
        samples = [names[shard] for shard in islice(shards, render.MAX_SHOWN_ITEMS + 1) if shard < len(names)]
        if samples:
            _note(f"{kind} shards, by their names in the file: {render.some(samples)}")


def report(
    files: Files = None,
    job: Annotated[str | None, typer.Option(help="The job, unless the file has a job column.")] = None,
    worker: Annotated[str | None, typer.Option(help="The worker of the rows that name none.")] = None,
    metrics: Metrics = None,
    filter_name: Filter = None,
    group_by: GroupBy = None,
    shard_by: ShardBy = None,
    columns: Columns = None,
    where: Where = None,
    repeats: RepeatsOption = None,
    first_shard: Annotated[
        int | None, typer.Option(min=0, help="For a file with part of a job: the shard that its shard 0 is.")
    ] = None,
    generation: Annotated[
        int,
        typer.Option(min=0, max=limits.MAX_GENERATION, help="For shards run again: what `redo` returned."),
    ] = 0,
    whole_shards: Annotated[
        bool,
        typer.Option(
            "--whole-shards", help="No other file has more of these shards, whatever the job plans."
        ),
    ] = False,
    skip_invalid: SkipInvalid = False,
    one_model: OneModel = False,
    errors_missing: ErrorsMissing = False,
    as_json: AsJson = False,
) -> None:
    """Send files of reports or scores to a job. Sending them again is safe."""
    import asyncio
    import logging

    from clippool.cli import sending

    logging.getLogger("clippool").addHandler(logging.NullHandler())  # each reporter would repeat the error
    rules = rules_of(locals())
    parts = sending.parts_of(find(files), rules, first_shard, whole_shards)
    _explain([part.reports for part in parts])
    saved, refused = 0, list[dict[str, Any]]()
    for part in parts:
        count, unsaved = asyncio.run(sending.send(part, worker, first_shard, generation))
        saved += count
        refused += [
            {"place": part.reports.place(one.shard - (first_shard or 0))}
            | {"job": one.job, "shard": one.shard, "code": one.code, "detail": one.detail}
            for one in sorted(unsaved)[: MAX_LISTED_REFUSALS - len(refused)]
        ]
    lost = sum(len(part.reports.rows) for part in parts) - saved
    if as_json:
        render.print_json({"saved": saved, "unsaved": lost, "refused": refused})
    else:
        print(f"saved {render.count(saved, 'report')}")
    if lost:
        causes = [f"{one['place']}: {one['detail']}" for one in refused[: render.MAX_SHOWN_FAILURES]]
        raise ClippoolError(f"{render.count(lost, 'report')} not saved; {'; '.join(causes)}")
