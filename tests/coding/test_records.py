import math
import random
import struct
from itertools import combinations

import pytest

from clippool.coding.placement import spread
from clippool.coding.records import Assembly, split

TICKET = "a" * 24
VALUES = (0.1 + 0.2, math.inf, 20.0)


def assemble(pieces, data, parity, ticket=TICKET):
    assembly = Assembly(ticket, data, parity, width=3)
    return next((values for piece in pieces if (values := assembly.add(piece))), None)


@pytest.mark.parametrize("data", range(1, 9))
@pytest.mark.parametrize("parity", range(1, 5))
def test_every_k_pieces_give_the_record_and_no_fewer_do(data, parity):
    pieces = split(TICKET, VALUES, data, parity)
    assert len(pieces) == data + parity
    assert all(assemble(some, data, parity) == VALUES for some in combinations(pieces, data))
    assert not any(assemble(some * 2, data, parity) for some in combinations(pieces, data - 1))


def test_the_widest_code_returns_any_bits():
    draw = random.Random(1)
    for _ in range(200):
        bits = struct.pack("<ddd", draw.choice([-0.0, 5e-324, draw.gauss(0, 1e40)]), draw.random(), 3)
        pieces = split(TICKET, struct.unpack("<ddd", bits), 24, 8)
        assert struct.pack("<ddd", *assemble(draw.sample(pieces, 24), 24, 8)) == bits


def test_a_piece_with_any_bit_flipped_or_cut_short_is_dropped_and_the_rest_still_decode():
    first, *rest = split(TICKET, VALUES, 4, 2)
    flipped = [(int.from_bytes(first) ^ 1 << bit).to_bytes(len(first)) for bit in range(8 * len(first))]
    for bad in [*flipped, *(first[:size] for size in range(len(first)))]:
        assert assemble([bad, *rest[:3]], 4, 2) is None
        assert assemble([bad, *rest[:4]], 4, 2) == VALUES


def test_mates_cannot_make_up_a_record_without_its_ticket():
    assert assemble(split("b" * 24, (9.0, 1e9, 20.0), 4, 2), 4, 2) is None


def test_pieces_of_two_different_records_give_no_third_one():
    mixed = split(TICKET, VALUES, 4, 2)[:2] + split(TICKET, (0.9, 1.0, 20.0), 4, 2)[2:4]
    assert assemble(mixed, 4, 2) is None


def test_mates_cannot_read_the_record():
    assert struct.pack("<d", VALUES[0]) not in b"".join(split(TICKET, VALUES, 1, 1))


def test_placement_uses_every_zone_before_it_uses_one_twice():
    holders = ["a1", "a2", "a3", "a4", "b1", "b2", "c1"]
    assert spread(holders, lambda name: name[0], 6) == ["a1", "b1", "c1", "a2", "b2", "a3"]
