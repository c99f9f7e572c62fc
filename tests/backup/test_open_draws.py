"""A continuous backup of a job whose rollouts are draws, on simulated reducers."""

import asyncio

import pytest

from clippool.model.draws import are_sent
from clippool.model.spec import key_of
from clippool.node.backup import closed_early, interrupted, packs, topping_up
from clippool.node.backup.reach import reach
from clippool.node.backup.saving_open import OpenSaver
from clippool.node.backup.series import Series
from clippool.node.backup.stores import open_store
from clippool.server import changes
from clippool.storage.encoding import CheckedJob, unpack_reports
from tests.node.test_backup_late import operator_of
from tests.protocol.written import DENIED, GRANTED, LOST, Row, V
from tests.reducer.staging import run
from tests.reducer.test_held_draws import Leader, no_other_leader, scores, well  # noqa: F401

pytestmark = pytest.mark.slow

PREEMPTED = {"stage": LOST, "cause": 1, "seconds": 4}


class Backup:
    def __init__(self, world, tmp_path, monkeypatch):
        self.world, self.operator, self.at_ms = world, operator_of(world, monkeypatch), 0
        self.series = Series(open_store(str(tmp_path)), "series")
        self.saver = OpenSaver(self.series, self.operator.link)

    async def reach(self):
        return await reach(self.operator.link, self.world.membership.nodes, with_jobs=True)

    async def save(self):
        self.at_ms += 1
        await self.saver.save(await self.reach(), self.at_ms, lambda keys: set(), may_wait=False)

    def job(self):
        [pieces] = packs.read_all(self.series)[0].values()
        return interrupted.entry_in(pieces), pieces

    def saved_rows(self):
        return sum(
            len(unpack_reports(one.value).draws.array) for one in self.job()[1] if one.kind == "reports"
        )

    async def result(self):
        packed, _ = await closed_early.export(
            self.operator, (await self.reach()).holders_of(key_of("job")), key_of("job")
        )
        return packed


@pytest.fixture
def story(tmp_path, monkeypatch):
    def tell(test):
        async def scenario(world):
            await test(world, await Leader(world).submit(shards=5), Backup(world, tmp_path, monkeypatch))

        run(scenario)

    return tell


def copy_disks(world):
    return {
        name: {own: disk.snapshot() for own, disk in one.disks.items()}
        for name, one in world.machines.items()
    }


async def go_back(world, disks):
    for machine in world.machines.values():
        world.shut_down(machine)
    for name, machine in world.machines.items():
        machine.disks = disks[name]
        world.boot(machine)
    await well(world)


def test_a_replica_sends_a_finished_rollout_once_and_no_bare_grant(story):
    async def test(world, leader, _):
        def sent(name, slices, by_others=()):
            draws = changes._unsent_draws(leader.holders()[name].table, 0, slices, by_others)
            return draws.array["rollout"].tolist()

        await leader.write(
            [*scores([0, 1]), Row(2, GRANTED), Row(3, **PREEMPTED), Row(4, GRANTED), Row(4, draw=1)]
        )
        assert sent("n0/0", first := {}) == [0, 1, 3, 4, 4]
        await leader.write(scores([2, 4]))
        assert sent("n0/0", first) == [2, 3, 4, 4]
        assert sent("n1/0", {}, [first]) == [3]
        await leader.write([Row(0, epoch=2)], ["n2/0"], epoch=2)
        assert sent("n2/0", {}, [first]) == [0, 1, 2, 3, 4, 4]

    story(test)


def test_a_lost_clusters_job_comes_back_with_its_draws_and_marks_the_rest_as_unknown(story):
    async def test(world, leader, backup):
        await leader.write(
            [*scores(range(5)), Row(5, **PREEMPTED), *scores([8, 9, 10, 11], runner=V)], ["n0/0", "n2/0"]
        )
        await backup.save()
        await leader.write([Row(5, draw=1), Row(6, GRANTED), Row(6, draw=1)], ["n1/0", "n2/0"])
        await leader.call("redo", [], ["v"])
        await backup.save()
        assert backup.saved_rows() == 13
        [job] = interrupted.close_all([backup.job()[1]], 9)
        result, stored = job.closed.job.result, unpack_reports(job.packed.counted)
        assert (result.interrupted, result.rollout_coverage, list(result.partial)) == (True, 6 / 20, [1])
        assert b"s3://secret/4" in stored.draws.text
        assert stored.draws.array["rollout"][are_sent(stored.draws.array)].tolist() == [
            6,
            7,
        ]  # each has an unknown draw

    story(test)


def test_old_disks_get_back_the_scores_that_came_first_though_the_same_draws_were_made_again(story):
    async def test(world, leader, backup):
        await leader.write([*scores([0]), Row(1, **PREEMPTED), Row(1, draw=1), Row(2, **PREEMPTED)])
        disks = copy_disks(world)
        await leader.write([Row(at, scores=(1,), uri=b"first") for at in (4, 5)])
        await backup.save()
        await go_back(world, disks)
        await leader.write([Row(4, scores=(0,), seconds=99, uri=b"second"), Row(2, draw=1)])
        await backup.save()
        for _ in range(2):
            assert await topping_up.top_up(backup.operator, await backup.reach(), *backup.job())
        assert not leader.holders()["n0/0"].table.draws.sent_count
        listed = await leader.rollouts()
        assert [(listed[1, at].scores, listed[1, at].uri) for at in (0, 1)] == [(1, "first")] * 2
        causes = [[loss.cause for loss in listed[0, at].lost] for at in range(3)]
        assert causes == [["retried"], ["preempted"], ["preempted"]]  # its shard's starts are forgotten
        [job] = interrupted.close_all([backup.job()[1]], 9)
        assert b"second" not in unpack_reports(job.packed.counted).draws.text

    story(test)


def test_a_restore_lists_the_draws_that_were_denied_because_old_disks_lacked_their_scores(story):
    async def test(world, leader, backup):
        await leader.write([Row(at, GRANTED) for at in (0, 4, 8)])
        disks = copy_disks(world)
        await leader.write(scores([0]))
        await backup.save()
        await leader.write(scores([4]))  # which the series lacks too
        await go_back(world, disks)
        await leader.write([Row(0, DENIED), Row(4, DENIED), Row(4, draw=1), Row(8)])
        assert await topping_up.top_up(backup.operator, await backup.reach(), *backup.job())
        await leader.write(scores([1, 2, 3, 5, 6, 7, 9, 10, 11]))
        listed = await leader.rollouts()
        assert [loss.cause for loss in listed[1, 0].lost] == ["retried"]

    story(test)


@pytest.mark.parametrize("goes_back", [False, True])
def test_a_result_covers_the_series_only_if_it_has_all_its_draws(story, goes_back):
    async def test(world, leader, backup):
        await leader.write(
            [*scores([0]), Row(1, **PREEMPTED), Row(2, **PREEMPTED), Row(3, **PREEMPTED), Row(3, draw=1)]
        )
        disks = copy_disks(world)
        await leader.write(scores([4]))
        await backup.save()
        if goes_back:
            await go_back(world, disks)
        await leader.write([Row(1, draw=1)])
        closed = await leader.call("cancel")
        await asyncio.sleep(2)
        packed = await backup.result()
        assert closed_early.covers(CheckedJob(closed, packed), *backup.job()) != goes_back
        assert (
            await closed_early.add_late(backup.operator, await backup.reach(), *backup.job(), packed) is None
        )

    story(test)
