"""Inspect's epochs as single rollouts on real workers."""

import asyncio

import inspect_ai
import pytest
from inspect_ai.log import read_eval_log
from inspect_ai.model import ChatMessageUser, ContentImage

import clippool.inspect
from tests.commands import as_json
from tests.harnesses.agent import MODEL, function, noted, options, task
from tests.worker.crew import wait_for

pytestmark = pytest.mark.integration


@pytest.fixture
def hire(start, name, tmp_path):
    def hire(*kinds, concurrency=3, **env):
        code = f"from tests.harnesses.agent import function\nrun = function(*{kinds})"
        (tmp_path / f"m{name}.py").write_text(code)
        return start("clippool", "worker", "--task", hire.task, "--concurrency", str(concurrency), **env)

    hire.task = f"m{name}:run"
    return hire


def test_a_killed_worker_costs_only_its_running_rollouts(client, name, hire):
    job = client.submit(name, task=hire.task, redundancy="none", **function("mean").spec(MODEL))
    worker = hire("mean", STALLS_AT="24")
    wait_for(lambda: len(noted("started")) == 27 and len(job.rollouts()) == 24)
    worker.kill()
    wait_for(lambda: len(noted("cleaned")) == 3)
    hire("mean")

    result, started = job.result(90), noted("started")
    assert len(started) == 35 and set(started[:27]) & set(started[27:]) == set(started[24:27])
    # If the draws were brief, the worker also held grants that it had not begun.
    listed = {(one.shard + 1, one.rollout + 1): one.lost[0] for one in job.rollouts() if one.lost}
    assert listed.keys() & set(started[:27]) == set(started[24:27])
    assert {listed[one].cause for one in listed.keys() - set(started[:27])} <= {"preempted"}
    assert (sum(result.redrawn.values()), result.rollouts) == (len(listed), 32)
    assert result.estimate - result.age_correction == pytest.approx(0.5)
    logs = {uri: read_eval_log(uri) for uri in {one.uri for one in job.rollouts()}}
    for one in job.rollouts():
        [sample] = [s for s in logs[one.uri].samples if (s.id, s.epoch) == (one.shard + 1, one.rollout + 1)]
        stamp = sample.metadata["clippool"]
        assert stamp == {"job": name, "shard": one.shard, "rollout": one.rollout, "attempt": stamp["attempt"]}
        assert one.seconds > 0


def test_one_worker_runs_a_sweep_with_each_jobs_options_and_then_more_epochs(client, name, hire, tmp_path):
    kinds = "mean", "max", "even"
    run = function(*kinds)
    specs = run.specs(name, MODEL) | {f"{name}-hot": run.spec("mockllm/hot", task="mean", temperature=1.0)}
    *jobs, hot = [client.submit(id, task=hire.task, redundancy="none", **one) for id, one in specs.items()]
    hire(*kinds, concurrency=64)
    results = [job.result(90) for job in jobs]
    assert hot.result(90).estimate == 0
    assert [one.spent for one in (*results, hot.result())] == [{"tokens": 320, "dollars": 0.32}] * 4
    assert read_eval_log(hot.rollouts()[0].uri).eval.model == "mockllm/hot"
    assert jobs[1].status().spec.labels == {"sweep": name, "task": "max", "model": MODEL}

    more = client.submit(f"{name}-more", from_job=jobs[2].id, **run.spec(MODEL, task="even", epochs=6))
    assert more.result(90).estimate == pytest.approx(1 / 3)
    assert more.result().spent == {"tokens": 480, "dollars": 0.48}
    assert sorted(noted("started")[128:]) == [(id, epoch) for id in range(1, 9) for epoch in (5, 6)]
    pooled, _ = as_json("pool", *{one.uri for one in more.rollouts()})
    assert (pooled["estimate"], pooled["rollouts"]) == (pytest.approx(1 / 3), 48)
    for kind, result in zip(kinds, results, strict=True):
        [log] = inspect_ai.eval(task(kind), model=MODEL, **options())
        pooled, _ = as_json("pool", log.location)
        assert (result.estimate, result.stderr) == pytest.approx((pooled["estimate"], pooled["stderr"]))


