"""Measures how often intervals cover when crashes depend on the outcome, and prints a Markdown table.

python -m benchmarks.unknown_draws [WORD ...] [--trials 400] [--seed N] [--no-stand-ins] [--questions]

Every draw that crashes would have had the worst score, so the truth lies at the very end of the room for
unknown draws. `compare` pairs the job with a run of a model that differs only in that it never crashes.
Each cell has the coverage, and the median width as a share of the range. `--questions` adds the mean
as a figure, a goal's two intervals at the worst of its looks, and the test of a pair that `rank` makes among
20 jobs, which should cover 99.7%.
"""

import argparse
import os
import secrets
from dataclasses import dataclass, replace
from itertools import product
from multiprocessing import Pool

import numpy as np
from msgspec import structs
from scipy import stats

from clippool.analysis.audit import pool_reports
from clippool.analysis.compare import compare_jobs
from clippool.analysis.evaluation import Evaluation
from clippool.analysis.figures import figures
from clippool.analysis.significance import LEVEL, Evidence
from clippool.model.job import Job
from clippool.model.provenance import LostDraw
from clippool.model.report import CountedReport
from clippool.model.spec import Spec
from clippool.model.stop import Goal
from clippool.stopping import Rule, with_baseline

# The mean of the draws that do not crash, the score of those that do, and the top of the range.
SCORES = {"every failure crashes": (1.0, 0.0, 1.0), "passes": (0.8, 0.0, 1.0), "cost": (1.0, 10.0, 10.0)}


@dataclass(frozen=True)
class Crashes:
    score: str
    rollouts: int
    share: float  # of the first draws
    spread: str = "even"  # or "gathered" in some tasks
    shards: int = 200
    has_stand_ins: bool = True
    has_questions: bool = False

    def __str__(self):
        return f"{self.shards} x {self.rollouts}, {self.score}, {self.share:.0%}, {self.spread}"

    def scores(self, rng, levels):
        """Of draws that do not crash. Each task has a level from 0 to 1."""
        noise, levels = rng.random((self.shards, self.rollouts)), levels[:, None]
        if self.score == "cost":
            return 4 * levels * noise
        return 1.0 * (noise < (levels**0.25 if self.score == "passes" else 1))

    def closed(self, name, scores, crashed):
        ends = 0, SCORES[self.score][2]
        spec = Spec(self.shards, 60, value_range=ends, rollouts_per_shard=self.rollouts, seed=1)
        scored = np.ma.array(scores, mask=crashed & (not self.has_stand_ins))
        columns = scored.mean(axis=1), scored.var(axis=1), scored.count(axis=1), scored, crashed
        reports = []
        for at, (mean, spread, n, own, hits) in enumerate(
            zip(*(one.tolist() for one in columns), strict=True)
        ):
            if n:
                lost = tuple(LostDraw(rollout, "crashed") for rollout, hit in enumerate(hits) if hit)
                precision = (n - 1) / spread if spread else None
                reports.append(CountedReport(at, 0, mean, precision, n, "", lost=lost, scores=own))
        result = pool_reports(spec, reports)
        return Job(id=name, status="final", spec=spec, accepted_at="", result=result), reports

    def run(self, rng):
        """`interval`, `interval_these_tasks` and that of `compare`: each one's ends, and its truth."""
        usual, worst, top = SCORES[self.score]
        levels, chances = rng.random(self.shards), np.full(self.shards, self.share)
        if self.spread == "gathered":
            chances = rng.beta(self.share, 1 - self.share, self.shards)
        means = {"cost": 2 * levels, "passes": levels**0.25}.get(self.score, 1.0)
        crashed = rng.random((self.shards, self.rollouts)) < chances[:, None]
        sound = self.closed("a", self.scores(rng, levels), np.zeros_like(crashed))
        hit = self.closed("b", self.scores(rng, levels), crashed)
        result, change = hit[0].result, self.share * (worst - usual)
        found = [
            (*result.interval, usual + change),
            (*result.interval_these_tasks, np.mean(means + chances * (worst - means))),
            (*(paired := compare_jobs(*sound, *hit)).interval, change),
        ]
        if self.has_questions:
            ends = questions(Evaluation.of(*sound), Evaluation.of(*hit), paired)
            truths = usual + change, usual + change, change, change
            found += [(*own, truth) for own, truth in zip(ends, truths, strict=True)]
        return np.array(found) / top


def questions(sound, hit, paired):
    spec = structs.replace(hit.job.spec, stop=Goal(baseline="a", margin=0.01))
    rule = Rule(with_baseline(spec, sound.job, sound.counted.scores))
    looks = [rule.look(rule.order[:size], hit.counted.scores) for size in rule.looks]
    low, high = np.transpose([(one.interval, one.difference.interval) for one in looks])
    mean, stderr, freedom, below, above, *errors = np.ravel(Evidence.of([paired]))
    margins = (below, above) + stats.t.isf(LEVEL / 2 / 19, freedom) * (stderr + errors)
    of_looks = zip(low.max(axis=1), high.min(axis=1), strict=True)
    return figures(hit)["mean"].interval, *of_looks, mean + [-1, 1] * margins


def measure(world, trials, seed):
    """The intervals' coverages, and their median widths."""
    runs = [world.run(np.random.default_rng([seed, trial, *str(world).encode()])) for trial in range(trials)]
    low, high, truth = np.transpose(runs)
    return ((low <= truth) & (truth <= high)).mean(axis=1), np.median(high - low, axis=1)


def _row(arguments):
    cells = (f"{covers:.1%}, {width:.4f}" for covers, width in zip(*measure(*arguments), strict=True))
    return f"| {arguments[0]} | {' | '.join(cells)} |"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--trials", type=int, default=400)
    parser.add_argument("--seed", type=int, default=secrets.randbits(32))
    parser.add_argument("--no-stand-ins", action="store_true", help="leave the crashed rollouts unscored")
    parser.add_argument("--questions", action="store_true")
    options = parser.parse_args()
    worlds = [
        replace(world, has_stand_ins=not options.no_stand_ins, has_questions=options.questions)
        for kind in product(SCORES, (1, 4, 20), (0.01, 0.1, 0.4), ("even", "gathered"))
        if (world := Crashes(*kind)).rollouts > 1 or world.spread == "even"
        if all(word in str(world) for word in options.words)
    ]
    print(f"Seed {options.seed}, {options.trials:,} jobs a row.\n")
    names = ["Jobs", "`interval`", "`interval_these_tasks`", "`compare`"]
    names += ["Figure", "Looks", "Looks at a baseline", "`rank`"] * options.questions
    print(f"| {' | '.join(names)} |\n|{'---|' * len(names)}")
    with Pool(len(os.sched_getaffinity(0))) as processes:
        for row in processes.imap(_row, [(world, options.trials, options.seed) for world in worlds]):
            print(row, flush=True)


if __name__ == "__main__":
    main()
