"""Folding the ledger's indexes, on real nodes."""

import asyncio
import json
import sqlite3
import time
from contextlib import closing

import clippool
from clippool.client import body_of
from clippool.ledger import admin, index
from clippool.ledger.store import PAST_ALL
from clippool.node import upkeep
from clippool.node.local import LocalCluster
from tests.node.harness import cli, eventually

JOBS = 3 * index.MIN_PAGE_ENTRIES


def run_jobs(cluster):
    async def run():
        async with (
            clippool.AsyncClient(cluster.urls, cluster.token) as client,
            client.reporter("w") as reporter,
        ):
            for number in range(JOBS):
                await client.submit(f"job-{number}", shards=1, deadline_s=600)
                reporter.report(f"job-{number}", shard=0, estimate=number, precision=1, n=20)
            for number in range(JOBS):
                await client.job(f"job-{number}").result(timeout=60)

    asyncio.run(run())


def most_loose_entries(cluster):
    async def count():
        async with admin.connect(cluster.config.nodes, cluster.config.tls()) as ledger:
            ledger.give_up_after_s = 60
            return max([len(await ledger.scan(at, at + PAST_ALL)) for at in (b"accepted/", b"done/")])

    return asyncio.run(count())


def listing(cluster):
    jobs, cursor = [], ""
    with clippool.Client(cluster.urls, cluster.token) as client:
        while cursor is not None:
            page = json.loads(body_of(client.call("GET", f"/v1/jobs?limit=100&cursor={cursor}")))
            jobs, cursor = jobs + page["jobs"], page.get("next")
    return jobs


def test_folded_jobs_are_listed_repaired_and_backed_up(own, tmp_path):
    run_jobs(own)
    listed = listing(own)
    assert sorted(job["id"] for job in listed) == sorted(f"job-{number}" for number in range(JOBS))
    eventually(lambda: most_loose_entries(own) < index.MIN_PAGE_ENTRIES, "the fold")
    own.wipe("n1")
    own.start("n1")
    own.wait_healthy()
    with closing(sqlite3.connect(own.data_dir("n1") / "reducer-0" / "archive.db", timeout=30)) as db:
        assert db.execute("SELECT count(*) FROM counted").fetchall() == [(JOBS,)]
    assert listing(own) == listed
    cli("cluster", "backup", own.dir, tmp_path / "backup.db")
    cli("cluster", "restore", own.dir, tmp_path / "backup.db")
    assert listing(own) == listed
    own.close()
    with closing(sqlite3.connect(tmp_path / "backup.db")) as db, db:
        db.execute("DELETE FROM indexes")  # as when 0.1.0 backs up a folded ledger
    with LocalCluster(tmp_path / "new", reducers=1) as new:
        cli("cluster", "restore", new.dir, tmp_path / "backup.db")
        assert listing(new) == listed


def test_the_first_page_waits_until_every_node_has_said_that_it_reads_pages(own):
    own.kill("n3")
    run_jobs(own)
    time.sleep(3 * upkeep.FOLD_EVERY_S)
    assert most_loose_entries(own) == JOBS
    own.start("n3")
    eventually(lambda: most_loose_entries(own) < index.MIN_PAGE_ENTRIES, "the fold")
