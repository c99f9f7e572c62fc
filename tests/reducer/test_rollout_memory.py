"""Reports and rollouts stay within a hard limit on memory, and the oldest jobs get the last of it."""

import asyncio

import pytest

from clippool.model.provenance import LostDraw, Provenance, extra_bytes
from clippool.model.rollouts import ReportedRollout
from clippool.protocol.ingest import memory
from tests.reducer.staging import restart, run, until
from tests.reducer.test_generations import scenario
from tests.reducer.test_single_rollouts import Team, pairs


def limit(world, most_cells):
    for state in (states := [one.reducer.state for one in world.processes.values()]):
        state.most_cells = most_cells
    return states


async def send_bulky(team, place):
    return await team.send([place], uri=f"{place}" * 300)


@scenario
@pytest.mark.slow
async def test_open_jobs_rollouts_stay_within_the_memory_for_them(world):
    team = await Team(world).submit(close="hold")
    states = limit(world, 100)
    answers = [await send_bulky(team, place) for place in pairs()]
    await asyncio.sleep(3)
    assert all(state.open_cells <= 2 * state.most_cells for state in states)
    assert (answers[0], answers[-1]) == ([], ["invalid"])
    assert await team.send(pairs()[-1:]) == []  # with no uri, it takes only the cell that it has


@scenario
async def test_a_job_that_can_never_fit_says_so_at_the_next_try_and_can_then_finish(world):
    team = await Team(world).submit()
    limit(world, 100)
    refused = []
    for place in pairs():
        if await send_bulky(team, place):
            receipt = await team.save([ReportedRollout("job", *place, 1, uri="s3://a")])
            assert [(one.code, one.detail) for one in receipt.refused] == [("invalid", memory.NO_ROOM)]
            assert await team.send([place]) == []
            refused.append(place)
    assert refused and (await team.result()).rollout_coverage == 1
    assert [at for at, one in (await team.rollouts()).items() if not one.uri] == refused


@scenario
async def test_an_older_job_that_would_fit_alone_only_waits_for_a_younger_one(world):
    older, younger = await Team(world, "older").submit(), await Team(world, "younger").submit(close="hold")
    for team, places in (younger, pairs()), (older, pairs()[:20]):
        assert not any([await send_bulky(team, place) for place in places])
    await asyncio.sleep(3)
    limit(world, 0.9 * world.processes["n0/0"].reducer.state.open_cells / memory.HARD_LIMIT)
    assert [await send_bulky(older, (9, 0)) for _ in range(2)] == [["unavailable"]] * 2
    await younger.call("cancel")
    assert not any([await send_bulky(older, place) for place in pairs()[20:]])


@scenario
async def test_rollouts_that_a_job_only_allows_do_not_count_against_it(world):
    older = await Team(world, "older").submit(rollouts_per_shard=None, max_rollouts_per_shard=100)
    younger = await Team(world, "younger").submit(close="hold")
    for team, places in (younger, pairs()), (older, pairs()[:20]):
        assert not any([await send_bulky(team, place) for place in places])
    await asyncio.sleep(3)
    limit(world, 0.9 * world.processes["n0/0"].reducer.state.open_cells / memory.HARD_LIMIT)
    assert [await send_bulky(older, (9, 0)) for _ in range(2)] == [["unavailable"]] * 2


def bulky(worker, number=0):
    return Provenance(worker, lost=(LostDraw(0, "error", number),) * 1000)


def held_bytes(team):
    tables = (job.table for job in team.replicas())
    return max(
        sum(extra_bytes(one.tables.names.get(key)) for key in one.workers().tolist()) for one in tables
    )


@pytest.mark.slow
@pytest.mark.parametrize(
    "report",
    [
        lambda at: ([0], bulky(f"w{at}")),
        lambda at: ([2 * at + 1], bulky("w", at)),  # shards that a sample of every other one would miss
        lambda at: ([0], Provenance(f"w{at}", scores=bytes(48_000))),
    ],
    ids=["rivals", "shards", "scores"],
)
def test_whole_reports_stay_within_the_memory_for_them_also_after_a_restart(report):
    async def flood(world):
        team = await Team(world).submit(shards=200, rollouts_per_shard=None)
        await team.report(range(0, 200, 2))
        for numbers in range(10), range(10, 20):
            states = limit(world, 3000)
            for shards, source in map(report, numbers):
                await team.report(shards, worker=source)
            assert 100_000 < held_bytes(team) < 2 * 64 * states[0].most_cells
            assert await team.report([199]) == []
            for node in world.machines:
                restart(world, node)
            await until(lambda: not world.waiting())

    run(flood)


@scenario
async def test_a_redo_gives_back_the_memory_of_the_reports_that_it_voids(world):
    team = await Team(world).submit()
    limit(world, 3000)
    assert [await team.report([at], worker=bulky("w", at)) for at in range(5)][-1]
    await team.call("redo", [], ["w"])
    await asyncio.sleep(memory.NO_ROOM_S + 1)
    assert await team.report([0], generation=1, worker=bulky("other")) == []


@scenario
async def test_the_older_job_closes_on_the_last_of_the_memory_and_the_younger_then_goes_on(world):
    older = await Team(world, "older").submit()
    await asyncio.sleep(1)
    younger = await Team(world, "younger").submit()
    for place in pairs()[12:]:
        assert [await send_bulky(team, place) for team in (older, younger)] == [[], []]
    await asyncio.sleep(3)
    limit(world, 0.99 * world.processes["n0/0"].reducer.state.open_cells)
    assert await send_bulky(younger, (0, 0)) == ["unavailable"]
    for team in older, younger:
        assert [await send_bulky(team, place) for place in pairs()[:12]] == [[]] * 12
        await team.result()


