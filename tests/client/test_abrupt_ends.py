"""A child's reports outlast a process that runs no exit hook, and the work for them disturbs nothing."""

import asyncio
import subprocess
import sys

import pytest

from tests.client.fake_node import on_fakes
from tests.client.test_lineage import METHODS, run_main

pytestmark = pytest.mark.integration

UNANSWERED = """
import concurrent.futures, multiprocessing, os, sys, time, types
def work():
    import clippool
    reporter = clippool.Client(sys.argv[1], "secret").reporter()
    clippool.client.background.background().loop.call_soon_threadsafe(time.sleep, 1)
    reporter.report("j", 0, 0.5, 10, 20)
    os._exit(0)
def run_executor(method):
    concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context(method)).submit(work).exception()
if __name__ == "__main__":
    {}
"""
CHILDREN = {
    "a fork after the import": "import clippool; os.wait() if os.fork() else work()",
    "a fork before the import": "os.wait() if os.fork() else work()",
    **{f"an executor's, by {method}": f"run_executor({method!r})" for method in METHODS},
    "a spawned one of a copy of multiprocessing": """worker = types.SimpleNamespace(daemon=True)
    sys.modules["multiprocess"] = types.SimpleNamespace(current_process=lambda: worker); work()""",
}


@pytest.mark.parametrize("child", CHILDREN)
@on_fakes(1)
async def test_any_child_that_nobody_answers_for_waits(nodes, tmp_path, child):
    (await run_main(tmp_path, UNANSWERED.format(CHILDREN[child]), nodes[0].url)).check_returncode()
    assert 0 in nodes[0].shards


# Each process's thread is slow to send, and a parent would take nothing over in time.
TOGETHER = """
import multiprocessing, os, signal, sys, time, clippool
from clippool.client.reporting import children
from clippool.client.api import process
children.READ_GAP_S = process.CHILDS_WAIT_S = 600
def work(shard):
    reporter = clippool.Client(sys.argv[1], "secret", timeout=600).reporter()
    process.background().loop.call_soon_threadsafe(time.sleep, 0.5)
    reporter.report("j", shard, 0.5, 10, 20)
def work_and_exit():
    work(0), work(1), os._exit(0)
if __name__ == "__main__":
    starter, context = os.getpid(), multiprocessing.get_context(sys.argv[2])
    os.setsid()
    {}
"""
ENDINGS = {
    "SIGTERM to the group": "(pool := context.Pool(2)).map(work, range(2)), os.killpg(0, signal.SIGTERM)",
    "both exit": "(child := context.Process(target=work_and_exit)).start(), child.join(), os._exit(0)",
    "an orphan exits": """os.fork() and os._exit(0)
    while os.getppid() == starter:
        time.sleep(0.01)
    work_and_exit()""",
}


@pytest.mark.parametrize(
    ("ending", "method"),
    [
        *(("SIGTERM to the group", one) for one in METHODS),
        ("both exit", "spawn"),
        ("an orphan exits", "fork"),
    ],
)
@on_fakes(1)
async def test_a_childs_report_outlasts_the_abrupt_end_of_every_process(nodes, tmp_path, ending, method):
    await run_main(tmp_path, TOGETHER.format(ENDINGS[ending]), nodes[0].url, method)
    assert set(nodes[0].shards) == {0, 1}


IN_A_FORK = """
import os, sys, threading, clippool
from clippool.client.api import process
client, lock = clippool.Client(sys.argv[1], "secret", timeout=600), threading.Lock()
def note(*_):
    with lock:
        pass
if not os.fork():
    process.CHILDS_WAIT_S = {wait_s}
    reporter = client.reporter(on_receipt=note)
    with lock:
        for shard in range(1000):
            reporter.report("j", shard, 0.5, 10, 20)
    os._exit(0)
os._exit(os.wait()[1] != 0)
"""


@pytest.mark.parametrize(("is_outage", "wait_s"), [(True, 1), (False, 600)], ids=["an outage", "a callback"])
@on_fakes(1)
async def test_a_child_waits_only_once_for(nodes, tmp_path, is_outage, wait_s):
    nodes[0].hold = is_outage
    (await run_main(tmp_path, IN_A_FORK.format(wait_s=wait_s), nodes[0].url)).check_returncode()


