"""Compare rules for the end of a map phase on synthetic arrival times. No cluster is involved.

python experiments/closing_rules.py [--jobs 300] [--seed N]
"""

import argparse
import heapq
import math
import secrets
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

import numpy as np

from clippool.model.spec import Spec
from clippool.protocol.job.closing import Arrivals
from clippool.simulate import schedule, workload

ROLLOUTS, TRUTH, SLOWDOWN = 20, 0.3, 20


class Silence:
    """Ends after `patience_s()` with no arrival. Subclasses differ only in that."""

    def __init__(self, shards, now, min_shards):
        self.started = self.last = now
        self.count, self.longest = 0, 0.0

    def add(self, now, new_shards):
        if self.count:
            self.longest = max(self.longest, now - self.last)
        self.last, self.count = now, self.count + new_shards

    def patience_s(self):
        return 2.0

    def inferred_end_at(self):
        return self.last + self.patience_s()

    def start_drain(self):
        pass

    def drained_at(self, map_ended_at):
        return min(max(self.last, map_ended_at) + 0.15, map_ended_at + 1)


class AtMinimum(Silence):
    def patience_s(self):
        return 0.0

    def drained_at(self, map_ended_at):
        return map_ended_at


class TenthOfElapsed(Silence):
    def patience_s(self):
        return max(2.0, 0.1 * (self.last - self.started))


class LongestGap(Silence):
    def patience_s(self):
        return max(2.0, 1.5 * self.longest)


class MeanGap(Silence):
    def patience_s(self):
        return max(2.0, 10 * (self.last - self.started) / self.count)


class FixedDrain(Silence):
    def drained_at(self, map_ended_at):
        return map_ended_at + 0.15


class NoExtension(Arrivals):
    def _may_resume(self):
        return False


END_RULES = {
    "at minimum": AtMinimum,
    "2 s silence": Silence,
    "elapsed / 10": TenthOfElapsed,
    "longest gap": LongestGap,
    "10 mean gaps": MeanGap,
    "no extension": NoExtension,
    "chosen": Arrivals,
}
DRAIN_RULES = {
    "no drain": AtMinimum,
    "fixed 150 ms": FixedDrain,
    "150 ms silence": Silence,
    "chosen": Arrivals,
}


class Shape(NamedTuple):
    shards: int | None = 2000  # None: log-uniform from 1 to 3,000
    map_s: float = 10
    workers: int = 600
    sigma: float = 0.3  # of the logarithm of a shard's duration
    failure_cost: float = 1
    slow_share: float = 0.01
    min_coverage: float = 0.98
    clump_s: float = 0  # all reports are held until the next multiple of this
    in_flight_s: float = 0.005  # the mean of an exponential delay
    pause_s: float = 0  # of the whole fleet, once it has done 60 to 95% of the shards
    slowdown: float = SLOWDOWN


