"""An lm-eval job scores the checkpoint and prompts that it names, and weighs tasks as the harness does."""

import json

import pytest

from tests.harnesses.test_lm_eval import TASK, offline  # noqa: F401

pytestmark = pytest.mark.integration

CHECKS = """
from pathlib import Path
import clippool, clippool.lm_eval, pytest
from lm_eval.models.dummy import DummyLM
from lm_eval.tasks import TaskManager

class Model(DummyLM):
    def __init__(self, name):
        super().__init__()
        self.answer = Path("latest/weights").read_text()

    def generate_until(self, requests, **_):
        return [self.answer for _ in requests]

def function(task, **options):
    manager = TaskManager(include_path=".", include_defaults=False)
    return clippool.lm_eval.ShardFunction(task, Model, task_manager=manager, **options)

def score(params, job="job"):
    return run(clippool.Shard(job, 0, 0, params, (0,)))[0]["exact_match"]

def saved(weights):
    Path("latest/weights").write_text(weights)
    return run.spec("pretrained=latest,dtype=auto")

def without_files(spec):
    return {key: one for key, one in spec["params"].items() if key != "checkpoint"}

Path("latest").mkdir()
run = function("one")
assert score((first := saved("no"))["params"]) == 0
assert score((second := saved("yes"))["params"]) == 1 and first["affinity"] != second["affinity"]
with pytest.raises(RuntimeError, match="has other files"):
    score(first["params"])
assert [score(without_files(saved(weights)), weights) for weights in ("no", "yes")] == [0, 1]

assert function("second").spec("model")["equal_groups"]
mixed = function("mixed").spec("model")
assert list(mixed["metrics"]) == ["exact_match"] and "equal_groups" not in mixed
with pytest.raises(clippool.Invalid, match="in another way"):
    function("mixed", metrics=["exact_match", "acc"]).spec("model")

Path("one.yaml").write_text(Path("one.yaml").read_text() + "description: Think first.")
with pytest.raises(RuntimeError, match="other prompts"):
    function("one").prepare(second["params"])
"""


def test_a_job_keeps_to_its_checkpoint_prompts_and_weights(start, tmp_path, offline):  # noqa: F811
    """This is one test, since the harness starts slowly."""
    for task in "one", "two":
        (tmp_path / f"{task}.jsonl").write_text(json.dumps({"question": "q", "answer": "yes"}))
        more = "true}, {metric: acc, aggregation: mean}]" if task == "two" else "true}]"
        (tmp_path / f"{task}.yaml").write_text(TASK.format(task).replace("true}]", more))
    (tmp_path / "twin.yaml").write_text(
        (tmp_path / "two.yaml").read_text().replace("task: two", "task: twin")
    )
    for name, by_size in ("second", {"acc": False}), ("mixed", {"exact_match": True, "acc": False}):
        ways = [{"metric": metric, "weight_by_size": is_so} for metric, is_so in by_size.items()]
        group = {"group": name, "task": ["two", "twin"], "aggregate_metric_list": ways}
        (tmp_path / f"{name}.yaml").write_text(json.dumps(group))
    (tmp_path / "checks.py").write_text(CHECKS)
    assert start("checks", **offline).wait() == 0
