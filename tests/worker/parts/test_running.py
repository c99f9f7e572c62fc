"""A real worker runs each form of function, and obeys each order."""

import math
import os
import socket
from pathlib import Path

import pytest

from clippool.model.errors import Invalid
from clippool.wire.fleet import Do
from clippool.worker.seeds import rollout_seeds
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

# Each waits until the file that its job names exists.
ASYNC = """
@clippool.rollout
async def run(rollout):
    rollout.set_uri(f"{rollout.job}/{rollout.shard}/{rollout.index}/{rollout.name}/{rollout.attempt}")
    try:
        while rollout.params and not os.path.exists(rollout.params):
            await asyncio.sleep(0.01)
    except BaseException:
        open("cleaned", "a").write(".")
    return rollout.seed
"""
PLAIN = ASYNC.replace("async def", "def").replace("await asyncio", "time")
WRAPPED = ASYNC.replace("@clippool.rollout", "").replace("def run", "def inner")
WRAPPED += "run = clippool.rollout(lambda rollout: inner(rollout))"
every_form = pytest.mark.parametrize(
    "source, concurrency",
    [(ASYNC, 4), (PLAIN, 4), (PLAIN, 1), (WRAPPED, 4), (WRAPPED, 1)],
    ids=["async", "threads", "inline", "wrapped", "wrapped inline"],
)


@every_form
async def test_each_form_scores_stops_and_times_out(source, concurrency):
    async with rig_of(source, concurrency) as rig:
        rows = rig.add(12, per_shard=4, seed=5)
        rows[6].name, rows[6].draw = "naïve", 2
        assert await rig.ended(rows) == ["SCORED"] * 12
        assert [row.scores[0] for row in rows[4:8]] == list(rollout_seeds(5, 1, 4))
        assert rows[6].uri == "j1/1/2/naïve/2"

        [stopped] = await rig.started(rig.add(params="never"))
        rig.leader.order(Do.STOP, stopped)
        [late] = rig.add(params="never", timeout_s=0.3)
        assert await rig.ended([stopped, late]) == ["STOPPED", "FAILED TIMEOUT"]
        assert Path("cleaned").read_text() == ".."
        assert (late.scores, late.uri) == ((), "j3/0/0/None/0")
        assert "rollout_timeout_s of 0.3" in late.trace and "my_eval.py" in late.trace
        assert await rig.ended(rig.add()) == ["SCORED"]


async def test_only_a_waiting_grant_is_denied_and_the_most_urgent_starts_first():
    async with rig_of(ASYNC, concurrency=1) as rig:
        [running] = await rig.started(rig.add(params="go"))
        recalled, last = rig.add(2)
        [urgent] = rig.add(params="never", urgency=1)
        await rig.until(lambda: urgent.seat is not None)
        for row in running, recalled:
            rig.leader.order(Do.RECALL, row)
        assert await rig.ended([recalled]) == ["DENIED"]
        Path("go").touch()
        await rig.started([urgent])
        assert (running.outcome, last.started_at, last.kind) == ("SCORED", None, None)


async def test_metrics_go_by_sorted_name_and_what_is_no_score_earns_no_declared_one():
    source = """
    @clippool.rollout
    async def run(rollout):
        if rollout.shard == 4:
            raise clippool.RetryLater(7)
        return [{"pass": 1, "cost": 2}, 0.5, float("nan"), {"other": 1}][rollout.shard]
    """
    async with rig_of(source) as rig:
        rows = rig.add(5, metrics=("pass", "cost"))
        assert await rig.ended(rows) == ["SCORED", "SCORED", "LOST ERROR", "LOST ERROR", "HANDED_BACK"]
        assert rows[0].scores == (2, 1) and math.isnan(rows[1].scores[0]) and rows[1].scores[1] == 0.5
        assert rows[4].retry_s == 7


async def test_a_drain_finishes_what_runs_and_waits_for_its_receipt_through_an_outage():
    async with rig_of(ASYNC, concurrency=2) as rig:
        rows = rig.add(3, params="go")
        await rig.started(rows[:2])
        rig.worker.drain()
        assert await rig.ended(rows[2:]) == ["DENIED"] and rig.leader.slots == 0
        rig.link.is_cut = True
        Path("go").touch()
        await rig.until(lambda: not rig.worker._machine.is_busy)
        assert not rig.running.done()
        rig.link.is_cut = False
        await rig.until(rig.running.done)
        assert [row.outcome for row in rows[:2]] == ["SCORED"] * 2 and rig.leader.has_left


async def test_a_second_signal_hands_back_what_runs():
    async with rig_of(ASYNC) as rig:
        rows = await rig.started(rig.add(2, params="never"))
        rig.worker.abandon()
        await rig.until(rig.running.done)
        assert [row.outcome for row in rows] == ["LOST PREEMPTED"] * 2 and Path("cleaned").read_text() == ".."


async def test_a_grant_that_waits_behind_a_long_rollout_moves_to_an_idle_process():
    async with rig_of(PLAIN, concurrency=1, processes=2) as rig:
        await rig.until(lambda: rig.leader.slots == 2)
        rig.add(params="never")
        assert await rig.ended(rig.add(20)) == ["SCORED"] * 20


async def test_tasks_share_the_slots():
    async with rig_of(ASYNC + "other = run", 4, tasks=("my_eval:run", "my_eval:other")) as rig:
        other = rig.leaders["my_eval:other"]
        other.briefs[1] = None  # tokens differ between tasks
        await rig.started(rig.add(3, params="go"))
        rows = other.add(3, params="go")
        await rig.started(rows[:1])
        await rig.until(lambda: (rig.leader.slots, other.slots) == (3, 2))
        assert rows[1].started_at is None
        Path("go").touch()
        assert await rig.ended(rows) == ["SCORED"] * 3


async def test_a_rollout_that_will_not_stop_costs_its_neighbour_nothing_and_its_process_goes():
    source = """
    @clippool.rollout
    async def run(rollout):
        rollout.set_uri(str(os.getpid()))
        while rollout.params and not os.path.exists(rollout.params):
            try:
                await asyncio.sleep(0.01)
            except BaseException:
                pass
        return 1
    """
    async with rig_of(source, concurrency=2) as rig:
        neighbour, stuck = rig.add(params="go") + rig.add(params="never", timeout_s=0.1, cleanup_s=0.1)
        assert await rig.ended([stuck]) == ["FAILED TIMEOUT"]
        assert await rig.ended(later := rig.add()) == ["SCORED"] and later[0].uri != stuck.uri
        Path("go").touch()
        assert await rig.ended([neighbour]) == ["SCORED"]
        await rig.until(lambda: not os.path.exists(f"/proc/{stuck.uri}") and rig.leader.slots == 2)


@pytest.mark.parametrize(
    "source, words",
    [
        ("def run(shard): ...", "is a shard function"),
        ("import nothing", "nothing"),
        ("sys.exit(3)", "code 3"),
    ],
)
async def test_a_task_that_cannot_run_says_why(source, words):
    async with rig_of(source) as rig:
        with pytest.raises(Invalid, match=words):
            await rig.running


async def test_rollouts_clean_up_and_their_process_ends_when_their_worker_dies():
    async with rig_of(ASYNC) as rig:
        await rig.started(rig.add(2, params="never"))
        [child] = rig.worker._children._children.values()
        child._socket.shutdown(socket.SHUT_RDWR)
        await rig.until(lambda: child.process.returncode)
        assert Path("cleaned").read_text() == ".."
