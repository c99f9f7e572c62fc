"""Inspect's options and ways of making a task give its own figures, and hide no rerun."""

import asyncio
import itertools
import threading
import time
from collections import Counter
from functools import partial
from random import Random

import inspect_ai
import numpy as np
import pytest
from inspect_ai import Epochs, Task
from inspect_ai.dataset import Sample
from inspect_ai.model import GenerateConfig, get_model
from inspect_ai.model._providers.util import environment_prerequisite_error
from inspect_ai.scorer import Score, accuracy, match, scorer, stderr
from inspect_ai.solver import solver
from inspect_ai.util import sandboxenv
from inspect_ai.util._sandbox.local import LocalSandboxEnvironment

import clippool.inspect
from clippool.inspect.evaluating import _Gate
from clippool.inspect.plan import Plan
from clippool.inspect.turns import Turns
from clippool.model.preparing import is_of_set_up
from tests.commands import as_json
from tests.harnesses.agent import MODEL, noted, options, run, task

pytestmark = pytest.mark.integration


@solver
def doing(act):
    async def solve(state, generate):
        await act(state)
        return state

    return solve


@scorer(metrics=[accuracy()])
def grader(grade):
    async def score(state, target):
        return Score(value=await grade(state))

    return score


async def one(state):
    return 1


def task_with(act=one, grade=one, samples=2, **more):
    more = {"solver": doing(act), "scorer": grader(grade), "name": "t"} | more
    return Task([Sample(f"q{at}") for at in range(samples)], **more)


async def once_ready(function, model=MODEL, shard=0, params=None):
    rollout = clippool.Rollout(model, shard, 0, None, 0, params or function.spec(model)["params"])
    async with asyncio.timeout(60):
        while True:
            try:
                return await function(rollout)
            except clippool.RetryLater:
                await asyncio.sleep(0.02)


def planned(make, **more):
    function = clippool.inspect.RolloutFunction(make, **options(), **more)
    function.spec(MODEL)
    return function


def test_a_task_that_takes_its_models_as_it_is_made_gets_each_jobs_own(monkeypatch):
    def make(bonus=0):
        model, judge = get_model(), get_model(role="judge")

        async def grade(state):
            return int(model.name) + int(judge.name) + bonus

        return task_with(grade=grade)

    monkeypatch.setenv("INSPECT_EVAL_MODEL", "mockllm/0")
    more = {"model_roles": {"judge": "mockllm/10"}, "task_args": {"bonus": 100}}
    function, of_shards = planned(make, **more), clippool.inspect.ShardFunction(make, **options(), **more)
    for number in 1, 2, 1:
        assert asyncio.run(once_ready(function, model := f"mockllm/{number}")) == {"grader": 110 + number}
        assert of_shards(clippool.Shard("job", 0, 0, of_shards.spec(model)["params"], (0,))) == [110 + number]


def test_what_a_task_keeps_of_one_model_does_not_serve_the_next():
    def make():
        async def grade(state):
            kept.append(get_model())
            return int(kept[0].name)

        kept = []
        return task_with(grade=grade)

    function = planned(make)
    for number in 1, 2, 1:
        assert asyncio.run(once_ready(function, f"mockllm/{number}")) == {"grader": number}


def test_a_task_that_is_made_again_runs_the_samples_that_it_was_made_with():
    def make():
        async def grade(state):
            return int(state.metadata["folder"] == folder)

        samples = [Sample("the same", metadata={"folder": (folder := next(folders))}), Sample("another")]
        return Task(samples, solver=doing(lambda _: asyncio.sleep(0)), scorer=grader(grade))

    folders = map("/tmp/folder{}".format, itertools.count())
    shards = clippool.inspect.ShardFunction(make, **options())
    assert asyncio.run(once_ready(planned(make))) == {"grader": 1}
    assert shards(clippool.Shard("job", 0, 0, shards.spec(MODEL)["params"], (0,))) == [1]


