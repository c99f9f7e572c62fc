"""The verbs that check results: verify and compare."""

import sys
from functools import partial
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import asdict

import clippool
from clippool.cli import render
from clippool.cli.doubts import NOTICEABLE_STDERRS, remedy_for_missing, scored_otherwise
from clippool.cli.evaluations import Baseline, LowerIsBetter, Reader, Two, Unpaired, with_reader
from clippool.cli.figures import FigureOption, TagsFile, tags_in
from clippool.cli.options import EXIT_ERROR, EXIT_OF_GATE, AsJson, JobId
from clippool.model.codec import to_json
from clippool.model.errors import Conflict, Expired, Forbidden, NotFound, Unavailable
from clippool.model.job import Job

if TYPE_CHECKING:
    from clippool.analysis.audit import Counted
    from clippool.analysis.compare import Comparison, Difference

MAX_SHOWN_CHARS = 60


def register(app: typer.Typer) -> None:
    app.command()(verify)
    app.command()(with_reader(compare))


def verify(job_id: JobId, as_json: AsJson = False) -> None:
    """Recompute a result from its counted reports. Exit 1 if they differ."""
    from clippool.analysis import audit

    with clippool.Client() as client:
        handle = client.job(job_id)
        job = handle.status()
        verdict = audit.verify(job, handle.reports() if job.result else [], _baseline_of(job, client))
    reports = render.count(verdict.reports, "counted report")
    if as_json:
        render.print_json(verdict)
    elif verdict.matches and verdict.recompute_with:
        print(f"{job.id}: the {job.status} result's shards and coverage match its {reports}")
        print(f"Another estimator pooled it. To recompute its figures, use {verdict.recompute_with}.")
    elif verdict.matches:
        print(f"{job.id}: the {job.status} result matches its {reports}")
    else:
        print(f"{job.id}: the result DOES NOT MATCH its {reports}")
        rows = ((one.field, _shown(one.stored), _shown(one.recomputed)) for one in verdict.mismatches)
        render.print_table(("FIELD", "STORED", "RECOMPUTED"), rows)
    for _, spent in render.spent_fields(job.result) if job.result and not as_json else ():
        print(f"It spent {spent}. That is its workers' word, which its reports cannot confirm.")
    if verdict.outdated and not as_json:
        print("\nToday's estimator does not bear out these figures. Pool the job again, with from_job.")
        rows = ((one.field, _shown(one.stored), _shown(one.recomputed)) for one in verdict.outdated)
        render.print_table(("FIELD", "STORED", "TODAY"), rows)
    if not verdict.matches:
        raise typer.Exit(EXIT_ERROR)


def _baseline_of(job: Job, client: "clippool.Client") -> "Counted | None":
    if job.status != "final" or not job.spec.stop or not job.spec.stop.baseline:
        return None
    handle = client.job(job.spec.stop.baseline)
    try:
        return handle.status(), handle.reports()
    except (Conflict, Expired, Forbidden, NotFound, Unavailable) as error:
        print(f"The baseline is taken as the job's spec holds it, since: {error}", file=sys.stderr)
        return None


def _shown(value: object) -> str:
    text = to_json(value).decode()
    return text if len(text) <= MAX_SHOWN_CHARS else f"{text[:MAX_SHOWN_CHARS]}..."


def compare(
    reader: Reader,
    names: Two,
    figure: FigureOption = None,
    tags: TagsFile = None,
    margin: Annotated[
        float | None,
        typer.Option(
            "--fail-if-worse",
            metavar="MARGIN",
            help="Exit 0 only if B is shown not to be worse by more than this: 4 if it is, and 5 if unclear.",
        ),
    ] = None,
    each_group: Annotated[
        bool, typer.Option("--each-group", help="With --fail-if-worse: that must be shown in every group.")
    ] = False,
    baseline: Baseline = None,
    lower_is_better: LowerIsBetter = False,
    unpaired: Unpaired = False,
    as_json: AsJson = False,
) -> None:
    """Give B minus A with a 95% interval, for each metric and group, paired where both ran the same tasks."""
    from clippool.analysis.gate import gate

    if margin is None and (each_group or lower_is_better):
        raise typer.BadParameter("--each-group and --lower-is-better need it", param_hint="--fail-if-worse")
    if unpaired and (figure or tags):
        raise typer.BadParameter("--figure and --tags need paired tasks", param_hint="--unpaired")
    if margin is not None and (figure or tags):
        raise typer.BadParameter(
            "it tests a metric's mean, and no figure or tag", param_hint="--fail-if-worse"
        )
    if margin is not None and len(names) == 1 and not baseline:  # logs come in the order that they began
        raise typer.BadParameter("give A and B, or --split-by with --baseline", param_hint="--fail-if-worse")
    a, b = reader.read_two(names, baseline, with_rollouts=bool(figure))
    comparison, verdict, figures = (
        clippool.compare(a, b, paired=not unpaired, metrics=reader.metrics),
        None,
        {},
    )
    if figure or tags:
        figures = clippool.compare_figures(a, b, *figure or (), tags=tags_in(tags, a), metric=reader.metric)
    if margin is not None:
        verdict = gate(comparison, margin, lower_is_better=lower_is_better, each_group=each_group)
    if as_json:
        more = {"gate": verdict, "figures": figures or None}
        render.print_json(asdict(comparison) | {name: one for name, one in more.items() if one is not None})
    else:
        first, second = (
            scored_otherwise(one.result, one.result.metrics.get(reader.metric or "", one.result))
            for one in (a, b)
        )
        _print_comparison(comparison, remedy_for_missing([name for name in first if name in second]))
        _print_figures(figures, comparison.b)
    if verdict is not None:
        if not as_json:
            print(f"\n{render.printable(verdict.text)}")
        raise typer.Exit(EXIT_OF_GATE[verdict.outcome])


