"""Open bugs of workers and of the connectors to harnesses."""

import pytest

from tests.known_issues.test_bounds import known
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs
from tests.scheduler.test_versions import after_a_deployment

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