def test_a_task_may_keep_its_dataset_or_draw_it_anew_and_have_arrays_in_it():
    def drawn():
        return [Sample(f"q{random.random()}", metadata={"array": np.zeros(3)})]

    async def grade(state):
        return len(state.metadata["array"])

    def make():
        return Task(dataset(), solver=doing(lambda _: asyncio.sleep(0)), scorer=grader(grade))

    random, kept = Random(0), [Sample("q", metadata={"array": np.zeros(3)})]
    for dataset in lambda: kept, lambda: [kept[0].model_copy(deep=True)], drawn:  # noqa: B007
        assert asyncio.run(once_ready(planned(make))) == {"grader": 3}


def test_a_job_with_few_connections_gets_a_turn_beside_one_with_many(monkeypatch):
    def turns(most):
        model = get_model("mockllm/shared", config=GenerateConfig(max_connections=most))
        return Turns(Task([Sample("q")], model=model, config=model.config), None)

    monkeypatch.setattr(Turns, "_all", set())
    few, many = turns(1), turns(9)
    with many.take():
        for one in few, many:
            with pytest.raises(clippool.RetryLater), one.take():
                pass
    with few.take():
        pass
    with many.take(), many.take():  # the other waits no more
        pass


def test_a_sandbox_that_cannot_be_made_is_the_workers_error():
    @sandboxenv(name="absent")
    class Absent(LocalSandboxEnvironment):
        @classmethod
        async def sample_init(cls, *_, **__):
            raise ConnectionError("the daemon is down")

    with pytest.raises(RuntimeError, match="daemon") as raised:
        asyncio.run(once_ready(planned(lambda: task_with(sandbox="absent"))))
    assert is_of_set_up(raised.value)


def test_a_job_that_is_ready_does_not_end_another_jobs_load(monkeypatch):
    def make():
        if get_model().name == "large":
            loads.append(None)
            is_begun.set()
            is_over.wait()
        return task_with()

    async def scenario():
        await once_ready(function)
        large = clippool.Rollout("mockllm/large", 0, 0, None, 0, function.spec("mockllm/large")["params"])
        try:
            for _ in range(2):
                with pytest.raises(clippool.RetryLater):
                    await function(large)
                await asyncio.to_thread(is_begun.wait)
                await once_ready(function)
        finally:
            is_over.set()
        await once_ready(function, "mockllm/large")

    monkeypatch.setattr("clippool.model.preparing.FIRST_PATIENCE_S", 0)
    loads, is_begun, is_over = [], threading.Event(), threading.Event()
    function = planned(make)
    asyncio.run(scenario())
    assert len(loads) == 1


@pytest.mark.parametrize("limits", [(600, 600), (None, 600)])
def test_a_rollout_that_has_no_turn_is_handed_back_at_once(limits):
    async def scenario():
        function.args[0].prepare(params[1])
        first = asyncio.create_task(once_ready(function, params=params[0]))
        await is_running.wait()
        with pytest.raises(clippool.RetryLater):
            await asyncio.wait_for(function(clippool.Rollout("other", 0, 0, None, 0, params[1])), 30)
        may_end.set()
        await first

    async def act(state):
        is_running.set()
        await may_end.wait()

    def make(at):
        return Task([Sample("one")], solver=doing(act), scorer=match(), time_limit=limits[at], name=str(at))

    is_running, may_end = asyncio.Event(), asyncio.Event()
    makers = [lambda: make(0), lambda: make(1)]
    function = clippool.inspect.RolloutFunction(makers, **options(), max_connections=1)
    params = [function.spec(MODEL, task=name)["params"] for name in "01"]
    asyncio.run(scenario())


def test_each_new_model_is_loaded_outside_its_rollouts():
    async def scenario():
        for model in "mockllm/1", "mockllm/2":
            with pytest.raises(clippool.RetryLater):
                await function(clippool.Rollout(model, 0, 0, None, 0, function.spec(model)["params"]))
            assert await once_ready(function, model) == {"grader": 1}

    function = planned(task_with)
    asyncio.run(scenario())