# The parent has sent its child's report, and stands still while the child gives it up and reports more.
STOPPED = """
import multiprocessing, os, signal, sys, time, clippool
from clippool.client.api import process
def work(go):
    process.CHILDS_WAIT_S = 0
    reporter = client.reporter(wait_for_job_s=600)
    reporter.report("j", 0, 0.5, 10, 20)
    go.wait()
    os.kill(os.getppid(), signal.SIGSTOP)
    for _ in range(5000):
        reporter.report("j", 1, 0.5, 10, 20)
    reporter._sender.wait_for_job_s = 0
    try:
        reporter.flush()
    except clippool.Undelivered:
        time.sleep(1.1)  # so that the parent's next try is due
        print(flush=True), os.read(given, 1)
    os.kill(os.getppid(), signal.SIGCONT)
client, given = clippool.Client(sys.argv[1], "secret"), os.dup(0)
forking = multiprocessing.get_context("fork")
(child := forking.Process(target=work, args=[go := forking.Event()])).start()
children = process.children.children()
while not any(one.error and not one.requests for one in list(children._reporters())):
    time.sleep(0.01)
go.set(), child.join(), client.close()
"""


@on_fakes(1)
async def test_a_parent_that_stood_still_sends_nothing_that_was_refused_meanwhile(nodes):
    (node := nodes[0]).refuse = {0: "unknown_job"}
    parent = await asyncio.create_subprocess_exec(
        sys.executable, "-c", STOPPED, node.url, stdin=-1, stdout=-1
    )
    try:
        async with asyncio.timeout(120):
            await parent.stdout.readline()
            node.batches.clear()
            await parent.communicate(b".")
    finally:
        if parent.returncode is None:
            parent.kill()
    assert (parent.returncode, 0 in node.shards) == (0, False)


def test_the_clients_thread_takes_no_signal_that_the_program_has_blocked():
    program = """
import os, signal, clippool
clippool.Client("http://127.0.0.1:9", "secret")
assert not signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.kill(os.getpid(), signal.SIGTERM)
signal.sigwait([signal.SIGTERM])
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)


@on_fakes(1)
async def test_what_a_callback_starts_takes_signals(nodes, tmp_path):
    program = """
import signal, sys, clippool
masks = []
def note(*_):
    masks.append(signal.pthread_sigmask(signal.SIG_BLOCK, ()))
with clippool.Client(sys.argv[1], "secret") as client, client.reporter(on_receipt=note) as reporter:
    reporter.report("j", 0, 0.5, 10, 20)
assert masks == [set()], masks
"""
    (await run_main(tmp_path, program, nodes[0].url)).check_returncode()


@on_fakes(1)
async def test_a_daemon_waits_out_no_outage(nodes, tmp_path):
    nodes[0].hold = True
    program = """
import os, sys, time, clippool
starter = os.getpid()
if os.fork():
    os._exit(0)
while os.getppid() == starter:
    time.sleep(0.01)
clippool.Client(sys.argv[1], "secret", timeout=1).reporter().report("j", 0, 0.5, 10, 20)
print("went on", flush=True)
os._exit(0)
"""
    assert (await run_main(tmp_path, program, nodes[0].url)).stdout == "went on\n"


def test_a_child_that_is_ended_as_the_interpreter_goes_down_asks_no_thread():
    program = """
import multiprocessing, os, time, clippool
from clippool.client.background import background
class Sandbox:
    def __init__(self):
        self.child = multiprocessing.Process(target=time.sleep, args=[100], daemon=True)
        self.child.start()
        self.thread, self.exit = background(), os._exit
    def __del__(self):
        self.thread.run = lambda *_: self.exit(3)
        self.child.terminate()
        self.exit(7)
sandbox = Sandbox()
"""
    assert subprocess.run([sys.executable, "-c", program], timeout=120).returncode == 7


def test_a_fork_in_a_child_with_an_unused_client_logs_nothing():
    program = """
import logging, os, clippool
clippool.Client("http://127.0.0.1:9", "secret")
logging.basicConfig(level=0)
if not os.fork():
    os.fork() and os.wait()
    os._exit(0)
os.wait()
"""
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", program]  # for a fork beside threads
    assert subprocess.run(command, capture_output=True, timeout=120).stderr == b""
