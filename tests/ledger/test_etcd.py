"""`EtcdStore` on real members, and on a stand-in where a test must count requests."""

import asyncio
import random
import uuid

import pytest
from aetcd import rpc

from clippool.ledger import batch, etcd, exchange, members
from clippool.ledger.etcd import EtcdStore
from clippool.ledger.store import Span, Txn
from clippool.model.cluster import Node
from clippool.model.errors import TooLarge, Unavailable


@pytest.fixture
def run(cluster):
    """Runs `test(store, prefix)`, with keys of its own."""

    async def run(test):
        store = EtcdStore(cluster.config.nodes, cluster.config.tls(), "n2")
        store.give_up_after_s = 60
        try:
            await test(store, f"test/{uuid.uuid4()}/".encode())
        finally:
            await store.close()

    return lambda test: asyncio.run(run(test))


def test_a_commit_returns_what_its_guards_hold_afterwards(run):
    async def test(store, at):
        a, b, c = at + b"a", at + b"b", at + b"c"
        first = await store.commit(Txn({a: 0, b: 0, c: 0}, {a: b"1", b: b""}))
        assert first == await store.read([a, b, c]) and first[0].value == b"1" and first[2] is None
        assert await store.commit(Txn({a: 0, c: 0}, {a: b"2", c: b"2"})) == [first[0], None]
        revision = first[0].revision
        after = await store.commit(Txn({a: revision, b: revision, c: 0}, {c: b"3"}, [a]))
        assert after == await store.read([a, b, c]) and after[:2] == [None, first[1]]

    run(test)


def test_commits_that_share_a_batch_act_as_if_one_after_another(run):
    async def test(store, at):
        # Each writes its own key if both of the pair are absent, so exactly one of a pair may win.
        pairs = [(at + b"%da" % number, at + b"%db" % number) for number in range(300)]
        txns = [Txn(dict.fromkeys(pair, 0), {key: b"x"}) for pair in pairs for key in (*pair, *pair)]
        random.Random(0).shuffle(txns)
        answers = await asyncio.gather(*map(store.commit, txns))
        stored = await store.scan(at, at + b"\xff")
        assert len(stored) == len(pairs)
        assert {found for answer in answers for found in answer if found} == set(stored)

    run(test)


def test_large_values_and_many_keys_fit_and_more_are_refused(run):
    async def test(store, at):
        large = {at + b"large%d" % number: random.Random(number).randbytes(1_500_000) for number in range(4)}
        many = {at + b"%04d" % number: b"" for number in range(batch.MAX_CALL_OPS - 2)}
        txns = [Txn({at: 0}, many), *(Txn({key: 0}, {key: value}) for key, value in large.items())]
        await asyncio.gather(*map(store.commit, txns))
        assert {found.key: found.value for found in await store.read([*large])} == large
        assert all(await store.read([*many]))
        with pytest.raises(TooLarge):
            await store.commit(Txn({at: 0}, {at: bytes(batch.MAX_CALL_BYTES)}))

    run(test)


def test_a_scan_pages_in_order_and_a_read_writes_nothing(run, monkeypatch):
    monkeypatch.setattr(etcd, "SCAN_PAGE_KEYS", 3)

    async def test(store, at):
        keys = [at + b"%d" % number for number in range(10)]
        await store.commit(Txn({at: 0}, dict.fromkeys(keys, b"x")))
        assert [found.key for found in await store.scan(at, keys[9])] == keys[:9]
        page = await store.scan(keys[1], at + b"\xff", limit=7, keys_only=True)
        assert [found[:2] for found in page] == [(key, b"") for key in keys[1:8]]
        assert await store.read([batch.FENCE_KEY]) == [None]
        assert await store.size_bytes() > 0

    run(test)


def test_a_refusal_carries_etcds_own_words_and_withdrawn_calls_leave_the_connection_usable(cluster):
    async def test():
        member = members.Member(cluster.config.nodes[0], cluster.config.tls())
        large = rpc.TxnRequest(compare=[{"key": b"absent", "target": "VALUE", "value": bytes(5_000_000)}])
        for turns in range(20):
            call = asyncio.ensure_future(member.call(large))
            await asyncio.sleep(turns / 1000)
            call.cancel()
        with pytest.raises(Unavailable, match="key is not provided"):
            await member.call(rpc.RangeRequest(), timeout_s=60)
        assert not (await member.call(large, timeout_s=60)).succeeded
        member.channel.close()

    asyncio.run(test())


