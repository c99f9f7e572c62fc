"""Which of a series' waiting redos are asked of a cluster that has decided others."""

import asyncio
from types import SimpleNamespace

import msgspec

from clippool.model.note import Note, RedoRequest
from clippool.model.spec import FORMAT
from clippool.node.backup import topping_up
from clippool.node.backup.packs import Piece
from clippool.protocol.job.verdicts import redo_request
from clippool.protocol.messages import decode_record
from clippool.protocol.reports.values import RedoDecision
from tests.protocol.cluster import entry_of


def test_a_ban_of_an_abandoned_history_does_not_use_up_the_id_of_a_later_ban(monkeypatch):
    """Decided in generation 1, the id of generation 2 would make that generation's ban pass for a repeat."""

    async def call(_node, request, _type):
        for one in decode_record(request.copy).note.redos:
            if one.request not in [each.request for each in decided]:
                decided.append(RedoDecision(one.request, [], [], without=one.workers))
        return decided

    decided, saved = [RedoDecision("new", [], [])], [RedoDecision(name, [], []) for name in ("old", "older")]
    waiting = [RedoRequest(name, workers=["w"]) for name in (redo_request(2, is_verdict=True), "team's")]
    piece = Piece(0, 1, "standing", "r", 2, 0, msgspec.msgpack.encode((saved, Note(redos=waiting))))
    placement = SimpleNamespace(reducers=["r"], quorum=1)
    cluster = SimpleNamespace(known_format=FORMAT, placement_of=lambda _: placement)
    monkeypatch.setattr(topping_up.Reach, "holders_of", lambda *_: [("node", 0)])
    operator, now = (
        SimpleNamespace(link=SimpleNamespace(call=call)),
        topping_up.Reach([], cluster, {"r": None}),
    )
    asyncio.run(topping_up.top_up(operator, now, entry_of(), [piece]))
    assert [one.request for one in decided] == ["new", "team's"]
