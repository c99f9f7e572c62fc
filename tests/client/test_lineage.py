"""A child's reports end well however it was started, whatever its parent has loaded, and however it ends."""

import asyncio
import json
import subprocess
import sys

import pytest

from clippool.client.records import Source, record_bytes
from clippool.client.reporting.outbox import Outbox
from clippool.wire.stream import Answer, Call
from tests.client.fake_node import FakeNode, on_fakes
from tests.client.test_every_report_ends import START
from tests.client.test_reporter import run_python

pytestmark = pytest.mark.integration

METHODS = "fork", "spawn", "forkserver"


async def run_main(folder, program, *arguments):
    (path := folder / "main.py").write_text(program)
    command = [sys.executable, path, *arguments]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)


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


@on_fakes(1)
async def test_a_parent_raises_for_a_spawned_workers_unsaved_reports(nodes, tmp_path):
    nodes[0].refuse = {0: "unavailable"}
    (main := tmp_path / "main.py").write_text(SPAWNING)
    parent = await asyncio.create_subprocess_exec(sys.executable, main, nodes[0].url, stderr=-1)
    assert b"Undelivered" in (await parent.communicate())[1]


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
    from clippool.client.reporting import children
    children.READ_GAP_S = 600
    (child := forking.Process(target=work)).start()
    child.join()
    os._exit(0)
os.waitpid(middle, 0)
client.close()
"""


@on_fakes(1)
async def test_a_grandchilds_report_outlasts_a_parent_that_ends_without_flushing(nodes):
    (done := await run_python(START + GRANDCHILD, nodes[0].url)).check_returncode()
    if done.stderr:
        raise RuntimeError(done.stderr)
    assert set(nodes[0].shards) == {0}


# A worker's thread never gets to send, so only its parent can.
POOL = """
import multiprocessing, os, signal, sys, time, clippool
def work(shard):
    reporter = {opened}
    clippool.client.background.background().loop.call_soon_threadsafe(time.sleep, 600)
    reporter.report("j", shard, 0.5, 10, 20)
    assert signal.getsignal(signal.SIGTERM) == signal.SIG_DFL
def run_killed_child():
    (child := multiprocessing.get_context("spawn").Process(target=work_and_die)).start()
    child.join()
def work_and_die():
    for shard in range(4):
        work(shard)
    os._exit(0)
def run_pool():
    with multiprocessing.get_context(sys.argv[2]).Pool(2) as pool:
        pool.map(work, range(4))
def connect(**options):
    return clippool.Client(sys.argv[1], "secret", **options)
{at_import}
if __name__ == "__main__":
{main}
"""


def pool(main, opened="connect().reporter()", at_import=""):
    return POOL.format(main=main, opened=opened, at_import=at_import)


@pytest.mark.parametrize("method", METHODS)
@on_fakes(1)
async def test_a_parent_with_no_client_answers_for_its_pool(nodes, tmp_path, method):
    done = await run_main(tmp_path, pool("    run_pool()"), nodes[0].url, method)
    assert (done.stderr, set(nodes[0].shards)) == ("", {0, 1, 2, 3})


OPENED_LATER = """
    run_pool()
    try:
        connect().close()
    except clippool.Undelivered as error:
        print(*(one.shard for one in error.refused))
"""
BESIDE_AN_OLDER_CLIENT = """
    older = connect()
    try:
        with multiprocessing.get_context("spawn").Pool(1) as workers, connect():
            workers.apply(work, [1])
    except clippool.Undelivered as error:
        print(*(one.shard for one in error.refused))
"""


@pytest.mark.parametrize("main", [OPENED_LATER, BESIDE_AN_OLDER_CLIENT], ids=["later", "beside an older one"])
@on_fakes(1)
async def test_any_close_raises_for_a_workers_own_client(nodes, tmp_path, main):
    nodes[0].refuse = {1: "invalid"}
    assert (await run_main(tmp_path, pool(main), nodes[0].url, "spawn")).stdout == "1\n"


@pytest.mark.parametrize("method", METHODS)
@on_fakes(1)
async def test_a_flush_covers_the_reporter_that_workers_open_at_import(nodes, tmp_path, method):
    main = "    run_pool(), shared.flush(), print(shared.saved)"
    program = pool(main, "shared", "shared = connect().reporter()")
    done = await run_main(tmp_path, program, nodes[0].url, method)
    assert (done.stdout, done.stderr) == ("4\n", "")


HANDLED = """
import multiprocessing, sys, time, clippool
def work(both):
    reporter = clippool.Client(sys.argv[1], "secret").reporter()
    reporter.report("j", 0, 0.5, 10, 20)
    both.wait(), both.wait()
    try:
        reporter.flush()
    except clippool.Undelivered:
        reporter.report("j", 1, 0.5, 10, 20)
if __name__ == "__main__":
    spawning, client = multiprocessing.get_context("spawn"), clippool.Client(sys.argv[1], "secret")
    (child := spawning.Process(target=work, args=[both := spawning.Barrier(2)])).start()
    both.wait()
    while not any(one.refused for one in list(clippool.client.reporting.children.children()._reporters())):
        time.sleep(0.01)
    both.wait(), child.join()
    try:
        client.close()
    except clippool.Undelivered as error:
        print(*(one.shard for one in error.refused))
"""


@on_fakes(1)
async def test_a_parent_raises_only_the_refusals_that_its_child_has_not(nodes, tmp_path):
    nodes[0].refuse = {0: "invalid", 1: "invalid"}
    assert (await run_main(tmp_path, HANDLED, nodes[0].url)).stdout == "1\n"


CANCELLING = """
    from clippool.client.reporting import children
    children.READ_GAP_S = 600
    run_killed_child()
    try:
        connect().job("j").cancel()
    finally:
        os._exit(0)
