"""No valid job makes `conclude` raise, whatever its groups, sparse metrics, goal and extreme values."""

import math
from itertools import pairwise

import numpy as np
import pytest

from clippool.model import limits
from clippool.model.codec import to_json
from clippool.model.coverage import metric_coverages
from clippool.model.note import Note
from clippool.model.spec import StoredSpec, key_of
from clippool.model.submission import Submission
from clippool.protocol._place import malformed
from clippool.protocol.job.job import headline_column
from clippool.protocol.job.outcome import Sealed, conclude, pool_reports
from clippool.protocol.reports.values import Entry, Reports, row_dtype
from clippool.stopping import Rule, Scores

pytestmark = pytest.mark.slow

SEEDS_PER_TEST = 100


def pick(rng, *choices):
    return choices[rng.integers(len(choices))]


def draw_spec(rng, seed):
    shards = pick(rng, 1, 2, 5, 30, 200, 600)
    spec = {"shards": shards, "deadline_s": 60, "seed": seed, "min_coverage": pick(rng, 0.01, 0.25, 0.98)}
    spec |= {
        "assignment": pick(rng, "unknown", "random"),
        "weighting": pick(rng, "auto", "auto", "precision", "shards"),
    }
    has_goal = shards > 1 and rng.random() < 0.3
    ranges = [{"value_range": pick(rng, [0, 1], [-100, 100], [0, 1e12])} for _ in range(3)]
    ranges = [one if (has_goal and not at) or rng.random() < 0.5 else {} for at, one in enumerate(ranges)]
    if count := pick(rng, 0, 2, 3):
        spec["metrics"] = {
            name: one | {"judge": rng.random() < 0.3}
            for name, one in zip("zab"[:count], ranges, strict=False)
        }
    else:
        spec |= ranges[0]
    if has_goal:
        spec |= {"stop": {"half_width": pick(rng, 0.001, 0.2)}, "rollouts_per_shard": 20, "weighting": "auto"}
    if shards > 4 and rng.random() < 0.7:
        ends = [0, *np.unique(rng.integers(1, shards, pick(rng, 1, 2, 6))).tolist(), shards]
        spec["groups"] = {f"g{start}": [[start, end - 1]] for start, end in pairwise(ends)}
        spec["equal_groups"] = rng.random() < 0.3
    return Submission.parse(to_json(spec)).spec


def draw_reports(rng, spec):
    shards, metrics = spec.shards, len(spec.metric_names) or 1
    group = spec.group_index() if spec.groups else np.zeros(shards, int)
    worker = rng.integers(pick(rng, 1, 3, 40, shards), size=shards) + 1000 * group * pick(rng, 0, 1)
    names = {key_of(f"w{one}"): f"w{one}" for one in worker.tolist()} | {0: ""}
    rows = np.zeros(shards, row_dtype(metrics))
    rows["shard"], rows["worker"] = np.arange(shards), [key_of(f"w{one}") for one in worker.tolist()]
    rows["worker"] *= rng.random(shards) >= pick(rng, 0, 0, 0.5, 1)
    rows["unscored"] = (rng.random(shards) < pick(rng, 0, 0, 0.2)) * pick(rng, 1, limits.MAX_UNSCORED)
    ranges = (
        [spec.metrics[name].value_range for name in spec.metric_names] if spec.metrics else [spec.value_range]
    )
    for column, ends in enumerate(ranges):
        low, high = ends or (-0.99 * limits.MAX_ESTIMATE, 0.99 * limits.MAX_ESTIMATE)
        x = rng.binomial(20, rng.random(group.max() + 1)[group]) / 20 * pick(rng, 1, 1, 0, 1e-300, high)
        is_odd = pick(rng, worker % 10 == 0, rng.random(shards) < 0.02, np.zeros(shards, bool))
        x = np.where(is_odd, pick(rng, low, high, 0.0, 5e-324), x).clip(low, high)
        precision = np.where(is_odd, pick(rng, 5e-324, 1e308, math.inf), pick(rng, 100.0, math.inf, 1e-300))
        n = np.where(is_odd, pick(rng, 1, 20, 2.0**31), pick(rng, 1, 20, 20))
        everywhere = np.ones(shards, bool)
        sparse = group == group.max(), worker % 10 == 0, rng.random(shards) < 0.05
        has_score = pick(rng, everywhere, everywhere, *sparse) if metrics > 1 else everywhere
        rows["values"][:, column] = np.where(has_score, [x, precision, n], [[0], [math.inf], [0]]).T
    rows = rows[(rng.random(shards) < pick(rng, 1, 1, 0.99, 0.3)) & rows["values"][:, :, 2].any(axis=1)]
    assert not malformed(rows.tobytes(), metrics, True)
    return Reports(rows.tobytes(), names, metrics)


@pytest.mark.parametrize("first", range(0, 4 * SEEDS_PER_TEST, SEEDS_PER_TEST))
def test_a_valid_job_can_be_peeked_at_looked_at_closed_and_cancelled(first):
    statuses = set()
    for seed in range(first, first + SEEDS_PER_TEST):
        rng = np.random.default_rng(seed)
        spec = draw_spec(rng, seed)
        reports, entry = draw_reports(rng, spec), Entry("job", StoredSpec.of(spec), 0, 1)
        rows = reports.array
        coverages = metric_coverages(
            rows["values"][:, :, 2], rows["unscored"], spec.shards, headline_column(spec)
        )
        is_covered = min(coverages) >= spec.min_coverage
        try:
            pool_reports(spec, reports)
            if spec.stop:
                Rule(spec).advise(Scores.of_rows(spec, rows))
            for cause in "deadline", "cancelled":
                statuses.add(
                    conclude(Sealed(entry, reports, b"", [], Note(), cause, is_covered), 1).job.status
                )
        except Exception as error:
            error.add_note(f"seed {seed}")
            raise
    assert statuses == {"final", "incomplete", "cancelled"}
