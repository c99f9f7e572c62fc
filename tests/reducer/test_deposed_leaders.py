"""What a new leader did not read never happened, whichever way the deposed leader's replicas come back."""

import asyncio
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.dispatch.claiming import Claims
from clippool.model.draws import ADOPTION_FORMAT
from clippool.model.note import Note
from clippool.protocol.messages import Nothing, ReadJob
from clippool.protocol.reports.draws.batches import Outcome
from clippool.protocol.sync.anti_entropy import Gaps
from tests.protocol.written import GRANTED, LOST, SCORED, Part, Row, stages_of, write_of
from tests.reducer.staging import links_of, restart, run, until
from tests.reducer.test_generations import scenario
from tests.reducer.test_held_draws import (  # noqa: F401
    KEY,
    ROLLOUTS,
    Leader,
    no_other_leader,
    scores,
    small_slices,
    well,
)
from tests.reducer.test_moves_beside_faults import add

pytestmark = pytest.mark.slow

SAVED, QUICK, GIVEN_UP = range(100), range(100, ROLLOUTS, 2), range(100, ROLLOUTS, 4)
EXPECTED = (
    {(at, 0): GRANTED for at in range(ROLLOUTS)}
    | {(at, 0): SCORED for at in SAVED}
    | {(at, 0): LOST for at in GIVEN_UP}
)


async def take_over(leader, node):
    leader.via, entry = f"{node}/0", leader.holders()[f"{node}/0"].entry
    return (await leader.ask(lambda reducer: Claims(reducer).claim(entry)))[0]


async def depose(world, stale, **spec):
    """The `stale` nodes end up cut off, with scores, a grant, ages and an end that no quorum has."""
    if len(world.machines) == 5:
        for node in "n3", "n4":
            world.change_node(node, ledger=True)
        await until(lambda: len(world.map.placement_of(KEY).slots) == 5)
        await asyncio.sleep(20)
    leader, few = await Leader(world).submit(**spec), [f"{node}/0" for node in stale]
    await leader.write([*scores(range(ROLLOUTS), stage=GRANTED), *scores(SAVED)], ages=[(101, 0, 5)])
    others = [node for node in world.machines if node not in stale]
    world.cuts.update(pair for one in stale for other in others for pair in ((one, other), (other, one)))
    leader.via = few[0]
    rows = [*scores(QUICK), Row(999, GRANTED, draw=1)]
    assert set(await leader.write(rows, few, ages=[(101, 0, 6)])) == {Outcome.TAKEN}
    await asyncio.sleep(1)
    epoch = await take_over(leader, others[0])
    lost = scores(GIVEN_UP, stage=LOST, epoch=epoch, cause=1)
    assert (await leader.write(lost, epoch=epoch, adopts=False)).count(Outcome.TAKEN) == len(others)
    return leader, others


def held(leader, node):
    return stages_of(leader.holders()[f"{node}/0"].table.draws.bare())


@contextmanager
def no_gossip():
    with patch.object(Gaps, "tell", lambda *_, **__: None):
        yield


@pytest.fixture(params=[(3, "n0"), (3, "n2"), (5, "n0 n1"), (5, "n3 n4")], ids=str)
def staged(request):
    nodes, stale = request.param
    return lambda story: run(lambda world: story(world, stale.split()), nodes)


def test_a_healed_replica_drops_them_and_a_restart_does_not_bring_them_back(staged):
    async def story(world, stale):
        leader, _ = await depose(world, stale)
        world.cuts.clear()
        await asyncio.sleep(10)
        assert [held(leader, node) for node in world.machines] == [EXPECTED] * len(world.machines)
        assert not leader.holders()[f"{stale[0]}/0"].table.draws.ages()
        adopted = {job.table.draws.adopted for job in leader.holders().values()}
        for node in world.machines:
            world.shut_down(world.machines[node])
        world.boot(world.machines[stale[0]])
        await until(lambda: leader.holders())
        assert held(leader, stale[0]) == EXPECTED
        assert {job.table.draws.adopted for job in leader.holders().values()} == adopted

    staged(story)


@pytest.mark.parametrize("call", ["seal", "read", "claim"])
def test_a_quorum_of_stale_replicas_and_one_other_has_none_of_them(staged, call):
    async def story(world, stale):
        leader, others = await depose(world, stale)
        for node in others[1:]:
            world.stop(world.machines[node])
        world.cuts.clear()
        await asyncio.sleep(1)
        leader.via = f"{stale[0]}/0"
        if call == "read":
            assert sorted(4 * shard + at for shard, at in await leader.rollouts()) == list(SAVED)
            return
        if call == "claim":
            await take_over(leader, stale[0])
        closed = await leader.call("cancel")
        assert stages_of(draws := await leader.stored(closed)) == EXPECTED
        assert draws.array["seconds"][101] == 5

    with no_gossip():
        staged(story)


@pytest.mark.parametrize("how", ["restart", "empty disk", "move"])
def test_a_replica_that_recovers_has_none_of_them_before_it_votes(how):
    async def story(world):
        leader, _ = await depose(world, ["n0"])
        world.cuts.clear()
        node = {"restart": "n0", "empty disk": "n1", "move": "n3"}[how]
        if how == "move":
            add(world, "n3")
            world.change_node("n0", draining=True)
        else:
            restart(world, node, empty=how == "empty disk")
        await until(
            lambda: (
                (one := world.processes[f"{node}/0"].reducer) and one.replica.votes_on(KEY, world.map.version)
            )
        )
        if how != "move":
            assert held(leader, node) == EXPECTED
        assert stages_of(await leader.stored(await leader.call("cancel"))) == EXPECTED

    with no_gossip():
        run(story)