def test_scans_together_cost_one_entry_of_the_log(run, monkeypatch):
    async def test(store, at):
        keys = [at + b"%d" % number for number in range(6)]
        await store.commit(Txn({at: 0}, dict.fromkeys(keys, b"x")))
        batches, add = [], batch.Batch.add
        monkeypatch.setattr(batch.Batch, "add", lambda self, call: batches.append(self) or add(self, call))
        found = await store.scan_together(
            [Span(at, keys[3], 2), Span(at, keys[0], 9), Span(keys[4], at + b"z", 9)]
        )
        assert [[stored.key for stored in part] for part in found] == [keys[:2], [], keys[4:]]
        assert len(batches) == 1

    run(test)


class SilentMember:
    """Says who leads, but never answers a transaction."""

    def __init__(self, node, view):
        self.name = node.name
        self.id, self.address, self._view = node.port, node.address(node.ledger_client_port), view
        self.channel = self

    async def status(self):
        return rpc.StatusResponse(
            header={"member_id": self.id}, leader=self._view["leader"], raftTerm=self._view["term"]
        )

    def call(self, _method, _request):
        self._view["sent to"].append(self.id)
        return asyncio.Future()

    def close(self):
        pass


class LaggingMember(SilentMember):
    """A fence commits at revision 10, and ranges are then served at the revision in the view."""

    def call(self, method, request):
        if method.endswith("Range"):
            response = rpc.RangeResponse(header={"revision": self._view["revision"]})
        elif rpc.TxnRequest.FromString(request).success[0].HasField("request_range"):
            response = rpc.TxnResponse(header={"revision": self._view["revision"]})
        else:
            response = rpc.TxnResponse(header={"revision": 10}, responses=[{}, {"response_txn": {}}])
        answer = asyncio.Future()
        answer.set_result(response.SerializeToString())
        return answer


@pytest.mark.parametrize(
    "scan", [lambda store: store.scan(b"a", b"b"), lambda store: store.scan_together([Span(b"a", b"b", 1)])]
)
def test_a_scan_from_before_its_fence_is_refused(monkeypatch, scan):
    view = {"leader": 1, "term": 2, "revision": 9}
    monkeypatch.setattr(members, "Member", LaggingMember)

    async def test():
        store = EtcdStore([Node(name="n1", host="h", port=1, reducers=1, ledger=True)], view, "n1")
        with pytest.raises(Unavailable, match="is behind"):
            await scan(store)
        view["revision"] = 10
        assert await scan(store) == []

    asyncio.run(test())


def test_an_overdue_commit_is_sent_again_only_when_the_leader_changes(monkeypatch):
    view = {"leader": 1, "term": 2, "sent to": []}
    monkeypatch.setattr(members, "Member", SilentMember)
    monkeypatch.setattr(exchange, "RESEND_AFTER_S", 60)

    async def test():
        nodes = [Node(name=f"n{at}", host="h", port=at, reducers=1, ledger=True) for at in (1, 2, 3)]
        store = EtcdStore(nodes, view, "n1")
        await asyncio.sleep(0)
        commit = asyncio.create_task(store.commit(Txn({b"a": 0}, {b"a": b""})))
        await asyncio.sleep(0.4)
        assert view["sent to"] == [1] and store.likely_leader() == "n1"
        view.update(leader=3, term=3)
        with pytest.raises(Unavailable):
            await commit
        assert view["sent to"] == [1, 3] and store.likely_leader() == "n3"

    asyncio.run(test())


@pytest.mark.parametrize("commits", [False, True])
def test_a_ledger_is_asked_who_leads_less_often_while_it_commits(monkeypatch, commits):
    asked = []

    class CountingMember(SilentMember):
        async def status(self):
            asked.append(self.id)
            status = await super().status()
            status.raftIndex = len(asked) * commits
            return status

    monkeypatch.setattr(members, "Member", CountingMember)
    monkeypatch.setattr(members, "ASK_BUSY_EVERY_S", 60)

    async def test():
        node = Node(name="n1", host="h", port=1, reducers=1, ledger=True)
        store = EtcdStore([node], {"leader": 1, "term": 2, "sent to": []}, "n1")
        with pytest.raises(Unavailable):
            await store.commit(Txn({b"a": 0}, {b"a": b""}))

    asyncio.run(test())
    assert len(asked) == 2 if commits else len(asked) > 2
