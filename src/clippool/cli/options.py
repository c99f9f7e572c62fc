"""Arguments, options and exit codes that several verbs share."""

from typing import Annotated

import typer

EXIT_ERROR = 1
EXIT_INCOMPLETE = 3
EXIT_OF_GATE = {"pass": 0, "worse": 4, "cannot_tell": 5}

AsJson = Annotated[bool, typer.Option("--json", help="Print JSON.")]
JobId = Annotated[str, typer.Argument(metavar="JOB", help="The job's id.")]
