"""The table against a slow, obvious reading of the rule for which report counts."""

import math
import random

import numpy as np
import pytest
from clippool.reducer.table import CONFLICTING, ROW, Table, keep_valid, limits_of, split_by_job, squeeze

from clippool.model.report import PACKED, why_invalid
from clippool.model.spec import Spec

SHARDS = 12
NAMES = {1: "a", 2: "b", 3: "c"}


def random_runs(rng):
    def report():
        values = rng.choice([0.25, 0.25, 0.25, 0.5]), rng.choice([4.0, 4.0, 4.0, math.inf]), 20.0
        return rng.randrange(SHARDS), rng.randrange(2), *values, rng.choice([1, 2, 3])

    return [([report() for _ in range(rng.randrange(1, 6))], rng.randrange(1, 9)) for _ in range(6)]


def obvious(runs):
    by_shard = {}
    for reports, stamp in runs:
        for at, report in enumerate(reports):
            by_shard.setdefault(report[0], []).append((report[1], stamp + at, report[2:]))
    rows = []
    for shard, reports in sorted(by_shard.items()):
        attempt, _, rest = min(reports)
        differ = len({rest[:3] for _, _, rest in reports}) > 1
        rows.append((shard, attempt + CONFLICTING * differ, *rest))
    return rows


def table_of(runs):
    table = Table(SHARDS)
    new = sum(table.add(squeeze(np.array(reports, ROW).tobytes()), stamp) for reports, stamp in runs)
    assert new == table.count
    return table


@pytest.mark.parametrize("seed", range(100))
def test_each_shard_counts_once_whatever_the_order_and_the_repeats(seed):
    rng = random.Random(seed)
    runs = random_runs(rng)
    shuffled = rng.sample(runs * 2, 2 * len(runs))
    assert table_of(runs).rows().tolist() == obvious(runs)
    assert table_of(shuffled).digest() == table_of(runs).digest()


@pytest.mark.parametrize("seed", range(50))
def test_merging_two_replicas_equals_one_that_saw_everything(seed):
    runs = random_runs(random.Random(seed))
    left, right = table_of(runs[:4]), table_of(runs[2:])
    left.merge(right.reports(NAMES))
    assert left.rows().tolist() == obvious(runs)


def test_a_copy_leaves_out_the_shards_that_the_asker_has():
    full = table_of([([(shard, 0, 0.5, 1.0, 1.0, 1 + shard % 2) for shard in range(SHARDS)], 1)])
    even = table_of([([(shard, 0, 0.5, 1.0, 1.0, 1) for shard in range(0, SHARDS, 2)], 1)])
    copy = full.reports(NAMES, but=even.bitmap())
    assert copy.names == {2: "b"}
    assert even.merge(copy) == SHARDS // 2
    assert even.digest() == full.digest()


def test_a_squeezed_run_gives_the_same_bytes_and_a_cut_one_is_refused():
    rng = random.Random(1)
    attempts, ns, workers = [0, 0, 0, 2**31 - 1], [20, 20, 20, 1e308], [0, 7, 7, 2**64 - 1]
    reports = [
        (
            shard,
            rng.choice(attempts),
            rng.random(),
            math.inf,
            rng.choice(ns),
            rng.choice(workers),
        )
        for shard in sorted(rng.sample(range(10**6), 500))
    ]
    run = np.array(reports, ROW).tobytes()
    table = Table(10**6)
    table.add(squeeze(run), 1)
    assert table.rows().tobytes() == run
    assert len(squeeze(run)) < 0.8 * len(run)
    with pytest.raises(ValueError, match="middle of a report"):
        table.add(squeeze(run)[:-1], 1)
    with pytest.raises(ValueError, match="do not fit"):
        Table(SHARDS).add(squeeze(run), 1)


def test_reports_are_split_by_job_in_their_order():
    rng = random.Random(1)
    batches = [
        [(rng.getrandbits(9) << 55, n, 0, 0.5, 2.0, 3.0) for n in range(size)] for size in (900, 0, 700)
    ]
    wanted = {}
    for worker, batch in enumerate(batches):
        for job, *rest in batch:
            wanted.setdefault(job, []).append((*rest, worker))
    runs = split_by_job([b"".join(PACKED.pack(*report) for report in batch) for batch in batches], [0, 1, 2])
    assert {job: np.frombuffer(run, ROW).tolist() for job, run in runs.items()} == wanted


@pytest.mark.parametrize("value_range", [None, (0, 1)])
def test_a_run_keeps_exactly_the_reports_that_have_no_reason_to_be_refused(value_range):
    odd = [math.nan, math.inf, -math.inf, -1, 0, 0.5, 1, 2.5, 1e50, -1e50, 1e308]
    reports = [(shard, 0, x, p, n, 1) for shard in (4, 5) for x in odd for p in odd for n in odd]
    reports.append((0, CONFLICTING, 0.5, 1, 1, 1))
    kept = keep_valid(
        np.array(reports, ROW).tobytes(), limits_of(Spec(shards=5, deadline_s=1, value_range=value_range))
    )
    wanted = [r for r in reports if r[:2] == (4, 0) and not why_invalid(*r[2:5], value_range)]
    assert wanted
    assert np.frombuffer(kept, ROW).tolist() == wanted
