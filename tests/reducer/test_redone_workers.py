"""A redo of a worker leaves none of its saved reports to count."""

import asyncio

import pytest

from clippool.model.errors import Invalid, Unavailable
from clippool.model.presence import Presence
from clippool.model.spec import key_of
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Accept, Decide, Prepare
from clippool.protocol.reports.values import CONFLICTING
from clippool.protocol.sync.replay import replay
from tests.reducer.staging import links_of, restart, run, until
from tests.reducer.test_generations import Team
from tests.reducer.test_late_proofs import explained
from tests.reducer.test_late_reports import taken_over


@pytest.mark.slow
@pytest.mark.parametrize("restarts", [False, True])
def test_an_earlier_try_on_a_replica_that_was_away_does_not_beat_the_report_that_won(restarts):
    async def scenario(world):
        team = await Team(world).submit(close="hold")
        world.cuts.update(links_of(world, "n2"))
        assert await Team(world, via="n2/0").report([0], worker="broken") == ["unavailable"]
        for worker in "good", "broken":
            assert await team.report([0], worker=worker) == []
        await team.call("redo", [], ["broken"])
        for node in ("n0", "n1", "n2") if restarts else ():
            restart(world, node)
        world.cuts.clear()
        await asyncio.sleep(1)
        await until(lambda: not world.waiting())
        await asyncio.sleep(15)
        assert [job.table.column("worker").tolist() for job in team.replicas()] == [[key_of("good")]] * 3

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("attempt", [0, 1])
def test_a_batch_that_only_a_cut_replica_has_does_not_replace_the_reruns_of_its_workers_redo(attempt):
    async def scenario(world):
        team = await Team(world).submit(close="hold")
        await team.report([0], worker="broken")
        world.cuts.update(links_of(world, "n2"))
        assert await Team(world, via="n2/0").report([1], worker="broken") == ["unavailable"]
        await team.call("redo", [], ["broken"])
        assert await team.report([0, 1], attempt, generation=1, worker="good") == []
        world.cuts.clear()
        await asyncio.sleep(15)
        assert [job.table.column("worker").tolist() for job in team.replicas()] == [[key_of("good")] * 2] * 3

    run(scenario)


def test_a_redo_that_only_a_cut_replica_has_does_not_void_the_reruns_of_a_later_one():
    async def scenario(world):
        team = await Team(world).submit(close="hold")
        await team.report([0, 1])
        world.cuts.update(links_of(world, "n2"))
        assert isinstance(await Team(world, via="n2/0").call("redo", [0], [], "first"), Unavailable)
        await team.call("redo", [0, 1], [], "second")
        await team.report([0, 1], generation=1)
        world.cuts.clear()
        await asyncio.sleep(15)
        progress = (await team.read()).progress
        assert (progress.generation, list(progress.counted)) == (1, [0, 1])
        assert (await team.call("redo", [0], [], "first")).generation == 2

    run(scenario)


def test_a_redo_whose_caller_still_waits_is_asked_again_behind_a_later_one():
    async def scenario(world):
        team = await Team(world).submit(close="hold")
        looks, overtaken = [], asyncio.Event()

        class Slow(Presence):
            async def confirm(self, *, is_thorough=True):
                looks.append(is_thorough)
                await overtaken.wait()

        first = asyncio.ensure_future(Team(world, via="n2/0").call("redo", [0], [], "first", Slow()))
        await asyncio.sleep(0.1)
        assert (await team.call("redo", [1], [], "second")).generation == 1
        overtaken.set()
        assert (await first).generation == 2 and len(looks) == 2

    run(scenario)


@pytest.mark.integration
def test_the_redone_worker_wins_later_ties_as_any_other():
    async def scenario(world):
        team = await Team(world).submit(close="hold")
        await team.report([0], worker="mended")
        await team.call("redo", [], ["mended"])
        for worker in "mended", "backup":
            assert await team.report([0], generation=1, worker=worker) == []
        closed = await team.call("cancel")
        counted = await world.call(lambda reducer: reducer.jobs.counted(closed), team.via)
        assert counted.array["worker"].tolist() == [key_of("mended")]
        assert counted.array["attempt"][0] < CONFLICTING

    run(scenario)


def test_a_redo_that_names_only_workers_with_no_report_is_refused_and_changes_nothing():
    async def scenario(world):
        team = await Team(world).submit(close="hold")
        await team.report([0], worker="w88")
        await team.call("end_map")
        refusal = await team.call("redo", [], ["w8B"])
        assert isinstance(refusal, Invalid) and "no report from 'w8B'" in str(refusal)
        assert (await team.read()).progress.map_ended
        assert list((await team.call("redo", [], ["w88", "idle"])).shards) == [0]
        for process in world.processes.values():
            process.reducer.state.names.by_key.pop(key_of("w88"))
        assert (await team.call("redo", [], ["w88"])).generation == 2

    run(scenario)