@pytest.mark.parametrize(
    ("of_task", "of_function"),
    [({"time_limit": 600}, {"max_connections": 2}), ({"max_samples": 2}, {}), ({}, {"max_samples": 2})],
)
def test_no_sample_spends_its_time_limit_waiting_for_a_connection(of_task, of_function):
    async def act(state):
        running.append(state)
        most.append(len(running))
        await asyncio.sleep(0.1)
        running.remove(state)

    def make():
        return Task([Sample(str(n)) for n in range(6)], solver=doing(act), scorer=match(), **of_task)

    async def scenario():
        await asyncio.gather(*(once_ready(function, shard=shard) for shard in range(6)))

    running, most, function = [], [], planned(make, **of_function)
    asyncio.run(scenario())
    assert len(most) == 6 and max(most) <= 2


def test_no_rollout_waits_while_its_task_loads():
    async def scenario():
        loading = asyncio.create_task(function(clippool.Rollout("job", 0, 0, None, 0, params)))
        await asyncio.wait([loading], timeout=10)
        is_downloaded.set()
        with pytest.raises(clippool.RetryLater):
            await loading
        assert await once_ready(function, params=params) == {"grader": 1}

    params, is_downloaded = planned(task_with).spec(MODEL)["params"], threading.Event()
    function = clippool.inspect.RolloutFunction(lambda: is_downloaded.wait() and task_with(), **options())
    asyncio.run(scenario())


def test_a_load_that_hangs_is_begun_again_for_the_next_job(monkeypatch):
    def make():
        if not is_begun.is_set():
            is_begun.set()
            is_over.wait()
        return task_with()

    async def scenario():
        try:
            with pytest.raises(clippool.RetryLater):
                await function(clippool.Rollout("cancelled", 0, 0, None, 0, params))
            await asyncio.to_thread(is_begun.wait)
            assert await asyncio.wait_for(once_ready(function, params=params), 30) == {"grader": 1}
        finally:
            is_over.set()

    monkeypatch.setattr("clippool.model.preparing.FIRST_PATIENCE_S", 0)
    params, is_begun, is_over = planned(task_with).spec(MODEL)["params"], threading.Event(), threading.Event()
    function = clippool.inspect.RolloutFunction(make, **options())
    asyncio.run(scenario())


def test_a_task_that_cannot_load_tells_its_job():
    params = planned(task_with).spec(MODEL)["params"]
    with pytest.raises(ZeroDivisionError) as raised:
        asyncio.run(once_ready(clippool.inspect.RolloutFunction(lambda: 1 / 0), params=params))
    assert is_of_set_up(raised.value)


def test_only_an_error_of_a_sample_that_began_may_get_the_declared_score():
    async def grade(state):
        raise ConnectionError

    function = planned(lambda: task_with(grade=grade))
    for other, is_unfit in ({}, False), ({"samples": "1:other"}, True):
        with pytest.raises(RuntimeError) as raised:
            asyncio.run(once_ready(function, params=function.spec(MODEL)["params"] | other))
        assert is_of_set_up(raised.value) == is_unfit


@pytest.mark.parametrize("metrics", [["grader"], []])
def test_a_grader_that_raises_fails_its_rollout_only_if_it_has_the_first_metric(metrics):
    async def grade(state):
        raise ConnectionError("the grader is down")

    function = planned(lambda: task_with(scorer=[match(), grader(grade)]), metrics=metrics)
    if metrics:
        with pytest.raises(RuntimeError, match="the grader is down"):
            asyncio.run(once_ready(function))
    else:
        assert list(asyncio.run(once_ready(function))) == ["match"]


def test_a_model_that_a_task_has_cached_is_still_the_jobs_own():
    def make():
        held.append(get_model())

        async def grade(state):
            return (await held[0].generate("q")).completion == "yes"

        return task_with(grade=grade)

    held = []
    assert asyncio.run(once_ready(planned(make))) == {"grader": 1}


