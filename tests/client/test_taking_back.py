"""A parent holds a child's report no longer than the child does, and tells the right client of it."""

import pytest

from tests.client.fake_node import on_fakes
from tests.client.test_every_report_ends import START
from tests.client.test_lineage import pool, run_main
from tests.client.test_reporter import run_python

pytestmark = pytest.mark.integration

# The child acts once its parent has sent a copy of its report, or with `take_over=False`, before.
PAIR = """
import multiprocessing, os, sys, clippool
def connect(**options):
    return clippool.Client(sys.argv[1], "secret", **options)
def work(both):
    reporter = connect().reporter(wait_for_job_s=600)
    reporter.report("j", 0, 0.5, 10, 20)
    both.wait(), both.wait()
    try:
        {child}
    except clippool.Undelivered:
        os._exit(0)
if __name__ == "__main__":
    spawning, client = multiprocessing.get_context("spawn"), connect()
    from clippool.client.reporting import children
    children.READ_GAP_S, children.STALLED_S = 600, 0
    (child := spawning.Process(target=work, args=[both := spawning.Barrier(2)])).start()
    both.wait()
    if {take_over}:
        client._run(children.children().wait(0))
    both.wait(), child.join()
    try:
        client.close(3)
    except clippool.Undelivered as error:
        print("refused", len(error.refused), "unsent", len(error.unsent))
"""
STOPS_WAITING = "reporter._sender.wait_for_job_s = 0"


@pytest.mark.parametrize("take_over", [False, True])
@pytest.mark.parametrize(
    ("code", "child", "printed"),
    [
        ("unknown_job", f"{STOPS_WAITING}; reporter.flush()", ""),
        ("unknown_job", STOPS_WAITING, "refused 1 unsent 0\n"),
        ("unavailable", "reporter.close(0)", ""),
        ("unavailable", "reporter.flush(0)", "refused 0 unsent 1\n"),
    ],
    ids=["refused and raised", "refused", "given up", "only flushed"],
)
@on_fakes(1)
async def test_a_parent_stops_sending_what_ended_in_its_child(
    nodes, tmp_path, code, child, printed, take_over
):
    nodes[0].refuse = {0: code}
    program = PAIR.format(child=child, take_over=take_over)
    done = await run_main(tmp_path, program, nodes[0].url)
    assert (done.returncode, done.stdout) == (0, printed), done.stderr


# The child's thread stands still until the parent has flushed, and the child then goes on or is killed.
STALLED = """
go, reported = forking.Event(), forking.Event()
def work():
    clippool.client.api.process.CHILDS_WAIT_S = 0
    reporter.saved, reporter._loop.call_soon_threadsafe(go.wait)
    reporter.report_many("j", range(3), 0.5, 10, 20)
    reported.set(), go.wait()
reporter = client.reporter(on_receipt=lambda rows, refused: print("a receipt", len(refused), flush=True))
(child := forking.Process(target=work)).start()
reported.wait()
for end in {ending}, lambda: None:
    try:
        reporter.flush()
    except clippool.Undelivered as error:
        print(*(one.code for one in error.refused + error.unsent))
    print(reporter.saved, len(reporter.late), flush=True)
    end(), child.join()
"""


@pytest.mark.parametrize("ending", ["go.set", "child.kill"])
@on_fakes(1)
async def test_a_report_that_both_send_is_counted_raised_and_given_a_receipt_once(nodes, ending):
    nodes[0].refuse = {1: "invalid", 2: "closed"}
    done = await run_python(START + STALLED.format(ending=ending), nodes[0].url)
    assert done.stdout == "invalid\n1 1\na receipt 2\n1 1\n", done.stderr


TWO_RUNS = """
    clients = dict(own=connect(), other=connect())
    clients["own"].job("j"), run_pool()
    for name in "other", "own":
        try:
            clients[name].close({timeout})
        except clippool.Undelivered as error:
            print(name, *{{one.code for one in error.refused + error.unsent}})
"""


@pytest.mark.parametrize(
    ("code", "timeout", "printed"),
    [("invalid", 60, "own invalid\n"), ("unavailable", 0, "other unsent\nown unsent\n")],
)
@on_fakes(1)
async def test_one_clients_close_takes_nothing_from_another(nodes, tmp_path, code, timeout, printed):
    nodes[0].refuse = dict.fromkeys(range(4), code)
    done = await run_main(tmp_path, pool(TWO_RUNS.format(timeout=timeout)), nodes[0].url, "spawn")
    assert done.stdout == printed


MANY_SETTINGS = """
if not os.fork():
    clippool.client.api.process.CHILDS_WAIT_S = 0
    clippool.client.background.background().loop.call_soon_threadsafe(time.sleep, 600)
    for number in range(100):
        urls = [sys.argv[1], f"{sys.argv[1]}/{number}"]
        clippool.Client(urls, "secret").reporter().report("j", number, 0.5, 10, 20)
    os._exit(0)
os.wait(), client.close()
print(len(os.listdir("/dev/fd")))
"""


@on_fakes(1)
async def test_a_parent_keeps_no_connection_for_each_of_its_childrens_settings(nodes, tmp_path):
    done = await run_main(tmp_path, START + MANY_SETTINGS, nodes[0].url)
    assert int(done.stdout) < 40 and set(nodes[0].shards) == set(range(100))
