"""Backups and restores that meet damage, or a reducer that is not well."""

import json
import os
import random
import shutil
import signal
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

import numpy as np
import pytest

import clippool
from clippool.client import body_of
from clippool.model.errors import Invalid
from clippool.node.backup import backup_file
from clippool.node.local import LocalCluster
from tests.node.harness import cli, eventually

pytestmark = pytest.mark.integration

JOBS = 300
FIXTURES = Path(__file__).parent.parent / "fixtures"


def contents(path):
    return {saved.closed.summary.id: saved.packed for saved in backup_file.read(path)}


def back_up(cluster, path, code=0):
    return json.loads(cli("cluster", "backup", cluster.dir, path, "--json", code=code).stdout)


@pytest.fixture
def backup(own, tmp_path):
    """Taken as soon as the last result is out. One job has a late report."""
    with clippool.Client(own.urls, own.token) as client:
        client.ban("broken")
        client.submit("cancelled", shards=2, deadline_s=600).cancel()
        with suppress(clippool.ClippoolError), client.reporter("slow") as reporter:
            reporter.report("cancelled", 1, 0.25, 10, 20)
        with client.reporter("w") as reporter:
            for number in range(1, JOBS):
                client.submit(f"job-{number}", shards=20, deadline_s=600)
                reporter.report_many(f"job-{number}", range(20), [number / JOBS] * 20, 10, 20)
        for number in range(1, JOBS):
            client.job(f"job-{number}").result(timeout=60)
    assert back_up(own, tmp_path / "first.db")["jobs"] == JOBS
    return tmp_path / "first.db"


def lose_parity(own):
    for path in own.dir.glob("data/*/reducer-0/archive/parity/*/*.data"):
        path.unlink()


