"""Each report is saved, refused, spooled or raised: through forks, exits, signals and new loops."""

import asyncio
import itertools
import json
import os
import subprocess
import sys
import threading

import pytest

import clippool
from clippool import AsyncClient, Client, Undelivered
from clippool.client.reporting import outbox
from clippool.node.local import LocalCluster
from tests.client.fake_node import TOKEN, on_fakes, until
from tests.client.test_reporter import report, run_python

pytestmark = pytest.mark.integration

START = """
import atexit, logging, multiprocessing, os, signal, sys, threading, time, clippool
client = clippool.Client(sys.argv[1], "secret")
forking = multiprocessing.get_context("fork")
"""

KILLED_CHILD = """
reporter = client.reporter("w")
def work():
    sending = {opened}
    sending.fail("j", 9, "why")
    sending.report_many("j", range(3), 0.5, 10, 20)
    os.kill(os.getpid(), signal.SIGKILL)
sys.setswitchinterval(60)
(child := forking.Process(target=work)).start()
child.join()
try:
    {closed}.close()
except clippool.Undelivered as error:
    print([one.shard for one in error.refused])
os._exit(sys.stdout.flush() or 0)
"""


@pytest.mark.parametrize(
    ("opened", "closed"),
    [
        ("reporter", "reporter"),
        ("client.reporter()", "client"),
        ("clippool.Client(sys.argv[1], 'secret').reporter()", "client"),
    ],
)
@on_fakes(1)
async def test_a_parent_answers_for_a_child_that_is_ended(nodes, opened, closed):
    nodes[0].refuse = {1: "invalid"}
    done = await run_python(START + KILLED_CHILD.format(opened=opened, closed=closed), nodes[0].url)
    assert (done.stdout, set(nodes[0].shards)) == ("[1]\n", {0, 1, 2})
    assert {json.loads(call.body)["shard"] for call in nodes[0].calls} == {9}


POOL = """
def work(shard):
    clippool.Reporter._wait_briefly = lambda _: None
    reporter.report("j", shard, 0.5, 10, 20)
reporter = client.reporter()
with forking.Pool(4) as pool:
    pool.map(work, range(40))
for _ in range(2000):  # with no flush
    if reporter.saved < 40:
        time.sleep(0.01)
print(reporter.saved)
"""


@on_fakes(1)
async def test_a_pools_reports_go_out_unasked_and_count_once(nodes):
    done = await run_python(START + POOL, nodes[0].url)
    assert (done.stdout, done.stderr, set(nodes[0].shards)) == ("40\n", "", set(range(40)))


@pytest.mark.parametrize(
    "program",
    [
        'atexit.register(lambda: client.reporter().report("j", 0, 0.5, 10, 20))',
        """
reporter = client.reporter()
def late():
    threading.main_thread().join()
    reporter.report("j", 0, 0.5, 10, 20)
forking.Process(target=lambda: threading.Thread(target=late).start()).start()
""",
    ],
    ids=["atexit", "thread"],
)
@on_fakes(1)
async def test_a_report_made_while_python_exits_is_sent(nodes, program):
    done = await run_python(START + program, nodes[0].url)
    assert (done.stderr, set(nodes[0].shards)) == ("", {0})


def at_line(number, action, call):
    """Run `call`, with `action` before that many lines of the client. False if it has no such line."""
    lines, folder = itertools.count(), outbox.__file__.rpartition("/")[0]

    def trace(frame, event, _):
        if event == "line" and frame.f_code.co_filename.startswith(folder) and next(lines) == number:
            action()
        return trace

    before = sys.gettrace()
    sys.settrace(trace)
    try:
        call()
    except (KeyboardInterrupt, clippool.ClippoolError):
        return True
    finally:
        sys.settrace(before)
    return next(lines) > number


def interrupt():
    raise KeyboardInterrupt


@on_fakes(1)
async def test_ctrl_c_at_any_line_of_a_report_leaves_the_counts_right(nodes, tmp_path):
    def work():
        with Client(nodes[0].url, TOKEN, timeout=20) as client, client.reporter(spool=tmp_path) as reporter:
            for line in itertools.count():
                was_hit = at_line(line, interrupt, lambda: report(reporter, 0))
                report(reporter, line + 1)
                reporter.flush()
                assert (reporter.pending, line + 1 in nodes[0].shards) == (0, True)
                if not was_hit:
                    return line

    assert await asyncio.to_thread(work) > 20


