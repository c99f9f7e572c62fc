"""Local lm-eval tasks, and a program that writes their jobs' fields and the harness's figures."""

import json
import sys
import time
from functools import partial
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


class Echo(DummyLM):
    """Answers "qN" with "aN", if the question has a turn of its own."""

    tokenizer_name = "echo"

    def apply_chat_template(self, chat_history, add_generation_prompt=True):
        return chat_history[-1]["content"]

    def generate_until(self, requests, disable_tqdm=False):
        return [one.args[0].replace("q", "a") for one in requests]


def load_slowly(name):
    time.sleep(LIMIT_S + 1)
    return Echo()


LIMIT_S = 5
echoed = partial(clippool.lm_eval.ShardFunction, load_model=lambda name: Echo(), task_manager=manager)
cached = echoed("echo", cache_requests=True, log_samples=False, documents_per_shard=2)
chatting = echoed("echo", apply_chat_template=True, num_fewshot=1, limit=4)
keyed, by_key = echoed("keyed"), echoed("keyed", metrics=["pass@1"])
slow = echoed("echo", load_model=load_slowly)

if __name__ == "__main__" and sys.argv[1:]:
    Path("found.json").write_text(json.dumps({way: globals()[way].spec("echo") for way in sys.argv[1:]}))
elif __name__ == "__main__":
    found = {"singly": singly.spec("dummy"), "in_fours": in_fours.spec("dummy")}
    found["own"] = lm_eval.evaluate(DummyLM(), manager.load("quiz"), bootstrap_iters=0)["results"]
    Path("found.json").write_text(json.dumps(found))
