"""The single rollouts and lost draws that release 0.15 stored stay as they are, and open jobs carry on.

`drawn_jobs` made these jobs. The tests use only the SDK, HTTP and the commands.
"""

import json
import os
import subprocess
from collections import Counter
from contextlib import ExitStack

import pytest

import clippool
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster
from tests.migration import stories
from tests.migration.stored import from_fixture, unpack
from tests.node.harness import cli, command

pytestmark = pytest.mark.integration

FIXTURE = "cluster-0.15.tar.xz"
OPEN_TASKS = "drawing", "yielding"


def promised_in(folder):
    return json.loads((folder / "promised.json").read_text())["drawn"]


def body_of(client, job):
    return client.call("GET", f"/v1/jobs/{job}").body.decode()


def check_closed(client, promised):
    for job, body in promised["bodies"].items():
        assert body_of(client, job) == body
        assert stories.rollouts_of(client.job(job)) == promised["rollouts"][job]


def check_half_closed(client, promised):
    """A result that a majority had accepted keeps its bytes. Any other may be made again."""
    for name, then in promised["half"].items():
        result = (job := client.job(name)).result(timeout=stories.PATIENCE_S)
        assert stories.rollouts_of(job) == then["rollouts"]
        old = json.loads(then["body"])["result"]
        assert (result.rollouts, result.plain_mean, result.redrawn) == (24, 0.5, old["redrawn"])
        assert result.interval == pytest.approx(old["interval"])
        assert "chosen" not in name or body_of(client, name) == then["body"]


def rows_of(rollouts):
    columns = rollouts["columns"]
    rows = [dict(zip(columns, values, strict=True)) for values in zip(*columns.values(), strict=True)]
    return {4 * row["shard"] + row["rollout"]: row for row in rows}


def finish_tasks(cluster, client, promised, suffix=""):
    """Saved rollouts stay, and each run that began and gave no score is listed as lost."""
    env = os.environ | cluster.env() | {"WHO": "third"}
    with ExitStack() as stack:
        for function in "run", "run_shard":
            words = command("worker", "--task", f"drawn_task:{function}", "--name", f"third-{function}")
            stack.callback(stack.enter_context(subprocess.Popen(words, cwd=cluster.dir, env=env)).kill)
        results = [client.job(name + suffix).result(timeout=stories.PATIENCE_S) for name in OPEN_TASKS]
    for name, result in zip(OPEN_TASKS, results, strict=True):
        then, now = promised["rollouts"][name], stories.rollouts_of(client.job(name + suffix))
        saved, rows = rows_of(then), rows_of(now)
        assert (result.rollouts, result.plain_mean, len(rows)) == (24, 0.5, 24)
        kept = "score", "worker", "uri", "seconds", "redrawn"
        for number, row in saved.items():
            assert [rows[number][column] for column in kept] == [row[column] for column in kept]
        assert all(rows[number]["worker"].startswith("third") for number in rows.keys() - saved.keys())
        for place, draws in then["lost"].items():
            assert now["lost"][place][: len(draws)] == draws
        runs = Counter(number for job, number, _ in promised["starts"] if job == name and number not in saved)
        assert runs[7] >= 2 and all(rows[number]["redrawn"] for number in runs)
        for place in "1/3", "4/2":  # the first worker lost these, and the second still ran them
            if suffix:  # a backup cannot know what ran after it
                assert [draw["cause"] for draw in now["lost"][place]] == ["unaccounted"]
            else:
                first, _ = now["lost"][place]
                assert first["lost_by"][0].startswith("first") and first["age_s"] > 0
        assert sum(result.redrawn.values()) == sum(row["redrawn"] for row in rows.values())
        cli("verify", name + suffix, env=env)


def test_its_folders_keep_every_draw(tmp_path, monkeypatch):
    monkeypatch.setattr(stories, "MENDED", {})  # 0.15 made those jobs before it stopped
    with from_fixture(tmp_path, FIXTURE) as cluster, clippool.Client(cluster.urls, cluster.token) as client:
        promised, recorded = promised_in(tmp_path), stories.recorded()
        cluster.start(*cluster.names)
        cluster.wait_healthy()
        check_closed(client, promised)
        for job, then in promised["rollouts"].items():
            now = stories.rollouts_of(client.job(job))
            assert now["columns"] == then["columns"]
            assert now["lost"] == then["lost"] or job in (
                *OPEN_TASKS,
                "open-task",
            )  # which lose their workers
        check_half_closed(client, promised)
        finish_tasks(cluster, client, promised)
        stops = promised["stops"]
        answers = stories.play_all(cluster, {name: recorded[name]["steps"][stops[name] :] for name in stops})
        for name, stop in stops.items():
            stories.check_answers(recorded[name], answers[name], stop)


@pytest.mark.parametrize("backup", ["backup.db", "series"])
def test_its_backup_keeps_every_draw(tmp_path, backup):
    unpack(FIXTURE, tmp_path / "old")
    promised = promised_in(tmp_path / "old")
    with (
        LocalCluster(tmp_path / "new", reducers=1, tuning=Tuning(keep_reports_s=1e10)) as cluster,
        clippool.Client(cluster.urls, cluster.token) as client,
    ):
        cli("cluster", "restore", cluster.dir, tmp_path / "old" / backup, "--current")
        check_closed(client, promised)
        if backup == "series":
            cli("cluster", "resume", cluster.dir, tmp_path / "old" / backup)
            (cluster.dir / "drawn_task.py").write_text((tmp_path / "old" / "drawn_task.py").read_text())
            finish_tasks(cluster, client, promised, "-resumed")
