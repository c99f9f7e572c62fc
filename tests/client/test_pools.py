"""A pool's reports arrive, whatever became of the client or the process that it was started from."""

import asyncio
import subprocess
import sys

import pytest

from tests.client.fake_node import on_fakes
from tests.client.test_every_report_ends import START
from tests.client.test_reporter import run_python

pytestmark = pytest.mark.integration

# A child's thread never gets to send, so only its parent can.
WORK = """
def work():
    sending = clippool.Client(sys.argv[1], "secret").reporter()
    clippool.client.api.process.CHILDS_WAIT_S = 0
    sys.setswitchinterval(60)
    sending.report_many("j", range(20), 0.5, 10, 20)
    os.kill(os.getpid(), signal.SIGKILL)
def run_child(meanwhile=lambda: None):
    go = forking.Event()
    (child := forking.Process(target=lambda: go.wait() and work())).start()
    meanwhile()
    go.set()
    child.join()
"""
AFTER_A_CLOSED_CLIENT = """
client.close()
with clippool.Client(sys.argv[1], "secret"):
    run_child()
os._exit(0)
"""
CLOSED_MEANWHILE = "run_child(client.close)"
AFTER_THE_FIRST_PROCESS = """
if os.fork():
    os._exit(0)
run_child()
client.close()
"""
AT_IMPORT = """
import concurrent.futures, multiprocessing, sys, clippool
reporter = clippool.Client(sys.argv[1], "secret").reporter()
def work(shard):
    clippool.Reporter._wait_briefly = lambda _: None
    sys.setswitchinterval(60)
    reporter.report("j", shard, 0.5, 10, 20)
if __name__ == "__main__":
    context = multiprocessing.get_context(sys.argv[2])
    with context.Pool(2) as pool:
        pool.map(work, range(10))
    with concurrent.futures.ProcessPoolExecutor(2, context) as pool:
        list(pool.map(work, range(10, 20)))
"""


@pytest.mark.parametrize(
    "program",
    [AFTER_A_CLOSED_CLIENT, CLOSED_MEANWHILE, AFTER_THE_FIRST_PROCESS],
    ids=["after a closed client", "closed meanwhile", "after the first process"],
)
@on_fakes(1)
async def test_forked_workers(nodes, program):
    done = await run_python(START + WORK + program, nodes[0].url)
    assert (done.stderr, set(nodes[0].shards)) == ("", set(range(20)))


@pytest.mark.parametrize("method", ["spawn", "forkserver"])
@on_fakes(1)
async def test_a_reporter_that_is_opened_at_import(nodes, tmp_path, method):
    (path := tmp_path / "main.py").write_text(AT_IMPORT)
    command = [sys.executable, path, nodes[0].url, method]
    done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)
    assert (done.stderr, set(nodes[0].shards)) == ("", set(range(20)))


HANDLER = """
def work():
    clippool.Client(sys.argv[1], "secret").reporter().report("j", 0, 0.5, 10, 20)
    print(signal.getsignal(signal.SIGTERM) == signal.SIG_DFL, flush=True)
(child := forking.Process(target=work, daemon=True)).start()
child.join()
"""


@on_fakes(1)
async def test_sigterm_still_ends_a_forked_worker_at_once(nodes):
    """A handler in Python would never run beside a task that hangs in native code."""
    assert (await run_python(START + HANDLER, nodes[0].url)).stdout == "True\n"


PATIENT_CHILD = """
def work():
    clippool.client.background.background().loop.call_soon_threadsafe(time.sleep, 600)
    client.reporter(wait_for_job_s=float(sys.argv[2])).report("j", 0, 0.5, 10, 20)
    os.kill(os.getpid(), signal.SIGKILL)
client = clippool.Client(sys.argv[1], "secret", timeout=0.2)
(child := forking.Process(target=work)).start()
child.join()
try:
    client.close(3)
except clippool.Undelivered as error:
    print(*(one.code for one in error.refused + error.unsent))
"""


@pytest.mark.parametrize(("wait_s", "code"), [(600, "unsent"), (0, "unknown_job")])
@on_fakes(1)
async def test_a_parent_waits_for_a_job_as_long_as_its_child_would(nodes, wait_s, code):
    nodes[0].refuse = {0: "unknown_job"}
    assert (await run_python(START + PATIENT_CHILD, nodes[0].url, wait_s)).stdout == f"{code}\n"


REPORTER_FOR_EACH_TASK = """
from clippool.client.background import background
if not os.fork():
    client.reporter().report("j", 0, 0.5, 10, 20)
    background().wait_for = lambda *_: os._exit(3)
    client.reporter().report("j", 1, 0.5, 10, 20)
    clippool.Client(sys.argv[1], "secret").reporter().report("j", 2, 0.5, 10, 20)
    os._exit(0)
os._exit(os.waitstatus_to_exitcode(os.wait()[1]))
"""


@on_fakes(1)
async def test_a_child_waits_out_one_late_answer_and_not_one_for_each_reporter(nodes):
    nodes[0].hold = True
    assert (await run_python(START + REPORTER_FOR_EACH_TASK, nodes[0].url)).returncode == 0


KILLED_IN_A_CALLBACK = """
def note(*_):
    if multiprocessing.parent_process():
        os.kill(os.getpid(), signal.SIGKILL)
    print("a receipt")
def work():
    reporter.report("j", 0, 0.5, 10, 20)
    time.sleep(600)
with client.reporter(on_receipt=note) as reporter:
    (child := forking.Process(target=work)).start()
    child.join()
"""


@on_fakes(1)
async def test_the_parent_gets_the_receipt_that_a_child_was_ended_in(nodes):
    assert (await run_python(START + KILLED_IN_A_CALLBACK, nodes[0].url)).stdout == "a receipt\n"
