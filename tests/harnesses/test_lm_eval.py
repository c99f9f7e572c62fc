"""The real lm-evaluation-harness, with its dummy model and local tasks, on a real worker."""

import json
import random

import pytest

import clippool
from clippool.analysis.evaluation import _named_in_full
from clippool.model.report import summarize
from clippool.model.submission import Submission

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
GRADING = "process_results: !function grading.diff\n"


@pytest.fixture
def offline(tmp_path):
    folders = {"HF_HOME": str(tmp_path / "hf"), "LM_HARNESS_CACHE_PATH": str(tmp_path / "prompts")}
    return {"HF_HUB_OFFLINE": "1", "HF_DATASETS_OFFLINE": "1"} | folders


def test_a_job_gives_the_harnesss_own_figures(client, name, start, tmp_path, offline):
    for task, size, step in ("easy", 10, 2), ("hard", 13, 5):
        rows = ({"question": f"q{at}", "answer": "no" if at % step else "lol"} for at in range(size))
        (tmp_path / f"{task}.jsonl").write_text("\n".join(map(json.dumps, rows)))
        (tmp_path / f"{task}.yaml").write_text(TASK.format(task))
    tasks = {way: f"tests.harnesses.quiz:{way}" for way in ("singly", "in_fours")}
    start("clippool", "worker", *(f"--task={task}" for task in tasks.values()), **offline)
    assert start("tests.harnesses.quiz", **offline).wait() == 0
    found = json.loads((tmp_path / "found.json").read_text())
    own = {task: figures["exact_match,none"] for task, figures in found["own"].items()}

    for way, task in tasks.items():
        result = client.submit(f"{name}-{way}", task=task, **found[way]).result(90)
        assert {task: group.estimate for task, group in result.by_group.items()} == pytest.approx(own)
        assert (result.estimate, result.rollouts) == (pytest.approx(8 / 23), 23)
        assert found[way]["metrics"] == {"exact_match": {"value_range": [0, 1]}}


@pytest.mark.slow
def test_an_lm_eval_job_keeps_each_score_of_a_batch(client, name, start, tmp_path, offline):
    rows = (json.dumps({"question": f"q{at}", "answer": f"a{at * (at != 3)}"}) for at in range(4))
    (tmp_path / "echo.jsonl").write_text("\n".join(rows))
    (tmp_path / "echo.yaml").write_text(TASK.format("echo"))
    start("clippool", "worker", "--task", task := "tests.harnesses.quiz:cached", **offline)
    start("tests.harnesses.quiz", "cached", **offline).wait()
    job = client.submit(name, task=task, **json.loads((tmp_path / "found.json").read_text())["cached"])
    job.result(120)
    assert list(job.rollouts().to_pandas().exact_match) == [1, 1, 1, 0]


@pytest.mark.parametrize(("metric", "documents"), [("diff", 817), ("acc", 816)])
def test_graded_documents_weigh_alike_whatever_their_shards_spread(
    start, tmp_path, offline, metric, documents
):
    rows = ({"question": f"q{at}", "answer": "lol"} for at in range(documents))
    (tmp_path / "graded.jsonl").write_text("\n".join(map(json.dumps, rows)))
    (tmp_path / "graded.yaml").write_text(TASK.format("graded").replace("exact_match", metric) + GRADING)
    (tmp_path / "grading.py").write_text(f"def diff(document, results):\n    return {{{metric!r}: 0.5}}\n")
    assert start("tests.harnesses.graded", **offline).wait() == 0
    spec = json.loads((tmp_path / "spec.json").read_text())
    rng = random.Random(1)
    scores = [rng.gauss(15, 40) if rng.random() < 0.15 else rng.gauss(0, 4) for _ in range(documents)]
    shards = [summarize(scores[at :: spec["shards"]]) for at in range(spec["shards"])]
    fields = spec.keys() & {"weighting", "rollouts_per_shard", "max_rollouts_per_shard"}
    pooled = clippool.pool(*zip(*shards, strict=True), **{name: spec[name] for name in fields})
    assert pooled.estimate == pytest.approx(sum(scores) / len(scores))


