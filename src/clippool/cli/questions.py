"""The verbs that ask questions of final jobs, or of files."""

import csv
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import astuple

import clippool
from clippool.cli import render
from clippool.cli.evaluations import Baseline, LowerIsBetter, Reader, Two, Unpaired, is_path, with_reader
from clippool.cli.figures import figures
from clippool.cli.options import AsJson
from clippool.cli.parsing import labels_in
from clippool.model.choosing import chosen
from clippool.model.shardset import ShardSet


def register(app: typer.Typer) -> None:
    for verb in rank, regressed, figures, plan:
        app.command()(with_reader(verb))


def rank(
    reader: Reader,
    names: Annotated[
        list[str] | None, typer.Argument(metavar="JOB...", help="Jobs, files or folders.")
    ] = None,
    label: Annotated[
        list[str] | None,
        typer.Option(metavar="KEY=VALUE", help="Also every final job with this label. Repeat it to narrow."),
    ] = None,
    within: Annotated[
        list[str] | None,
        typer.Option(
            metavar="LABEL",
            help="Rank the jobs for each value of this label apart. With --label alone, it is benchmark.",
        ),
    ] = None,
    lower_is_better: LowerIsBetter = False,
    lower_in: Annotated[
        list[str] | None, typer.Option(metavar="VALUE", help="Lower is better for this value of --within.")
    ] = None,
    unpaired: Unpaired = False,
    as_json: AsJson = False,
) -> None:
    """Give each job's estimate and the range of its rank, overall and in each group."""
    listed = []
    if labels := labels_in(label or []):
        with clippool.Client() as client:
            listed = client.jobs_to_rank(labels)
    found = clippool.rank(
        reader.read(names or (), chosen(listed)),
        metric=reader.metric,
        lower_is_better=lower_is_better or lower_in or False,
        within=within or None,
        paired=not unpaired,
        found=listed,
    )
    if as_json:
        render.print_json(found)
        return
    if unlabelled := [one.job for one in found.left_out if one.why == "unlabelled"]:
        render.say(f"Not ranked, for lack of the label that names their table: {render.some(unlabelled)}")
    if odd := [one.job for one in found.left_out if one.why == "without that metric"]:
        render.say(f"Not ranked, for lack of the others' metric: {render.some(odd)}")
    if any(one.lead and one.lead.is_unsplit for one in (found, *found.by_label.values())):
        render.say("Give --within the label that names the benchmark, or '' if there is only one.")
    if found.pending:
        render.say(f"Not ranked, since no job of theirs is final yet: {'; '.join(found.pending)}")
    if found.lacking_metric:
        render.say(f"Not ranked, for lack of that metric: {'; '.join(found.lacking_metric)}")
    if found.metric:
        render.print_fields(None, [("metric", found.metric)])
    for title, table, lead, warning in found.judged():
        print(render.printable(f"{title}: {lead}"))
        rows = (
            (
                one.ranks,
                one.job,
                one.size,
                render.figure(one.estimate, one.stderr),
                render.span(one.interval, one.stderr),
            )
            for one in table
        )
        render.print_table(("RANK", "JOB", "TASKS", "ESTIMATE", "95% INTERVAL"), rows)
        if warning:
            print(warning)
        print()
    print("With 95% confidence, all of these ranges of ranks hold at once.")


def regressed(
    reader: Reader,
    names: Two,
    rate: Annotated[float, typer.Option(help="The share of the listed tasks that may be false.")] = 0.05,
    out: Annotated[
        Path | None, typer.Option(metavar="FILE", dir_okay=False, help="Write every paired task as CSV.")
    ] = None,
    baseline: Baseline = None,
    lower_is_better: LowerIsBetter = False,
    as_json: AsJson = False,
) -> None:
    """List the tasks on which B is worse than A, with links to their transcripts."""
    from clippool.analysis.regressed import TaskChange

    a, b = reader.read_two(names, baseline, with_rollouts=True)
    found = clippool.regressed(a, b, metric=reader.metric, lower_is_better=lower_is_better, rate=rate)
    if out:
        with out.open("w", encoding="utf-8", newline="") as file:
            csv.writer(file).writerows([TaskChange.__struct_fields__, *map(astuple, found.tasks)])
    if as_json:
        render.print_json(found)
        return
    print(render.printable(str(found)))
    rows = [
        [
            one.task,
            f"{one.a:.4g}",
            f"{one.b:.4g}",
            f"{one.q:.2g}",
            one.worker_b + " (in doubt)" * one.doubted,
            one.uri_b or "",
        ]
        for one in found.listed
    ]
    render.print_section(("TASK", "A", "B", "Q", "WORKER IN B", "TRANSCRIPT IN B"), rows)
    if rows and not is_path(names[-1]):
        ranges = ShardSet.of(found.to_rerun).ranges
        shards = ",".join(f"{first}" if first == last else f"{first}-{last}" for first, last in ranges)
        print("\nThis makes a job that keeps the other tasks, and wants only these:")
        print(f"  clippool submit {found.b[:122]}-again --from {found.b} --without-shards {shards}")


def plan(
    reader: Reader,
    names: Annotated[list[str], typer.Argument(metavar="A [B]", help="The pilot: jobs, files or folders.")],
    difference: Annotated[float, typer.Option(help="The difference to show, in the metric's own unit.")],
    power: Annotated[float, typer.Option(help="The chance of showing it.")] = 0.8,
    rollouts: Annotated[
        list[int] | None, typer.Option(help="Rollouts for each task. Repeat it for more. [default: 1 to 50]")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Say how many tasks and rollouts would show a difference, going by a pilot."""
    from clippool.analysis.plan import USUAL_ROLLOUTS

    if len(pilot := reader.read(names)) > 2:
        raise typer.BadParameter(f"a pilot is one job or two, not {len(pilot)}", param_hint="A [B]")
    found = clippool.plan(
        *pilot, difference=difference, power=power, rollouts=rollouts or USUAL_ROLLOUTS, metric=reader.metric
    )
    if as_json:
        render.print_json(found)
        return
    print(f"To show a difference of {difference:g} with a chance of {100 * power:g}%, each job needs:")
    render.print_table(
        ("ROLLOUTS A TASK", "TASKS", "ROLLOUTS IN ALL", f"OR {found.pilot_tasks:,} TASKS SHOW"),
        (
            (one.rollouts, f"{one.tasks:,}", f"{one.tasks * one.rollouts:,}", f"{one.detectable:.2g}")
            for one in found.designs
        ),
    )
    for note in found.notes:
        print(note)