@scenario
async def test_many_jobs_that_grow_alike_all_close_though_only_a_few_fit_at_once(world):
    teams = [await Team(world, f"job{number}").submit() for number in range(12)]
    limit(world, 4000)  # each job takes about 1,100

    async def run(team):
        for place in pairs():
            give_up_at = world.now + 60
            while await team.send([place], uri=f"{team.job}{place}" * 50):
                assert world.now < give_up_at, "every job waits for the others"
        await team.result()

    await asyncio.gather(*map(run, teams))


@scenario
async def test_a_large_job_that_passes_the_limit_leaves_room_for_small_ones(world):
    large = await Team(world, "large").submit(shards=200, rollouts_per_shard=1000)
    limit(world, 150_000)
    assert await large.send([(0, 0)]) == []
    assert await send_bulky(await Team(world, "small").submit(), (0, 0)) == []


@scenario
async def test_the_oldest_job_may_use_the_memory_that_any_reducer_has(world):
    team = await Team(world).submit()
    for state in limit(world, 100):
        state.oldest_job_share = 100
    assert [await send_bulky(team, place) for place in pairs()] == [[]] * len(pairs())


async def keep_sending(team, places, gap_s=0):
    """Gives the rollouts that had to go without their `uri`s."""
    refused = []
    for place in places:
        give_up_at = team.world.now + 120
        uri = f"{team.job}{place[0]:02}{place[1]}" * 200
        while (codes := await team.send([place], uri=uri)) == ["unavailable"]:
            assert team.world.now < give_up_at, "every job waits for the others"
            await asyncio.sleep(1)
        if codes:
            refused.append(place)
            assert await team.send([place]) == []
        await asyncio.sleep(gap_s)
    assert (await team.result()).rollout_coverage == 1
    return refused


async def cells_of_a_bulky_job(world):
    sample = await Team(world, "job9").submit(shards=20, close="hold")
    await sample.save(
        [ReportedRollout("job9", *at, 1, uri=f"job9{at[0]:02}{at[1]}" * 200) for at in pairs(range(20))]
    )
    await asyncio.sleep(3)
    cells = sample.replicas()[0].charged_cells
    await sample.call("cancel")
    return cells


@pytest.mark.slow
@pytest.mark.parametrize(
    ("gaps_s", "share"), [((1, 1), 0.8), ((2, 1), 0.8), ((1, 2), 0.7), ((1,) * 4, 0.5), ((4, 3, 2, 1), 0.6)]
)
def test_jobs_that_each_need_most_of_the_memory_finish_in_turn_with_all_their_uris(gaps_s, share):
    async def story(world):
        cells = await cells_of_a_bulky_job(world)
        teams = [
            await Team(world, f"job{at}").submit(shards=20, deadline_s=9000) for at in range(len(gaps_s))
        ]
        limit(world, cells / share / memory.HARD_LIMIT)
        sending = (
            keep_sending(team, pairs(range(20)), gap_s / 4) for team, gap_s in zip(teams, gaps_s, strict=True)
        )
        assert not any(await asyncio.gather(*sending))

    run(story)


@pytest.mark.slow
@pytest.mark.parametrize("share", [0.85, 1.15, 1.5, 5])
def test_a_job_beside_an_older_held_one_finishes_and_loses_uris_only_if_they_can_never_fit(share):
    async def story(world):
        cells = await cells_of_a_bulky_job(world)
        held = await Team(world, "held").submit(shards=1, close="hold", deadline_s=9000)
        await held.send([(0, 0)])
        team = await Team(world, "job0").submit(shards=20, deadline_s=9000)
        limit(world, cells / share / memory.HARD_LIMIT)
        assert bool(await keep_sending(team, pairs(range(20)), 0.25)) == (share > 1)

    run(story)


@scenario
@pytest.mark.slow
async def test_a_younger_job_is_not_judged_by_its_first_few_uris(world):
    older = await Team(world, "older").submit(close="hold")
    younger = await Team(world, "younger").submit(shards=30)
    for team, places in (older, pairs()), (younger, pairs()[:2]):
        assert not any([await send_bulky(team, place) for place in places])
    await asyncio.sleep(3)
    limit(world, 0.9 * world.processes["n0/0"].reducer.state.open_cells / memory.HARD_LIMIT)
    assert [await send_bulky(younger, (9, 0)) for _ in range(2)] == [["unavailable"]] * 2


@scenario
@pytest.mark.slow
async def test_jobs_that_fill_the_memory_unforeseen_do_not_wait_for_each_other(world):
    teams = [await Team(world, name).submit(shards=15) for name in ("older", "younger")]
    for team in teams:
        assert not any([await send_bulky(team, place) for place in pairs()])
    await asyncio.sleep(3)
    limit(world, 0.9 * world.processes["n0/0"].reducer.state.open_cells / memory.HARD_LIMIT)
    older, younger = await asyncio.gather(*(keep_sending(team, pairs(range(10, 15))) for team in teams))
    assert older and not younger


def test_a_flood_of_rivals_is_charged_and_then_turned_away():
    async def flood(world):
        team = await Team(world).submit(close="hold")
        states = [one.reducer.state for one in world.processes.values()]
        for state in states:
            state.most_cells, state.oldest_job_share = 300, 0
        for worker in range(50):
            if codes := await team.send(pairs(), worker=f"w{worker}"):
                break
        assert set(codes) == {"unavailable"} and worker > 3
        assert all(state.draw_bytes < 2 * 300 * 64 for state in states)
        assert {one.worker for one in (await team.rollouts()).values()} == {"w0"}

    run(flood)
