import os
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest

from clippool.protocol.reports.columns import Column
from clippool.simulate.meter import Meter

pytestmark = pytest.mark.integration

MB = 10**6


def test_the_peak_beside_tables_has_a_passing_spike_and_no_table():
    """In a process of its own, since this one may free what earlier tests left at any moment."""
    subprocess.run([sys.executable, "-P", __file__], check=True)


def measure():
    def own(_name):
        return [os.getpid()]

    cluster = SimpleNamespace(names=["n1"], pids=own, reducer_pids=own)
    Meter(cluster)  # takes the peak of the imports
    meter = Meter(cluster)
    before, table = meter.peak_beside_tables_bytes, Column(np.dtype("u1"), 400 * MB)
    table.array[: 200 * MB] = 1
    meter.sample()
    assert meter.peak_beside_tables_bytes < before + 50 * MB < meter.peak_reducer_rss_bytes
    np.ones(100 * MB, "u1")
    meter.sample()
    assert before + 50 * MB < meter.peak_beside_tables_bytes < before + 150 * MB


if __name__ == "__main__":
    measure()
