"""The CPU for each document of an lm-eval task whose model takes no time: alone, and on a worker.

    python -m benchmarks.lm_eval_cost [DOCUMENTS]

Imports and loading are left out: each way runs twice, and the second run counts. So is the cluster.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

import clippool
from clippool.node.local import LocalCluster

YAML = """
task: quiz
dataset_path: json
dataset_kwargs: {data_files: {test: quiz.jsonl}}
test_split: test
output_type: generate_until
doc_to_text: question
doc_to_target: answer
metric_list: [{metric: exact_match, aggregation: mean, higher_is_better: true}]
"""
MODULE = """
import json, time, lm_eval, clippool.lm_eval
from lm_eval.models.dummy import DummyLM
from lm_eval.tasks import TaskManager

manager = TaskManager(include_path=".", include_defaults=False)
by1, by50 = (
    clippool.lm_eval.ShardFunction("quiz", lambda _: DummyLM(), documents_per_shard=n, task_manager=manager)
    for n in (1, 50)
)
if __name__ == "__main__":
    tasks = manager.load("quiz")
    for _ in range(2):
        began = time.process_time()
        lm_eval.evaluate(DummyLM(), tasks, bootstrap_iters=0)
    print(json.dumps({"alone": time.process_time() - began, "by1": by1.spec("m"), "by50": by50.spec("m")}))
"""


def cpu_s(worker):
    top = psutil.Process(worker.pid)
    return sum(sum(one.cpu_times()[:2]) for one in [top, *top.children(recursive=True)])


def main(documents=1000):
    with tempfile.TemporaryDirectory() as folder, LocalCluster(f"{folder}/c", reducers=1) as cluster:
        rows = (json.dumps({"question": f"q{at}", "answer": "lol" * (at % 2)}) for at in range(documents))
        for name, text in {"quiz.jsonl": "\n".join(rows), "quiz.yaml": YAML, "quiz.py": MODULE}.items():
            Path(folder, name).write_text(text)
        offline = {"HF_HUB_OFFLINE": "1", "HF_DATASETS_OFFLINE": "1", "HF_HOME": f"{folder}/hf"}
        options = {"cwd": folder, "env": os.environ | cluster.env() | offline, "stderr": subprocess.DEVNULL}
        found = json.loads(subprocess.check_output([sys.executable, "quiz.py"], **options).splitlines()[-1])
        print(f"alone: {1000 * found['alone'] / documents:.2f} ms a document")
        command = [sys.executable, "-m", "clippool", "worker", "--task=quiz:by1", "--task=quiz:by50"]
        with (
            clippool.Client(cluster.urls, cluster.token) as client,
            subprocess.Popen(command, **options) as worker,
        ):
            try:
                for way in "by50", "by1":
                    for run in range(2):
                        began, used_s = time.monotonic(), cpu_s(worker) if run else 0
                        result = client.submit(f"{way}-{run}", task=f"quiz:{way}", **found[way]).result(600)
                        assert result.rollouts == documents
                    each_ms = 1000 * (cpu_s(worker) - used_s) / documents
                    print(
                        f"{way[2:]} a shard: {each_ms:.2f} ms a document, in {time.monotonic() - began:.1f} s"
                    )
            finally:
                worker.kill()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
