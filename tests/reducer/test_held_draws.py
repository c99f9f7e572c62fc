"""Scripted `Write`s on simulated reducers: draws and promises outlast restarts, lost disks and moves."""

import asyncio
import math
from random import Random

import pytest

from clippool.dispatch.scheduling import Scheduling
from clippool.model.errors import ClippoolError
from clippool.model.spec import key_of
from clippool.model.stop import Goal
from clippool.protocol.job.comparing import from_bitmap
from clippool.protocol.messages import Adopt, Claim, Claimed, ReadTable, Written
from clippool.protocol.reports import values
from clippool.protocol.reports.draws.batches import Outcome
from clippool.reducer.jobs import place_of
from clippool.stopping import order_of
from tests.protocol.written import GRANTED, LOST, SCORED, Part, Row, V, stages_of, write_of
from tests.reducer import test_single_rollouts
from tests.reducer.staging import links_of, restart, run, until
from tests.reducer.test_generations import scenario
from tests.reducer.test_moves_beside_faults import add

pytestmark = pytest.mark.slow

KEY, ROLLOUTS = key_of("job"), 1000


@pytest.fixture(autouse=True)
def small_slices(monkeypatch):
    monkeypatch.setattr(values, "SLICE_BYTES", 8000)


@pytest.fixture(autouse=True)
def no_other_leader(monkeypatch):
    monkeypatch.setattr(Scheduling, "on_job", lambda *_: None)


