"""Backups and restores that meet a damaged archive, or a reducer that is not well."""

import asyncio
import json
import os
import signal
import sqlite3
from contextlib import closing

import pytest
from clippool.ledger.index import ACCEPTED, DONE
from clippool.ledger.jobs import CLOSED

import clippool
from clippool.ledger import admin
from clippool.ledger.records import Closed
from clippool.ledger.store import PAST_ALL
from clippool.ledger.values import load
from clippool.node import backup as backing_up
from clippool.node.backup import PAGE_KEYS
from clippool.node.local import LocalCluster
from clippool.node.operations import operate
from tests.node.harness import cli, eventually

JOBS = 300
PAGE_BYTES = 16384


def query(path, sql):
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=30)) as db:
        return db.execute(sql).fetchall()


def archive_of(cluster, name):
    return cluster.data_dir(name) / "reducer-0" / "archive.db"


def copies_on(cluster, name):
    return query(archive_of(cluster, name), "SELECT key, reports FROM counted ORDER BY key")


@pytest.fixture
def backup(own, tmp_path):
    """Of jobs that every node has archived."""
    with clippool.Client(own.urls, own.token) as client, client.reporter("w") as reporter:
        for number in range(JOBS):
            client.submit(f"job-{number}", shards=20, deadline_s=600)
            reporter.report_many(f"job-{number}", range(20), [number / JOBS] * 20, 10, 20)
        for number in range(JOBS):
            client.job(f"job-{number}").result(timeout=60)
    eventually(lambda: all(len(copies_on(own, name)) == JOBS for name in own.names))
    cli("cluster", "backup", own.dir, tmp_path / "first.db")
    return tmp_path / "first.db"


def set_aside(cluster, name):
    return list(archive_of(cluster, name).parent.glob("archive.damaged*"))


def spoil_old_page(cluster, name, job=0):
    """A start does not read it: that may touch the newest 200 jobs, which are first moved far away."""
    cluster.stop(name)
    path = archive_of(cluster, name)
    rows = query(path, "SELECT * FROM counted ORDER BY closed_ms, key")
    with closing(sqlite3.connect(path)) as db:
        db.execute("DELETE FROM counted")
        db.executemany("INSERT INTO counted VALUES (?, ?, ?)", rows)
        db.commit()
        db.execute("VACUUM")
    content = bytearray(path.read_bytes())
    start = content.index(rows[job][2]) // PAGE_BYTES * PAGE_BYTES
    content[start : start + PAGE_BYTES] = bytes(PAGE_BYTES)
    path.write_bytes(content)
    cluster.start(name)
    cluster.wait_healthy()
    assert not set_aside(cluster, name)


@pytest.mark.parametrize("verb", ["restore", "backup"])
def test_meeting_a_damaged_archive_succeeds_and_leaves_the_node_unwell_or_whole(own, backup, verb):
    spoil_old_page(own, "n1")
    file = backup if verb == "restore" else backup.with_name("second.db")
    assert json.loads(cli("cluster", verb, own.dir, file, "--json").stdout)["jobs"] == JOBS
    own.wait_healthy("n1")
    assert copies_on(own, "n1") == copies_on(own, "n2")
    assert set_aside(own, "n1")
    assert query(file, "SELECT count(reports) FROM jobs") == [(JOBS,)]


def test_a_bad_page_on_every_node_loses_no_job_that_has_a_good_copy(own, backup):
    copies = copies_on(own, "n1")
    for at, name in enumerate(own.names):
        spoil_old_page(own, name, job=25 * at)
    cli("cluster", "backup", own.dir, file := backup.with_name("second.db"))
    assert query(file, "SELECT count(reports) FROM jobs") == [(JOBS,)]
    own.wait_healthy()
    assert all(copies_on(own, name) == copies for name in own.names if set_aside(own, name))


def test_a_node_whose_archive_has_gone_is_unwell_while_it_cannot_get_the_copies(own, backup):
    copies = copies_on(own, "n1")
    with closing(sqlite3.connect(archive_of(own, "n2"), timeout=30)) as second:
        second.execute("BEGIN EXCLUSIVE")
        with closing(sqlite3.connect(archive_of(own, "n3"), timeout=30)) as third:
            third.execute("BEGIN EXCLUSIVE")
            archive_of(own, "n1").unlink()
            eventually(lambda: "copies of the reports" in (own.trouble("n1") or ""))
    own.wait_healthy("n1")
    assert copies_on(own, "n1") == copies


def test_a_backup_waits_only_once_for_old_jobs_that_have_no_copy(own, backup, monkeypatch):
    for name in own.names:
        with closing(sqlite3.connect(archive_of(own, name), timeout=30)) as db, db:
            db.execute("DELETE FROM counted")
    monkeypatch.setattr(backing_up, "PAGE_KEYS", 3)  # a wait for each page would take 100 s
    monkeypatch.setattr(backing_up, "ARCHIVE_WAIT_S", 1)

    async def back_up():
        async with asyncio.timeout(60), operate(own.config, print, 60) as operator:
            return await backing_up.back_up(operator, backup.with_name("second.db"))

    assert len(asyncio.run(back_up()).without_reports) == JOBS


def test_both_outlast_the_restart_of_a_reducer(own, backup):
    for verb, file in ("restore", backup), ("backup", backup.with_name("second.db")):
        for name in own.names:
            os.kill(eventually(lambda name=name: own.reducer_pids(name))[0], signal.SIGKILL)
        cli("cluster", verb, own.dir, file)
        assert query(file, "SELECT count(reports) FROM jobs") == [(JOBS,)]


def test_a_backup_passes_over_a_paused_reducer_whose_late_answer_confuses_no_restore(own, backup):
    [pid] = own.reducer_pids("n1")
    os.kill(pid, signal.SIGSTOP)
    cli("cluster", "backup", own.dir, file := backup.with_name("second.db"))
    assert query(file, "SELECT count(reports) FROM jobs") == [(JOBS,)]
    os.kill(pid, signal.SIGCONT)
    cli("cluster", "restore", own.dir, file)


def test_a_restore_says_why_an_archive_cannot_be_written(own, backup):
    with closing(sqlite3.connect(archive_of(own, "n2"), timeout=30)) as db:
        db.execute("BEGIN IMMEDIATE")
        said = cli("cluster", "restore", own.dir, backup, code=1).stderr
    assert "n2" in said and "archive.db: database is locked" in said
    cli("cluster", "restore", own.dir, backup)


def ask_ledger(cluster, question):
    async def ask():
        async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
            ledger.give_up_after_s = 60
            return await question(ledger)

    return asyncio.run(ask())


def test_a_backup_has_the_ledgers_index_entries_and_is_restored_oldest_first(own, backup, tmp_path):
    entries = {
        (b"%016x" % entry.key, index.key(entry.at_ms, entry.key), entry.value)
        for index in (ACCEPTED, DONE)
        for entry in ask_ledger(own, lambda ledger, index=index: index.newest(ledger, "", JOBS))
    }
    assert len(entries) == 2 * JOBS and set(query(backup, "SELECT * FROM indexes")) == entries
    own.close()
    with LocalCluster(tmp_path / "new", reducers=1) as new:
        cli("cluster", "restore", new.dir, backup)
        results = ask_ledger(new, lambda ledger: ledger.scan(CLOSED, CLOSED + PAST_ALL))
    times = [load(result.value, Closed).closed_ms for result in sorted(results, key=lambda one: one.revision)]
    assert max(times[:PAGE_KEYS]) <= min(times[PAGE_KEYS:])