@on_fakes(1)
async def test_a_handler_may_report_and_close_at_any_line_of_a_report(nodes, tmp_path):
    def work():
        client = Client(nodes[0].url, TOKEN)
        for line in itertools.count(1):
            reporter = client.reporter(spool=tmp_path / str(line))

            def handler(reporter=reporter, line=line):
                report(reporter, line)
                reporter.close(20)

            if not at_line(line, handler, lambda reporter=reporter: report(reporter, 0)):
                client.close()
                lines.append(line)
                return

    lines = []
    threading.Thread(target=work, daemon=True).start()
    await until(lambda: lines)
    assert lines[0] > 20 and set(nodes[0].shards) == set(range(lines[0]))


@on_fakes(1)
async def test_a_flush_times_out_though_the_clients_thread_is_held_up(nodes):
    def work():
        held, free = threading.Event(), threading.Event()
        with Client(nodes[0].url, TOKEN) as client:
            reporter = client.reporter(on_receipt=lambda *_: (held.set(), free.wait(20)))
            report(reporter, 0)
            held.wait()
            report(reporter, 1)
            try:
                with pytest.raises(Undelivered, match="held up") as caught:
                    reporter.flush(0)
            finally:
                free.set()
        return [one.shard for one in caught.value.unsent]

    assert await asyncio.to_thread(work) == [1]


@on_fakes(1)
async def test_a_second_close_waits_too(nodes):
    nodes[0].refuse = {0: "unavailable"}
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        report(reporter := client.reporter(), 0)
        first = asyncio.create_task(reporter.close())
        await until(lambda: nodes[0].batches)
        nodes[0].refuse = {}
        await reporter.close()
        assert reporter.saved == 1
        await first


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@on_fakes(1)
async def test_a_reporter_goes_on_in_the_next_event_loop(nodes):
    client = AsyncClient(nodes[0].url, TOKEN, timeout=10)
    reporter = client.reporter()

    async def step(shard):
        report(reporter, shard)

    def work():
        for shard in range(3):
            asyncio.run(step(shard))
        asyncio.run(client.close())

    await asyncio.to_thread(work)
    assert set(nodes[0].shards) == {0, 1, 2}


@on_fakes(1)
async def test_a_failure_waits_for_its_job_and_through_an_outage(nodes, caplog):
    node, answer = nodes[0], nodes[0].answer
    missing = [404, 404]

    def not_yet(request):
        reply = answer(request)
        if hasattr(request, "target") and missing:
            reply.status, reply.body = missing.pop(), b'{"code": "not_found", "detail": "no such job"}'
        return reply

    node.answer = not_yet
    node.kill()
    async with AsyncClient(node.url, TOKEN) as client, client.reporter() as reporter:
        reporter.fail("j", 0, "why")
        with pytest.raises(clippool.Unavailable):
            await client.connect()
        await node.start(node.port)
    assert (len(node.calls), caplog.text) == (3, "")


@on_fakes(1)
async def test_a_call_that_cannot_be_encoded_holds_up_no_other(nodes):
    async with AsyncClient(nodes[0].url, TOKEN, timeout=10) as client:
        bad, good = await asyncio.gather(
            client.call("GET", "/\ud800"), client.call("GET", "/"), return_exceptions=True
        )
    assert isinstance(bad, clippool.Invalid) and good.status == 200


SPAWNED = """
import multiprocessing, sys, clippool
def work(url, reported):
    reporter = clippool.Client(url, "secret").reporter()
    reporter.report("j", 0, 0.5, 10, 20)
    reported.set()
    {then}
if __name__ == "__main__":
    spawning = multiprocessing.get_context("spawn")
    reported = spawning.Event()
    (child := spawning.Process(target=work, args=(sys.argv[1], reported), daemon=True)).start()
    reported.wait()
    child.terminate()
    open(sys.argv[2], "w").close()
    child.join()
"""


