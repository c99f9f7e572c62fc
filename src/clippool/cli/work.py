"""The verb that runs a team's shards, and the one that looks after the fleet."""

import shlex
from collections import defaultdict
from typing import Annotated

import typer

import clippool
from clippool.cli import limits
from clippool.cli.options import AsJson
from clippool.cli.render import print_json, print_table, printable, say, some
from clippool.model.fleet import WorkerStatus
from clippool.model.views import duration

WorkerName = Annotated[str, typer.Argument(metavar="WORKER", help="The worker's name.")]


def register(app: typer.Typer) -> None:
    app.command()(worker)
    fleet = typer.Typer(rich_markup_mode=None)
    fleet.callback(invoke_without_command=True)(workers)
    fleet.command()(ban)
    fleet.command()(clear)
    fleet.command()(drain)
    fleet.command()(undrain)
    app.add_typer(fleet, name="workers")
    limits.register(app)


def worker(
    task: Annotated[
        list[str],
        typer.Option(
            metavar="MODULE:FUNCTION",
            help="The function to run; repeat it for several. No other code is run.",
        ),
    ],
    task_version: Annotated[
        str | None, typer.Option(help="A job with a `task_version` runs only on workers that have the same.")
    ] = None,
    has: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="What a job may need of it, such as gpu. Repeat it for more."),
    ] = None,
    processes: Annotated[
        int, typer.Option("--processes", "--slots", min=1, help="Processes that run the task.")
    ] = 1,
    concurrency: Annotated[
        int, typer.Option(min=1, help="Rollouts at once in each process, for a `@clippool.rollout` function.")
    ] = 1,
    name: Annotated[str | None, typer.Option(help="Unique to this worker. [default: HOST-N]")] = None,
    zone: Annotated[
        str | None, typer.Option(help="What fails together with this worker, such as a rack. [default: HOST]")
    ] = None,
    mates_port: Annotated[
        int, typer.Option(min=0, max=65535, help="The UDP port for parity pieces. 0 takes any free one.")
    ] = 0,
) -> None:
    """Run the shards of every job whose spec names one of these tasks.

    Ctrl-C or SIGTERM finishes what is running and exits. A second one hands it back unfinished.
    """
    import asyncio
    import importlib.util
    import logging

    if not importlib.util.find_spec("fcntl"):
        raise clippool.Invalid("a worker needs Linux or macOS. Elsewhere, send reports with the SDK")
    from clippool.worker.process import serve

    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    asyncio.run(serve(task, task_version, processes, name, zone, mates_port, concurrency, has or ()))


def workers(context: typer.Context, as_json: AsJson = False) -> None:
    """List the workers with their speed, failures and standing, or ban, clear or drain one."""
    if context.invoked_subcommand:
        return
    with clippool.Client() as client:
        fleet = client.workers()
    if as_json:
        print_json(fleet)
        return
    codes = defaultdict[str | None, set[str]](set)
    for one in fleet.workers:
        codes[one.task].update(filter(None, [one.task_version or one.code]))
    header = "worker", "task", "standing", "slots", "shards", "failures", "speed", "now", "why"
    print_table(header, (_row(one, len(codes[one.task]) > 1) for one in fleet.workers))
    for activity, words in ("lost", "Fell silent"), ("left", "Left"):
        if gone := {one.name: one.silent_s or 0 for one in reversed(fleet.gone) if one.activity == activity}:
            shown = [f"{name} ({duration(gone[name])} ago)" for name in sorted(gone, key=gone.__getitem__)]
            print(printable(f"{words} in the last 10 min: {some(shown)}"))
    if absent := sorted(set(fleet.drained).difference(one.name for one in fleet.workers if one.live)):
        print(printable(f"Drained, and not running: {some(absent)}"))
    _print_closed_jobs(fleet.workers)
    if fleet.partial:
        say("Part of the cluster did not answer, so workers or closed jobs may be missing.")


def _row(worker: WorkerStatus, shows_code: bool) -> tuple[object, ...]:
    version = worker.task_version or (shows_code and worker.code)
    task = f"{worker.task} ({version})" if version else worker.task or "-"
    speed = "-" if worker.speed is None else f"{worker.speed:.2f}x"
    slots = (
        worker.slots if worker.live else "-" if worker.standing == "doubted" and not worker.task else "away"
    )
    return (
        worker.name,
        task,
        worker.standing,
        slots,
        worker.shards,
        worker.failures,
        speed,
        f"{worker.activity} ({worker.busy_slots:,})" if worker.busy_slots else worker.activity or "-",
        worker.reason or "",
    )


def _print_closed_jobs(fleet: list[WorkerStatus]) -> None:
    counted: dict[str, dict[str, None]] = {}
    for worker in fleet:
        for job in worker.closed_jobs:
            counted.setdefault(job, {})[worker.name] = None
    if counted:
        print("\nThese closed jobs counted their reports. A result never changes, so redo each as a new job:")
    for job, names in counted.items():
        without = [word for name in names for word in ("--without-worker", name)]
        print(
            " ", printable(shlex.join(["clippool", "submit", f"{job[:123]}.redo", "--from", job, *without]))
        )


def ban(name: WorkerName) -> None:
    """Give a worker no more shards, of any task, and have others redo its reports in open jobs."""
    with clippool.Client() as client:
        client.ban(name)
    say(f"{name} is banned")


def clear(name: WorkerName) -> None:
    """Lift a worker's ban or conviction. Its record starts afresh."""
    with clippool.Client() as client:
        client.clear(name)
    say(f"{name} is cleared")


def drain(name: WorkerName) -> None:
    """Let a worker finish what it runs, and give it no more until `undrain`, even if it restarts."""
    with clippool.Client() as client:
        client.drain(name)
    say(f"{name} gets no more work. `clippool workers` shows it as drained once it has finished")


def undrain(name: WorkerName) -> None:
    """Give a drained worker work again."""
    with clippool.Client() as client:
        client.undrain(name)
    say(f"{name} gets work again")
