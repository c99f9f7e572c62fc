"""A worker lets a job that `preempts` take slots from its other tasks, in virtual time."""

from random import Random

import pytest

from clippool.wire.fleet import ORDER, PREEMPTS, Do, Happened
from clippool.wire.work import WorkerInfo
from clippool.worker.messages import Ended
from tests.worker.parts.leader import Leader
from tests.worker.parts.virtual import VirtualWorker


@pytest.mark.parametrize(
    "fields, raised_to, victims",
    [
        ({}, 0, [2, 3]),
        ({}, 5, []),
        ({"owner": 2}, 0, []),
        ({"priority": 0}, 0, []),
        ({"urgency": 0}, 0, []),
    ],
)
def test_it_stops_the_youngest_of_its_owners_lower_draws_and_no_more_than_it_needs(
    fields, raised_to, victims
):
    def behave(brief, _):
        return brief.seed, Ended(0, 0, Happened.SCORED, [1.0])

    leaders = {"long": Leader(), "urgent": Leader(briefs={1: None})}
    worker, now = VirtualWorker([WorkerInfo("w", task, "z") for task in leaders], 1, 4, Random(0), behave), 0

    def run():
        nonlocal now
        for _ in range(100):
            for task, frame in worker.step(now := now + 0.05):
                worker.machine.answered(task, leaders[task].hear(frame), now)
            worker.machine.check()

    long = leaders["long"].add(6, seed=1000)
    run()
    leaders["long"]._orders.append(ORDER.struct.pack(0, 2**31 + raised_to, 0, 0, 0, 0, Do.RERANK, 0))
    run()
    urgent = leaders["urgent"].add(2, seed=1, **{"priority": 5, "urgency": PREEMPTS} | fields)
    run()
    assert [row.rollout for row in long if row.outcome == "LOST PREEMPTED"] == victims
    assert [row.outcome for row in urgent] == ["SCORED" if victims else None] * 2
