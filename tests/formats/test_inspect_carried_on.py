"""Runs of `clippool.inspect.run` that carry a job on, in another order, on another machine or server."""

# ruff: noqa: F811

import socket

import pytest
from inspect_ai.dataset import Sample
from inspect_ai.model import ModelAPI, ModelOutput, get_model, modelapi
from inspect_ai.model._providers.util import model_base_url
from inspect_ai.scorer import stderr

import clippool
import clippool.inspect
from tests.formats.test_inspect_outages import run, task_of  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.integration]


async def passes(state):
    return 1


def passages(sizes):
    places = [(at, one) for at, size in enumerate(sizes) for one in range(size)]
    return [Sample(f"q{at}-{one}", id=f"p{at}-{one}", metadata={"passage": at}) for at, one in places]


def test_a_run_with_its_samples_in_another_order_asks_each_once(run):
    samples, metrics = passages([2, 2]), [stderr(cluster="passage")]

    async def first(state):
        if state.sample_id == "p0-1":
            raise RuntimeError("it is left for the next run")
        return 0

    async def second(state):
        return int(state.sample_id == "p0-1")

    run(task_of(first, samples, metrics), fail_on_error=False)
    assert run(task_of(second, samples[::-1], metrics)).result(60).estimate == 0.25


def test_leaving_a_worker_out_removes_its_scores_from_smaller_clusters(run, name, monkeypatch):
    def task(work):
        return task_of(work, passages([1, 1, 2]), [stderr(cluster="passage")], epochs=2)

    async def broken(state):
        if state.epoch == 2:
            raise RuntimeError("the first run ends here")
        return 0

    with monkeypatch.context() as patch:
        patch.setattr(socket, "gethostname", lambda: "broken")
        [worker] = {one.worker for one in run(task(broken), max_samples=1).rollouts()}
    run(task(passes)).result(60)
    job = run(task(passes), f"{name}-2", spec={"from_job": name, "without_workers": [worker]})
    assert job.result(60).estimate == 1


@modelapi("addressed")
class Addressed(ModelAPI):
    """Finds its server as Inspect's provider for OpenAI does."""

    def __init__(self, model_name, base_url, api_key, config):
        super().__init__(model_name, base_url, api_key, [], config)
        self.server = model_base_url(self.base_url, "OPENAI_BASE_URL")

    async def generate(self, input, tools, tool_choice, config):
        return ModelOutput.from_content(self.model_name, self.server)


def is_refused(run, **options):
    try:
        run(task_of(passes, 2), spec={"close": "hold"}, **options)
    except clippool.Conflict:
        return True
    return False


def test_a_run_with_another_address_in_its_environment_is_refused(run, monkeypatch):
    monkeypatch.setenv("OPENAI_BASE_URL", "http://one")
    run(task_of(passes, 2), spec={"close": "hold"}, model=get_model("addressed/m", memoize=False))
    monkeypatch.setenv("OPENAI_BASE_URL", "http://two")
    assert is_refused(run, model=get_model("addressed/m", memoize=False))


def test_a_run_with_its_grader_at_another_address_is_refused(run):
    one, two = ({"grader": get_model("mockllm/judge", base_url=url)} for url in ("http://one", "http://two"))
    run(task_of(passes, 2), spec={"close": "hold"}, model_roles=one)
    assert is_refused(run, model_roles=two)


def test_a_run_on_another_port_is_refused(run):
    run(task_of(passes, 2), spec={"close": "hold"}, model_args={"port": 1})
    assert not is_refused(run, model_args={"port": 1}) and is_refused(run, model_args={"port": 2})
