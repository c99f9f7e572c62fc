"""The verbs that inject faults, and check what clients saw against the promises."""

import contextlib
import signal
import time
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Any

import typer
from typer import Argument, Option

from clippool.cli import simulation_options as shared
from clippool.cli.options import EXIT_ERROR, AsJson
from clippool.cli.render import print_json, printable, say
from clippool.model.errors import Invalid


class Upgrade(StrEnum):
    at_once = "at-once"
    rolling = "rolling"
    and_back = "and-back"


class Loss(StrEnum):
    kill = "kill"
    cut = "cut"
    wipe = "wipe"


ZONES_HELP = "Each node's zone, comma-separated."
Light = Annotated[bool, Option("--light", help="No crowds, floods, spools or copies, for a small machine.")]
Teams = Annotated[int | None, Option(min=1, max=64, help="Processes that play teams.", show_default="2")]
Forge = Annotated[bool, Option("--forge", help="Also forge calls, to show that every rule can fail.")]
Keep = Annotated[Path | None, Option(metavar="DIR", help="Keep the logs and records in a new folder.")]
Records = Annotated[Path, Argument(metavar="DIR", help="The folder of the records.")]


def chaos(
    faults: Annotated[
        int | None, Option(min=1, max=10**5, help="Mix this many faults, and check all that clients saw.")
    ] = None,
    fault: Annotated[
        list[str] | None,
        Option(help="The fault to time, or those to mix (repeatable).", show_default="kill-node, or all"),
    ] = None,
    jobs: shared.Jobs = None,
    shards: shared.Shards = None,
    workers: shared.Workers = None,
    rate: shared.Rate = None,
    rounds: shared.Rounds = 1,
    slow_share: shared.SlowShare = None,
    close: shared.Closing = shared.Close.team,
    transport: shared.Sending = shared.Transport.stream,
    nodes: shared.Nodes = None,
    zones: Annotated[str | None, Option(help=ZONES_HELP + " Whole zones then fail too.")] = None,
    reducers: shared.Reducers = None,
    processes: shared.Processes = None,
    teams: Teams = None,
    light: Light = False,
    copies: Annotated[int, Option(min=0, help="Backups, and mended disks, to start new clusters on.")] = 3,
    older: shared.Older = None,
    upgrade: Annotated[Upgrade, Option(help="How the nodes leave the --older release.")] = Upgrade.rolling,
    forge: Forge = False,
    keep: Keep = None,
    seed: shared.Seed = None,
    per_job: shared.PerJob = False,
    as_json: AsJson = False,
) -> None:
    """Time staggered through a fault at its peak; or, with --faults, check every promise through many.

    It always starts its own cluster. Cut-offs and full disks need root, iproute2 and nftables.
    """
    from clippool.simulate import run, workload
    from clippool.simulate.chaos import runs, stage
    from clippool.simulate.checker import load, steady

    seed = shared.or_fresh(seed)
    given: dict[str, Any] = {"shards": shards, "workers": workers, "rate": rate}
    listed = None if zones is None else _zones_in(zones)
    if listed and older:
        raise Invalid("--zones does not go with --older, since older releases have no zones")
    nodes = nodes or (len(listed) if listed else 3)
    say(f"chaos, seed {seed}")
    if faults:
        if jobs or rounds > 1 or slow_share or (close, transport) != ("team", "stream"):
            raise Invalid("--faults has a load of its own, which takes only --shards, --workers and --rate")
        options: dict[str, Any] = {"seed": seed, "tuning": runs.MIXED_TUNING, "old": older, "zones": listed}
        with (
            stage.new_folder(keep) as folder,
            runs.staged(folder, nodes, reducers, fault, say, **options) as (cluster, kinds),
        ):
            shape, teams = steady.shape_of(seed, **given), teams or (1 if light else 2)
            plan = load.Plan(folder=folder, steady=shape, tokens={}, teams=teams, light=light, release=older)
            mixed = runs.MixedRun(cluster, plan, 0 if light else copies, say)
            summary = mixed.run(kinds, faults, upgrade.value if older else None, forge=forge)
        _conclude(f"chaos, seed {seed}", {"seed": seed} | summary, as_json)
    if older:
        raise Invalid("--older is for an upgrade among mixed --faults")
    if fault and len(fault) > 1:
        raise Invalid("a timed run has one --fault; to mix several, give --faults N")
    given |= {"jobs": jobs, "slow_share": slow_share}
    loads = workload.rounds_of("chaos", seed, rounds, close=close.value, transport=transport.value, **given)
    where = run.Placement(processes=processes, teams=teams)
    with (
        stage.new_folder(keep) as folder,
        runs.staged(folder, nodes, reducers, fault or ["kill-node"], say, seed=seed, zones=listed) as (
            cluster,
            kinds,
        ),
        cluster.running(),
    ):
        shared.finish([runs.run_timed(cluster, kinds[0], one, where, say) for one in loads], per_job, as_json)


