"""Times the pooling of the usual kinds of job, and exits with 1 if any is over its budget.

python -m benchmarks.pooling [WORD ...] [--seed N] [--no-budgets]

Each figure is the CPU time for one job, in ms: the mean over jobs of each kind of score, of the median run.
A close is all that a reducer does to turn sealed reports into an encoded result. A cold one follows work that
has emptied the core's caches. The digest is of the results, which a change for speed alone must not alter.
"""

import argparse
import hashlib
import sys
import time
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace

from benchmarks.lost_draws import Job, World
from clippool.model.note import Note
from clippool.model.provenance import Provenance, source_key
from clippool.model.rollouts import SCORED
from clippool.model.spec import Metric, Spec
from clippool.pooling import arguments_of, pool_counted
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.reports.names import names_of
from clippool.protocol.reports.sources import for_pooling
from clippool.protocol.reports.values import Entry, Reports, StoredSpec, row_dtype
from clippool.simulate.rollouts import KINDS, scores_of, summarize_each, value_range_of

OTHER_WORK = np.zeros(2**20)


@dataclass(frozen=True)
class Shape:
    budget_ms: float  # for pooling, on a quiet core of an AMD EPYC
    shards: int = 2000
    liars: int = 0
    groups: int = 0
    metrics: int = 1
    missing: float = 0.0
    is_named: bool = True
    is_preempted: bool = False  # then each report lists its rollouts and its lost draws

    def sealed(self, rng, kind):
        rows, kinds = np.zeros(self.shards, row_dtype(self.metrics)), [kind, *KINDS[1:]][: self.metrics]
        rows["shard"], rows["values"] = range(self.shards), 20
        worker = rng.permutation(self.shards) % (self.shards * 3 // 10)
        sources = [f"w{one}" * self.is_named for one in worker.tolist()]
        for at, own in enumerate(kinds):
            scores = scores_of(own, rng.uniform(0.15, 0.75), rng.integers(2**62, size=(self.shards, 20)))
            rows["values"][:, at, :2] = np.transpose(summarize_each(scores))
        if self.is_preempted:
            job = Job.run(World("cost" if kind == "cost" else "slow failures", shards=self.shards), rng)
            rows["values"][:, 0, :2], sources = np.transpose(job.columns()), job.provenance()
        for liar, lie in zip(range(self.liars), [(0, 1e12), (1, np.inf), (1, 100)], strict=False):
            rows["values"][worker == liar, 0, :2] = lie
        rows["worker"] = keys = list(map(source_key, sources))
        rows = rows[rng.random(self.shards) >= self.missing]
        metrics = {f"m{at}": Metric(value_range=value_range_of(own)) for at, own in enumerate(kinds)}
        spec = Spec(
            self.shards,
            60,
            seed=1,
            rollouts_per_shard=20,
            groups={f"g{at}": [[at, self.shards - 1, self.groups]] for at in range(self.groups)} or None,
            **{"metrics": metrics} if self.metrics > 1 else {"value_range": value_range_of(kind)},
        )
        reports = Reports(rows.tobytes(), dict(zip(keys, sources, strict=True)), self.metrics)
        return Sealed(Entry("job", StoredSpec.of(spec), 1, 2), reports, b"", [], Note(), "all_shards", True)


@dataclass(frozen=True)
class Singles:
    """Single rollouts as a scheduler stores them, of which a tenth were preempted and ran elsewhere."""

    budget_ms: float  # which includes folding them
    shards: int
    rollouts: int = 20
    is_spread: bool = False  # or else one worker starts all of a shard's

    def sealed(self, rng, kind):
        job = Job.run(
            World("cost" if kind == "cost" else "slow failures", "steady", self.shards, self.rollouts), rng
        )
        size = job.scores.size
        fleet = [Provenance(f"w{at}", token="t", lost=(), teams=("",)) for at in range(min(size // 8, 5000))]
        ran = rng.integers(len(fleet), size=size if self.is_spread else self.shards)
        sources = [fleet[one] for one in ran.repeat(size // len(ran)).tolist()]
        for shard, draws in enumerate(job.lost):
            for rollout in {one.rollout for one in draws}:
                lost, at = (
                    tuple(one for one in draws if one.rollout == rollout),
                    shard * self.rollouts + rollout,
                )
                sources[at] = replace(
                    fleet[rng.integers(len(fleet))], lost=lost, dealt_to=(sources[at].worker, "")
                )
        rows, keys = np.zeros(size, row_dtype(1)), list(map(source_key, sources))
        rows["shard"], rows["worker"], rows["values"] = self.shards + np.arange(size), keys, (0, 0, SCORED)
        rows["values"][:, 0, 0], rows["unscored"].view("<f4")[:] = job.scores.ravel(), job.seconds.ravel()
        plan = {"rollouts_per_shard": self.rollouts, "value_range": value_range_of(kind)}
        stored = StoredSpec.of(Spec(self.shards, 60, seed=1, task="a:b", **plan))
        reports = Reports(rows.tobytes(), names_of(rows["worker"], dict(zip(keys, sources, strict=True))), 1)
        return Sealed(Entry("job", stored, 1, 2), reports, b"", [], Note(), "all_shards", True)


SHAPES = {
    "2,000 shards, anonymous": Shape(1, is_named=False),
    "2,000 shards, 600 workers": Shape(1.2),
    "2,000 shards, 3 liars": Shape(1.9, liars=3),
    "2,000 shards, 3 liars, 1% missing": Shape(2.1, liars=3, missing=0.01),
    "2,000 shards, 10 groups": Shape(3, groups=10),
    "2,000 shards, 3 metrics": Shape(3, metrics=3),
    "2,000 shards, preempted": Shape(18, is_preempted=True),
    "100 shards": Shape(0.6, 100),
    "100 shards, preempted": Shape(3.5, 100, is_preempted=True),
    "100,000 shards, 3 liars": Shape(45, 100_000, liars=3),
    "400 single rollouts": Singles(6.5, 100, 4),
    "40,000 single rollouts": Singles(100, 2000),
    "40,000 single rollouts, 4 a shard": Singles(170, 10_000, 4),
    "1,000,000 single rollouts": Singles(2300, 50_000),
    "1,000,000 single rollouts, spread": Singles(3200, 50_000, is_spread=True),
}


def pooling_of(sealed):
    def pooled(rows, name_of, provenance):
        columns = rows["shard"], rows["values"], rows["worker"], name_of
        return pool_counted(*columns, unscored=rows["unscored"], provenance=provenance, **arguments)

    arguments = arguments_of(spec := sealed.entry.spec)
    if spec.task:
        return lambda: pooled(*for_pooling(spec, sealed.reports))
    return partial(pooled, *for_pooling(spec, sealed.reports))


def median_ms(call, is_cold=False):
    times = []
    while len(times) < 3 or sum(times) < 0.02:
        if is_cold:
            np.add(OTHER_WORK, 1, out=OTHER_WORK)
        began = time.thread_time()
        call()
        times.append(time.thread_time() - began)
    return 1000 * np.median(times)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--no-budgets", action="store_true", help="exit with 0 whatever the times")
    options, is_over = parser.parse_args(), False
    print("| Job | Budget | Pooling | Close | Cold close | Digest |\n|---|---|---|---|---|---|")
    for name, shape in SHAPES.items():
        if not all(word in name for word in options.words):
            continue
        rng, digest, times = np.random.default_rng(options.seed), hashlib.sha256(), []
        for kind in KINDS * 2 if shape.shards <= 2000 else KINDS[:: 1 + isinstance(shape, Singles)]:
            close = partial(conclude, sealed := shape.sealed(rng, kind), 3)
            digest.update(repr(close()).encode())
            times.append([median_ms(pooling_of(sealed)), median_ms(close), median_ms(close, is_cold=True)])
        means = np.mean(times, axis=0)
        is_over |= means[0] > shape.budget_ms
        cells = name, str(shape.budget_ms), *(f"{ms:.2f}" for ms in means), digest.hexdigest()[:8]
        print(f"| {' | '.join(cells)} |", flush=True)
    sys.exit(int(is_over and not options.no_budgets))


if __name__ == "__main__":
    main()
