"""Files as harnesses and spreadsheets save them, which must be neither refused nor misread."""

import json
import random

import numpy as np
import pytest

from clippool import Client, Conflict, Invalid, compare, gate, read_files
from clippool.analysis.audit import pool_reports
from clippool.analysis.evaluation import Evaluation
from clippool.model.job import Job
from clippool.model.report import CountedReport, packed
from clippool.model.spec import Spec, key_of
from tests.commands import run
from tests.formats.test_agents import write

IDS = [f"a__b-{at}" for at in range(20)]
PASSED = IDS[:8], IDS[2:14]


def as_json(*words, **options):
    code, out, error = run(*words, "--json", **options)
    assert code == 0, error
    return json.loads(out)


@pytest.fixture
def swe_bench(tmp_path):
    """Two runs as the leaderboard lists them, and as their own reports."""
    lists = [write(tmp_path / f"{at}.json", {"no_generation": [], "resolved": PASSED[at]}) for at in (0, 1)]
    whole = [write(tmp_path / f"all{at}.json", {id: id in PASSED[at] for id in IDS}) for at in (0, 1)]
    return lists, whole


def test_leaderboard_lists_compare_as_their_whole_reports_do(swe_bench):
    lists, whole = ([read_files(path, shards=20) for path in own] for own in swe_bench)
    right = compare(*whole)
    for pair in lists, (lists[0], whole[1]), (whole[0], lists[1]):
        found = compare(*pair)
        assert (found.pairs, found.only_in_a, found.interval) == (20, 0, pytest.approx(right.interval))
        assert {one.name for one in found.changed} == {*IDS[:2], *IDS[8:14]}
        assert gate(found, 0.5)


def test_a_list_pairs_with_no_other_benchmark(swe_bench, tmp_path):
    others = [f"c__d-{at}" for at in range(20)]
    reports = [
        {"no_generation": [], "resolved": others[:12]},
        {id: at < 12 for at, id in enumerate(others)},
        dict.fromkeys(IDS[:10], True),
    ]
    for report, shards in zip(reports, [20, None, None], strict=True):
        other = read_files(write(tmp_path / "other.json", report), shards=shards)
        with pytest.raises(Conflict, match="different tasks"):
            compare(read_files(swe_bench[0][0], shards=20), other)


def test_two_lists_of_one_model_are_two_rollouts_of_each_instance(swe_bench):
    lists, whole = (read_files(*own, shards=20, repeats="rollouts").result for own in swe_bench)
    assert (lists.estimate, lists.stderr) == pytest.approx((whole.estimate, whole.stderr))


@pytest.mark.integration
@pytest.mark.parametrize("spec_of", [0, 1], ids=["a list", "a whole report"])
def test_one_spec_takes_either_list(swe_bench, cluster, client, name, tmp_path, spec_of):
    (spec := tmp_path / "spec").write_text(
        run("pool", swe_bench[spec_of][0], "--shards", 20, "--print-spec")[1]
    )
    for at, path in enumerate(swe_bench[0]):
        assert run("submit", f"{name}{at}", "--spec", spec, "--deadline-s", 600, env=cluster.env())[0] == 0
        assert run("report", path, "--job", f"{name}{at}", env=cluster.env())[0] == 0
        client.job(f"{name}{at}").result(60)
    right = compare(*map(read_files, swe_bench[1]))
    assert compare(*client.evaluations([f"{name}0", f"{name}1"])).interval == pytest.approx(right.interval)


def test_a_masked_gym_rollout_with_no_indices_is_unscored(tmp_path):
    rows = [{"task_id": at, "reward": float(at < 4)} for at in range(6)]
    rows[4]["mask_sample"], rows[5]["_ng_failure_class"] = True, "timeout"
    rows[0]["_ng_failure_class"], rows[1]["_ng_failure_class"] = float("nan"), "NA"
    (table := tmp_path / "rollouts.csv").write_text(
        "task_id,reward,mask_sample\n" + "".join(f"{at},{int(at < 4)},{at >= 4}\n" for at in range(6))
    )
    for path in write(tmp_path / "rollouts.jsonl", *rows), table:
        result = read_files(path).result
        assert (result.estimate, list(result.missing)) == (1, [4, 5])


