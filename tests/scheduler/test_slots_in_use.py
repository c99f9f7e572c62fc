"""A slot is in use only while a rollout runs in it."""

from clippool.model.fleet import Slots, WorkerList, WorkerStatus
from tests.scheduler.fleet import Run, error
from tests.scheduler.forms import Forms
from tests.scheduler.world import World


def slots_in(world):
    return WorkerList(world.scheduler.statuses(world.now)).with_slots().slots


def test_a_failing_worker_that_is_idle_uses_none():
    world = World(lambda held, random: Run(1))
    world.worker(8), world.worker(8, "broken", task=lambda held, random: error())
    world.submit(50, 4)
    world.finish()
    world.run(2)
    assert "failing" in {one.standing for one in world.scheduler.statuses(world.now)}
    assert slots_in(world) == Slots(16, 0)


def test_a_shard_function_uses_one_for_all_the_rollouts_of_a_shard():
    world = Forms(lambda held, random: Run(1000))
    world.worker(4, form="list")
    world.submit(3, 8)
    world.run(3)
    assert slots_in(world) == Slots(4, 3)


def test_tasks_share_the_slots_of_one_process_and_a_worker_that_takes_no_work_offers_none():
    def status(name, task, busy, **more):
        fields = {"standing": "good", "live": True, "slots": 8, "activity": "working", "run_id": "1"}
        return WorkerStatus(name=name, task=task, busy_slots=busy, **fields | more)

    shared = [status("w", "a", 3), status("w", "b", 2)]
    others = [
        status("w", "c", 1, run_id="2"),
        status("leaving", "a", 2, activity="draining"),
        status("banned", "a", 0, standing="banned", reason="by an operator"),
    ]
    found = WorkerList(shared + others).with_slots()
    assert found.slots == Slots(18, 8)
    assert found.task_slots == {"a": Slots(10, 5), "b": Slots(8, 2), "c": Slots(8, 1)}
