"""Shard functions that share state between rollouts or shards. The slots import them from this file."""

import asyncio
import json
import os
import pickle
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest

from clippool.model.errors import Invalid, RetryLater
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.model.takeover import adds_rollouts, spec_taking_over
from clippool.worker.commands import Trim
from tests.worker.test_slots import in_the_repository, with_slot  # noqa: F401

pytestmark = pytest.mark.integration

LIMIT = asyncio.Semaphore(1)


def reuses_its_array(shard):
    score = np.zeros(())
    for value in (1, 0):
        score[()] = value
        yield {"pass": score} if shard.params else score


async def raises_in_a_group(shard):
    async def rollout(seconds):
        raise RetryLater(seconds) if seconds else ValueError("no sandbox")

    async with asyncio.TaskGroup() as group:
        for seconds in shard.params:
            group.create_task(rollout(seconds))


async def shares_a_limit(shard):
    async def rollout():
        async with LIMIT:
            await asyncio.sleep(shard.params["s"])

    rollouts = [asyncio.create_task(rollout()) for _ in range(2)]
    yield os.getpid()
    await (asyncio.wait(rollouts) if shard.params.get("leaves_them") else asyncio.gather(*rollouts))
    for each in rollouts:
        each.result()


WAYS_TO_READ = {
    "one by one": lambda seeds: (1 for _ in enumerate(seeds)),
    "by index": lambda seeds: (seeds[at] % 2 for at in range(len(seeds))),
    "ends early": lambda seeds: (1 for _ in zip(range(2), seeds, strict=False)),
    "none": lambda seeds: (1 for _ in range(len(seeds))),
    "backwards": lambda seeds: (1 for _ in reversed(seeds)),
    "array": lambda seeds: (1 for _ in np.array(seeds)),
    "pickle": lambda seeds: (1 for _ in pickle.loads(pickle.dumps(seeds))),
    "json": lambda seeds: (1 for _ in zip(json.loads(json.dumps(seeds)), seeds, strict=True)),
    "list": lambda seeds: [1 for _ in seeds],
    "two each": lambda seeds: (score for _ in seeds for score in (0, 1)),
}


def reads(shard):
    return WAYS_TO_READ[shard.params](shard.rollout_seeds)


def waits_in_its_second_rollout(shard):
    try:
        for index, _ in enumerate(shard.rollout_seeds):
            Path(shard.params, f"began-{index}").touch()
            while index == 1 and not Path(shard.params, "go").exists():
                time.sleep(0.01)
            yield index
    finally:
        Path(shard.params, "tidied").touch()


def test_draws_are_told_apart_only_if_seeds_are_read_one_by_one():
    async def scenario(slot, run):
        for way in WAYS_TO_READ:
            outcome = await slot.outcome(id := await slot.start(way, rollouts=4))
            assert outcome.record.n == {"ends early": 2, "two each": 8}.get(way, 4), way
            assert outcome.is_one_draw == (way not in ("one by one", "by index", "ends early")), way
            assert outcome.is_one_draw or len(slot.draws(id)) == outcome.record.n

    with_slot(f"{__name__}:reads", scenario)


def test_a_generator_gives_up_its_tail_in_the_middle_of_a_rollout(tmp_path):
    async def scenario(slot, run):
        id = await slot.start(str(tmp_path), rollouts=5)
        await slot.until((tmp_path / "began-1").exists)
        slot.runner.obey(Trim(id, 0))
        await slot.until(lambda: slot.heard[id] and slot.heard[id][-1].end == 2)
        (tmp_path / "go").touch()
        assert not (await slot.outcome(id)).error and len(slot.draws(id)) == 2
        assert (tmp_path / "tidied").exists() and not (tmp_path / "began-2").exists()

    with_slot(f"{__name__}:waits_in_its_second_rollout", scenario)


def test_an_attempt_cleans_up_when_its_worker_goes(tmp_path):
    async def scenario(slot, run):
        await slot.start(str(tmp_path))
        await slot.until((tmp_path / "began-1").exists)

    with_slot(f"{__name__}:waits_in_its_second_rollout", scenario)
    assert (tmp_path / "tidied").exists()


