"""What an open job has spent, through a continuous backup."""

import pytest

from clippool.model.note import Note
from clippool.model.spec import key_of
from clippool.node.backup import interrupted, topping_up
from clippool.protocol.reports.values import Closed
from clippool.storage.encoding import unpack_reports
from tests.backup.test_open_draws import story  # noqa: F401
from tests.reducer.test_held_draws import no_other_leader, scores  # noqa: F401

pytestmark = pytest.mark.slow


async def spend(world, dollars):
    note = Note(spent={7: {"dollars": dollars}})
    assert not isinstance(await world.call(lambda reducer: reducer.jobs.note(key_of("job"), note)), Closed)


def test_a_lost_clusters_job_comes_back_with_its_latest_totals(story):  # noqa: F811
    async def test(world, leader, backup):
        for dollars in 1, 3:
            await leader.write(scores([dollars]))
            await spend(world, dollars)
            await backup.save()
        [job] = interrupted.close_all([backup.job()[1]], 9)
        assert job.closed.job.result.spent == {"dollars": 3}

    story(test)


def test_old_disks_get_the_totals_back_and_a_spent_budget_closes_the_job_only_after_its_scores(story):  # noqa: F811
    async def test(world, leader, backup):
        await leader.write(scores(range(4)))
        await spend(world, 3)
        await backup.save()
        entry, pieces = backup.job()
        reports = [unpack_reports(one.value) for one in pieces if one.kind == "reports"]
        standing = [], Note(spent={7: {"dollars": 3}}, is_over_budget=True)
        *earlier, last = topping_up._copies(entry, [standing], reports, [], [])
        assert last.note.is_over_budget and not any(one.note.is_over_budget for one in earlier)
        assert any(one.note.spent for one in earlier) and any(one.reports.draws.count for one in earlier)

    story(test)