SHAPES = {
    "`staggered`": "staggered",
    "`skewed`": "skewed",
    "10 s": Shape(),
    "2 s": Shape(map_s=2),
    "1 h": Shape(map_s=3600),
    "burst": Shape(map_s=0.001, slow_share=0),
    "10 s, 1 to 3,000 shards": Shape(shards=None),
    "10 s, 100,000 shards": Shape(shards=100_000),
    "10 s, equal waves": Shape(sigma=0.02),
    "1 h, equal waves, minimum 0.85": Shape(map_s=3600, sigma=0.002, min_coverage=0.85),
    "1 h, two waves, minimum 0.85": Shape(shards=660, map_s=3600, sigma=0.002, min_coverage=0.85),
    "10 s, heavy tail": Shape(sigma=1),
    "1 h, heavy tail": Shape(map_s=3600, sigma=1),
    "1 h, heavy tail, 200 shards": Shape(shards=200, map_s=3600, sigma=1),
    "10 s, slow failures": Shape(sigma=0.05, failure_cost=3),
    "1 h, slow failures": Shape(map_s=3600, sigma=0.05, failure_cost=3),
    "1 h, slow failures, minimum 0.5": Shape(600, 3600, sigma=0.05, failure_cost=3, min_coverage=0.5),
    "10 s, clumps each 1 s": Shape(clump_s=1),
    "1 h, clumps each 60 s": Shape(map_s=3600, clump_s=60),
    "10 s, 5% slow, minimum 0.9": Shape(slow_share=0.05, min_coverage=0.9),
    "10 s, equal waves, 5% slow, minimum 0.9": Shape(sigma=0.02, slow_share=0.05, min_coverage=0.9),
    "10 s, 5% dead, minimum 0.9": Shape(slow_share=0.05, min_coverage=0.9, slowdown=1e6),
    "2 s, a 3 s pause, minimum 0.5": Shape(map_s=2, min_coverage=0.5, pause_s=3),
    "2 s, an 8 s pause, minimum 0.5": Shape(map_s=2, min_coverage=0.5, pause_s=8),
    "10 s, an 8 s pause, minimum 0.5": Shape(min_coverage=0.5, pause_s=8),
    "loop, 0.5 s a shard": Shape(200, 100, workers=1, slow_share=0, min_coverage=0.8),
    "loop, 3 s a shard": Shape(100, 300, workers=1, slow_share=0),
    "by hand, 10 s a shard": Shape(10, 100, workers=1, sigma=0.5, slow_share=0, min_coverage=0.5),
}
DRAIN_SHAPES = {
    "`staggered`": "staggered",
    "`skewed`": "skewed",
    "10 s": Shape(),
    "10 s, 100,000 shards": Shape(shards=100_000),
    "burst, 5 ms in flight": SHAPES["burst"],
    "burst, 100 ms in flight": SHAPES["burst"]._replace(in_flight_s=0.1),
}


class Map(NamedTuple):
    """One job's shards, in order of arrival."""

    arrived_at: np.ndarray
    healthy: np.ndarray
    estimates: np.ndarray
    min_shards: int
    ended_at: float


def run_map(shape, rng):
    """Healthy workers share a queue. A slow worker keeps its fair share, as under a static split."""
    shards = shape.shards or int(3000 ** rng.random())
    estimates = rng.binomial(ROLLOUTS, TRUTH, shards) / ROLLOUTS
    took = rng.lognormal(0, shape.sigma, shards) * (estimates + (1 - estimates) * shape.failure_cost)
    worker = rng.permutation(shape.workers)[np.arange(shards) % shape.workers]
    slow_workers = round(shape.slow_share * shape.workers)
    healthy = worker >= slow_workers
    done = np.zeros(shards)
    for slow in range(slow_workers):
        done[worker == slow] = np.cumsum(took[worker == slow]) * shape.slowdown
    free_at, finished = [0.0] * (shape.workers - slow_workers), []
    for duration in took[healthy].tolist():
        finished.append(free_at[0] + duration)
        heapq.heapreplace(free_at, finished[-1])
    done[healthy] = finished
    done *= shape.map_s / max(finished, default=1)
    map_s = shape.map_s + shape.pause_s
    if shape.pause_s:
        done[done > np.quantile(done, rng.uniform(0.6, 0.95))] += shape.pause_s
    min_shards = Spec(shards, 1, shape.min_coverage).min_shards
    ended_at = max(map_s * healthy.any(), np.sort(done)[min_shards - 1])
    sent = np.ceil(done / shape.clump_s) * shape.clump_s if shape.clump_s else done
    arrived_at = np.ceil((sent + rng.exponential(shape.in_flight_s, shards)) * 500) / 500
    order = np.argsort(arrived_at)
    return Map(arrived_at[order], healthy[order], estimates[order], min_shards, ended_at)


