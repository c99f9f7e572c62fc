import asyncio
import itertools
from collections import defaultdict

import pytest
from clippool.worker.slots import ProcessRunner
from msgspec import Raw

from clippool.model.errors import Invalid
from clippool.wire.work import Assignment, Record, encode
from clippool.worker.commands import Freed, Progress, Start, Stop
from clippool.worker.seeds import rollout_seeds

pytestmark = pytest.mark.integration


@pytest.fixture(autouse=True)
def in_the_repository(monkeypatch, pytestconfig):
    monkeypatch.chdir(pytestconfig.rootpath)


class Slot:
    """Stands in for the state machine, in front of one real process."""

    def __init__(self, task, concurrency):
        self.runner, self.free, self.heard = ProcessRunner([task], 1, concurrency), 0, defaultdict(list)
        self._task, self._ids = task, itertools.count()
        self.running = asyncio.create_task(self.runner.run(self._hear))

    def _hear(self, event):
        if isinstance(event, Freed):
            self.free += event.slots
        elif isinstance(event, Progress):
            self.heard[event.id].append(event)

    async def until(self, condition):
        async with asyncio.timeout(50):  # less than the default time to clean up
            while not (value := condition()):
                if (await asyncio.wait([self.running], timeout=0.005))[0]:
                    self.running.result()
        return value

    async def start(self, params, metrics=(), rollouts=2, job="j", **more):
        await self.until(lambda: self.free)
        given = Assignment(job, 0, 0, "ticket", 1, rollouts, Raw(encode(params)), 1, None, metrics, **more)
        self.free -= 1
        self.runner.obey(Start(id := next(self._ids), self._task, given))
        return id

    async def outcome(self, id):
        return await self.until(lambda: self.heard[id] and self.heard[id][-1].outcome)

    async def stop(self, id):
        self.runner.obey(Stop(id))
        await self.outcome(id)

    async def stop_after_a_step(self, params, **more):
        id = await self.start(params, **more)
        await self.until(lambda: any(progress.steps for progress in self.heard[id]))
        await self.stop(id)

    def draws(self, id):
        return [progress.draw for progress in self.heard[id] if progress.draw]


def with_slot(task, scenario, concurrency=1):
    async def main():
        slot = Slot(task, concurrency)

        async def run(params, metrics=()):
            return await slot.outcome(await slot.start(params, metrics))

        try:
            await scenario(slot, run)
        finally:
            slot.running.cancel()
            await asyncio.wait([slot.running])

    asyncio.run(main())


def test_a_function_may_give_its_scores_in_any_usual_form():
    async def scenario(slot, run):
        for form in ("list", "array", "async generator", "coroutine"):
            assert (await run([form])).record == Record(0.5, 4.0, 2)
        assert (await run(["number"])).record == Record(0.5, None, 1)

    with_slot("tests.worker.tasks:any_form", scenario)


def test_no_score_is_an_error_and_never_a_zero():
    async def scenario(slot, run):
        for form, words in {
            "nothing": "NoneType",
            "empty": "empty",
            "dict": "dict",
            "words": "numbers",
        }.items():
            outcome = await run([form])
            assert outcome.record is None
            assert words in outcome.error

    with_slot("tests.worker.tasks:any_form", scenario)


def test_rollouts_may_have_no_score_or_several():
    async def scenario(slot, run):
        assert (await run(["given", [1, None, 0]])).record == Record(0.5, 4.0, 2, unscored=1)
        assert "none of" in (await run(["given", [None, None]])).error
        rollouts = [{"pass": 1, "cost": 2, "extra": "x"}, None, {"pass": 0}, {"cost": 2}]
        record = (await run(["given", rollouts], ("pass", "cost", "tokens"))).record
        assert record == Record(0.5, 4.0, 2, 2, {"cost": (2.0, None, 2), "tokens": (0.0, None, 0)})
        assert "['pas']" in (await run(["given", [{"pas": 1}]], ("pass",))).error

    with_slot("tests.worker.tasks:any_form", scenario)


def test_a_long_error_keeps_its_start_and_its_end():
    async def scenario(slot, run):
        error = (
            await run(["raises", "the grader said:" + "\n  a frame" * 500 + "\nKeyError: 'answer'"])
        ).error
        assert error.startswith("ValueError: the grader said:") and "KeyError: 'answer' (at tasks.py" in error
        assert len(error) <= 1000

    with_slot("tests.worker.tasks:any_form", scenario)


def test_a_stopped_shard_tidies_up_and_the_slot_goes_on(tmp_path):
    async def scenario(slot, run):
        await slot.stop_after_a_step(["tidies up", str(tmp_path / "tidied")])
        assert (await run(["list"])).record
        assert (tmp_path / "tidied").exists()

    with_slot("tests.worker.tasks:any_form", scenario)


def test_a_shard_that_will_not_stop_is_killed():
    async def scenario(slot, run):
        await slot.stop_after_a_step({"0": "hang"}, cleanup_s=0.2)
        assert (await run({})).record.n == 2

    with_slot("tests.worker.tasks:run", scenario)


@pytest.mark.parametrize(
    ("task", "words"),
    [("no_such_module:f", "No module named"), ("os:absent", "no attribute"), ("os:sep", "not a function")],
)
def test_a_task_that_cannot_load_says_why(task, words):
    with pytest.raises(Invalid, match=words):
        with_slot(task, lambda slot, run: run(None))


def test_seeds_are_fixed_and_no_two_rollouts_of_a_job_share_one():
    assert rollout_seeds(7, 3, 2) == (1509331879, 1547180936)
    seeds = [seed for shard in range(10_000) for seed in rollout_seeds(7, shard, 20)]
    assert len(set(seeds)) == len(seeds)
    assert 0 <= min(seeds) < max(seeds) < 2**31
    assert len(set(seeds) & set(rollout_seeds(8, 0, 1000))) < 5
