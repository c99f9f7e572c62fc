"""Heavy pooling runs in a process of its own, and gives what the reducer would."""

import asyncio
import hashlib
import os
import pickle
import sys
import threading

import numpy as np
import pytest

from clippool.model.note import Note
from clippool.model.spec import Spec, StoredSpec
from clippool.protocol.job import costs
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.reports.values import Entry, Reports, row_dtype
from clippool.reducer.handover import SHARE_FROM_BYTES, contents_of, room_for
from clippool.server.affinity import FOLLOWERS
from clippool.server.offload import offload
from clippool.server.peeking import figures_of

pytestmark = pytest.mark.integration


def offloaded(work):
    async def run():
        return await offload(work)

    return asyncio.run(run())


def test_a_result_and_a_peek_from_another_process_are_the_same(caplog):
    spec, rows = Spec(shards=1000, deadline_s=60, seed=1), np.zeros(1000, row_dtype(1))
    rows["shard"], rows["values"] = range(1000), (0, 100, 20)
    rows["values"][:, 0, 0] = np.random.default_rng(0).normal(0.5, 0.1, 1000)
    reports, entry = Reports(rows.tobytes(), {0: ""}), Entry("job", StoredSpec.of(spec), 1, 2)
    sealed = Sealed(entry, reports, reports.digest(), [], Note(), "all_shards", True)
    close, peek = costs.Heavy(conclude, sealed, 3), costs.Heavy(figures_of, spec, reports, None, frozenset())
    assert offloaded(close) == close()
    np.testing.assert_equal(tuple(offloaded(peek)), tuple(peek()))
    assert not caplog.text


def test_gathered_bytes_reach_the_helper_without_a_copy_in_the_reducer(caplog):
    piece, open_before = np.arange(2**17).tobytes(), len(os.listdir("/proc/self/fd"))
    with room_for(SHARE_FROM_BYTES) as file:
        for _ in range(SHARE_FROM_BYTES // len(piece)):
            file.write(piece)
        reports = Reports(contents_of(file))
    assert len(pickle.dumps(reports)) < 1000
    expected = hashlib.sha256(piece * (SHARE_FROM_BYTES // len(piece))).digest()
    assert offloaded(costs.Heavy(Reports.digest, reports)) == reports.digest() == expected
    del reports
    assert not caplog.text and len(os.listdir("/proc/self/fd")) <= open_before


def test_only_crowded_work_keeps_to_the_loops_core():
    assert offloaded(costs.Crowded(threading.current_thread)).name.startswith(FOLLOWERS)
    assert not offloaded(threading.current_thread).name.startswith(FOLLOWERS)


def test_only_heavy_work_leaves_the_reducer():
    spec = Spec(shards=1_000_000, deadline_s=60)
    assert offloaded(costs.pooling_work(spec, 2000, os.getpid)) == os.getpid()
    assert offloaded(costs.pooling_work(spec, 1_000_000, os.getpid)) != os.getpid()


def test_the_reducer_does_the_work_if_the_process_dies(monkeypatch, caplog):
    monkeypatch.setattr(sys, "executable", "/bin/false")
    assert offloaded(costs.Heavy(len, bytes(10**6))) == 10**6
    assert "helper process failed" in caplog.text
