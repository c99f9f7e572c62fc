"""Open bugs of workers and of the connectors to harnesses."""

import asyncio
from pathlib import Path

import pytest

from tests.known_issues.test_bounds import known
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs
from tests.scheduler.test_versions import after_a_deployment
from tests.worker.crew import REPOSITORY
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.slow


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


@known("reports do not name their workers' versions, so the estimator takes them for one fleet")
def test_a_result_compares_workers_only_within_a_version():
    closed, _ = after_a_deployment("new")
    assert not closed.job.result.suspect_workers


@known("only a change of affinity frees a model")
@pytest.mark.integration
def test_an_inspect_worker_lets_go_of_the_models_of_jobs_with_no_affinity(tmp_path, monkeypatch):
    memory = pytest.importorskip("tests.harnesses.test_inspect_memory")
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY))
    specs = [memory.by_rollout.spec(f"checkpoint/{number}") for number in (1, 2, 3, 4)]

    async def scenario():
        async with rig_of(f"from {memory.__name__} import by_rollout as run", 1) as rig:
            for spec in specs:
                fields = {"params": spec["params"], "metrics": tuple(spec["metrics"])}
                while await rig.ended(rig.add(**fields)) != ["SCORED"]:
                    await asyncio.sleep(0.1)

    asyncio.run(scenario())
    assert len(set(Path("loads").read_text().split()[::2])) > 1, "one process has them all"
