"""The fast path for posts serves nothing that the general server refuses, and it has time-outs."""

import asyncio
from unittest.mock import Mock

import pytest

from clippool.server import posts

HEAD = b"POST /v1/reports HTTP/1.1\r\nHost: h\r\nContent-Length: 2"


@pytest.mark.parametrize(
    "more", [b"\r\nSec-WebSocket-Key1: 1", b"".join(b"\r\na%d:" % n for n in range(150))]
)
def test_a_head_that_the_general_server_refuses_is_left_to_it(more):
    assert posts.plain_head(HEAD) and not posts.plain_head(HEAD + more)


def after_s(data, seconds):
    """The connection and the general server, once it has been silent for so long after that data."""

    async def run():
        transport, general = Mock(**{"is_closing.return_value": False}), Mock()
        protocol = posts.Posts(Mock(), Mock(is_closing=False), lambda: general, Mock(), transport)
        protocol.connection_made(transport)
        protocol.data_received(data)
        for _ in range(seconds // posts.CHECK_EVERY_S):
            protocol._check()
        return transport, general

    return asyncio.run(run())


def test_an_idle_connection_is_closed_after_the_keep_alive_time():
    assert not after_s(b"", 75)[0].abort.called and after_s(b"", 80)[0].abort.called


def test_a_stalled_body_goes_to_the_general_server_and_its_time_out():
    half = HEAD + b"\r\n\r\n{"
    assert not after_s(half, 5)[1].data_received.called
    after_s(half, 10)[1].data_received.assert_called_once_with(half)


def test_a_batch_on_the_quick_path_stops_the_confirming_of_closes():
    reducer = Mock()
    body = b'{"worker": "w", "reports": [{"job": "j", "shard": 0, "estimate": 1, "precision": 1, "n": 1}]}'
    assert posts.submit_plain(reducer, body, Mock(), Mock())
    reducer.senders.note_unaskable.assert_called_once()
