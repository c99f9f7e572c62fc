"""Merging replicas' answers costs what the answers do, and leaves nothing for the cycle collector."""

import gc

import numpy as np
import psutil

from clippool.protocol.reports.tables import merged
from clippool.protocol.reports.values import Reports, row_dtype


def reports_of(*shards):
    rows = np.zeros(len(shards), row_dtype(1))
    rows["shard"], rows["values"] = shards, 1
    return Reports(rows.tobytes(), {}, 1, bytes(8 * len(shards)))


def test_many_merges_hold_no_memory():
    sets, process = [reports_of(3, 999_999), reports_of(1, 3)], psutil.Process()
    assert merged(sets).array["shard"].tolist() == [1, 3, 999_999]
    gc.disable()
    try:
        before = process.memory_info().vms
        for _ in range(20):
            merged(sets)
        assert process.memory_info().vms - before < 200 * 2**20
    finally:
        gc.enable()
