"""An lm-eval job knows which documents it ran, and keeps what became of them."""

import json

import pytest

import clippool
from clippool import Conflict, Invalid, read_files
from tests.harnesses.test_lm_eval import TASK, offline  # noqa: F401

pytestmark = pytest.mark.integration

MORE = """
process_results: !function grading.score
filter_list:
  - {name: strict, filter: [{function: take_first}]}
  - {name: loose, filter: [{function: lowercase}, {function: take_first}]}
"""
GRADING = """
def score(document, results):
    return {"exact_match": float("nan") if document["n"] == 5 else float(document["n"] != 7)}
"""


def test_a_job_knows_its_documents(client, name, start, tmp_path, offline):  # noqa: F811
    """Document 5 scores NaN, and 7 fails. This is one test, since the harness starts slowly."""
    rows = ({"n": at, "question": f"q{at}", "answer": "a"} for at in range(12))
    (tmp_path / "quiz.jsonl").write_text("\n".join(map(json.dumps, rows)))
    (tmp_path / "quiz.yaml").write_text(TASK.format("quiz").replace("tag: quiz\n", "") + MORE)
    (tmp_path / "grading.py").write_text(GRADING)
    assert start("tests.harnesses.editions", **offline).wait() == 0
    specs = json.loads((tmp_path / "specs.json").read_text())
    (tmp_path / "later" / "quiz.yaml").unlink()
    tasks = {way: f"tests.harnesses.editions:{way}" for way in ("singly", "in_fours")}
    start("clippool", "worker", *(f"--task={task}" for task in tasks.values()), **offline)
    jobs = {
        way: client.submit(f"{name}-{way}", task=task, min_coverage=0.9, max_attempts=1, **specs[way])
        for way, task in tasks.items()
    }

    files = read_files(tmp_path / "out")
    for result in *(job.result(90) for job in jobs.values()), files.result:
        assert (result.rollouts, result.rollout_coverage) == (11, pytest.approx(11 / 12))

    rollouts = jobs["singly"].rollouts().to_pandas()
    assert list(rollouts[rollouts.exact_match == 0].task) == ["quiz/7"]
    assert [one.scores for one in jobs["singly"].explain("quiz/7").rollouts] == [{"exact_match": 0}]

    def reported(way):
        job = client.submit(f"{name}-as-{way}", **specs[way])
        with client.reporter() as reporter:
            for shard in range(specs[way]["shards"]):
                reporter.report_scores(job.id, shard, [{"exact_match": 1}])
        job.result(30)
        return client.evaluations([job.id])[0]

    [ran] = client.evaluations([jobs["singly"].id])
    others = {way: reported(way) for way in ("strict", "loose", "first_half", "later")}
    assert clippool.regressed(others["strict"], ran).tasks[0].task == "quiz/7"
    for same in files, others["strict"], others["first_half"]:
        assert clippool.compare(ran, same).paired
    with pytest.raises(Conflict, match=r"filter 'strict', and .* 'loose'"):
        clippool.compare(ran, others["loose"])
    for earlier in ran, files:
        with pytest.raises(Conflict, match="'quiz' has other documents"):
            clippool.compare(earlier, others["later"])
    bounded = {"metrics": {"exact_match": {"value_range": (0, 1)}}}
    with pytest.raises(Invalid, match="other questions"):
        client.submit(f"{name}-goal", **specs["later"] | bounded, stop={"baseline": others["strict"].job.id})
    with pytest.raises(Invalid, match="another params"):
        client.submit(f"{name}-on", task=tasks["singly"], from_job=ran.job.id, **specs["later"])
    assert "other documents" in specs["refusal"]
