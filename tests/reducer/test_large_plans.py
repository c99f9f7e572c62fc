"""A large cluster's layout is planned beside the event loop."""

import pytest

from clippool.reducer import mover
from tests.reducer.staging import run, until
from tests.seeded.costs import Costs

pytestmark = pytest.mark.slow


def test_a_plan_for_many_reducers_is_made_once_and_in_a_thread(monkeypatch):
    plans, in_threads, plan, in_thread = [], [], mover.plan, Costs.in_thread

    async def lose_a_node(world):
        monkeypatch.setattr(mover, "MAX_INLINE_REDUCERS", 2, raising=False)
        monkeypatch.setattr(mover, "plan", lambda *asked: plans.append(len(in_threads)) or plan(*asked))
        monkeypatch.setattr(
            Costs, "in_thread", lambda self, work: in_threads.append(work) or in_thread(self, work)
        )
        world.shut_down(world.machines["n4"])
        await until(lambda: "n4/0" not in world.map.planned_for)

    run(lose_a_node, nodes=5, replace_after_s=2)
    assert plans == [1] and in_threads[0].func is mover.plan
