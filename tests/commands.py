"""`clippool` as a real command."""

import json
import os
import subprocess
import sys


def run(*arguments, stdin="", env=None):
    """The exit code, standard output and standard error."""
    done = subprocess.run(
        [sys.executable, "-m", "clippool", *map(str, arguments)],
        input=stdin.encode() if isinstance(stdin, str) else stdin,
        capture_output=True,
        env=os.environ | (env or {}),
        timeout=120,
    )
    return done.returncode, done.stdout.decode(), done.stderr.decode()


def as_json(*arguments, **options):
    """What a command that must succeed prints with `--json`, and its notes."""
    code, out, err = run(*arguments, "--json", **options)
    assert code == 0, err
    return json.loads(out), err


def as_csv(header, rows):
    return "".join(
        ",".join("" if cell is None else str(cell) for cell in row) + "\n" for row in [[header], *rows]
    )