def test_a_rollout_can_be_stopped_while_it_is_scored():
    async def grade(state):
        is_scoring.set()
        await asyncio.sleep(30)
        seen.append("scored")

    async def cleanup(state):
        seen.append("cleaned")

    async def scenario():
        running = asyncio.create_task(once_ready(function))
        await is_scoring.wait()
        running.cancel()
        await asyncio.wait([running])

    is_scoring, seen = asyncio.Event(), []
    function = planned(lambda: task_with(grade=grade, cleanup=cleanup))
    asyncio.run(scenario())
    assert seen == ["cleaned"]


@sandboxenv(name="scarce")
class Scarce(LocalSandboxEnvironment):
    @classmethod
    def default_concurrency(cls):
        return 1


def test_no_rollout_queues_for_a_sandbox_on_its_own_time():
    async def meet(state):
        await asyncio.wait_for(barrier.wait(), 30)

    async def both():
        return await asyncio.gather(*(once_ready(function, shard=shard) for shard in (0, 1)))

    barrier = asyncio.Barrier(2)
    function = planned(lambda: task_with(meet, sandbox="scarce"), log_samples=False)
    assert asyncio.run(both()) == [{"grader": 1}] * 2


def test_with_no_logged_samples_a_resumed_run_repeats_and_lists_only_what_it_lost(client, name, monkeypatch):
    monkeypatch.setenv("RAISES_AT", "12")
    for _ in range(2):
        job = run(task(), name, client=client, log_samples=False, max_samples=1)
    result, twice = job.result(60), [each for each, count in Counter(noted("started")).items() if count > 1]
    listed = {(each.shard + 1, each.rollout + 1) for each in job.rollouts() if each.lost}
    assert noted("started")[11] in twice and set(twice) <= listed and len(listed) <= 2
    assert (result.rollouts, result.plain_mean) == (32, 0.5)


@pytest.mark.parametrize("epochs", [1, Epochs(2, "max")], ids=["mean", "max"])
@pytest.mark.parametrize("log_samples", [True, False])
def test_each_epoch_that_a_retry_of_the_task_runs_again_is_listed(client, name, epochs, log_samples):
    async def act(state):
        starts[key := (state.sample_id, state.epoch)] += 1
        if starts[key] == 1 and key == (2, 1):
            await asyncio.Event().wait()
        if starts[key] == 1 and key == (3, 1):
            give_up_at = time.monotonic() + 60
            while not (starts[2, 1] and len(client.job(name).rollouts())) and time.monotonic() < give_up_at:
                await asyncio.sleep(0.02)
            raise RuntimeError("the sandbox went away")

    starts, more = Counter(), {"task_retry_attempts": 1, "log_samples": log_samples, "max_samples": 9}
    job = run(task_with(act, samples=3, epochs=epochs), name, client=client, **more)
    assert starts[2, 1] == starts[3, 1] == 2 and starts[1, 1] == 1
    assert job.result(20).redrawn["retried"] >= starts.total() - len(starts)
    assert [bool(each.lost) for each in job.rollouts()] == [False, True, True]


def test_more_epochs_keep_the_tasks_reducer(client, name):
    job = run(task("max"), name, client=client, epochs=Epochs(3), spec={"deadline_s": 120})
    assert (job.result(60).estimate, len(noted("started"))) == (7 / 8, 24)


def test_an_error_in_saving_a_score_ends_the_run(client, name, monkeypatch):
    monkeypatch.setattr(Plan, "scores", lambda *_: 1 / 0)
    with pytest.raises(ZeroDivisionError):
        run(task(), name, client=client, spec={"deadline_s": 120})
    assert len(noted("started")) <= 6


def test_options_that_give_no_true_score_are_refused_before_anything_runs(client, name):
    with pytest.raises(clippool.Invalid, match="score=False"):
        run(task(), name, client=client, score=False)
    with pytest.raises(clippool.Invalid, match="task_retry_attempts"):
        clippool.inspect.ShardFunction(task, task_retry_attempts=1)
    assert not noted("started")