def test_promptfoos_tests_may_have_several_policies_but_one_test_may_not(tmp_path):
    rows = [{"testIdx": at, "provider": "m", "score": 1, "metadata": {"policy": f"p{at}"}} for at in range(4)]
    assert read_files(write(tmp_path / "out.jsonl", *rows)).result.estimate == 1
    with pytest.raises(Invalid, match=r"metadata\.policy"):
        read_files(write(tmp_path / "out.jsonl", *rows, rows[0] | {"metadata": {"policy": "other"}}))


@pytest.mark.parametrize(
    "text",
    [
        "task;tag\na;x\nb;x\nc;x\n",
        "Task ID\tTag\r\na\tx\r\n\r\nb\tx\r\nc\tx",
        "Our tags, by hand\n\ntag,task,note\nx,a,\nx,b,\nx,c,\n",
        "id,task,tag\n1,a,x\n2,b,x\n3,c,x\nd,absent,x\n",
        "task,tag\na,x\nB,X.\nc,x\n",
    ],
)
@pytest.mark.integration
def test_a_file_of_tags_is_read_as_one_of_scores_is(tmp_path, text):
    (scores := tmp_path / "scores.csv").write_text("task_id;score\na;1\nb;0\nc;1\nd;0\n")
    (tags := tmp_path / "tags.csv").write_text(text)
    by_tag = as_json("figures", scores, "--tags", tags)["mean"]["by_tag"]
    assert {tag: one["tasks"] for tag, one in by_tag.items()} == {"x": 3}


@pytest.mark.integration
def test_tags_name_lm_evals_documents_by_their_ids(tmp_path):
    def samples(task):
        rows = (
            {
                "doc_id": at,
                "doc_hash": f"{task}{at}",
                "filter": "none",
                "metrics": ["acc"],
                "acc": int(at < 3),
            }
            for at in range(8)
        )
        totals = {"results": {one: {"acc,none": 3 / 8} for one in ("quiz", task)}}
        write(tmp_path / "run" / "results_2026-01-01T00-00-00.0.json", totals)
        return write(tmp_path / "run" / f"samples_{task}_2026-01-01T00-00-00.0.jsonl", *rows)

    def tagged(text):
        (tags := tmp_path / "tags.csv").write_text(text)
        return "figures", tmp_path / "run", "--tags", tags

    samples("quiz")
    assert as_json(*tagged("doc_id,tag\n0,x\n1,x\n2,x\n"))["mean"]["by_tag"]["x"]["estimate"] == 1
    both = "task,doc_id,tag\nquiz,0,x\nquiz,1,x\nquiz,2,x\nexam,5,x\n"
    assert as_json(*tagged(both))["mean"]["by_tag"]["x"]["tasks"] == 3
    samples("exam")
    assert "'0' may be" in run(*tagged("doc_id,tag\n0,x\n1,x\n2,x\n"))[2]
    found = as_json(*tagged("task,doc_id,tag\nquiz,0,x\nquiz,1,x\nexam,2,x\n"))["mean"]["by_tag"]["x"]
    assert (found["estimate"], found["tasks"]) == (1, 3)


