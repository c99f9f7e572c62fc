"""Jobs do not wait for a reducer that is far slower than its peers, unless they need its vote."""

import asyncio
import itertools
from itertools import pairwise

import pytest

from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.protocol.admission.pacing import TOO_FAST
from clippool.protocol.placement.slowness import FORGOTTEN_S, Slowness
from tests.reducer.staging import finish, report, run, submit, until


def slow_down(world, name, turn_s, is_own_work=False):
    async def hog():
        while True:
            loop.spend(turn_s)
            loop.busy_s -= 0 if is_own_work else turn_s
            await asyncio.sleep(1.05 * turn_s)

    loop = world.processes[name].loop
    return loop.create_task(hog())


@pytest.mark.slow
@pytest.mark.parametrize("slow", ["n0/0", "n2/0"])  # the first is also the relay
@pytest.mark.parametrize("turn_s", [0.1, 0.5, 1])
def test_jobs_are_quick_beside_a_slow_reducer_which_later_takes_its_share_again(slow, turn_s):
    async def scenario(world):
        peers, status = world.processes["n1/0"].reducer.peers, world.processes[slow].reducer.status
        slowing = slow_down(world, slow, turn_s)
        await asyncio.sleep(0.5 + turn_s)
        for number in range(40):
            began = world.now
            assert await finish(world, f"job{number}") and world.now - began < 0.2
            await asyncio.sleep(0.1)
        assert "slower" in status.why_unready()
        slowing.cancel()
        await until(lambda: not peers.is_slow(slow))
        await asyncio.sleep(FORGOTTEN_S + 1)
        assert status.why_unready() is status.why_avoided() is None

    run(scenario)


def test_a_slow_reducer_says_so_though_all_its_peers_have_taken_it_for_dead():
    async def scenario(world):
        peers, loop = world.processes["n2/0"].reducer.peers, world.processes["n2/0"].loop
        real, said = peers.beat, []

        def beat(heartbeat, *arguments, **options):
            if all(map(peers.is_lost, peers.siblings)):
                said.append(heartbeat.is_slow)
            real(heartbeat, *arguments, **options)

        async def hog():
            for turn_s in itertools.cycle((0.3, 0.6, 5, 0.6)):
                loop.spend(turn_s)
                await asyncio.sleep(0)

        peers.beat, slowing = beat, loop.create_task(hog())
        await asyncio.sleep(60)
        slowing.cancel()
        assert said and all(said)

    run(scenario)


def test_a_slow_reducer_does_not_refuse_a_submit_for_its_own_lack_of_speed(monkeypatch):
    async def scenario(world):
        reducer = world.processes["n2/0"].reducer
        slow_down(world, "n2/0", 0.1)
        await until(lambda: reducer.peers.is_slow("n2/0"))
        monkeypatch.setattr(reducer.admission, "_why_too_fast", lambda *_: TOO_FAST)
        monkeypatch.setattr(reducer.quorum, "in_turn", lambda _: ["n2/0", "n0/0", "n1/0"])  # as after a stall
        is_new, _ = await submit(world, "job", "n2/0")
        assert is_new

    run(scenario)


def test_a_slow_reducer_still_votes_while_another_is_down():
    async def scenario(world):
        slow_down(world, "n2/0", 0.5)
        await until(lambda: world.processes["n1/0"].reducer.peers.is_slow("n2/0"))
        world.shut_down(world.machines["n0"])
        for job in map("job{}".format, range(9)):
            assert isinstance(await submit(world, job, shards=1), tuple) and await report(world, job, 0) == []
            assert await world.call(lambda reducer, job=job: reducer.jobs.wait(job, 5), "n1/0")

    run(scenario)


def test_nobody_is_slow_in_a_cluster_that_lags_everywhere():
    async def scenario(world):
        for name, turn_s in zip(world.processes, (0.1, 0.2, 0.3), strict=True):
            slow_down(world, name, turn_s)
        await asyncio.sleep(2)
        for _ in range(100):
            assert not any(one.reducer.peers.is_slow(name) for name, one in world.processes.items())
            await asyncio.sleep(0.1)

    run(scenario)


def with_schedulers(core_share):
    """By second: whether a reducer has them, if it lags whenever it does and gets this much of a core."""
    slowness, has_them = Slowness(), []
    for now in range(3600):
        slowness.review(0 if slowness.sheds_schedulers else 1, [0, 0], core_share * now, now)
        has_them.append(not slowness.sheds_schedulers)
    return has_them


def test_a_reducer_that_its_schedulers_keep_busy_does_not_pass_them_on():
    assert all(with_schedulers(core_share=1))


def test_a_reducer_that_is_starved_again_gives_up_its_schedulers_again_and_for_longer():
    has_them = with_schedulers(core_share=0.07)
    moves = [now for now in range(1, 3600) if has_them[now] < has_them[now - 1]]
    assert len(moves) > 2
    assert sum(has_them) < 36 and all(later - one > 600 for one, later in pairwise(moves[1:]))


TASKS = [f"t:f{number}" for number in range(12)]


async def ask(world, node, task):
    """How many workers the task's leader says that its job has, or None if it does not answer."""
    spec = Spec(1, 600, task=task)
    return (await world.call(lambda one: one.scheduling.fleet(task[2:], spec, None), f"{node}/0")).workers


def test_a_reducer_that_stays_slow_gives_up_its_schedulers():
    async def scenario(world):
        slow_down(world, "n2/0", 0.5)
        await until(lambda: world.processes["n1/0"].reducer.peers.heartbeats["n2/0"].stays_slow)
        for task in TASKS:
            spec = Submission.of(Spec(1, 600, task=task))
            await world.call(lambda reducer, t=task, s=spec: reducer.jobs.submit(t[2:], s), "n1/0")
        await asyncio.sleep(1)
        for task in 5 * TASKS:
            began = world.now
            assert await ask(world, "n1", task) is not None and world.now - began < 0.1
            await asyncio.sleep(0.07)

    run(scenario)


def test_a_reducer_that_lags_from_its_own_work_keeps_its_schedulers_and_its_clients():
    async def scenario(world):
        slow_down(world, "n2/0", 0.2, is_own_work=True)
        await asyncio.sleep(10)
        heartbeat = world.processes["n1/0"].reducer.peers.heartbeats["n2/0"]
        assert heartbeat.is_slow and not heartbeat.stays_slow

    run(scenario)
