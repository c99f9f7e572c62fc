"""A worker of many tasks, as the leader of one of them sees it."""

from random import Random

import pytest

from clippool.wire.fleet import MAX_REST_S
from clippool.wire.work import WorkerInfo
from tests.scheduler.agents import TASK, Agents
from tests.worker.parts.virtual import VirtualWorker


class Resting(Agents):
    """Each worker has so many tasks, of which only one is answered."""

    def __init__(self, workers, tasks=200):
        super().__init__([], "rollout", lambda *_: (1, 0.5), turn_s=0.05)
        self.frames = 0
        for _ in range(workers):
            agent, names = self.join(2), [TASK, *(f"t:other{one}" for one in range(tasks - 1))]
            infos = [WorkerInfo(f"w{agent.number}", name, "z", 2, run_id="run") for name in names]
            agent.virtual = VirtualWorker(infos, 1, 2, Random(agent.number), agent._behave)
            agent.machine, step = agent.virtual.machine, agent.virtual.step
            agent.virtual.step = lambda *given, step=step: [one for one in step(*given) if one[0] == TASK]
            agent.call_again()
            agent.call_again = lambda: None  # the other tasks keep its link alive
        self.run(3)

    def send(self, *arguments):
        self.frames = getattr(self, "frames", 0) + 1
        super().send(*arguments)

    def live(self):
        return sorted(one.name for one in self.scheduler.statuses(self.now))


@pytest.mark.parametrize(("tasks", "beat_s"), [(10, 1), (50, 5), (300, MAX_REST_S)])
def test_it_is_seldom_heard_by_a_task_with_no_job_and_stays_listed(tasks, beat_s):
    world = Resting(1, tasks)
    world.join(1)  # which is heard each second
    before = world.frames
    for _ in range(60):
        world.run(1)
        assert world.live() == ["w0", "w1"]
    assert world.frames - before - 60 == pytest.approx(60 / beat_s, abs=4)


@pytest.mark.parametrize("lost_s", [0, 1])
def test_a_job_ends_its_rest_at_once_even_if_answers_are_lost(lost_s):
    world = Resting(1)
    world.run(25)
    world.workers[0].is_cut_off = bool(lost_s)
    world.at(world.now + lost_s, setattr, world.workers[0], "is_cut_off", False)
    job = world.submit(2, 1)
    assert world.scheduler.live_workers(job.token, world.now) == 1
    assert world.until(lambda: world.rollouts) < lost_s + 0.5
    world.finish()
    assert not job.lost


def test_one_that_dies_in_its_rest_is_granted_nothing_and_leaves_the_list():
    world = Resting(2)
    world.run(25)
    world.kill(0, is_replaced=False)
    world.run(3)
    job = world.submit(40, 1)
    world.finish()
    assert not job.lost and world.live() == ["w1"]
    world.run(2)
    world.kill(1, is_replaced=False)
    assert world.until(lambda: not world.live()) < MAX_REST_S + 6
