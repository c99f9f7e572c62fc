"""What one ledger member posts to another passes only once the sender's witness has noted its log."""

import asyncio
from unittest import mock

import msgspec
import pytest

from clippool.ledger.admin import peer_url
from clippool.model.cluster import Node
from clippool.model.errors import Unavailable
from clippool.node.etcd.direct_posts import DirectPosts
from clippool.node.guard import MemberReport, Roster
from clippool.node.link import Noted, decode_answer

NODES = [Node(name=f"n{at}", host="h", port=16 * at, reducers=1, ledger=True) for at in range(5)]
PROBE = b"GET /raft/probing HTTP/1.1\r\nHost: h\r\n\r\n"
POST = (
    f"POST /raft HTTP/1.1\r\nHost: h\r\nX-Peerurls: {peer_url(NODES[3])}\r\nX-Server-From: 1\r\n\r\n".encode()
)


def asked_for(chunks, answer, nodes=NODES, is_needed=True, only_from=None):
    link = mock.Mock(call=mock.AsyncMock(side_effect=[answer] * len(chunks)))
    posts = DirectPosts(link, lambda: nodes, lambda: is_needed, only_from)

    async def send():
        for chunk in chunks:
            await posts.hold(chunk)

    asyncio.run(send())
    return [call.args[0].name for call in link.call.call_args_list]


def test_the_sender_is_asked_from_the_end_of_its_first_posts_head_however_that_is_cut():
    sent = PROBE + POST
    for cut in range(1, len(sent)):
        assert asked_for([sent[:cut], sent[cut:], b"body"], Noted(3600)) == ["n3", "n3"]


def test_nobody_is_asked_for_a_stream_or_in_a_small_ledger():
    assert not asked_for([POST.replace(b"POST /raft", b"GET /raft/stream/message/1")], Noted(0))
    assert not asked_for([POST], Noted(0), is_needed=False)


@pytest.mark.parametrize(
    ("answer", "nodes"), [(Noted(0), NODES), (Unavailable("silent"), NODES), (Noted(3600), NODES[:3])]
)
def test_a_post_is_dropped_if_its_sender_has_restarted_or_is_silent_or_unknown(answer, nodes):
    with pytest.raises(Unavailable):
        asked_for([POST], answer, nodes)


def test_a_member_that_catches_up_takes_posts_from_one_other():
    assert not asked_for([POST], Noted(0), is_needed=False, only_from=NODES[3])
    with pytest.raises(Unavailable):
        asked_for([PROBE, POST], Noted(0), is_needed=False, only_from=NODES[1])


def test_the_report_of_an_earlier_release_lets_its_post_pass():
    report = msgspec.msgpack.encode(MemberReport(roster=Roster(9, NODES)))
    assert asked_for([POST], decode_answer("n3", report, Noted)) == ["n3"]
