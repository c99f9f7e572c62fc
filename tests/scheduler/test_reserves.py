"""Stand-ins that start while a silent worker is still waited for."""

import pytest

from tests.scheduler.agents import AgentFleet, losses_of


def one_rollout(lengths, **spec):
    """Each attempt scores its number. The first one's worker is returned too."""
    fleet = AgentFleet([1] * 3, "rollout", lambda _worker, given, _: (given.attempt, lengths[given.attempt]))
    job = fleet.submit(shards=1, rollouts_per_shard=1, **spec)
    return fleet.run(until=2.5), job, fleet.given[0][2]


def test_a_stand_in_starts_before_a_dead_worker_is_given_up():
    fleet, job, worker = one_rollout([10, 10])
    fleet.kill(worker)
    assert fleet.run().rollouts == 2 and job.closed_at < 14.5 and losses_of(job) == {"crashed": 1}


def test_none_starts_under_the_policy_none():
    fleet, _, worker = one_rollout([10, 10], redundancy="none")
    fleet.kill(worker)
    assert fleet.run(until=6.5).rollouts == 1


@pytest.mark.parametrize("copy_s", [0.1, 100])
def test_a_worker_that_is_heard_again_keeps_its_draw(copy_s):
    fleet, job, worker = one_rollout([10, copy_s])
    fleet.cut_off.add(worker)
    fleet.run(until=5).cut_off.clear()
    assert fleet.run(until=8).rollouts == 2
    assert [len(each.runner.running) for each in fleet.workers] == [each == worker for each in range(3)]
    assert fleet.run() and job.reports[0].values[0] == 0 and not losses_of(job)


@pytest.mark.parametrize("copy_s", [0.1, 100])
def test_after_a_false_alarm_a_quick_copy_no_more_stands_in_than_a_slow_one(copy_s):
    fleet, job, worker = one_rollout([100, copy_s, 1])
    fleet.cut_off.add(worker)
    fleet.run(until=5).cut_off.clear()
    fleet.run(until=8).kill(worker)
    assert fleet.run() and job.reports[0].values[0] == 2 and losses_of(job).total() == 1


@pytest.mark.parametrize(("age_s", "stand_in_s", "counted"), [(2, 3, 1), (2, 50, 1), (20, 50, 0)])
def test_a_stand_in_that_has_outlived_the_lost_draw_counts_whether_or_not_it_has_ended(
    age_s, stand_in_s, counted
):
    """A wave cuts three workers off for 10 s. If only ended stand-ins counted, they would be quick ones."""

    def draw(worker, given, _rollout):
        return given.attempt, stand_in_s if given.attempt else 1 if worker == 3 else 60

    fleet = AgentFleet([1] * 4, "rollout", draw)
    job = fleet.submit(shards=4, rollouts_per_shard=1)
    fleet.run(until=age_s).cut_off.update(range(3))
    for _ in range(3):
        fleet.join(1)
    fleet.run(until=age_s + 10).cut_off.clear()
    assert fleet.run() and sum(each.values[0] for each in job.reports.values()) == 3 * counted
    assert losses_of(job)["preempted"] == 3 * counted
