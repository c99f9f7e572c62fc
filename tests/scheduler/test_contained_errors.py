"""An error in one job's scheduler holds up that job alone, and loses none of its first draws."""

from random import Random

import pytest

from clippool.reducer import contained
from clippool.scheduler.jobs.job import TaskJob
from tests.scheduler.spread import SpreadFleet

pytestmark = pytest.mark.slow


def with_a_bug(monkeypatch, method):
    """In one of two jobs, from 2 s to 40 s, except while it is being read."""

    def faulty(job, *args):
        if job.id == broken.id and 2 < fleet.now < 40 and job.shards.is_loaded:
            raise TypeError("planted")
        return real(job, *args)

    random, real = Random(0), getattr(TaskJob, method)
    monkeypatch.setattr(TaskJob, method, faulty)
    fleet = SpreadFleet([4] * 3, lambda *_: (random.random(), 1))
    broken = fleet.submit(shards=24, rollouts_per_shard=2, owner="a", max_running=6)
    return fleet, broken, fleet.submit(shards=24, rollouts_per_shard=2, owner="b")


@pytest.mark.parametrize("method", ["note_speed", "deal", "tick", "review", "await_checks"])
def test_an_error_is_logged_and_counted_and_other_jobs_go_on(monkeypatch, caplog, method):
    monkeypatch.delenv(contained.STOP_ON_ERROR)
    (fleet, broken, sound), before = with_a_bug(monkeypatch, method), contained.count
    assert fleet.run(until=39) and sound.closed_at and not broken.closed_at
    assert 0 < contained.count - before == caplog.text.count(f"job {broken.id} failed") < 20
    fleet.run().check_first_draws()


def test_a_test_fails_on_such_an_error(monkeypatch):
    with pytest.raises(TypeError, match="planted"):
        with_a_bug(monkeypatch, "note_speed")[0].run()
