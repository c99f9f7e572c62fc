"""The verbs that ask questions of final jobs, or of files."""

from typing import Annotated

import typer

import clippool
from clippool.cli import render
from clippool.cli.evaluations import LowerIsBetter, Reader, Unpaired, with_reader
from clippool.cli.options import AsJson
from clippool.cli.parsing import labels_in


def register(app: typer.Typer) -> None:
    app.command()(with_reader(rank))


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
        str | None, typer.Option(metavar="LABEL", help="Rank the jobs for each value of this label apart.")
    ] = None,
    lower_is_better: LowerIsBetter = False,
    unpaired: Unpaired = False,
    as_json: AsJson = False,
) -> None:
    """Give each job's estimate and the range of its rank, overall and in each group."""
    from clippool.analysis.rank import lead_of

    jobs = reader.read(names or (), labels_in(label or []), not unpaired)
    found = clippool.rank(
        jobs, metric=reader.metric, lower_is_better=lower_is_better, within=within, paired=not unpaired
    )
    if as_json:
        render.print_json(found)
        return
    if found.metric:
        render.print_fields(None, [("metric", found.metric)])
    for title, table in found.tables():
        print(render.printable(f"{title}: {lead_of(table)}"))
        rows = (
            (
                one.ranks,
                one.job,
                render.figure(one.estimate, one.stderr),
                render.span(one.interval, one.stderr),
            )
            for one in table
        )
        render.print_table(("RANK", "JOB", "ESTIMATE", "95% INTERVAL"), rows)
        print()
    print("With 95% confidence, all of these ranges of ranks hold at once.")
