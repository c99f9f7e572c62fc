"""What a close would cost if each shard had been summarized as it completed. See journal/5321.

python -m experiments.summaries_ahead

It keeps all that the estimator works out within shards, and closes the job again from that. This favours the
summaries: it also keeps sums over workers and the tests of clocks, which a late shard would change. The price
of keeping them is timed on the last shard alone, and on batches of a twentieth of the job.
"""

import time
import tracemalloc
from contextlib import ExitStack
from dataclasses import replace
from unittest.mock import patch

import numpy as np

from benchmarks.closing_draws import SHAPES
from clippool.pooling import ages, counted, listed
from clippool.protocol.job import outcome
from clippool.server.main import _keep_heap_warm

WITHIN_SHARDS = [
    (outcome, "Folds"),
    (counted, "Draws"),
    (listed, "Runners"),
    (listed, "Rollouts"),
    (listed, "rank_test"),
    (ages, "Tasks"),
]
CASES = "40,000", "40,000, a worker a shard", "40,000, 3 broken", "40,000, 8 metrics, 50 groups", "1,000,000"


class Summaries:
    """The steps' answers, in the order of their calls."""

    def __init__(self):
        self.kept, self.calls = [], 0

    def close(self, sealed):
        self.calls = 0
        with ExitStack() as stack:
            for module, name in WITHIN_SHARDS:
                stack.enter_context(patch.object(module, name, self._kept_for(getattr(module, name))))
            for one in self.kept:
                getattr(one, "_flows", []).clear()  # a flow goes between shards
            began = time.thread_time()
            return outcome.conclude(sealed, 0).body, time.thread_time() - began

    def _kept_for(self, step):
        def call(*arguments):
            if self.calls == len(self.kept):
                self.kept.append(step(*arguments))
            self.calls += 1
            return self.kept[self.calls - 1]

        return call


def compared(shape):
    """The median ms of a close from the rows and from summaries, in turn. Also the bytes of the summaries."""
    sealed, summaries, times = shape.sealed(np.random.default_rng(0)), Summaries(), []
    tracemalloc.start()
    summaries.close(sealed)
    size_bytes = tracemalloc.get_traced_memory()[0]
    tracemalloc.stop()
    while len(times) < 5 or np.sum(times) < 2:
        (plain, plain_s), (ahead, ahead_s) = Summaries().close(sealed), summaries.close(sealed)
        assert plain == ahead
        times.append((plain_s, ahead_s))
    return *1e3 * np.median(times, axis=0), size_bytes


if __name__ == "__main__":
    _keep_heap_warm()
    print(f"{'Rollouts':30} {'From rows':>10} {'Ahead':>8} {'A shard':>8} {'Batches':>8} {'Bytes':>6}")
    for name in CASES:
        shape = SHAPES[name]
        plain, ahead, size_bytes = compared(shape)
        few, batch = (replace(shape, shards=max(count, shape.groups)) for count in (3, shape.shards // 20))
        of_few, of_batch = (np.subtract(*compared(one)[:2]) for one in (few, batch))
        each_bytes = size_bytes / shape.shards / shape.per_shard
        print(f"{name:30} {plain:10.1f} {ahead:8.1f} {of_few:8.1f} {20 * of_batch:8.1f} {each_bytes:6.0f}")