"""


@on_fakes(1)
async def test_a_call_on_a_job_comes_after_the_reports_of_a_child_that_has_ended(nodes, tmp_path):
    await run_main(tmp_path, pool(CANCELLING), nodes[0].url, "spawn")
    assert set(nodes[0].shards) == {0, 1, 2, 3} and nodes[0].calls


@on_fakes(1)
async def test_so_does_an_async_close(nodes, tmp_path):
    call = 'import asyncio; asyncio.run(clippool.AsyncClient(sys.argv[1], "secret").job("j").close())'
    main = CANCELLING.replace('connect().job("j").cancel()', call)
    await run_main(tmp_path, pool(main), nodes[0].url, "spawn")
    assert set(nodes[0].shards) == {0, 1, 2, 3}


def test_nothing_is_loaded_or_logged_under_another_librarys_fork_lock():
    program = """
import logging, multiprocessing, os, sys, clippool
seen = []
def note():
    seen.append("clippool.client" in sys.modules)
os.register_at_fork(before=note, after_in_parent=note)
multiprocessing.get_context("fork").Process().start()
sys.exit(seen[0] != seen[1])
"""
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)


ELSEWHERE = """
os.chdir(sys.argv[2])
reporter = client.reporter(spool="spool")
def work():
    os.mkdir("sandbox"), os.chdir("sandbox")
    reporter.report("j", 0, 0.5, 10, 20)
forking.Process(target=work).start()
"""


@on_fakes(1)
async def test_a_child_spools_where_its_parent_does(nodes, tmp_path):
    await run_python(START + ELSEWHERE, nodes[0].url, tmp_path)
    assert not list((tmp_path / "sandbox").iterdir())


UNAWARE_PARENT = """
import multiprocessing, signal, sys
def work(shard):
    import clippool
    reporter = clippool.Client(sys.argv[1], "secret", timeout=3).reporter(spool=sys.argv[3] or None)
    reporter.report("j", shard, 0.5, 10, 20)
    return reporter.saved, signal.getsignal(signal.SIGTERM) == signal.SIG_DFL
if __name__ == "__main__":
    with multiprocessing.get_context(sys.argv[2]).Pool(1) as pool:
        print(*pool.apply(work, [0]), *pool.apply(work, [1]))
        pool.apply(work, [2])
"""


@pytest.mark.parametrize(("method", "has_spool"), [("fork", False), ("spawn", False), ("spawn", True)])
@on_fakes(1)
async def test_a_worker_that_nobody_answers_for_waits(nodes, tmp_path, method, has_spool):
    nodes[0].refuse = {1: "invalid", 2: "unavailable"}
    spool = tmp_path / "spool" if has_spool else ""
    done = await run_main(tmp_path, UNAWARE_PARENT, nodes[0].url, method, spool)
    assert done.stdout == "1 True 0 True\n"
    assert (done.returncode, "Undelivered" in done.stderr) == ((0, False) if has_spool else (1, True))


IN_THE_MIDDLE = """
reporter = client.reporter()
def work():
    clippool.client.background.background().loop.call_soon_threadsafe(time.sleep, 600)
    reporter.report("j", 0, 0.5, 10, 20)
    os._exit(0)
def middle():
    (child := forking.Process(target=work)).start()
    child.join()
    reporter.flush()
    print(reporter.saved, flush=True)
(child := forking.Process(target=middle)).start()
child.join()
"""


@on_fakes(1)
async def test_a_child_flushes_for_its_own_children_though_it_never_reported(nodes):
    assert (await run_python(START + IN_THE_MIDDLE, nodes[0].url)).stdout == "1\n"


BESIDE_A_CHILD = """
reading, writing = os.pipe()
forking.Process(target=os.read, args=[reading, 1]).start()
if not os.fork():
    reporter = client.reporter(spool=False)
    clippool.program.lineage = clippool.program.lineage[-1:]
    clippool.program.is_forked = False  # or the report would wait
    clippool.client.background.background().loop.call_soon_threadsafe(time.sleep, 1)
    reporter.report("j", 0, 0.5, 10, 20)
    sys.exit()
os.wait()
os.write(writing, b".")
"""


@on_fakes(1)
async def test_a_process_flushes_at_exit_though_the_hook_of_multiprocessing_fails(nodes):
    """It does in a plain fork, which cannot join the children that it has inherited."""
    done = await run_python(START + BESIDE_A_CHILD, nodes[0].url)
    assert nodes[0].shards == [0], done.stderr


FAILED = """
from clippool.client.reporting.sender import Sender
def work():
    Sender._settle_failure = lambda *_: os._exit(0)
    client.reporter().fail("j", 0, "why")
    time.sleep(600)
(child := forking.Process(target=work)).start()
child.join()
client.close()
"""


@on_fakes(1)
async def test_a_parent_repeats_a_childs_failure_in_the_generation_that_it_had(nodes):
    def answer(request):
        """A redo follows the first failure that is recorded."""
        if not isinstance(request, Call):
            return FakeNode.answer(nodes[0], request)
        if not (body := json.loads(request.body)).get("dry_run"):
            recorded.append(body["generation"])
        return Answer(request.id, 202, b'{"later_generation": %d}' % (4 if recorded else 3))

    recorded, nodes[0].answer = [], answer
    await run_python(START + FAILED, nodes[0].url)
    assert recorded == [3, 3]


def test_pending_counts_what_is_taken_over_while_reports_arrive():
    outbox, record = Outbox("w", None), bytes(record_bytes(()))
    outbox.add("j", record)
    outbox.take_over(Source("child", ()), 5 * record)
    outbox.add("j", record)
    assert outbox.pending == 7
    assert outbox.position() == outbox.pending == 7
