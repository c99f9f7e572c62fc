"""Shard functions in real processes. `tests/scheduler/test_first_draws.py` has them under a real leader."""

from pathlib import Path

import pytest

from clippool.model.summaries import ABSENT
from clippool.wire.fleet import Do
from tests.worker.parts.leader import Row
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

WAYS_TO_READ = """
import json, pickle, numpy as np

WAYS = {
    "one by one": lambda seeds: (1 for _ in enumerate(seeds)),
    "by index": lambda seeds: (seeds[at] % 2 for at in range(len(seeds))),
    "ends early": lambda seeds: (1 for _ in zip(range(2), seeds)),
    "none": lambda seeds: (1 for _ in range(len(seeds))),
    "backwards": lambda seeds: (1 for _ in reversed(seeds)),
    "array": lambda seeds: (1 for _ in np.array(seeds)),
    "pickle": lambda seeds: (1 for _ in pickle.loads(pickle.dumps(seeds))),
    "json": lambda seeds: (1 for _ in zip(json.loads(json.dumps(seeds)), seeds)),
    "list": lambda seeds: [1 for _ in seeds],
    "two each": lambda seeds: (score for _ in seeds for score in (0, 1)),
}

def run(shard):
    for score in WAYS[shard.params](shard.rollout_seeds):
        yield score
"""
STEPS = """
from pathlib import Path

def act(stage, shard):
    Path(f"at-{stage}").touch()
    exec(shard.params.get(stage, ""))

def run(shard):
    try:
        act("set-up", shard)
        for index, _ in enumerate(shard.rollout_seeds):
            act(str(index), shard)
            yield index
            act(f"after {index}", shard)
    finally:
        Path("tidied").touch()
"""
HANG, RAISE = "time.sleep(1000)", "1 / 0"


def shard(rig, size, params=None, first=0, **options):
    """The draws of one shard, from that rollout on."""
    rows = rig.add(size, params or {}, per_shard=size, **options)
    for row in rows[:first]:
        rig.leader.queue.remove(row)
    return rows[first:]


def exists(name):
    return Path(name).exists


@pytest.mark.parametrize("way", ["one by one", "by index", "ends early"])
async def test_draws_are_told_apart_if_seeds_are_read_one_by_one(way):
    async with rig_of(WAYS_TO_READ, 1) as rig:
        assert (
            await rig.ended(rows := shard(rig, 4, way))
            == ["SCORED"] * 2 + ["SCORED UNACCOUNTED" if "early" in way else "SCORED"] * 2
        )
        assert [row.is_along for row in rows] == [False, False, "early" in way, "early" in way]
        assert [row.trace for row in rows[2:]] == [ABSENT * ("early" in way)] * 2
        assert rig.leader.hello.worker.form == "generator"


async def test_any_other_way_runs_them_together_and_asks_for_whole_shards():
    async with rig_of(WAYS_TO_READ, 1) as rig:
        for way in "two each", "none", "backwards", "array", "pickle", "json", "list":
            await rig.ended(rows := shard(rig, 4, way))
            assert [row.is_along for row in rows[2:]] == [True] * 2 and rows[2].seconds == rows[3].seconds, (
                way
            )
            assert rows[3].trace[:7] == ("[5,[5]," if way == "two each" else ""), way
            assert rig.leader.hello.worker.form == "list"


async def test_a_plain_function_that_returns_a_generator_is_soon_taken_for_one():
    source = STEPS.replace("def run(", "def steps(") + "\nrun = lambda shard: steps(shard)"
    async with rig_of(source, 1) as rig:
        await rig.ended(shard(rig, 3))
        await rig.until(lambda: rig.leader.hello.worker.form == "generator")
        assert await rig.ended(shard(rig, 3, {"1": RAISE})) == ["SCORED", "FAILED ERROR", "DENIED"]


