"""Awkward jobs of single rollouts, and a search for the one changed report that moves their estimate most."""

import math
from dataclasses import dataclass, replace

import numpy as np
from msgspec import UNSET

from clippool import pool
from clippool.model.provenance import LostDraw, Provenance, pack_ran_by, pack_scores, pack_seconds
from clippool.model.report import summarize
from tests.pooling.hostile import declarations


@dataclass(frozen=True)
class Rollout:
    score: float
    worker: str
    seconds: float | None = None
    lost: tuple = ()  # causes and ages


def marked(loss):
    if loss.age_s <= math.e or loss.cause not in ("crashed", "preempted", "retried"):
        return loss
    suspect = (
        loss.cause == "preempted" and [None, "early", "ragged", "host"][int(min(loss.age_s, 1e9) * 97) % 4]
    )
    return LostDraw(
        loss.rollout, loss.cause, loss.age_s, cut_short=not suspect or UNSET, suspect=suspect or UNSET
    )


def folded(rollouts, metrics=1):
    """A shard's estimate, precision, n, worker and provenance. A rollout of None has no score.

    The older half of the crashes took their whole workers, and of the preemptions are in doubt or suspect.
    """
    ran = [one for one in rollouts if one]
    index = {name: at for at, name in enumerate(dict.fromkeys(one.worker for one in ran))}
    provenance = Provenance(
        ran[0].worker,
        tuple(index)[1:],
        lost=tuple(
            marked(LostDraw(at, *loss)) for at, one in enumerate(rollouts) if one for loss in one.lost
        ),
        seconds=pack_seconds(one and one.seconds for one in rollouts),
        scores=pack_scores([one and one.score for one in rollouts for _ in range(metrics)]),
        ran_by=pack_ran_by(index[one.worker] if one else 0 for one in rollouts),
    )
    return *summarize(one.score for one in ran), ran[0].worker, provenance


def pooled(reports, **settings):
    """Of folded reports, by shard."""
    estimates, precisions, ns, workers, provenance = zip(*reports.values(), strict=True)
    if "metrics" in settings:
        estimates = dict.fromkeys(settings["metrics"], estimates)
    return pool(
        estimates, precisions, ns, workers=workers, shards=list(reports), provenance=provenance, **settings
    )


class SingleCase:
    """Its broken workers are often on the edge of being caught."""

    def __init__(self, rng):
        self.rng, count, n = rng, rng.choice([3, 4, 8, 20, 50, 120]), rng.choice([1, 2, 4, 8, 20])
        self.settings = declarations(rng, count) | {
            "rollouts_per_shard": int(n) if rng.random() < 0.7 else None
        }
        if rng.random() < 0.4:
            self.settings["value_range"] = 0, 1
        self.workers = [f"w{at}" for at in range(rng.choice([2, 3, 6, 12, 40, 2000]))] + [""] * rng.integers(
            2
        )
        broken = self.workers[: rng.choice([0, 1, 1, 3])]
        lie, lying = rng.choice([0, 1, 3, -50, 1e4, 1e5, 2e6, 1e30]), rng.choice([1, 1, 0.6, 0.3, 0.05])
        moved, lost, clock = (
            rng.choice([0.02, 0.1, 0.5, 1]),
            rng.choice([0, 0, 0.1, 0.6]),
            rng.choice([1, 1, 33, 1e3]),
        )
        passes, made_up = rng.random() < 0.5, rng.choice([0, 0, 0.7, 1])

        def drawn(worker, rate):
            score = float(rng.random() < rate) if passes else rate * rng.lognormal()
            seconds = (1 + 3 * score) * rng.lognormal()
            losses = [
                (rng.choice(["preempted"] * 5 + ["crashed"]).item(), rng.lognormal(1))
                for _ in range(rng.poisson(lost))
            ]
            if worker in broken:
                score, seconds = lie if rng.random() < lying else score, seconds * clock
                losses += [("preempted", 30.0)] * (lost > 0 and rng.random() < made_up).item()
            return Rollout(self.valid(score), worker, seconds, tuple(losses))

        self.shards = []
        for shard in range(count):
            owner, rate = self.workers[shard % len(self.workers)], rng.uniform(0.2, 0.9)
            self.shards.append(
                [drawn(self.any_worker() if rng.random() < moved else owner, rate) for _ in range(n)]
            )
        self.metrics = len(self.settings.get("metrics", "1"))
        self.reports = {shard: folded(own, self.metrics) for shard, own in enumerate(self.shards)}

    def any_worker(self):
        return self.workers[self.rng.integers(len(self.workers))]

    def valid(self, score):
        return float(np.clip(score, *self.settings.get("value_range", (-1e49, 1e49))))

    def pool(self, shard=0, rollouts=None):
        """With these rollouts in place of one shard's own."""
        reports, rollouts = dict(self.reports), rollouts or self.shards[shard]
        if any(rollouts):
            reports[shard] = folded(rollouts, self.metrics)
        else:
            del reports[shard]
        return pooled(reports, **self.settings)

    def lie(self, worker):
        rng = self.rng
        score = rng.choice([-1, 0, 1, 1]) * 10 ** rng.uniform(-1, rng.choice([1, 3, 8]))
        losses = (("preempted", 10 ** rng.uniform(-1, 4)),) * rng.integers(3)
        return Rollout(
            self.valid(score), worker, rng.choice([math.nan, 0, *10 ** rng.uniform(-2, 5, 6)]), losses
        )

    def change(self):
        """One rollout's report is removed or replaced, or a whole shard's is."""
        rng, worker = self.rng, self.rng.choice([self.any_worker(), "w0", "new", ""]).item()
        rollouts, kind = list(self.shards[shard := int(rng.integers(len(self.shards)))]), rng.integers(8)
        if kind < 2:
            return shard, [self.lie(worker) if kind else None] * len(rollouts)
        at = rng.integers(len(rollouts))
        rollouts[at] = (
            None if kind == 2 else replace(rollouts[at], worker=worker) if kind == 3 else self.lie(worker)
        )
        return shard, rollouts

    def largest_move(self, tries):
        start = self.pool().estimate
        changes = [self.change() for _ in range(tries)]
        return max(
            ((abs(self.pool(*change).estimate - start), change) for change in changes), key=lambda one: one[0]
        )
