"""The quick ways of cutting and ordering give what the obvious ones do."""

import numpy as np
import pytest

from clippool.scheduler.columns import PACKED_FROM, cut, order_of, sizes_of


@pytest.mark.parametrize("seed", range(20))
def test_pieces_are_the_slices_that_they_name(seed):
    random = np.random.default_rng(seed)
    data = random.integers(0, 2 + seed, 300, np.uint8).tobytes()
    firsts, sizes = random.integers(0, 280, 500), random.choice([0, 1, 8, 8, 8, 20], 500)
    pieces = cut(data, firsts, sizes)
    assert pieces == [data[first : first + size] for first, size in zip(firsts, sizes, strict=True)]
    assert sizes_of(pieces).tolist() == sizes.tolist()


def test_scores_that_pass_or_fail_make_two_objects():
    scores = (np.arange(1000) % 3 == 0).astype("<f8")
    assert len(set(map(id, cut(scores.tobytes(), 8 * np.arange(1000), np.full(1000, 8))))) == 2


@pytest.mark.parametrize(("first", "size"), [(-1, 1), (2, 2), (0, -1), (2**62, 2**62)])
def test_a_piece_outside_the_data_is_refused(first, size):
    with pytest.raises(ValueError, match="inside the data"):
        cut(b"abc", np.array([0, first]), np.array([1, size]))


@pytest.mark.parametrize(("low", "high"), [(0, 50), (-5, 5), (2**31 - 5, 2**31), (2**31 - 5, 2**31 + 5)])
def test_equal_keys_keep_their_order(low, high):
    keys = np.random.default_rng(0).integers(low, high, 2 * PACKED_FROM)
    assert order_of(keys).tolist() == keys.argsort(kind="stable").tolist()
