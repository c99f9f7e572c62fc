"""Files that are reported in parts give what `pool` gives for the whole, or fail before sending anything."""

import hashlib
import json

import pytest

from tests.commands import as_csv, as_json, run

pytestmark = pytest.mark.integration

STAMP = "2026-01-01T00-00-00.000000"


def write_lm_eval(folder, tasks, stamp=STAMP, results="results", salt="", **more):
    """Returns each task's samples file."""
    folder.mkdir(exist_ok=True)
    for task, scores in tasks.items():
        records = (
            {"doc_id": id, "resps": [], "filter": "none", "metrics": ["acc"], "acc": score}
            | {"doc_hash": hashlib.sha256(f"{task} {id} {salt}".encode()).hexdigest()}
            for id, score in enumerate(scores)
        )
        (folder / f"samples_{task}_{stamp}.jsonl").write_text("\n".join(map(json.dumps, records)))
    totals = {task: {"acc,none": sum(own) / len(own), "sample_len": len(own)} for task, own in tasks.items()}
    (folder / f"{results}_{stamp}.json").write_text(json.dumps({"results": totals, "model_name": "m"} | more))
    return [folder / f"samples_{task}_{stamp}.jsonl" for task in tasks]


@pytest.fixture
def submit(cluster, client, name, tmp_path):
    def submit(*arguments):
        (spec := tmp_path / "spec").write_text(run("pool", "--print-spec", *arguments)[1])
        code, _, error = run("submit", name, "--spec", spec, "--deadline-s", 600, env=cluster.env())
        assert not code, error
        return client.job(name)

    return submit


@pytest.fixture
def report(cluster, name):
    return lambda *arguments, stdin="": run(
        "report", "--job", name, *arguments, stdin=stdin, env=cluster.env()
    )


def test_each_lm_eval_task_lands_in_its_own_shards(submit, report, tmp_path):
    parts = write_lm_eval(tmp_path / "m", {"easy": [1] * 12, "hard": [0] * 8})
    job = submit(tmp_path / "m")
    [other] = write_lm_eval(tmp_path / "other", {"other": [1] * 4})
    assert "no shard named" in report(other)[2]
    assert [report(part)[0] for part in parts] == [0, 0]
    assert not job.status().progress or not job.status().progress.missing
    assert {name: one.estimate for name, one in job.result(timeout=60).by_group.items()} == {
        "easy": 1,
        "hard": 0,
    }


def test_one_file_an_epoch_is_refused_until_all_are_given(submit, report, tmp_path):
    parts = [tmp_path / "a.csv", tmp_path / "b.csv"]
    for epoch, path in enumerate(parts, 1):
        path.write_text(
            as_csv("task_id,epoch,score", [(f"t{at}", epoch, int(at < 4 * epoch)) for at in range(10)])
        )
    job = submit(*parts)
    code, _, error = report(parts[0])
    assert code and "1 of the 2 rollouts" in error and not job.status().progress.counted
    assert report(*parts)[0] == 0
    assert job.result(timeout=60).estimate == pytest.approx(0.6)


def as_lines(header, rows):
    return "\n".join(json.dumps(dict(zip(header.split(","), row, strict=True))) for row in rows)


@pytest.mark.parametrize("write", [as_csv, as_lines])
@pytest.mark.parametrize("heading", ["epoch", "note"])
def test_a_job_that_plans_no_rollouts_is_not_final_on_what_may_be_a_part(
    client, name, report, write, heading
):
    job = client.submit(name, shards=2, deadline_s=600)
    rows = [(shard, epoch, epoch - 1) for shard in range(2) for epoch in (1, 2)]
    for part in rows[::2], rows:
        code, _, error = report(stdin=write(f"shard,{heading},score", part))
        assert code and "--whole-shards" in error and not job.status().progress.counted
    assert report("--whole-shards", stdin=write(f"shard,{heading},score", rows))[0] == 0
    assert job.result(timeout=60).estimate == 0.5


@pytest.mark.parametrize(("fields", "options"), [({"rollouts_per_shard": 1}, []), ({}, ["--whole-shards"])])
def test_a_run_of_one_epoch_goes_once_that_is_said(client, name, report, fields, options):
    job = client.submit(name, shards=2, deadline_s=600, **fields)
    assert report(*options, stdin="shard,epoch,score\n0,1,0\n1,1,1\n")[0] == 0
    assert job.result(timeout=60).estimate == 0.5


