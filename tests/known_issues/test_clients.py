"""Open bugs of the SDK. The README's known issues describe them."""

import asyncio
import os
import subprocess
import sys

import pytest

from clippool import AsyncClient
from tests.client.fake_node import TOKEN, on_fakes
from tests.client.test_every_report_ends import START
from tests.client.test_reporter import run_python


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


SPAWNING = """
import multiprocessing, sys, clippool
def work(client):
    global reporter
    (reporter := client.reporter()).report("j", 0, 0.5, 10, 20)
if __name__ == "__main__":
    with clippool.Client(sys.argv[1], "secret", timeout=1) as client:
        with multiprocessing.get_context("spawn").Pool(1) as pool:
            pool.apply(work, (client,))
"""


@known("a spawned worker has no way to its parent, so it only logs what it could not save")
@on_fakes(1)
async def test_a_parent_raises_for_a_spawned_workers_unsaved_reports(nodes, tmp_path):
    nodes[0].refuse = {0: "unavailable"}
    (main := tmp_path / "main.py").write_text(SPAWNING)
    parent = await asyncio.create_subprocess_exec(sys.executable, main, nodes[0].url, stderr=-1)
    assert b"Undelivered" in (await parent.communicate())[1]


@known("a spool is synced each second, and not before `report` returns")
@on_fakes(1)
async def test_a_spooled_report_outlasts_a_power_cut_at_once(nodes, tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", synced.append)
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        client.reporter(spool=tmp_path).report("j", 0, 0.5, 10, 20)
        assert synced


HUNG_WORKER = """
import multiprocessing, sys, clippool
def work(ready):
    clippool.Client(sys.argv[1], "secret").reporter()
    sys.setswitchinterval(600)
    ready.value = 1
    sum(range(10**13))
if __name__ == "__main__":
    context = multiprocessing.get_context("spawn")
    (child := context.Process(target=work, args=[ready := context.RawValue("b")], daemon=True)).start()
    while child.is_alive() and not ready.value:
        child.join(0.01)
    child.join(1)
    child.terminate()
    child.join(5)
    print(child.is_alive())
    child.kill()
"""


@known("its last flush needs the GIL")
def test_sigterm_ends_a_spawned_worker_that_hangs_in_native_code(tmp_path, cluster):
    (path := tmp_path / "main.py").write_text(HUNG_WORKER)
    done = subprocess.run(
        [sys.executable, path, cluster.urls[0]], capture_output=True, text=True, timeout=120, check=True
    )
    assert done.stdout == "False\n"


GRANDCHILD = """
def work():
    clippool.client.background.background().loop.call_soon_threadsafe(time.sleep, 600)
    client.reporter().report("j", 0, 0.5, 10, 20)
    os.kill(os.getpid(), signal.SIGKILL)
if not (middle := os.fork()):
    from clippool.client import relay
    relay.TAKE_OVER_S = 600
    (child := forking.Process(target=work)).start()
    child.join()
    os._exit(0)
os.waitpid(middle, 0)
client.close()
"""


@known("a process passes its children's reports up only once it has taken them over")
@on_fakes(1)
async def test_a_grandchilds_report_outlasts_a_parent_that_ends_without_flushing(nodes):
    (done := await run_python(START + GRANDCHILD, nodes[0].url)).check_returncode()
    if done.stderr:
        raise RuntimeError(done.stderr)
    assert set(nodes[0].shards) == {0}
