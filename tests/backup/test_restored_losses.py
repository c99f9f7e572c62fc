"""A job that comes back from a backup keeps the lost draws of its rollouts that have no score."""

import asyncio

import pytest

from clippool.node.backup import copying, interrupted
from tests.backup.test_open_draws import PREEMPTED, Backup, copy_disks, go_back
from tests.protocol.written import Row
from tests.reducer.staging import run
from tests.reducer.test_held_draws import Leader, no_other_leader, scores  # noqa: F401

pytestmark = pytest.mark.slow


def test_it_and_the_job_that_carries_it_on_list_them_beside_an_unknown_draw(tmp_path, monkeypatch):
    async def story(world):
        disks, backup = copy_disks(world), Backup(world, tmp_path, monkeypatch)
        leader = await Leader(world).submit(shards=5)
        await leader.write([*scores([0]), Row(1, **PREEMPTED), Row(1, draw=1, **PREEMPTED)])
        await backup.save()
        await go_back(world, disks)
        now_ms = world.processes["n0/0"].reducer.ports.clock.wall_ns() // 10**6
        closed = interrupted.close_all([backup.job()[1]], now_ms)
        await copying.load(backup.operator, closed, [], copying.Summary())
        await asyncio.sleep(1)
        lost = (await leader.ask(lambda reducer: reducer.rollouts.listing("job"))).lost[1]
        assert sorted(one.cause for one in lost) == [
            "preempted",
            "preempted",
            "unaccounted",
        ]
        heir = await Leader(world, "next").submit(shards=5, from_job="job")
        await heir.write(scores([1, 2, 3], draw=2))
        listed = await heir.rollouts()
        causes = [sorted(loss.cause for loss in listed[0, at].lost) for at in range(4)]
        assert causes == [[], ["preempted", "preempted", "unaccounted"], ["unaccounted"], ["unaccounted"]]

    run(story)
