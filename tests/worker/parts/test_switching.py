"""Which affinity a worker's processes hold, in virtual time."""

import itertools
from random import Random

import pytest

from clippool.wire.work import WorkerInfo
from clippool.worker.turns import MIN_TURN_S
from tests.worker.parts.leader import Leader
from tests.worker.parts.test_machine import World, scoring
from tests.worker.parts.virtual import VirtualWorker


@pytest.mark.parametrize("seed", range(10))
def test_a_draw_that_a_process_gives_back_keeps_its_place_before_the_next_affinity(seed):
    random = Random(seed)
    world = World(scoring(lambda: random.expovariate(5)), processes=3, concurrency=2, seed=seed)
    for affinity in "abc":
        world.leader.add(20, id=affinity, affinity=affinity)
    world.run(30)
    assert len(world.worker.begun) == 60
    assert [job for job, _ in itertools.groupby(one.job for one in world.worker.begun)] == list("abc")


def test_tasks_that_never_run_out_of_work_take_long_turns_with_their_affinities():
    leaders = {task: Leader(seats=8, briefs=dict.fromkeys(range(at))) for at, task in enumerate("abc")}
    infos = [WorkerInfo("w", task, "z") for task in leaders]
    worker = VirtualWorker(infos, 2, 2, Random(0), scoring(lambda: 1))
    rows = {task: leader.add(20_000, id=task, affinity=task) for task, leader in leaders.items()}
    for now in (tick / 10 for tick in range(int(70 * MIN_TURN_S))):
        for task, frame in worker.step(now):
            hello = (leader := leaders[task]).hello
            leader.queue.clear()
            if hello and (hello.affinity == task or not hello.is_pinned):
                leader.queue += [rows[task].pop() for _ in range(leader.seats - len(leader.held))]
            worker.machine.answered(task, leader.hear(frame), now)
        worker.machine.check()
    turns = [list(own) for _, own in itertools.groupby(worker.begun, lambda one: one.job)]
    assert all(last[-1].ends_at <= then[0].started_at for last, then in itertools.pairwise(turns))
    order = [turn[0].job for turn in turns]
    assert 6 <= len(order) <= 7 and sorted(order[:3]) == list("abc") and order[:3] == order[3:6]
    assert len(worker.begun) > 0.8 * 4 * 7 * MIN_TURN_S
