"""The verbs that put a cluster under simulated load and faults."""

from pathlib import Path
from typing import Annotated, Any, get_args

import typer
from typer import Option

from clippool.cli import simulation_options as shared
from clippool.cli.options import EXIT_ERROR, AsJson
from clippool.cli.render import print_json, say
from clippool.cli.simulation_capacity import capacity, surge
from clippool.cli.simulation_faults import chaos, check, record, trials, zone_loss
from clippool.cli.simulation_lab import judge_lab, lab
from clippool.model.errors import Invalid

WORKLOADS = {
    "staggered": "200 jobs in flight, ending at 20 a second, with slow, crashing and lying workers.",
    "skewed": "The same, with jobs of 1 to 100,000 shards and a few very busy workers.",
    "burst": "All 400,000 reports become ready in one instant.",
    "tenfold": "2,000 jobs in flight, ending at 200 a second, from 1,000 workers.",
    "crowded": "Small jobs beside million-shard jobs, their readers and stalled clients.",
}
FUNCTIONS = "The task's form: rollout, generator or list."


def register(app: typer.Typer) -> None:
    app.command()(demo)
    group = typer.Typer(rich_markup_mode=None, invoke_without_command=True, callback=_by_default)
    for name, shape in WORKLOADS.items():
        group.command(name, help=shape)(load)
    for verb in (capacity, surge, chaos, zone_loss, record, check, trials):
        group.command()(verb)
    group.command()(stragglers)
    group.command()(agents)
    group.command()(lab)
    group.command()(judge_lab)
    group.command()(combine)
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
    function: Annotated[str, Option(help=FUNCTIONS)] = "generator",
    slots: Annotated[int, Option(min=1, help="Of each worker.")] = 1,
    seeded: Annotated[bool, Option("--seeded", help="Rollouts follow their seeds, and jobs say so.")] = False,
    warm: Annotated[bool, Option("--warm", help="The fleet first runs a job that is not timed.")] = False,
    rounds: Annotated[int, Option(min=1)] = 1,
    reducers: shared.Reducers = None,
    seed: shared.Seed = None,
    as_json: AsJson = False,
) -> None:
    """Our workers run the shards, and some are slow. Prints the stretch and the extra rollouts."""
    from clippool.simulate.stragglers import Scenario, run_stragglers

    given: dict[str, Any] = {"jobs": jobs, "shards": shards, "workers": workers, "redundancy": redundancy}
    given |= {"fault": fault, "share": share, "function": function, "slots": slots}
    given |= {"follow_seeds": seeded, "warm": warm}
    given["shard_s"] = (2.0 if jobs <= 10 else 0.2) if shard_s is None else shard_s
    scenario = Scenario(seed=shared.or_fresh(seed), **given)
    say(f"stragglers, seed {scenario.seed}")
    figures = run_stragglers(scenario, rounds, reducers, say)
    print_json(figures) if as_json else print("\n".join(figures.lines()))


def agents(
    world: Annotated[
        list[str] | None, Option(help="slow-passes, slow-failures or cost.", show_default="each")
    ] = None,
    function: Annotated[list[str] | None, Option(help=FUNCTIONS, show_default="each")] = None,
    jobs: Annotated[int, Option(min=1)] = 200,
    shards: Annotated[int, Option(min=2)] = 30,
    rollouts: Annotated[int, Option(min=1, help="Of each shard.")] = 4,
    workers: Annotated[int, Option(min=1)] = 64,
    slots: Annotated[int, Option(min=1, help="Of each worker.")] = 16,
    rollout_s: Annotated[float, Option(help="A rollout's mean seconds.")] = 3.0,
    slow: Annotated[float, Option(help="The share of workers that are 20 times slow.")] = 0.03,
    preempted: Annotated[float, Option(help="The share of rollouts that are preempted.")] = 0.1,
    in_waves: Annotated[float, Option(help="The share of preemptions that take a zone unannounced.")] = 0.5,
    crashed: Annotated[float, Option(help="The share of rollouts whose machine dies alone.")] = 0.003,
    failures_crash: Annotated[float, Option(help="The share of failing rollouts that crash.")] = 0,
    broken: Annotated[float, Option(help="The share of workers that make half of their scores 0.")] = 0,
    reducers: shared.Reducers = None,
    seed: shared.Seed = None,
    as_json: AsJson = False,
) -> None:
    """Unrepeatable rollouts on a fleet with slow, preempted and crashing workers. Checks truth and cost."""
    from clippool.simulate.agents import Fleet, World, run_fleet
    from clippool.simulate.sleeping import Function
    from clippool.simulate.stragglers import scratch_cluster

    size = jobs, shards, rollouts, workers, slots, rollout_s
    faults = slow, preempted, in_waves, crashed, failures_crash, broken
    worlds: Any = world or get_args(World)
    forms: Any = function or get_args(Function)
    seed, runs = shared.or_fresh(seed), []
    fleets = [Fleet(each, form, *size, *faults, seed) for form in forms for each in worlds]
    with scratch_cluster(reducers) as cluster:
        for number, fleet in enumerate(fleets, 1):
            say(f"fleet {number} of {len(fleets)}")
            runs.append(run_fleet(cluster.urls, cluster.token, fleet))
            if not as_json:
                print("\n".join(runs[-1].lines()), flush=True)
    if as_json:
        print_json([{"figures": run, "checks": run.checks} for run in runs])
    if not all(all(run.checks.values()) for run in runs):
        raise typer.Exit(EXIT_ERROR)


def combine(
    files: Annotated[list[Path], typer.Argument(help="The --json output of every --part.")],
    as_json: AsJson = False,
) -> None:
    """Sum up a run from several machines, and check every part's saved reports against the results."""
    from clippool.simulate import parts

    shared.show(parts.combine(files), as_json)
