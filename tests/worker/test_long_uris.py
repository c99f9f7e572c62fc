"""Draws with long `uri`s must not make a message too large to send."""

from clippool.worker.attempt import Attempt
from clippool.worker.uplink import MAX_DRAWS, Uplink

from clippool.model import limits
from clippool.wire.work import Draw, WorkerInfo, encode
from tests.worker.test_machine import assignment


def with_a_backlog():
    uplink = Uplink(WorkerInfo("w", "t:run", "z"))
    uplink.add(attempt := Attempt(0, "t:run", assignment(0, MAX_DRAWS, parity=(1, 1)), "rollout", 0))
    attempt.draws = [Draw(at, 1, (1,), "é" * limits.MAX_URI_CHARS) for at in range(MAX_DRAWS)]
    uplink.tell_by(attempt, 0)
    return uplink


def test_a_tell_fits_a_small_body():
    tell = with_a_backlog().tell(0, 0, 0, False)[0]
    assert tell.news[0].draws and len(encode(tell)) < 2**20


def test_parity_peers_get_every_draw_in_pieces_that_fit_a_datagram():
    group, shared = with_a_backlog().group, []
    while pieces := [news for news, _ in group.news(0)]:
        assert len(encode(pieces[0])) < 2**15
        shared += (draw.rollout for draw in pieces[0].draws)
    assert shared == list(range(MAX_DRAWS))
