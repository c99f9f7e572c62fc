"""A real worker with a given token."""

import os
import subprocess
import sys
from contextlib import contextmanager
from pathlib import Path

TASK = "tests.security.working:run"


def run(shard):
    return [1 for _ in shard.rollout_seeds]


@contextmanager
def working(lab, token, name):
    command = sys.executable, "-m", "clippool", "worker", "--task", TASK, "--slots", "1", "--name", name
    env = os.environ | lab.env() | {"CLIPPOOL_TOKEN": token}
    with subprocess.Popen(command, env=env, cwd=Path(__file__).parents[2]) as worker:
        try:
            yield
        finally:
            worker.kill()
