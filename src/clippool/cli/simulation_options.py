"""The options and the output that the `simulate` verbs share."""

import contextlib
import os
import secrets
from enum import StrEnum
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer import Option

from clippool.cli.options import EXIT_ERROR
from clippool.cli.render import print_json

if TYPE_CHECKING:
    from clippool.node.local import LocalCluster
    from clippool.simulate.run import Round


class Close(StrEnum):
    team = "team"
    expect = "expect"
    inferred = "inferred"


class Transport(StrEnum):
    stream = "stream"
    json = "json"


Seed = Annotated[int | None, Option(min=0, max=2**62, help="Repeats a run.", show_default="fresh")]
Jobs = Annotated[int | None, Option(min=1, max=10**6, help="Jobs in flight, and in a round.")]
Shards = Annotated[int | None, Option(min=1, help="Shards a job; for skewed, of the largest.")]
Workers = Annotated[int | None, Option(min=1, max=10**5, help="Workers, each with its own connection.")]
Rate = Annotated[float | None, Option(help="Jobs a second.")]
Rounds = Annotated[int, Option(min=1, help="Rounds of jobs. A p99 needs 2,000 jobs in all.")]
SlowShare = Annotated[
    float | None, Option(min=0, max=0.5, help="Workers 20x slow. At 0, a job's reports are ready together.")
]
MapSeconds = Annotated[float | None, Option(min=0, max=86_400, help="A healthy map phase, in seconds.")]
Closing = Annotated[
    Close, Option(help="The team calls close, plainly or with expect, or the end is inferred.")
]
Sending = Annotated[Transport, Option(help="The SDK's stream, or plain JSON over HTTP.")]
Nodes = Annotated[int | None, Option(min=3, max=12, help="Nodes of its own cluster.", show_default="3")]
Reducers = Annotated[int | None, Option(min=1, help="Reducers a node.", show_default="by cores")]
Processes = Annotated[
    int | None, Option(min=1, help="Processes that hold the workers.", show_default="by rate")
]
Older = Annotated[str | None, Option(metavar="PYTHONPATH", help="Where an older release is installed.")]
Cpus = Annotated[str | None, Option(metavar="LIST", help="The cores of its own cluster, such as 0-11.")]
Teams = Annotated[
    int | None, Option(min=1, max=64, help="Processes that submit and wait.", show_default="by rate")
]
AuditShare = Annotated[float, Option(min=0.001, max=1, help="The share of final jobs to audit.")]
PerJob = Annotated[bool, Option("--per-job", help="With --json, add each job's latency.")]


def needs_own_cluster(*options: object) -> bool:
    return any(options) or not os.environ.get("CLIPPOOL_URL")


def cluster_for(
    nodes: int | None, reducers: int | None, older: str | None, cpus: str | None
) -> "contextlib.AbstractContextManager[LocalCluster | None]":
    from clippool.simulate.run import own_cluster

    if needs_own_cluster(nodes, reducers, older, cpus):
        return own_cluster(nodes or 3, reducers, older=older, cpus=cpus)
    return contextlib.nullcontext()


def or_fresh(seed: int | None) -> int:
    return secrets.randbelow(10**9) if seed is None else seed


def finish(rounds: "list[Round]", per_job: bool, as_json: bool) -> None:
    from clippool.simulate.run import summarize

    show(summarize(rounds, per_job=per_job), as_json)


def show(summary: dict[str, Any], as_json: bool) -> None:
    from clippool.cli.simulation_text import print_load

    print_json(summary) if as_json else print_load(summary)
    if not summary["valid"]:
        raise typer.Exit(EXIT_ERROR)
