"""Stopping a rollout harms no other, and what a process has started ends with it."""

import os
import signal
from pathlib import Path

import psutil
import pytest

from clippool.wire.fleet import Do
from tests.worker.parts.rig import rig_of
from tests.worker.parts.test_neighbours import ANY, PLAIN, is_gone

pytestmark = pytest.mark.integration

SHARED = """
import logging, multiprocessing, queue

log, lock, places, clients = logging.Logger("agent"), threading.Lock(), threading.Semaphore(), queue.Queue()
log.addHandler(logging.StreamHandler(open(os.devnull, "w")))
clients.put(None)

def logs():
    log.info("a line")

def locks():
    lock.acquire()
    try:
        time.sleep(0.001)
    finally:
        len(kept)
        lock.release()

def takes_a_place():
    with places:
        time.sleep(0.001)

def borrows():
    client = clients.get()
    try:
        time.sleep(0.001)
    finally:
        clients.put(client)

def spins():
    while True: pass

def imports():
    open("answer.py", "w").write("import time\\nopen('begun', 'w')\\nwhile True: time.sleep(0.01)")
    __import__("importlib").invalidate_caches()
    __import__("answer")

def waits():
    threading.Event().wait(0.01)
"""


@pytest.mark.parametrize("step", ["logs", "locks", "takes_a_place", "borrows", "waits", "spins", "imports"])
async def test_a_thread_that_is_stopped_cleans_up_and_leaves_no_lock_held(step):
    count, last = (1, "pass") if step in ("spins", "imports") else (16, f"{step}()")
    loops = f"try:\n while True: {step}()\nfinally: open('cleaned', 'a').write('.')"
    async with rig_of(ANY + SHARED, 32, tasks=PLAIN) as rig:
        stopped = await rig.started(rig.add(count, loops, cleanup_s=20))
        others = await rig.started(
            rig.add(4, f"while not os.path.exists('go'): {last}\n{last}", timeout_s=25)
        )
        await rig.until(lambda: step != "imports" or Path("begun").exists())
        for row in stopped:
            rig.leader.order(Do.STOP, row)
        assert await rig.ended(stopped) == ["STOPPED"] * count and Path("cleaned").read_text() == "." * count
        Path("go").touch()
        assert await rig.ended(others) == ["SCORED"] * 4


async def test_a_kept_server_outlives_a_rollout_that_is_stopped_in_a_thread():
    body = "kept.append(subprocess.Popen(['sleep', '99'])); await asyncio.to_thread(wait, 'go')"
    async with rig_of(ANY) as rig:
        assert await rig.ended(rig.add(params=body, timeout_s=0.2)) == ["FAILED TIMEOUT"]
        check = "open('go', 'w'); await asyncio.sleep(0.5); assert kept[0].poll() is None"
        assert await rig.ended(rig.add(params=check)) == ["SCORED"]


async def test_a_command_that_only_a_stopped_rollouts_call_holds_ends_with_that_call():
    call = "def call(): own = subprocess.Popen(['sleep', '99']); rollout.set_uri(str(own.pid)); wait('go')"
    async with rig_of(ANY) as rig:
        await rig.ended(rows := rig.add(params=f"{call}\nawait asyncio.to_thread(call)", timeout_s=0.5))
        Path("go").touch()
        await rig.until(lambda: is_gone(rows[0].uri))


async def test_a_forked_process_ends_with_its_rollout_but_a_shared_pool_does_not():
    forks = "own = multiprocessing.Process(target=time.sleep, args=[99]); own.start()\n"
    async with rig_of(ANY + SHARED + "forks = concurrent.futures.ProcessPoolExecutor(1)", tasks=PLAIN) as rig:
        pooled = rig.add(params="return forks.submit(os.getpid).result()")
        await rig.ended(pooled)
        rows = rig.add(params=forks + "rollout.set_uri(str(own.pid)); wait('never')", timeout_s=0.3)
        assert await rig.ended(rows) == ["FAILED TIMEOUT"]
        await rig.until(lambda: is_gone(rows[0].uri))
        await rig.ended(again := rig.add(params="return forks.submit(os.getpid).result()"))
        assert again[0].scores == pooled[0].scores


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux lets a process inherit orphans")
@pytest.mark.parametrize("end", ["crash", "exit"])
async def test_a_daemon_ends_before_its_process_is_known_to_have(end):
    daemon = "os.system('env -i setsid sh -c \"sleep 99 & echo \\\\$! > new; mv new pid\"')\n"
    async with rig_of(ANY + daemon) as rig:
        rows = await rig.started(rig.add(params="await until('never')"))
        pid = Path("pid").read_text()
        if end == "crash":
            os.kill(next(iter(rig.worker._children._children.values())).pid, signal.SIGKILL)
            assert await rig.ended(rows) == ["LOST CRASHED"] and is_gone(pid)
    assert is_gone(pid)


@pytest.mark.parametrize("is_at_import", [False, True])
async def test_a_process_that_keeps_a_server_goes_before_its_successor_starts_another(is_at_import):
    serves = """
def serve():
    assert not (os.path.exists("pid") and os.path.exists(f"/proc/{open('pid').read()}")), "its port is taken"
    kept.append(subprocess.Popen(["sleep", "99"]))
    open("pid", "w").write(str(kept[0].pid))
"""
    async with rig_of(ANY + serves + "serve()" * is_at_import) as rig:
        neighbour = await rig.started(rig.add(params="await until('go')"))
        hangs = "kept or serve(); await asyncio.to_thread(wait, 'never')"
        await rig.ended(rig.add(params=hangs, timeout_s=0.2, cleanup_s=0.1))
        [first] = rig.worker._machine._crew.processes.values()
        await rig.until(lambda: first.is_retired)
        assert len(rig.worker._machine._crew.processes) == 1
        Path("go").touch()
        assert await rig.ended(neighbour + rig.add(params="kept or serve()")) == ["SCORED"] * 2


@pytest.mark.skipif(not psutil.LINUX, reason="only Linux lets a process inherit orphans")
@pytest.mark.parametrize("end", ["crash", "switch"])
async def test_a_rollouts_daemon_may_serve_others_and_so_outlives_a_crash_but_a_loads_does_not(end):
    source = """
def daemon(name):
    os.system(f"setsid -f sh -c 'echo $$ > {name}.new; mv {name}.new {name}; exec sleep 99' & "
              f"until [ -e {name} ]; do sleep 0.01; done")
    return int(open(name).read())

run = clippool.loads(daemon)(run)
"""
    async with rig_of(ANY + source) as rig:
        await rig.ended(rows := rig.add(params="return daemon('shared')", affinity="a"))
        shared = psutil.Process(int(rows[0].scores[0]))
        await rig.ended(
            rig.add(params="os.abort()" if end == "crash" else "", affinity="ab"[end == "switch"])
        )
        assert is_gone(Path("a").read_text()) and shared.is_running() == (end == "crash")
        if end == "crash":
            shared.kill()
