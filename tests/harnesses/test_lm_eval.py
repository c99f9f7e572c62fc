"""The real lm-evaluation-harness, with its dummy model and local tasks, on a real worker."""

import json

import pytest

pytestmark = pytest.mark.integration

TASK = """
task: {0}
tag: quiz
dataset_path: json
dataset_kwargs: {{data_files: {{test: {0}.jsonl}}}}
test_split: test
output_type: generate_until
doc_to_text: question
doc_to_target: answer
metric_list: [{{metric: exact_match, aggregation: mean, higher_is_better: true}}]
"""


def test_a_job_gives_the_harnesss_own_figures(client, name, start, tmp_path):
    for task, size, step in ("easy", 10, 2), ("hard", 13, 5):
        rows = ({"question": f"q{at}", "answer": "no" if at % step else "lol"} for at in range(size))
        (tmp_path / f"{task}.jsonl").write_text("\n".join(map(json.dumps, rows)))
        (tmp_path / f"{task}.yaml").write_text(TASK.format(task))
    offline = {"HF_HUB_OFFLINE": "1", "HF_DATASETS_OFFLINE": "1", "HF_HOME": str(tmp_path / "hf")}
    tasks = {way: f"tests.harnesses.quiz:{way}" for way in ("singly", "in_fours")}
    start("clippool", "worker", *(f"--task={task}" for task in tasks.values()), **offline)
    assert start("tests.harnesses.quiz", **offline).wait() == 0
    found = json.loads((tmp_path / "found.json").read_text())
    own = {task: figures["exact_match,none"] for task, figures in found["own"].items()}

    for way, task in tasks.items():
        result = client.submit(f"{name}-{way}", task=task, **found[way]).result(90)
        assert {task: group.estimate for task, group in result.by_group.items()} == pytest.approx(own)
        assert (result.estimate, result.rollouts) == (pytest.approx(8 / 23), 23)
