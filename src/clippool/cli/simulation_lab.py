"""The verbs that run a whole lab, and judge a run that several machines made."""

import contextlib
import os
import tempfile
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer
from typer import Option

from clippool.cli import simulation_options as shared
from clippool.cli.options import EXIT_ERROR, AsJson
from clippool.cli.render import print_json, say
from clippool.model.errors import Invalid

if TYPE_CHECKING:
    from clippool.simulate.lab.figures import Summary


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
            _show(run.judge(folder, tokens), as_json)


def judge_lab(
    folder: Annotated[Path, typer.Argument(help="Has the files from every part's --out.")],
    as_json: AsJson = False,
) -> None:
    """Audit and sum up a lab that ran in parts, against the cluster in CLIPPOOL_URL."""
    from clippool.simulate.lab.run import judge

    _show(judge(folder, _team_tokens()), as_json)


def _team_tokens() -> list[str]:
    return os.environ.get("CLIPPOOL_TEAM_TOKENS", "").replace(",", " ").split()


def _show(summary: "Summary", as_json: bool) -> None:
    print_json(summary) if as_json else print("\n".join(summary.lines()))
    if not summary.met:
        raise typer.Exit(EXIT_ERROR)
