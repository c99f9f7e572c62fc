"""`clippool cluster`, as an operator runs it, with jobs open throughout."""

import json
import os
import shutil
import signal
import sqlite3
import subprocess
import time
from pathlib import Path

import pytest

import clippool
from clippool.client import body_of
from clippool.node.local import LocalCluster
from tests.node.harness import cli, command, eventually, settle, waiting

pytestmark = pytest.mark.integration

FIXTURES = Path(__file__).parents[1] / "fixtures"
SHARDS = 40


def connect(cluster, *names):
    return clippool.Client([cluster.url(name) for name in names or cluster.names], cluster.token)


def report(client, job, shards):
    with client.reporter(worker="w") as reporter:
        for shard in shards:
            reporter.report(job, shard=shard, estimate=shard / 100, precision=50, n=20)


def served(client, job):
    return [bytes(body_of(client.call("GET", f"/v1/jobs/{job}{part}"))) for part in ("", "/reports")]


def start_jobs(cluster):
    """Leaves `open-*` half reported, and returns what is served for `closed-*`."""
    with connect(cluster) as client:
        for number in range(4):
            for job, reported in ((f"open-{number}", SHARDS // 2), (f"closed-{number}", SHARDS)):
                client.submit(job, shards=SHARDS, deadline_s=3600, close="manual")
                report(client, job, range(reported))
            client.job(f"closed-{number}").result(timeout=60)
        return {f"closed-{number}": served(client, f"closed-{number}") for number in range(4)}


def wait_for_copies(cluster, name):
    """Jobs are confirmed on two disks. A reducer that has restarted is healthy only once it has them all."""
    [reducer] = cluster.reducer_pids(name)
    os.kill(reducer, signal.SIGKILL)
    eventually(lambda: reducer not in cluster.reducer_pids(name))
    cluster.wait_healthy()


def finish_jobs(cluster, closed, *names):
    with connect(cluster, *names) as client:
        for number in range(4):
            report(client, f"open-{number}", range(SHARDS // 2, SHARDS))
            assert client.job(f"open-{number}").result(timeout=60).coverage == 1
        assert {job: served(client, job) for job in closed} == closed


def status(cluster):
    return json.loads(cli("cluster", "--json", env=os.environ | cluster.env()).stdout)


def replace(cluster, old):
    before = set(cluster.names)
    with subprocess.Popen(command("cluster", "replace", cluster.dir, old, "--timeout", 120)) as replacing:
        (new,) = eventually(lambda: set(cluster.names) - before)
        cluster.start(new)
    assert replacing.returncode == 0
    cluster.wipe(old)


def test_status_shows_each_node(cluster):
    assert [node["name"] for node in status(cluster)["nodes"]] == cluster.names
    rows = cli("cluster", "status", env=os.environ | cluster.env()).stdout.splitlines()
    assert [row.split()[0] for row in rows[1:4]] == cluster.names


def test_every_node_can_be_replaced_dead_or_alive_and_the_cluster_still_starts_cold(own, writer):
    closed = start_jobs(own)
    own.wipe("n1")
    for old in ("n1", "n2", "n3"):
        replace(own, old)
        writer.advance()
    assert [(node["name"], node["ledger"]) for node in status(own)["nodes"]] == [
        ("n4", True),
        ("n5", True),
        ("n6", True),
    ]
    own.kill(*own.names)
    own.start(*own.names)
    finish_jobs(own, closed)
    writer.check()


def test_add_drain_move_a_seat_and_remove(own, writer):
    closed = start_jobs(own)
    assert "3 nodes must stay" in cli("cluster", "drain", own.dir, "n1", code=1).stderr
    assert "no node 'n9'" in cli("cluster", "remove", own.dir, "n9", code=1).stderr
    assert json.loads(cli("cluster", "add", own.dir, "--json").stdout)["name"] == "n4"
    assert "start n4 first" in cli("cluster", "ledger", own.dir, "n2,n3,n4", code=1).stderr
    own.start("n4")
    cli("cluster", "drain", own.dir, "n2")
    assert status(own)["open_jobs_by_node"] == {"n1": 4, "n2": 0, "n3": 4, "n4": 4}
    cli("cluster", "ledger", own.dir, "n2,n3,n4")
    eventually(lambda: own.ledger_pid("n1") is None and not own.trouble("n1"))
    cli("cluster", "remove", own.dir, "n2")
    own.wipe("n2")
    settle(own, "n1", "n3", "n4")
    finish_jobs(own, closed)
    writer.check()


def test_jobs_that_lost_two_disks_go_on_only_after_accept_loss(own):
    closed = start_jobs(own)
    wait_for_copies(own, "n3")
    own.kill("n1", "n2")
    for name in ("n1", "n2"):
        subprocess.run(["rm", "-r", own.data_dir(name) / "reducer-0"], check=True)
    own.start("n1", "n2")
    eventually(lambda: "accept-loss" in (own.trouble("n1") or "") + (own.trouble("n2") or ""))
    cli("cluster", "accept-loss", own.dir)
    own.wait_healthy()
    with connect(own) as client:
        for number in range(4):
            report(client, f"open-{number}", range(SHARDS // 2))
    finish_jobs(own, closed)


def lose_n3_and_recover(cluster, harm_n2):
    cluster.wipe("n3")
    harm_n2("n2")
    cluster.start("n2")
    eventually(lambda: "n3 must answer" in waiting(cluster, "n2"))
    cli("cluster", "recover", cluster.dir, "--without", "n3")


def test_open_jobs_go_on_with_every_report_after_recovering_without_a_node(own):
    closed = start_jobs(own)
    lose_n3_and_recover(own, own.power_off)
    own.wait_healthy("n1", "n2")
    replace(own, "n3")
    finish_jobs(own, closed)


def test_recover_gives_up_a_dead_node_while_the_ledger_runs_and_is_safe_to_repeat(own):
    closed = start_jobs(own)
    assert "n2 answers" in cli("cluster", "recover", own.dir, "--without", "n2", code=1).stderr
    assert "no node 'n9'" in cli("cluster", "recover", own.dir, "--without", "n9", code=1).stderr
    cli("cluster", "add", own.dir)
    own.start("n4")
    own.wait_healthy("n4")
    cli("cluster", "ledger", own.dir, "n1,n2,n4")
    own.wipe("n3")
    own.power_off("n2")
    own.start("n2")
    eventually(lambda: "recover DIR --without n3" in (own.trouble("n2") or ""))
    for _ in range(2):
        cli("cluster", "recover", own.dir, "--without", "n3")
    own.wait_healthy("n1", "n2", "n4")
    finish_jobs(own, closed, "n1", "n2", "n4")


def test_recovering_from_two_lost_disks_still_asks_before_it_accepts_loss(own):
    closed = start_jobs(own)
    wait_for_copies(own, "n1")
    lose_n3_and_recover(own, own.wipe)
    eventually(lambda: "accept-loss" in (own.trouble("n2") or ""))
    cli("cluster", "accept-loss", own.dir)
    replace(own, "n3")
    with connect(own) as client:
        for number in range(4):
            report(client, f"open-{number}", range(SHARDS // 2))
    finish_jobs(own, closed)


def test_a_dead_node_that_a_replica_waits_for_is_removed_after_accept_loss(own):
    closed = start_jobs(own)
    wait_for_copies(own, "n1")
    own.wipe("n3")
    [reducer] = own.reducer_pids("n2")
    os.kill(reducer, signal.SIGSTOP)  # or it would see its archive go, and end by itself
    shutil.rmtree(own.data_dir("n2") / "reducer-0")
    os.kill(reducer, signal.SIGKILL)
    cli("cluster", "add", own.dir)
    own.start("n4")
    own.wait_healthy("n4")
    assert "accept-loss" in cli("cluster", "remove", own.dir, "n3", "--timeout", 10, code=1).stderr
    cli("cluster", "accept-loss", own.dir)
    cli("cluster", "remove", own.dir, "n3", "--timeout", 120)
    with connect(own) as client:
        for number in range(4):
            report(client, f"open-{number}", range(SHARDS // 2))
    finish_jobs(own, closed)


def test_two_dead_nodes_that_share_open_jobs_are_removed_after_accept_loss(tmp_path):
    jobs = [f"open-{number}" for number in range(30)]
    with LocalCluster(tmp_path / "five", nodes=5, reducers=1) as five:
        with connect(five) as client:
            for job in jobs:
                client.submit(job, shards=2, deadline_s=3600)
        for name in "n4", "n5":
            five.wipe(name)
        for name in "n4", "n5":
            assert (
                "partitions to move" in cli("cluster", "drain", five.dir, name, "--timeout", 8, code=1).stderr
            )
        cli("cluster", "accept-loss", five.dir)

        for name in "n4", "n5":
            with subprocess.Popen(command("cluster", "remove", five.dir, name, "--timeout", 180)) as removing:
                while removing.poll() is None:
                    if any("an operator" in (five.trouble(left) or "") for left in ("n1", "n2", "n3")):
                        cli("cluster", "accept-loss", five.dir)
                    time.sleep(0.2)
            assert removing.returncode == 0
        with connect(five) as client:
            for job in jobs:
                report(client, job, range(2))
                assert client.job(job).result(timeout=60).coverage == 1


def test_a_restored_cluster_serves_the_same_bytes(own, tmp_path):
    closed, file = start_jobs(own), tmp_path / "a backup?.db"
    own.kill("n1")
    summary = json.loads(cli("cluster", "backup", own.dir, file, "--json").stdout)
    assert (summary["jobs"], summary["open"]) == (4, [f"open-{number}" for number in range(4)])
    assert file.stat().st_mode & 0o077 == 0
    assert "exists" in cli("cluster", "backup", own.dir, file, code=1).stderr
    own.close()
    with LocalCluster(tmp_path / "new", reducers=2) as new, connect(new) as client:
        client.submit("closed-3", shards=1, deadline_s=3600)
        for _ in range(2):
            assert "kept its own: closed-3" in cli("cluster", "restore", new.dir, file, code=1).stderr
        del closed["closed-3"]
        new.wipe("n3")
        with connect(new, "n1", "n2") as client:
            assert {job: served(client, job) for job in closed} == closed
            listed = json.loads(body_of(client.call("GET", "/v1/jobs")))
            assert set(closed) <= {job["id"] for job in listed["jobs"]}


def test_a_backup_of_format_1_restores(cluster):
    cli("cluster", "restore", cluster.dir, FIXTURES / "backup-v1.db")
    with connect(cluster) as client:
        assert client.job("backed-up").result().coverage == 1


@pytest.mark.parametrize("kind", ["missing", "text", "other database"])
def test_restore_refuses_what_is_no_backup(cluster, tmp_path, kind):
    file = tmp_path / "file"
    if kind == "text":
        file.write_text("not a backup" * 100)
    elif kind == "other database":
        sqlite3.connect(file).execute("CREATE TABLE jobs (x)").connection.close()
    assert str(file) in cli("cluster", "restore", cluster.dir, file, code=1).stderr


def test_once_a_dead_node_is_removed_its_stand_in_has_the_closed_jobs(own):
    closed = start_jobs(own)
    own.wipe("n3")
    replace(own, "n3")
    own.kill("n1", "n2")
    with connect(own, "n4") as client:
        assert {job: served(client, job) for job in closed} == closed


def test_a_dead_node_that_may_have_a_last_copy_is_not_removed_and_an_earlier_accept_loss_does_not_count(own):
    closed = start_jobs(own)
    cli("cluster", "add", own.dir)
    own.kill("n3")
    cli("cluster", "accept-loss", own.dir)
    for name in ("n1", "n2"):
        (reducer,) = own.reducer_pids(name)
        os.kill(reducer, signal.SIGSTOP)
        shutil.rmtree(own.data_dir(name) / "reducer-0")
        os.kill(reducer, signal.SIGKILL)
    own.start("n4")
    assert "accept-loss" in cli("cluster", "remove", own.dir, "n3", "--timeout", 15, code=1).stderr
    with connect(own, "n1", "n2") as client, pytest.raises(clippool.Unavailable):
        client.job("closed-0").status()

    own.start("n3")
    eventually(lambda: all("an operator" in (own.trouble(name) or "") for name in ("n1", "n2")))
    cli("cluster", "accept-loss", own.dir)
    cli("cluster", "remove", own.dir, "n3", "--timeout", 120)
    own.wipe("n3")
    with connect(own) as client:
        assert {job: served(client, job) for job in closed} == closed


@pytest.mark.parametrize("role", ["admin", "read"])
def test_no_node_is_added_from_a_folder_whose_token_the_cluster_does_not_take(own, role):
    before = (path := own.dir / "secrets.json").read_text()
    path.write_text(before.replace(json.loads(before)["tokens"][role], f"{role}-of-last-year-0123456789"))
    assert f"does not take the {role} token" in cli("cluster", "add", own.dir, code=1).stderr
    path.write_text(before)
    assert json.loads(cli("cluster", "add", own.dir, "--json").stdout)["name"] == "n4"