def _print_comparison(comparison: "Comparison", if_missing: str) -> None:
    a, b, stderr = comparison.a, comparison.b, comparison.stderr
    figure = partial(render.figure, stderr=stderr)
    fields = [("metric", name) for name in list(comparison.metrics)[:1]]
    fields += [
        ("difference", f"{figure(comparison.difference)}  (standard error {figure(stderr)})"),
        ("95% interval", render.span(comparison.interval, stderr)),
        ("estimates", f"{figure(comparison.estimate_a)} for {a}, {figure(comparison.estimate_b)} for {b}"),
        ("method", comparison.method),
    ]
    fields += [("stop", sentence) for sentence in comparison.stopped]
    if comparison.unchecked:
        fields.append(("unchecked", comparison.unchecked))
    if comparison.other_code:
        fields.append(("versions differ", comparison.other_code))
    if comparison.other_reading is not None:
        fields.append(("other reading", figure(comparison.other_reading)))
    if comparison.doubted_workers:
        fields.append(("doubted workers", f"{render.some(comparison.doubted_workers)}  (allowed for)"))
    if comparison.left_out:
        fields.append(("left out", f"{render.shard_list(comparison.left_out)}  (a job distrusted them)"))
    render.print_fields(f"{b} minus {a}: {comparison.finding(b)}", fields)
    for heading, parts in (("GROUP", comparison.by_group), ("METRIC", comparison.metrics)):
        header = (heading, "DIFFERENCE", "95% INTERVAL", "FINDING")
        if heading == "GROUP" or len(parts) > 1:
            render.print_section(header, _rows(parts, b))
    moved = [
        [one.name, f"{one.a:.4g}", f"{one.b:.4g}"] for one in comparison.changed[: render.MAX_SHOWN_ITEMS]
    ]
    render.print_section(("MOVED MOST", "A", "B"), moved)
    wide = {cause for cause, width in comparison.widened.items() if width > NOTICEABLE_STDERRS * stderr}
    if "undecided" in wide:
        other = comparison.other_reading
        reading = "" if other is None else f" (the other reading is {figure(other)})"
        print(
            f"\nThe interval is wide because some reports may be faulty, or may be of other tasks{reading}: "
            "declare the suites as groups, or run the doubtful shards again on other workers."
        )
    if "sizes" in wide:
        print(
            "\nThe interval is wide because the number of rollouts varies with the score: "
            'if tasks should count alike, submit the jobs with weighting="shards".'
        )
    if "redrawn" in wide:
        print("\nThe interval is wide because reruns stand in for lost draws: each job's result says why.")
    if "missing" in wide:
        print(f"\nThe interval is wide because a job lacks some shards or rollouts: {if_missing}.")


def _print_figures(figures: "dict[str, Difference]", b: str) -> None:
    parts: dict[str, Difference] = {}
    for name, whole in figures.items():
        parts[name] = whole
        parts |= {f"{name} of group {group}": one for group, one in whole.by_group.items()}
        parts |= {f"{name} of tag {tag}": one for tag, one in whole.by_tag.items()}
    render.print_section(("FIGURE", "DIFFERENCE", "95% INTERVAL", "FINDING"), _rows(parts, b))


def _rows(parts: "dict[str, Difference]", b: str) -> list[list[str]]:
    from clippool.analysis.compare import findings

    return [
        [name, render.figure(one.difference, one.stderr), render.span(one.interval, one.stderr), said]
        for (name, one), said in zip(parts.items(), findings(parts, b).values(), strict=True)
    ]
