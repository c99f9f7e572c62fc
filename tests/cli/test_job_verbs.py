"""Each verb as a person or a script runs it, against real nodes."""

import contextlib
import json
import os
import pty
import subprocess
import sys

import numpy as np
import pytest

pytestmark = pytest.mark.integration

COMMAND = [sys.executable, "-m", "clippool"]


@pytest.fixture
def run(cluster):
    def run(*arguments, code=0, **env):
        done = subprocess.run(
            [*COMMAND, *map(str, arguments)],
            env=os.environ | cluster.env() | env,
            capture_output=True,
            text=True,
            timeout=120,
        )
        assert done.returncode == code, done.stderr
        assert "Traceback" not in done.stderr
        return json.loads(done.stdout) if "--json" in arguments and done.stdout else done.stdout + done.stderr

    return run


def report(client, job, estimates, first=0):
    with client.reporter("w1") as reporter:
        reporter.report_many(job, np.arange(len(estimates)) + first, estimates, 100, 20)


def test_a_job_from_submit_to_verify(run, client, name):
    options = [
        "--shards",
        100,
        "--deadline-s",
        600,
        "--value-range",
        -1,
        1e9,
        "--close",
        "manual",
        "--label",
        "a=b=c",
    ]
    spec = run("submit", name, *options, "--json")["spec"]
    assert (spec["shards"], spec["value_range"], spec["labels"]) == (100, [-1, 1e9], {"a": "b=c"})
    report(client, name, [*np.random.default_rng(0).normal(0.3, 0.1, 98), 1e6])
    assert "99%  (99 of 100 shards)" in run("status", name)
    assert "still running after 0.1 s" in run("result", name, "--timeout", 0.1, code=1)
    assert "still running" in run("verify", name, code=1)
    assert run("close", name, "--json")["id"] == name
    final = run("result", name, "--json")
    assert final == json.loads(client.call("GET", f"/v1/jobs/{name}").body)
    assert run("cancel", name, "--json") == run("status", name, "--json") == final
    lines = [
        " ".join(line.split()) for line in run("submit", name, *options, "--wait", "--exist-ok").splitlines()
    ]
    assert lines[0] == f"{name}: final"
    assert lines[1].startswith(f"estimate {final['result']['estimate']:.3f}")
    assert {"missing 1 shard: 99", "downweighted 1 shard: 98"} <= set(lines)
    verdict = {
        "id": name,
        "matches": True,
        "reports": 99,
        "mismatches": [],
        "recompute_with": None,
        "outdated": [],
    }
    assert run("verify", name, "--json") == verdict
    assert "matches its 99 counted reports" in run("verify", name)


def test_incomplete_and_cancelled_exit_3_and_can_be_taken_over(run, client, name):
    client.submit(name, shards=4, deadline_s=2, rollouts_per_shard=20)
    report(client, name, [0.1, 0.2, 0.3])
    assert f"--from {name}" in run("result", name, code=3)
    assert run("status", name, "--json", code=3)["result"]["estimate"] is None
    assert "no estimate" in run("compare", name, name, code=3)
    for new in (f"{name}-a", f"{name}-b"):
        resumed = run("submit", new, "--from", name, "--deadline-s", 600, "--json")
        assert (resumed["progress"]["missing"], resumed["spec"]["rollouts_per_shard"]) == ([[3, 3]], 20)
    report(client, f"{name}-a", [0.4], first=3)
    assert run("close", f"{name}-a", "--wait", "--json")["result"]["estimate"] == pytest.approx(0.25)
    assert "cancelled" in run("cancel", f"{name}-b")
    assert run("result", f"{name}-b", "--json", code=3)["status"] == "cancelled"


def test_compare_pairs_shards_and_leaves_out_a_liar(run, client, name):
    rng = np.random.default_rng(0)
    a = rng.normal(0, 1, 200)
    b = a + rng.normal(0.05, 0.05, 200)
    b[7] = 1e9
    for job, estimates in [(f"{name}-a", a), (f"{name}-b", b), (f"{name}-c", b[:100])]:
        client.submit(job, shards=len(estimates), deadline_s=600)
        report(client, job, estimates)
        client.job(job).result(60)
    paired = run("compare", f"{name}-a", f"{name}-b", "--json")
    assert (paired["pairs"], paired["left_out"]) == (199, [[7, 7]])
    assert paired["difference"] == pytest.approx(np.delete(b - a, 7).mean())
    assert f"{name}-a is lower" in run("compare", f"{name}-b", f"{name}-a")
    assert "no clear difference" in run("compare", f"{name}-a", f"{name}-b", "--unpaired")
    assert "unpaired" in run("compare", f"{name}-a", f"{name}-c")


