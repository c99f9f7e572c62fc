import asyncio
import json
import math
import multiprocessing
import os
import pickle
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

import clippool
from clippool import AsyncClient, Client, Undelivered
from clippool.client.reporting.outbox import MAX_BATCH_BYTES, MAX_PENDING_REPORTS
from clippool.client.spool import synced
from clippool.model.limits import MAX_BATCH_REPORTS
from clippool.model.report import PACKED, packed
from clippool.model.rows import REPORT, report_dtype
from clippool.model.spec import key_of
from tests.client.fake_node import TOKEN, on_fakes, rows_in, serving, until

pytestmark = pytest.mark.integration

SPOOL_V1 = Path(__file__).parent.parent / "fixtures" / "spool-v1"


def report(reporter, *shards):
    for shard in shards:
        reporter.report("j", shard, 0.5, 10, 20)


def rows_of(node):
    return [row[:3] + row[6:] for batch in node.batches for row in rows_in(batch)]


async def run_python(code, *arguments):
    command = [sys.executable, "-c", code, *map(str, arguments)]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=120)


@on_fakes(1)
async def test_the_first_report_goes_at_once_and_the_rest_share_a_batch(nodes):
    receipts = []
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        await client.connect()
        reporter = client.reporter("w", on_receipt=lambda rows, refused: receipts.append(rows))
        report(reporter, *range(100))
        assert reporter.pending == 100
        await reporter.flush()
    assert [len(rows) // PACKED.size for rows in receipts] == [1, 99]
    assert rows_of(nodes[0]) == list(PACKED.iter_unpack(b"".join(receipts)))
    assert (reporter.saved, reporter.pending) == (100, 0)


@on_fakes(1)
async def test_every_way_to_report_packs_the_same_rows(nodes):
    expected = [(key_of("j"), 1, 0, 0.5, 12.0, 4.0), (key_of("j"), 2, 0, 1.0, math.inf, 4.0)]
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
        reporter.report("j", np.int64(1), np.float32(0.5), 12, 4)
        reporter.report("j", shard=2, estimate=1, precision=None, n=4.0)
        reporter.report_scores("j", 1, np.array([True, False, False, True]))
        reporter.report_scores("j", 2, (1 for _ in range(4)))
        reporter.report_many("j", range(1, 3), [0.5, 1], [12, None], 4)
        reporter.report_many("j", [], [], [], [])
        reporter.report_rows(np.array(expected, REPORT))
        reporter.report_rows(np.array(expected, REPORT).tobytes())
    assert rows_of(nodes[0]) == expected * 5


@pytest.mark.parametrize(
    ("method", "arguments", "message"),
    [
        ("report", ("a b", 0, 0.5, 1, 1), "job id"),
        ("report", (["j"], 0, 0.5, 1, 1), "job id"),
        ("report", ("j", -1, 0.5, 1, 1), "shard must"),
        ("report", ("j", 1.5, 0.5, 1, 1), "shard must"),
        ("report", ("j", 2**32, 0.5, 1, 1), "shard must"),
        ("report", ("j", 0, math.nan, 1, 1), "estimate must"),
        ("report", ("j", 0, None, 1, 1), "estimate must"),
        ("report", ("j", 0, 0.5, 0, 1), "precision must"),
        ("report", ("j", 0, 0.5, 1, 2.5), "n must"),
        ("report", ("j", 0, 0.5, 1, 1, -1), "attempt must"),
        ("report_scores", ("j", 0, []), "scores is empty"),
        ("report_scores", ("j", 0, [1, math.nan]), "scores must"),
        ("report_scores", ("j", 0, [{"": 1}]), "metric's name"),
        ("report_records", (bytes(40),), "whole number"),
        ("report_records", (b"", ["b", "a"]), "must be sorted"),
        ("report_records", (np.zeros(1, report_dtype(1)), ["a", "b"]), "array of"),
        ("report_many", ("j", [0, 2**32], 0.5, 1, 1), "number 1 is"),
        ("report_many", ("j", [0, 1], [0.5], 1, 1), "there are 2 shards"),
        ("report_many", ("j", [0], ["high"], 1, 1), "estimates must"),
        ("report_rows", (bytes(41),), "whole number"),
        ("report_rows", (np.zeros(5),), "array of"),
        ("fail", ("j", -1, "why"), "shard must"),
    ],
)
@on_fakes(1)
async def test_bad_input_raises_at_once_and_costs_no_other_report(nodes, method, arguments, message):
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
        report(reporter, 1)
        with pytest.raises(clippool.Invalid, match=message):
            getattr(reporter, method)(*arguments)
        report(reporter, 2)
    assert nodes[0].shards == [1, 2]


@on_fakes(1)
async def test_refusals_are_raised_once_and_late_reports_are_only_recorded(nodes, caplog):
    nodes[0].refuse = {1: "invalid", 2: "closed", 3: "unknown_job"}
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter(wait_for_job_s=0.2) as reporter:
        report(reporter, 0, 1, 2, 3, 4)
        with pytest.raises(Undelivered, match=r"2 report.* j shard 1 \(invalid: told to\)") as caught:
            await reporter.flush()
    refused = pickle.loads(pickle.dumps(caught.value)).refused
    assert [(one.job, one.shard, one.code) for one in refused] == [
        ("j", 1, "invalid"),
        ("j", 3, "unknown_job"),
    ]
    assert (reporter.saved, [one.shard for one in reporter.late]) == (2, [2])
    assert all(f"j shard {shard}" in caplog.text for shard in (1, 2, 3))


@on_fakes(1)
async def test_unsent_reports_are_listed_and_stay_queued(nodes):
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
        nodes[0].kill()
        report(reporter, 0, 1, 2)
        with pytest.raises(Undelivered, match="nothing is listening") as caught:
            await reporter.flush(1.5)
        assert [one.shard for one in caught.value.unsent] == [0, 1, 2]
        await nodes[0].start(nodes[0].port)
    assert set(nodes[0].shards) == {0, 1, 2}


@on_fakes(1)
async def test_a_token_of_the_wrong_role_fails_the_flush_without_a_wait(nodes):
    nodes[0].status = 403
    with pytest.raises(Undelivered, match="told forbidden"):
        async with asyncio.timeout(20), AsyncClient(nodes[0].url, TOKEN, timeout=1000) as client:
            report(client.reporter(), 0)


@on_fakes(1)
async def test_an_exit_that_says_all_is_well_does_not_hide_unsaved_reports(nodes):
    nodes[0].refuse = {0: "invalid"}
    for code, raised in (0, Undelivered), (None, Undelivered), (3, SystemExit):
        with pytest.raises((Undelivered, SystemExit)) as caught:
            async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
                report(reporter, 0)
                raise SystemExit(code)
        assert caught.type is raised


@on_fakes(1)
async def test_unsaved_reports_do_not_hide_the_callers_own_error(nodes):
    nodes[0].refuse = {0: "invalid"}
    with pytest.raises(ZeroDivisionError) as caught:
        async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
            report(reporter, 0)
            raise ZeroDivisionError
    assert "j shard 0" in caught.value.__notes__[0]
    with pytest.raises(clippool.ClippoolError, match="reporter is closed"):
        report(reporter, 1)


@on_fakes(1)
async def test_memory_and_batches_are_bounded(nodes):
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
        reporter.report_rows(np.zeros(MAX_PENDING_REPORTS, REPORT))
        with pytest.raises(clippool.Overloaded, match="did not take"):
            report(reporter, 0)
    assert reporter.saved == MAX_PENDING_REPORTS
    sizes = sorted(len(batch.rows) for batch in nodes[0].batches)
    assert 0.99 * MAX_BATCH_BYTES < sizes[1] <= sizes[-1] <= MAX_BATCH_BYTES  # all but one are full


@on_fakes(2)
async def test_a_batch_that_a_dying_node_never_answered_is_sent_again(nodes):
    async with AsyncClient([node.url for node in nodes], TOKEN) as client, client.reporter() as reporter:
        first = await serving(client, nodes)
        first.hold = True
        report(reporter, 0, 1)
        await until(lambda: first.batches)
        first.kill()
    assert [sorted(node.shards) for node in nodes if node is not first] == [[0, 1]]


@on_fakes(1)
async def test_a_callback_that_raises_stops_nothing(nodes, caplog):
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        report(client.reporter(on_receipt=lambda *_: 1 / 0), 0, 1)
    assert nodes[0].shards == [0, 1]
    assert "on_receipt raised" in caplog.text


@on_fakes(1)
async def test_one_reporter_serves_many_threads(nodes, tmp_path):
    def work():
        with Client(nodes[0].url, TOKEN) as client, client.reporter(spool=tmp_path) as reporter:
            with ThreadPoolExecutor(8) as threads:
                list(
                    threads.map(
                        lambda at: (report(reporter, *range(at, 8000, 16)), reporter.flush()), range(16)
                    )
                )
            return reporter.saved

    assert await asyncio.to_thread(work) == 8000
    assert sorted(nodes[0].shards) == list(range(8000))
    assert not list(tmp_path.iterdir())


FORKING = """
import multiprocessing, sys, clippool
url = sys.argv[1].replace("127.0.0.1", "localhost")
client = clippool.Client(url, "secret")
reporter = client.reporter(spool=sys.argv[2])
def report(shard):
    reporter.report("j", shard, 0.5, 10, 20)
report(0)
reporter.flush()
children = [multiprocessing.get_context("fork").Process(target=report, args=(shard,)) for shard in (1, 2, 3)]
for child in children:
    child.start()
for child in children:
    child.join()
report(4)
clippool.Client(url, "secret").reporter().report("j", 5, 0.5, 10, 20)
"""


@on_fakes(1)
async def test_forked_children_and_their_parent_flush_as_they_exit(nodes, tmp_path):
    done = await run_python(FORKING, nodes[0].url, tmp_path)
    assert (done.returncode, done.stderr) == (0, "")
    assert set(nodes[0].shards) == set(range(6))
    assert len({batch.worker for batch in nodes[0].batches}) == 4
    assert not list(tmp_path.iterdir())


@on_fakes(1)
async def test_a_client_can_be_sent_to_another_process(nodes):
    client = Client(nodes[0].url, TOKEN)
    with multiprocessing.get_context("spawn").Pool(1) as processes:
        answer = await asyncio.to_thread(processes.apply, client.call, ("GET", "/"))
    assert answer.body.decode() == nodes[0].url


KILLED = """
import os, sys, clippool
reporter = clippool.Client(sys.argv[1], "secret").reporter("killed", spool=sys.argv[2])
for shard in range(100):
    reporter.report("spooled", shard, 0.5, 10, 20)
os.kill(os.getpid(), 9)
"""


async def resend(node, folder):
    node.hold = False
    node.batches.clear()
    async with AsyncClient(node.url, TOKEN) as client, client.reporter("next", spool=folder):
        pass
    return sorted(set(node.shards))


@on_fakes(1)
async def test_the_next_reporter_sends_what_a_killed_one_spooled(nodes, tmp_path):
    nodes[0].hold = True
    assert (await run_python(KILLED, nodes[0].url, tmp_path)).returncode == -signal.SIGKILL
    assert await resend(nodes[0], tmp_path) == list(range(100))
    assert {batch.worker for batch in nodes[0].batches} == {"killed"}
    assert not list(tmp_path.iterdir())


@on_fakes(1)
async def test_a_spool_of_version_1_opens(nodes, tmp_path):
    assert await resend(nodes[0], shutil.copytree(SPOOL_V1, tmp_path / "spool")) == [0, 1, 2]
    assert rows_of(nodes[0])[2] == (key_of("swe-run-7"), 2, 1, 1.0, math.inf, 20.0)
    assert nodes[0].batches[0].worker == "w17"


@on_fakes(1)
async def test_a_torn_or_damaged_spool_loses_only_the_record_that_was_hit(nodes, tmp_path):
    whole = next(SPOOL_V1.iterdir()).read_bytes()
    record = (len(whole) - len(synced.MAGIC)) // 3
    for at in range(len(synced.MAGIC), len(whole)):
        hit = (at - len(synced.MAGIC)) // record
        (tmp_path / "a.spool").write_bytes(whole[:at])
        assert await resend(nodes[0], tmp_path) == list(range(hit))
        (tmp_path / "a.spool").write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        assert await resend(nodes[0], tmp_path) == sorted({0, 1, 2} - {hit})
    assert [path.name for path in tmp_path.iterdir()] == ["a.damaged"]


@on_fakes(1)
async def test_a_spool_of_a_later_version_is_left_alone(nodes, tmp_path, caplog):
    (tmp_path / "a.spool").write_bytes(b"clippool spool 9\nwho knows")
    assert await resend(nodes[0], tmp_path) == []
    assert (tmp_path / "a.spool").exists()
    assert "left unsent" in caplog.text


@on_fakes(2)
async def test_a_live_reporters_spool_is_its_own_until_it_closes(nodes, tmp_path):
    stuck, healthy = nodes
    stuck.hold = True
    async with AsyncClient(stuck.url, TOKEN) as client:
        reporter = client.reporter(spool=tmp_path)
        report(reporter, 7)
        assert await resend(healthy, tmp_path) == []
        with pytest.raises(Undelivered, match=f"kept in {tmp_path}"):
            await reporter.close(0)
    assert await resend(healthy, tmp_path) == [7]


@on_fakes(1)
async def test_a_busy_spool_stays_small(nodes, tmp_path):
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter(spool=tmp_path) as reporter:
        for _ in range(30):
            reporter.report_rows(np.zeros(MAX_BATCH_REPORTS // 2, REPORT))
            await until(lambda: reporter.pending <= MAX_BATCH_REPORTS // 2)
            assert sum(path.stat().st_size for path in tmp_path.iterdir()) < 2 * synced.MAX_SEGMENT_BYTES


FULL_DISK = """
import resource, sys, clippool
with clippool.Client(sys.argv[1], "secret") as client, client.reporter(spool=sys.argv[2]) as reporter:
    resource.setrlimit(resource.RLIMIT_FSIZE, (10, 10))
    for shard in range(50):
        reporter.report("j", shard, 0.5, 10, 20)
"""


@on_fakes(1)
async def test_a_full_disk_is_logged_once_and_costs_no_report(nodes, tmp_path):
    done = await run_python(FULL_DISK, nodes[0].url, tmp_path)
    assert (done.returncode, done.stderr.count("cannot spool")) == (0, 1)
    assert set(nodes[0].shards) == set(range(50))


NEVER_CLOSED = """
import asyncio, sys, clippool
async def main():
    clippool.AsyncClient(sys.argv[1], "secret").reporter().report("j", 0, 0.5, 10, 20)
asyncio.run(main())
"""


@on_fakes(1)
async def test_an_async_reporter_that_is_never_closed_says_what_it_held(nodes):
    assert "1 of its reports may not be saved" in (await run_python(NEVER_CLOSED, nodes[0].url)).stderr


@on_fakes(1)
async def test_every_field_of_a_report_is_packed(nodes):
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
        reporter.report("j", 1, 0.5, 12, 4, 2, unscored=3, generation=5)
        reporter.report_scores("j", 1, [1, 0, None, None, None, 0, 1], 2, generation=5)
        reporter.report_many("j", [1], 0.5, 12, 4, 2, unscored=[3], generation=5)
        reporter.report_records(plain := packed(1).pack(key_of("j"), 1, 2, 5, 3, 0, 0.5, 12, 4))
        await reporter.flush()
        reporter.report("j", 1, unscored=1, metrics={"pass": (1, None, 1), "cost": None})
        reporter.report(
            "j", 1, unscored=1, metrics={"pass": {"estimate": 1, "precision": None, "n": 1}, "cost": None}
        )
        reporter.report_scores("j", 1, [{"pass": 1, "cost": None}, None])
    named = packed(2).pack(key_of("j"), 1, 0, 0, 1, 0, 0, math.inf, 0, 1, math.inf, 1)
    for metrics, expected in [((), plain * 4), (("cost", "pass"), named * 3)]:
        assert b"".join(batch.rows for batch in nodes[0].batches if batch.metrics == metrics) == expected


@on_fakes(1)
async def test_a_batch_with_no_answer_does_not_hold_up_the_next(nodes):
    nodes[0].never_answers_for = {0}
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        reporter = client.reporter()
        report(reporter, *range(10))
        await until(lambda: reporter.saved == 9)
        with pytest.raises(Undelivered) as caught:
            await reporter.close(0)
    assert [one.shard for one in caught.value.unsent] == [0]
    assert nodes[0].shards == list(range(10))


@on_fakes(1)
async def test_an_unavailable_report_is_sent_again_alone_and_never_taken_for_saved(nodes, tmp_path):
    nodes[0].refuse, settled = {2: "unavailable", 3: "invalid"}, []

    def note(rows, refused):
        shards = [row[1] for row in PACKED.iter_unpack(rows)]
        settled.append((shards, [shards[one.index] for one in refused]))

    async with AsyncClient(nodes[0].url, TOKEN) as client:
        await client.connect()
        reporter = client.reporter(spool=tmp_path, on_receipt=note)
        report(reporter, *range(5))
        await until(lambda: nodes[0].shards.count(2) >= 3)
        with pytest.raises(Undelivered, match="unavailable: told to") as caught:
            await reporter.flush(0)
        assert [one.shard for one in caught.value.unsent] == [2]
        assert (reporter.saved, reporter.pending) == (3, 1)
        nodes[0].refuse = {}
        await reporter.close()
    assert settled == [([0], []), ([1, 3, 4], [3]), ([2], [])]
    assert [nodes[0].shards.count(shard) for shard in (0, 1, 3, 4)] == [1] * 4
    assert [path.suffix for path in tmp_path.iterdir()] == [".refused"]


@on_fakes(2)
async def test_a_report_that_one_node_cannot_save_goes_to_another(nodes):
    async with AsyncClient([node.url for node in nodes], TOKEN) as client, client.reporter() as reporter:
        (await serving(client, nodes)).refuse = {0: "unavailable"}
        report(reporter, 0)
    assert reporter.saved == 1


@on_fakes(1)
async def test_a_stuck_report_outlives_its_reporter_in_the_spool(nodes, tmp_path):
    nodes[0].refuse = {0: "unavailable"}
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        reporter = client.reporter(spool=tmp_path)
        reporter.report("j", 0, metrics={"a": (0.5, 1, 2), "b": (1, 2, 3)}, unscored=4, generation=1)
        report(reporter, 1)
        await until(lambda: reporter.saved == 1)
        with pytest.raises(Undelivered):
            await reporter.close(0)
    first, nodes[0].refuse = nodes[0].batches[0], {}
    assert 0 in await resend(nodes[0], tmp_path)
    assert (nodes[0].batches[0].rows, nodes[0].batches[0].metrics) == (first.rows, ("a", "b"))


@on_fakes(1)
async def test_refused_reports_are_kept_until_they_are_saved(nodes, tmp_path):
    nodes[0].refuse = {0: "closed", 1: "void", 2: "unknown_job"}
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        first, second = (client.reporter(name, spool=tmp_path, wait_for_job_s=0) for name in ("a", "b"))
        for shard in (0, 1):
            first.report("old", shard, 0.5, 10, 20, generation=3)
        first.report("other", 2, 0.5, 10, 20)
        with pytest.raises(Undelivered):
            await first.flush()
        with pytest.raises(clippool.Invalid, match="2 jobs: say which"):
            second.resend(to="new")
        assert second.resend("old") == 2
        with pytest.raises(Undelivered, match="void"):
            await second.flush()
        nodes[0].refuse = {}
        nodes[0].batches.clear()
        assert (second.resend("old", to="new"), second.resend("other"), second.resend("other")) == (1, 1, 0)
        assert (second.resend("old", generation=4), second.resend()) == (1, 0)
    sent = [(batch.worker, *row[:4]) for batch in nodes[0].batches for row in rows_in(batch)]
    assert sent == [
        ("a", key_of("new"), 0, 0, 0),
        ("a", key_of("other"), 2, 0, 0),
        ("a", key_of("old"), 1, 0, 4),
    ]
    assert not list(tmp_path.iterdir())


@on_fakes(1)
async def test_a_refused_report_always_has_a_copy_that_outlasts_a_power_cut(nodes, tmp_path, monkeypatch):
    folder, events, unlink = tmp_path / "new", [], os.unlink
    nodes[0].refuse = {0: "closed"}
    monkeypatch.setattr(os, "fsync", lambda fd: events.append(os.fstat(fd).st_ino))
    monkeypatch.setattr(os, "unlink", lambda path: (events.append("unlink"), unlink(path)))
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        reporter = client.reporter(spool=folder)
        reporter.report("old", 0, 0.5, 10, 20)
        await reporter.flush()
        ((refused,), (segment,)) = folder.glob("*.refused"), folder.glob("*.spool")
        names = [folder.stat().st_ino, tmp_path.stat().st_ino]
        assert events == [segment.stat().st_ino, *names, refused.stat().st_ino, *names]
        events.clear()
        assert reporter.resend() == 1
        assert events == [segment.stat().st_ino, *names, "unlink"]


@on_fakes(1)
async def test_a_burst_of_failures_keeps_every_reason_and_a_long_ones_end(nodes):
    async with AsyncClient(nodes[0].url, TOKEN) as client, client.reporter() as reporter:
        for shard in range(3000):
            reporter.fail("j", shard, "Traceback " + "frame " * 300 + "KeyError: 'x'")
    failures = [json.loads(call.body) for call in nodes[0].calls]
    assert [one["shard"] for one in failures] == list(range(3000))
    assert failures[0]["error"].startswith("Traceback") and failures[0]["error"].endswith("KeyError: 'x'")