def zone_loss(
    by: Annotated[
        Loss, Option(help="Kill its nodes, cut them off, or kill them and wipe their disks.")
    ] = Loss.kill,
    zones: Annotated[str, Option(help=ZONES_HELP)] = "a,a,a,b,b,b,c,c,c",
    round_trip_ms: Annotated[float, Option(min=0, max=100, help="Added between zones.")] = 2,
    down_s: Annotated[float, Option(min=0, max=3600, help="Seconds until the zone returns.")] = 40,
    jobs: shared.Jobs = None,
    shards: shared.Shards = None,
    workers: shared.Workers = None,
    rate: shared.Rate = None,
    linger_s: Annotated[float | None, Option(min=0, max=60, help="Between a worker's batches.")] = None,
    reducers: shared.Reducers = None,
    processes: shared.Processes = None,
    keep: Keep = None,
    seed: shared.Seed = None,
    per_job: shared.PerJob = False,
    as_json: AsJson = False,
) -> None:
    """Lose a whole zone at the peak of staggered, and bring it back. Exits 1 if a job is wrong or slow.

    It starts its own cluster. Its network, and so TLS, needs root, iproute2 and nftables.
    """
    from clippool.simulate import run
    from clippool.simulate.chaos import runs, stage, zone_loss

    seed, listed, fault = shared.or_fresh(seed), _zones_in(zones), f"{by}-zone"
    load = zone_loss.workload(
        seed, down_s, jobs=jobs, shards=shards, workers=workers, rate=rate, linger_s=linger_s
    )
    options: dict[str, Any] = {"seed": seed, "zones": listed, "round_trip_s": round_trip_ms / 1000}
    say(f"{fault}, seed {seed}")
    with (
        stage.new_folder(keep) as folder,
        runs.staged(folder, len(listed), reducers, [fault], say, **options) as (cluster, _),
        cluster.running(),
    ):
        where = run.Placement(processes=processes)
        shared.show(zone_loss.run(cluster, fault, down_s, load, where, say, per_job=per_job), as_json)


def record(
    folder: Records,
    seconds: Annotated[float, Option(min=0, max=10**6, help="Or until SIGTERM or Ctrl-C.")] = 3600,
    tokens: Annotated[
        Path | None, Option(metavar="FILE", help="The cluster's secrets.json, to try each role.")
    ] = None,
    shards: shared.Shards = None,
    workers: shared.Workers = None,
    rate: shared.Rate = None,
    teams: Teams = None,
    light: Light = False,
    older: shared.Older = None,
    seed: shared.Seed = None,
) -> None:
    """Put the checker's load on the cluster in CLIPPOOL_URL, and record it. The faults are up to you."""
    from clippool.simulate.checker import load, steady

    if any(folder.glob("*.gz")):
        raise Invalid(f"{folder} already has records: name a new folder")
    shape = steady.shape_of(shared.or_fresh(seed), shards=shards, workers=workers, rate=rate)
    by_role, teams = load.tokens_in(tokens) if tokens else {}, teams or (1 if light else 2)
    folder.mkdir(parents=True, exist_ok=True)
    plan = load.Plan(
        folder=folder.resolve(), steady=shape, tokens=by_role, teams=teams, light=light, release=older
    )
    for number in signal.SIGTERM, signal.SIGINT:
        signal.signal(number, signal.default_int_handler)
    with load.recording(plan):
        say(f"seed {shape.seed}; its clock is Unix time less {time.time() - time.monotonic():.3f}")
        with contextlib.suppress(KeyboardInterrupt):
            time.sleep(seconds)
        say("letting the jobs finish")
    say(f"done. Next: clippool simulate check {folder}")


def check(
    folder: Records,
    forge: Forge = False,
    job: Annotated[
        str | None, Option(metavar="ID", help="Only print all that this job's clients saw.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Check the records of a load against every promise. Exits 1 if one is broken."""
    from clippool.simulate.checker import check

    if job:
        print(*map(printable, check.timeline_of(folder, job)), sep="\n")
        return
    _conclude(str(folder), check.check(folder, forge=forge), as_json)


def trials(
    only: Annotated[
        list[str] | None, Option(metavar="NAME", help="A trial (repeatable).", show_default="all")
    ] = None,
    jobs: Annotated[int, Option(min=1, help="Closed jobs in each trial's cluster.")] = 1500,
    keep: Keep = None,
    seed: shared.Seed = None,
) -> None:
    """Damage idle clusters, and follow the runbook. Exits 1 if anything is lost or changed."""
    from clippool.simulate.chaos import stage, trials

    if unknown := set(only or []) - trials.TRIALS.keys():
        raise Invalid(f"there is no trial {min(unknown)!r}, only {', '.join(trials.TRIALS)}")
    seed, failed = shared.or_fresh(seed), False
    say(f"trials, seed {seed}")
    with stage.new_folder(keep) as folder:
        for name in only or trials.TRIALS:
            broken = trials.run(name, folder / name, jobs, seed, say)
            print(f"{name}: {f'BROKEN: {broken}' if broken else 'holds'}", flush=True)
            failed |= bool(broken)
    raise typer.Exit(EXIT_ERROR if failed else 0)


def _zones_in(text: str) -> list[str]:
    return [zone.strip() for zone in text.split(",")]


def _conclude(title: str, summary: dict[str, Any], as_json: bool) -> None:
    from clippool.cli.simulation_text import print_check

    print_json(summary) if as_json else print_check(title, summary)
    raise typer.Exit(EXIT_ERROR if summary["violations"] or summary.get("forgeries_not_caught") else 0)
