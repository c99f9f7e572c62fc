"""A cluster of release 0.3, killed under load, opens whole. The last tests run that release itself."""

import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

import pytest

from clippool.ledger.store import Txn
from clippool.migration.disk import FENCE
from clippool.node.local import LocalCluster
from tests.migration.old_release import call
from tests.migration.releases import creator, prefix_of, python_of
from tests.migration.stored import from_fixture, ledger_keys, on_ledger
from tests.node.harness import cli, command, eventually

pytestmark = pytest.mark.integration

OLD = "0.3.0"
NEVER_FINISHES_COPYING = """
import asyncio, sys
if "clippool.server" in sys.orig_argv:
    from clippool.migration import steps
    steps.copy_closed = lambda *_: asyncio.Event().wait()
"""


@pytest.fixture
def old(tmp_path):
    with from_fixture(tmp_path / "old", "cluster-0.3.tar.xz") as cluster:
        yield cluster


def check_whole(cluster, *names):
    cluster.wait_healthy(*names, timeout_s=120)
    cluster.addresses = [cluster.url(name) for name in names or cluster.names]
    promised = json.loads((cluster.dir / "promised.json").read_text())

    def read(path):
        return json.loads(call(cluster, "GET", f"/v1/jobs/{path}"))

    assert len(promised["bodies"]) > 3 and len(promised["saved"]) > len(promised["bodies"]) + 3
    ended = read("ended")["progress"]
    assert ended["map_ended"] and ended["failures"][0]["error"] == "out of memory"
    for job, saved in promised["saved"].items():
        if job in promised["bodies"]:
            assert call(cluster, "GET", f"/v1/jobs/{job}") == promised["bodies"][job]
        elif read(job)["status"] == "running":
            rest = [shard for shard in range(promised["shards"][job]) if str(shard) not in saved]
            rows = [{"job": job, "shard": shard, "estimate": 0.5, "precision": 90, "n": 20} for shard in rest]
            call(cluster, "POST", "/v1/reports", {"worker": "new", "reports": rows})
            assert read(f"{job}?wait=30")["result"]["coverage"] == 1
        reports = read(f"{job}/reports")["reports"]
        counted = {str(report["shard"]): [report["estimate"], report["worker"]] for report in reports}
        assert {shard: counted[shard] for shard in saved} == saved
        for now, then in zip(reports, promised["reports"].get(job, reports), strict=True):
            assert then.items() <= now.items()
    assert read("ended")["result"]["flags"]["conflicting"] == [[1, 1]]
    task = ["--task", read("with-task")["spec"]["task"]]
    workers = [subprocess.Popen(command("worker", *task), env=os.environ | cluster.env()) for _ in range(2)]
    try:
        assert read("with-task?wait=15")["spec"]["redundancy"] == "parity:4+1"
        eventually(lambda: read("with-task")["status"] == "final")
    finally:
        for worker in workers:
            worker.terminate()
            worker.wait()
    listed = json.loads(call(cluster, "GET", "/v1/jobs?label=model=rc2"))["jobs"]
    assert [job["id"] for job in listed] == ["sparse"]


def check_freed(cluster):
    old_prefixes = b"closed/", b"accepted/", b"done/", b"pages/", b"reducer/"
    eventually(lambda: not any(key.startswith(old_prefixes) for key in ledger_keys(cluster)))
    assert [key for key in ledger_keys(cluster) if key.startswith(b"open/")] == [b"open/" + b"0" * 16]
    eventually(lambda: {p.name for p in cluster.dir.glob("data/*/reducer-*/*")} == {"archive", "wal", "log"})
    eventually(lambda: {path.name for path in cluster.dir.glob("data/*/reducer-*/log/*")} == {FENCE})


def crash_until_upgraded(cluster, rng):
    """Each time that a node logs more of the upgrade, or after a while, something is killed."""

    def progress():
        return sum(cluster.log_path(name).read_text().count("release 0.3") for name in cluster.names)

    cluster.start(*cluster.names)
    for _ in range(6):
        before, give_up_at = progress(), time.monotonic() + rng.uniform(1, 5)
        while progress() == before and time.monotonic() < give_up_at:
            time.sleep(0.005)
        victims = rng.sample(cluster.names, rng.choice([1, len(cluster.names)]))
        cluster.kill(*victims)
        cluster.start(*victims)