def test_rot_on_every_node_loses_no_job_that_has_a_good_copy(own, backup):
    lose_parity(own)
    for at, name in enumerate(own.names):
        for kind in "results", "counted":
            [path] = own.data_dir(name).glob(f"reducer-0/archive/{kind}/*.data")
            with path.open("r+b") as file:
                file.seek(path.stat().st_size * (at + 1) // 5)
                file.write(bytes(500))
    back_up(own, file := backup.with_name("second.db"))
    assert contents(file) == contents(backup)


def test_a_restore_mends_reports_that_every_node_has_lost(own, backup):
    segments = [*own.dir.glob("data/*/reducer-0/*/??????????.log")]
    own.stop(*own.names)
    own.start(*own.names)
    eventually(lambda: not any(map(Path.exists, segments)), "the end of the logs' copies of the reports")
    own.stop(*own.names)
    for folder in [*own.dir.glob("data/*/reducer-0/archive/counted")]:
        shutil.rmtree(folder)
    own.start(*own.names)
    own.wait_healthy()
    assert len(back_up(own, backup.with_name("second.db"), code=1)["without_reports"]) == JOBS - 1
    cli("cluster", "restore", own.dir, backup)
    own.wipe("n1")
    back_up(own, file := backup.with_name("third.db"))
    assert contents(file) == contents(backup)


def test_a_result_that_rots_on_every_node_spoils_no_listing_and_a_restore_mends_it(own, backup):
    own.stop(*own.names)
    lose_parity(own)
    for path in own.dir.glob("data/*/reducer-0/archive/results/*.data"):
        path.write_bytes(path.read_bytes().replace(b'"job-77"', b'"job-7?"'))
    own.start(*own.names)
    own.wait_healthy()
    with clippool.Client(own.urls, own.token) as client:
        page = json.loads(body_of(client.call("GET", "/v1/jobs?limit=500")))
    assert page["partial"] and len(page["jobs"]) == JOBS - 1
    assert back_up(own, backup.with_name("second.db"), code=1)["damaged"] == 1
    cli("cluster", "restore", own.dir, backup)
    own.wipe("n1")
    back_up(own, file := backup.with_name("third.db"))
    assert contents(file) == contents(backup)


def test_a_running_node_whose_archive_has_gone_is_unwell_until_it_has_the_copies_again(own, backup):
    others = [pid for name in ("n2", "n3") for pid in own.reducer_pids(name)]
    [before] = own.reducer_pids("n1")
    for pid in others:
        os.kill(pid, signal.SIGSTOP)
    archive = own.data_dir("n1") / "reducer-0" / "archive"
    shutil.rmtree(archive.rename(backup.with_name("gone")))
    eventually(lambda: own.reducer_pids("n1") not in ([], [before]), "a restart of its reducer")
    assert own.trouble("n1")
    for pid in others:
        os.kill(pid, signal.SIGCONT)
    own.wait_healthy()
    own.kill("n2", "n3")
    with clippool.Client(own.urls[0], own.token) as client:
        assert all(len(client.job(f"job-{number}").reports()) == 20 for number in range(1, JOBS))


def test_both_outlast_the_restart_of_every_reducer(own, backup):
    for verb, file in ("restore", backup), ("backup", backup.with_name("second.db")):
        for name in own.names:
            os.kill(eventually(lambda name=name: own.reducer_pids(name))[0], signal.SIGKILL)
        cli("cluster", verb, own.dir, file)
        assert contents(file) == contents(backup)


def test_a_backup_passes_over_a_paused_reducer_whose_late_answer_confuses_no_restore(own, backup):
    [pid] = own.reducer_pids("n1")
    os.kill(pid, signal.SIGSTOP)
    back_up(own, file := backup.with_name("second.db"))
    assert contents(file) == contents(backup)
    os.kill(pid, signal.SIGCONT)
    cli("cluster", "restore", own.dir, file)


def test_a_damaged_backup_restores_the_rest_with_late_reports_and_says_so(own, backup, tmp_path):
    own.close()
    expected = contents(backup)
    with closing(sqlite3.connect(backup)) as db, db:
        db.execute("UPDATE jobs SET closed = substr(closed, 2) WHERE number = 100")
        db.execute("DELETE FROM jobs WHERE number = ?", [JOBS])
    with LocalCluster(tmp_path / "new", reducers=2) as new:
        assert "2 jobs failed a checksum" in cli("cluster", "restore", new.dir, backup, code=1).stderr
        with clippool.Client(new.urls, new.token) as client:
            eventually(lambda: "broken" in cli("workers", env=os.environ | new.env()).stdout)
            heir = client.submit("heir", shards=2, deadline_s=600, from_job="cancelled")
            assert [report.estimate for report in heir.cancel() and heir.reports()] == [0.25]
        back_up(new, file := tmp_path / "second.db")
    restored = contents(file)
    del restored["heir"]
    assert len(restored) == JOBS - 2 and restored.items() <= expected.items()


def test_a_large_job_is_restored_to_every_archive_and_passes_through_no_log(own, tmp_path):
    estimates = np.random.default_rng(0).random(100_000)
    with clippool.Client(own.urls, own.token) as client:
        job = client.submit("large", shards=len(estimates), deadline_s=600)
        with client.reporter("w") as reporter:
            reporter.report_many("large", range(len(estimates)), estimates, 10, 20)
        job.result(timeout=60)
    back_up(own, file := tmp_path / "large.db")
    own.close()
    with LocalCluster(tmp_path / "new", reducers=1) as new:
        cli("cluster", "restore", new.dir, file)
        logged = sum(len(path.read_bytes().rstrip(b"\0")) for path in new.dir.glob("data/*/reducer-0/wal/*"))
        assert logged < estimates.nbytes
        new.kill("n1", "n2")
        with clippool.Client(new.urls[2], new.token) as client:
            assert [one.estimate for one in client.job("large").reports()] == estimates.tolist()


def test_no_flipped_bit_in_a_backup_goes_unnoticed(tmp_path):
    data, rng = (FIXTURES / "backup-v2.db").read_bytes(), random.Random(0)
    good, noticed = list(backup_file.read(FIXTURES / "backup-v2.db")), 0
    assert len(good) == 3 and all(good)
    used = [at for at in range(len(data)) if any(data[max(at - 4, 0) : at + 4])]
    for at in rng.sample(used, 1500):
        (tmp_path / "bad.db").write_bytes(
            data[:at] + bytes([data[at] ^ 1 << rng.randrange(8)]) + data[at + 1 :]
        )
        try:
            found = list(backup_file.read(tmp_path / "bad.db"))
        except Invalid:
            continue
        noticed += found != good
        assert found == good or None in found
        assert all(saved.closed in [one.closed for one in good] for saved in found if saved)
    assert noticed
