"""Times the close of jobs whose rollouts are draws, and exits with 1 if any is over its budget.

python -m benchmarks.closing_draws [WORD ...] [--cells] [--seed N] [--no-budgets]

Any worker runs each rollout, failures take three times as long, and about a tenth of the draws are preempted.
Each figure is the median CPU time for one job, in ms. A close is all that a reducer does to turn sealed rows
into an encoded result, and an export packs every page of rollouts. With --cells, the same rollouts are also
closed from cells, as the SDK saves them. The digest is of the result, which speed work must not alter.
"""

import argparse
import hashlib
import sys
import time
from dataclasses import dataclass
from functools import partial

import numpy as np

from clippool.model.causes import Cause
from clippool.model.draws import DRAW, Draws, Runner, Stage
from clippool.model.note import Note
from clippool.model.spec import Metric, Spec, StoredSpec
from clippool.model.stop import Goal
from clippool.protocol.job.outcome import Sealed, conclude, pool_reports
from clippool.protocol.reports.drawn_cells import as_cells
from clippool.protocol.reports.exported import columns_of
from clippool.protocol.reports.values import Entry, Reports
from clippool.server.main import _keep_heap_warm
from clippool.wire.rollouts import COLUMN_ROLLOUTS
from clippool.wire.stream import encode

URI = b"s3://transcripts/job/0000/00.json"


@dataclass(frozen=True)
class Shape:
    budget_ms: float  # for a close, on one core of an AMD EPYC
    shards: int = 2000
    per_shard: int = 20
    workers: int = 600
    metrics: int = 1
    groups: int = 0
    broken: int = 0  # workers that score 0 on everything
    life_s: float = 1250  # of a worker, on average
    goal: Goal | None = None
    is_dealt: bool = True  # or else one worker runs each shard

    def spec(self):
        ranges = [Metric(None if at % 2 else (0, 1)) for at in range(self.metrics)]
        metrics = {f"m{at}": one for at, one in enumerate(ranges)}
        edges = np.linspace(0, self.shards, self.groups + 1).astype(int).tolist()
        return Spec(
            self.shards,
            60,
            task="a:b",
            seed=1,
            stop=self.goal,
            rollouts_per_shard=self.per_shard,
            groups={f"g{at}": [[edges[at], edges[at + 1] - 1]] for at in range(self.groups)} or None,
            **{"metrics": metrics} if self.metrics > 1 else {"value_range": (0, 1)},
        )

    def sealed(self, rng):
        fleet = [Runner(f"w{at}", token="fleet", run_id=f"{at:x}", version="1") for at in range(self.workers)]
        keys, rates = np.array([one.key for one in fleet], np.uint64), rng.beta(0.6, 0.6, self.shards)
        left, rows, scores = np.arange(self.shards * self.per_shard), [], []
        while len(left):
            rate, size = rates[left // self.per_shard], len(left)
            passed, age_s = rng.random(size) < rate, rng.exponential(self.life_s, size)
            seconds, own = rng.lognormal(4, 0.7, size) * np.where(passed, 1, 3), np.zeros(size, DRAW)
            worker = (
                rng.integers(len(fleet), size=size) if self.is_dealt else left // self.per_shard % len(fleet)
            )
            is_lost = age_s < seconds
            own["runner"], own["rollout"], own["draw"] = keys[worker], left, len(rows)
            own["seconds"], own["uri_bytes"] = np.minimum(seconds, age_s), len(URI) * ~is_lost
            own["stage"], own["cause"] = (
                np.where(is_lost, Stage.LOST, Stage.SCORED),
                Cause.PREEMPTED * is_lost,
            )
            more = [
                seconds * rng.lognormal(0, 0.3, size) if at % 2 else rng.random(size) < rate
                for at in range(1, self.metrics)
            ]
            scores.append(np.where(is_lost, np.nan, [passed & (worker >= self.broken), *more]).T)
            rows.append(own)
            left = left[is_lost]
        order = np.concatenate(rows)["rollout"].argsort(kind="stable")
        columns = (np.concatenate(own)[order].tobytes() for own in (rows, scores))
        text, runners = URI * self.shards * self.per_shard, dict(zip(keys.tolist(), fleet, strict=True))
        reports = Reports(metrics=self.metrics, draws=Draws(*columns, text, runners, self.metrics))
        return Sealed(
            Entry("job", StoredSpec.of(self.spec()), 1, 2), reports, b"", [], Note(), "all_shards", True
        )


SHAPES = {
    "400": Shape(5, 100, 4),
    "40,000": Shape(16),
    "40,000, none lost": Shape(16, life_s=1e12),
    "40,000, a worker a shard": Shape(16, is_dealt=False),
    "40,000, 10,000 workers": Shape(25, workers=10_000),
    "40,000, 4 a shard": Shape(50, 10_000, 4),
    "40,000, 3 broken": Shape(120, broken=3),
    "40,000, 8 metrics, 50 groups": Shape(120, metrics=8, groups=50),
    "40,000, a goal that is missed": Shape(120, goal=Goal(0.001)),
    "1,000,000": Shape(1000, 50_000, workers=10_000),
}


def median_ms(call):
    times = []
    while len(times) < 3 or (sum(times) < 1 and len(times) < 101):
        began = time.thread_time()
        call()
        times.append(time.thread_time() - began)
    return 1e3 * float(np.median(times))


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("words", nargs="*", help="only the jobs whose names have all of these")
    parser.add_argument("--cells", action="store_true")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--no-budgets", action="store_true", help="exit with 0 whatever the times")
    options, is_over = parser.parse_args(), False
    _keep_heap_warm()  # as a reducer does
    columns = "Budget", "Close", "Peek", "Export", *["Cells"] * options.cells
    print(f"{'Rollouts':30}", *(f"{name:>7}" for name in columns), " Digest")
    for name, shape in SHAPES.items():
        if all(word in name for word in options.words):
            is_over |= measure(name, shape, options) > shape.budget_ms
    return int(is_over and not options.no_budgets)


def measure(name, shape, options):
    sealed = shape.sealed(np.random.default_rng(options.seed))
    spec, reports = sealed.entry.spec, sealed.reports

    def export():
        for first in range(0, shape.shards * shape.per_shard, COLUMN_ROLLOUTS):
            encode(columns_of(spec, reports, b"", first, first + COLUMN_ROLLOUTS))

    calls = [partial(conclude, sealed, 0), partial(pool_reports, spec, reports), export]
    if options.cells:
        calls.append(partial(conclude, sealed._replace(reports=as_cells(spec, reports)), 0))
    times, digest = list(map(median_ms, calls)), hashlib.sha256(conclude(sealed, 0).body).hexdigest()[:8]
    print(f"{name:30}", *(f"{ms:7.1f}" for ms in (shape.budget_ms, *times)), "", digest, flush=True)
    return times[0]


if __name__ == "__main__":
    sys.exit(main())