@pytest.mark.parametrize("again", [[], ["--metric", "acc,flexible"]])
@pytest.mark.parametrize(
    "choice", [["--filter", "flexible", "--metric", "acc"], ["--metric", "acc,flexible"]]
)
def test_a_printed_spec_keeps_its_filter(submit, report, tmp_path, choice, again):
    records = (
        {"doc_id": at, "resps": [], "filter": name, "metrics": ["acc"], "acc": int(at < passes)}
        for name, passes in (("strict", 1), ("flexible", 3))
        for at in range(4)
    )
    (path := tmp_path / "samples.jsonl").write_text("\n".join(map(json.dumps, records)))
    job = submit(path, *choice)
    for mixed in ["--metric", "f1,strict"], ["--filter", "strict"]:
        code, _, said = report(path, "--metric", "acc,flexible", *mixed)
        assert code and "one filter" in said
    assert report(path, *again)[0] == 0
    assert job.result(timeout=60).estimate == 0.75


def test_a_printed_spec_keeps_its_choice_of_rows(submit, report, tmp_path):
    rows = [(f"t{at}", seed, int(seed == 7)) for at in range(4) for seed in (7, 8)]
    (path := tmp_path / "all.csv").write_text(as_csv("task_id,seed,score", rows))
    job = submit(path, "--where", "seed=7")
    assert report(stdin=as_csv("task_id,seed,score", rows[:4]))[0] == 0
    assert report(path, "--where", "task_id=t2")[0] == 0
    assert report(stdin="task_id,score\nt3,1\n")[0] == 0
    assert job.result(timeout=60).estimate == 1


def test_rollouts_that_a_jobs_own_spec_plans_are_not_lost_in_silence(client, name, report):
    job = client.submit(name, shards=50, rollouts_per_shard=2, deadline_s=600, close="hold")
    rows = [(shard, epoch, epoch) for epoch in range(2) for shard in range(50)]
    assert "--whole-shards" in report(stdin=as_csv("shard,epoch,score", rows[:50]))[2]
    assert "sent as unscored" in report(stdin=as_csv("shard,epoch,score", rows[:-1]))[2]
    assert job.status().progress.short == {49}
    assert report("--whole-shards", stdin=as_csv("shard,epoch,score", rows[:50]))[0] == 0


@pytest.mark.parametrize("metric", ["rating", "cost"])
def test_a_score_outside_the_jobs_range_is_an_invalid_row(client, name, report, metric):
    metrics = {"rating": {"value_range": [1, 10]}, "cost": {"value_range": [1, 10]}}
    job = client.submit(name, shards=1, deadline_s=600, metrics=metrics)
    text = as_csv("shard,rating,cost", [(0, 8, 8)] * 3 + [(0, -1, 8) if metric == "rating" else (0, 8, -1)])
    code, _, error = report(stdin=text)
    assert code and "line 5" in error and not job.status().progress.counted


def test_a_printed_spec_ends_with_as_many_unscored_rollouts_as_its_files_have(submit, report, tmp_path):
    rows = [(f"t{at // 5}", at % 5, None if at % 10 == 7 else at % 3) for at in range(50)]
    (path := tmp_path / "scores.csv").write_text(as_csv("task_id,epoch,score", rows))
    job = submit(path)
    assert job.status().spec.min_coverage < 0.9 and report(path)[0] == 0
    assert job.result(timeout=60).estimate == pytest.approx(as_json("pool", path)[0]["estimate"])


def test_rows_with_a_job_column_go_by_each_jobs_own_names(cluster, client, name):
    long = "deep/" * 30
    names = {f"{name}-1": ["b", long], f"{name}-2": [long, "b"]}
    jobs = [
        client.submit(id, shards=2, deadline_s=600, shard_names=own, rollouts_per_shard=1)
        for id, own in names.items()
    ]
    text = as_csv("job,task_id,score", [(id, task, int(task == "b")) for id in names for task in (long, "b")])
    assert run("report", stdin=text, env=cluster.env())[:2] == (0, "saved 4 reports\n")
    for job in jobs:
        job.wait(60)
    assert [[one.estimate for one in job.reports()] for job in jobs] == [[1, 0], [0, 1]]


def test_a_metric_is_sent_as_the_one_that_the_job_spells_otherwise(client, name, report):
    job = client.submit(
        name, shards=2, deadline_s=600, metrics={"pass": {}, "cost": {}}, rollouts_per_shard=1
    )
    assert report("--metric", "Cost", stdin="Shard,Pass,Cost\n0,1,0.05\n")[0] == 0
    job.cancel()
    assert list(job.reports()[0].metrics) == ["cost"]