class Leader(test_single_rollouts.Team):
    async def submit(self, **spec):
        await super().submit(**{"task": "t:run", "shards": ROLLOUTS // 4} | spec)
        self.nonce = next(iter(self.holders().values())).entry.nonce
        return self

    def holders(self):
        reducers = {name: one.reducer for name, one in self.world.processes.items() if one.reducer}
        return {
            name: one.state.jobs[key_of(self.job)]
            for name, one in reducers.items()
            if key_of(self.job) in one.state.jobs
        }

    async def _send(self, message_at, names):
        async def send(reducer):
            message = message_at(reducer.maps.current.version)
            asked = names or reducer.maps.current.placement_of(key_of(self.job)).reducers
            calls = [asyncio.ensure_future(reducer.peers.call(name, message)) for name in asked]
            return [call.result() for call in (await asyncio.wait(calls, timeout=0.3))[0]]

        answers = await self.ask(send)
        return [] if isinstance(answers, ClippoolError) else answers

    async def adopt(self, epoch):
        """Each replica that is behind adopts the table that it has."""
        for name, job in self.holders().items():
            if job.entry and (draws := job.table.draws).adopted < epoch:
                table = ReadTable(job.key, self.nonce, draws.drawn_checksum, epoch)
                await self._send(lambda version, table=table: Adopt(version, [table]), [name])

    async def write(self, rows=(), to=(), adopts=True, **more):
        await self.adopt(more.get("epoch", 1) * adopts)
        part = Part(key_of(self.job), self.nonce, rows)._replace(**more)
        answers = await self._send(lambda version: write_of(version, part), to)
        return [Outcome(*one.outcomes) for one in answers if isinstance(one, Written)]

    async def claim(self, epoch, to=()):
        answers = await self._send(lambda version: Claim(version, {key_of(self.job): epoch}), to)
        return [one.jobs[key_of(self.job)] for one in answers if isinstance(one, Claimed)]

    async def stored(self, closed):
        return (await self.ask(lambda reducer: reducer.jobs.stored(closed))).draws


def scores(rollouts, **fields):
    return [Row(at, scores=(at % 2,), uri=b"s3://secret/%d" % at, **fields) for at in rollouts]


async def well(world):
    await asyncio.sleep(0.1)
    await until(lambda: not world.waiting())


@pytest.mark.parametrize("disk", ["whole", "old", "empty"])
def test_a_replica_that_comes_back_has_its_draws_and_its_promise_before_it_votes(disk):
    async def story(world):
        leader, both = await Leader(world).submit(), ["n0/0", "n1/0"]
        await leader.write(scores(range(ROLLOUTS), stage=GRANTED))
        old = world.machines["n1"].disks["n1/0"].snapshot()
        await leader.write(scores(range(0, ROLLOUTS, 3)), both)
        assert [one.outcome for one in await leader.claim(7, both)] == [Outcome.TAKEN] * 2
        expected = leader.holders()["n1/0"].table.draws.sealed()
        world.shut_down(machine := world.machines["n1"])
        if disk == "old":
            machine.disks["n1/0"] = old
        restart(world, "n1", empty=disk == "empty")
        await until(
            lambda: (one := world.processes["n1/0"].reducer) and one.replica.votes_on(KEY, world.map.version)
        )
        draws = leader.holders()["n1/0"].table.draws
        assert (draws.sealed(), draws.promised) == (expected, 7)
        assert await leader.write(scores([1]), ["n1/0"], epoch=6) == [Outcome.FENCED]

    run(story)


@scenario
async def test_draws_and_promises_move_to_wholly_new_replicas(world):
    leader = await Leader(world).submit()
    await leader.write(scores(range(ROLLOUTS - 1), epoch=3), epoch=3)
    await leader.claim(4)
    for name in "n3", "n4", "n5":
        add(world, name)
    for name in "n0", "n1", "n2":
        world.change_node(name, draining=True)
    await until(lambda: sorted(leader.holders()) == ["n3/0", "n4/0", "n5/0"] and not world.waiting())
    await until(lambda: all(slot.settled for one in world.map.placements for slot in one.slots))
    await until(lambda: all(one.reducer.maps.current == world.map for one in world.processes.values()))
    leader.via = "n3/0"
    assert await leader.write(epoch=3) == [Outcome.FENCED] * 3
    await leader.write(scores([ROLLOUTS - 1]), epoch=4, is_over=True)
    assert ((result := await leader.result()).estimate, result.closed_by) == (0.5, "all_shards")


@scenario
async def test_a_log_that_is_rewritten_between_writes_rebuilds_the_table_and_forgets_the_ages(world):
    leader, reducers = await Leader(world).submit(), [one.reducer for one in world.processes.values()]
    await leader.write(scores(range(ROLLOUTS), stage=GRANTED), ages=[(999, 0, 5)])
    await leader.claim(2)
    first = [one.ports.log.segment for one in reducers]
    for name in world.processes:
        await world.call(lambda reducer: reducer.archiver.renew_log(), name)
    for at in Random(0).sample(range(999), 999):
        await leader.write(scores([at]), epoch=2)
        if all(one.ports.log.oldest_segment > was for one, was in zip(reducers, first, strict=True)):
            break
    else:
        pytest.fail("the log was never rewritten")
    expected = leader.holders()["n0/0"].table.draws.sealed()
    for name in world.machines:
        restart(world, name)
    await until(lambda: len(leader.holders()) == 3)
    for job in leader.holders().values():
        assert (job.table.draws.sealed(), job.table.draws.promised, job.table.draws.ages()) == (
            expected,
            2,
            b"",
        )


@scenario
async def test_a_job_that_is_over_closes_soon_though_no_one_replica_has_its_coverage(world):
    leader, names = await Leader(world).submit(min_coverage=1), list(world.processes)
    for at in range(3):
        await leader.write(scores(range(at, ROLLOUTS, 3)), names[:at] + names[at + 1 :])
    await leader.write(is_over=True, to=names[:2])
    assert (await leader.result()).estimate == 0.5


@scenario
async def test_a_replica_that_was_cut_off_catches_up(world):
    leader = await Leader(world).submit()
    world.cuts.update(links_of(world, "n2"))
    await leader.write(scores(range(ROLLOUTS)))
    world.cuts.clear()
    await asyncio.sleep(10)
    assert [job.table.draws.count for job in leader.holders().values()] == [ROLLOUTS] * 3


@scenario
async def test_readers_of_an_open_job_see_its_draws_less_the_void_ones(world):
    leader, names = await Leader(world).submit(), list(world.processes)
    await leader.write(scores(range(400)), names[:2])
    await leader.write(
        [*scores(range(400, 800), runner=V), Row(800, scores=(math.nan,)), *scores([801, 802, 803])],
        names[1:],
    )
    await leader.write([Row(804, LOST, cause=1), Row(804, draw=1), Row(805, GRANTED), Row(805, draw=1)])
    progress = (await leader.read()).progress
    assert (len(progress.counted), list(progress.short), list(progress.partial)) == (201, [200], [201])
    assert progress.rollout_coverage == pytest.approx(804 / ROLLOUTS)
    page = await leader.ask(lambda reducer: reducer.rollouts.page("job", 0, 5000))
    listed = page.rollouts
    while page.next:
        page = await leader.ask(lambda reducer, start=page.next: reducer.rollouts.page("job", start, 5000))
        listed += page.rollouts
    assert (len(listed), listed[401].uri, len(listed[804].lost)) == (805, "s3://secret/401", 1)
    peek = await leader.ask(lambda reducer: reducer.reading.peek("job"))
    assert peek.provisional_estimate == pytest.approx(0.5, abs=0.01)
    assert list((await leader.call("redo", [], ["v"])).rollouts) == list(range(400, 800))
    progress = (await leader.read()).progress
    assert (len(progress.counted), list(progress.void)) == (101, list(range(100, 200)))
    assert len(await leader.rollouts()) == 405


@scenario
async def test_a_large_cancelled_job_keeps_its_open_draws_ages_in_every_archive(world):
    leader = await Leader(world).submit()
    rows = scores(range(0, ROLLOUTS, 2)) + scores(range(1, ROLLOUTS, 2), stage=GRANTED)
    await leader.write(rows, ["n1/0", "n2/0"], ages=[(at, 0, at) for at in range(1, ROLLOUTS, 2)])
    closed = await leader.call("cancel")
    await until(
        lambda: all(one.reducer.ports.archive.can_read_counted(KEY) for one in world.processes.values())
    )
    assert (await leader.stored(closed)).array["seconds"][1::2].tolist() == list(range(1, ROLLOUTS, 2))


@scenario
async def test_a_resumed_job_is_covered_by_what_it_took_over_and_by_its_own_draws(world):
    old = await Leader(world, "old").submit()
    await old.write([*scores(range(502)), Row(502, GRANTED)], ages=[(502, 0, 9)])
    await old.call("cancel")
    leader = await Leader(world).submit(from_job="old", min_coverage=1)
    for held in await leader.claim(1):
        assert from_bitmap(held.first_scored, ROLLOUTS).nonzero()[0].tolist() == list(range(502))
    await leader.write([Row(502, draw=1), *scores(range(503, ROLLOUTS))], is_over=True)
    result = await leader.result()
    assert (result.closed_by, result.rollout_coverage, sum(result.redrawn.values())) == ("all_shards", 1, 1)


@scenario
async def test_a_goal_that_is_met_stops_the_job_while_its_leader_awaits_more(world):
    leader = await Leader(world).submit(min_coverage=1, stop=Goal(0.3))
    first = order_of(leader.holders()["n0/0"].spec)[:200].tolist()
    await leader.write(scores(4 * shard + at for shard in first for at in range(4)))
    await asyncio.sleep(5)
    assert (await leader.read()).status == "final"
    assert (await leader.result()).closed_by == "stopped"


@scenario
async def test_a_look_waits_for_a_first_draw_that_a_quick_copy_has_overtaken(world):
    leader = await Leader(world).submit(min_coverage=1, stop=Goal(0.3))
    order = order_of(leader.holders()["n0/0"].spec).tolist()
    slow, *others = (4 * shard + at for shard in order[:100] for at in range(4))
    running = [Row(slow, GRANTED), Row(slow, draw=1, scores=(1,)), Row(4 * order[100], GRANTED)]
    await leader.write([*scores(others), *running])
    await asyncio.sleep(5)
    assert (await leader.read()).status == "running"
    await leader.write(scores([slow]))
    result = await leader.result()
    assert (result.closed_by, result.rollouts, result.estimate) == ("stopped", 400, 0.5)


@scenario
async def test_a_job_that_misses_its_goal_closes_only_once_its_leader_awaits_nothing(world):
    leader = await Leader(world).submit(min_coverage=1, stop=Goal(0.001))
    await leader.write(scores(range(ROLLOUTS)))
    await asyncio.sleep(5)
    assert (await leader.read()).status == "running"
    await leader.write(is_over=True)
    assert (await leader.result()).closed_by == "all_shards"


@scenario
async def test_a_deleted_jobs_uris_leave_the_log(world):
    def is_logged():
        disks = (disk for machine in world.machines.values() for disk in machine.disks.values())
        blocks = (block for disk in disks for blocks in disk.segments.values() for block in blocks)
        return any(b"s3://secret" in record for block in blocks for record in block)

    leader = await Leader(world).submit()
    await leader.write(scores(range(10)))
    assert is_logged()
    closed = await leader.call("cancel")
    await leader.ask(lambda reducer: reducer.amender.delete(place_of(closed)))
    assert await leader.write(scores([11])) == [Outcome.CLOSED] * 3
    await until(lambda: not is_logged())


@pytest.mark.parametrize("seed", range(4))
def test_every_row_that_a_quorum_took_is_in_the_result_whatever_the_faults(seed):
    async def trouble(world, random):
        for _ in range(5):
            await asyncio.sleep(random.random() / 2)
            name, kind = random.choice(sorted(world.machines)), random.randrange(4)
            if kind == 0:
                world.cuts.update(links_of(world, name))
                await asyncio.sleep(random.random())
                world.cuts.clear()
            for one in {0: [], 3: list(world.machines)}.get(kind, [name]):
                restart(world, one, empty=kind == 2)
            await well(world)

    async def story(world):
        leader, random, saved = await Leader(world).submit(), Random(seed), {}
        world.weather.lost, world.weather.repeated = 0.03, 0.05
        faults = asyncio.ensure_future(trouble(world, random))
        closing = None
        while not (closing and closing.done()):
            if faults.done() and not closing:
                closing = asyncio.ensure_future(Leader(world).call("cancel"))
            leader.via, stage = random.choice(sorted(world.processes)), random.choice((GRANTED, LOST, SCORED))
            rows = scores(random.sample(range(ROLLOUTS), 8), stage=stage, draw=random.randrange(2))
            to = random.sample(sorted(world.processes), random.randint(2, 3))
            if (await leader.write(rows, to)).count(Outcome.TAKEN) >= 2:
                saved |= {
                    key: max(stage, saved.get(key, 0)) for key in ((one.rollout, one.draw) for one in rows)
                }
            await asyncio.sleep(0.02 * (not closing))
        world.weather.lost = 0
        held = stages_of(await leader.stored(await leader.call("wait", 10)))
        assert len(saved) > 100
        assert {key: stage for key, stage in saved.items() if held.get(key, 0) < stage} == {}

    run(story)


@scenario
async def test_a_listed_uri_outlasts_the_same_score_with_none(world):
    async def uris():
        return [one.uri for one in (await leader.ask(lambda one: one.rollouts.page("job"))).rollouts]

    leader = await Leader(world).submit()
    await leader.write(rows := scores(range(20)))
    listed = await uris()
    await leader.write([row._replace(uri=b"") for row in rows])
    assert await uris() == listed


@scenario
async def test_the_draws_that_a_redo_of_their_worker_stops_are_unmetered(world):
    leader = await Leader(world).submit(budget={"dollars": 50})
    await leader.write(scores(range(3), stage=GRANTED, runner=V))
    await leader.call("redo", [], ["v"])
    await asyncio.sleep(1)
    await leader.write(
        scores(range(ROLLOUTS), draw=0)[3:] + scores(range(3), draw=1), generation=1, is_over=True
    )
    assert (await leader.result()).unmetered_draws == 3
