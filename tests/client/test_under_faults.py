"""One program reports in every way at once while nodes fail, and each report is accounted for."""

import os
import subprocess
import sys
import threading

import pytest

from clippool import Client
from clippool.node.local import LocalCluster

pytestmark = pytest.mark.integration

SHARDS = 1000

# Each way has 100 shards, and every fiftieth report is out of range.
PROGRAM = """
import concurrent.futures, multiprocessing, os, signal, sys, threading, time, clippool
spool, shared = sys.argv[1] or None, None
def report(shard):
    global shared
    shared = shared or clippool.Client(timeout=120).reporter(spool=spool)
    shared.report("j", shard, 2 if shard % 50 == 0 else 0.5, 10, 20)
def report_and_die(shards):
    for shard in shards:
        report(shard)
    os.kill(os.getpid(), signal.SIGKILL)
def in_pool(method, first):
    with multiprocessing.get_context(method).Pool(2) as pool:
        pool.map(report, range(first, first + 100))
def in_executor(method, first):
    with concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context(method)) as pool:
        list(pool.map(report, range(first, first + 100)))
def pool_and_die(method, first):
    in_pool(method, first)
    os._exit(0)
def in_child(method, target, *args):
    (child := multiprocessing.get_context(method).Process(target=target, args=args)).start()
    child.join()
def on_alarm(*_):
    if from_handler:
        report(from_handler.pop())
def next_fault():
    print(flush=True), input()
if __name__ == "__main__":
    from_handler = list(range(900, 1000))
    try:
        with clippool.Client(timeout=120) as client:
            shared = client.reporter(spool=spool)
            next_fault()
            in_pool("fork", 0), in_executor("forkserver", 100)
            in_child("fork", pool_and_die, "fork", 200)
            next_fault()
            in_pool("spawn", 300), in_pool("forkserver", 400)
            in_child("spawn", pool_and_die, "spawn", 500), in_child("spawn", report_and_die, range(600, 700))
            threads = [threading.Thread(target=report, args=[shard]) for shard in range(700, 800)]
            signal.signal(signal.SIGALRM, on_alarm)
            signal.setitimer(signal.ITIMER_REAL, 0.003, 0.003)
            for shard, thread in enumerate(threads, 800):
                thread.start(), report(shard)
            while from_handler or any(thread.is_alive() for thread in threads):
                time.sleep(0.01)
            signal.setitimer(signal.ITIMER_REAL, 0)
            next_fault()
    except clippool.Undelivered as error:
        print(*(one.shard for one in error.refused + error.unsent), flush=True)
    os._exit(0)
"""


@pytest.mark.parametrize("has_spool", [False, True])
def test_every_report_of_threads_forks_pools_and_signals_is_saved_or_raised(tmp_path, has_spool):
    (main := tmp_path / "main.py").write_text(PROGRAM)
    with (
        LocalCluster(tmp_path / "cluster", reducers=1) as cluster,
        Client(cluster.urls, cluster.token) as client,
    ):
        job = client.submit("j", shards=SHARDS, deadline_s=600, value_range=(0, 1), close="hold")
        command = [sys.executable, main, tmp_path / "spool" if has_spool else ""]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        first, second, _ = cluster.names
        with subprocess.Popen(command, env=os.environ | cluster.env(), **pipes) as worker:
            (watchdog := threading.Timer(240, worker.kill)).start()
            for fault, node in (cluster.kill, first), (cluster.pause, second), (cluster.resume, second):
                worker.stdout.readline()
                fault(node)
                print(file=worker.stdin, flush=True)
            printed = worker.stdout.read()
        watchdog.cancel()
        assert list(job.status().progress.missing) == list(range(0, SHARDS, 50))
        assert set(map(int, printed.split())) == set(range(0, SHARDS, 50))