@pytest.mark.parametrize("fields", [{"metrics": {"pass": {}}}, {}])
def test_a_token_that_cannot_read_the_job_sends_one_metric(cluster, client, name, fields):
    job = client.submit(name, shards=1, deadline_s=600, **fields)
    env = cluster.env() | {"CLIPPOOL_TOKEN": cluster.tokens["report"]}
    command = "report", "--job", name, "--metric", "pass"
    for part in "shard,epoch,pass\n0,1,0\n0,2,0\n", "shard,pass\n0,0\n":
        code, _, error = run(*command, stdin=part, env=env)
        assert (code, "--whole-shards" in error) == (1, True)
    assert run(*command, "--whole-shards", stdin="shard,pass\n0,1\n", env=env)[0] == 0
    assert job.result(timeout=60).estimate == 1


def test_a_file_that_another_replaces_does_not_go_alone(submit, report, tmp_path):
    [first] = write_lm_eval(tmp_path / "m", {"quiz": [0, 0]})
    write_lm_eval(tmp_path / "m", {"quiz": [1, 1]}, "2026-01-02T00-00-00.000000")
    job = submit(tmp_path / "m")
    code, _, error = report(first)
    assert code and "in one command" in error and not job.status().progress.counted
    assert report(tmp_path / "m")[0] == 0
    assert job.result(timeout=60).estimate == 1


def test_scores_that_a_closed_job_did_not_count_are_not_called_saved(client, name, report):
    job = client.submit(name, shards=2, deadline_s=600, rollouts_per_shard=1)
    first, second = "shard,score\n0,0\n1,1\n", "shard,score\n0,1\n1,1\n"
    assert report(stdin=first)[0] == 0
    job.wait(60)
    assert report(stdin=first)[:2] == (0, "saved 2 reports\n")
    code, _, error = report(stdin=second)
    assert code and "line 2" in error and "closed with other scores" in error


def test_a_part_whose_two_id_columns_both_fit_the_jobs_names_is_refused(client, name, report, tmp_path):
    rows = [(suite, shard, 2 - shard, shard) for suite in ("math", "swe") for shard in range(3)]
    (path := tmp_path / "scores.csv").write_text(as_csv("suite,shard,task_id,score", rows))
    client.submit(name, deadline_s=600, **json.loads(run("pool", "--print-spec", path)[1]) | {"params": None})
    part = as_csv("suite,shard,task_id,score", rows[:3])
    assert "--shard-by" in report(stdin=part)[2]
    assert report("--shard-by", "shard", stdin=part)[0] == 0


def test_a_task_without_the_jobs_first_metric_is_sent_alone(submit, report, tmp_path):
    first, second = write_lm_eval(tmp_path / "m", {"a": [1, 1, 0, 1], "b": [0, 0, 1, 0]})
    second.write_text(second.read_text().replace('"acc"', '"match"'))
    job = submit(tmp_path / "m")
    assert [report(part)[0] for part in (second, first)] == [0, 0]
    assert {name: one.estimate for name, one in job.result(timeout=60).metrics.items()} == {
        "acc": 0.75,
        "match": 0.25,
    }


def test_ids_that_are_numbers_do_not_override_a_shard_column(client, name, report):
    job = client.submit(name, shards=2, deadline_s=600, shard_names=["1", "0"], rollouts_per_shard=1)
    assert "--first-shard 0" in report(stdin="shard,sample_id,score\n0,0,0\n1,1,1\n")[2]
    assert report(stdin="shard,sample_id,score\n0,0,0\n1,0,1\n")[0] == 0
    job.wait(60)
    assert [one.estimate for one in job.reports()] == [0, 1]


def test_a_printed_spec_keeps_that_the_last_repeat_counts(submit, report, tmp_path):
    rows = [(shard, estimate, 10, 5) for estimate in (0.1, 0.5) for shard in range(3)]
    (path := tmp_path / "reports.csv").write_text(as_csv("shard,estimate,precision,n", rows))
    job = submit(path, "--repeats", "last")
    assert report(path)[0] == 0
    assert job.result(timeout=60).estimate == pytest.approx(0.5)


def test_a_closed_job_takes_its_own_reports_again_and_no_others(submit, report, tmp_path):
    def file(*estimates):
        rows = [(shard, at, one, 10, 5) for at, one in enumerate(estimates) for shard in range(3)]
        return as_csv("shard,attempt,estimate,precision,n", rows)

    (path := tmp_path / "reports.csv").write_text(file(0.1, 0.2))
    job = submit(path)
    assert report(path)[0] == 0
    job.wait(60)
    assert report(path)[0] == 0
    code, _, error = report("--whole-shards", stdin=file(0.9))
    assert code and "closed with other scores" in error


