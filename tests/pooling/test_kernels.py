"""The native kernels keep every bit of the estimator's version, and refuse arrays that do not fit."""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

from clippool import ShardSet, pool
from clippool.pooling import ESTIMATOR_VERSION, _by_report, _by_worker
from clippool.pooling.spans import Span, exactly
from clippool.pooling.workers import Workers
from tests.pooling.varied import COUNTS, digest, varied_job

ONES, PLACES, KEYS = np.ones(4), np.arange(4), np.array([1, 1, 2, 2], np.uint64) << 40
PAIRS = Workers.group(KEYS)


@pytest.mark.parametrize(
    ("size", "jobs", "expected"),
    [
        ("tiny", 500, "33fb0dd026ea60b0"),
        ("small", 1000, "724fcf154febc1c1"),
        ("usual", 400, "c5e84495534a64ae"),
        ("large", 40, "2a826efb7907e518"),
    ],
)
def test_varied_jobs_keep_the_results_that_numpy_alone_gave(size, jobs, expected):
    """`clippool verify` recomputes stored results, so new digests need a new version."""
    assert (ESTIMATOR_VERSION, digest(pool, size, jobs)) == (1, expected)


def test_large_jobs_may_be_pooled_in_several_threads():
    columns, settings = varied_job(0, COUNTS["large"][-1:])
    with ThreadPoolExecutor(4) as threads:
        results = list(threads.map(lambda _: pool(*columns, **settings), range(8)))
    assert results == [pool(*columns, **settings)] * 8


@pytest.mark.parametrize("count", [1, 7, 8, 9, 63, 64, 65, 128, 1000])
def test_a_set_of_reports_matches_its_mask(count):
    rng = np.random.default_rng(count)
    shards, places = np.sort(rng.permutation(2 * count)[:count]), rng.permutation(count)
    for mask in (np.zeros(count, bool), np.ones(count, bool), rng.random(count) < 0.5):
        chosen, members = _by_report.set_of(mask), mask.nonzero()[0].tolist()
        assert chosen == sum(1 << member for member in members)
        assert _by_report.members_of(count, chosen).tolist() == members
        for ids in (shards, shards.astype(np.uint32)):
            firsts, lasts, ranges = _by_report.shard_ranges(ids, places, chosen)
            assert np.c_[firsts, lasts][:ranges].tolist() == ShardSet.of(shards[places[mask]]).ranges


@pytest.mark.parametrize(
    ("kernel", "arguments", "cause"),
    [
        (_by_report.total, (), "too few"),
        (_by_report.total, (ONES, ONES), "too many"),
        (_by_report.total, (ONES[::2],), "contiguous"),
        (_by_report.total, (ONES.reshape(2, 2),), "not flat"),
        (_by_report.total, (ONES.astype(np.float32),), "wrong type"),
        (_by_report.total, (np.frombuffer(bytes(33), offset=1),), "misaligned"),
        (_by_report.above, (ONES, "1"), "real number"),
        (_by_report.weighted_sum, (ONES, ONES[1:]), "differ in length"),
        (_by_report.plain_terms, (ONES, ONES.astype(np.float32)), "wrong type"),
        (_by_report.arrange, (KEYS | 4, ONES, ONES, ONES, KEYS, 1.0), "out of range"),
        (_by_report.members_of, (4, 1 << 4), "out of range"),
        (_by_report.members_of, (4, 1 << 64), "too big"),
        (_by_report.members_of, (4, -1), "negative"),
        (_by_report.members_of, (-1, 0), "out of range"),
        (_by_report.shard_ranges, (PLACES, PLACES + 1, 0b1111), "out of range"),
        (_by_worker.number_workers, (KEYS | 4,), "out of range"),
        (_by_worker.totals, (None, ONES), "of_report"),
        (_by_worker.totals, (replace(PAIRS, of_report=PLACES), ONES), "out of range"),
        (_by_worker.totals, (replace(PAIRS, of_report=-PLACES), ONES), "out of range"),
        (_by_worker.largest_up_to, (ONES, 1.0, None), "expected a span"),
        (_by_worker.times_trust, (PAIRS, Span(ONES, ONES, ONES[1:]), exactly(ONES[:2])), "differ in length"),
        (_by_worker.sent_in_runs, (PAIRS, 0b1111, PLACES - 1, 2.0), "out of range"),
    ],
)
def test_an_argument_that_does_not_fit_is_refused_and_let_go(kernel, arguments, cause):
    held = sys.getrefcount(ONES)
    with pytest.raises((ValueError, TypeError, OverflowError, AttributeError), match=cause):
        kernel(*arguments)
    assert sys.getrefcount(ONES) == held
