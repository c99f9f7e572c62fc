"""A parent holds a child's report no longer than the child does, and tells the right client of it."""

import pytest

from clippool import AsyncClient
from clippool.client import receipts
from clippool.client.records import Source
from clippool.model.report import packed
from tests.client.fake_node import TOKEN, on_fakes, until
from tests.client.test_lineage import pool, run_main

# The child acts once its parent has taken its report over, or with `take_over=False`, before.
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
    from clippool.client import process, relay
    relay.TAKE_OVER_S = 600
    (child := spawning.Process(target=work, args=[both := spawning.Barrier(2)])).start()
    both.wait()
    if {take_over}:
        client._run(process._catch_up(0))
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


CHILD = Source("child", ())


def record(shard):
    return packed(1).pack(1, shard, 0, 0, 0, 0, 0.5, 10, 20)


@on_fakes(1)
async def test_what_a_child_has_saved_leaves_its_batch_and_the_rest_goes_on(nodes):
    nodes[0].never_answers_for = {0}
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        sender = (reporter := client.reporter())._sender
        sender.take_over(CHILD, record(0) + record(1))
        await until(lambda: nodes[0].batches)
        sender.note_saved_elsewhere(CHILD, record(0))
    assert (reporter.saved, reporter.pending, nodes[0].shards[-1]) == (2, 0, 1)


@pytest.mark.parametrize("is_flushed", [False, True])
@on_fakes(1)
async def test_a_receipt_is_given_in_the_parent_only_if_the_child_has_had_none(
    nodes, monkeypatch, is_flushed
):
    monkeypatch.setattr(receipts, "HOLD_S", 600 if is_flushed else 1)
    given = []
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        reporter = client.reporter(on_records=lambda records, *_: given.append(records))
        reporter._sender.take_over(CHILD, record(0) + record(1))
        await reporter._sender.wait_for_answers(None)
        reporter._sender.note_saved_elsewhere(CHILD, record(0))
        await (reporter.flush() if is_flushed else until(lambda: given))
        assert given == [record(1)]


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
import json, os, sys, clippool
from clippool.client import process, relay
from clippool.client.records import Source
from clippool.model.report import packed
async def take_over(number):
    urls = [sys.argv[1], f"{sys.argv[1]}/{number}"]
    owner = relay.Owner(0, 0, json.dumps([urls, "secret", None, 30 + number]))
    process._take_over(owner, Source("w", ()), "", packed(1).pack(1, number, 0, 0, 0, 0, 0.5, 10, 20))
    await process._catch_up(2)
for number in range(100):
    process.background().run(take_over(number))
print(len(os.listdir("/dev/fd")))
"""


@on_fakes(1)
async def test_a_parent_keeps_no_connection_for_each_of_its_childrens_settings(nodes, tmp_path):
    done = await run_main(tmp_path, MANY_SETTINGS, nodes[0].url)
    assert int(done.stdout) < 40 and set(nodes[0].shards) == set(range(100))
