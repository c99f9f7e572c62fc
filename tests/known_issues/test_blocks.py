"""An open bug of a job that runs in blocks, and is carried on at another size."""

from msgspec.structs import replace

from clippool.model.draws import Stage
from clippool.model.rollouts import Layout
from clippool.protocol.consensus.taking_over import taken_over
from clippool.protocol.reports.values import Reports
from tests.known_issues.test_bounds import known
from tests.scheduler.test_summaries import begin, small_tables  # noqa: F401


@known("a complete shard becomes one whole report, and a worker that is left out takes its lost draws along")
def test_a_larger_job_that_leaves_out_the_stand_ins_keeps_the_draws_that_they_stood_in_for():
    world, job = begin()
    world.after(1, world.kill, 0)
    world.finish()
    old, counted = job.spec, job.counted()
    without = {job.runners[counted[row.rollout].runner].name for row in job.lost}
    spec = replace(old, shards=20, from_job=job.id, without_workers=sorted(without))
    rows = taken_over(spec, Reports(draws=job.draws()), Reports(), old=old).reports.draws.array
    lost = rows["rollout"][rows["stage"] == Stage.LOST] // Layout.of(spec).per_shard
    assert set(lost.tolist()) == {row.rollout // Layout.of(old).per_shard for row in job.lost} != set()
