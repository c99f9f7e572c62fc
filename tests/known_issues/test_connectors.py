"""Open bugs of workers and of the connectors to harnesses."""

import asyncio
import json
import os
import signal
import subprocess

import pytest
from inspect_ai import Epochs

import clippool.inspect
from clippool.model.preparing import is_of_set_up
from tests.harnesses.agent import options
from tests.harnesses.conftest import start  # noqa: F401
from tests.harnesses.test_inspect_options import task_with
from tests.harnesses.test_inspect_workers import first_rollout
from tests.harnesses.test_lm_eval import TASK, offline  # noqa: F401
from tests.known_issues.test_bounds import known
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs
from tests.worker.test_slots import in_the_repository, with_slot  # noqa: F401

pytestmark = pytest.mark.slow


@known("a function that returns a list has its shard saved as one mean")
@pytest.mark.integration
def test_an_lm_eval_job_keeps_each_score_of_a_batch(client, name, start, tmp_path, offline):  # noqa: F811
    rows = (json.dumps({"question": f"q{at}", "answer": f"a{at * (at != 3)}"}) for at in range(4))
    (tmp_path / "echo.jsonl").write_text("\n".join(rows))
    (tmp_path / "echo.yaml").write_text(TASK.format("echo"))
    start("clippool", "worker", "--task", task := "tests.harnesses.quiz:cached", **offline)
    start("tests.harnesses.quiz", "cached", **offline).wait()
    job = client.submit(name, task=task, **json.loads((tmp_path / "found.json").read_text())["cached"])
    job.result(120)
    assert list(job.rollouts().to_pandas().exact_match) == [1, 1, 1, 0]


@known("nothing takes back the word that a rollout is planned")
@scenario
async def test_fewer_epochs_make_a_small_cluster_smaller(world):
    """Its clusters have two samples each, and the job has room for three. Three epochs become two."""
    planned = {"scores": None, "lost": (), "is_pending": True}
    old = await Team(world, "old").submit(rollouts_per_shard=None, max_rollouts_per_shard=9)
    await old.send(pairs(range(10), [5]), **planned)
    await old.call("cancel")
    sizes = {"rollouts_per_shard": None, "max_rollouts_per_shard": 6}
    new = await Team(world).submit(from_job="old", close="manual", **sizes)
    await new.send(pairs(range(10), [3]), **planned)
    await new.send(pairs(range(10), [0, 1]))
    await new.call("cancel")
    assert (await new.result()).unscored == 20


@known("a function that wraps Inspect's passes it no declared score, so that is for all of the epochs")
@pytest.mark.integration
def test_an_error_in_a_later_epoch_does_not_replace_a_pass_that_max_would_keep(tmp_path, monkeypatch):
    async def act(state):
        if state.epoch == 2:
            raise ValueError

    monkeypatch.setenv("XDG_DATA_HOME", str(tmp_path / "data"))
    monkeypatch.setenv("AGENT_FOLDER", str(tmp_path))
    run = clippool.inspect.RolloutFunction(lambda: task_with(act, epochs=Epochs(2, "max")), **options())
    earns_declared_score = False
    try:
        asyncio.run(run(first_rollout(run)))
    except RuntimeError as error:
        earns_declared_score = not is_of_set_up(error)
    assert not earns_declared_score


@clippool.rollout
def loses_its_subprocess(rollout):
    with subprocess.Popen(["sleep", "60"]) as child:
        os.kill(child.pid, signal.SIGTERM)
    raise subprocess.CalledProcessError(child.returncode, child.args)


@known("until the worker's own signal comes, nothing shows that the machine is going")
@pytest.mark.integration
def test_a_sigterm_that_reaches_a_subprocess_first_earns_no_declared_score():
    async def signalled(slot, run):
        outcome = await slot.outcome(id := await slot.start(None))
        assert outcome.cause != "error" or slot.heard[id][-1].is_between

    with_slot(f"{__name__}:loses_its_subprocess", signalled)
