"""Real processes: late rivals that were confirmed outlast each disk in turn, and a backup."""

import itertools
import threading
from contextlib import suppress

import pytest

from clippool.node.local import LocalCluster
from tests.node.harness import cli, copy_disk, eventually
from tests.plain_http import Api

pytestmark = pytest.mark.integration

JOBS, SHARDS = [f"job-{number}" for number in range(6)], 2000
WORKERS = {"backup": 1, "original": 0}  # and their attempts


def row(job, shard, attempt=0):
    return {"job": job, "shard": shard, "attempt": attempt, "estimate": attempt / 2, "precision": 9, "n": 5}


def keep_reporting(api, confirmed, done):
    """Each shard gets the backup's report first. Shard 0 is counted, so its rivals are saved as late."""
    for shard, (worker, attempt) in itertools.product(range(SHARDS), WORKERS.items()):
        if done.wait(0.03):
            return
        with suppress(OSError):
            answer = api(
                "POST", "/v1/reports", {"worker": worker, "reports": [row(j, shard, attempt) for j in JOBS]}
            )
            if answer.status == 200:
                unsure = {one["index"] for one in answer.json["refused"] if one["code"] != "closed"}
                confirmed.update((job, shard, worker) for at, job in enumerate(JOBS) if at not in unsure)


def check(cluster, confirmed, prefix):
    api = Api(cluster)
    for job, (worker, other) in itertools.product(JOBS, itertools.permutations(WORKERS)):
        spec = {"from_job": job, "shards": SHARDS, "deadline_s": 600, "without_workers": ["first", other]}
        path = f"/v1/jobs/{prefix}-{job}-{worker}"
        assert api("PUT", path, spec).status == 201
        assert api("POST", f"{path}/cancel").status == 200
        taken = {(job, one["shard"], one["worker"]) for one in api("GET", f"{path}/reports").json["reports"]}
        assert taken >= {one for one in confirmed if (one[0], one[2]) == (job, worker)} > set()


def zero_late_reports(cluster, name):
    for path in cluster.data_dir(name).glob("reducer-0/archive/late/*.data"):
        with path.open("r+b") as file:
            file.seek(path.stat().st_size // 3)
            file.write(bytes(path.stat().st_size // 3))
        (path.parent.with_name("parity") / "late" / path.name).unlink(missing_ok=True)


def test_late_rivals_outlast_a_wiped_an_old_and_a_damaged_disk_and_a_restore(tmp_path):
    def advance():
        count = len(confirmed)
        eventually(lambda: len(confirmed) > count + 30 * len(JOBS))

    confirmed, done = set(), threading.Event()
    with LocalCluster(tmp_path / "own", reducers=1) as cluster:
        api = Api(cluster)
        for job in JOBS:
            assert api("PUT", f"/v1/jobs/{job}", {"shards": SHARDS, "deadline_s": 600}).status == 201
            assert api("POST", "/v1/reports", {"worker": "first", "reports": [row(job, 0)]}).json["saved"]
            assert api("POST", f"/v1/jobs/{job}/cancel").status == 200
        (load := threading.Thread(target=keep_reporting, args=(api, confirmed, done))).start()
        try:
            for name, harm in zip(cluster.names, ["damaged", "old", "wiped"], strict=True):
                roll_back = copy_disk(cluster, name) if harm == "old" else None
                advance()
                cluster.kill(name)
                advance()
                if roll_back:
                    roll_back()
                else:
                    (zero_late_reports if harm == "damaged" else LocalCluster.wipe)(cluster, name)
                cluster.start(name)
                cluster.wait_healthy()
        finally:
            done.set()
            load.join()
        cli("cluster", "backup", cluster.dir, tmp_path / "backup.db")
        check(cluster, confirmed, "before")
    with LocalCluster(tmp_path / "new", reducers=1) as cluster:
        cli("cluster", "restore", cluster.dir, tmp_path / "backup.db")
        check(cluster, confirmed, "after")
