"""Open bugs of workers and of the connectors to harnesses."""

import asyncio
import os
import signal

import pytest

from tests.known_issues.test_bounds import known
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs
from tests.scheduler.test_versions import after_a_deployment
from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_neighbours import ANY, DECLARED, PLAIN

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


@known("a rollout's own code may have got its subprocess killed, and nothing says that it did not")
@pytest.mark.integration
def test_a_subprocess_that_something_else_kills_earns_no_declared_score(tmp_path, monkeypatch):
    async def scenario():
        async with rig_of(ANY, 2, tasks=PLAIN) as rig:
            command = "'echo $$ > new; mv new pid; exec sleep 60'"
            rows = rig.add(params=f"subprocess.run({command}, shell=True, check=True)", **DECLARED)
            await rig.until((tmp_path / "pid").exists)
            os.kill(int((tmp_path / "pid").read_text()), signal.SIGKILL)
            return await rig.ended(rows)

    monkeypatch.chdir(tmp_path)
    assert asyncio.run(scenario()) != ["FAILED ERROR"]


@known("reports do not name their workers' versions, so the estimator takes them for one fleet")
def test_a_result_compares_workers_only_within_a_version():
    closed, _ = after_a_deployment("new")
    assert not closed.job.result.suspect_workers
