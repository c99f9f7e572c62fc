"""A job's samples stay the same, whoever runs them and however the job grew."""

import asyncio
import itertools
from functools import partial

import inspect_ai
import numpy as np
import pytest
from inspect_ai.dataset import MemoryDataset, Sample
from inspect_ai.model import modelapi
from inspect_ai.model._providers.mockllm import MockLLM
from inspect_ai.scorer import Score, accuracy, includes, model_graded_qa, scorer, stderr
from inspect_ai.solver import prompt_template

import clippool.inspect
from clippool import Conflict, Invalid, compare
from clippool.formats import Rules
from clippool.inspect.fingerprint import templates_in_files
from clippool.inspect.plan import Plan
from tests.harnesses.test_inspect_options import once_ready

pytestmark = pytest.mark.integration

MODEL = "mockllm/model"


def quiz(count=8, later="output", context="a", first=0):
    samples = [
        Sample(
            f"question{at + first * (at >= 3)}",
            target=later if at >= 3 else "output",
            metadata={"about": context},
        )
        for at in range(count)
    ]
    return inspect_ai.Task(samples, solver=prompt_template("{about} {prompt}"), scorer=includes())


@pytest.fixture
def run(client, tmp_path):
    def run_task(task, id, **spec):
        options = {"model": MODEL, "log_dir": str(tmp_path), "display": "none"}
        return clippool.inspect.run(task, id, client=client, spec=spec, **options)

    return run_task


def test_a_run_is_not_resumed_once_the_samples_that_it_added_have_changed(run, name):
    run(quiz(3), name).result(60)
    spec = {"from_job": name, "close": "hold"}
    job = run(quiz(), f"{name}-8", **spec)
    with pytest.raises(Conflict, match="added to an earlier job"):
        run(quiz(later="other"), job.id, **spec)
    run(quiz(), job.id, **spec).close()
    job.result(60)
    with pytest.raises(Conflict, match="added to an earlier job"):
        run(quiz(12, later="other"), f"{name}-12", from_job=job.id)
    assert run(quiz(12), f"{name}-12", from_job=job.id, close="manual").result(60).rollouts == 12


def test_the_inputs_hold_a_templates_file_and_metadata_that_only_begins_like_a_path(tmp_path):
    def inputs(text, about, file="prompt.txt", graded_by="{answer}"):
        (tmp_path / file).write_text(text)
        (tmp_path / "grader.txt").write_text(graded_by)
        samples = [Sample("question", target="output", metadata={"about": about})]
        grader = model_graded_qa(str(tmp_path / "grader.txt"))
        task = inspect_ai.Task(samples, solver=prompt_template(str(tmp_path / file)), scorer=grader)
        return Plan(task, Rules(), {"model": MODEL}).fingerprints()["inputs"]

    text = "{about} {prompt}"
    assert inputs(text, "/tmp/a") == inputs(text, "/tmp/b", "moved.txt")
    changed = [inputs(text, about) for about in ("a", "b", "/* a */", "/* b */")]
    assert len({*changed, inputs(f"{text}!", "a"), inputs(text, "a", graded_by="{answer}!")}) == 6


def test_a_template_that_only_the_workers_have_is_no_difference(tmp_path):
    def plan():
        samples = [Sample("question", target="output", metadata={"about": "a"})]
        task = inspect_ai.Task(samples, solver=prompt_template(str(file)), scorer=includes())
        return Plan(task, Rules(), {"model": MODEL})

    file = tmp_path / "prompt.txt"
    without = plan().fingerprints()
    file.write_text("{about} {prompt}")
    with_file = plan().fingerprints()
    file.write_text("{prompt} {about}")
    assert not plan().other_samples(without) and list(plan().other_samples(with_file)) == ["inputs"]


def test_a_url_is_never_read_as_a_template(tmp_path):
    (page := tmp_path / "page").write_text("it varies")
    assert templates_in_files([{"params": {"url_template": page.as_uri(), "template": str(page)}}]) == [
        "it varies"
    ]


def test_two_jobs_with_one_pilot_do_not_pair_other_questions(run, client, name):
    run(quiz(3), name).result(60)
    ids = [run(quiz(first=first), f"{name}-{at}", from_job=name).id for at, first in enumerate([0, 0, 100])]
    for id in ids:
        client.job(id).result(60)
    first, same, other = client.evaluations(ids)
    assert compare(first, same).pairs == 8
    with pytest.raises(Conflict, match="different tasks"):
        compare(first, other)


