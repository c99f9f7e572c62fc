"""The verbs that find how much a cluster can take, and offer it more."""

from typing import Annotated, Any

from typer import Option

from clippool.cli import simulation_options as shared
from clippool.cli.options import AsJson
from clippool.cli.render import print_json, say
from clippool.model.errors import Invalid

Seconds = Annotated[float, Option(min=1, max=86_400, help="How long it lasts.")]
HOLD_SAMPLES = 18  # of memory


def capacity(
    rate: Annotated[int, Option(min=1, help="The first rate to try, in jobs a second.")] = 100,
    most: Annotated[int, Option(min=1, help="The highest rate to try.")] = 100_000,
    within: Annotated[float, Option(min=0.01, help="Stop once the gap is this share of the rate.")] = 0.1,
    hold_s: Seconds = 300,
    shards: shared.Shards = None,
    workers: shared.Workers = None,
    close: shared.Closing = shared.Close.team,
    nodes: shared.Nodes = None,
    reducers: shared.Reducers = None,
    older: shared.Older = None,
    cluster_cpus: shared.Cpus = None,
    processes: shared.Processes = None,
    teams: shared.Teams = None,
    audit_share: shared.AuditShare = 1,
    seed: shared.Seed = None,
    as_json: AsJson = False,
) -> None:
    """Find the highest rate of tenfold that holds, with p99 under 1 s and flat memory.

    Each hold gets a new cluster, unless CLIPPOOL_URL names one.
    """
    from clippool.cli.simulation_text import print_load
    from clippool.simulate import capacity, run, workload

    first_seed, holds = shared.or_fresh(seed), list[dict[str, Any]]()
    where = run.Placement(
        processes=processes, teams=teams, audit_share=audit_share, progress_every_s=hold_s / HOLD_SAMPLES
    )

    def hold(rate: int) -> bool:
        given = {"shards": shards, "workers": workers, "close": close.value}
        load = workload.tenfold_at(rate, first_seed + len(holds), hold_s, **given)
        say(f"{rate} jobs a second for {hold_s:g} s, seed {load.seed}")
        with shared.cluster_for(nodes, reducers, older, cluster_cpus) as cluster:
            summary = run.summarize([run.run_round(load, where, cluster, say)])
        holds.append({"rate": rate, "not_held": (why := capacity.why_not_held(summary))} | summary)
        if not as_json:
            print_load(summary)
        say(f"{rate} jobs a second: {f'not held, as {why}' if why else 'held'}")
        return not why

    found = capacity.search(hold, min(rate, most), within, most)
    if as_json:
        print_json({"capacity": found, "hold_s": hold_s, "holds": holds})
    else:
        print(f"capacity: {found} jobs a second, held for {hold_s:g} s")


def surge(
    capacity: Annotated[float, Option(min=1, help="The cluster's capacity, in jobs a second.")],
    times: Annotated[float, Option(min=1, help="How many times that to offer.")] = 2,
    surge_s: Seconds = 120,
    calm_s: Annotated[float, Option(min=1, help="Seconds at 0.8 of capacity, before and after.")] = 30,
    kill: Annotated[bool, Option("--kill", help="Kill a node for the middle third of the surge.")] = False,
    shards: shared.Shards = None,
    workers: shared.Workers = None,
    close: shared.Closing = shared.Close.team,
    nodes: shared.Nodes = None,
    reducers: shared.Reducers = None,
    older: shared.Older = None,
    cluster_cpus: shared.Cpus = None,
    processes: shared.Processes = None,
    teams: shared.Teams = None,
    audit_share: shared.AuditShare = 1,
    seed: shared.Seed = None,
    as_json: AsJson = False,
) -> None:
    """Offer tenfold at several times a cluster's capacity, and see what becomes of the accepted jobs."""
    from clippool.simulate import run, workload
    from clippool.simulate.capacity import judge_surge

    given = {"shards": shards, "workers": workers, "close": close.value}
    load = workload.surge_of(capacity, times, surge_s, calm_s, shared.or_fresh(seed), **given)
    say(f"{load.surge_rate:g} jobs a second from {calm_s:g} s to {calm_s + surge_s:g} s, seed {load.seed}")
    with shared.cluster_for(nodes, reducers, older, cluster_cpus) as cluster:
        where = run.Placement(processes=processes, teams=teams, audit_share=audit_share)
        steps: list[run.Step] = []
        if kill:
            if cluster is None:
                raise Invalid("--kill needs its own cluster: give --nodes 3")
            name = cluster.names[load.seed % len(cluster.names)]
            steps.append((calm_s + surge_s / 3, lambda: cluster.kill(name)))
            steps.append((calm_s + 2 * surge_s / 3, lambda: cluster.start(name)))
        done = run.run_round(load, where, cluster, say, steps)
        shared.show(run.summarize([done]) | {"surge": judge_surge(done, capacity, lost_a_node=kill)}, as_json)
