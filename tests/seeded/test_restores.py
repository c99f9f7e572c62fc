"""Real workers outlive the loss of the cluster's disks. A rollout counts its first draw or lists a loss."""

import asyncio

import pytest

from clippool.node.backup import copying, interrupted, topping_up
from clippool.protocol.placement.partitions import PartitionMap
from clippool.scheduler.trials import FIRST_TRIAL
from tests.backup.test_open_draws import Backup, copy_disks
from tests.seeded.fakes import Disk
from tests.seeded.schedule import run_schedule
from tests.seeded.tasks.history import History

pytestmark = pytest.mark.slow


class DisksAreLost(History):
    """Two are empty, and the third is older than the backup, which is older than the workers' receipts."""

    backup_of, is_restored, keeps_a_disk = None, False, True

    async def unfold(self):
        world = self._world
        await self.begin(3, 1, shards=12, slots=12, min_coverage=1, redundancy="none")
        backup, old = self.backup_of(world), copy_disks(world)["n0"]
        await self.more_scores(8)
        self.saved = {
            run.rollout: run.begun.end.scores[0] for run in self.story.runs.values() if run.is_acknowledged
        }
        await backup.save()
        await self.more_scores(8)
        self.power_off(*world.machines)
        self.story.is_forfeit = True
        for name, machine in world.machines.items():
            machine.is_spoiled = True
            machine.disks = old if self.keeps_a_disk and name == "n0" else {f"{name}/0": Disk()}
        self.power_on(*world.machines)
        await self.until(
            lambda: all(one.startswith("an operator") for one in [*world.waiting().values()] or [""])
        )
        world.change_map(PartitionMap.accept_loss)
        await self._recover()
        self.last = await self.restore(backup) if self.is_restored else self.story
        await self.until(lambda: self.last.reading)

    async def restore(self, backup):
        if self.keeps_a_disk:
            assert await topping_up.top_up(backup.operator, await backup.reach(), *backup.job())
            return self.story
        now_ms = self._world.processes["n0/0"].reducer.ports.clock.wall_ns() // 10**6
        closed = interrupted.close_all([backup.job()[1]], now_ms)
        await copying.load(backup.operator, closed, [], copying.Summary())
        await asyncio.sleep(1)
        assert self.story.closed.job.result.interrupted
        return await self._teams.resume(self.story)

    def expect(self, _rows):
        runs = (
            (one.started_at - own.loop.origin_s, one) for own in self.workers for one in own._virtual.begun
        )
        begun = sorted((pair for pair in runs if pair[1].draw < FIRST_TRIAL), key=lambda pair: pair[0])
        firsts = {one.rollout: one.end and one.end.scores[0] for *_, one in reversed(begun)}
        counted = {one.shard * self.story.per_shard + one.rollout: one for one in self.last.reading.counted}
        reruns = [one for at, one in counted.items() if one.scores != firsts[at]]
        assert len(counted) == self.story.rollouts and reruns and all(one.lost for one in reruns)
        assert self.last.closed.job.result.unknown_draws >= len(reruns)
        assert not self.is_restored or all(counted[at].scores == score for at, score in self.saved.items())


@pytest.mark.parametrize("seed", [1, 2, 3])
@pytest.mark.parametrize(
    ("keeps_a_disk", "is_restored"),
    [(True, False), (True, True), (False, True)],
    ids=["an old disk", "an old disk and a backup", "only a backup"],
)
def test_every_rerun_is_listed_and_every_score_of_the_backup_counts(
    keeps_a_disk, is_restored, seed, tmp_path, monkeypatch
):
    options = {"keeps_a_disk": keeps_a_disk, "is_restored": is_restored}
    options["backup_of"] = lambda _, world: Backup(world, tmp_path, monkeypatch)
    run_schedule(seed, kind=type("Lost", (DisksAreLost,), options))
