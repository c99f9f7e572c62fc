"""Open bugs of restores that give draws back, of the backup's age, and of a baseline that is carried on."""

# ruff: noqa: F811

import asyncio

import pytest

from clippool.model.draws import Runner
from clippool.model.note import Note
from clippool.model.spec import key_of
from clippool.node.backup import giving_back, topping_up
from clippool.server.changes import Cursor
from clippool.server.confirming import SavedChange
from tests.backup.site import PLAN, Site, report
from tests.backup.test_open_draws import copy_disks, go_back, story  # noqa: F401
from tests.backup.test_retiring import ENTRY, KEY, cluster  # noqa: F401
from tests.backup.test_whole_draws import NEW, OLD, restore
from tests.known_issues.test_bounds import known
from tests.protocol.written import GRANTED, LOST, Row
from tests.reducer.staging import links_of
from tests.reducer.test_deposed_leaders import no_gossip, take_over
from tests.reducer.test_held_draws import no_other_leader, scores  # noqa: F401


@pytest.mark.integration
@known("a `from_job` copies its earlier job's reading of the baseline, with the doubts of that time")
def test_a_from_job_allows_for_a_worker_of_its_baseline_that_was_banned_since(tmp_path):
    spec, goal = {"shards": 200, "weighting": "shards", **PLAN}, {"baseline": "baseline"}
    (store := tmp_path / "store").mkdir()
    with Site(tmp_path / "cluster", store) as site, site.client() as client:
        baseline = client.submit("baseline", **spec)
        report(client, "baseline", range(20), 0.5, "broken")
        report(client, "baseline", range(20, 200), 0.5)
        baseline.result(timeout=60)
        client.submit("first", stop=goal, **spec).cancel()
        client.ban("broken")
        fresh = client.submit("fresh", stop=goal, **spec).status().spec.stop
        if fresh.baseline_doubted != ("broken",):
            pytest.fail("a fresh job does not doubt the worker either")
        carried = client.submit("carried", from_job="first", stop=goal, **spec).status().spec.stop
        assert carried.baseline_doubted == ("broken",)


@known("a round that kept draws back counts as caught up, so the next one vouches for it")
def test_a_backup_is_not_whole_as_of_a_round_that_lacked_a_jobs_draws(cluster):
    cluster.open = SavedChange(Cursor(KEY, ENTRY.nonce), ENTRY, [], [], Note())
    cluster.rounds()
    cluster.open.is_whole, times = False, []
    for _ in range(3):
        cluster.run += 1
        times.append(asyncio.run(cluster.writer.save()).whole_at)
    assert times[-1] in (None, times[0])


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
@known("a restore takes a fingerprint of 0.16, and the same one with its second part, for two versions")
def test_a_job_that_spans_the_upgrade_gets_its_scores_back(story):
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
