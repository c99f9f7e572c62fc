"""The audit line of an operator's command. Those work on the ledger, so no node could write it."""

import getpass
import logging
import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from clippool.model.logs import JsonFormatter

FILE = "audit.log"


def _user() -> str:
    try:
        return getpass.getuser()
    except (KeyError, OSError):  # a container's user may have no name
        return str(os.getuid())


@contextmanager
def audited(folder: Path) -> Iterator[None]:
    """Adds the line to the cluster's folder, or prints it on standard error if that is read-only."""
    outcome = "failed"
    try:
        yield
        outcome = "done"
    finally:
        record = logging.LogRecord("clippool.audit", logging.INFO, "", 0, "command", None, None)
        line = JsonFormatter({"command": sys.argv[1:], "by": _user(), "outcome": outcome}).format(record)
        try:
            with (folder / FILE).open("a") as file:
                print(line, file=file)
        except OSError:
            print(line, file=sys.stderr)