def test_a_part_does_not_pass_off_the_column_that_the_whole_left_out(submit, report, tmp_path):
    (path := tmp_path / "all.csv").write_text(as_csv("task_id,score,judge", [("a", 0, 1), ("b", 0, 1)]))
    submit(path, "--metric", "judge")
    code, _, error = report(stdin=as_csv("task_id,score", [("a", 0)]))
    assert code and "judge" in error
    assert report(stdin=as_csv("task_id,judge", [("a", 1)]))[0] == 0


def test_quotes_that_would_swallow_rows_of_a_tsv_are_refused():
    rows = 'task_id\tanswer\tscore\na\t"it begins\t1\nb\tplain\t0\nc\tit is 5"\t0\n'
    code, _, error = run("pool", stdin=rows)
    assert code and "line 2" in error and "quote" in error
    assert run("pool", stdin='task_id\tanswer\tscore\na\t"two\nlines"\t1\nb\tplain\t0\n')[0] == 0
    assert run("pool", stdin='task_id\tscore\tanswer\na\t1\t"42\n"\nb\t0\tplain\n')[0] == 0
    assert run("pool", stdin='id\tanswer\tscore\na\t"\tif x:\n\t\treturn\n\tpass"\t1\nb\tplain\t0\n')[0] == 0


def test_a_closed_job_takes_no_other_scores_for_a_later_metric(client, name, report):
    job = client.submit(
        name, shards=2, deadline_s=600, metrics={"pass": {}, "cost": {}}, rollouts_per_shard=1
    )
    first = "shard,pass,cost\n0,0,3\n1,1,4\n"
    assert report(stdin=first)[0] == 0
    job.wait(60)
    assert report(stdin=first)[:2] == (0, "saved 2 reports\n")
    code, _, error = report(stdin=first.replace("4", "9"))
    assert code and "line 3" in error and "closed with other scores" in error


@pytest.mark.parametrize("kind", ["log", "task_id", "shard"])
def test_one_run_of_two_is_refused_whatever_its_format(client, name, report, tmp_path, kind):
    job = client.submit(name, shards=4, rollouts_per_shard=2, deadline_s=600)
    if kind == "log":
        [path] = write_lm_eval(tmp_path, {"quiz": [1] * 4})
    else:
        (path := tmp_path / "run.json").write_text(json.dumps([{kind: at, "scores": [1]} for at in range(4)]))
    code, _, error = report(path)
    assert code and "1 of the 2 rollouts" in error and not job.status().progress.counted
    assert report(path, "--whole-shards")[0] == 0


def test_lists_of_a_smaller_shard_fit_a_job_of_uneven_shards(client, name, report):
    job = client.submit(name, shards=2, max_rollouts_per_shard=2, deadline_s=600)
    assert report(stdin=json.dumps([{"shard": 0, "scores": [1, 1]}, {"shard": 1, "scores": [1]}]))[0] == 0
    assert job.result(timeout=60).rollout_coverage == 1


def test_a_printed_spec_keeps_its_column_of_shards(submit, report, tmp_path):
    rows = [(at // 2, f"t{at}", epoch, int(at < 4)) for at in range(8) for epoch in (1, 2)]
    (path := tmp_path / "all.csv").write_text(as_csv("shard,task,epoch,score", rows))
    job = submit(path, "--shard-by", "task")
    assert report(stdin=as_csv("task_id,epoch,score", [row[1:] for row in rows[:2]]))[0] == 0
    assert report(path)[:2] == (0, "saved 8 reports\n")
    assert job.result(timeout=60).estimate == 0.5


def test_an_option_of_shards_may_be_repeated(cluster, client, name, report):
    job = client.submit(name, shards=4, rollouts_per_shard=1, deadline_s=600, close="hold")
    report(stdin="shard,score\n0,0\n1,0\n2,0\n3,0\n")
    assert run("redo", name, "--shard", 0, "--shard", 1, env=cluster.env())[0] == 0
    assert list(job.status().progress.counted) == [2, 3]
    job.cancel()
    without = ("--without-shards", 2, "--without-shards", 3)
    assert run("submit", f"{name}2", "--from", name, *without, env=cluster.env())[0] == 0
    assert not client.job(f"{name}2").status().progress.counted


def test_a_printed_spec_says_which_id_names_the_tasks(submit, report, tmp_path):
    rows = [(f"p{at}", draw, at % 2) for at in range(4) for draw in range(3)]
    (path := tmp_path / "all.csv").write_text(as_csv("problem_id,sample_id,score", rows))
    submit(path, "--shard-by", "problem_id")
    assert report(path)[:2] == (0, "saved 4 reports\n")
