"""What must hold for a job, a comparison and a look alike, however the job is described."""

from dataclasses import replace

import numpy as np
import pytest

from clippool.analysis.compare import compare_jobs
from clippool.model.stop import Goal
from tests.pooling.worlds import Run, compare, difference, holds, stop

pytestmark = [
    pytest.mark.slow,
    pytest.mark.filterwarnings("error", "ignore::ResourceWarning"),
    pytest.mark.parametrize("seed", range(40)),
]


def any_jobs(rng, shards=300):
    """Two runs of the same tasks, and the fields of their spec."""
    ids = np.arange(shards)
    group = [None, ids * 2 // shards, 1 * (ids < 30), ids % 7, ids // 3][rng.integers(5)]
    of_group = np.zeros(shards, int) if group is None else group
    sizes = (
        rng.choice([5, 20, 100], of_group.max() + 1)[of_group],
        rng.choice([10, 100], shards, p=[0.9, 0.1]),
    )
    n = [np.full(shards, 20), *sizes][rng.integers(3)]
    level = rng.choice([0.02, 0.3, 0.7, 0.98], of_group.max() + 1)[of_group]
    rates, fleet = rng.beta(30 * level, 30 * (1 - level)), rng.choice([8, 40, 100, 10**6])
    a, b = (Run.of_passes(rng, rates * gain, n, rng.integers(fleet, size=shards)) for gain in (1, 0.95))
    fields = {"group": group, "rollouts_per_shard": 100, "assignment": str(rng.choice(["unknown", "random"]))}
    return a, b, fields | {"equal_groups": group is not None and bool(rng.random() < 0.3)}


def with_faults(rng, run):
    broken = (run.worker % 10 == 0) & (rng.random() < 0.5)
    return run.sending(broken, x=run.x * rng.choice([0, 0.5])).without(rng.random(len(run.x)) < 0.02)


def test_a_change_of_scale_moves_every_figure_alike(seed):
    rng = np.random.default_rng(seed)
    a, b, fields = any_jobs(rng)
    if seed % 4 == 0:  # some tasks saturate
        is_quiet = rng.random(300) < 0.1
        a = a.sending(is_quiet, x=0.999 + 5e-5 * rng.standard_normal(300), precision=5e8 + rng.random(300))
    a, b = (a, a) if seed % 4 == 1 else (a, with_faults(rng, b))
    factor, shift = [(128, 0), (8, 2), (2, -1), (1 / 64, 0)][seed // 4 % 4]  # so that ties stay exact

    def figures(factor, shift):
        x, y = (replace(one, x=np.round(one.x * 2**30) / 2**30).scaled(factor, shift) for one in (a, b))
        own = fields | {"value_range": (shift, shift + factor)}
        levels = []
        for result in x.pool(**own), y.pool(**own), y.pool(stop=Goal(0.1 * factor), **own):
            levels += [result.estimate, *result.interval, *result.interval_these_tasks]
            levels += [end for one in result.by_group.values() for end in one.interval or ()]
        found = compare(x, y, **own)
        differences = [found.difference, *found.interval, *stop(x, y, **own).interval]
        return np.append(np.array(levels) - shift, differences) / factor

    assert figures(factor, shift) == pytest.approx(figures(1, 0), abs=1e-6)


def test_a_report_that_is_proved_false_gives_the_same_estimate_whatever_it_claims(seed):
    rng = np.random.default_rng(seed)
    a, b, fields = any_jobs(rng, 900)
    lying = (np.arange(900) % 99 == 0) & (b.worker >= 0)
    b = b.sending(lying, worker=10**7, precision=1e15)
    told = [b.sending(lying, x=x, n=n) for x, n in ((0.4, 5), (0.6, 10**9))]
    one, other = (run.pool(**fields) for run in told)
    assert set(np.flatnonzero(lying)) <= set(one.flags["downweighted"]) & set(other.flags["downweighted"])
    assert one.estimate == pytest.approx(other.estimate, abs=0.3 * one.stderr)  # a value still has its rank
    one, other = (compare(a, run, **fields) for run in told)
    assert one.difference == pytest.approx(other.difference, abs=0.3 * one.stderr)


def test_an_interval_holds_the_figure_for_any_filling_in_of_missing_shards(seed):
    rng = np.random.default_rng(seed)
    a, b, fields = any_jobs(rng)
    fields |= {"own_scores": True}
    is_missing = rng.random(300) < np.where(b.n > b.n.min(), 0.15, 0.01) * (b.n.mean() < 30) + 0.01
    lacking = b.without(is_missing)
    result, compared, look = lacking.pool(**fields), compare(a, lacking, **fields), stop(a, lacking, **fields)
    for x in 0.0, 1.0, 1.0 * (rng.random(300) < 0.5):
        for n in 1, 100, np.where(a.x > 0.5, 1, 100), np.where(a.x > 0.5, 100, 1):
            filled = b.sending(is_missing, x=x, n=n, precision=np.inf)
            whole, found = filled.pool(**fields), compare(a, filled, **fields)
            assert holds(result.interval, whole.estimate) and holds(compared.interval, found.difference)
            assert look.shards < 300 or holds(look.interval, found.difference)
            for name, group in result.by_group.items():
                assert not group.interval or holds(group.interval, whole.by_group[name].estimate)
            for name, group in compared.by_group.items():
                assert not group.paired or holds(group.interval, found.by_group[name].difference)


def test_a_comparison_mirrors_its_reverse(seed):
    rng = np.random.default_rng(seed)
    a, b, fields = any_jobs(rng)
    a, b = with_faults(rng, a), with_faults(rng, b.sending(rng.random(300) < 0.3, n=7))
    if seed % 2:  # the tasks have names, and a few differ
        a, b = (replace(one, sample=(np.arange(300) + first) << 20) for one, first in ((a, 1), (b, 4)))
    first, second = a.closed("a", **fields), b.closed("b", **fields | ({} if seed % 3 else {"group": None}))
    found, back = compare_jobs(*first, *second), compare_jobs(*second, *first)
    assert (found.only_in_a, found.only_in_b) == (back.only_in_b, back.only_in_a)
    for one, other in (found, back), *((own, back.by_group[name]) for name, own in found.by_group.items()):
        assert (one.difference, *one.interval) == pytest.approx(
            -np.array([other.difference, *other.interval[::-1]])
        )


def test_a_verdict_needs_every_reading(seed):
    rng = np.random.default_rng(seed)
    rates, worker = rng.beta(14, 6, 1000), rng.integers(rng.choice([100, 300]), size=1000)
    n = np.where((worker < 2) & (seed % 2 == 0), 400, 20)
    a = Run.of_passes(rng, rates, n, worker)
    b = Run.of_passes(rng, rates * np.where(worker < worker.max() // 10, rng.uniform(0.3, 0.6), 1), n, worker)
    flags = b.pool().flags
    cut, undecided, large = (
        np.isin(np.arange(1000), list(flags[one])) for one in ("downweighted", "undecided", "n_clipped")
    )
    clipped = replace(b, n=np.minimum(n, 32))
    readings = [difference(a, b), difference(a, clipped)]
    kept = ~cut & ~(undecided & ~large)
    readings.append(np.average((b.x - a.x)[kept], weights=clipped.n[kept]))
    assert all(holds(compare(a, b).interval, one) for one in readings)
