"""An open bug in the lost draws that a restore gives back."""

import pytest

from clippool.node.backup import topping_up
from tests.backup.test_open_draws import copy_disks, go_back, story  # noqa: F401
from tests.known_issues.test_bounds import known
from tests.protocol.written import Row
from tests.reducer.test_held_draws import no_other_leader, scores  # noqa: F401

pytestmark = pytest.mark.slow


@known("a restore dates one loss of the disks, by the last score that the cluster lacks")
def test_a_restore_lists_the_reruns_of_two_losses_of_the_disks(story):  # noqa: F811
    async def test(world, leader, backup):
        disks = copy_disks(world)
        await leader.write(scores([0]))
        await backup.save()
        await leader.write(scores([4]))  # which the series lacks too
        await go_back(world, disks)
        await leader.write([Row(at) for at in range(4, 8)])
        await backup.save()
        disks = copy_disks(world)
        await leader.write(scores([8]))
        await backup.save()
        await go_back(world, disks)
        await topping_up.top_up(backup.operator, await backup.reach(), *backup.job())
        await leader.write(scores([1, 2, 3]))
        assert [loss.cause for loss in (await leader.rollouts())[1, 0].lost] == ["retried"]

    story(test)
