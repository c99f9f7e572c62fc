"""A restore gives a job its draws back as they were, or leaves it alone and keeps them in a copy."""

import asyncio
from random import Random

import pytest

from clippool.model.causes import Cause
from clippool.model.draws import Runner
from clippool.model.errors import Unavailable
from clippool.model.spec import key_of
from clippool.node.backup import closed_early, giving_back, packs, restoring, topping_up
from clippool.node.backup.copying import Summary
from clippool.node.backup.reach import reach
from clippool.node.backup.restoring import Restorer
from clippool.protocol.reports.draws.table import HAS_SCORE
from clippool.storage.encoding import checked
from tests.backup.test_open_draws import PREEMPTED, copy_disks, go_back, story  # noqa: F401
from tests.protocol.written import LOST, SCORED, Row, V
from tests.reducer.staging import until
from tests.reducer.test_held_draws import Leader, no_other_leader, scores  # noqa: F401
from tests.reducer.test_moves_beside_faults import add

pytestmark = pytest.mark.slow

OLD, NEW = Runner("old", run_id="1", version="v1"), Runner("new", run_id="1", version="v2")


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
        job = leader.holders()["n2/0"]
        assert not (job.table.draws.have_sent(HAS_SCORE).any() or job.notes.failed.packed)

    story(test)


async def restore(world, backup):
    backup.operator.nodes = lambda: asyncio.sleep(0, world.membership.nodes)
    now_ms = next(iter(world.processes.values())).reducer.ports.clock.wall_ns() // 10**6
    saved = packs.read_all(backup.series)[0].items()
    jobs = {job: [one._replace(at_ms=now_ms - 99 + one.at_ms) for one in pieces] for job, pieces in saved}
    await Restorer(backup.operator, summary := Summary(), None).add_open(jobs, 0)
    await asyncio.sleep(1)
    return summary


@pytest.mark.parametrize("seed", range(4))
def test_every_column_of_every_forgotten_draw_comes_back_once(story, seed):  # noqa: F811
    def rows_of(leader):
        draws = leader.holders()["n1/0"].table.draws.sealed().whole()
        (rows := draws.array.copy())["epoch"] = 0
        return (
            rows.tolist(),
            draws.scores,
            draws.text,
            {draws.runners[key] for key in rows["runner"].tolist()},
        )

    async def test(world, leader, backup):
        random, rows = Random(seed), []
        for at in random.sample(range(20), 16):
            for draw in range(losses := random.randrange(3)):
                rows.append(Row(at, LOST, draw, OLD, cause=Cause.ERROR, trace=b"raised %d" % at))
            cause, score = random.choice([0, Cause.ERROR, Cause.TIMEOUT]), random.random()
            rows.append(Row(at, SCORED, losses, OLD, scores=(score,), uri=b"s3://%d" % at, cause=cause))
        await leader.write(rows[: (kept := random.randrange(8) * seed)])
        disks = copy_disks(world)
        await leader.write(rows[kept:])
        await backup.save()
        before = rows_of(leader)
        await go_back(world, disks)
        assert (await restore(world, backup)).topped_up == ["job"] and rows_of(leader) == before
        promised = leader.holders()["n1/0"].table.draws.promised
        assert (await restore(world, backup)).topped_up == ["job"]
        assert leader.holders()["n1/0"].table.draws.promised == promised

    story(test)


@pytest.mark.parametrize("goes_on", ["to its end", "with other code"])
def test_a_job_that_cannot_take_its_draws_is_left_alone_and_a_copy_has_them(story, goes_on):  # noqa: F811
    async def test(world, leader, backup):
        disks = copy_disks(world)
        await leader.write(scores(range(16), runner=OLD))
        await backup.save()
        await go_back(world, disks)
        await leader.write(scores([0], runner=NEW))
        if goes_on == "to its end":
            await leader.call("cancel")
            await asyncio.sleep(2)
        [copy] = (await restore(world, backup)).beside
        assert (await restore(world, backup)).beside == [copy]
        assert list(await leader.rollouts()) == [(0, 0)]
        later = await Leader(world, "later").submit(shards=5, from_job=copy)
        await later.write(scores(range(16, 20), runner=NEW), is_over=True)
        assert (await later.result()).task_versions == ["v1", "v2"]

    story(test)


def test_a_rerun_that_counts_in_place_of_a_forgotten_score_is_listed(story):  # noqa: F811
    async def test(world, leader, backup):
        disks = copy_disks(world)
        await leader.write([Row(0, **PREEMPTED), Row(0, draw=1), *scores(range(1, 8))])
        await backup.save()
        await go_back(world, disks)
        await leader.write([Row(0, scores=(1,))])
        await restore(world, backup)
        listed = await leader.rollouts()
        assert listed[0, 0].scores == 1 and listed[0, 0].lost and not listed[1, 0].lost

    story(test)


def test_a_result_names_the_code_of_the_scores_that_a_lost_disk_gave_back(story):  # noqa: F811
    async def test(world, leader, backup):
        disks, entry = copy_disks(world), leader.holders()["n0/0"].entry
        await leader.write(scores(range(16), runner=OLD))
        found = await world.call(giving_back._open_jobs_of, "n0/0")
        await go_back(world, disks)
        pieces = found[key_of("job"), entry.nonce]
        await topping_up.top_up(backup.operator, await backup.reach(), entry, pieces)
        epoch = leader.holders()["n0/0"].table.draws.promised
        await leader.write(scores(range(16, 20), runner=NEW), epoch=epoch, is_over=True)
        assert (await leader.result()).task_versions == ["v1", "v2"]

    story(test)


def test_a_restore_adds_nothing_to_a_job_that_was_cancelled_just_after_a_redo(story):  # noqa: F811
    async def test(_, leader, backup):
        await leader.write([Row(0, runner=V, **PREEMPTED), Row(0, draw=1), Row(1, runner=V)])
        await backup.save()
        await leader.call("redo", [], ["v"])
        await leader.call("cancel")
        await asyncio.sleep(2)
        packed = await backup.result()
        assert closed_early.covers(checked(packed), *backup.job())
        assert not await closed_early.add_late(backup.operator, await backup.reach(), *backup.job(), packed)

    story(test)


def test_a_job_whose_replicas_have_moved_since_the_survey_gets_no_copy(story, monkeypatch):  # noqa: F811
    async def test(world, leader, backup):
        async def survey(*arguments):
            now = await reach(*arguments)
            for name in ("n3", "n4", "n5") * ("n3" not in world.machines):
                add(world, name)
            for name in ("n0", "n1", "n2") * ("n0/0" in leader.holders()):
                world.change_node(name, draining=True)
            await until(lambda: sorted(leader.holders()) == ["n3/0", "n4/0", "n5/0"] and not world.waiting())
            return now

        await leader.write(scores(range(8)))
        await backup.save()
        monkeypatch.setattr(restoring, "reach", survey)
        summary = await restore(world, backup)
        assert (summary.topped_up, summary.renamed, summary.lacks) == (["job"], {}, [])

    story(test)


@pytest.mark.slow
def test_a_job_that_spans_the_upgrade_gets_its_scores_back(story):  # noqa: F811
    async def test(world, leader, backup):
        await leader.write(scores([0], runner=Runner("old", run_id="1", version="abc")))
        await asyncio.sleep(1)
        disks = copy_disks(world)
        await leader.write(scores(range(1, 8), runner=Runner("new", run_id="1", version="abc+def")))
        await backup.save()
        await go_back(world, disks)
        await restore(world, backup)
        assert len(await leader.rollouts()) == 8

    story(test)
