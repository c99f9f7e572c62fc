"""Open bugs of restores that give draws back, and of resumed jobs."""

# ruff: noqa: F811

import asyncio

import pytest

from clippool.model.spec import key_of
from clippool.node.backup import copying, giving_back, interrupted, topping_up
from tests.backup.test_open_draws import Backup, copy_disks, go_back, story  # noqa: F401
from tests.backup.test_whole_draws import NEW, OLD, restore
from tests.known_issues.test_bounds import known
from tests.protocol.written import GRANTED, LOST, Row
from tests.reducer.staging import links_of, run
from tests.reducer.test_deposed_leaders import no_gossip, take_over
from tests.reducer.test_held_draws import Leader, no_other_leader, scores  # noqa: F401


@pytest.mark.slow
@known("a disk that turns up gives back its rows, whether or not a quorum ever held them")
def test_a_deposed_leaders_disk_replaces_no_saved_score(story):
    async def test(world, leader, backup):
        entry = leader.holders()["n0/0"].entry
        await leader.write(scores([0], stage=GRANTED))
        world.cuts.update(links_of(world, "n0"))
        await leader.write([Row(0, scores=(1,))], ["n0/0"])
        found = await world.call(giving_back._open_jobs_of, "n0/0")
        epoch = await take_over(leader, "n1")
        rows = [*scores([0], stage=LOST, epoch=epoch), Row(0, draw=1, scores=(0,), epoch=epoch)]
        await leader.write(rows, epoch=epoch, adopts=False)
        world.cuts.clear()
        await asyncio.sleep(2)
        if (await leader.rollouts())[0, 0].scores != 0:
            pytest.fail("the heal itself changed the score")
        await topping_up.top_up(
            backup.operator, await backup.reach(), entry, found[key_of("job"), entry.nonce]
        )
        assert (await leader.rollouts())[0, 0].scores == 0

    with no_gossip():
        story(test)


@pytest.mark.slow
@known("a restore looks at the versions of a job's scores, and not of its running draws")
def test_a_job_that_is_running_other_code_is_left_alone(story):
    async def test(world, leader, backup):
        disks = copy_disks(world)
        await leader.write(scores(range(16), runner=OLD))
        await backup.save()
        await go_back(world, disks)
        await leader.write(scores(range(16, 20), stage=GRANTED, runner=NEW))
        assert (await restore(world, backup)).beside

    story(test)


@pytest.mark.slow
@known("an interrupted job gets lost draws for its partial shards, though it is `seeded`")
def test_a_seeded_job_that_is_resumed_has_no_unknown_draws(tmp_path, monkeypatch):
    async def test(world):
        disks, backup = copy_disks(world), Backup(world, tmp_path, monkeypatch)
        await (await Leader(world).submit(shards=1, seeded=True)).write(scores(range(2)))
        await backup.save()
        await go_back(world, disks)
        now_ms = world.processes["n0/0"].reducer.ports.clock.wall_ns() // 10**6
        await copying.load(
            backup.operator, interrupted.close_all([backup.job()[1]], now_ms), [], copying.Summary()
        )
        later = await Leader(world, "later").submit(shards=1, from_job="job")
        await later.write(scores(range(2, 4)), is_over=True)
        assert (await later.result()).unknown_draws == 0

    run(test)
