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
    """List, set or remove the limits on how many rollouts run at once."""
    if not context.invoked_subcommand:
        list_limits(as_json)


def list_limits(as_json: AsJson = False) -> None:
    """List the limits."""
    with clippool.Client() as client:
        sizes = client.limits()
    if as_json:
        print_json({"limits": sizes})
    elif sizes:
        print_table(("limit", "max running"), list(sizes.items()))
    else:
        say("No limit is set. Set one with `clippool limits set NAME N`.")


def set_limit(
    name: LimitName, max_running: Annotated[int, typer.Argument(metavar="N", help="0 pauses those jobs.")]
) -> None:
    """Let all jobs that name this limit run at most N rollouts at once, between them."""
    with clippool.Client() as client:
        client.set_limit(name, max_running)
    say(f"{name} is set to {max_running:,}")


def remove(name: LimitName) -> None:
    """Lift a limit. The jobs that name it go on without a cap."""
    with clippool.Client() as client:
        client.remove_limit(name)
    say(f"{name} is removed")