def simulated_map(load, job):
    """A job of `clippool simulate`, on a clock that starts at its submission."""
    sends = np.sort(schedule.sends_of(load, np.array([job])), order="ready_s")
    healthy = sends["shard"][sends["healthy"]]
    sends = sends[np.sort(np.unique(sends["shard"], return_index=True)[1])]
    submitted_s, metric = load.start_s(job) - load.submit_ahead_s, load.metric(job)
    estimates = schedule.honest_rows(load, sends["job"], sends["shard"])["estimate"] - metric.truth + TRUTH
    ended_at = schedule.map_phase(load, job).end_s - submitted_s
    arrived_at = np.ceil((sends["ready_s"] - submitted_s) * 500) / 500
    return Map(arrived_at, np.isin(sends["shard"], healthy), estimates, load.spec(job).min_shards, ended_at)


def draw_maps(shape, jobs, seed):
    if isinstance(shape, str):
        [load] = workload.rounds_of(shape, seed)
        return [simulated_map(load, job) for job in range(jobs)]
    rng = np.random.default_rng(seed)
    return [run_map(shape, rng) for _ in range(max(jobs // 10, 1) if shape.shards == 100_000 else jobs)]


def close(rule, job, team_closes):
    """When the job closes, and with how many shards."""
    arrivals, counted, ends_at = rule(len(job.healthy), 0.0, job.min_shards), 0, math.inf
    covered_at, is_draining = math.inf, False
    times, counts = np.unique(job.arrived_at, return_counts=True)
    for now, new_shards in zip(times.tolist(), counts.tolist(), strict=True):
        if ends_at < now:
            return ends_at, counted
        if not is_draining and now > max(job.ended_at, covered_at):
            arrivals.start_drain()
            is_draining = True
        arrivals.add(now, new_shards)
        counted += new_shards
        if counted >= job.min_shards:
            covered_at = min(covered_at, now)
            drained_at = arrivals.drained_at(max(job.ended_at, covered_at))
            ends_at = max(now, drained_at if team_closes else arrivals.inferred_end_at())
    return now, counted


def compare(shape, team_closes, jobs, seed):
    maps, cells = draw_maps(shape, jobs, seed), []
    for rule in (DRAIN_RULES if team_closes else END_RULES).values():
        late_s, kept, errors, full_errors = [], [], [], []
        for job in maps:
            closed_at, counted = close(rule, job, team_closes)
            late_s.append(max(closed_at - job.ended_at, 0))
            kept.append(job.healthy[:counted].sum() / job.healthy.sum() if job.healthy.any() else 1)
            errors.append(job.estimates[:counted].mean() - TRUTH)
            full_errors.append(job.estimates.mean() - TRUTH)
        error = np.linalg.norm(errors) / np.linalg.norm(full_errors)
        cell = f"{np.quantile(late_s, 0.99):.2f} s, {np.mean(kept):.2%}, {error:.2f}x"
        cells.append(cell if np.mean(kept) >= 0.995 and error <= 1.25 else f"**{cell}**")
    return cells


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=300, help="for each shape; a tenth for the largest")
    parser.add_argument("--seed", type=int, default=secrets.randbits(31))
    args = parser.parse_args()
    print(f"Seed {args.seed}. Cells: p99 wait after the map's end, healthy shards counted, RMS error ratio.")
    print("Bold: under 99.5% counted, or an error over 1.25x.")
    with ProcessPoolExecutor(6) as pool:
        for team_closes, shapes, rules in (False, SHAPES, END_RULES), (True, DRAIN_SHAPES, DRAIN_RULES):
            print(f"\n| {'With `close`' if team_closes else 'Inferred'} | {' | '.join(rules)} |")
            print("|---" * (len(rules) + 1) + "|")
            rows = [
                pool.submit(compare, shape, team_closes, args.jobs, args.seed) for shape in shapes.values()
            ]
            for name, row in zip(shapes, rows, strict=True):
                print(f"| {name} | {' | '.join(row.result())} |")


if __name__ == "__main__":
    main()
