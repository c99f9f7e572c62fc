"""The `clippool` command, built on Typer. A *verb* is one of its subcommands.

Each module registers its own verbs: `jobs.py` has `submit` and `result`, `files.py` has `pool`, and
`operate.py` has `up`. A verb imports what is slow only when it runs, so that every command starts quickly.
"""

import atexit
import gc
import io
import sys
from typing import Annotated

import typer

import clippool
from clippool.cli import (
    access,
    audit,
    files,
    housekeeping,
    jobs,
    looking,
    operate,
    questions,
    resend,
    rollouts,
    simulation,
    steering,
    work,
)
from clippool.cli.options import EXIT_ERROR, EXIT_INCOMPLETE
from clippool.cli.render import say
from clippool.model.errors import ClippoolError

_SERVER_PACKAGES = ("clippool.node", "clippool.simulate")

# Plain tracebacks: the pretty ones print local variables, and those may hold a token.
app = typer.Typer(
    no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False, rich_markup_mode=None
)


def _print_version(wanted: bool) -> None:
    if wanted:
        print(f"clippool {clippool.__version__}")
        raise typer.Exit


@app.callback()
def _root(
    version: Annotated[
        bool, typer.Option("--version", help="Print the version.", callback=_print_version, is_eager=True)
    ] = False,
) -> None:
    """Pool noisy shard reports into one trustworthy estimate.

    Verbs that call a cluster read CLIPPOOL_URL (comma-separated) and CLIPPOOL_TOKEN.
    Exit codes: 0 final or done, 1 error, 2 usage, 3 incomplete or cancelled.
    """


for _module in (
    simulation,
    files,
    jobs,
    looking,
    rollouts,
    access,
    housekeeping,
    resend,
    audit,
    questions,
    work,
    steering,
    operate,
):
    _module.register(app)


def main() -> None:
    atexit.register(gc.freeze)  # collecting garbage at exit would take a quarter of a short verb's time
    if isinstance(sys.stdout, io.TextIOWrapper):  # JSON is UTF-8, and a name must print in any locale
        sys.stdout.reconfigure(encoding="utf-8", errors=sys.stdout.errors)
    try:
        app(prog_name="clippool")
    except (ClippoolError, OSError) as error:
        say(f"error: {error}")
        sys.exit(EXIT_INCOMPLETE if isinstance(error, clippool.Incomplete) else EXIT_ERROR)
    except ModuleNotFoundError as error:
        if error.name not in _SERVER_PACKAGES:
            raise
        say("error: this verb needs the server, and this is the light client: install clippool in its place")
        sys.exit(EXIT_ERROR)
