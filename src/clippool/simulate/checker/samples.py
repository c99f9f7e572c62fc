"""The specs and reports that the load sends: honest, lying and invalid."""

import random
from collections.abc import Iterator, Mapping, Sequence
from math import inf
from typing import Any, TypeVar

from clippool.simulate.checker.history import Json

PLANNED_N = 20
NEVER_S = 86_400
SIZES = {1: 2, 2: 2, 3: 3, 10: 20, 50: 30, 200: 30, 2000: 4, 20000: 0.1}

T = TypeVar("T")


def draw(weights: Mapping[T, float]) -> T:
    return random.choices(list(weights), list(weights.values()))[0]


def new_spec(**fields: Any) -> Json:
    return {
        "shards": draw(SIZES),
        "deadline_s": NEVER_S,
        "min_coverage": random.choice([0.5, 0.9, 0.98]),
        "rollouts_per_shard": PLANNED_N,
        "value_range": [0, 1],
        "weighting": random.choice(["auto", "precision"]),
        "close": "manual",
    } | fields


def figures(n: int = PLANNED_N) -> Json:
    mean = sum(random.random() < 0.3 for _ in range(n)) / n
    precision = round((n - 1) / (mean * (1 - mean)), 1) if 0 < mean < 1 else None
    return {"estimate": mean, "precision": precision, "n": n}


def honest(job: str, shard: int, attempt: int = 0) -> Json:
    return {"job": job, "shard": shard, "attempt": attempt, **figures()}


def lie(report: Json) -> Json:
    lies: list[Json] = [
        {"estimate": 1.0, "precision": 1e12},
        {"estimate": 0.99, "n": 10**6},
        {"estimate": 0.01},
    ]
    return report | random.choice(lies)


def invalid(report: Json) -> Json:
    flaws: list[Json] = [{"estimate": 35.0}, {"precision": -1.0}, {"n": 0}, {"shard": 10**6}]
    return report | random.choice(flaws)


def is_valid(report: Json, spec: Json) -> bool:
    low, high = spec["value_range"] or (-inf, inf)
    return 0 <= report["shard"] < spec["shards"] and all(
        low <= one["estimate"] <= high
        and (one["precision"] is None or one["precision"] > 0)
        and one["n"] >= 1
        for one in (report.get("metrics") or {"": report}).values()
    )


def batches(job: str, shards: Sequence[int]) -> Iterator[list[Json]]:
    """Honest reports, with lies, invalid ones, repeats and conflicting attempts among them."""
    size = max(1, len(shards) // random.choice([3, 8, 20]))
    for start in range(0, len(shards), size):
        batch = [honest(job, shard, random.choice([0, 0, 0, 1])) for shard in shards[start : start + size]]
        batch = [lie(report) if random.random() < 0.02 else report for report in batch]
        rivals = [honest(job, one["shard"], random.randrange(3)) for one in batch if random.random() < 0.08]
        bad = [invalid(report) for report in batch if random.random() < 0.02]
        parts = [bad + batch, rivals, batch if random.random() < 0.15 else []]
        yield from (part for part in random.sample(parts, 3) if part)
