"""A spool gives up a record only once it is saved or stored elsewhere, and never holds reports up."""

import asyncio
import fcntl
import os
import signal
import subprocess
import sys
import threading
from contextlib import suppress

import numpy as np
import pytest

from clippool import AsyncClient, Client, Undelivered
from clippool.client.records import Source
from clippool.client.reporting import outbox
from clippool.client.spool import synced
from clippool.client.spool.segments import MAGIC, pack_entry, read_entries
from clippool.model.report import packed
from clippool.model.rows import REPORT
from clippool.model.spec import key_of
from clippool.wire.stream import Answer, Call
from tests.client.fake_node import TOKEN, FakeNode, on_fakes, problem, rows_in, until
from tests.client.test_reporter import report, resend, run_python

pytestmark = pytest.mark.integration


def leave_segments(folder, count):
    for shard in range(count):
        record = packed(1).pack(key_of("j"), shard, 0, 0, 0, 0, 0.5, 10, 20)
        (folder / f"{shard}.spool").write_bytes(MAGIC + pack_entry(Source("w", ()), "j", record))


async def verb(node, *arguments):
    """With a token that may only report."""
    forbidden = problem("forbidden", "this token may only report")
    node.answer = lambda one: (
        Answer(one.id, 403, forbidden) if isinstance(one, Call) else FakeNode.answer(node, one)
    )
    env = os.environ | {"CLIPPOOL_URL": node.url, "CLIPPOOL_TOKEN": TOKEN}
    command = [sys.executable, "-m", "clippool", "resend", *map(str, arguments)]
    process = await asyncio.create_subprocess_exec(*command, env=env, stdout=-1, stderr=-2)
    said = (await process.communicate())[0].decode()
    return process.returncode, said


async def refuse(node, folder, job, code):
    node.refuse = {0: code}
    with suppress(Undelivered):
        async with AsyncClient(node.url, TOKEN) as client:
            client.reporter(spool=folder, wait_for_job_s=0).report(job, 0, 0.5, 10, 20, generation=2)
    node.refuse, node.batches = {}, []


@on_fakes(1)
async def test_a_rerun_to_a_misspelt_id_keeps_its_generation(nodes, tmp_path):
    await refuse(nodes[0], tmp_path, "wrong", "unknown_job")
    assert await verb(nodes[0], tmp_path, "--to", "right") == (0, "Saved 1 report.\n")
    assert rows_in(nodes[0].batches[0])[0][:4] == (key_of("right"), 0, 0, 2)


@on_fakes(1)
async def test_a_void_report_is_kept_and_moves_only_with_a_generation(nodes, tmp_path):
    await refuse(nodes[0], tmp_path, "j", "void")
    code, said = await verb(nodes[0], tmp_path, "--to", "other")
    assert (code, "made void" in said, nodes[0].batches) == (1, True, [])
    assert await verb(nodes[0], tmp_path, "--generation", 3) == (0, "Saved 1 report.\n")
    assert rows_in(nodes[0].batches[0])[0][:4] == (key_of("j"), 0, 0, 3)
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(("data", "why"), [(b"clippool spool 9\n?", "version"), (MAGIC + b"torn", "torn")])
@on_fakes(1)
async def test_resend_says_what_it_leaves(nodes, tmp_path, data, why):
    (tmp_path / "a.spool").write_bytes(data)
    code, said = await verb(nodes[0], tmp_path)
    assert code == 1 and why in said


@on_fakes(1)
async def test_a_spool_larger_than_a_reporters_memory_is_sent_whole(nodes, tmp_path, monkeypatch):
    monkeypatch.setattr(outbox, "_MAX_PENDING_BYTES", 500)
    leave_segments(tmp_path, 50)
    assert await resend(nodes[0], tmp_path) == list(range(50))


LIMITED = """
import resource, sys, clippool
resource.setrlimit(getattr(resource, sys.argv[3]), (int(sys.argv[4]),) * 2)
with clippool.Client(sys.argv[1], "secret") as client, client.reporter(spool=sys.argv[2]) as reporter:
    reporter.report("j", 300, 0.5, 10, 20)
    reporter.resend()
"""


@pytest.mark.parametrize("limit", [("RLIMIT_NOFILE", 128), ("RLIMIT_FSIZE", 0)])
@on_fakes(1)
async def test_neither_many_files_nor_a_full_disk_keep_reports_in(nodes, tmp_path, limit):
    await refuse(nodes[0], tmp_path, "j", "closed")
    leave_segments(tmp_path, 300)
    assert (await run_python(LIMITED, nodes[0].url, tmp_path, *limit)).returncode == 0
    assert sorted(nodes[0].shards) == [0, *range(301)]
    assert not list(tmp_path.iterdir())


@on_fakes(1)
async def test_a_locked_file_of_refused_reports_holds_nothing_up(nodes, tmp_path):
    await refuse(nodes[0], tmp_path, "j", "closed")
    nodes[0].refuse = {300: "closed"}
    with next(tmp_path.iterdir()).open() as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        program = "import signal; signal.alarm(20)" + LIMITED.replace("reporter.resend()", "")
        assert (await run_python(program, nodes[0].url, tmp_path, "RLIMIT_CORE", 0)).returncode == 0
    nodes[0].refuse = {}
    assert await verb(nodes[0], tmp_path, "--to", "new") == (0, "Saved 2 reports.\n")