async def test_a_generator_waits_for_each_grant_and_is_closed_once_its_last_seat_is_free():
    async with rig_of(STEPS, 1) as rig:
        rig.leader.keeps_ends, rows = True, shard(rig, 5)
        rig.leader.queue.clear()
        rig.leader.queue += rows[:1]
        await rig.ended(rows[:1])
        frames = rig.leader.frames
        await rig.until(lambda: rig.leader.frames > frames + 3)
        assert not exists("at-after 0")()
        rig.leader.queue += rows[2:3]  # so its second rollout is a replay
        rig.leader.order(Do.FORGET, rows[0])
        assert await rig.ended(rows[2:3]) == ["SCORED"] and rows[2].scores == (2,)
        rig.leader.order(Do.FORGET, rows[2])
        await rig.until(exists("tidied"))
        assert not exists("at-3")() and await rig.ended(shard(rig, 2)) == ["SCORED"] * 2


@pytest.mark.parametrize("fault", [RAISE, HANG, "os.abort()"])
async def test_only_a_generators_rollouts_earn_a_declared_score_and_only_they_are_listed(fault):
    cause = {RAISE: "ERROR", HANG: "TIMEOUT"}.get(fault, "CRASHED")
    async with rig_of(STEPS, 1) as rig:

        async def outcomes(stage, first=0, size=3):
            return await rig.ended(shard(rig, size, {stage: fault}, first, timeout_s=0.3, cleanup_s=0.3))

        assert await outcomes("set-up") == [f"LOST {cause}", "DENIED", "DENIED"]  # it may read no seeds
        assert await outcomes("1") == ["SCORED", f"FAILED {cause}", "DENIED"]
        assert await outcomes("set-up") == [f"DENIED {cause}", "DENIED", "DENIED"]
        assert await outcomes("after 0") == ["SCORED", f"LOST {cause}", "DENIED"]
        assert await outcomes("0", first=1) == [f"DENIED {cause}", "DENIED"]
        assert await outcomes("after 2") == ["SCORED"] * 3
        assert await outcomes("set-up", size=1) == [f"FAILED {cause}"]


async def test_each_rollout_of_a_generator_has_its_own_time_limit_and_length():
    async with rig_of(STEPS, 1) as rig:
        params = dict.fromkeys(["set-up", "0", "1", "2"], "time.sleep(0.6)")
        assert await rig.ended(rows := shard(rig, 3, params, timeout_s=1)) == ["SCORED"] * 3
        assert all(0.6 <= row.seconds < 1.1 for row in rows)


async def test_a_list_earns_no_declared_score_and_may_take_the_time_of_all_its_rollouts():
    async with rig_of("def run(shard):\n    exec(shard.params)\n    return [1] * 4", 1) as rig:
        assert await rig.ended(shard(rig, 4, "time.sleep(0.8)", timeout_s=0.5)) == ["SCORED"] * 4
        assert await rig.ended(shard(rig, 4, HANG, timeout_s=0.1)) == ["LOST TIMEOUT"] * 4
        assert await rig.ended(rows := shard(rig, 4, RAISE)) == ["LOST ERROR"] * 4
        assert "Traceback" in rows[0].trace and rows[3].trace == rows[0].trace.partition("\n")[0]


async def test_a_list_adds_a_fair_sample_of_its_scores_to_the_saved_ones():
    """It has its passes first, as if it were in the order of finishing."""
    async with rig_of("def run(shard): return [0.5] * 4 + [0] * 4", 1) as rig:
        added = [row for seed in range(60) for row in shard(rig, 8, first=4, seed=seed)]
        await rig.ended(added)
        assert sum(row.scores[0] for row in added) / 240 == pytest.approx(0.25, abs=0.04)
        await rig.ended(rows := shard(rig, 8))
        assert [row.scores[0] for row in rows] == [0.5] * 4 + [0] * 4


async def test_a_seeded_lists_scores_stay_with_their_rollouts():
    async with rig_of("def run(shard): return list(range(8))", 1) as rig:
        await rig.ended(rows := shard(rig, 8, is_seeded=True) + shard(rig, 8, first=5, is_seeded=True))
        assert [row.scores[0] for row in rows] == [*range(8), 5, 6, 7]


