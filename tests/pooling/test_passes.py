"""Each loop in `_passes.h` gives the bits, the types and the errors of the call that it stands for."""

import math
import operator
from itertools import product

import numpy as np
import pytest

from clippool.pooling import recording
from clippool.pooling._replay import Paths

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning")

NUMBERS = [0.0, -0.0, 2.5, -1e308, math.inf, math.nan, 0, -3, 4, 2**38, 2**53 + 1, True, False]
NUMBERS += [np.float64(-0.5), np.int64(2), np.True_, np.float32(0.1), np.uint64(3)]
ARRAYS = [
    np.array([0.0, -0.0, math.nan, -math.inf]),
    np.array([-0.0, 0.0, -1.5, -0.0]),
    np.array([0.1, 0.5, 2.5, 1e-320, 7, 1, 1e300, 2])[::-2],
    np.array([-math.inf, 0.0, 2.5, 2.5]),
    np.array([True, False, False, True]),
    *map(np.array, ([3, 0, 0, 1], [0, 2], [0, -1, 2**30, 5], [2**62, 1, 2, 3], [1.5], [], [[1.0, 2, 3, 4]])),
    np.arange(4, dtype=">f8"),
    np.arange(4, dtype=np.uint8),
]


def copy_of(array):
    return array.copy() if array.base is None else array[::-1].repeat(2)[::-2]


def outcome(call, operands):
    """What it gives or raises, and the operands afterwards."""
    operands = [copy_of(one) if isinstance(one, np.ndarray) else one for one in operands]
    try:
        with np.errstate(all="ignore"):
            found = call(*operands)
    except Exception as error:
        return type(error)
    return [(type(one), np.asarray(one).dtype, repr(np.asarray(one).tolist())) for one in (found, *operands)]


def replayed(call, operands):
    paths, sources = Paths(), list(range(operands))
    gives = recording.NOTHING if call == np.maximum.at else recording.SOMETHING
    paths.add([(0, call, recording._PASSES[call], sources, sources, (), operands, gives)])
    return lambda *given: paths.replay(given)


@pytest.mark.parametrize(
    "call",
    [one for one in recording._PASSES if one not in (id, set, frozenset, operator.pow, operator.setitem)],
    ids=recording._PASSES.get,
)
def test_each_pass_does_what_its_call_does(call):
    rng, values = np.random.default_rng(0), NUMBERS + ARRAYS
    if call in (np.ones, np.full, np.bincount, np.ndarray.repeat, round):  # they would fill the memory
        values = [one for one in values if one is None or not (np.asarray(one) > 1e6).any()]
    triples = [[values[at] for at in own] for own in rng.integers(len(values), size=(2000, 3))]
    for operands in (*product(values), *product(values, values), *triples):
        assert outcome(replayed(call, len(operands)), operands) == outcome(call, operands), operands


def test_sums_and_searches_of_every_length_have_numpys_bits():
    rng = np.random.default_rng(0)
    for length in (*range(1, 300), *rng.integers(300, 8192, 50), 8192, 8193):
        x, starts = rng.lognormal(0, 3, length), np.unique(rng.integers(length, size=4))
        for call, *operands in (np.add.reduce, x), (np.add.reduceat, x, starts), (np.ndarray.argmax, x):
            assert replayed(call, len(operands))(*operands).tobytes() == call(*operands).tobytes()
