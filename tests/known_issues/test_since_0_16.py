"""What the halves of a job have made worse."""

from random import Random

import pytest

from tests.known_issues.test_bounds import known
from tests.scheduler.evaluations import result_of
from tests.scheduler.test_broken_sweeps import sweep_of
from tests.scheduler.test_own_scores import fleet

pytestmark = pytest.mark.slow


@known("held to half, it no longer outvotes the rest, and five shards are too few for another test")
def test_a_quick_broken_worker_is_named_in_a_job_of_ten_shards():
    def draw(worker, shard, index, _):
        passes = Random(f"{shard} {index}").random() < 0.5
        return (float(passes), 0.75 / 20) if worker else (0.0, 0.2 / 20)

    world = fleet([1] * 3, "list", draw)
    world.finish(job := world.submit(10, 20, redundancy="replicate:2"))
    assert "w0" in {*result_of(job).suspect_workers, *job.convicted}


@known("one checkpoint is loaded a third time")
def test_an_outage_that_is_shorter_than_a_load_costs_no_load_at_all():
    outage = []
    world, _ = sweep_of(lambda *_: bool(outage), models=6, is_proven=True)
    world.run(7)
    outage.append(True)
    world.run(2)
    outage.clear()
    world.finish()
    assert len(world.loads) == 2 * 6
