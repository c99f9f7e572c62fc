"""A replica that misses a close gets it soon and cheaply, and its health says whether it has."""

import asyncio
from collections import Counter

import pytest

from clippool.model.spec import Spec, key_of
from clippool.model.submission import Submission
from clippool.protocol.messages import Extension, Heartbeat, Pull, Recover, decode_envelope
from clippool.reducer import process
from clippool.storage import repair, results
from clippool.storage.archive import Archive
from clippool.storage.index import Index
from tests.reducer.staging import finish, links_of, report, restart, run, submit, until
from tests.reducer.test_rejoin import JOBS, lacking, with_closed_jobs
from tests.seeded.fakes import Network

COPIES = "copies of the reports of closed jobs"


def drop_frames(monkeypatch, to, unless):
    """As when a link's buffer is full: some frames are lost, and nobody seems to be away."""

    def send_some(network, reducer, frame):
        is_lost = reducer == to and not isinstance(decode_envelope(frame)[2], unless)
        return is_lost or send(network, reducer, frame)

    send = Network.send
    monkeypatch.setattr(Network, "send", send_some)


def pause(world, name):
    world.processes[name].loop.paused = True


def resume(world, name):
    world.processes[name].loop.resume()


async def ever_waiting(world, for_s):
    seen, end = set(), world.now + for_s
    while world.now < end:
        seen |= world.waiting().keys()
        await asyncio.sleep(0.001)
    return seen


async def finish_without_n0(world, jobs):
    for job_id in jobs:
        if world.map.placement_of(key_of(job_id)).reducers[0] != "n0/0":
            await finish(world, job_id)
            yield job_id


def holds(world, job_id):
    archive = world.processes["n0/0"].reducer.ports.archive
    return key_of(job_id) in archive and archive.index("counted").get(key_of(job_id))


@pytest.mark.integration
def test_jobs_that_a_replica_never_heard_of_reach_it_within_seconds_and_no_archive_is_walked(monkeypatch):
    def counting(index, *args):
        calls["scan"] += 1
        return scan(index, *args)

    async def scenario(world):
        await with_closed_jobs(world)
        drop_frames(monkeypatch, "n0/0", unless=Heartbeat | Extension)
        monkeypatch.setattr(Index, "scan", counting)
        for turn in range(8):
            missed = [job async for job in finish_without_n0(world, [f"new-{turn}-{n}" for n in range(6)])]
            await asyncio.sleep(2)
            assert missed and all(holds(world, job) for job in missed)
        assert not calls and not world.waiting()

    scan, calls = Index.scan, Counter()
    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("kind", ["results", "counted"])
def test_a_replica_that_cannot_get_what_it_missed_is_not_healthy(kind, monkeypatch):
    async def fail_for_kind(archive, asked, *args):
        if asked == kind:
            raise OSError("the disk does not answer")
        return await export(archive, asked, *args)

    async def scenario(world):
        drop_frames(monkeypatch, "n0/0", unless=Heartbeat | Extension)
        monkeypatch.setattr(Archive, "export", fail_for_kind)
        missed = [job async for job in finish_without_n0(world, JOBS[:6])]
        await asyncio.sleep(2)
        assert world.waiting() == {"n0/0": COPIES}
        monkeypatch.undo()
        await until(lambda: not world.waiting())
        assert all(holds(world, job) for job in missed)

    export = Archive.export
    run(scenario)


def test_a_replica_that_gets_no_answer_about_new_results_stops_being_healthy(monkeypatch):
    async def scenario(world):
        drop_frames(monkeypatch, "n0/0", unless=Heartbeat)
        assert [job async for job in finish_without_n0(world, JOBS[:6])]
        await asyncio.sleep(12)
        assert world.waiting() == {"n0/0": COPIES}

    run(scenario)


def test_a_replica_that_was_paused_is_healthy_only_once_it_has_what_closed_meanwhile(monkeypatch):
    async def scenario(world):
        pause(world, "n0/0")
        with monkeypatch.context() as patch:
            drop_frames(patch, "n0/0", unless=())
            await asyncio.sleep(1)
            for job_id in JOBS:
                await finish(world, job_id)
        resume(world, "n0/0")
        await until(lambda: "n0/0" not in world.waiting())
        assert not lacking(world)

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("how", ["pause", "cut", "restart", "wipe"])
def test_one_nodes_absence_never_makes_the_others_unhealthy(how):
    async def scenario(world):
        await with_closed_jobs(world)
        world.weather.latency_s = 0.01
        watching = world.loop.create_task(ever_waiting(world, 30))
        if how == "pause":
            pause(world, "n0/0")
        else:
            world.cuts.update(links_of(world, "n0"))
        await asyncio.sleep(1)
        await finish(world, "meanwhile")
        await asyncio.sleep(14)
        world.cuts.clear()
        if how == "pause":
            resume(world, "n0/0")
        elif how != "cut":
            restart(world, "n0", empty=how == "wipe")
        assert await watching == {"n0/0"}
        assert not world.waiting() and holds(world, "meanwhile")

    run(scenario)


