"""The verb `figures`, and the same options of `compare`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

import clippool
from clippool.cli import render
from clippool.cli.evaluations import Reader
from clippool.cli.options import AsJson
from clippool.model.errors import Invalid

if TYPE_CHECKING:
    from clippool.analysis.evaluation import Evaluation

_EXAMPLES = "Such as pass@5, pass^5, cost/pass, 'p95(seconds)' or 'mean(cost)'."

FigureOption = Annotated[list[str] | None, typer.Option("--figure", help=f"{_EXAMPLES} Repeat it for more.")]
TagsFile = Annotated[
    Path | None,
    typer.Option("--tags", metavar="FILE", dir_okay=False, help="A CSV file with the columns task and tag."),
]


def tags_in(path: Path | None, job: "Evaluation") -> dict[str, list[int]]:
    """One file may serve many jobs, so the tasks that this one lacks are left out."""
    if not path:
        return {}
    from clippool.formats.tags import read_tags

    spec = job.job.spec
    tags, unknown = read_tags(path, names := spec.shard_names or list(map(str, range(spec.shards))), job)
    if not tags:
        raise Invalid(f"{path} tags no task of {job.job.id}, whose first are {render.some(names)}")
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
    from clippool.analysis.compare import caveat_of

    if caveat := caveat_of(job.result.unchecked_workers or ()):
        print(f"unchecked: {caveat}")
