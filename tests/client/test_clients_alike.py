"""`Client` and `AsyncClient` answer alike for children, and a finished task holds no socket or file."""

import pytest

from tests.client.fake_node import on_fakes
from tests.client.test_all_accounted import HELPERS, run
from tests.client.test_every_report_ends import START
from tests.client.test_reporter import run_python

pytestmark = pytest.mark.integration

ASYNC_PARENT = """
import asyncio, contextlib
async def main():
    client = clippool.AsyncClient(sys.argv[1], "secret")
    job = client.job("j")
    in_child(lambda: clippool.Client(sys.argv[1], "secret").reporter().report("j", 5, 0.5, 10, 20))
    try:
        {}
    except clippool.ClippoolError as error:
        print(type(error).__name__)
    end()
asyncio.run(main())
"""
NO_CLIENT = (
    START.replace('client = clippool.Client(sys.argv[1], "secret")', "import clippool.client") + HELPERS
)
UNTIL_SENT = "while os.path.isdir(clippool.program.folder): await asyncio.sleep(0.01)"


@pytest.mark.parametrize(
    "step", [*(f"await job.{call}" for call in ("status()", "peek()", "cancel()", "redo([1])")), UNTIL_SENT]
)
@on_fakes(1)
async def test_an_async_parent_sends_what_its_child_left(nodes, step):
    await run_python(NO_CLIENT + ASYNC_PARENT.format(step), nodes[0].url)
    assert nodes[0].shards == [5]


@on_fakes(1)
async def test_an_async_clients_close_raises_its_childs_refusal(nodes):
    nodes[0].refuse = {5: "invalid"}
    done = await run_python(NO_CLIENT + ASYNC_PARENT.format("await client.close()"), nodes[0].url)
    assert done.stdout == "Undelivered\n"


A_CLIENT_FOR_EACH_TASK = """
import asyncio, pickle
for shard in range(400):
    pickle.loads(pickle.dumps(client)).reporter(spool=sys.argv[2] or None).report("j", shard, 0.5, 10, 20)
    client._run(asyncio.sleep(0.001))
deadline = time.monotonic() + 4  # before silent connections are closed
while len(os.listdir("/dev/fd")) > 300 and time.monotonic() < deadline:
    time.sleep(0.01)
print(len(os.listdir("/dev/fd")) <= 300)
"""


@pytest.mark.parametrize("is_named", [False, True])
@pytest.mark.parametrize("in_an_outage", [False, True])
@on_fakes(1)
async def test_a_reporter_that_is_let_go_of_holds_nothing_open(nodes, tmp_path, is_named, in_an_outage):
    nodes[0].status = 503 if in_an_outage else 200
    program = A_CLIENT_FOR_EACH_TASK + "end()" * in_an_outage
    assert await run(nodes[0], program, tmp_path if is_named else "") == ["True"]
    if not in_an_outage:
        assert (set(nodes[0].shards), list(tmp_path.iterdir())) == (set(range(400)), [])


LET_GO_IN_AN_OUTAGE = """
for shard in range(40):
    reporter = clippool.Client(sys.argv[1], "secret").reporter()
    reporter.report("j", shard, 0.5, 10, 20)
del reporter
client.call("GET", "/mend")
"""


@on_fakes(1)
async def test_reporters_that_were_let_go_of_in_an_outage_go_on_sending(nodes, spools):
    def answer(request):
        if hasattr(request, "target"):
            node.refuse, node.batches = {}, []
        return usual(request)

    node, usual = nodes[0], nodes[0].answer
    node.answer, node.refuse = answer, dict.fromkeys(range(40), "unavailable")
    await run(node, LET_GO_IN_AN_OUTAGE)
    assert (set(node.shards), list(spools.iterdir())) == (set(range(40)), [])


NO_THREADS = """
import atexit, sys, threading, clippool
def refuse(_):
    raise RuntimeError("can't create new thread at interpreter shutdown")
@atexit.register
def report():
    global client
    if sys.argv[2] == "True":
        threading.Thread.start = refuse
    (client := clippool.Client(sys.argv[1], "secret")).reporter().report("j", 0, 0.5, 10, 20)
"""


@pytest.mark.parametrize("starts_no_thread", [False, True])
@on_fakes(1)
async def test_a_first_client_may_be_made_at_exit(nodes, starts_no_thread):
    done = await run_python(NO_THREADS, nodes[0].url, starts_no_thread)
    assert (done.stderr, nodes[0].shards) == ("", [0])