@pytest.mark.parametrize(
    "then", ["import time; time.sleep(60)", "import hashlib; hashlib.pbkdf2_hmac('sha1', b'', b'', 2**30)"]
)
@on_fakes(1)
async def test_a_spawned_worker_flushes_when_its_pool_ends_it(nodes, tmp_path, then):
    (tmp_path / "main.py").write_text(SPAWNED.format(then=then))
    nodes[0].awake.clear()
    parent = await asyncio.create_subprocess_exec(
        sys.executable, tmp_path / "main.py", nodes[0].url, tmp_path / "ended"
    )
    await until((tmp_path / "ended").exists)
    nodes[0].awake.set()
    await asyncio.wait_for(parent.wait(), 30)
    assert set(nodes[0].shards) == {0}


UNDER_FAULTS = """
import multiprocessing, os, signal, sys, threading, time, clippool
job, forking = sys.argv[1], multiprocessing.get_context("fork")
def report(shard):
    reporter.report(job, shard, 2 if shard % 100 == 0 else 0.5, 10, 20)
def slowly(first):
    for shard in range(first, first + 50):
        report(shard)
        time.sleep(0.002)
def on_alarm(*_):
    if from_handler:
        report(from_handler.pop())
from_handler = list(range(1400, 1500))
try:
    with clippool.Client(timeout=120) as client, client.reporter("w", spool=sys.argv[2] or None) as reporter:
        threads = [threading.Thread(target=slowly, args=(first,)) for first in range(1000, 1400, 50)]
        for first in 0, 500:
            print(flush=True), input()
            with forking.Pool(3) as pool:
                pool.map(slowly, range(first, first + 500, 50))
        for thread in threads:
            thread.start()
        signal.signal(signal.SIGALRM, on_alarm)
        signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
        for shard in range(1500, 5000):
            report(shard)
        while from_handler or any(thread.is_alive() for thread in threads):
            time.sleep(0.01)
        signal.setitimer(signal.ITIMER_REAL, 0)
        print(flush=True), input()
except clippool.Undelivered as error:
    print(reporter.saved, len(error.unsent), *sorted(one.shard for one in error.refused))
"""


@pytest.mark.parametrize("has_spool", [False, True])
def test_threads_pools_and_signals_lose_no_report_while_nodes_fail(tmp_path, has_spool):
    with (
        LocalCluster(tmp_path / "cluster", reducers=1) as cluster,
        Client(cluster.urls, cluster.token) as client,
    ):
        job = client.submit("j", shards=5000, deadline_s=600, value_range=(0, 1), close="hold")
        command = [sys.executable, "-c", UNDER_FAULTS, job.id, tmp_path / "spool" if has_spool else ""]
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
        saved, unsent, *refused = map(int, printed.split())
        assert (saved, unsent, refused) == (4950, 0, list(range(0, 5000, 100)))
        assert list(job.status().progress.missing) == refused


@on_fakes(1)
async def test_every_unsent_report_is_listed(nodes):
    nodes[0].hold = True
    client = AsyncClient(nodes[0].url, TOKEN)
    client.reporter().report_many("j", range(100_001), 0.5, 10, 20)
    with pytest.raises(Undelivered) as caught:
        await client.close(0)
    assert sorted(one.shard for one in caught.value.unsent) == list(range(100_001))


@on_fakes(1)
async def test_every_refused_and_late_report_is_listed(nodes):
    nodes[0].refuse = {0: "invalid", 1: "closed"}
    client = AsyncClient(nodes[0].url, TOKEN, timeout=120)
    (reporter := client.reporter()).report_many("j", [0, 1] * 100_001, 0.5, 10, 20)
    with pytest.raises(Undelivered) as caught:
        await client.close()
    assert len(caught.value.refused) == len(reporter.late) == 100_001


DAEMON = """
import socket
reporter = client.reporter()
if not os.fork():
    mine, other = socket.socketpair()
    for descriptor in range(3, mine.fileno()):
        os.dup2(mine.fileno(), descriptor)
    reporter.report("j", 0, 0.5, 10, 20)
    reporter.flush()
    mine.send(b"mine")
    os._exit(other.recv(4) != b"mine")
print(os.wait()[1])
"""


@on_fakes(1)
async def test_a_child_that_reuses_an_inherited_descriptor_gets_nothing_written_to_it(nodes):
    assert ((await run_python(START + DAEMON, nodes[0].url)).stdout, nodes[0].shards) == (
        "0\n",
        [0],
    )
