"""`clippool pool` and `clippool report` as real commands."""

import json
from pathlib import Path

import pytest

import clippool
from clippool.model.codec import to_json
from tests.commands import as_csv, as_json, run

pytestmark = pytest.mark.integration

INSPECT_LOG = Path(__file__).parents[1] / "fixtures" / "harness" / "inspect_epochs.eval"
ESTIMATES = [0.3, 0.35, 0.25, 0.4, 0.3, 1.0]
REPORTS = "shard,estimate,precision,n,worker\n" + "".join(
    f"{shard},{estimate},90,20,w{shard % 3}\n" for shard, estimate in enumerate(ESTIMATES)
)


def test_pool_prints_what_the_library_returns(tmp_path):
    (path := tmp_path / "reports (copy 2).csv").write_text(REPORTS)
    code, out, _ = run(
        "pool", path, "--json", "--shards", 8, "--value-range", 0, 1, "--rollouts-per-shard", 10
    )
    workers = ["w0", "w1", "w2"] * 2
    expected = clippool.pool(
        ESTIMATES, 90, 20, workers=workers, total_shards=8, value_range=(0, 1), rollouts_per_shard=10
    )
    assert (code, json.loads(out)) == (0, json.loads(to_json(expected)))


def test_pool_stops_at_an_invalid_row_unless_told_to_skip_it():
    code, out, err = run("pool", "-", stdin=REPORTS + "6,oops,90,20,w0\n")
    assert (code, out) == (1, "")
    assert "standard input: line 8: estimate 'oops' is not a number" in err
    code, out, err = run("pool", "--json", "--skip-invalid", stdin=REPORTS + "6,oops,90,20,w0\n")
    assert (code, json.loads(out)["flags"]["invalid"], json.loads(out)["missing"]) == (0, [[6, 6]], [[6, 6]])


def test_pool_reads_an_archive_from_a_pipe_and_names_the_missing_sample():
    code, out, err = run("pool", "--json", stdin=INSPECT_LOG.read_bytes())
    result = json.loads(out)
    assert (code, result["rollouts"], result["missing"]) == (0, 20, [[5, 5]])
    assert [result["estimate"], result["plain_mean"]] == pytest.approx([13 / 21] * 2)
    assert "missing shards, by their names in the file: 6" in err


def test_pool_does_not_mix_jobs():
    code, _, err = run("pool", stdin="job,shard,score\na,0,1\nb,1,0\n")
    assert code == 1 and "several jobs: a, b" in err


def test_a_reported_file_gives_the_pooled_result_and_its_reports_read_back(cluster, client):
    job = client.submit("file-round-trip", shards=6, deadline_s=600)
    env = cluster.env() | {"CLIPPOOL_TOKEN": cluster.tokens["report"]}
    for _ in range(2):
        assert run("report", "--job", job.id, stdin=REPORTS, env=env)[:2] == (0, "saved 6 reports\n")
    estimate = job.result(timeout=60).estimate
    assert [report.worker for report in job.reports()] == ["w0", "w1", "w2"] * 2
    for content in (REPORTS, client.call("GET", f"/v1/jobs/{job.id}/reports").body):
        assert json.loads(run("pool", "--json", stdin=content)[1])["estimate"] == estimate


def test_a_post_body_spans_jobs_and_a_refusal_names_its_place(cluster, client):
    jobs = [client.submit(f"file-span-{name}", shards=1, deadline_s=600) for name in "ab"]
    names = [jobs[0].id, "file-span-nobody", jobs[1].id]
    reports = [{"job": name, "shard": 0, "estimate": 0.5, "precision": None, "n": 4} for name in names]
    code, out, err = run(
        "report", "--json", stdin=json.dumps({"worker": "w17", "reports": reports}), env=cluster.env()
    )
    receipt = json.loads(out)
    assert (code, receipt["saved"], receipt["unsaved"]) == (1, 2, 1)
    assert (receipt["refused"][0]["place"], receipt["refused"][0]["code"]) == ("record 2", "unknown_job")
    assert "1 report not saved; record 2" in err
    for job in jobs:
        assert job.result(timeout=60).estimate == 0.5
        assert job.reports()[0].worker == "w17"


