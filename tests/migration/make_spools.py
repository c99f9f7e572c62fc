"""Freezes the spools that a release leaves. Run it with that release's Python: make_spools.py OUT.tar.xz"""

import os
import socket
import subprocess
import sys
import tarfile
from pathlib import Path
from tempfile import TemporaryDirectory

PROGRAM = """
import contextlib, os, sys, clippool
kind, folder = sys.argv[1:]
job, reporter = f"left-{kind}", clippool.Client().reporter("w", spool=folder if kind == "named" else None)
reporter.report_scores(job, 0, [1, 0], seconds=[1, 2])
for rollout in range(2):
    reporter.report_rollout(job, 1, rollout, 1, uri=f"logs/{rollout}")
reporter.fail(job, 2, "out of memory")
if kind == "closed":
    with contextlib.suppress(clippool.Undelivered):
        reporter.close(0)
os._exit(0)
"""
KINDS = "killed", "closed", "named"


def main(out: str) -> None:
    with socket.socket() as deaf, tarfile.open(out, "w:xz") as archive:
        deaf.bind(("127.0.0.1", 0))
        access = {"CLIPPOOL_URL": f"http://127.0.0.1:{deaf.getsockname()[1]}", "CLIPPOOL_TOKEN": "token"}
        for kind in KINDS:
            with TemporaryDirectory() as home:
                env = os.environ | access | {"CLIPPOOL_SPOOLS": home}
                subprocess.run([sys.executable, "-c", PROGRAM, kind, f"{home}/named"], env=env, check=True)
                [folder] = Path(home).iterdir()
                archive.add(folder, kind)


if __name__ == "__main__":
    main(sys.argv[1])
