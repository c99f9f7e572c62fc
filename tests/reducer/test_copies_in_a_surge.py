"""In a surge the SDK sends a slow submit to a second node. Each copy is accepted or refused, and soon."""

import asyncio
from functools import partial
from random import Random

import pytest

from clippool.model.errors import NotFound, Overloaded
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.admission.pacing import Admission
from clippool.protocol.messages import Busy, ReadJob, Submit
from clippool.protocol.timing import FAILURE_TIMEOUT_S
from clippool.reducer.peers import Poll
from clippool.reducer.refusals import Witnesses
from tests.reducer.staging import run, submit, until
from tests.reducer.test_blobs import spy_on

ASKED = Submission.of(Spec(shards=2, deadline_s=600))
JOBS, SOON_S = 600, 0.9


@pytest.mark.slow
@pytest.mark.parametrize(("third", "seed"), [("up", 0), ("down", 1), ("killed", 2), ("returning", 1)])
def test_each_copy_gets_201_or_429_whatever_the_third_node_does(third, seed, monkeypatch):
    async def copy(world, job_id, name, after_s):
        await asyncio.sleep(after_s)
        began = world.now
        answer = await world.call(lambda reducer: reducer.jobs.submit(job_id, ASKED, None, 7), name)
        assert isinstance(answer, tuple | Overloaded), (job_id, answer)
        assert world.now - began < SOON_S, job_id
        return answer

    async def both(world, number):
        job_id, at_s, names = f"job{number}", number / 200, random.sample(["n0/0", "n1/0"], 2)
        answers = await asyncio.gather(
            copy(world, job_id, names[0], at_s), copy(world, job_id, names[1], at_s + random.uniform(0, 0.15))
        )
        await asyncio.sleep(1)
        found = await world.call(lambda reducer: reducer.jobs.find(job_id), "n0/0")
        assert isinstance(found, NotFound) == all(isinstance(one, Overloaded) for one in answers), job_id

    async def stall_in_turn(world):
        while True:
            loop = random.choice(list(world.processes.values())).loop
            loop.call_soon(loop.spend, random.uniform(0, 0.25))
            await asyncio.sleep(0.3)

    async def scenario(world):
        machine = world.machines["n2"]
        if third in ("down", "returning"):
            world.shut_down(machine)
            await until(lambda: all(one.reducer.peers.is_lost("n2/0") for one in world.processes.values()))
        world.spawn(stall_in_turn(world))
        jobs = asyncio.gather(*(both(world, number) for number in range(JOBS)))
        await asyncio.sleep(1)
        if third == "returning":
            world.boot(machine)
        if third == "killed":
            world.shut_down(machine)
            for name in world.processes:  # the kernel resets a killed process's connections
                world.tell_lost(name, "n2/0", 0.001)
        await jobs

    def refusal(*_arguments, is_paced):
        return Busy("a surge", 2) if is_paced and random.random() < 0.6 else None

    random = Random(seed)
    monkeypatch.setattr(Admission, "refusal", refusal)
    run(scenario)


@pytest.mark.parametrize("slow", [Submit, ReadJob])
def test_a_refusal_that_waits_in_a_live_replicas_queue_takes_no_more_messages(slow, monkeypatch):
    async def scenario(world):
        via = world.map.placement_of(key_of("job")).reducers[-1]
        assert isinstance(await submit(world, "other", via), Overloaded)
        for name in world.processes:
            peers, loop = world.processes[name].reducer.peers, world.processes[name].loop
            peers.handle(slow, partial(loop.call_later, 0.6, peers._handlers[slow]))
        asked = spy_on(monkeypatch, Poll, "ask"), spy_on(monkeypatch, Witnesses, "_ask")
        assert isinstance(await submit(world, "job", via), Overloaded)
        assert [len(one) for one in asked] == [1, 1]

    monkeypatch.setattr(Admission, "refusal", lambda *_, **__: Busy("a surge", 2))
    run(scenario)


def test_a_reducer_that_has_just_stalled_waits_for_no_dead_witness(monkeypatch):
    async def scenario(world):
        process, stall_s = world.processes["n1/0"], 0.22
        world.shut_down(world.machines["n2"])
        await until(lambda: process.reducer.peers.is_lost("n2/0"))
        assert isinstance(await submit(world, "other"), Overloaded)
        answers = asyncio.gather(*(submit(world, f"job{number}") for number in range(20)))
        await asyncio.sleep(0.001)  # they now wait for their round
        began = world.now
        process.loop.call_soon(process.loop.spend, stall_s)
        assert all(isinstance(one, Overloaded) for one in await answers)
        assert world.now - began < stall_s + FAILURE_TIMEOUT_S

    monkeypatch.setattr(Admission, "refusal", lambda *_, **__: Busy("a surge", 2))
    run(scenario)
