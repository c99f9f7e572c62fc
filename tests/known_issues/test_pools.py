"""Open bugs of the gauge that sizes pools of workers."""

from tests.known_issues.test_bounds import known
from tests.scheduler.test_steering import pools
from tests.scheduler.test_versions import half_run


@known("a job's wanted slots are filed under its spec's version, and not the one that it is tied to")
def test_a_job_that_waits_for_old_code_wants_no_slots_of_the_new():
    world, old, _ = half_run(task_version="old")
    old.die()
    world.worker(task_version="new")
    world.run(30)
    assert sum(counts[2] for (version, _), counts in pools(world).items() if version in ("", "new")) == 0
