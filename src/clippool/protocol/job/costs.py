"""About how long a job's close takes one core. It decides where the work runs, and how long others wait."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

from msgspec.structs import replace

from clippool.model.draws import Draws
from clippool.model.report import packed
from clippool.model.spec import Spec
from clippool.protocol.reports.values import Reports

# Measured costs of `conclude`, to within a factor of three.
METRIC_S, VALUE_S, GROUP_S = 1e-3, 5e-7, 5e-5
DRAW_S, MAX_DRAWS = 1.5e-7, 20_000_000
FOLD_S = 2e-7  # for each score of a single rollout
LOOKS = 10  # a job with a goal pools each look up to its stop, and its differences from the baseline
MAX_LIGHT_S, MIN_HEAVY_S = 0.01, 0.2

T = TypeVar("T")


class Heavy(partial[T]):
    """Work that is large enough to run in another process. It and its result can be pickled."""


class Crowded(partial[T]):
    """Work for a thread, while other reducers are likely to need every other core."""


def weight(spec: Spec, reports: int, size_bytes: int) -> int:
    """How many plain reports take as long to pool. With no task, only their size shows their draws."""
    metrics = len(spec.metrics or ()) or 1
    singles = max(reports - spec.shards, 0)  # at least so many of them are single rollouts
    listed = max(size_bytes - reports * packed(metrics).size, 0) / (4 + 8 * metrics)
    draws = 0 if spec.task else singles or listed
    folding_s = singles * FOLD_S / (LOOKS if spec.stop else 1)
    return reports - singles + int((draws * DRAW_S + folding_s) / VALUE_S)


def weight_of(spec: Spec, reports: Reports) -> int:
    """With its draws."""
    cells_bytes = replace(reports, draws=Draws()).size_bytes
    return weight(spec, len(reports.array), cells_bytes) + weight_of_draws(spec, reports.draws.count)


def weight_of_draws(spec: Spec, rows: int) -> int:
    """`pooling_s` prices a leader's by the shards that they fill, and a team's cost as much."""
    shards = min(rows, spec.shards)
    return shards if spec.task else shards + int(rows * DRAW_S / VALUE_S)


def pooling_s(spec: Spec, reports: int) -> float:
    """`reports` is their `weight`, here and below."""
    once_s = METRIC_S + reports * VALUE_S + len(spec.groups or ()) * GROUP_S
    if spec.task:  # its reports list their draws
        once_s += min(min(reports, spec.shards) * (spec.most_rollouts or 1), MAX_DRAWS) * DRAW_S
    return (len(spec.metrics or ()) or 1) * once_s * (LOOKS if spec.stop else 1)


def is_light(spec: Spec, reports: int) -> bool:
    """Whether it may be pooled on the event loop, while every other job waits."""
    return pooling_s(spec, reports) <= MAX_LIGHT_S


def pooling_work(spec: Spec, reports: int, function: Callable[..., T], *args: object) -> Callable[[], T]:
    """The call to run off the event loop: in a process if it is heavy, and else in a thread."""
    return Heavy(function, *args) if pooling_s(spec, reports) >= MIN_HEAVY_S else partial(function, *args)
