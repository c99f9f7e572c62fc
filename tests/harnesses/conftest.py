import os
import subprocess
import sys

import pytest

from tests.worker.crew import REPOSITORY


@pytest.fixture(autouse=True)
def _own_folders(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path / "data"))
    monkeypatch.setenv("AGENT_FOLDER", str(tmp_path))


@pytest.fixture
def start(cluster, tmp_path):
    """Starts a module as a program, which is killed when the test ends."""
    started = []

    def start(*arguments, **env):
        env = os.environ | cluster.env() | {"PYTHONPATH": str(REPOSITORY)} | env
        started.append(subprocess.Popen([sys.executable, "-m", *arguments], cwd=tmp_path, env=env))
        return started[-1]

    yield start
    for process in started:
        process.kill()
        process.wait()