def test_a_part_of_a_job_with_no_shard_numbers_must_say_where_it_starts(cluster, client):
    job = client.submit("file-parts", shards=16, deadline_s=600, close="manual")
    code, _, err = run("report", INSPECT_LOG, "--job", job.id, env=cluster.env())
    assert code == 1 and "--first-shard" in err
    assert not job.status().progress.counted
    for first in (0, 8):
        assert run("report", INSPECT_LOG, "--job", job.id, "--first-shard", first, env=cluster.env())[0] == 0
    assert job.status().progress.missing == {5, 13}
    job.cancel()
    code, _, err = run(
        "report", "--job", job.id, "--whole-shards", stdin="shard,score\n5,1\n", env=cluster.env()
    )
    assert code == 1 and "line 2: job file-parts closed without this shard" in err


def test_a_bad_token_saves_nothing_and_says_so(cluster):
    env = cluster.env() | {"CLIPPOOL_TOKEN": cluster.tokens["read"]}
    code, out, err = run("report", "--job", "file-no-right", stdin=REPORTS, env=env)
    assert (code, out, err.count("\n") - err.count("plan: ")) == (1, "", 1) and "token" in err


def test_a_groups_name_prints_in_an_ascii_locale():
    env = {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}
    assert list(as_json("pool", stdin="suite,score\nZo\u00eb,1\n", env=env)[0]["by_group"]) == ["Zo\u00eb"]


def test_a_folder_reads_as_its_files_joined(tmp_path):
    header, *rows = REPORTS.splitlines(keepends=True)
    (tmp_path / "rest").mkdir()
    (tmp_path / "first.csv").write_text(header + "".join(rows[:2]))
    (tmp_path / "rest" / "second.CSV").write_text(header + "".join(rows[2:]))
    (tmp_path / "notes.txt").write_text("not scores")
    (tmp_path / ".hidden.csv").write_text("not scores")
    result, notes = as_json("pool", tmp_path, tmp_path / "first.csv")
    assert result == as_json("pool", stdin=REPORTS)[0]
    assert "notes.txt" in notes and "repeated" not in notes


SUITES = as_csv(
    "suite,task_id,epoch,pass,cost",
    [
        (suite, task, epoch, int((task + epoch) % every == 0), task % 7 + every + epoch / 4)
        for suite, every in (("math", 2), ("swe", 5))
        for task in range(30)
        for epoch in range(3)
    ],
)
BOTH = ("--metric", "pass", "--metric", "cost")


def test_the_terminal_shows_each_group_and_metric():
    code, out, _ = run("pool", *BOTH, stdin=SUITES)
    rows = {line.split()[0]: line.split()[1] for line in out.splitlines() if line}
    assert code == 0
    shown = [float(rows[name]) for name in ("math", "swe", "pass", "cost")]
    assert shown == pytest.approx([0.5, 0.2, 0.35, 6.583], rel=0.01)


def test_a_job_with_a_files_spec_gives_the_files_result(cluster, client, name, tmp_path):
    pooled, _ = as_json("pool", *BOTH, "--value-range", 0, 1, stdin=SUITES)
    (spec := tmp_path / "spec.json").write_text(
        run("pool", *BOTH, "--value-range", 0, 1, "--print-spec", stdin=SUITES)[1]
    )
    assert run("submit", name, "--spec", spec, "--deadline-s", 600, env=cluster.env())[0] == 0
    assert run("report", "--job", name, stdin=SUITES, env=cluster.env())[:2] == (0, "saved 60 reports\n")
    result = json.loads(to_json(client.job(name).result(timeout=60)))
    again, _ = as_json("pool", stdin=client.call("GET", f"/v1/jobs/{name}/reports").body)
    for metric in ("pass", "cost"):
        for figure in ("estimate", "stderr", "interval"):
            assert result["metrics"][metric][figure] == pytest.approx(pooled["metrics"][metric][figure])
        assert again["metrics"][metric]["plain_mean"] == pytest.approx(
            pooled["metrics"][metric]["plain_mean"]
        )
    assert result["by_group"]["swe"]["estimate"] == pytest.approx(0.2)
    assert as_json("verify", name, env=cluster.env())[0]["matches"]


def test_a_file_is_not_sent_into_the_wrong_groups(cluster, client, name):
    job = client.submit(name, shards=60, deadline_s=600, groups={"math": range(30), "swe": range(30, 60)})
    code, _, err = run(
        "report",
        "--job",
        name,
        "--metric",
        "pass",
        stdin=SUITES.replace("math,", "math,x").replace("swe,", "swe,a"),
        env=cluster.env(),
    )
    assert code == 1 and "is of group 'swe', but is shard 0, which the job has in 'math'" in err
    assert not job.status().progress.counted
