"""The verbs that put a cluster under simulated load and faults."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from clippool.cli import simulation_options as shared
from clippool.cli.options import AsJson
from clippool.cli.render import print_json, say
from clippool.cli.simulation_capacity import capacity, surge
from clippool.cli.simulation_faults import chaos, check, record, trials, zone_loss
from clippool.cli.simulation_lab import agents, judge_lab, lab, stragglers
from clippool.model.errors import Invalid

WORKLOADS = {
    "staggered": "200 jobs in flight, ending at 20 a second, with slow, crashing and lying workers.",
    "skewed": "The same, with jobs of 1 to 100,000 shards and a few very busy workers.",
    "burst": "All 400,000 reports become ready in one instant.",
    "tenfold": "2,000 jobs in flight, ending at 200 a second, from 1,000 workers.",
    "crowded": "Small jobs beside million-shard jobs, their readers and stalled clients.",
}


def register(app: typer.Typer) -> None:
    app.command()(demo)
    group = typer.Typer(rich_markup_mode=None, invoke_without_command=True, callback=_by_default)
    for name, shape in WORKLOADS.items():
        group.command(name, help=shape)(load)
    faults, labs = (chaos, zone_loss, record, check, trials), (stragglers, agents, lab, judge_lab)
    for verb in (capacity, surge, *faults, *labs, combine):
        group.command()(verb)
    app.add_typer(group, name="simulate")


def _by_default(context: typer.Context) -> None:
    """Measure a cluster under simulated load and faults. With no workload, runs staggered.

    It starts a cluster of its own, unless CLIPPOOL_URL names one. Exits 1 if a result fails a check.
    """
    if context.invoked_subcommand is None:
        load(context)


def demo(seed: shared.Seed = None, as_json: AsJson = False) -> None:
    """Run evaluations on a local cluster, with slow, crashing and lying workers, then clean up."""
    from clippool.cli.simulation_text import print_demo
    from clippool.simulate.demo import run_demo

    evaluations = run_demo(shared.or_fresh(seed), say)
    print_json([one._asdict() for one in evaluations]) if as_json else print_demo(evaluations)


def load(
    context: typer.Context,
    jobs: shared.Jobs = None,
    shards: shared.Shards = None,
    workers: shared.Workers = None,
    rate: shared.Rate = None,
    rounds: shared.Rounds = 1,
    duration: Annotated[
        float, Option(min=0, max=10**6, help="Keep starting jobs for this many seconds.")
    ] = 0,
    slow_share: shared.SlowShare = None,
    liars: Annotated[int | None, Option(min=0, help="Lying workers.", show_default="1 in 200")] = None,
    map_s: shared.MapSeconds = None,
    linger_s: Annotated[float | None, Option(min=0, max=60, help="Between a worker's batches.")] = None,
    close: shared.Closing = shared.Close.team,
    transport: shared.Sending = shared.Transport.stream,
    nodes: shared.Nodes = None,
    reducers: shared.Reducers = None,
    processes: shared.Processes = None,
    older: shared.Older = None,
    cluster_cpus: shared.Cpus = None,
    teams: shared.Teams = None,
    audit_share: shared.AuditShare = 1,
    part: Annotated[str, Option(metavar="I/N", help="This machine's share. Part 0 plays the teams.")] = "0/1",
    start_at: Annotated[float | None, Option(help="The Unix time at which all parts start.")] = None,
    progress_s: Annotated[float, Option(min=0.1, help="Seconds between lines of progress.")] = 10,
    seed: shared.Seed = None,
    per_job: shared.PerJob = False,
    as_json: AsJson = False,
) -> None:
    from clippool.simulate import run, workload

    given = {"jobs": jobs, "shards": shards, "workers": workers, "rate": rate, "slow_share": slow_share}
    given |= {"liars": liars, "map_s": map_s, "linger_s": linger_s}
    name = context.info_name if context.info_name in WORKLOADS else "staggered"
    loads = workload.rounds_of(
        name, shared.or_fresh(seed), rounds, duration, close=close.value, transport=transport.value, **given
    )
    where = run.Placement.parse(
        part,
        processes=processes,
        teams=teams,
        start_at=start_at,
        progress_every_s=progress_s,
        audit_share=audit_share,
    )
    own = shared.needs_own_cluster(nodes, reducers, older, cluster_cpus)
    if where.parts > 1 and (own or seed is None or start_at is None):
        raise Invalid(
            "--part needs one cluster in CLIPPOOL_URL, and the same --seed and --start-at everywhere"
        )
    if start_at is not None and len(loads) > 1:
        raise Invalid("--start-at times one run: give --duration or more --jobs in place of --rounds")
    say(f"{name}, seed {loads[0].seed}, on {'its own cluster' if own else 'the cluster in CLIPPOOL_URL'}")
    with shared.cluster_for(nodes, reducers, older, cluster_cpus) as cluster:
        shared.finish([run.run_round(one, where, cluster, say) for one in loads], per_job, as_json)


def combine(
    files: Annotated[list[Path], typer.Argument(help="The --json output of every --part.")],
    as_json: AsJson = False,
) -> None:
    """Sum up a run from several machines, and check every part's saved reports against the results."""
    from clippool.simulate import parts

    shared.show(parts.combine(files), as_json)
