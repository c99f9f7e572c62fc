"""`EtcdStore` on real members, and on a stand-in where a test must count requests."""

import asyncio
import random
import uuid

import pytest
from aetcd import rpc

from clippool.ledger import etcd
from clippool.ledger.etcd import EtcdStore
from clippool.ledger.membership import pack_membership, unpack_membership
from clippool.ledger.store import Txn
from clippool.model.cluster import Membership, Node
from clippool.model.codec import to_json
from clippool.model.errors import Unavailable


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


def test_of_racing_commits_exactly_one_wins_and_all_see_it(run):
    async def test(store, at):
        answers = await asyncio.gather(*(store.commit(Txn({at: 0}, {at: b"%d" % n})) for n in range(50)))
        assert {found for (found,) in answers} == set(await store.read([at]))

    run(test)


def test_a_large_value_fits(run):
    async def test(store, at):
        value = random.Random(0).randbytes(5_000_000)
        assert (await store.commit(Txn({at: 0}, {at: value})))[0].value == value

    run(test)


def test_a_scan_pages_in_order_and_a_read_writes_nothing(run, monkeypatch):
    monkeypatch.setattr(etcd, "SCAN_PAGE_KEYS", 3)

    async def test(store, at):
        keys = [at + b"%d" % number for number in range(10)]
        await store.commit(Txn({keys[0]: 0}, dict.fromkeys(keys, b"x")))
        assert [found.key for found in await store.scan(at, keys[9])] == keys[:9]
        page = await store.scan(keys[1], at + b"\xff", limit=7, keys_only=True)
        assert [found[:2] for found in page] == [(key, b"") for key in keys[1:8]]
        assert await store.read([etcd.FENCE_KEY]) == [None]
        assert await store.size_bytes() > 0

    run(test)


NODES = [Node(name=f"n{at}", host="h", port=at, reducers=1, ledger=True) for at in (1, 2, 3)]


def on_stand_ins(monkeypatch, values, use, revisions=(5, 5, 5)):
    """Members that hold these values under one key. One that holds None never answers."""

    class StandIn:
        def __init__(self, node, _tls):
            self.name, self.address, self.at = node.name, node.name, node.port - 1

        async def call(self, request, _timeout_s):
            if values[self.at] is None:
                await asyncio.Future()
            page = {"kvs": [{"key": b"k", "value": values[self.at], "mod_revision": 2}]}
            if isinstance(request, rpc.RangeRequest):
                return rpc.RangeResponse(header={"revision": revisions[self.at]}, **page)
            return rpc.TxnResponse(header={"revision": 5}, responses=[{}, {"response_range": page}])

    async def run():
        return await use(EtcdStore(NODES, None))

    monkeypatch.setattr(etcd, "Member", StandIn)
    return asyncio.run(run())


@pytest.mark.parametrize("odd", [b"rotten", None])
@pytest.mark.parametrize("at", range(3))
def test_one_rotten_or_silent_member_is_outvoted(monkeypatch, odd, at):
    values = [odd if place == at else b"good" for place in range(3)]
    for use in (lambda store: store.read([b"k"]), lambda store: store.scan(b"k", b"l")):
        assert on_stand_ins(monkeypatch, values, use)[0].value == b"good"


@pytest.mark.slow
def test_no_member_seconds_itself(monkeypatch):
    with pytest.raises(Unavailable, match="different answers"):
        on_stand_ins(monkeypatch, [b"rotten", b"good", None], lambda store: store.read([b"k"]))


@pytest.mark.slow
def test_a_scan_is_never_older_than_the_last_read(monkeypatch):
    async def use(store):
        assert await store.scan(b"k", b"l")
        await store.read([b"k"])
        with pytest.raises(Unavailable, match="is behind"):
            await store.scan(b"k", b"l")

    on_stand_ins(monkeypatch, [b"good"] * 3, use, revisions=(5, 4, 4))


def test_every_flipped_bit_of_the_membership_is_noticed_and_the_first_format_still_reads():
    membership = Membership(nodes=NODES)
    packed = pack_membership(membership)
    assert unpack_membership(packed) == unpack_membership(to_json(membership)) == membership
    for bit in range(8 * len(packed)):
        flipped = (int.from_bytes(packed) ^ 1 << bit).to_bytes(len(packed))
        with pytest.raises(Unavailable):
            unpack_membership(flipped)
