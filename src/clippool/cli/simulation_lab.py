"""The verbs that run a whole lab or one of its presets, and judge a run that several machines made."""

import contextlib
import os
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, get_args

import typer
from typer import Option

from clippool.cli import simulation_options as shared
from clippool.cli.options import EXIT_ERROR, AsJson
from clippool.cli.render import print_json, say
from clippool.model.errors import Invalid

if TYPE_CHECKING:
    from clippool.simulate.lab.figures import Summary

FUNCTIONS = "The task's form: rollout, generator or list."


def lab(
    scale: Annotated[float, Option(help="1 is 2,000 open jobs, and 400,000 rollouts on 5,000 workers.")] = 1,
    senders: Annotated[
        str, Option(help="workers, or the teams' own sandboxes, which send single rollouts: sdk or http.")
    ] = "workers",
    hold_s: Annotated[float, Option(help="How long the steady state lasts.")] = 600,
    drain_s: Annotated[
        float | None, Option(min=0, help="How long jobs may take after it.", show_default="ample")
    ] = None,
    rollout_s: Annotated[float, Option(help="A rollout's mean seconds.")] = 20,
    slow: Annotated[float, Option(help="The share of workers that are 20 times slow.")] = 0.01,
    broken: Annotated[
        float, Option(help="The share of workers that come to score passes as failures.")
    ] = 0.005,
    preempted: Annotated[float, Option(help="The share of rollouts that are preempted.")] = 0.1,
    crashed: Annotated[float, Option(help="The share of rollouts whose machine dies alone.")] = 0.003,
    lose_zone: Annotated[bool, Option("--lose-zone/--keep-zone", help="In the middle of the hold.")] = True,
    nodes: shared.Nodes = None,
    reducers: shared.Reducers = None,
    cluster_cpus: shared.Cpus = None,
    processes: shared.Processes = None,
    part: Annotated[str, Option(metavar="I/N", help="This machine's share. Part 0 plays the teams.")] = "0/1",
    start_at: Annotated[float | None, Option(help="The Unix time at which all parts start.")] = None,
    out: Annotated[Path | None, Option(help="A folder in which to keep the log of draws.")] = None,
    progress_s: Annotated[float, Option(min=0.1, help="Seconds between lines of progress.")] = 10,
    seed: shared.Seed = None,
    as_json: AsJson = False,
) -> None:
    """Many teams' jobs on a large fleet, through faults and a lost zone. Checks latency, truth and cost."""
    from clippool.simulate.lab import run
    from clippool.simulate.lab.shape import Lab
    from clippool.simulate.run import Placement

    given: dict[str, Any] = {"scale": scale, "senders": senders, "hold_s": hold_s, "rollout_s": rollout_s}
    given |= {"slow": slow, "broken": broken, "preempted": preempted, "crashed": crashed}
    shape = Lab(seed=shared.or_fresh(seed), loses_zone=lose_zone, **given)
    where = Placement.parse(part, processes=processes, start_at=start_at, progress_every_s=progress_s)
    own = shared.needs_own_cluster(nodes, reducers, cluster_cpus)
    if where.parts > 1 and (own or None in (seed, start_at, out)):
        raise Invalid(
            "--part needs --out, one cluster in CLIPPOOL_URL, and one --seed and --start-at for all"
        )
    say(f"lab, seed {shape.seed}, on {'its own cluster' if own else 'the cluster in CLIPPOOL_URL'}")
    with contextlib.ExitStack() as stack:
        folder = out or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="clippool-lab-")))
        try:
            folder.mkdir(parents=True, exist_ok=True)
        except OSError as error:
            raise Invalid(f"cannot make the folder {folder}: {error.strerror}") from None
        cluster = (
            stack.enter_context(run.cluster_in_zones(nodes or 3, reducers, cluster_cpus)) if own else None
        )
        tokens = run.add_teams(cluster) if cluster else _team_tokens()
        run.run_part(shape, where, cluster, tokens, folder, say, drain_s)
        if where.parts > 1:
            say(
                f"Copy every part's {folder} into one folder, and give that to `clippool simulate judge-lab`."
            )
        else:
            _judge(folder, tokens, as_json)


def judge_lab(
    folder: Annotated[Path, typer.Argument(help="Has the files from every part's --out.")],
    as_json: AsJson = False,
) -> None:
    """Audit and sum up a lab that ran in parts, against the cluster in CLIPPOOL_URL."""
    _judge(folder, _team_tokens(), as_json)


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
    from clippool.simulate.lab import presets

    given: dict[str, Any] = {"jobs": jobs, "shards": shards, "workers": workers, "slots": slots, "warm": warm}
    given |= {"redundancy": redundancy, "is_seeded": seeded}
    given["shard_s"] = (2.0 if jobs <= 10 else 0.2) if shard_s is None else shard_s
    seed, pairs = shared.or_fresh(seed), []
    labs = [presets.stragglers(fault, share, function, seed=seed + at, **given) for at in range(rounds)]
    say(f"stragglers, seed {seed}")
    with _small_cluster(reducers):
        for number, one in enumerate(labs, 1):
            say(f"round {number} of {rounds}: two runs of about {one.hold_s:.0f} s or more each")
            pairs.append((presets.run_batch(presets.fault_free(one)), presets.run_batch(one)))
    _show(summary := presets.summarize_stretch(pairs), as_json)
    _exit_unless(summary.valid)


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
    from clippool.simulate.lab import presets
    from clippool.simulate.lab.figures import summarize
    from clippool.wire.work import Form

    given: dict[str, Any] = {"jobs": jobs, "shards": shards, "rollouts": rollouts, "workers": workers}
    given |= {"slots": slots, "rollout_s": rollout_s, "seed": shared.or_fresh(seed), "slow": slow}
    given |= {"preempted": preempted, "in_waves": in_waves, "crashed": crashed, "broken": broken}
    given["failures_crash"] = failures_crash
    forms, worlds, summaries = function or get_args(Form), world or presets.AGENTS_WORLDS, []
    labs = [
        presets.agents(each, form, **given) for form in dict.fromkeys(forms) for each in dict.fromkeys(worlds)
    ]
    with _small_cluster(reducers):
        for number, one in enumerate(labs, 1):
            say(f"fleet {number} of {len(labs)}")
            summaries.append(summarize(*presets.run_batch(one)))
            if not as_json:
                _show(summaries[-1], as_json)
    if as_json:
        print_json(summaries)
    _exit_unless(all(summary.met for summary in summaries))


def _small_cluster(reducers: int | None) -> contextlib.AbstractContextManager[object]:
    """Three nodes that leave most of this machine's cores to the workers."""
    from clippool.simulate.run import own_cluster

    return own_cluster(reducers=reducers or max(min(len(os.sched_getaffinity(0)) // 6, 4), 1))


def _judge(folder: Path, tokens: list[str], as_json: bool) -> None:
    from clippool.simulate.lab.figures import summarize
    from clippool.simulate.lab.run import audit_run

    _show(summary := summarize(*audit_run(folder, tokens)), as_json)
    _exit_unless(summary.met)


def _team_tokens() -> list[str]:
    return os.environ.get("CLIPPOOL_TEAM_TOKENS", "").replace(",", " ").split()


def _show(summary: "Summary", as_json: bool) -> None:
    print_json(summary) if as_json else print("\n".join(summary.lines()), flush=True)


def _exit_unless(is_good: bool) -> None:
    if not is_good:
        raise typer.Exit(EXIT_ERROR)