def test_a_worker_refuses_other_prompts_and_other_added_samples(client, name, tmp_path):
    def function(*arguments, **options):
        return clippool.inspect.RolloutFunction(lambda: quiz(*arguments, **options), log_dir=str(tmp_path))

    pilot = client.submit(name, task="evals:run", **function(3).spec(MODEL))
    pilot.cancel()
    spec = function().spec(MODEL, old_params=pilot.status().spec.params)
    client.submit(f"{name}-8", task="evals:run", from_job=name, **spec).cancel()
    assert asyncio.run(once_ready(function(), params=spec["params"])) == {"includes": 0}
    for stale, why in (function(context="b"), "other metadata"), (function(later="x"), "added to an earlier"):
        with pytest.raises(RuntimeError, match=why):
            asyncio.run(once_ready(stale, params=spec["params"]))
    spec = function().spec("mockllm/other", old_params=pilot.status().spec.params)
    with pytest.raises(Invalid, match="another params"):
        client.submit(f"{name}-other", task="evals:run", from_job=name, **spec)


@inspect_ai.task
def with_a_tool(tool_timeout):
    return quiz(3)


def test_a_run_is_not_resumed_with_another_time_out_for_its_tools(run, name):
    run(with_a_tool(60), name, close="hold")
    with pytest.raises(Conflict, match="other time-outs"):
        run(with_a_tool(600), name, close="hold")
    run(with_a_tool(60), name, close="hold").cancel()


def plan_of(*samples, model=MODEL, **options):
    return Plan(inspect_ai.Task(list(samples), scorer=includes()), Rules(), {"model": model} | options)


def test_every_field_of_a_sample_is_in_a_fingerprint_but_no_path_is(tmp_path):
    def contents(**fields):
        return plan_of(Sample("question", target="output", **fields)).fingerprints()["contents"]

    def with_file(name, text):
        (tmp_path / name).write_text(text)
        return contents(files={"test.py": str(tmp_path / name)})

    tests = "f() == 1", "f() == 2", {"max_limit": 1}, {"max_limit": 2}, {1, 2}, np.ones(1), np.zeros(1)
    found = [contents(metadata={"test": test}) for test in tests]
    found += (
        contents(),
        contents(setup="true"),
        contents(files={"a": "b"}),
        with_file("a", "1"),
        with_file("a", "2"),
    )
    assert len(set(found)) == len(found) and with_file("b", "2") == found[-1]
    assert contents(metadata={"folder": "/tmp/a"}) == contents(metadata={"folder": "/tmp/b"})


def test_a_worker_refuses_an_answer_key_that_has_changed_since_it_first_read_it(tmp_path):
    def make():
        return inspect_ai.Task([Sample("question", choices=["a", "b"], target=key)], scorer=includes())

    key, function = "A", clippool.inspect.RolloutFunction(make, log_dir=str(tmp_path))
    params, key = function.spec(MODEL)["params"], "B"
    with pytest.raises(RuntimeError, match="other right answers"):
        asyncio.run(once_ready(function, params=params))


@modelapi("saved")
def saved():
    return MockLLM


def test_a_worker_loads_only_the_checkpoint_that_was_there_at_the_submit(tmp_path):
    def spec(weights):
        (folder / "model.safetensors").write_text(weights)
        (folder / "train.log").write_text(weights + str(next(lines)))
        return function.spec(f"saved/{folder}")

    (folder := tmp_path / "latest").mkdir()
    lines, function = itertools.count(), clippool.inspect.RolloutFunction(quiz, log_dir=str(tmp_path))
    first, same, later = spec("1"), spec("1"), spec("2")
    assert first == same and first["affinity"] != later["affinity"]
    with pytest.raises(RuntimeError, match="has other files"):
        asyncio.run(once_ready(function, params=first["params"]))
    assert asyncio.run(once_ready(function, params=later["params"])) == {"includes": 0}


def clustered(sizes, seed=0, score=lambda state: int(state.sample_id.endswith("-0")), **options):
    @scorer(metrics=[accuracy(), stderr(cluster="passage")])
    def graded():
        async def grade(state, target):
            return Score(value=score(state))

        return grade

    ids = [(at, f"{at}-{one}") for at, size in enumerate(sizes) for one in range(size)]
    (dataset := MemoryDataset([Sample(id, id=id, metadata={"passage": at}) for at, id in ids])).shuffle(seed)
    return inspect_ai.Task(dataset, scorer=graded(), **options)


def test_a_clusters_rollouts_are_the_same_samples_however_its_dataset_was_shuffled(tmp_path):
    functions = [
        clippool.inspect.RolloutFunction(partial(clustered, [4] * 3, seed), log_dir=str(tmp_path))
        for seed in range(3)
    ]
    params = functions[0].spec(MODEL)["params"]
    assert [asyncio.run(once_ready(one, params=params)) for one in functions] == [{"graded": 1}] * 3
