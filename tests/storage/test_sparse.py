import random

import pytest

from clippool.storage.sparse import MARK, compress, decompress


@pytest.mark.slow
@pytest.mark.parametrize("zero_share", [0, 0.5, 0.9, 1])
def test_any_length_comes_back_as_it_was_and_never_grows(zero_share):
    draw = random.Random(0)
    for size in [*range(200), 2**18 + 5]:
        data = bytes(0 if draw.random() < zero_share else draw.randrange(1, 255) for _ in range(size))
        assert decompress(packed := compress(data)) == data
        assert len(packed) <= size


def test_the_stored_form_is_fixed():
    data = bytes(4) + b"abcd" + bytes(56) + b"e"
    assert compress(data) == MARK + b"A\0\0\0" + b"\x02\0\x01" + b"abcd" + b"e\0\0\0"