@pytest.mark.parametrize("tasks", [["quiz"], ["exam", "quiz"]])
def test_an_lm_eval_job_pairs_with_the_harnesss_own_files(tmp_path, tasks):
    for task in tasks:
        rows = (
            {"doc_id": at, "doc_hash": f"{task}{at}", "filter": "none", "metrics": ["acc"], "acc": at % 2}
            for at in range(12)
        )
        write(tmp_path / f"samples_{task}_2026-01-01T00-00-00.0.jsonl", *rows)
    totals = {"results": {task: {"acc,none": 0.5} for task in tasks}}
    write(tmp_path / "results_2026-01-01T00-00-00.0.json", totals)

    def job(tasks):
        names = [f"{task}/{at}" for task in tasks for at in range(12)]
        groups = {task: [(12 * at, 12 * at + 11)] for at, task in enumerate(tasks)} if tasks[1:] else None
        spec = Spec(len(names), 60, shard_names=names, groups=groups)
        reports = [CountedReport(at, 0, at % 2, None, 1, "w") for at in range(len(names))]
        result = pool_reports(spec, reports)
        return Evaluation.of(Job(id="job", status="final", spec=spec, accepted_at="", result=result), reports)

    found = compare(read_files(tmp_path), job(tasks))
    assert (found.pairs, found.changed, found.only_in_a) == (12 * len(tasks), [], 0)
    with pytest.raises(Conflict, match="different tasks"):
        compare(read_files(tmp_path), job(["other"]))


@pytest.mark.integration
def test_a_misspelt_row_is_no_further_model(tmp_path):
    rows = [f"{model},{task},{task % 2}\n" for model in ("gpt", "llama") for task in range(8)]
    (path := tmp_path / "all.csv").write_text("model,task_id,score\n" + "".join(rows[:-1]) + "Llama.,7,0\n")
    code, _, error = run("rank", path, "--split-by", "model")
    assert code == 1 and "'llama' and 'Llama.', which look alike" in error and "line 17" in error


@pytest.mark.integration
@pytest.mark.parametrize("lacking", ["even sizes", "shard_names"])
def test_a_job_cuts_a_worker_that_shared_a_files_tasks_as_pool_does(cluster, client, name, tmp_path, lacking):
    rng = np.random.default_rng(1)
    rows = [
        f"{task},{at},w{(worker := rng.integers(10))},{int(worker == 0 or rng.random() < 0.3)}\n"
        for task in range(200)
        for at in range(10 - (lacking == "even sizes") * (task % 3))
    ]
    (path := tmp_path / "scores.csv").write_text("task_id,rollout,worker,score\n" + "".join(rows))
    spec = {key: value for key, value in as_json("pool", path, "--print-spec").items() if key != lacking}
    job, pooled = client.submit(name, deadline_s=600, **spec), as_json("pool", path)
    assert run("report", path, "--job", name, env=cluster.env())[0] == 0
    result = job.result(60)
    assert (result.suspect_workers, result.estimate) == (["w0"], pytest.approx(pooled["estimate"]))
    assert run("verify", name, env=cluster.env())[0] == 0


@pytest.mark.parametrize("seed", range(4))
def test_a_job_has_the_interval_of_its_file_where_workers_share_tasks(cluster, client, name, tmp_path, seed):
    rng = random.Random(seed)
    rows = [
        f"t{task:02},{epoch},{name}{(worker := rng.randrange(5))},{int(worker and rng.random() < 0.7)}\n"
        for task in range(30)
        for epoch in range(2)
    ]
    rng.shuffle(rows)
    (path := tmp_path / "scores.csv").write_text("task_id,epoch,worker,score\n" + "".join(rows))
    job = client.submit(name, deadline_s=600, **as_json("pool", path, "--print-spec"))
    assert run("report", path, "--job", name, env=cluster.env())[0] == 0
    assert job.result(60).interval == pytest.approx(as_json("pool", path)["interval"])


@pytest.mark.integration
def test_a_job_token_cannot_say_who_ran_its_rollouts(cluster, client, name):
    job = client.submit(name, shards=1, deadline_s=600)
    with (
        Client(cluster.urls, job.token(shards=[0], worker="box", ttl_s=600)) as sandbox,
        sandbox.reporter() as reporter,
    ):
        record = packed(1).pack(key_of(name), 0, 0, 0, 0, 0, 0.5, 4, 2)
        reporter.report_records(record, scores=[1, 0], others=["framed"], ran_by=["box", "framed"])
    job.result(60)
    assert [(one.worker, one.others, one.ran_by) for one in job.reports()] == [("box", (), ())]
