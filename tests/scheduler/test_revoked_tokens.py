"""News that comes through parity peers counts only while its own worker's token works."""

import msgspec
import pytest

from clippool.coding.messages import split
from clippool.model.tokens import NamedToken
from clippool.server.auth import Auth, token_id
from clippool.wire.work import Draw, Fragment, News, Tell, WorkerInfo
from tests.scheduler.fleet import Fleet
from tests.scheduler.test_paying_once import saved_of


@pytest.mark.parametrize("host", ["stays", "has moved", "is moving"])
@pytest.mark.parametrize("is_revoked", [False, True])
def test_a_revoked_tokens_worker_scores_no_more(is_revoked, host):
    fleet, peer = Fleet([], None), WorkerInfo("1", "t", "z")
    worker = WorkerInfo("0", "t", "z", form="shard", token="box", token_id=token_id(b"old"))
    job = fleet.submit(shards=1, rollouts_per_shard=2, redundancy="parity:2+1")
    fleet.scheduler.tell(Tell(worker), fleet.now)
    given = fleet.run(until=1).scheduler.park("slot", worker, fleet.now)
    if host != "stays":
        fleet.move_scheduler()
    (auth := Auth({})).set_named({"box": NamedToken(b"new" if is_revoked else b"old", ["report"], "")})
    fleet.scheduler.reducers["0"].host.knows_token = auth.knows
    news = News(job.id, 0, 0, given.ticket, "running", 1, 1, draws=[Draw(0, 1, (1,))], started=2)
    for number in range(host == "has moved", 3):
        fleet.scheduler.tell(Tell(peer), fleet.now)
        pieces = split(given.ticket, number, msgspec.msgpack.encode(news), 2, 1)
        fragments = [Fragment(job.id, 0, 0, "0", piece) for piece in pieces[1:]]
        fleet.run(until=fleet.now + number).scheduler.tell(Tell(peer, fragments=fragments), fleet.now)
    assert len(saved_of(fleet.run(until=fleet.now + 1) and job)) == (not is_revoked)