@pytest.mark.slow
@pytest.mark.parametrize("attempt", [0, 1])
def test_a_from_job_takes_the_late_rerun_before_the_redone_workers_older_late_report(attempt):
    async def scenario(world):
        team = await Team(world, "old").submit(shards=5, close="hold")
        await team.report([0], worker="broken")
        await team.call("redo", [0], ["broken", "silent"])
        await team.call("cancel")
        await team.report([1, 3], worker="broken")
        await team.report([2], worker="silent")
        await team.report([4], generation=1, worker="broken")
        await team.report([1, 2, 4], attempt, generation=1, worker="good")
        await asyncio.sleep(15)
        for node in "n0", "n1", "n2":
            restart(world, node)
        await asyncio.sleep(1)
        await until(lambda: not world.waiting())
        assert await taken_over(world) == {1: "good", 2: "good", 3: "broken", 4: "broken"}
        named = [(await explained(world, shard)).report.worker for shard in (1, 2, 3, 4)]
        assert named == ["good", "good", "broken", "broken"]

    run(scenario)


def test_a_worker_of_another_job_is_refused_as_an_unknown_one_is():
    async def scenario(world):
        jobs = [await Team(world, f"job{number}").submit(close="hold") for number in range(12)]
        for other in jobs[1:]:
            await other.report([0], worker="elsewhere")
        team = jobs[0]
        for shard, attempt, worker in (0, 1, "displaced"), (0, 0, "won"), (0, 2, "lost"), (1, 0, "voided"):
            await team.report([shard], attempt, worker=worker)
        await team.call("redo", [1], [])
        assert isinstance(await team.call("redo", [], ["elsewhere"]), Invalid)
        for generation, worker in enumerate(["displaced", "lost", "voided", "won"], 2):
            assert (await team.call("redo", [], [worker])).generation == generation

    run(scenario)


def test_a_job_that_took_reports_over_refuses_another_jobs_worker_too():
    async def scenario(world):
        for number in range(12):
            old = await Team(world, f"old{number}").submit()
            await old.report([0], worker="elsewhere" if number else "own")
        await Team(world, "old0").call("cancel")
        team = await Team(world).submit(from_job="old0", close="hold")
        assert isinstance(await team.call("redo", [], ["elsewhere"]), Invalid)
        assert list((await team.call("redo", [], ["own"])).shards) == [0]

    run(scenario)


def test_a_redone_workers_rerun_with_the_same_scores_is_no_resend():
    async def scenario(world):
        team = await Team(world, "old").submit(shards=5, close="hold")
        await team.report([0])
        await team.call("redo", [], ["w"])
        for generation in 0, 1:
            await team.report([1], generation=generation)
        await team.report([1], attempt=1, generation=1, worker="backup")
        await team.call("cancel")
        assert await taken_over(world) == {1: "w"}

    run(scenario)


async def redone_without_n2(world):
    team = await Team(world).submit(shards=100, close="hold")
    await team.report([0], worker="broken")
    for kind in Prepare, Accept, Decide:
        world.processes["n2/0"].reducer.peers.handle(kind, lambda *_: None)
    world.cuts.update(links_of(world, "n2"))
    await asyncio.sleep(0.3)
    await team.call("redo", [], ["broken"])
    world.cuts.clear()
    return team


def test_a_replica_hears_of_a_workers_redo_while_the_job_is_busy():
    async def scenario(world):
        team = await redone_without_n2(world)
        for shard in range(1, 30):
            await team.report([shard])
            await asyncio.sleep(0.1)
        assert [job.table.generation for job in team.replicas()] == [1] * 3

    run(scenario)


def test_a_job_that_is_rewritten_in_the_log_keeps_its_outranked_reports():
    async def scenario(world):
        team = await Team(world).submit(close="hold")
        for worker in "won", "outranked":
            await team.report([0], worker=worker)
        await asyncio.sleep(0.1)
        reducer, state = world.processes["n0/0"].reducer, State(lambda key: None)
        replay(state, reducer.archiver._copies(reducer.state.jobs[key_of("job")]), 0)
        assert set(state.jobs[key_of("job")].table.workers().tolist()) == {key_of("won"), key_of("outranked")}

    run(scenario)


def test_outranked_reports_do_not_multiply_at_restarts():
    async def scenario(world):
        team = await Team(world).submit()
        await team.report(range(5), worker="won")
        await team.report(range(5), attempt=1, worker="lost")
        for node in "n0", "n1", "n2":
            restart(world, node)
            await asyncio.sleep(1)
            await until(lambda: not world.waiting())
        assert [len(job.table.workers()) for job in team.replicas()] == [10] * 3

    run(scenario)


@pytest.mark.slow
def test_a_redo_of_another_jobs_worker_is_refused_though_the_jobs_reports_were_copied():
    async def scenario(world):
        jobs = [await Team(world, f"job{number}").submit(close="hold") for number in range(12)]
        for job in jobs:
            await job.report([0], worker="own" if job is jobs[0] else "elsewhere")
        for replica, process in zip(jobs[0].replicas(), world.processes.values(), strict=True):
            replica.table.merge(replica.table.copy(process.reducer.state.names), world.now)
        assert isinstance(await jobs[0].call("redo", [], ["elsewhere"]), Invalid)

    run(scenario)