@pytest.mark.parametrize("way", ["cached", "chatting", "keyed", "by_key", "slow"])
def test_a_model_that_is_always_right_scores_one(client, name, start, tmp_path, offline, way):
    rows = "\n".join(json.dumps({"question": f"q{at}", "answer": f"a{at}"}) for at in range(8))
    for task, metric in ("echo", "exact_match"), ("keyed", "!function utils.pass_at_k"):
        (tmp_path / f"{task}.jsonl").write_text(rows)
        (tmp_path / f"{task}.yaml").write_text(TASK.format(task).replace("exact_match", metric))
    (tmp_path / "utils.py").write_text(
        "def pass_at_k(references, predictions): return {'pass@1': float(references == predictions)}"
    )
    start("clippool", "worker", "--task", task := f"tests.harnesses.quiz:{way}", "--name", name, **offline)
    assert start("tests.harnesses.quiz", way, **offline).wait() == 0
    spec = json.loads((tmp_path / "found.json").read_text())[way]
    declared = {"rollout_timeout_s": 5, "score_on_timeout": 0} if way == "slow" else {}
    result = client.submit(name, task=task, **spec, **declared).result(120)
    assert (result.plain_mean, result.rollouts, result.redrawn) == (1, 4 if way == "chatting" else 8, {})


def test_shards_split_even_shuffled_documents_and_pair_only_with_the_same(start, tmp_path, offline):
    rows = ({"question": f"q{at}", "answer": "lol"} for at in range(12))
    (tmp_path / "easy.jsonl").write_text("\n".join(map(json.dumps, rows)))
    (tmp_path / "easy.yaml").write_text(TASK.format("easy") + "process_docs: !function mixing.shuffled\n")
    (tmp_path / "mixing.py").write_text("def shuffled(documents):\n    return documents.shuffle()\n")
    (tmp_path / "twin.yaml").write_text(TASK.format("easy").replace("task: easy", "task: twin"))
    for by_size in True, False:
        group = {"group": f"by_size_{by_size}", "task": ["easy", "twin"]}
        group["aggregate_metric_list"] = [{"metric": "exact_match", "weight_by_size": by_size}]
        (tmp_path / f"{by_size}.yaml").write_text(json.dumps(group))
    assert start("tests.harnesses.shard_names", **offline).wait() == 0
    assert json.loads((tmp_path / "equal.json").read_text()) == [None, True]
    specs = json.loads((tmp_path / "specs.json").read_text())
    names = [_named_in_full(Submission.parse(json.dumps(one).encode()).spec).shard_names for one in specs]
    assert names[0] == [f"easy/{at}" for at in range(12)]
    assert len({name for some in names for name in some}) == 12 + 3 + 2
    assert sorted(json.loads((tmp_path / "asked.json").read_text())) == sorted(f"q{at}" for at in range(12))


MISSPELT = """
import clippool, pytest
from clippool.model.preparing import is_of_set_up
from tests.harnesses.quiz import echoed

run = echoed("echo", filter_name="nome")
with pytest.raises(clippool.Invalid, match="has the filters") as raised:
    list(run(clippool.Shard("job", 0, 0, run.spec("echo")["params"], (0,))))
assert is_of_set_up(raised.value)
"""


def test_a_misspelt_filter_is_the_workers_error(start, tmp_path, offline):
    (tmp_path / "echo.jsonl").write_text(json.dumps({"question": "q", "answer": "a"}))
    (tmp_path / "echo.yaml").write_text(TASK.format("echo"))
    (tmp_path / "misspelt.py").write_text(MISSPELT)
    assert start("misspelt", **offline).wait() == 0


READS = """
import clippool, clippool.lm_eval, datasets
from lm_eval.models.dummy import DummyLM
from lm_eval.tasks import TaskManager

manager = TaskManager(include_path=".", include_defaults=False)
run = clippool.lm_eval.ShardFunction("long", lambda _: DummyLM(), documents_per_shard=2, task_manager=manager)
params = run.spec("model")["params"]
datasets.Dataset.__iter__ = None
assert run(clippool.Shard("job", 3, 0, params, (0, 1))) == [{"exact_match": 0}, {"exact_match": 1}]
"""


@pytest.mark.slow
def test_a_shard_reads_only_its_own_documents(start, tmp_path, offline):
    rows = ({"question": f"q{at}", "answer": "lol" if at == 13 else "no"} for at in range(20))
    (tmp_path / "long.jsonl").write_text("\n".join(map(json.dumps, rows)))
    (tmp_path / "long.yaml").write_text(TASK.format("long"))
    (tmp_path / "reads.py").write_text(READS)
    assert start("reads", **offline).wait() == 0