def start_with_one_reducer_stuck(cluster):
    cluster.start(*cluster.names)
    os.kill(eventually(lambda: cluster.reducer_pids("n3"))[0], signal.SIGSTOP)
    eventually(lambda: "n3 to run this release" in (cluster.trouble("n1") or ""))


def test_nothing_changes_until_every_node_is_back_and_then_all_is_there(old):
    start_with_one_reducer_stuck(old)
    keys = ledger_keys(old)
    assert b"open/" + b"0" * 16 not in keys and sum(key.startswith(b"closed/") for key in keys) > 20
    old.resume("n3")
    check_whole(old)
    check_freed(old)
    old.wipe("n2")
    old.start("n2")
    old.wait_healthy()
    old.kill("n1")
    old.addresses = [old.url("n2")]
    for job, body in json.loads((old.dir / "promised.json").read_text())["bodies"].items():
        assert call(old, "GET", f"/v1/jobs/{job}") == body


def test_crashes_in_the_middle_lose_nothing(old):
    crash_until_upgraded(old, random.Random(1))
    check_whole(old)
    check_freed(old)


def test_one_nodes_rot_is_not_carried_over(old):
    body = json.loads(json.loads((old.dir / "promised.json").read_text())["bodies"]["sparse"])
    estimate = struct.pack(">d", body["result"]["estimate"])
    start_with_one_reducer_stuck(old)
    old.stop("n1", "n2")
    old.kill("n3")
    db = old.data_dir("n1") / "ledger/member/snap/db"
    assert estimate in db.read_bytes()
    db.write_bytes(db.read_bytes().replace(estimate, estimate[:1] + bytes([estimate[1] ^ 16]) + estimate[2:]))
    for path in old.data_dir("n1").glob("reducer-*/archive.db"):
        path.write_bytes(path.read_bytes().replace("ö".encode(), "ä".encode()))
    shutil.rmtree(old.data_dir("n1") / "reducer-0" / "log")
    old.start(*old.names)
    check_whole(old)


def test_two_lost_disks_wait_for_an_operator(old):
    for name in "n1", "n2":
        for folder in old.data_dir(name).glob("reducer-*"):
            shutil.rmtree(folder)
    old.start(*old.names)
    eventually(lambda: "accept-loss" in (old.trouble("n3") or ""))
    cli("cluster", "accept-loss", old.dir)
    old.wait_healthy()
    old.addresses = old.urls
    assert (
        call(old, "GET", "/v1/jobs/sparse")
        == json.loads((old.dir / "promised.json").read_text())["bodies"]["sparse"]
    )


def test_a_result_that_no_member_can_read_waits_for_an_operator(old):
    start_with_one_reducer_stuck(old)
    on_ledger(old, lambda ledger: ledger.commit(Txn({}, {b"closed/" + b"7" * 16: b"\x01\xc1"})))
    old.resume("n3")
    eventually(lambda: "closed/7777777777777777 cannot be read" in (old.trouble("n1") or ""))
    cli("cluster", "accept-loss", old.dir)
    check_whole(old)


def test_a_node_that_is_gone_for_good_can_be_given_up(old):
    old.start("n1", "n2")
    eventually(lambda: "n3" in (old.trouble("n1") or ""))
    cli("cluster", "recover", old.dir, "--without", "n3")
    check_whole(old, "n1", "n2")


@pytest.fixture
def create_old(tmp_path):
    with creator(OLD, tmp_path) as create:
        yield create


def written_by_old_release(folder, *options):
    script = Path(__file__).with_name("old_release.py")
    subprocess.run(python_of(OLD, script, folder, *options), check=True)


@pytest.mark.parametrize(("nodes", "reducers", "ledger"), [(3, 1, 3), (3, 3, 3), (5, 2, 3), (5, 2, 5)])
def test_real_folders_open_whole_through_crashes(tmp_path, create_old, nodes, reducers, ledger):
    create_old(nodes, reducers, ledger)
    written_by_old_release(tmp_path, "--shards", 1000, "--seconds", 6)
    cluster = LocalCluster(tmp_path)
    try:
        crash_until_upgraded(cluster, random.Random())
        check_whole(cluster)
        check_freed(cluster)
    finally:
        cluster.close()


