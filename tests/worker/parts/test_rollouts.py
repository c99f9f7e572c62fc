"""What a `@clippool.rollout` function is given, and what it may give or raise."""

import math
import os
from pathlib import Path

import pytest

import clippool
from clippool.model.errors import Invalid
from clippool.wire.fleet import Do
from clippool.worker.seeds import rollout_seeds
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("barrier, at_once", [("asyncio", 2000), ("threading", 50)])
async def test_many_run_at_once_in_one_small_process(barrier, at_once):
    source = f"""
    import psutil
    meet = {barrier}.Barrier({at_once})

    @clippool.rollout
    async def run(rollout):
        await meet.wait()
        return psutil.Process().memory_info().rss
    """
    if barrier == "threading":
        source = source.replace("async ", "").replace("await ", "")
    async with rig_of(source, at_once) as rig:
        rig.leader.seats = at_once
        await rig.ended(rows := rig.add(at_once))
        assert all(0 < row.scores[0] < 150e6 for row in rows)


@pytest.mark.parametrize("concurrency", [1, 4])
async def test_a_rollout_has_its_jobs_fields_and_may_give_a_path_or_no_score(concurrency):
    source = """
    import pathlib

    @clippool.rollout
    def run(rollout):
        assert (rollout.job, rollout.from_job, rollout.params) == ("j1", "j0", {"x": 1})
        if rollout.index == 2:
            rollout.set_uri(pathlib.Path("logs", "2.json"))
        return {"index": rollout.index, "seed": rollout.seed} if rollout.index != 3 else None
    """
    async with rig_of(source, concurrency) as rig:
        rows = rig.add(4, {"x": 1}, per_shard=8, metrics=("seed", "index"), from_job="j0")
        assert await rig.ended(rows) == ["SCORED"] * 4
        assert rows[2].scores == (2, rollout_seeds(1, 0, 8)[2]) and all(map(math.isnan, rows[3].scores))
        assert [row.uri for row in rows] == ["", "", "logs/2.json", ""]


async def test_a_thread_that_will_not_stop_costs_its_neighbour_nothing_and_its_slot_comes_back():
    source = """
    @clippool.rollout
    def run(rollout):
        rollout.set_uri(str(os.getpid()))
        while not os.path.exists("go"):
            open(f"began-{rollout.params}", "w"), time.sleep(rollout.params)
        return 1
    """
    async with rig_of(source, concurrency=2) as rig:
        sound, stuck = await rig.started(rig.add(params=0.01) + rig.add(params=3600, cleanup_s=0.1))
        await rig.until(Path("began-3600").exists)
        rig.leader.order(Do.STOP, stuck)
        assert await rig.ended([stuck]) == ["STOPPED"]
        Path("go").touch()
        assert await rig.ended([sound]) == ["SCORED"]
        await rig.until(lambda: not os.path.exists(f"/proc/{sound.uri}") and rig.leader.slots == 2)


@pytest.mark.parametrize("way", ["full log", "unprintable"])
async def test_an_error_that_cannot_be_logged_still_ends_its_draw(way):
    source = """
    class Unprintable(Exception):
        def __str__(self):
            return self.no_such_field

    @clippool.rollout
    async def run(rollout):
        if rollout.params == "full log":
            os.dup2(os.open("/dev/full", os.O_WRONLY), 2)
            raise ConnectionError
        raise Unprintable
    """
    async with rig_of(source) as rig:
        assert await rig.ended(rig.add(params=way)) == ["FAILED ERROR"]


async def test_a_long_error_keeps_its_start_and_its_end():
    source = """
    @clippool.rollout
    def run(rollout):
        raise ValueError("the grader said:" + "\\n  a frame" * 500 + "\\nKeyError: 'answer'")
    """
    async with rig_of(source) as rig:
        await rig.ended(rows := rig.add())
    error = rows[0].trace.partition("\n")[0]
    assert error.startswith("ValueError: the grader said:") and "KeyError: 'answer' (at my_eval.py" in error
    assert len(error) <= 1000


@pytest.mark.parametrize(
    "task, words",
    [("no_such_module:f", "No module named"), ("os:absent", "no attribute"), ("os:sep", "not a function")],
)
async def test_a_task_that_is_not_there_says_why(task, words):
    async with rig_of("", tasks=(task,)) as rig:
        with pytest.raises(Invalid, match=words):
            await rig.running


async def test_what_is_no_score_earns_no_declared_score():
    async with rig_of("run = clippool.rollout(lambda rollout: rollout.params)") as rig:
        for given in {"pass": math.nan}, {"passed": 1}, "yes", [None]:
            assert await rig.ended(rig.add(params=given, metrics=("pass",))) == ["LOST ERROR"], given


def test_a_rollout_function_does_not_yield():
    with pytest.raises(TypeError, match="does not yield"):
        clippool.rollout(lambda rollout: (yield 1))


def test_seeds_are_fixed_and_no_two_rollouts_of_a_job_share_one():
    assert rollout_seeds(7, 3, 2) == (1509331879, 1547180936)
    seeds = [seed for shard in range(10_000) for seed in rollout_seeds(7, shard, 20)]
    assert len(set(seeds)) == len(seeds)
    assert 0 <= min(seeds) < max(seeds) < 2**31
    assert len(set(seeds) & set(rollout_seeds(8, 0, 1000))) < 5