def first_rollout(run, attempt=0):
    """Its model is loaded, so it is not handed back."""
    rollout = clippool.Rollout("job", 0, 0, None, 0, run.spec(MODEL)["params"], attempt)
    run.args[0].prepare(rollout.params)
    return rollout


def test_an_error_reaches_the_scheduler_and_a_rollout_can_run_twice_at_once(monkeypatch):
    async def both():
        return await asyncio.gather(*map(run, rollouts), return_exceptions=True)

    monkeypatch.setenv("RAISES_AT", "1")
    run = function("mean")
    rollouts = [first_rollout(run, attempt) for attempt in (0, 1)]
    error, scores = sorted(asyncio.run(both()), key=lambda one: isinstance(one, dict))
    assert "the sandbox went away" in str(error) and scores == {"match": 1}
    assert [read_eval_log(one.uri).samples[0].metadata["clippool"]["attempt"] for one in rollouts] == [0, 1]


@pytest.mark.parametrize("raises_at", [0, 2])
def test_a_reduced_rollouts_epochs_share_a_log_that_gives_its_score(monkeypatch, raises_at):
    monkeypatch.setenv("RAISES_AT", str(raises_at))
    run = function("max")
    if raises_at:
        with pytest.raises(RuntimeError, match="the sandbox went away"):
            asyncio.run(run(first_rollout(run)))
    rollout = first_rollout(run)
    assert asyncio.run(run(rollout)) == {"match": 1}  # only its first epoch passes
    assert len(noted("started")) == raises_at + 4
    log = read_eval_log(rollout.uri)
    assert [one.epoch for one in log.samples] == [1, 2, 3, 4]
    assert log.results.scores[0].metrics["accuracy"].value == 1
    pooled, _ = as_json("pool", options()["log_dir"])
    assert (pooled["estimate"], pooled["rollouts"]) == (1, 1)


def test_a_reduced_rollout_that_is_stopped_runs_no_further_epoch(monkeypatch):
    async def stop_in_the_second():
        running = asyncio.ensure_future(run(rollout))
        await asyncio.to_thread(wait_for, lambda: len(noted("started")) == 2)
        running.cancel()
        await asyncio.wait([running])
        assert running.cancelled()

    monkeypatch.setenv("STALLS_AT", "1")
    rollout = first_rollout(run := function("max"))
    asyncio.run(stop_in_the_second())
    assert (noted("started"), noted("cleaned")) == ([(1, 1), (1, 2)], [(1, 2)])


def test_a_second_function_waits_its_turn_and_a_samples_picture_is_read(tmp_path):
    async def in_turn():
        first, second = await asyncio.gather(one(rollouts[0]), other(rollouts[1]), return_exceptions=True)
        assert first == {"match": 1} and isinstance(second, clippool.RetryLater)
        while True:
            try:
                return await other(rollouts[1])
            except clippool.RetryLater:
                await asyncio.sleep(0.02)

    (tmp_path / "cat.png").write_bytes(b"cat")
    pictured = task()
    pictured.dataset[0].input = [ChatMessageUser(content=[ContentImage(image=str(tmp_path / "cat.png"))])]
    one, other = function("mean"), clippool.inspect.RolloutFunction(lambda: pictured, **options())
    rollouts = first_rollout(one), first_rollout(other)
    assert asyncio.run(in_turn()) == {"match": 1}
    [sample] = read_eval_log(rollouts[1].uri, resolve_attachments=True).samples
    assert sample.messages[0].content[0].image == "data:image/png;base64,Y2F0"


def test_what_a_job_cannot_have_is_refused():
    run = function("mean")
    with pytest.raises(clippool.Invalid, match="job_may_set"):
        run.spec(MODEL, model_args={"trust_remote_code": True})
    (rollout := first_rollout(run)).params["model_options"] = {"model_args": {}}
    with pytest.raises(clippool.Invalid, match="job_may_set"):
        asyncio.run(run(rollout))
    assert clippool.inspect.RolloutFunction(task, job_may_set=["model_args"]).spec(MODEL, model_args={"a": 1})
    with pytest.raises(clippool.Invalid, match="temperature"):
        run.spec(MODEL, temperature="hot")
    with pytest.raises(clippool.Invalid, match="ShardFunction"):
        function("uneven").spec(MODEL)
    with pytest.raises(clippool.Invalid, match="max of 4"):
        function("max").spec(MODEL, epochs=8)
