"""A worker of two tasks, whose leaders know nothing of each other."""

from contextlib import closing

import pytest

from tests.worker.crew import TIMEOUT_S, Crew, wait_for

pytestmark = pytest.mark.integration

SOURCE = """
import asyncio, os, clippool

model = {}

def load(checkpoint):
    model["skill"] = float(checkpoint)

async def play(rollout):
    while rollout.params and not os.path.exists(rollout.params):
        await asyncio.sleep(0.02)
    await asyncio.sleep(0.05)
    return model.get("skill", 1)

@clippool.loads(load)
@clippool.rollout
async def run(rollout):
    return await play(rollout)

@clippool.loads(load)
@clippool.rollout
async def other(rollout):
    return await play(rollout)
"""


@pytest.fixture
def crew(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        (tmp_path / f"{crew.module}.py").write_text(SOURCE)
        crew.hire(crew.module, options=["--task", f"{crew.module}:other", "--concurrency", "4"])
        yield crew


def submit(crew, function, shards=20, **fields):
    fields = {"rollouts_per_shard": 1, "value_range": (0, 1), "deadline_s": 600} | fields
    task = f"{crew.module}:{function}"
    return crew.client.submit(task.replace(":", "-"), task=task, shards=shards, **fields)


def activities(crew):
    return [one.activity for one in crew.client.workers().workers if one.name == crew.module]


def test_each_job_scores_its_own_checkpoint(crew):
    jobs = submit(crew, "run", 200, affinity="0.25"), submit(crew, "other", 200, affinity="0.75")
    results = [job.result(TIMEOUT_S) for job in jobs]
    assert [(one.estimate, dict(one.redrawn)) for one in results] == [(0.25, {}), (0.75, {})]


def test_it_is_drained_only_once_no_task_has_a_rollout_there(crew, tmp_path):
    submit(crew, "run", 1, params="go")
    wait_for(lambda: sorted(activities(crew)) == ["idle", "working"])
    crew.client.drain(crew.module)
    assert (
        wait_for(lambda: not {"idle", "working"} & set(now := activities(crew)) and now) == ["draining"] * 2
    )
    (tmp_path / "go").touch()
    wait_for(lambda: activities(crew) == ["drained"] * 2)


@pytest.mark.parametrize("affinities", [(None, None), ("0.25", "0.75")])
def test_an_urgent_job_preempts_another_tasks_rollouts(crew, affinities):
    long = submit(crew, "run", params="go", affinity=affinities[0])
    wait_for(lambda: crew.client.ps(job=long.id).total == 4)
    urgent = submit(crew, "other", priority=1, preempts=True, affinity=affinities[1]).result(TIMEOUT_S)
    assert urgent.estimate == float(affinities[1] or 1)
    (crew.folder / "go").touch()
    result = long.result(TIMEOUT_S)
    assert result.estimate == float(affinities[0] or 1) and set(result.redrawn) == {"preempted"}


def test_a_priority_that_is_changed_counts_against_another_tasks_urgent_job(crew):
    long = submit(crew, "run", params="go", priority=5)
    wait_for(lambda: crew.client.ps(job=long.id).total == 4)
    long.set_priority(0)
    assert submit(crew, "other", priority=1, preempts=True).result(TIMEOUT_S).estimate == 1
    long.cancel()
