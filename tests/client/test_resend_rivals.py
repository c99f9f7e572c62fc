"""`resend --job OLD --to NEW` also moves the reports that OLD takes only as rivals."""

import asyncio
import os
import subprocess
import sys

import pytest

from clippool import AsyncClient, Undelivered
from clippool.client.names import job_key
from clippool.wire.stream import Records, Saved
from tests.client.fake_node import TOKEN, on_fakes, rows_in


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
