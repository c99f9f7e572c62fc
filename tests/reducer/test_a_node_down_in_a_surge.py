"""The survivors share a dead node's closes, and answer every submit however long their queues have grown."""

import asyncio
from collections import Counter

import pytest

from clippool.client.api.aio import DEFAULT_TIMEOUT_S
from clippool.model.cluster import Node
from clippool.model.errors import NotFound, Overloaded
from clippool.model.spec import key_of
from clippool.node.seating import lateness_s
from clippool.protocol.admission.pacing import Admission
from clippool.protocol.consensus.rounds import Round
from clippool.protocol.messages import Busy
from clippool.reducer.peers import Peers
from tests.reducer.staging import finish, run, submit, until


async def lose_a_node(world):
    world.shut_down(world.machines["n2"])
    await until(lambda: all(one.reducer.peers.is_lost("n2/0") for one in world.processes.values()))


def test_the_closes_of_a_dead_first_replica_are_shared(monkeypatch):
    def prepare(own, *arguments, **options):
        if own.job.entry:
            seals[own.ballot[2]] += 1
        real(own, *arguments, **options)

    async def scenario(world):
        await lose_a_node(world)
        names = (f"job{number}" for number in range(1000))
        orphans = [name for name in names if world.map.placement_of(key_of(name)).reducers[0] == "n2/0"]
        for name in orphans[:60]:
            assert await finish(world, name)
        assert seals.total() == 60
        assert min(seals[1], seals[2]) >= 20

    seals, real = Counter(), Round.prepare
    monkeypatch.setattr(Round, "prepare", prepare)
    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("longest_turn_s", [0.3, 1, 2])
def test_every_submit_gets_201_or_a_true_429_while_the_queues_grow(longest_turn_s, monkeypatch):
    async def fall_behind(loop):
        turn_s = 0.03
        while True:
            loop.spend(turn_s := min(1.1 * turn_s, longest_turn_s))
            await asyncio.sleep(turn_s + 0.001)

    async def submit_at(world, number):
        await asyncio.sleep(number / 5)
        answer = await submit(world, f"job{number}", f"n{number % 2}/0")
        assert isinstance(answer, tuple | Overloaded), (number, answer)
        return answer

    async def scenario(world):
        await lose_a_node(world)
        slowing = [one.loop.create_task(fall_behind(one.loop)) for one in world.processes.values()]
        answers = await asyncio.gather(*(submit_at(world, number) for number in range(150)))
        for task in slowing:
            task.cancel()
        await asyncio.sleep(10)
        for number, answer in enumerate(answers):
            found = await world.call(lambda reducer, at=number: reducer.jobs.find(f"job{at}"), "n0/0")
            assert isinstance(found, NotFound) == isinstance(answer, Overloaded)

    def refusal(*_arguments, is_paced):
        asked.append(is_paced)
        return Busy("a surge", 2) if is_paced and len(asked) % 5 else None

    asked = []
    monkeypatch.setattr("tests.seeded.world.CLIENT_TIMEOUT_S", DEFAULT_TIMEOUT_S)
    monkeypatch.setattr(Admission, "refusal", refusal)
    run(scenario)


def test_a_dead_node_is_fenced_in_time_however_long_the_queues_are(monkeypatch):
    """A reboot must go on after a minute. The ledger's own fence comes 15 s after this one was due."""

    async def scenario(world):
        monkeypatch.setattr(Peers, "lag_s", lambda *_: 5.0)
        began = world.now
        await lose_a_node(world)
        while not world.map.run_of("n2/0").is_fenced:
            await asyncio.sleep(0.5)
        assert 45 < world.now - began < 53
        assert lateness_s(world.map, Node(name="n2", host="", port=0, reducers=1, ledger=True)) >= 15

    run(scenario)