def test_a_task_that_fails_to_load_again_is_tried_until_it_loads(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "flaky.py").write_text(
        "import os\n"
        "with open('loads', 'a') as loads: loads.write('x')\n"
        "assert os.path.getsize('loads') != 2\n"
        "def run(shard): return os._exit(3) if shard.params else [1]\n"
    )

    async def scenario(slot, run):
        assert (await run(True)).cause == "crashed"
        assert (await run(False)).record and (tmp_path / "loads").read_text() == "xxx"

    with_slot("flaky:run", scenario)


@pytest.mark.parametrize("as_dict", [False, True])
def test_a_score_is_read_when_it_is_given(as_dict):
    async def scenario(slot, run):
        assert (await run(as_dict, ("pass",))).record.estimate == 0.5

    with_slot(f"{__name__}:reuses_its_array", scenario)


def test_errors_are_found_inside_a_task_group():
    async def scenario(slot, run):
        assert (await run([3, 7])).retry_s == 7
        failed = await run([3, 0])
        assert failed.retry_s is None and "ValueError: no sandbox" in failed.error

    with_slot(f"{__name__}:raises_in_a_group", scenario)


@pytest.mark.parametrize("leaves_them", [False, True])
def test_a_stopped_async_shard_does_not_break_the_next(leaves_them):
    async def scenario(slot, run):
        first = await run({"s": 0.001})
        await slot.stop_after_a_step({"s": 3600, "leaves_them": leaves_them})
        assert first.record and (await run({"s": 0.001})).record

    with_slot(f"{__name__}:shares_a_limit", scenario)


@pytest.mark.skipif(sys.platform != "linux", reason="other systems have no abstract sockets")
def test_default_names_differ_though_temporary_folders_do(tmp_path):
    code = f"from clippool.worker.names import *; print(claim_name('h{os.getpid()}'), flush=True); input()"
    workers, names = [], set()
    for name in "ab":
        (tmp_path / name).mkdir()
        env, pipe = os.environ | {"TMPDIR": str(tmp_path / name)}, subprocess.PIPE
        workers.append(subprocess.Popen([sys.executable, "-c", code], env=env, stdin=pipe, stdout=pipe))
        names.add(workers[-1].stdout.readline())
    for worker in workers:
        worker.communicate(b"\n")
    assert len(names) == 2


def default_names(folder, *devices, task="t:f"):
    """By device: the names of workers that start in this order, and then all stop."""
    claim = f"claim_name('h{os.getpid()}', [{task!r}])"
    code = f"from clippool.worker.names import *; print({claim}, flush=True); input()"
    workers, names = [], {}
    for device in devices:
        env = os.environ | {"TMPDIR": str(folder), "CUDA_VISIBLE_DEVICES": device}
        pipe = subprocess.PIPE
        workers.append(subprocess.Popen([sys.executable, "-c", code], env=env, stdin=pipe, stdout=pipe))
        names[device] = workers[-1].stdout.readline()
    for worker in workers:
        worker.communicate(b"\n")
    return names


def test_a_default_name_stays_with_its_device_through_a_restart(tmp_path):
    first = default_names(tmp_path, "0", "1")
    assert default_names(tmp_path, "1", "0") == first and len(set(first.values())) == 2
    assert default_names(tmp_path, "1") == {"1": first["1"]}


def test_a_newcomer_on_another_device_does_not_take_a_stopped_workers_name(tmp_path):
    assert default_names(tmp_path, "0")["0"] == default_names(tmp_path, "1", "0")["0"]


def test_a_worker_that_is_restarted_with_another_task_keeps_its_name(tmp_path):
    assert default_names(tmp_path, "0") == default_names(tmp_path, "0", task="t:other")


def test_a_from_job_gives_no_seed_to_two_rollouts():
    old = Spec(50, 60, task="t:f", rollouts_per_shard=20, seed=1)

    def taken_over(**more):
        spec = spec_taking_over(Submission.of(Spec(100, 60, task="t:f", from_job="old", **more)), old, [])
        adds_rollouts(spec, old, [])
        return spec

    assert taken_over().rollouts_per_shard == 20
    with pytest.raises(Invalid, match="same seeds"):
        taken_over(rollouts_per_shard=10)
