"""`interval_these_tasks` holds the mean of a fixed set of tasks."""

import numpy as np
import pytest

import clippool

TASKS, RUNS = 400, 300


def run(rng, rates, n=20, lost=0, liars=0, **options):
    x = rng.binomial(n, rates) / n
    variance = x * (1 - x) / max(n - 1, 1)
    precision = np.divide(1, variance, out=np.full(TASKS, np.inf), where=variance > 0)
    workers = np.arange(TASKS) % 20
    x[workers < liars] = 1.0
    shards = np.sort(rates.argsort()[lost:])  # the hardest are the ones that go missing
    return clippool.pool(
        x[shards],
        precision[shards],
        np.full(len(shards), n),
        shards=shards,
        total_shards=TASKS,
        workers=[f"w{one}" for one in workers[shards]],
        value_range=(0, 1),
        **options,
    )


@pytest.mark.slow
@pytest.mark.parametrize(
    ("shape", "options"),
    [
        ((0.3, 0.3), {}),
        ((0.3, 0.3), {"n": 2}),
        ((0.3, 0.3), {"n": 1}),
        ((50, 50), {}),
        ((0.002, 2), {}),
        ((0.3, 0.3), {"lost": 8}),
        ((0.3, 1), {"liars": 2, "assignment": "random"}),
        ((1, 1), {"groups": {"a": [[0, 99]], "b": [[100, 399]]}}),
    ],
)
def test_it_holds_their_mean_and_lies_within_the_interval(shape, options):
    rng, missed = np.random.default_rng(0), 0
    for _ in range(RUNS):
        result = run(rng, rates := rng.beta(*shape, TASKS), **options)
        low, high = result.interval_these_tasks
        assert result.interval[0] <= low <= result.estimate <= high <= result.interval[1]
        missed += not low <= rates.mean() <= high
    assert missed <= 0.08 * RUNS


def test_it_is_far_narrower_where_tasks_differ():
    rng = np.random.default_rng(0)
    result = run(rng, rng.beta(0.3, 0.3, TASKS))
    assert np.ptp(result.interval) > 4 * np.ptp(result.interval_these_tasks)


def test_scores_that_claim_no_precision_earn_no_narrower_interval():
    result = clippool.pool(np.random.default_rng(0).random(TASKS), [np.inf] * TASKS, [20] * TASKS)
    assert result.interval_these_tasks == pytest.approx(result.interval, abs=1e-4)