@pytest.mark.parametrize("limit", ["message_limit", "token_limit", "time_limit"])
def test_a_job_is_carried_on_with_other_limits_only_if_the_team_says_so(client, name, limit):
    first = run(task(), name, client=client, epochs=1, **{limit: 100}).wait(60)
    more, spec = {"client": client, "epochs": 2, limit: 200}, {"from_job": name}
    with pytest.raises(clippool.Conflict, match="other limits"):
        run(task(), f"{name}-2", spec=spec, **more)
    spec["params"] = {"limits": first.spec.params["limits"]}
    assert run(task(), f"{name}-2", spec=spec, **more).result(60).rollouts == 16


def test_a_sample_is_not_reduced_without_an_epoch_whose_end_was_not_heard(client, name, monkeypatch):
    end = _Gate.end
    with monkeypatch.context() as patch:
        patch.setattr(_Gate, "end", lambda gate, one: (one.id, one.epoch) == (1, 1) or end(gate, one))
        job = run(task("max"), name, client=client)
    assert 0 not in [one.shard for one in job.rollouts()]
    result = run(task("max"), name, client=client).result(60)
    assert (result.plain_mean, result.redrawn) == (7 / 8, {"retried": 1})


@pytest.mark.parametrize("ids", [("a", "a ", "b"), ("1", "1.0", "2"), ("\xe9", "e\u0301", "f")])
def test_samples_whose_ids_only_look_alike_are_shards_of_their_own(client, name, ids):
    async def grade(state):
        return int(state.sample_id == ids[2])

    def make():
        return Task([Sample("q", id=id) for id in ids], solver=doing(one), scorer=grader(grade), name="t")

    [log] = inspect_ai.eval(make(), model=MODEL, **options())
    pooled, _ = as_json("pool", log.location)
    result = run(make(), name, client=client).result(60)
    assert (len(result.counted), result.plain_mean) == (3, pytest.approx(1 / 3))
    assert pooled["estimate"] == result.estimate


def test_more_epochs_reach_the_clusters_of_every_size(client, name):
    async def grade(state):
        return state.metadata["passage"] % 2

    def make():
        samples = [Sample("q", metadata={"passage": at}) for at in range(4) for _ in range(2 + at % 2)]
        metrics = [accuracy(), stderr(cluster="passage")]
        return Task(samples, solver=doing(one), scorer=grader(grade), metrics=metrics, name="t")

    run(make(), name, client=client).wait(60)
    more = run(make(), f"{name}-more", client=client, epochs=3, spec={"from_job": name}).result(60)
    assert (more.rollouts, more.estimate) == (30, pytest.approx(0.6))


class AuthenticationError(Exception):
    pass


@pytest.mark.parametrize(
    "error",
    [environment_prerequisite_error("Judge", "KEY"), AuthenticationError("Error code: 401 - {'error': 1}")],
)
@pytest.mark.parametrize("part", ["act", "grade"])
def test_a_key_that_is_first_needed_within_a_sample_is_the_workers_error(part, error):
    async def fail(state):
        raise error

    with pytest.raises(RuntimeError) as raised:
        asyncio.run(once_ready(planned(lambda: task_with(**{part: fail}))))
    assert is_of_set_up(raised.value)


def test_one_tasks_max_samples_holds_up_no_other_task():
    async def act(state):
        await all_run.wait()

    async def scenario():
        runs = [("heavy", 0), ("light", 0), ("light", 1)]
        await asyncio.gather(*(once_ready(function, task, at, params[task]) for task, at in runs))

    all_run = asyncio.Barrier(3)
    limits = {"heavy": 1, "light": 2}
    makers = [partial(task_with, act, name=task, max_samples=most) for task, most in limits.items()]
    function = clippool.inspect.RolloutFunction(makers, **options())
    params = {task: function.spec(MODEL, task=task)["params"] for task in limits}
    asyncio.run(scenario())
