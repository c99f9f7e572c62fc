"""A try with no unanswered one before it is refused with no message. Any other keeps its fences."""

import asyncio

from clippool.client.transport.channel import RETURN_S
from clippool.model.errors import NotFound, Overloaded
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.admission.door import LONG_LAG_S, MAX_HELD_OVER_S
from clippool.protocol.admission.duties import duties
from clippool.protocol.admission.pacing import REFUSAL_HOLDS_S, TOO_FAST, Admission
from clippool.protocol.job.work import work_of
from clippool.protocol.messages import ReadJob, Submit
from clippool.reducer.peers import Peers
from tests.reducer.staging import run


class Surge:
    """All of one owner's jobs are refused by n0, and are submitted at n1."""

    def __init__(self, world, monkeypatch):
        def ask(peers, reducer, message, reply):
            if isinstance(message, Submit | ReadJob):
                self.asked.append(message)
            real(peers, reducer, message, reply)

        self.world, self.asked, self.is_on, real = world, [], True, Peers.ask
        names = (f"job{number}" for number in range(200))
        self.names = [name for name in names if world.map.placement_of(key_of(name)).reducers[0] == "n0/0"]
        monkeypatch.setattr(Peers, "ask", ask)
        monkeypatch.setattr(Admission, "_why_too_fast", self._why_too_fast)

    def _why_too_fast(self, spec, owner):
        is_greedy = owner == "greedy" and spec.task != "evals:other"
        return TOO_FAST if self.is_on and is_greedy and spec.shards >= 100 else None

    async def submit(self, number, owner="greedy", shards=100, is_first=True, task=None):
        arguments = self.names[number], Submission.of(Spec(shards, 600, task=task)), owner
        return await self.world.call(lambda one: one.jobs.submit(*arguments, is_first=is_first), "n1/0")


def test_first_tries_are_refused_with_no_message_until_the_replica_may_have_room(monkeypatch):
    async def scenario(world):
        surge = Surge(world, monkeypatch)
        assert isinstance(await surge.submit(0), Overloaded)
        answers = await asyncio.gather(*map(surge.submit, range(1, 21)))
        assert all(isinstance(one, Overloaded) and one.retry_after_s for one in answers)
        assert [type(one) for one in surge.asked] == [Submit]
        surge.is_on = False
        await asyncio.sleep(REFUSAL_HOLDS_S)
        assert (await surge.submit(1))[0]
        assert surge.asked[1].refused_work == 20 * work_of(Spec(100, 600))
        assert isinstance(await world.call(lambda one: one.jobs.find(surge.names[2]), "n0/0"), NotFound)

    run(scenario)


def test_a_refusal_holds_on_while_reducers_lag_but_not_for_ever(monkeypatch):
    async def scenario(world):
        surge = Surge(world, monkeypatch)
        await surge.submit(0)
        surge.is_on = False
        monkeypatch.setattr(Peers, "lag_s", lambda _, name: 2 * LONG_LAG_S * (name == "n0/0"))
        await asyncio.sleep(MAX_HELD_OVER_S)
        assert isinstance(await surge.submit(1), Overloaded) and len(surge.asked) == 1
        await asyncio.sleep(REFUSAL_HOLDS_S)
        assert (await surge.submit(1))[0]
        assert surge.asked[1].refused_work == work_of(Spec(100, 600))

    run(scenario)


def test_old_refusals_start_no_surge_when_a_client_comes_back(monkeypatch):
    async def scenario(world):
        surge = Surge(world, monkeypatch)
        for number in range(20):
            await surge.submit(number)
        surge.is_on = False
        await asyncio.sleep(RETURN_S)
        assert (await surge.submit(1))[0]
        assert not any(one.refused_work for one in surge.asked)

    run(scenario)


def test_a_refusal_shuts_out_neither_another_owner_nor_a_smaller_job(monkeypatch):
    async def scenario(world):
        surge = Surge(world, monkeypatch)
        await surge.submit(0)
        same, *others = await asyncio.gather(
            surge.submit(1), surge.submit(2, owner="modest"), surge.submit(3, shards=99)
        )
        assert isinstance(same, Overloaded) and all(is_new for is_new, _ in others)

    run(scenario)


def test_a_refusal_does_not_shut_out_a_job_of_another_task(monkeypatch):
    async def scenario(world):
        surge = Surge(world, monkeypatch)
        await surge.submit(0, task="evals:sweep")
        same, other = await asyncio.gather(
            surge.submit(1, task="evals:sweep"), surge.submit(2, task="evals:other")
        )
        assert isinstance(same, Overloaded) and other[0]

    run(scenario)


def test_an_unmarked_try_is_refused_only_once_replicas_have_fenced_its_id(monkeypatch):
    async def scenario(world):
        surge = Surge(world, monkeypatch)
        await surge.submit(0)
        assert isinstance(await surge.submit(1, is_first=False), Overloaded)
        assert any(isinstance(one, ReadJob) and one.refused_ms for one in surge.asked)

    run(scenario)


def test_each_of_three_nodes_keeps_room_for_half_of_anothers_jobs():
    async def scenario(world):
        for process in world.processes.values():
            assert round(duties(process.reducer.replica, process.reducer.peers)[1], 1) == 0.5

    run(scenario)
