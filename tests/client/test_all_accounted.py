"""Whatever a reporter takes is saved, is refused to its caller, or is still in a spool. So is a failure."""

import json
import random
import time

import pytest

from clippool import AsyncClient, ClippoolError, Overloaded, Undelivered
from clippool.client.records import Source, record_bytes
from clippool.client.reporting import failures, outbox
from clippool.client.spool.report_log import Contents, Identity, Opened, Settled, Taken
from clippool.client.transport.address import Access
from clippool.model.report import packed
from clippool.wire.stream import Answer, Call
from tests.client.fake_node import TOKEN, FakeNode, fake_nodes, on_fakes, problem
from tests.client.test_default_spool import resend
from tests.client.test_every_report_ends import START
from tests.client.test_reporter import run_python

pytestmark = pytest.mark.integration

# A child that is `mute` never gets to send, so only its parent can.
HELPERS = """
from clippool.client.background import background
clippool.client.api.process.CHILDS_WAIT_S = 0
clippool.client.background.GRACE_S = clippool.client.reporting.children.BRIEF_WAIT_S = 60
def mute():
    background().loop.call_soon_threadsafe(time.sleep, 600)
def in_child(work):
    (child := forking.Process(target=lambda: (mute(), work(), os._exit(0)))).start()
    child.join()
def in_parent(work):
    work()
def in_living_child(work):
    done = forking.Event()
    forking.Process(target=lambda: (mute(), work(), done.set(), time.sleep(600)), daemon=True).start()
    done.wait()
def show(call, *given):
    try:
        call(*given)
    except clippool.Undelivered as error:
        print(*sorted(f"{one.shard}:{one.code}:{one.error}" for one in error.refused + error.unsent))
def end():
    for child in multiprocessing.active_children():
        child.kill(), child.join()
    os._exit(sys.stdout.flush() or 0)
"""
PLACES = "in_parent", "in_child", "in_living_child"


