"""Coverage and width of the intervals of scheduled jobs, one of whose workers may be wrong.

    python -m benchmarks.one_worker [jobs|groups|pairs|goals] [FIRST_SEED] [SEEDS]

The rollouts are dealt as the scheduler deals them, and pooled by the real estimator. Widths are those with
sound workers, over those of estimator version 14, which made no room for one worker.
"""

import sys
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import Provenance
from clippool.model.spec import Spec, key_of
from clippool.model.stop import Goal
from clippool.pooling import ESTIMATOR_VERSION, arguments_of
from clippool.pooling.gaps import Gaps
from clippool.pooling.pairs import Pairs, Strata
from clippool.pooling.provenances import column_of
from clippool.pooling.sides import pool_sides
from clippool.stopping import Scores, pool_to_goal

FLEETS = 2, 3, 4, 8, 20, 64, 600
SIZES = (12, 1), (50, 2), (400, 1), (100, 10), (1000, 4)
Range = tuple[float, float]


@dataclass(frozen=True)
class Case:
    """Worker 0 keeps the share `keeps` of its passes. Tasks differ more as `alike` falls."""

    workers: int = 2
    shards: int = 100
    rollouts: int = 1
    passes: float = 0.7
    keeps: float = 1.0
    alike: float = 1000.0
    groups: int = 1
    is_by_shard: bool = False  # so no shard is shared, as with a shard function
    goal: Goal | None = None

    @classmethod
    def drawn(cls, workers: int, random: np.random.Generator) -> "Case":
        shards, rollouts = SIZES[random.integers(len(SIZES))]
        passes, keeps, alike = map(random.choice, ([0.1, 0.35, 0.7, 0.9], [0, 0.5, 0.75, 0.9], [1, 1000]))
        return cls(workers, shards, rollouts, passes, keeps, alike, is_by_shard=random.random() < 0.5)

    @property
    def spec(self) -> Spec:
        step = self.shards // self.groups
        groups = {f"g{at}": [(at * step, (at + 1) * step - 1)] for at in range(self.groups)}
        fields: dict[str, Any] = {"task": "t:run", "rollouts_per_shard": self.rollouts, "stop": self.goal}
        return Spec(self.shards, 60, value_range=(0, 1), groups=groups if self.groups > 1 else None, **fields)

    def tasks(self, random: np.random.Generator) -> NDArray[np.float64]:
        return random.beta(self.alike * self.passes, self.alike * (1 - self.passes), self.shards)

    def run(self, random: np.random.Generator, tasks: NDArray[np.float64] | None = None) -> Scores:
        shape, tasks = (self.shards, self.rollouts), self.tasks(random) if tasks is None else tasks
        turns = random.permutation(self.shards * (1 if self.is_by_shard else self.rollouts))
        ran = np.broadcast_to((turns % self.workers).reshape(self.shards, -1), shape)
        scores = 1.0 * (random.random(shape) < tasks[:, None] * np.where(ran == 0, self.keeps, 1))
        return scores_of(scores, np.char.add("w", ran.astype(str)).tolist())


def scores_of(scores: NDArray[np.float64], names: list[list[str]]) -> Scores:
    """Both have a row for each shard, and a column for each rollout."""
    (shards, rollouts), sources = scores.shape, []
    for own, ran in zip(scores, names, strict=True):
        crew = list(dict.fromkeys(ran))
        ran_by = np.array(list(map(crew.index, ran)), "<u4").tobytes() * (len(crew) > 1)
        sources.append(Provenance(crew[0], tuple(crew[1:]), lost=(), scores=own.tobytes(), ran_by=ran_by))
    spread = scores.var(axis=1) / max(rollouts - 1, 1)
    precision = np.divide(1, spread, out=np.full(shards, np.inf), where=spread > 0)
    values = np.stack([scores.mean(axis=1), precision, np.full(shards, rollouts)], axis=1)[:, None]
    keys = np.array([key_of(one.worker) for one in sources], np.uint64)
    return Scores(np.arange(shards), values, keys, np.zeros(shards), column_of(sources))


def pooled(spec: Spec, scores: Scores, version: int = ESTIMATOR_VERSION, name_of: Any = str) -> Any:
    """The result, and the job as one side of a comparison."""
    result, side_of = pool_sides(*scores, name_of, arguments_of(spec, version))
    return result, side_of(0)


def intervals(kind: str, case: Case, seed: int, version: int) -> tuple[list[Range], float]:
    """Of one seed, with the truth."""
    random = np.random.default_rng(seed)
    if kind == "pairs":  # the worker is wrong in the second job, or in both
        tasks = case.tasks(random)
        first = replace(case, keeps=case.keeps if seed % 2 else 1).run(random, tasks)
        sides = [pooled(case.spec, own, version)[1] for own in (first, case.run(random, 0.8 * tasks))]
        at, strata = (
            np.arange(case.shards),
            Strata(0 * first.shard, Gaps.none(), np.array([case.shards]), False),
        )
        found = Pairs(sides[0], sides[1], (at, at), strata, False).figures()[-1]
        return [found.interval] if found else [], -0.2 * case.passes
    if kind == "goals":
        case = replace(case, shards=1000, goal=Goal(0.08))
        scores = case.run(random)
        return [pool_to_goal(case.spec, scores, str, version=version).interval or (0, 1)], case.passes
    if kind == "groups":
        case = replace(case, groups=2 if case.shards < 100 else 4)
    result = pooled(case.spec, case.run(random), version)[0]
    return [one.interval for one in result.by_group.values() if one.interval] or [
        result.interval
    ], case.passes


def measure(kind: str, workers: int, seeds: range) -> dict[str, list[float]]:
    found = defaultdict[str, list[float]](list)
    for seed in seeds:
        case = Case.drawn(workers, np.random.default_rng([seed, workers]))
        widths = []
        for version in 14, ESTIMATOR_VERSION:
            ends, truth = intervals(kind, case, seed, version)
            held = [low <= truth <= high for low, high in ends]
            found[f"held {version}"] += held
            found[f"keeps {case.keeps:g}"] += held * (version == ESTIMATOR_VERSION)
            widths.append(np.diff(intervals(kind, replace(case, keeps=1), seed, version)[0]).ravel())
        found["width"] += (widths[1] / widths[0]).tolist()
    return found


def table(kind: str, seeds: range) -> Iterator[str]:
    yield "| Workers | Held, version 14 | Held | With the worst of the four faults | Median width |"
    yield "|---|---|---|---|---|"
    for workers in FLEETS:
        found = measure(kind, workers, seeds)
        old, new = (np.mean(found[f"held {version}"]) for version in (14, ESTIMATOR_VERSION))
        worst = min(np.mean(own) for name, own in found.items() if name.startswith("keeps"))
        yield f"| {workers} | {old:.1%} | {new:.1%} | {worst:.1%} | {np.median(found['width']):.2f} |"


if __name__ == "__main__":
    kind, first, count = [*sys.argv[1:], *["jobs", "0", "1000"][len(sys.argv) - 1 :]]
    for line in table(kind, range(int(first), int(first) + int(count))):
        print(line, flush=True)
