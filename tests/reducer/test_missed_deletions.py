"""Once a deletion has returned, a reducer that can reach the others never serves the job."""

import asyncio
import json

import pytest

from clippool.dispatch.claiming import Claims
from clippool.model.errors import Conflict, Deleted, Unavailable
from clippool.model.presence import Presence
from clippool.model.report import packed
from clippool.model.rollouts import Packer, ReportedRollout
from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.model.tokens import Caller
from clippool.protocol.reports.values import Search
from clippool.reducer.jobs import place_of
from clippool.server import amending
from clippool.server.routing import Request
from tests.reducer.staging import finish, links_of, run, submit, until
from tests.seeded import fakes

pytestmark = pytest.mark.slow


async def read(world, name):
    async def as_a_route(reducer):
        await reducer.jobs.learn_if_deleted(["j"])
        return await reducer.jobs.find("j")

    return await world.call(as_a_route, name)


async def is_gone_from_reads(world, name):
    return isinstance(await read(world, name), Deleted)


async def is_gone_from_submits(world, name):
    return isinstance(await submit(world, "j", name, shards=1), Deleted)


async def is_gone_from_listings(world, name):
    return not (await world.call(lambda one: one.listing.page(Search(9)), name)).jobs


async def delete(world, closed, name):
    return await world.call(lambda one: one.amender.delete(place_of(closed)), name)


async def finish_and_cut_off(world, node):
    closed = await finish(world, "j")
    await asyncio.sleep(1)
    world.cuts.update(links_of(world, node))
    return closed


@pytest.fixture
def without_ledger(monkeypatch):
    names, call = set(), fakes.Store._call

    async def call_if_reachable(store, *arguments, **options):
        if store._process.name in names:
            await asyncio.sleep(2)
            raise Unavailable("the ledger is not answering")
        return await call(store, *arguments, **options)

    monkeypatch.setattr(fakes.Store, "_call", call_if_reachable)
    return names


@pytest.mark.parametrize("is_gone", [is_gone_from_reads, is_gone_from_submits, is_gone_from_listings])
def test_a_node_that_was_cut_off_asks_its_peers_first(is_gone, without_ledger):
    async def scenario(world):
        closed = await finish_and_cut_off(world, "n2")
        without_ledger.add("n2/0")
        assert await delete(world, closed, "n0/0") is None
        world.cuts.clear()
        assert await is_gone(world, "n2/0")

    run(scenario)


def test_a_node_whose_cut_has_just_healed_tells_those_that_it_takes_for_dead():
    async def scenario(world):
        closed = await finish_and_cut_off(world, "n2")
        await asyncio.sleep(5)
        world.cuts.clear()
        assert await delete(world, closed, "n2/0") is None
        assert [await is_gone_from_reads(world, name) for name in world.processes] == [True] * 3

    run(scenario)


def test_a_deletion_that_reaches_no_quorum_of_replicas_is_not_confirmed():
    async def scenario(world):
        assert isinstance(await delete(world, await finish_and_cut_off(world, "n2"), "n2/0"), Unavailable)

    run(scenario)


def test_results_are_read_at_once_with_no_ledger_and_after_one_wait_with_nobody(without_ledger):
    async def scenario(world):
        closed = await finish_and_cut_off(world, "n2")
        without_ledger.update(world.processes)
        await asyncio.sleep(9)
        began = world.now
        assert await read(world, "n0/0") == closed and world.now < began + 0.1
        for _ in range(20):
            assert await read(world, "n2/0") == closed
        assert world.now < began + 3
        without_ledger.remove("n0/0")
        assert await delete(world, closed, "n0/0") is None
        world.cuts.clear()
        await until(lambda: world.processes["n2/0"].reducer.peers.is_live("n1/0"))
        assert await is_gone_from_reads(world, "n2/0")

    run(scenario)


def test_reports_and_rollouts_hear_that_their_job_was_deleted():
    async def scenario(world):
        spec, one = Spec(2, 600, rollouts_per_shard=2, value_range=(0, 1)), ReportedRollout("j", 1, 0, 0.5)
        await world.call(lambda reducer: reducer.jobs.submit("j", Submission.of(spec)), "n0/0")
        closed = await world.call(lambda reducer: reducer.jobs.cancel("j"), "n0/0")
        await delete(world, closed, "n0/0")

        async def packed_before(reducer):
            done = asyncio.get_running_loop().create_future()
            row = Packer(closed.key, spec).pack(one, 0)
            reducer.ingest.submit_rollouts(["w"], row, (), lambda some, _: done.set_result(some), False)
            return await done

        refused = await world.call(packed_before, "n1/0")
        row = packed().pack(closed.key, 0, 0, 0, 0, 0, 0.5, 1, 1)
        for save in [lambda at: at.rollouts.save([one]), *[lambda at: at.ingest.save("w", row, ())] * 2]:
            refused += (await world.call(save, "n1/0")).refused
        said = [(refusal.code, refusal.detail) for refusal in refused]
        assert said == [("closed", "job j was deleted, so it keeps no reports")] * 4

    run(scenario)


def test_a_deleted_job_that_only_old_disks_have_is_never_scheduled_and_is_erased():
    async def scenario(world):
        asked = Submission.of(Spec(1, 3600, task="a:b", params={"key": "a secret"}))
        _, entry = await world.call(lambda one: one.jobs.submit("j", asked), "n0/0")
        await delete(world, entry, "n0/0")  # as if the disks that had closed it were lost
        assert isinstance(await world.call(lambda one: Claims(one).claim(entry), "n0/0"), Conflict)
        await asyncio.sleep(30)
        for process in world.processes.values():
            assert not process.reducer.state.jobs
            assert process.reducer.ports.archive.lookup(key_of("j")).is_deleted

    run(scenario)


@pytest.mark.parametrize("is_copying", [False, True])
def test_a_deletion_says_if_a_copy_of_its_job_may_be_on_its_way(is_copying):
    async def scenario(world):
        await finish(world, "j")
        go_on, waits = [], []

        class Slow(Presence):
            async def confirm(self, *, is_thorough=True):
                waits.append(self)
                await until(lambda: go_on or not is_copying)

        asked = Submission.of(Spec(1, 600, from_job="j"))
        copy = asyncio.create_task(
            world.call(lambda one: one.jobs.submit("copy", asked, presence=Slow()), "n2/0")
        )
        await until(lambda: waits)
        await asyncio.sleep(1)
        request = Request({"id": "j"}, {}, b"", Caller(frozenset(["admin"])))
        answer = await world.call(lambda one: amending.routes(one)[0].handler(request), "n0/0")
        deletion = json.loads(answer.body)
        assert (deletion["partial"], deletion["copies"]) == (is_copying, [] if is_copying else ["copy"])
        go_on.append(True)
        assert (await copy)[0]

    run(scenario)


def test_reports_that_are_read_while_their_job_is_deleted_are_not_given(monkeypatch):
    async def scenario(world):
        closed, reducer = await finish(world, "j"), world.processes["n0/0"].reducer
        fetch = reducer.jobs._fetch

        async def slow_fetch(*words):
            fetched = await fetch(*words)
            await reducer.amender.delete(place_of(closed))
            return fetched

        monkeypatch.setattr(reducer.jobs, "_fetch", slow_fetch)
        assert isinstance(await world.call(lambda one: one.jobs.stored(closed), "n0/0"), Deleted)

    run(scenario)
