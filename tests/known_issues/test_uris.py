"""Open bugs of rollouts' links."""

from clippool.model.draws import Stage
from tests.known_issues.test_bounds import known
from tests.scheduler.agents import except_first
from tests.scheduler.test_first_draws import fleet, steady


@known("a worker tells of a failure that it keeps back, but not of its `uri`")
def test_a_declared_score_keeps_its_uri_if_its_worker_dies_just_after_the_failure():
    world = fleet([2], "rollout", except_first([(0, 0)], (None, 3), steady(10)))
    job = world.submit(1, 2, score_on_error=0)
    world.after(3.2, world.kill, 0)
    world.finish()
    row = job.rows[0, 0]
    assert (row.stage, row.text[: row.uri_bytes]) == (Stage.SCORED, f"{job.id}/0/0".encode())
