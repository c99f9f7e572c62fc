"""The upgrade from the real releases since 0.5.1 rolls, and their data and backups open whole."""

import asyncio
import contextlib
import os
import subprocess
import sys

import pytest

from clippool.ledger import admin
from clippool.ledger.partitions import read_map
from clippool.model.spec import FORMAT
from clippool.node.local import LocalCluster
from tests.migration.releases import python_of
from tests.migration.sdk_load import TASK
from tests.migration.test_rolling import SDK_LOAD, Load, check, cluster_of, restart
from tests.node.harness import cli, eventually
from tests.plain_http import Api

FORMATS = {"0.5.1": 3, "0.6.0": 4, "0.7.0": 5, "0.8.0": 6}


@pytest.fixture(params=FORMATS)
def release(request):
    return request.param


@pytest.fixture
def old(release, tmp_path):
    with cluster_of(release, tmp_path) as cluster:
        yield cluster


def known_format(cluster):
    async def read():
        async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
            ledger.give_up_after_s = 60
            return (await read_map(ledger)).known_format

    return asyncio.run(read())


def test_the_upgrade_rolls_under_load_and_can_be_undone_until_the_last_node(release, old, tmp_path):
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            command = python_of(release, "-m", "clippool", "worker", "--task", TASK)
            stack.callback(stack.enter_context(subprocess.Popen(command, env=os.environ | old.env())).kill)
        old_load = Load(old, python_of(release, SDK_LOAD), tmp_path / "old.jsonl")
        stack.callback(stack.enter_context(old_load.process).kill)
        old_load.advance()
        for name, is_old in ("n1", False), ("n2", False), ("n2", True), ("n3", False), ("n2", False):
            assert known_format(old) == FORMATS[release]
            restart(old, name, old=is_old, end=old.kill if name == "n2" else old.stop)
            old.wait_healthy()
            old_load.advance()
        eventually(lambda: known_format(old) == FORMAT)
        new_load = Load(old, [sys.executable, SDK_LOAD], tmp_path / "new.jsonl")
        stack.callback(stack.enter_context(new_load.process).kill)
        new_load.advance()
        old_load.advance()
        jobs = old_load.finish() + new_load.finish()
    for name in old.names:
        assert "a reducer ended" not in old.log_path(name).read_text()
    check(old, jobs)


def test_its_data_and_its_backup_open_whole(release, old, tmp_path):
    api = Api(old)
    closed, held = api.submit(10, min_coverage=0.5, close="manual"), api.submit(10, close="hold")
    api.save(closed, range(6))
    api("POST", f"/v1/jobs/{closed}/close")
    api.closed(closed)
    late = [{"job": closed, "shard": shard, "estimate": 0.5, "precision": 9, "n": 4} for shard in (6, 7)]
    assert [one["code"] for one in api.post(late)["refused"]] == ["closed"] * 2
    api.save(held, range(10))
    assert api("POST", f"/v1/jobs/{held}/redo", {"shards": [[0, 1]]}).status == 200
    bodies = [api("GET", f"/v1/jobs/{closed}{part}").body for part in ("", "/reports")]
    backup = python_of(release, "-m", "clippool", "cluster", "backup", old.dir, tmp_path / "backup.db")
    subprocess.run(backup, check=True)

    def check_closed(api):
        assert [api("GET", f"/v1/jobs/{closed}{part}").body for part in ("", "/reports")] == bodies
        heir = api.submit(10, from_job=closed, close="hold")
        assert api("GET", f"/v1/jobs/{heir}").json["progress"]["counted"] == [[0, 7]]

    old.kill(*old.names)
    old.still_old.clear()
    old.start(*old.names)
    old.wait_healthy()
    check_closed(api := Api(old))
    progress = api("GET", f"/v1/jobs/{held}").json["progress"]
    assert (progress["counted"], progress["generation"]) == ([[2, 9]], 1)
    with LocalCluster(tmp_path / "new", reducers=1) as new:
        cli("cluster", "restore", new.dir, tmp_path / "backup.db")
        check_closed(Api(new))


def test_a_restore_loads_no_job_that_a_running_node_cannot_read(tmp_path):
    with LocalCluster(tmp_path / "new", reducers=1) as new:
        held = (api := Api(new)).submit(close="hold")
        api("POST", f"/v1/jobs/{held}/cancel")
        cli("cluster", "backup", new.dir, tmp_path / "backup.db")
    with cluster_of("0.4.0", tmp_path) as older:
        refusal = cli("cluster", "restore", older.dir, tmp_path / "backup.db", code=1).stderr
        assert "need every node to be upgraded" in refusal
        assert Api(older)("GET", f"/v1/jobs/{held}").status == 404
