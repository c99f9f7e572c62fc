"""The arguments of `clippool.pool`, and its agreement with the reducers' entry point."""

import math

import numpy as np
import pytest

from clippool import Invalid, pool
from clippool.model.spec import key_of
from clippool.pooling import pool_counted
from tests.pooling.hostile import hostile_case


def test_columns_may_be_lists_arrays_iterators_or_one_number():
    expected = pool([0, 1, 0.5], [math.inf] * 3, [4, 4, 4], workers=["1", "2", ""])
    assert pool(np.array([0, 1, 0.5], np.float32), None, 4, workers=[1, 2, None]) == expected
    assert (
        pool(iter([False, True, 0.5]), (None, math.inf, None), np.full(3, 4), workers=iter(["1", "2", ""]))
        == expected
    )


@pytest.mark.parametrize(
    "bad",
    [
        (math.nan, 1, 5),
        (None, 1, 5),
        (1e308, 1, 5),
        (1.5, 1, 5),
        (0.5, 0, 5),
        (0.5, 1, 2.5),
    ],
)
def test_an_invalid_report_is_left_out_and_listed(bad):
    result = pool(*zip((0.2, 90, 20), bad, (0.4, 90, 20), strict=True), value_range=(0, 1))
    assert result.estimate == pytest.approx(0.3)
    assert (result.flags["invalid"], result.missing, result.coverage) == ([1], [1], 2 / 3)


def test_a_repeated_shard_counts_once_and_its_first_valid_report_stands():
    result = pool([math.nan, 0.2, 0.9, 0.4, 0.4], 90, 20, shards=[5, 5, 5, 2, 2], total_shards=8)
    assert result.estimate == pytest.approx(0.3)
    assert (result.counted, result.flags["conflicting"], result.coverage) == ([2, 5], [5], 0.25)


def test_the_plain_mean_does_not_depend_on_the_workers():
    rng = np.random.default_rng(0)
    x, n = rng.random(200), rng.integers(1, 30, 200)
    assert len({pool(x, 90, n, workers=rng.integers(1, 20, 200)).plain_mean for _ in range(20)}) == 1


def test_two_shards_have_a_bound_only_within_a_range():
    assert pool([0.2, 0.4], 90, 20).clip_bound is None
    assert pool([0.2, 0.4], 90, 20, value_range=(0, 1)).clip_bound == pytest.approx(0.7)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"estimates": []}, "estimates is empty"),
        ({"estimates": 0.5}, "estimates must be a flat list"),
        ({"estimates": ["a", "b"]}, "estimates must be numbers"),
        ({"estimates": [math.nan] * 2}, "no report is valid; in the first, estimate must be a finite"),
        ({"precisions": [1, 2, 3]}, "precisions has 3 values, but there are 2"),
        ({"ns": [[1, 2]]}, "ns must be a flat list"),
        ({"shards": 2}, "one id per report; for a count, pass total_shards=2"),
        ({"shards": [0, -1]}, "shards must be whole numbers"),
        ({"shards": [0, 9], "total_shards": 9}, "shard 9 is out of range"),
        ({"workers": "ab"}, "workers must be a list"),
        ({"workers": ["a"]}, "workers has 1 values"),
        ({"workers": [[], []]}, "workers must be names or numbers"),
        ({"value_range": (1, 0)}, "low < high"),
        ({"value_range": 1}, "value_range must be two numbers"),
        ({"weighting": "n"}, "weighting must be"),
        ({"rollouts_per_shard": 0}, "rollouts_per_shard must be a whole number"),
        ({"total_shards": 10**400}, "total_shards must be a whole number"),
    ],
)
def test_a_wrong_argument_is_named(changes, cause):
    with pytest.raises(Invalid, match=cause):
        pool(**{"estimates": [0.2, 0.4], "precisions": 90, "ns": 20} | changes)


@pytest.mark.slow
def test_the_reducers_entry_point_gives_the_same_bits_from_strided_rows():
    rng = np.random.default_rng(0)
    layout = [("shard", "u4"), ("values", "f8", (1, 3)), ("worker", "u8")]
    for _ in range(100):
        case = hostile_case(rng)
        keys = {name: (name and key_of(name)) or 0 for *_, name in case.reports}
        rows = np.array(
            [(i, [[x, p, n]], keys[name]) for i, (x, p, n, name) in enumerate(case.reports)], layout
        )
        settings = dict(case.settings)
        if "metrics" in settings:
            continue
        if groups := settings.pop("groups", None):
            group = np.zeros(len(rows), int)
            for index, shards in enumerate(groups.values()):
                group[shards] = index
            settings |= {"group": group, "group_names": list(groups)}
        name_of = {key: name for name, key in keys.items()}.__getitem__
        assert pool_counted(rows["shard"], rows["values"], rows["worker"], name_of, **settings) == case.pool()