async def run(node, program, *arguments):
    done = await run_python(START + HELPERS + program, node.url, *arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout.split()


def answer_calls(node, status, body):
    node.answer = lambda one: (
        Answer(one.id, status, body) if isinstance(one, Call) else FakeNode.answer(node, one)
    )


def failed_shards(node):
    return {json.loads(call.body)["shard"] for call in node.calls}


FAIL = """
reporter = client.reporter(wait_for_job_s=0, spool=sys.argv[3] or None)
globals()[sys.argv[2]](lambda: reporter.fail("j", 3, "why"))
show(reporter.close, float(sys.argv[4]))
end()
"""


@pytest.mark.parametrize("place", PLACES)
@pytest.mark.parametrize("cause", ["silence", "a proxy's 500", "an expired token", "a token for reading"])
@on_fakes(1)
async def test_an_unsent_failure_is_raised_and_kept(nodes, spools, place, cause):
    node = nodes[0]
    node.hold, node.status = cause == "silence", 403 if cause == "a token for reading" else 200
    if cause == "a proxy's 500":
        answer_calls(node, 500, b"<html>")
    elif cause == "an expired token":
        answer_calls(node, 401, problem("unauthorized", "expired"))
    assert await run(node, FAIL, place, "", 0.5) == ["3:unsent:why"]
    vars(node).pop("answer", None)
    node.hold, node.status, node.calls = False, 200, []
    [folder] = spools.iterdir()
    assert (await resend(node, folder)).stdout == "Saved 0 reports and 1 failure.\n"
    assert (failed_shards(node), list(spools.iterdir())) == ({3}, [])


@pytest.mark.parametrize("place", PLACES[:2])
@pytest.mark.parametrize(
    ("status", "error", "code"),
    [(404, "not_found", "unknown_job"), (403, "forbidden", "not_assigned"), (422, "invalid", "invalid")],
)
@on_fakes(1)
async def test_a_refused_failure_is_raised_and_can_go_to_another_job(
    nodes, tmp_path, place, status, error, code
):
    answer_calls(node := nodes[0], status, problem(error, "no"))
    assert await run(node, FAIL, place, tmp_path, 60) == [f"3:{code}:why"]
    del node.answer
    assert (await resend(node, tmp_path, "--job", "j", "--to", "k")).returncode == 0
    assert (node.calls[-1].target, list(tmp_path.iterdir())) == ("/v1/jobs/k/failures", [])


def test_a_failure_outside_a_job_tokens_shards_is_refused_once(cluster, client, name):
    job = client.submit(name, shards=2, deadline_s=600)
    with type(client)(cluster.urls, job.token(shards=[0], worker="box", ttl_s=600)) as sandbox:
        reporter = sandbox.reporter()
        for shard in 0, 1:
            reporter.fail(name, shard, "why")
        with pytest.raises(Undelivered, match=r"1 failure\(s\) were refused.* shard 1 \(not_assigned"):
            reporter.flush()
    assert list(job.status().progress.ever_failed) == [0]


REFUSED_IN_CHILD = """
reporter = client.reporter()
clippool.client.api.process.CHILDS_WAIT_S = 60
(child := forking.Process(target=lambda: (reporter.fail("j", 3, "why"), os._exit(0)))).start()
child.join()
show(reporter.flush), show(client.close)
"""


@on_fakes(1)
async def test_a_parent_raises_the_refusal_that_its_child_got_for_a_failure(nodes, spools):
    answer_calls(nodes[0], 422, problem("invalid", "no"))
    assert (await run(nodes[0], REFUSED_IN_CHILD), list(spools.iterdir())) == (["3:invalid:why"], [])


@on_fakes(1)
async def test_a_parent_sends_the_failure_of_a_child_that_stands_still(nodes):
    assert (await run(nodes[0], FAIL, "in_living_child", "", 60), failed_shards(nodes[0])) == ([], {3})


RERUN_BY_ANOTHER_CHILD = """
in_child(lambda: client.reporter().fail("j", 0, "why"))
in_child(lambda: client.reporter().report("j", 0, 0.5, 10, 20))
show(client.close, 0.5)
"""


@on_fakes(1)
async def test_a_parent_sends_no_rerun_before_its_failure(nodes):
    answer_calls(nodes[0], 500, b"")
    assert await run(nodes[0], RERUN_BY_ANOTHER_CHILD) == ["0:unsent:None", "0:unsent:why"]
    assert not nodes[0].shards


@on_fakes(1)
async def test_a_reporter_says_when_it_does_not_take_a_failure(nodes, monkeypatch):
    monkeypatch.setattr(failures, "MAX_PENDING", 1)
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        (reporter := client.reporter()).fail("j", 0, "why")
        with pytest.raises(Overloaded):
            reporter.fail("j", 1, "why")
    with pytest.raises(ClippoolError, match="closed"):
        reporter.fail("j", 2, "why")
    assert failed_shards(nodes[0]) == {0}


@on_fakes(1)
async def test_rollouts_that_do_not_all_fit_are_all_turned_away(nodes, monkeypatch):
    monkeypatch.setattr(outbox, "_MAX_PENDING_BYTES", 200)
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        with pytest.raises(Overloaded):
            (reporter := client.reporter()).report_rollouts("j", 0, [0, 1], [1, 0], [None, "logs/1"])
        assert reporter.pending == 0


LARGE = """
reporter = client.reporter()
globals()[sys.argv[2]](lambda: reporter.report_scores("j", 7, [0.5] * 50_000, seconds=[1] * 50_000))
reporter.close()
"""


@pytest.mark.parametrize("place", PLACES)
@on_fakes(1)
async def test_a_report_that_is_larger_than_a_batch_goes_alone(nodes, place):
    assert (await run(nodes[0], LARGE, place), set(nodes[0].shards)) == ([], {7})


HELD_UP = """
clippool.client.background.GRACE_S = 0.1
reporter = client.reporter()
mute()
globals()[sys.argv[2]](lambda: (reporter.report("j", 1, 0.5, 10, 20), reporter.fail("j", 2, "why")))
show(reporter.flush, 0), show(client.close, 0)
end()
"""


@pytest.mark.parametrize("place", PLACES)
@on_fakes(1)
async def test_a_flush_that_is_held_up_raises_all_that_is_unsent(nodes, place):
    assert await run(nodes[0], HELD_UP, place) == 2 * ["1:unsent:None", "2:unsent:why"]


IN_A_NAMED_SPOOL = """
with client.reporter(spool=sys.argv[2]) as reporter:
    in_child(lambda: (reporter.report_many("j", range(3), 0.5, 10, 20), reporter.fail("j", 3, "why")))
end()
"""


@pytest.mark.parametrize("late", [[], [1]])
@on_fakes(1)
async def test_what_a_parent_has_saved_leaves_its_childs_named_spool(nodes, tmp_path, late):
    nodes[0].refuse = dict.fromkeys(late, "closed")
    await run(nodes[0], IN_A_NAMED_SPOOL, tmp_path)
    assert [path.suffix for path in tmp_path.iterdir()] == [".refused"] * len(late)
    nodes[0].refuse, nodes[0].batches = {}, []
    assert ((await resend(nodes[0], tmp_path)).returncode, nodes[0].shards) == (0, late)


A_GAP = """
import resource, shutil
reporter = clippool.Client(sys.argv[1], "secret", timeout=0.1).reporter(spool=sys.argv[2] or None)
def limit(size):
    resource.setrlimit(resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))
for shard in range(3):
    limit(0 if shard == 1 and sys.argv[3] == "full" else resource.RLIM_INFINITY)
    if shard == 1 and sys.argv[3] == "cleaned":
        shutil.rmtree(clippool.program.folder)
    reporter.report("j", shard, 0.5, 10, 20), reporter.fail("j", 10 + shard, "why")
"""


@pytest.mark.parametrize("end", ["", "show(reporter.close), end()"])
@pytest.mark.parametrize(("is_named", "fault"), [(True, "full"), (False, "full"), (False, "cleaned")])
@on_fakes(1)
async def test_what_a_spool_missed_is_written_at_the_end(nodes, tmp_path, spools, is_named, fault, end):
    (node := nodes[0]).awake.clear()
    await run(node, A_GAP + end, tmp_path if is_named else "", fault)
    async with fake_nodes(1) as [mended]:
        [folder] = [tmp_path] if is_named else spools.iterdir()
        await resend(mended, folder)
        assert (set(mended.shards), failed_shards(mended)) == ({0, 1, 2}, {10, 11, 12})


EXIT_IN_A_RECEIPT = """
with client.reporter(on_receipt=lambda *_: sys.exit()) as reporter:
    for shard in 0, 1:
        reporter.report("j", shard, 0.5, 10, 20)
        reporter.flush()
"""


@on_fakes(1)
async def test_a_callback_cannot_end_the_clients_thread(nodes):
    assert (await run(nodes[0], EXIT_IN_A_RECEIPT), nodes[0].shards) == ([], [0, 1])


def test_a_report_inside_another_is_counted():
    box, record = outbox.Outbox("w", None), bytes(record_bytes(()))

    def interrupted():
        """As by a signal's handler, just after the totals are read."""
        del box._totals
        totals = box._totals()
        box.add("j", record)
        return totals

    box._totals = interrupted
    box.arrive("j", record, Source("w", ()))
    assert box.position() == box.pending == 2


def test_settling_a_backlog_in_any_order_takes_time_in_proportion():
    def cost_s(count):
        contents, source = Contents(), Source("w", ())
        contents.apply(Opened.of(Identity(1), Access(("http://node",), TOKEN, None), 1, 1))
        records = [packed(1).pack(1, shard, 0, 0, 0, 0, 0, 0, 0) for shard in range(count)]
        contents.apply(Taken(1, source, "", b"".join(records)))
        random.Random(0).shuffle(records)
        began = time.thread_time()
        for record in records:
            contents.apply(Settled(1, source, record, []))
        assert not contents.accounts
        return (time.thread_time() - began) / count

    assert min(cost_s(30_000) for _ in range(2)) < 6 * cost_s(1000)
