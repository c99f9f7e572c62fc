"""The real Inspect AI, with its mock model, runs only what a job wants."""

import os
import subprocess
import sys

import pytest

from tests.commands import as_json
from tests.stopping import tasks
from tests.worker.crew import REPOSITORY, wait_for


@pytest.fixture(autouse=True)
def _data_home(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path / "data"))


def paid(folder):
    return (folder / "bill").read_text().split() if (folder / "bill").exists() else []


@pytest.mark.parametrize(("samples", "epochs", "killed_at"), [(120, 4, 210), (60, 1, 25)])
def test_a_killed_run_resumes_and_pays_only_for_what_it_lacks(
    cluster, client, name, tmp_path, samples, epochs, killed_at
):
    arguments = map(str, (tmp_path, name, samples, epochs, killed_at))
    command = [sys.executable, "-m", "tests.stopping.tasks", *arguments]
    with subprocess.Popen(command, cwd=REPOSITORY, env=os.environ | cluster.env()) as process:
        try:
            wait_for(lambda: len(paid(tmp_path)) == killed_at)
            wait_for(lambda: len(client.job(name).rollouts()) == killed_at)
        finally:
            process.kill()

    result = tasks.run(tmp_path, name, samples, epochs, client=client).result(60)
    assert sorted(map(int, paid(tmp_path))) == sorted([*range(1, samples + 1)] * epochs)
    assert (result.estimate, result.coverage, result.rollouts) == (pytest.approx(0.75), 1, samples * epochs)


def test_a_run_stops_at_its_goal_and_another_carries_it_on(client, name, tmp_path):
    spec = {"stop": {"half_width": 0.2}, "metrics": {"match": {"value_range": (0, 1)}}}
    stopped = tasks.run(tmp_path, name, 180, 2, client=client, spec=spec).result(60)
    assert (stopped.closed_by, stopped.stop.shards, len(paid(tmp_path))) == ("stopped", 100, 200)

    whole = tasks.run(tmp_path, f"{name}-on", 180, 2, client=client, spec={"from_job": name}).result(60)
    assert sorted(map(int, paid(tmp_path))) == sorted([*range(1, 181)] * 2)
    assert whole.estimate == pytest.approx(0.75) == as_json("pool", tmp_path / "logs")[0]["estimate"]


def test_a_held_run_returns_and_runs_again_what_was_redone(client, name, tmp_path):
    job = tasks.run(tmp_path, name, 8, 1, client=client, spec={"close": "hold"})
    job.redo([2])
    tasks.run(tmp_path, name, 8, 1, client=client, spec={"close": "hold"})
    assert paid(tmp_path)[8:] == [job.status().spec.shard_names[2]]
    job.close()
    assert job.result(60).coverage == 1