@pytest.mark.slow
def test_a_node_that_returns_reads_each_late_report_once_and_the_others_read_none_back(monkeypatch):
    async def counting(archive, kind, keys, *args):
        read[kind] += len(keys)
        return await export(archive, kind, keys, *args)

    async def scenario(world):
        for job_id in JOBS:
            await world.call(lambda reducer, job_id=job_id: close_empty(reducer, job_id), "n1/0")
        for job_id in JOBS:
            assert await report(world, job_id, 0) == ["closed"]
        await asyncio.sleep(2)
        world.shut_down(world.machines["n0"])
        await asyncio.sleep(1)
        for job_id in JOBS:
            assert await report(world, job_id, 1) == ["closed"]
        await asyncio.sleep(2)
        monkeypatch.setattr(Archive, "export", counting)
        world.weather.latency_s = 0.01
        world.boot(world.machines["n0"])
        await until(lambda: not world.waiting())
        await asyncio.sleep(25)
        assert read["late"] == len(JOBS)

    async def close_empty(reducer, job_id):
        await reducer.jobs.submit(job_id, Submission.of(Spec(shards=2, deadline_s=600)))
        await reducer.jobs.cancel(job_id)

    export, read = Archive.export, Counter()
    run(scenario)


@pytest.mark.slow
def test_a_busy_cluster_refills_a_node_more_slowly_and_its_vote_comes_first(monkeypatch):
    async def refill_s(world):
        restart(world, "n0", empty=True)
        started_at = world.now
        await until(lambda: world.waiting().get("n0/0") == COPIES)
        voted_at = world.now
        await until(lambda: not world.waiting())
        assert not lacking(world)
        return voted_at - started_at, world.now - voted_at

    async def scenario(world):
        await with_closed_jobs(world)
        idle_vote_s, idle_rest_s = await refill_s(world)
        monkeypatch.setattr(process, "BUSY_SHARE", -1)
        vote_s, rest_s = await refill_s(world)
        assert 1 < vote_s - idle_vote_s < (rest_s - idle_rest_s) / 2

    monkeypatch.setattr(repair, "ITEM_S", dict.fromkeys(repair.ITEM_S, 0.01))
    monkeypatch.setattr(repair, "MAX_FETCHED_KEYS", dict.fromkeys(repair.ITEM_S, 2))
    run(scenario)


def test_a_replica_that_is_further_behind_than_the_news_go_compares_archives(monkeypatch):
    async def scenario(world):
        with monkeypatch.context() as patch:
            drop_frames(patch, "n0/0", unless=())
            await asyncio.sleep(1)
            for job_id in JOBS:
                await finish(world, job_id)
            await asyncio.sleep(2)
        assert world.processes["n1/0"].reducer.ports.archive.added_since(0) == (len(JOBS), None)
        await until(lambda: not world.waiting())
        assert not lacking(world)

    monkeypatch.setattr(results, "MAX_RECENT_KEYS", 4)
    run(scenario)


@pytest.mark.slow
def test_a_recovering_replica_pulls_no_table_of_the_jobs_that_close_meanwhile(monkeypatch):
    def stall_recovery(network, reducer, frame):
        kind = type(decode_envelope(frame)[2])
        sent[kind] += 1
        return kind is Recover or send(network, reducer, frame)

    async def scenario(world):
        world.shut_down(world.machines["n0"])
        for job_id in JOBS:
            await submit(world, job_id)
            assert await report(world, job_id, 0) == []
        with monkeypatch.context() as patch:
            patch.setattr(Network, "send", stall_recovery)
            world.boot(world.machines["n0"])
            await until(lambda: sent[Recover])
            for job_id in JOBS:
                assert await report(world, job_id, 1) == []
            await asyncio.sleep(3)
        assert not sent[Pull]
        await until(lambda: not world.waiting())
        assert all(holds(world, job_id) for job_id in JOBS)

    sent, send = Counter(), Network.send
    run(scenario)
