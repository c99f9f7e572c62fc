"""Open bugs of restores into a running cluster. A draw that is given back as a cell loses its version."""

import asyncio

import pytest

from clippool.model.draws import Runner
from clippool.model.errors import Unavailable
from clippool.model.spec import key_of
from clippool.node.backup import closed_early, giving_back, topping_up
from clippool.protocol.reports.draws.table import HAS_SCORE
from tests.backup.test_open_draws import PREEMPTED, copy_disks, go_back, story  # noqa: F401
from tests.known_issues.test_bounds import known
from tests.protocol.written import Row, V
from tests.reducer.test_held_draws import Leader, no_other_leader, scores  # noqa: F401

pytestmark = pytest.mark.slow

OLD, NEW = Runner("old", run_id="1", version="v1"), Runner("new", run_id="1", version="v2")


@known("a restore surveys the replicas once, and takes a silent one for one that lacks the scores")
def test_a_restore_during_restarts_in_turn_leaves_a_whole_jobs_draws_alone(story):  # noqa: F811
    async def test(_, leader, backup):
        async def call_unless_down(node, *arguments):
            if node.name == down:
                raise Unavailable("it is restarting")
            return await call(node, *arguments)

        await leader.write(scores(range(8)))
        await backup.save()
        call, backup.operator.link.call = backup.operator.link.call, call_unless_down
        down = "n0"
        now = await backup.reach()
        down = "n1"
        await topping_up.top_up(backup.operator, now, *backup.job())
        assert not leader.holders()["n2/0"].table.draws.have_sent(HAS_SCORE).any()

    story(test)


@known("a closed job gets a backup's draws as late cells")
def test_a_from_job_names_the_code_of_the_scores_that_a_restore_added_late(story):  # noqa: F811
    async def test(world, leader, backup):
        disks = copy_disks(world)
        await leader.write(scores(range(16), runner=OLD))
        await backup.save()
        await go_back(world, disks)
        await leader.call("cancel")
        await asyncio.sleep(2)
        packed = await backup.result()
        await closed_early.add_late(backup.operator, await backup.reach(), *backup.job(), packed)
        later = await Leader(world, "later").submit(shards=5, from_job="job")
        await later.write(scores(range(16, 20), runner=NEW), is_over=True)
        assert (await later.result()).task_versions == ["v1", "v2"]

    story(test)


@known("an open job gets a lost disk's draws as cells")
def test_a_result_names_the_code_of_the_scores_that_a_lost_disk_gave_back(story):  # noqa: F811
    async def test(world, leader, backup):
        disks, entry = copy_disks(world), leader.holders()["n0/0"].entry
        await leader.write(scores(range(16), runner=OLD))
        found = await world.call(giving_back._open_jobs_of, "n0/0")
        await go_back(world, disks)
        pieces = found[key_of("job"), entry.nonce]
        await topping_up.top_up(backup.operator, await backup.reach(), entry, pieces)
        await leader.write(scores(range(16, 20), runner=NEW), is_over=True)
        assert (await leader.result()).task_versions == ["v1", "v2"]

    story(test)


@known("a redo takes the ages off lost draws, so their stand-ins no longer match the series' copies")
def test_a_restore_adds_nothing_to_a_job_that_was_cancelled_just_after_a_redo(story):  # noqa: F811
    async def test(_, leader, backup):
        await leader.write([Row(0, runner=V, **PREEMPTED), Row(0, draw=1), Row(1, runner=V)])
        await backup.save()
        await leader.call("redo", [], ["v"])
        await leader.call("cancel")
        await asyncio.sleep(2)
        packed = await backup.result()
        assert not await closed_early.add_late(backup.operator, await backup.reach(), *backup.job(), packed)

    story(test)
