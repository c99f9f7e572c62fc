"""The verb that exports a job's rollouts, or lists those that it still wants."""

import csv
import sys
from contextlib import nullcontext
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

import clippool
from clippool.cli import render
from clippool.cli.options import AsJson, JobId

if TYPE_CHECKING:
    from clippool.client.api.rollout_table import RolloutTable


def register(app: typer.Typer) -> None:
    app.command()(rollouts)


def rollouts(
    job_id: JobId,
    out: Annotated[
        Path | None,
        typer.Option(metavar="FILE", dir_okay=False, help="Write to this .csv or .parquet file."),
    ] = None,
    wanted: Annotated[
        bool, typer.Option("--wanted", help="Print SHARD ROLLOUT GENERATION for each that is still to run.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Print a job's rollouts as CSV, with their tasks, scores and links. The job may be running."""
    if out and (wanted or as_json):
        raise typer.BadParameter("it does not go with --wanted or --json", param_hint="--out")
    if out and out.suffix.lower() not in (".csv", ".parquet"):
        raise typer.BadParameter("its name must end in .csv or .parquet", param_hint="--out")
    with clippool.Client() as client:
        if wanted:
            to_run = client.job(job_id).wanted_rollouts()
            if as_json:
                render.print_json({"rollouts": to_run, "generation": to_run.generation})
            else:
                sys.stdout.writelines(f"{shard} {rollout} {to_run.generation}\n" for shard, rollout in to_run)
            return
        found = client.job(job_id).rollouts()
    if as_json:
        render.print_json({"rollouts": list(found)})
    elif out and out.suffix.lower() == ".parquet":
        table = found.to_arrow()
        import pyarrow.parquet

        with out.open("wb") as file:  # pyarrow would take some names for addresses
            pyarrow.parquet.write_table(table, file)
    else:
        _write_csv(found, out)
    if out:
        render.say(f"Wrote {render.count(len(found), 'rollout')} to {out}.")


def _write_csv(found: "RolloutTable", out: Path | None) -> None:
    columns = found.to_dict()
    with out.open("w", encoding="utf-8", newline="") if out else nullcontext(sys.stdout) as file:
        writer = csv.writer(file)
        writer.writerow(columns)
        writer.writerows(zip(*columns.values(), strict=True))
