"""A continuous backup that is written while some of a job's draws are on one replica only."""

import asyncio

import pytest

from clippool.storage.encoding import unpack_reports
from tests.backup.test_open_draws import story  # noqa: F401
from tests.protocol.written import GRANTED, LOST, SCORED, stages_of
from tests.reducer.staging import links_of
from tests.reducer.test_deposed_leaders import no_gossip, take_over
from tests.reducer.test_held_draws import no_other_leader, scores  # noqa: F401

pytestmark = pytest.mark.slow


def saved_stages(backup):
    sets = (unpack_reports(one.value) for one in backup.job()[1] if one.kind == "reports")
    return [stage for some in sets for stage in stages_of(some.draws).values()]


@pytest.mark.parametrize(("dropped", "saved"), [(SCORED, LOST), (LOST, SCORED)])
@pytest.mark.parametrize("is_healed", [False, True])
def test_a_series_gets_no_end_that_the_next_leader_did_not_read(story, dropped, saved, is_healed):  # noqa: F811
    async def test(world, leader, backup):
        await leader.write(scores([0], stage=GRANTED))
        world.cuts.update(links_of(world, "n0"))
        await leader.write(scores([0], stage=dropped), ["n0/0"])
        if not is_healed:
            await backup.save()
            assert backup.saver.has_waiting
        epoch = await take_over(leader, "n1")
        await leader.write(scores([0], stage=saved, epoch=epoch), epoch=epoch, adopts=False)
        world.cuts.clear()
        for _ in range(2):
            await asyncio.sleep(1)
            await backup.save()
        assert saved_stages(backup) == [saved]

    with no_gossip():
        story(test)


def test_a_score_that_had_to_wait_for_a_quorum_is_saved_though_its_job_has_not_changed(story):  # noqa: F811
    async def test(world, leader, backup):
        await leader.write(scores([0], stage=GRANTED))
        await leader.write(scores([0]), ["n0/0", "n2/0"])
        world.cuts.update(links_of(world, "n0"))
        await backup.save()
        assert saved_stages(backup) == []
        world.cuts.clear()
        await asyncio.sleep(1)
        await backup.save()
        assert saved_stages(backup) == [SCORED] and not backup.saver.has_waiting

    with no_gossip():
        story(test)
