"""A host that answers late holds up its own jobs, and not its workers' others."""

from random import Random

import pytest

from clippool.scheduler import letters
from tests.scheduler.spread import SpreadFleet

pytestmark = pytest.mark.slow


def beside(lag_s, is_late, seed=0, draw=lambda *_: (1.0, 1), owners=(None, None), **spec):
    """Two jobs share a worker, and the second one's host is slow."""

    class Lagging(SpreadFleet):
        def delay_s(self, sender, to, letter):
            return [lag_s] if is_late(sender, to, letter) else super().delay_s(sender, to, letter)

    fleet, spec = (
        Lagging([8], draw, seed),
        {"shards": 4, "rollouts_per_shard": 40, "redundancy": "none"} | spec,
    )
    jobs = [fleet.submit(owner=owner, **spec) for owner in owners]
    fleet.scheduler.pinned |= {job.id: host for job, host in zip(jobs, "45", strict=True)}
    while not jobs[0].closed_at:
        fleet.run(until=fleet.now + 1)
    return fleet, jobs[0]


LATE = {
    "news": lambda _, to, letter: to == "5" and isinstance(letter, letters.Told),
    "orders": lambda sender, _, letter: sender == "5" and isinstance(letter, letters.Orders),
    "all": lambda sender, to, _: sender != to == "5",
}


@pytest.mark.parametrize(("late", "lag_s"), [("news", 1.8), ("orders", 0.9), ("all", 3)])
def test_one_slow_host_does_not_hold_up_a_workers_other_jobs(late, lag_s):
    assert beside(lag_s, LATE[late])[1].closed_at < 1.25 * beside(0.01, LATE[late])[1].closed_at


@pytest.mark.parametrize("lag_s", [0.9, 1.3, 1.8])
def test_one_slow_host_does_not_hold_up_the_assignments_of_other_jobs(lag_s):
    slow, usual = (beside(each, LATE["all"], shards=80, rollouts_per_shard=1)[1] for each in (lag_s, 0.01))
    assert slow.closed_at < 1.25 * usual.closed_at


def test_a_host_whose_grants_have_lapsed_gets_more_once_it_is_quick_again():
    def is_late(sender, to, letter):
        grants.append(letter) if to == "5" and isinstance(letter, letters.Grant) else None
        return len(grants) < 4 and LATE["all"](sender, to, letter)

    grants = []
    fleet, _ = beside(1.8, is_late, shards=80, rollouts_per_shard=1)
    fleet.run(until=30).check_first_draws()
    assert [bool(one.slots) for one in grants[:5]] == [True, False, False, False, True]


@pytest.mark.parametrize(("late", "draw_s"), [("news", 0.1), ("orders", 0.3)])
def test_news_that_goes_apart_loses_no_draw(late, draw_s):
    random = Random(0)
    fleet, _ = beside(1.2, LATE[late], draw=lambda *_: (random.random(), random.uniform(0.2, 1.8) * draw_s))
    fleet.run().check_first_draws()
    assert fleet.rollouts == 320
