"""Costly tasks spread over the reducers, and then stay where they are."""

import asyncio
from collections import Counter

import pytest

from clippool.dispatch import leader
from clippool.dispatch.pins import MAX_PINS, Pinner, should_shed, standing
from clippool.dispatch.places import Places
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.protocol.messages import Heartbeat
from clippool.scheduler.interface import TURN_S
from clippool.scheduler.scheduler import Scheduler
from tests.reducer.staging import run

REDUCERS = [f"n{node}/{index}" for node in range(3) for index in range(4)]


class Cluster:
    """All review at the same moment, each from the heartbeats of a second before."""

    def __init__(self, costs):
        self.costs, self.live, self.now, self.moves = costs, REDUCERS, 0, 0
        self.pinners = {name: Pinner(name) for name in REDUCERS}
        self.beats = dict.fromkeys(REDUCERS, Heartbeat())

    @property
    def owners(self):
        places = Places(self.live, 0, standing(self.beats, self.live))
        return {task: places.owner_of(task) for task in self.costs}

    def run(self, seconds):
        for _ in range(seconds):
            owners, beats, self.now = self.owners, dict(self.beats), self.now + 1
            for name in self.live:
                costs = {task: cost for task, cost in self.costs.items() if owners[task] == name}
                pins = self.pinners[name].review(costs, beats, self.live, self.now)
                self.beats[name] = Heartbeat(pins=pins, leads_share=sum(costs.values()))
            self.moves += len(owners.items() - self.owners.items())


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("each", [1, 2])
def test_costly_tasks_end_up_evenly_spread_after_few_moves(seed, each):
    cluster = Cluster({f"t{seed}:f{number}": 0.4 for number in range(each * len(REDUCERS))})
    assert max(Counter(cluster.owners.values()).values()) > each
    cluster.run(30)
    assert set(Counter((owners := cluster.owners).values()).values()) == {each}
    assert (moves := cluster.moves) <= 1.5 * len(owners)
    cluster.run(60)
    assert (cluster.owners, cluster.moves) == (owners, moves)


def test_cheap_tasks_are_led_where_they_hash_to_and_a_heartbeat_has_few_pins():
    cluster = Cluster({f"t:f{number}": 0.001 for number in range(500)})
    cluster.run(10)
    assert not cluster.moves and not standing(cluster.beats, REDUCERS)
    pins = Pinner("n0/0").review(dict.fromkeys(cluster.costs, 0.05), cluster.beats, ["n0/0"], 0)
    assert len(pins) == MAX_PINS


def test_a_costly_task_does_not_go_back_to_a_reducer_that_returns_with_its_old_pin():
    cluster = Cluster({"t:f": 0.9})
    cluster.run(2)
    first = cluster.owners["t:f"]
    cluster.live = [name for name in REDUCERS if name != first]
    cluster.run(2)
    second, cluster.live = cluster.owners["t:f"], REDUCERS
    assert cluster.owners["t:f"] == second != first
    cluster.run(10)
    assert not cluster.moves and not cluster.beats[first].pins


def test_no_task_is_handed_to_a_reducer_that_is_catching_up():
    beats = {"a": Heartbeat(), "b": Heartbeat(waiting_for="copies")}
    pins = Pinner("a").review({"t:f": 0.5, "t:g": 0.4}, beats, ["a", "b"], 0)
    assert {reducer for _, reducer in pins.values()} == {"a"}


@pytest.mark.parametrize(
    ("shares", "sheds"), [((0.9, 0, 0), True), ((0.2, 0, 0), False), ((0.9, 0.8, 0), False), ((0.9,), False)]
)
def test_a_busy_leader_sheds_connections_only_if_most_others_have_room(shares, sheds):
    beats = {str(at): Heartbeat(leads_share=share) for at, share in enumerate(shares)}
    assert should_shed(shares[0], beats, list(beats)) == sheds


@pytest.mark.slow
def test_costly_tasks_that_hash_to_one_reducer_are_soon_led_by_three(monkeypatch):
    def turn(scheduler, now):
        asyncio.get_running_loop().spend(TURN_S / 4)
        turns[scheduler] += 1
        return real(scheduler, now)

    async def scenario(world):
        places = Places(sorted(world.processes), 0)
        tasks = [task for number in range(99) if places.owner_of(task := f"t:f{number}") == "n1/0"][:3]
        for task in tasks:
            asked = task[2:], Submission.of(Spec(1, 600, rollouts_per_shard=1, task=task))
            await world.call(lambda one, asked=asked: one.jobs.submit(*asked), "n0/0")
        monkeypatch.setattr(Scheduler, "turn", turn)
        monkeypatch.setattr(leader, "QUIET_TURN_S", TURN_S)
        monkeypatch.setattr(leader, "SLEEP_SHARE", 0)  # or it would sleep, having no worker
        await asyncio.sleep(30)
        for one in world.processes.values():
            pinned = standing(one.reducer.peers.heartbeats, places.reducers)
            assert sorted(pinned) == sorted(tasks) and sorted(pinned.values()) == places.reducers
        assert sum(count > 20 for count in turns.values()) == 5  # so there were two moves

    real, turns = Scheduler.turn, Counter()
    run(scenario)