ORPHANING = """
import asyncio, os, sys, time, clippool
async def main():
    clippool.AsyncClient(sys.argv[1], "secret").reporter(spool=sys.argv[2]).report("j", 7, 0.5, 10, 20)
    started, writing = os.pipe()
    if not (child := os.fork()):
        os.close(1), os.close(2), os.close(writing), time.sleep(60), os._exit(0)
    os.close(writing), os.read(started, 1)
    print(child, flush=True)
    os._exit(0)
asyncio.run(main())
"""


@on_fakes(1)
async def test_an_orphan_keeps_no_lock_of_an_async_reporter(nodes, tmp_path):
    orphan = int((await run_python(ORPHANING, nodes[0].url, tmp_path)).stdout)
    try:
        assert await resend(nodes[0], tmp_path) == [7]
    finally:
        os.kill(orphan, signal.SIGKILL)


@on_fakes(1)
async def test_a_stuck_report_keeps_only_itself_on_disk(nodes, tmp_path, monkeypatch):
    monkeypatch.setattr(synced, "MAX_SEGMENT_BYTES", 1000)
    nodes[0].refuse = {7: "unavailable"}
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        report(reporter := client.reporter(spool=tmp_path), 7)
        for _ in range(40):
            reporter.report_rows(np.zeros(20, REPORT))
            await until(lambda: reporter.pending == 1)
        assert len(list(tmp_path.iterdir())) < 10
        with pytest.raises(Undelivered):
            await reporter.close(0)
    nodes[0].refuse = {}
    assert 7 in await resend(nodes[0], tmp_path)


@on_fakes(1)
async def test_a_spooled_report_outlasts_a_power_cut_at_once(nodes, tmp_path, monkeypatch):
    on_disk = []
    monkeypatch.setattr(os, "fsync", on_disk.append)
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        client.reporter(spool=tmp_path).report("j", 0, 0.5, 10, 20)
        assert on_disk


@on_fakes(1)
async def test_each_report_is_on_disk_when_its_call_returns_and_threads_share_syncs(
    nodes, tmp_path, monkeypatch
):
    monkeypatch.setattr(synced, "MAX_SEGMENT_BYTES", 500)
    nodes[0].hold, on_disk, named, syncs, exposed = True, {}, set(), [], []
    client = Client(nodes[0].url, TOKEN)
    reporter, together = client.reporter(spool=tmp_path), threading.Barrier(8)

    def fsync(fd):
        """Keeps what was there when it began, and lasts until every thread of the round has written."""
        paths = {path.stat().st_ino: path for path in tmp_path.glob("*.spool")}
        if (inode := os.fstat(fd).st_ino) == tmp_path.stat().st_ino:
            named.update(paths.values())
        elif path := paths.get(inode):
            entries = list(read_entries(path.read_bytes(), tmp_path / "torn"))
            syncs.append(path)
            while reporter._sender.outbox.spool.syncer._written % 8:
                os.sched_yield()
            on_disk[path] = {packed(1).unpack(entry.records)[1] for entry in entries}

    def work(first):
        for shard in range(first, 80, 8):
            together.wait()
            report(reporter, shard)
            if not any(shard in on_disk.get(path, ()) for path in list(named)):
                exposed.append(shard)

    monkeypatch.setattr(os, "fsync", fsync)
    threads = [threading.Thread(target=work, args=[first], daemon=True) for first in range(8)]
    for thread in threads:
        thread.start()
    await until(lambda: not any(thread.is_alive() for thread in threads))
    assert not exposed and len(syncs) <= 50
    with pytest.raises(Undelivered):
        client.close(0)


@on_fakes(1)
async def test_a_sync_that_fails_is_told_and_holds_no_report_up(nodes, tmp_path, monkeypatch, caplog):
    def fsync(_):
        raise OSError(5, "Input/output error")

    monkeypatch.setattr(os, "fsync", fsync)
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        report(client.reporter(spool=tmp_path), 0, 1, 2)
    assert (nodes[0].shards, caplog.text.count("only in memory")) == ([0, 1, 2], 1)


def test_resend_brings_back_nothing_that_the_new_job_left_out(cluster, client, name, tmp_path):
    old = client.submit(name, shards=9, deadline_s=600)
    with client.reporter("broken") as reporter:
        reporter.report(name, 0, 0.5, 10, 20)
    old.cancel()
    new = client.submit(f"{name}-2", from_job=name, without_workers=["broken"], without_shards=[3])
    for worker, shards in ("broken", [1]), ("sound", [2, 3]):
        with client.reporter(worker, spool=tmp_path) as reporter:
            reporter.report_many(name, shards, 0.5, 10, 20)
    command = [sys.executable, "-m", "clippool", "resend", tmp_path, "--to", new.id]
    done = subprocess.run(command, env=os.environ | cluster.env(), capture_output=True, text=True)
    assert list(new.status().progress.counted) == [2]
    assert done.returncode == 1 and "leaves them out" in done.stderr and list(tmp_path.iterdir())


def test_an_async_resend_brings_back_no_worker_that_was_left_out(cluster, client, name, tmp_path):
    old = client.submit(name, shards=9, deadline_s=600)
    with client.reporter("broken", spool=tmp_path) as reporter:
        reporter.report(name, 0, 0.5, 10, 20)
        reporter.flush()
        old.cancel()
        reporter.report(name, 1, 0.5, 10, 20)
    new = client.submit(f"{name}-2", from_job=name, without_workers=["broken"])

    async def send(**where):
        with suppress(Undelivered):
            async with AsyncClient(cluster.urls, cluster.token) as other:
                assert other.reporter(spool=tmp_path).resend(**where) == 1

    asyncio.run(send(to=new.id))
    asyncio.run(send())
    assert not list(new.status().progress.counted)
