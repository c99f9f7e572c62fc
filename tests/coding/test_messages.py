import random
from itertools import combinations

import pytest

from clippool.coding.messages import Assembly, split
from clippool.coding.placement import spread

TICKET = "a" * 24
MESSAGE = b'{"rollout": 3, "scores": [0.25]}'


def pieces_of(data, parity, message=MESSAGE, number=0, ticket=TICKET):
    return split(ticket, number, message, data, parity)


def assemble(pieces, data, parity):
    return list(filter(None, map(Assembly(TICKET, data, parity).add, pieces)))


@pytest.mark.parametrize("data", range(1, 9))
@pytest.mark.parametrize("parity", range(1, 5))
def test_every_k_pieces_give_the_message_and_no_fewer_do(data, parity):
    pieces = pieces_of(data, parity)
    assert len(pieces) == data + parity
    assert all(assemble(some, data, parity) == [MESSAGE] for some in combinations(pieces, data))
    assert not any(assemble(some * 2, data, parity) for some in combinations(pieces, data - 1))


def test_the_widest_code_returns_any_bytes():
    draw = random.Random(1)
    for _ in range(50):
        message = draw.randbytes(draw.randint(1, 3000))
        assert assemble(draw.sample(pieces_of(24, 8, message), 24), 24, 8) == [message]


def test_a_piece_with_any_bit_flipped_or_cut_short_is_dropped_and_the_rest_still_decode():
    first, *rest = pieces_of(4, 2)
    flipped = [(int.from_bytes(first) ^ 1 << bit).to_bytes(len(first)) for bit in range(8 * len(first))]
    for bad in [*flipped, *(first[:size] for size in range(len(first)))]:
        assert assemble([bad, *rest[:3]], 4, 2) == []
        assert assemble([bad, *rest[:4]], 4, 2) == [MESSAGE]


def test_peers_cannot_make_up_a_message_without_its_ticket():
    assert assemble(pieces_of(4, 2, ticket="b" * 24), 4, 2) == []


def test_pieces_of_two_messages_give_no_third_one():
    assert assemble(pieces_of(4, 2)[:2] + pieces_of(4, 2, MESSAGE[::-1])[2:4], 4, 2) == []


def test_a_message_that_arrives_after_a_later_one_is_dropped():
    assert assemble(pieces_of(2, 1, b"later", number=1) + pieces_of(2, 1), 2, 1) == [b"later"]


def test_peers_cannot_read_the_message():
    assert b"scores" not in b"".join(pieces_of(1, 1))


def test_placement_uses_every_zone_before_it_uses_one_twice():
    holders = ["a1", "a2", "a3", "a4", "b1", "b2", "c1"]
    assert spread(holders, lambda name: name[0], 6) == ["a1", "b1", "c1", "a2", "b2", "a3"]
