"""Open bugs of workers and of the connectors to harnesses."""

import asyncio
import json
import os
import signal
import subprocess
import sys

import pytest
from inspect_ai import Epochs

import clippool.inspect
from clippool.model.preparing import is_of_set_up
from tests.harnesses.agent import options
from tests.harnesses.test_inspect_options import task_with
from tests.harnesses.test_inspect_workers import first_rollout
from tests.harnesses.test_lm_eval import TASK, offline  # noqa: F401
from tests.known_issues.test_bounds import known
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs
from tests.worker.test_slots import in_the_repository, with_slot  # noqa: F401

pytestmark = pytest.mark.slow

SPECS = """
import json, clippool.lm_eval, lm_eval.tasks
manager = lm_eval.tasks.TaskManager(include_path=".", include_defaults=False)
print(json.dumps(clippool.lm_eval.ShardFunction("quiz", str, task_manager=manager).spec("m")))
"""


@known("an lm-eval job knows its documents only by their numbers")
@pytest.mark.integration
def test_lm_eval_jobs_of_other_questions_differ(tmp_path, offline):  # noqa: F811
    def spec_of(*questions):
        (folder := tmp_path / "".join(questions)).mkdir()
        rows = (json.dumps({"question": one, "answer": "a"}) for one in questions)
        (folder / "quiz.jsonl").write_text("\n".join(rows))
        (folder / "quiz.yaml").write_text(TASK.format("quiz").replace("tag: quiz\n", ""))
        return subprocess.check_output([sys.executable, "-c", SPECS], cwd=folder, env=os.environ | offline)

    assert spec_of("a", "b") != spec_of("b", "c")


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
