"""`resend --job OLD --to NEW` also moves the reports that OLD takes only as rivals."""

import asyncio
import os
import subprocess
import sys
from contextlib import suppress

import pytest

from clippool import AsyncClient, Undelivered
from clippool.client.names import job_key
from clippool.wire.stream import Records, Saved
from tests.client.fake_node import TOKEN, on_fakes, rows_in

pytestmark = pytest.mark.integration


@on_fakes(1)
async def test_the_old_jobs_rivals_go_on_and_no_other_jobs(nodes, tmp_path):
    def answer(request):
        if not isinstance(request, Records):
            return usual(request)
        rows = rows_in(request)
        moved.extend((row[1], request.are_moved) for row in rows if row[0] == job_key("new"))
        return Saved(request.id, [], list(range(len(rows))))

    client = AsyncClient("http://127.0.0.1:9", TOKEN)
    for shard, job in enumerate(["old", "other"]):
        client.reporter(spool=tmp_path).report(job, shard, 0.5, 10, 20)
    with pytest.raises(Undelivered):
        await client.close(0)
    moved, usual, nodes[0].answer = [], nodes[0].answer, answer
    command = [sys.executable, "-m", "clippool", "resend", tmp_path, "--job", "old", "--to", "new"]
    env = os.environ | {"CLIPPOOL_URL": nodes[0].url, "CLIPPOOL_TOKEN": TOKEN}
    done = await asyncio.to_thread(subprocess.run, command, env=env, capture_output=True, timeout=120)
    assert (moved, done.stdout, list(tmp_path.iterdir())) == ([(0, True)], b"Saved 2 reports.\n", [])


@pytest.mark.parametrize("has_refused", [False, True, "by key"])
def test_with_no_job_named_the_rivals_of_the_replaced_job_go_on(cluster, client, name, tmp_path, has_refused):
    old, new, other = (f"{name}-{part}" for part in ("old", "new", "other"))
    with client.reporter("broken") as reporter:
        for job in old, other:
            client.submit(job, shards=2, deadline_s=600)
        reporter.report(old, 0, 0.0, 10, 20)
        reporter.report(other, 1, 0.0, 10, 20)
    client.job(old).cancel()
    client.submit(new, from_job=old, without_workers=["broken"], shards=2, deadline_s=600)
    if has_refused:
        with suppress(Undelivered), client.reporter("good", spool=tmp_path) as reporter:
            reporter.report(old, 1, 0.5, 10, 20)
    if has_refused == "by key":  # as from a worker that packs its own rows
        next(tmp_path.glob("*.refused")).rename(tmp_path / f"job-{job_key(old):016x}.refused")

    async def leave_unsent():
        cut_off = AsyncClient("http://127.0.0.1:9", TOKEN)
        for shard, job in enumerate([old, other]):
            cut_off.reporter("good", spool=tmp_path).report(job, shard, 0.5, 10, 20)
        with pytest.raises(Undelivered):
            await cut_off.close(0)

    asyncio.run(leave_unsent())
    command = [sys.executable, "-m", "clippool", "resend", tmp_path, "--to", new]
    subprocess.run(command, env=os.environ | cluster.env(), check=True, timeout=120)
    job = client.job(new).status()
    assert list((job.result or job.progress).counted) == ([0, 1] if has_refused else [0])


@pytest.mark.parametrize("is_named", [False, True])
def test_an_open_job_keeps_its_rivals(cluster, client, name, tmp_path, is_named):
    small, large = client.submit(name, shards=2, deadline_s=600), f"{name}-large"
    client.submit(large, shards=9, deadline_s=600)
    with suppress(Undelivered), client.reporter(spool=tmp_path) as reporter:
        reporter.report_many(small.id, [0, 5], 0.0, 10, 20)  # shard 5 was meant for the other

    async def leave_unsent():
        cut_off = AsyncClient("http://127.0.0.1:9", TOKEN)
        cut_off.reporter(spool=tmp_path).report(small.id, 0, 0.5, 10, 20)
        with pytest.raises(Undelivered):
            await cut_off.close(0)

    asyncio.run(leave_unsent())
    command = [
        sys.executable,
        "-m",
        "clippool",
        "resend",
        tmp_path,
        "--to",
        large,
        *["--job", name] * is_named,
    ]
    subprocess.run(command, env=os.environ | cluster.env(), check=True, timeout=120)
    assert list(client.job(large).status().progress.counted) == [5]
