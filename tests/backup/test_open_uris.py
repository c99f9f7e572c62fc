"""A continuous backup of an open job keeps its rollouts' uris."""

import asyncio

import pytest

from clippool.node.backup import closed_early, interrupted, topping_up
from clippool.protocol.reports.listing import listing_of
from clippool.storage.encoding import CheckedJob, unpack_reports
from tests.backup.test_open_draws import Backup, copy_disks, go_back
from tests.reducer.staging import run
from tests.reducer.test_single_rollouts import Team, pairs
from tests.reducer.test_uris import expected, listed, send

pytestmark = pytest.mark.slow

SENT = pairs()[:14]


async def forgotten_by_the_cluster(world, backup):
    """The disks go back to when the job had six rollouts. The last says nothing of its lost draws."""
    team = await Team(world).submit()
    await send(team, SENT[:6])
    await backup.save()
    disks = copy_disks(world)
    await send(team, SENT[6:-1])
    await team.send(SENT[-1:], uri=expected("job", SENT)[SENT[-1]])
    await backup.save()
    await go_back(world, disks)
    return team


def test_a_lost_cluster_and_an_open_job_get_them_back(tmp_path, monkeypatch):
    async def story(world):
        team = await forgotten_by_the_cluster(world, backup := Backup(world, tmp_path, monkeypatch))
        [job] = interrupted.close_all([backup.job()[1]], 9)
        restored = listing_of(job.closed.spec, unpack_reports(job.packed.counted))
        assert restored.uris() == list(expected("job", SENT).values())
        assert await topping_up.top_up(backup.operator, await backup.reach(), *backup.job())
        assert await listed(team) == expected("job", SENT)

    run(story)


def test_a_job_that_closed_without_them_gets_them_as_late_and_then_covers_the_series(tmp_path, monkeypatch):
    async def story(world):
        team = await forgotten_by_the_cluster(world, backup := Backup(world, tmp_path, monkeypatch))
        closed = await team.call("cancel")
        await asyncio.sleep(2)
        assert not closed_early.covers(CheckedJob(closed, packed := await backup.result()), *backup.job())
        assert await closed_early.add_late(backup.operator, await backup.reach(), *backup.job(), packed)
        assert await listed(await Team(world, "heir").submit(from_job="job")) == expected("job", SENT)
        assert closed_early.covers(CheckedJob(closed, await backup.result()), *backup.job())

    run(story)
