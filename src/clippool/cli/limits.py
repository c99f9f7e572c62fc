"""The verbs for named limits."""

from typing import Annotated

import typer

import clippool
from clippool.cli.options import AsJson
from clippool.cli.render import print_json, print_table, say

LimitName = Annotated[str, typer.Argument(metavar="NAME", help="The name that jobs give in `limits`.")]


def register(app: typer.Typer) -> None:
    verbs = typer.Typer(rich_markup_mode=None)
    verbs.callback(invoke_without_command=True)(limits)
    verbs.command("list")(list_limits)
    verbs.command("set")(set_limit)
    verbs.command()(remove)
    app.add_typer(verbs, name="limits")


def limits(context: typer.Context, as_json: AsJson = False) -> None:
    """List, set or remove the limits on how many rollouts run at once, or start in a second."""
    if not context.invoked_subcommand:
        list_limits(as_json)


def list_limits(as_json: AsJson = False) -> None:
    """List the limits."""
    with clippool.Client() as client:
        sizes, rates = client.limits(), client.rates()
    if as_json:
        print_json({"limits": sizes} | ({"per_s": rates} if rates else {}))
    elif sizes:
        rows = [
            (name, "any" if size is None else size, f"{rates[name]:g}" if name in rates else "any")
            for name, size in sizes.items()
        ]
        print_table(("limit", "max running", "starts a second"), rows)
    else:
        say("No limit is set. Set one with `clippool limits set NAME N`.")


def set_limit(
    name: LimitName,
    max_running: Annotated[int | None, typer.Argument(metavar="[N]", help="0 pauses those jobs.")] = None,
    per_s: Annotated[
        float | None, typer.Option(metavar="RATE", help="Start at most so many rollouts a second.")
    ] = None,
) -> None:
    """Let all jobs that name this limit run at most N rollouts at once, or start at most RATE a second."""
    with clippool.Client() as client:
        client.set_limit(name, max_running, per_s=per_s)
    caps = [f"{max_running:,}"] if max_running is not None else []
    caps += [f"{per_s:g} starts a second"] if per_s else []
    say(f"{name} is set to {', and '.join(caps)}")


def remove(name: LimitName) -> None:
    """Lift a limit. The jobs that name it go on without a cap."""
    with clippool.Client() as client:
        client.remove_limit(name)
    say(f"{name} is removed")