def test_jobs_pages_and_keeps_a_teams_text_as_text(run, client, name):
    client.submit(f"{name}-1", shards=1, deadline_s=600)
    client.submit(f"{name}-2", shards=1, deadline_s=600, labels={"note": "[red]\x1b[2J\nfake"})
    assert r"note=[red]\x1b[2J\nfake" in run("jobs", "--limit", 1).splitlines()[1]
    page = run("jobs", "--limit", 1, "--json")
    assert run("jobs", "--cursor", page["next"], "--json")["jobs"][0]["id"] == f"{name}-1"


def test_a_spec_file_as_an_editor_saves_it(run, name, tmp_path):
    path = tmp_path / "spec.json"
    path.write_text('{"shards": 5,\r\n "deadline_s": 60, "labels": {"é": "ü"}}\r\n', encoding="utf-8-sig")
    spec = run(
        "submit", name, "--spec", path, "--shards", 6, "--task", "m:f", "--params", '{"k": 1}', "--json"
    )["spec"]
    assert (spec["shards"], spec["labels"], spec["params"]) == (6, {"é": "ü"}, {"k": 1})


SIZED = ["submit", "j", "--shards", 1, "--deadline-s", 1]


@pytest.mark.parametrize(
    ("arguments", "env", "code", "message"),
    [
        (["status", "absent"], {}, 1, "absent"),
        (["status", "a b"], {}, 1, "job id"),
        (["jobs"], {"CLIPPOOL_URL": ""}, 1, "set CLIPPOOL_URL"),
        (["jobs"], {"CLIPPOOL_TOKEN": "wrong"}, 1, "refused the token"),
        (["submit", "j", "--shards", 1], {}, 2, "--deadline-s"),
        ([*SIZED, "--label", "x"], {}, 2, "KEY=VALUE"),
        ([*SIZED, "--min-coverage", 98], {}, 1, "min_coverage"),
        ([*SIZED, "--params", "{"], {}, 1, "--params"),
        ([*SIZED, "--spec", "absent.json"], {}, 1, "absent.json"),
        (["result"], {}, 2, "JOB"),
    ],
)
def test_mistakes_get_a_short_message_and_their_exit_code(run, arguments, env, code, message):
    output = run(*arguments, code=code, **env)
    assert message in output
    assert code == 2 or len(output.splitlines()) == 1


def test_a_terminal_shows_progress_while_the_output_stays_json(cluster, client, name):
    client.submit(name, shards=10, deadline_s=600, close="manual")
    report(client, name, [0.5] * 4)
    screen, terminal = pty.openpty()
    env = os.environ | cluster.env() | {"TERM": "xterm", "COLUMNS": "120"}
    with subprocess.Popen(
        [*COMMAND, "result", name, "--json"], env=env, stdout=subprocess.PIPE, stderr=terminal
    ) as verb:
        os.close(terminal)
        shown = b""
        while b"4/10" not in shown:
            shown += os.read(screen, 4096)
        report(client, name, [0.5] * 6, first=4)
        with contextlib.suppress(OSError):
            while os.read(screen, 4096):
                pass
        assert json.load(verb.stdout)["status"] == "final"
    os.close(screen)
    assert verb.returncode == 0


def test_start_up_loads_nothing_heavy():
    heavy = "{'numpy', 'aiohttp', 'grpc', 'cryptography', 'rich.console'}"
    code = f"import sys, clippool.cli, clippool.client; print(sorted({heavy} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "[]"


def test_every_new_spec_field_is_an_option(run, client, name):
    options = """--shards 20 --deadline 600 --group even=0-18:2 --group odd=1-9:2,11,13-19:2
        --assignment unknown --weighting shards --task a:f --task-version v2 --priority 5 --max-attempts 7"""
    run("submit", name, *options.split())
    spec = client.job(name).cancel().spec
    assert spec.group_index().tolist() == [0, 1] * 10
    assert (spec.assignment, spec.weighting) == ("unknown", "shards")
    assert (spec.task_version, spec.priority, spec.max_attempts) == ("v2", 5, 7)
    for option, value in [("--group", "0-9"), ("--group", "a=1..3"), ("--metric", "pass=1")]:
        assert "must be" in run("submit", name, "--shards", 20, "--deadline", 9, option, value, code=2)


def test_a_job_waits_for_close_and_a_later_one_leaves_reports_out(run, client, name):
    run("submit", name, "--shards", 100, "--deadline", 600)
    report(client, name, [0.5] * 99)
    assert "`close`" in run("status", name)
    assert "`close`" in run("result", name, "--timeout", 0.1, code=1)
    assert "not both" in run("close", name, "--expect", 99, "--expect-shards", "0-98", code=2)
    assert run("close", name, "--expect-shards", "0-98", "--wait", "--json")["status"] == "final"
    job = run("submit", f"{name}-2", "--from", name, "--without-shards", "3,10-19", "--json")
    assert job["progress"]["missing"] == [[3, 3], [10, 19], [99, 99]]
    job = run("submit", f"{name}-3", "--from", name, "--without-worker", "w1", "--json")
    assert job["progress"]["counted"] == []