def test_old_programs_run_until_the_last_is_replaced_and_never_again(tmp_path, create_old):
    def program(name):
        return prefix_of(OLD) if name in still_old else []

    create_old()
    written_by_old_release(tmp_path)
    cluster, still_old = LocalCluster(tmp_path, prefix=program), {"n2", "n3"}
    try:
        cluster.start(*cluster.names)
        eventually(lambda: "to run this release" in (cluster.trouble("n1") or ""))
        cluster.stop("n1")
        still_old = {"n1", "n2", "n3"}
        cluster.start("n1")
        cluster.wait_healthy()
        cluster.kill(*cluster.names)
        still_old = set()
        cluster.start(*cluster.names)
        cluster.wait_healthy()
        cluster.stop("n1", "n2")
        still_old = {"n1", "n2"}
        cluster.start("n1", "n2")

        def has_failed_often():
            with pytest.raises(ConnectionRefusedError):
                socket.create_connection(("127.0.0.1", port)).close()
            return cluster.log_path("n1").read_text().count("needs a later release") >= 6

        port = cluster.config.node("n1").port
        eventually(has_failed_often)
        cluster.kill("n1", "n2")
        still_old = set()
        cluster.start("n1", "n2")
        check_whole(cluster)
    finally:
        cluster.close()


@pytest.fixture
def real(tmp_path, create_old):
    """Four nodes of the real 0.3. One starts on this release once its name has left `real.prefixes`."""
    create_old(nodes=4, reducers=1)
    cluster = LocalCluster(tmp_path, prefix=lambda name: cluster.prefixes.get(name, []))
    cluster.prefixes, cluster.addresses = dict.fromkeys(cluster.names, prefix_of(OLD)), cluster.urls[:3]
    with cluster:
        yield cluster


def test_a_node_that_was_removed_after_a_rollback_is_not_waited_for(real):
    call(real, "PUT", "/v1/jobs/kept", {"shards": 1, "deadline_s": 3600})
    real.stop("n1")
    del real.prefixes["n1"]
    real.start("n1")
    eventually(lambda: "to run this release" in (real.trouble("n1") or ""))
    real.stop("n1")
    real.prefixes["n1"] = prefix_of(OLD)
    real.start("n1")
    real.wait_healthy()
    subprocess.run(python_of(OLD, "-m", "clippool", "cluster", "remove", real.dir, "n4"), check=True)
    real.stop("n4", *real.names)
    real.prefixes.clear()
    real.start(*real.names)
    real.wait_healthy()
    assert json.loads(call(real, "GET", "/v1/jobs/kept"))["status"] == "running"


def test_the_time_that_the_upgrade_waits_counts_toward_no_deadline(real):
    deadline_s, jobs = 15, [f"job-{number}" for number in range(8)]
    for job in jobs:
        call(real, "PUT", f"/v1/jobs/{job}", {"shards": 1, "deadline_s": deadline_s})
    real.kill(*real.names)
    real.prefixes.clear()
    stall = real.dir / "stall"
    stall.mkdir()
    (stall / "sitecustomize.py").write_text(NEVER_FINISHES_COPYING)
    real.prefixes = {"n4": ["env", f"PYTHONPATH={stall}"]}
    real.start(*real.names)
    eventually(lambda: all("copied and verified" in real.log_path(n).read_text() for n in ("n1", "n2", "n3")))
    real.kill("n1", "n4")
    real.prefixes.clear()
    real.start("n1")
    time.sleep(deadline_s + 2)
    real.start("n4")
    real.wait_healthy()
    time.sleep(1)  # for a deadline that has passed to fire
    rows = [{"job": job, "shard": 0, "estimate": 0.5, "precision": 90, "n": 20} for job in jobs]
    call(real, "POST", "/v1/reports", {"worker": "w", "reports": rows})
    assert {json.loads(call(real, "GET", f"/v1/jobs/{job}?wait=15"))["status"] for job in jobs} == {"final"}


def test_the_old_sdk_is_told_to_upgrade(cluster):
    asked = python_of(OLD, "-m", "clippool", "submit", "from-0.3", "--shards", 1, "--deadline", 60)
    done = subprocess.run(asked, env=os.environ | cluster.env(), capture_output=True, text=True, timeout=20)
    assert done.returncode == 1 and "upgrade clippool" in done.stderr
