"""A cluster of release 0.3, killed under load, opens whole.

With CLIPPOOL_OLD_PYTHON set to the Python of an installed 0.3, the real old programs take part as well.
"""

import asyncio
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import tarfile
import time
from pathlib import Path

import pytest

from clippool.ledger import admin
from clippool.ledger.store import MEMBERSHIP_KEY, Txn
from clippool.model.cluster import Tuning
from clippool.node.local import LocalCluster
from tests.migration.old_release import call
from tests.node.harness import cli, command, eventually

FIXTURE = Path(__file__).parent.parent / "fixtures" / "cluster-0.3.tar.xz"
OLD_PYTHON = os.environ.get("CLIPPOOL_OLD_PYTHON")
needs_old_release = pytest.mark.skipif(not OLD_PYTHON, reason="needs CLIPPOOL_OLD_PYTHON")


def on_ledger(cluster, work):
    async def run():
        async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
            ledger.give_up_after_s = 60
            await ledger.read([])
            return await work(ledger)

    return asyncio.run(run())


def ledger_keys(cluster):
    return [stored.key for stored in on_ledger(cluster, lambda ledger: ledger.scan(b"\0", b"\xff"))]


@pytest.fixture
def old(tmp_path):
    """Stopped, with the fixture's keys in its ledger, and the fixture's files for its reducers."""
    with LocalCluster(tmp_path / "old", reducers=2, tuning=Tuning(keep_reports_s=1e10)) as cluster:
        for pid in [pid for name in cluster.names for pid in cluster.reducer_pids(name)]:
            os.kill(pid, signal.SIGSTOP)
        for folder in cluster.dir.glob("data/*/reducer-*"):
            shutil.rmtree(folder)
        with tarfile.open(FIXTURE) as packed:
            packed.extractall(cluster.dir, filter="data")
        puts = {
            k.encode(): bytes.fromhex(v)
            for k, v in json.loads((cluster.dir / "ledger.json").read_text()).items()
        }
        new_keys = [key for key in ledger_keys(cluster) if key != MEMBERSHIP_KEY]
        on_ledger(cluster, lambda ledger: ledger.commit(Txn({b"reducer/n1/0": 0}, puts, new_keys)))
        cluster.kill(*cluster.names)
        yield cluster
    shutil.rmtree(cluster.dir / "data")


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
    eventually(lambda: {path.name for path in cluster.dir.glob("data/*/reducer-*/*")} == {"archive", "wal"})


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


def written_by_old_release(folder, *options):
    script = Path(__file__).with_name("old_release.py")
    subprocess.run([OLD_PYTHON, "-P", script, folder, *map(str, options)], check=True)


@needs_old_release
@pytest.mark.parametrize(("nodes", "reducers", "ledger"), [(3, 1, 3), (3, 3, 3), (5, 2, 3), (5, 2, 5)])
def test_real_folders_open_whole_through_crashes(tmp_path, nodes, reducers, ledger):
    written_by_old_release(
        tmp_path,
        "--nodes",
        nodes,
        "--reducers",
        reducers,
        "--ledger",
        ledger,
        "--shards",
        1000,
        "--seconds",
        6,
    )
    cluster = LocalCluster(tmp_path)
    try:
        crash_until_upgraded(cluster, random.Random())
        check_whole(cluster)
        check_freed(cluster)
    finally:
        cluster.close()


@needs_old_release
def test_old_programs_run_until_the_last_is_replaced_and_never_again(tmp_path):
    def program(name):
        as_old = 'exec "$0" -P -m clippool node "$1" --name "$2"'
        return ["sh", "-c", as_old, OLD_PYTHON, str(tmp_path), name] if name in still_old else []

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
        eventually(lambda: "needs a later release" in cluster.log_path("n1").read_text())
        assert cluster.trouble("n1")
        cluster.kill("n1", "n2")
        still_old = set()
        cluster.start("n1", "n2")
        check_whole(cluster)
    finally:
        cluster.close()