async def test_a_seeded_lists_top_up_is_a_fair_sample():
    async with rig_of("def run(shard): return [1] * 4 + [0] * 4", 1) as rig:
        fields = {"first": 4, "is_seeded": True, "from_job": "first"}
        await rig.ended(added := [row for seed in range(60) for row in shard(rig, 8, seed=seed, **fields)])
        assert sum(row.scores[0] for row in added) / 240 == pytest.approx(0.5, abs=0.08)


async def test_a_list_answers_grants_that_come_after_its_end():
    async with rig_of("def run(shard): return list(range(100))", 1) as rig:
        rig.leader.seats = 16
        await rig.ended(rows := shard(rig, 100))
        assert sorted(row.scores[0] for row in rows) == list(range(100))


async def test_a_stop_denies_the_rest_at_once_and_the_call_tidies_up():
    async with rig_of(STEPS, 1) as rig:
        slow_to_stop = "try:\n time.sleep(1000)\nfinally:\n while not Path('go').exists(): time.sleep(0.01)"
        rows = shard(rig, 4, {"1": slow_to_stop})
        await rig.started(rows[:2])
        rig.leader.order(Do.STOP, rows[1])
        assert await rig.ended(rows[2:]) == ["DENIED"] * 2 and not rows[1].kind
        Path("go").touch()
        assert await rig.ended(rows[1:2]) == ["STOPPED"] and exists("tidied")()


async def test_a_worker_that_drains_finishes_its_shard_and_denies_the_next():
    async with rig_of(STEPS, 1) as rig:
        rows, later = shard(rig, 3, {"0": "while not Path('go').exists(): time.sleep(0.01)"}), shard(rig, 3)
        await rig.started(rows[:1])
        rig.worker.drain()
        assert await rig.ended(later) == ["DENIED"] * 3
        Path("go").touch()
        assert await rig.ended(rows) == ["SCORED"] * 3


async def test_a_call_cleans_up_when_its_worker_goes():
    async with rig_of(STEPS, 1) as rig:
        await rig.started(rows := shard(rig, 3, {"0": HANG})[:1])
        await rig.until(exists("at-0"))
        rig.worker.abandon()
        assert await rig.ended(rows) == ["LOST PREEMPTED"] and exists("tidied")()


async def test_a_task_that_fails_to_load_again_is_tried_until_it_loads():
    source = """
    with open('loads', 'a') as loads: loads.write('x')
    assert os.path.getsize('loads') != 2
    def run(shard): return os._exit(3) if shard.params else [1, 1]
    """
    async with rig_of(source, 1) as rig:
        assert await rig.ended(shard(rig, 2, True)) == ["LOST CRASHED"] * 2
        assert await rig.ended(shard(rig, 2)) == ["SCORED"] * 2 and Path("loads").read_text() == "xxx"


@pytest.mark.parametrize("seeds", ["shard.rollout_seeds", "range(2)"])
async def test_a_score_is_read_when_it_is_given(seeds):
    source = f"""
    import numpy as np
    def run(shard):
        score = np.zeros(())
        for value, _ in zip((1, 0), {seeds}):
            score[()] = value
            yield {{"pass": score}} if shard.params else score
    """
    async with rig_of(source, 1) as rig:
        for as_dict in False, True:
            await rig.ended(rows := shard(rig, 2, as_dict, metrics=("pass",)))
            assert [row.scores for row in rows] == [(1,), (0,)]


async def test_errors_are_found_inside_a_task_group():
    source = """
    async def run(shard):
        async def rollout(seconds):
            raise clippool.RetryLater(seconds) if seconds else ValueError("no sandbox")

        async with asyncio.TaskGroup() as group:
            for seconds in shard.params:
                group.create_task(rollout(seconds))
    """
    async with rig_of(source, 1) as rig:
        assert await rig.ended(rows := shard(rig, 2, [3, 7])) == ["HANDED_BACK"] * 2 and rows[0].retry_s == 7
        assert await rig.ended(rows := shard(rig, 2, [3, 0])) == ["LOST ERROR"] * 2
        assert "ValueError: no sandbox" in rows[0].trace