@pytest.mark.parametrize("word", ["is_over", "is_over_budget"])
def test_a_deposed_leaders_word_that_the_job_is_over_closes_nothing(word):
    async def story(world):
        leader, _ = await depose(world, ["n0"], min_coverage=0.05)
        write = write_of(0, Part(KEY, leader.nonce, is_over=word == "is_over"))
        write.notes, leader.via = {KEY: [Note(is_over_budget=word == "is_over_budget")]}, "n0/0"
        await leader._send(lambda version: replace(write, version=version), ["n0/0"])
        world.cuts.clear()
        await asyncio.sleep(10)
        assert (await leader.read()).status == "running" and held(leader, "n0") == EXPECTED

    run(story)


@scenario
async def test_a_replica_catches_up_though_the_first_blocks_keep_changing(world):
    leader, _ = await depose(world, ["n0"])
    epoch = leader.holders()["n1/0"].table.draws.adopted
    world.cuts.clear()
    for draw in range(1, 30):
        rows = scores(range(100, 400), stage=GRANTED, draw=draw, epoch=epoch)
        if await leader.write(rows, epoch=epoch, adopts=False) == [Outcome.TAKEN] * 3:
            return
        await asyncio.sleep(0.001)
    pytest.fail("it never took a write")


@scenario
async def test_a_table_that_loses_all_of_its_rows_can_be_read(world):
    leader = await Leader(world).submit()
    await leader.adopt(1)
    world.cuts.update(links_of(world, "n0"))
    await leader.write(scores([0], stage=GRANTED), ["n0/0"])
    await take_over(leader, "n1")
    world.cuts.clear()
    await until(lambda: not held(leader, "n0"))
    assert (await leader.read()).progress.coverage == 0


@scenario
async def test_rows_from_a_from_job_outlast_the_replacement_of_their_block(world):
    old = await Leader(world, "old").submit()
    await old.write(scores(range(10)))
    await old.call("cancel")
    leader = await Leader(world).submit(from_job="old")
    await leader.write(scores([20], stage=GRANTED))
    draws, before = leader.holders()["n0/0"].table.draws, held(leader, "n0")
    leader.holders()["n0/0"].drop_written(np.arange(64, dtype="<u4").tobytes(), 0)
    assert held(leader, "n0").keys() == before.keys() - {(20, 0)} and draws.count == 10


@scenario
async def test_a_replica_that_got_rows_after_its_promise_shows_none_until_a_leader_has_read_them(world):
    async def is_answered():
        [answer] = await leader._send(lambda version: ReadJob(version, KEY, "reports"), ["n1/0"])
        return not isinstance(answer, Nothing)

    leader = await Leader(world).submit()
    await leader.write(scores([0], stage=GRANTED))
    await leader.claim(2, ["n1/0"])
    await leader.write(scores([0]), ["n0/0"])
    assert await is_answered()
    await until(lambda: held(leader, "n1") == {(0, 0): SCORED})
    assert not await is_answered()
    await take_over(leader, "n1")
    await until(lambda: leader.holders()["n1/0"].table.draws.adopted > 2)
    assert await is_answered()


@scenario
async def test_a_copy_from_before_accept_loss_replaces_nothing_that_was_saved_after_it(world):
    """It may come from a node that was given up, and still runs."""
    leader = await Leader(world).submit()
    await leader.write(scores([0], stage=GRANTED))
    old = world.machines["n1"].disks["n1/0"].snapshot()
    await leader.write(scores([0], stage=GRANTED, epoch=9), epoch=9)
    copy = leader.holders()["n0/0"].copy(world.processes["n0/0"].reducer.state.names, 0)
    for machine in world.machines.values():
        world.shut_down(machine)
    world.machines["n1"].disks["n1/0"] = old
    world.boot(world.machines["n1"])
    restart(world, "n0", empty=True), restart(world, "n2", empty=True)
    await asyncio.sleep(5)
    world.change_map(lambda latest: latest.accept_loss())
    await well(world)
    epoch = await take_over(leader, "n1")
    assert epoch < 9
    await leader.write(scores([1], epoch=epoch), epoch=epoch, adopts=False)
    reducer = world.processes["n0/0"].reducer
    reducer.replica.on_copy(replace(copy, age_s=0), reducer.ports.clock.now())
    await asyncio.sleep(10)
    assert [held(leader, node).get((1, 0)) for node in world.machines] == [SCORED] * 3


@scenario
async def test_in_an_upgrade_nothing_is_adopted_and_answers_that_differ_are_copied(world):
    world.change_map(lambda latest: replace(latest, known_format=ADOPTION_FORMAT - 1).hold())
    await asyncio.sleep(1)
    leader = await Leader(world).submit()
    await leader.write(scores(range(500)), ["n0/0"], adopts=False)
    world.cuts.update(links_of(world, "n2"))
    with no_gossip():
        epoch = await take_over(leader, "n1")
    assert len(held(leader, "n1")) == 500
    assert await leader.write(epoch=epoch, adopts=False) == [Outcome.TAKEN] * 2
    assert {job.table.draws.adopted for job in leader.holders().values()} == {0}
