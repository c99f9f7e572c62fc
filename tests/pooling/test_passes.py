"""Each native pass gives the bits and the types of its numpy version."""

from unittest import mock

import numpy as np
import pytest

from clippool.pooling import _passes, passes
from clippool.pooling.reports import Groups

NAMES = [name for name in dir(_passes) if not name.startswith("_")]
ODD = [0.0, -0.0, np.inf, -np.inf, np.nan, 1e300, 5e-324]


def arguments(rng, name, size, odd_share):
    def floats(size=size):
        usual = rng.standard_normal(size) * 10.0 ** rng.integers(-8, 8, size)
        return np.where(rng.random(size) < odd_share, rng.choice(ODD[: rng.integers(2, 8)], size), usual)

    def any_kind():
        return [floats(), rng.random(size) < 0.5, float(floats(1)[0])][rng.integers(3)]

    owners, groups = size // 3 + 1, Groups(None, np.array([size]), size)
    owner, array = rng.integers(owners, size=size), floats() if rng.random() < 0.5 else rng.random(size) < 0.5
    keys = rng.integers(2**64, size=owners, dtype=np.uint64) * (rng.random(owners) < 0.9)
    if odd_share:
        keys = [keys >> np.uint64(50), ~(keys >> np.uint64(60)), keys >> np.uint64(2)][rng.integers(3)]
    runs = rng.integers(1, rng.choice([3, 30, 257]), size)
    report = rng.permutation(size).repeat(runs)[:size] if rng.random() >= odd_share else owner
    tied = rng.choice([3, 1000, 2**32 - (odd_share == 0)])
    short_keys = tied - 1 - rng.integers(min(tied, rng.choice([2, 2**32])), size=size)
    return {
        "order_within": [report, short_keys],
        "searched": [np.sort(short_keys[: size // 2 + 1]), short_keys + rng.integers(-1, 2, size)],
        "row_moments": [
            np.tile(floats().clip(-1e50, 1e50), 3)[1:-2] if size > 1 else floats(),
            max(size - 1, 1),
        ],
        "parts_of": [report, short_keys],
        "ranks": [report, [floats(), 1.0 * short_keys, short_keys % 2.0][rng.integers(3)]],
        "count": [[array, owner, keys][rng.integers(3)]],
        "most": [-np.abs(floats()) * rng.choice([1, -1], size) ** rng.integers(2)],
        "total": [floats()],
        "dot": [floats(), floats()],
        "sum_by": [[owner, np.sort(owner)][rng.integers(2)], [array, None][rng.integers(2)], owners],
        "product_by": [owner, any_kind(), owners],
        "max_by": [owner, floats() + 0.0, owners, 0.0],  # which zero is the larger depends on the processor
        "picked": [[array, report, keys[owner], np.arange(size, dtype="f4")][rng.integers(4)], owner],
        "marked": [owner - 1, owners],
        "sum_picked": [owner, floats(), report, owners],
        "run_sums": [floats(), np.unique(rng.integers(size, size=rng.integers(1, 60)))],
        "fade": [floats(), any_kind(), 1.3],
        "ranked": [keys[owner]],
        "weighed": [groups, floats(), any_kind(), floats()],
        "moments": [groups, floats(), floats(), floats()],
    }[name]


def bits(found):
    if isinstance(found, tuple):
        return list(map(bits, found))
    array = np.asarray(found)
    return type(found), array.dtype, np.where(array != array, array.dtype.type(7), array).tobytes()


@pytest.mark.parametrize("odd_share", [0, 0.01, 1])
@pytest.mark.parametrize("name", NAMES)
def test_a_native_pass_equals_its_numpy_version(name, odd_share):
    rng, (in_numpy,) = np.random.default_rng(0), getattr(passes, name).args
    for size in [*range(1, 40), *range(120, 140), *rng.integers(140, 8192, 30).tolist(), 8192, 8193, 70_000]:
        given, spy = arguments(rng, name, size, odd_share), mock.Mock(wraps=in_numpy)
        with np.errstate(all="ignore"):
            assert bits(getattr(_passes, name)(spy, *given)) == bits(in_numpy(*given))
        assert odd_share or size > 8192 or not spy.called


def test_unusual_arguments_are_left_to_numpy():
    values = np.arange(12.0)
    assert passes.total(values[::2]) == 30 and passes.total(values.astype(">f8")) == 66
    assert passes.total(values.reshape(2, 6), axis=1).tolist() == [15, 51]
    assert passes.count(values[:0]) == 0 and passes.most(3) == 3
    assert passes.picked(values, np.array([-1])).tolist() == [11]
    assert passes.sum_by(np.array([2]), values[5:6], 1).tolist() == [0, 0, 5]
    with pytest.raises(IndexError):
        passes.max_by(np.array([2]), values[:1], 1, 0.0)
    with pytest.raises(ValueError):
        passes.dot(values, values[1:])


@pytest.mark.parametrize("name", NAMES)
def test_wrong_arguments_give_what_numpy_gives(name):
    """Also run this with `_passes.c` built under a sanitizer."""
    rng, native, (in_numpy,) = np.random.default_rng(1), getattr(passes, name), getattr(passes, name).args

    def spoilt(given):
        if not isinstance(given, np.ndarray):
            return [0, 1, 7, -1, None][rng.integers(5)] if isinstance(given, int) else given
        odd = given.copy()
        odd[rng.integers(len(odd))] = np.array([-1, 50_000, -(2**62)]).astype(odd.dtype)[rng.integers(3)]
        return [odd, given[1:], given[:0], given[::-1], given.astype(np.int32), given[None]][rng.integers(6)]

    def outcome(function, given):
        try:
            return bits(function(*given))
        except (ArithmeticError, AttributeError, IndexError, TypeError, ValueError) as error:
            return type(error)

    for size in rng.integers(1, 600, 150).tolist():
        given = arguments(rng, name, size, 0)
        with np.errstate(all="ignore"):
            given[at] = spoilt(given[at := rng.integers(len(given))])
            if name != "searched" or at:  # a table that is out of order has no one answer
                assert outcome(native, given) == outcome(in_numpy, given)
            else:
                outcome(native, given)


@pytest.mark.parametrize("size", [1, 3, 20, 256, 257])
def test_rows_of_passes_have_the_same_moments_as_in_numpy_also_among_other_rows(size):
    rng, (in_numpy,) = np.random.default_rng(0), passes.row_moments.args
    values = 1.0 * (rng.random((600, size)) < rng.random((600, 1)))
    values[rng.integers(600, size=200), rng.integers(size, size=200)] = rng.choice(
        [-0.0, -1, 0.25, 0.5, 1.5, 2, 4, np.nan], 200
    )
    assert bits(passes.row_moments(values.ravel(), size)) == bits(in_numpy(values.ravel(), size))
