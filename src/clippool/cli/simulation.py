"""The verbs that put a cluster under simulated load and faults."""

import secrets
from enum import StrEnum
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer import Option

from clippool.cli.options import EXIT_ERROR, AsJson
from clippool.cli.render import print_json, say
from clippool.model.errors import Invalid

if TYPE_CHECKING:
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

WORKLOADS = {
    "staggered": "200 jobs in flight, ending at 20 a second, with slow, crashing and lying workers.",
    "skewed": "The same, with jobs of 1 to 100,000 shards and a few very busy workers.",
    "burst": "All 400,000 reports become ready in one instant.",
    "tenfold": "2,000 jobs in flight, ending at 200 a second, from 1,000 workers.",
    "crowded": "Small jobs beside million-shard jobs, their readers and stalled clients.",
}


def register(app: typer.Typer) -> None:
    from clippool.cli.simulation_capacity import capacity, surge
    from clippool.cli.simulation_faults import chaos, check, record, trials

    app.command()(demo)
    group = typer.Typer(rich_markup_mode=None, invoke_without_command=True, callback=_by_default)
    for name, shape in WORKLOADS.items():
        group.command(name, help=shape)(load)
    for verb in (capacity, surge, chaos, record, check, trials):
        group.command()(verb)
    group.command()(stragglers)
    group.command()(combine)
    app.add_typer(group, name="simulate")


def _by_default(context: typer.Context) -> None:
    """Measure a cluster under simulated load and faults. With no workload, runs staggered.

    It starts a cluster of its own, unless CLIPPOOL_URL names one. Exits 1 if a result fails a check.
    """
    if context.invoked_subcommand is None:
        load(context)


def demo(seed: Seed = None, as_json: AsJson = False) -> None:
    """Run evaluations on a local cluster, with slow, crashing and lying workers, then clean up."""
    from clippool.cli.simulation_text import print_demo
    from clippool.simulate.demo import run_demo

    evaluations = run_demo(or_fresh(seed), say)
    print_json([one._asdict() for one in evaluations]) if as_json else print_demo(evaluations)


def load(
    context: typer.Context,
    jobs: Jobs = None,
    shards: Shards = None,
    workers: Workers = None,
    rate: Rate = None,
    rounds: Rounds = 1,
    duration: Annotated[
        float, Option(min=0, max=10**6, help="Keep starting jobs for this many seconds.")
    ] = 0,
    slow_share: SlowShare = None,
    liars: Annotated[int | None, Option(min=0, help="Lying workers.", show_default="1 in 200")] = None,
    map_s: MapSeconds = None,
    linger_s: Annotated[float | None, Option(min=0, max=60, help="Between a worker's batches.")] = None,
    close: Closing = Close.team,
    transport: Sending = Transport.stream,
    nodes: Nodes = None,
    reducers: Reducers = None,
    processes: Processes = None,
    older: Older = None,
    cluster_cpus: Cpus = None,
    teams: Teams = None,
    audit_share: AuditShare = 1,
    part: Annotated[str, Option(metavar="I/N", help="This machine's share. Part 0 plays the teams.")] = "0/1",
    start_at: Annotated[float | None, Option(help="The Unix time at which all parts start.")] = None,
    progress_s: Annotated[float, Option(min=0.1, help="Seconds between lines of progress.")] = 10,
    seed: Seed = None,
    per_job: PerJob = False,
    as_json: AsJson = False,
) -> None:
    import contextlib
    import os

    from clippool.simulate import run, workload

    given = {"jobs": jobs, "shards": shards, "workers": workers, "rate": rate, "slow_share": slow_share}
    given |= {"liars": liars, "map_s": map_s, "linger_s": linger_s}
    name = context.info_name if context.info_name in WORKLOADS else "staggered"
    loads = workload.rounds_of(
        name, or_fresh(seed), rounds, duration, close=close.value, transport=transport.value, **given
    )
    where = run.Placement.parse(
        part,
        processes=processes,
        teams=teams,
        start_at=start_at,
        progress_every_s=progress_s,
        audit_share=audit_share,
    )
    own = bool(nodes or reducers or older or cluster_cpus or not os.environ.get("CLIPPOOL_URL"))
    if where.parts > 1 and (own or seed is None or start_at is None):
        raise Invalid(
            "--part needs one cluster in CLIPPOOL_URL, and the same --seed and --start-at everywhere"
        )
    if start_at is not None and len(loads) > 1:
        raise Invalid("--start-at times one run: give --duration or more --jobs in place of --rounds")
    say(f"{name}, seed {loads[0].seed}, on {'its own cluster' if own else 'the cluster in CLIPPOOL_URL'}")
    with (
        run.own_cluster(nodes or 3, reducers, older=older, cpus=cluster_cpus)
        if own
        else contextlib.nullcontext() as cluster
    ):
        finish([run.run_round(one, where, cluster, say) for one in loads], per_job, as_json)


def stragglers(
    jobs: Annotated[int, Option(min=1)] = 1,
    shards: Annotated[int, Option(min=1)] = 2000,
    workers: Annotated[int, Option(min=1)] = 600,
    redundancy: Annotated[str, Option(help="none, hedge, replicate:R or parity:K+M.")] = "hedge",
    fault: Annotated[str, Option(help="slow, link, crash, rack or none.")] = "slow",
    share: Annotated[float, Option(help="The share of workers that are faulty.")] = 0.01,
    shard_s: Annotated[
        float | None, Option(help="A healthy shard's seconds.", show_default="2, or 0.2 over 10 jobs")
    ] = None,
    ignore_seeds: Annotated[
        bool, Option("--ignore-seeds", help="Each attempt draws its own rollouts.")
    ] = False,
    rounds: Annotated[int, Option(min=1)] = 1,
    reducers: Reducers = None,
    seed: Seed = None,
    as_json: AsJson = False,
) -> None:
    """Our workers run the shards, and some are slow. Prints the stretch and the extra rollouts."""
    from clippool.simulate.stragglers import Scenario, run_stragglers

    given: dict[str, Any] = {"jobs": jobs, "shards": shards, "workers": workers, "redundancy": redundancy}
    given |= {"fault": fault, "share": share, "follow_seeds": not ignore_seeds}
    given["shard_s"] = (2.0 if jobs <= 10 else 0.2) if shard_s is None else shard_s
    scenario = Scenario(seed=or_fresh(seed), **given)
    say(f"stragglers, seed {scenario.seed}")
    figures = run_stragglers(scenario, rounds, reducers, say)
    print_json(figures) if as_json else print("\n".join(figures.lines()))


def combine(
    files: Annotated[list[Path], typer.Argument(help="The --json output of every --part.")],
    as_json: AsJson = False,
) -> None:
    """Sum up a run from several machines, and check every part's saved reports against the results."""
    from clippool.simulate import parts

    show(parts.combine(files), as_json)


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