@pytest.mark.parametrize("leaves_them", [False, True])
async def test_a_stopped_async_shard_does_not_break_the_next(leaves_them):
    source = """
    LIMIT = asyncio.Semaphore(1)

    async def run(shard):
        async def rollout():
            async with LIMIT:
                await asyncio.sleep(shard.params["s"])

        rollouts = [asyncio.create_task(rollout()) for _ in range(2)]
        yield os.getpid()
        open("stepped", "w").close()
        await (asyncio.wait(rollouts) if shard.params.get("leaves_them") else asyncio.gather(*rollouts))
        for each in rollouts:
            each.result()
    """
    async with rig_of(source, 1) as rig:
        assert await rig.ended(first := shard(rig, 1, {"s": 0.001})) == ["SCORED"]
        Path("stepped").unlink()
        [stopped], last = shard(rig, 1, {"s": 3600, "leaves_them": leaves_them}), shard(rig, 1, {"s": 0.001})
        await rig.until(exists("stepped"))
        rig.leader.order(Do.STOP, stopped)
        assert await rig.ended(last) == ["SCORED"] and (last[0].scores != first[0].scores) == leaves_them


async def test_a_generator_that_has_read_no_seed_has_an_age_until_it_is_known_to_have_a_set_up():
    """It may be one that ignores its seeds, whose first rollout would be lost as if it had never begun."""
    async with rig_of(STEPS, 1) as rig:
        rows = shard(rig, 2, {"set-up": HANG})
        await rig.until(lambda: rows[0].age_s > 0.3)
        assert rows[0].is_along and rows[1].started_at is None
        rig.leader.order(Do.STOP, rows[0])
        assert await rig.ended(rows) == ["STOPPED", "DENIED"]
        assert await rig.ended(shard(rig, 2)) == ["SCORED"] * 2
        rows = shard(rig, 2, {"set-up": "Path('again').touch(); " + HANG})
        await rig.until(exists("again"))
        rig.leader.order(Do.STOP, rows[0])
        assert await rig.ended(rows) == ["DENIED"] * 2


@pytest.mark.parametrize(
    "body",
    [
        "yield from [os._exit(1)]",
        "return (os._exit(1) for _ in range(3))",
        "return map(os._exit, [1] * 3)",
        "yield from [os._exit(1) for _ in range(len(shard.rollout_seeds))]",
        "seeds = shard.rollout_seeds; yield from [os._exit(1) for _ in range(len(seeds))]",
    ],
)
async def test_a_generator_that_reads_no_seeds_loses_its_whole_shard_in_its_first_call(body):
    async with rig_of(f"def run(shard):\n    {body}", 1) as rig:
        assert await rig.ended(shard(rig, 3)) == ["LOST CRASHED"] * 3


async def test_a_generator_whose_helper_reads_the_seeds_is_in_step_from_its_first_call():
    helper = "def each(shard):\n    yield from (1 / (2 - at) for at, _ in enumerate(shard.rollout_seeds))\n"
    async with rig_of(helper + "def run(shard):\n    yield from each(shard)", 1) as rig:
        rig.leader.beat_s = 1000  # a start that has been told would stand
        assert await rig.ended(shard(rig, 4)) == ["SCORED", "SCORED", "FAILED ERROR", "DENIED"]


async def test_a_replay_and_a_rerun_of_what_it_replayed_differ_in_attempt():
    """A resumed job wants only the shard's last rollout. Then the worker of its earlier ones is banned."""
    code = "def run(shard):\n    yield from (shard.attempt for _ in shard.rollout_seeds)"
    async with rig_of(code, 1) as rig:
        await rig.ended(rows := shard(rig, 3, first=2))
        rig.leader.queue += (reruns := [Row(rows[0].job, rollout, draw=1) for rollout in (0, 1)])
        await rig.ended(reruns)
    assert len({(0,), rows[0].scores, reruns[0].scores}) == 3
