"""Two local lm-eval tasks, and a program that writes their jobs' fields and the harness's figures."""

import json
from pathlib import Path

import lm_eval
from lm_eval.models.dummy import DummyLM
from lm_eval.tasks import TaskManager

import clippool.lm_eval

manager = TaskManager(include_path=".", include_defaults=False)
singly = clippool.lm_eval.ShardFunction("quiz", lambda name: DummyLM(), task_manager=manager, num_fewshot=1)
in_fours = clippool.lm_eval.ShardFunction(
    "quiz", lambda name: DummyLM(), task_manager=manager, documents_per_shard=4
)

if __name__ == "__main__":
    found = {"singly": singly.spec("dummy"), "in_fours": in_fours.spec("dummy")}
    found["own"] = lm_eval.evaluate(DummyLM(), manager.load("quiz"), bootstrap_iters=0)["results"]
    Path("found.json").write_text(json.dumps(found))
