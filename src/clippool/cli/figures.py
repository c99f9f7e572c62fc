"""The verb `figures`, and the same options of `compare`."""

import csv
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

import clippool
from clippool.cli import render
from clippool.cli.evaluations import Reader
from clippool.cli.options import AsJson
from clippool.model.errors import Invalid
from clippool.model.samples import short_name

if TYPE_CHECKING:
    from clippool.analysis.evaluation import Evaluation

_EXAMPLES = "Such as pass@5, pass^5, cost/pass, 'p95(seconds)' or 'mean(cost)'."

FigureOption = Annotated[list[str] | None, typer.Option("--figure", help=f"{_EXAMPLES} Repeat it for more.")]
TagsFile = Annotated[
    Path | None,
    typer.Option("--tags", metavar="FILE", dir_okay=False, help="A CSV file with the columns task and tag."),
]


def tags_in(path: Path | None, job: "Evaluation") -> dict[str, list[int | str]]:
    """One file may serve many jobs, so the tasks that this one lacks are left out."""
    if not path:
        return {}
    try:
        with path.open(encoding="utf-8-sig", newline="") as file:
            header, *rows = [[cell.strip() for cell in row] for row in csv.reader(file) if any(row)] or [[]]
    except (UnicodeDecodeError, csv.Error) as error:
        raise Invalid(f"{path} is no CSV file in UTF-8: {error}") from None
    if not {"task", "tag"} <= set(header := [name.lower() for name in header]):
        raise Invalid(f"{path} needs the columns task and tag, and has {header}")
    spec, tags, unknown = job.job.spec, dict[str, list[int | str]](), []
    shard_of = {name: at for at, name in enumerate(spec.shard_names or map(str, range(spec.shards)))}
    for row in (dict(zip(header, cells, strict=False)) for cells in rows):
        task = row.get("task", "")
        if (shard := shard_of.get(task, shard_of.get(short_name(task)))) is None:
            unknown.append(task)
        elif tag := row.get("tag"):
            tags.setdefault(tag, []).append(shard)
    if not tags:
        raise Invalid(f"{path} tags no task of {job.job.id}, whose first are {render.some(list(shard_of))}")
    if unknown:
        render.say(
            f"note: {job.job.id} lacks {render.count(len(unknown), 'task')} of {path}: {render.some(unknown)}"
        )
    return tags


def figures(
    reader: Reader,
    name: Annotated[str, typer.Argument(metavar="JOB", help="A job, a file or a folder.")],
    wanted: Annotated[list[str] | None, typer.Argument(metavar="FIGURE...", help=_EXAMPLES)] = None,
    tags: TagsFile = None,
    as_json: AsJson = False,
) -> None:
    """Give pass@k, pass^k, ratios and quantiles with 95% intervals: overall, by group and by tag."""
    job, *others = reader.read([name], with_rollouts=bool(wanted))
    if others:
        raise typer.BadParameter("figures takes one model: choose it with --where", param_hint="--split-by")
    found = clippool.figures(job, *wanted or (), tags=tags_in(tags, job), metric=reader.metric)
    if as_json:
        render.print_json(found)
        return
    rows = [
        (
            figure,
            title,
            f"{one.tasks:,}",
            render.figure(one.estimate, one.stderr),
            render.span(one.interval, one.stderr),
            "any" if one.clip_bound is None else f"{one.clip_bound:.2g}",
        )
        for figure, whole in found.items()
        for title, one in [
            ("all", whole),
            *((f"group {group}", one) for group, one in whole.by_group.items()),
            *((f"tag {tag}", one) for tag, one in whole.by_tag.items()),
        ]
    ]
    render.print_table(("FIGURE", "OF", "TASKS", "ESTIMATE", "95% INTERVAL", "ONE REPORT'S EFFECT"), rows)
