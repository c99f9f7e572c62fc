"""A change to the named tokens reaches every node that still takes them."""

import asyncio

import pytest
from msgspec.structs import replace

from clippool.ledger.membership import pack_membership
from clippool.ledger.store import MEMBERSHIP_KEY, Txn
from clippool.ledger.tokens import TOKENS_KEY, change_tokens
from clippool.model.errors import ClippoolError, Unavailable
from clippool.model.tokens import NamedToken, digest
from clippool.server.auth import Auth
from clippool.server.following import Follower
from tests.reducer.staging import links_of, run
from tests.seeded import fakes

pytestmark = pytest.mark.slow


@pytest.fixture
def without_ledger(monkeypatch):
    """The machines that cannot reach the ledger."""
    names, call = set(), fakes.Store._call

    async def unless_cut(store, *arguments, **options):
        if store._process.machine.name in names:
            await asyncio.sleep(2)
            raise Unavailable("the ledger is not answering")
        return await call(store, *arguments, **options)

    monkeypatch.setattr(fakes.Store, "_call", unless_cut)
    return names


class Tokens:
    def __init__(self, world):
        self._world, self._auths = world, {}
        for name, process in world.processes.items():
            auth = self._auths[name[:2]] = Auth({"own": ["admin"]}, process.reducer.ports.clock.now)
            process.loop.spawn(self._follow(process.reducer, auth))

    async def _follow(self, reducer, auth):
        await Follower(reducer, auth).run()

    async def keep_only(self, name):
        tokens = {name: NamedToken(digest(name), ["read"], "")}
        await self._world.call(lambda reducer: change_tokens(reducer.ports.store, lambda _: tokens), "n0/0")

    def statuses(self, token):
        def status(auth):
            try:
                return auth.require(digest(token), "read") and 200
            except ClippoolError as error:
                return error.status

        return [status(auth) for _, auth in sorted(self._auths.items())]


def with_tokens(scenario, nodes=3):
    async def staged(world):
        await (tokens := Tokens(world)).keep_only("old")
        await asyncio.sleep(3)
        assert tokens.statuses("old") == [200] * nodes
        await scenario(world, tokens)

    run(staged, nodes)


def test_a_node_that_has_lost_only_the_ledger_learns_from_the_others(without_ledger):
    async def scenario(world, tokens):
        without_ledger.add("n2")
        await tokens.keep_only("new")
        for wait_s in 2.5, 30:
            await asyncio.sleep(wait_s)
            assert (tokens.statuses("old"), tokens.statuses("new")) == ([401] * 3, [200] * 3)

    with_tokens(scenario)


@pytest.mark.parametrize(("nodes", "cut"), [(3, {"n2"}), (5, {"n3", "n4"}), (5, {"n2", "n4"})])
def test_nodes_that_are_cut_off_stop_trusting_their_list(without_ledger, nodes, cut):
    async def scenario(world, tokens):
        without_ledger.update(cut)
        links = [link for name in cut for link in links_of(world, name) if not cut.issuperset(link)]
        world.cuts.update(links)
        await tokens.keep_only("new")
        await asyncio.sleep(3)
        assert tokens.statuses("new") == [503 if name in cut else 200 for name in sorted(world.machines)]
        await asyncio.sleep(7)
        assert tokens.statuses("old") == [503 if name in cut else 401 for name in sorted(world.machines)]
        assert tokens.statuses("own") == [200] * nodes

    with_tokens(scenario, nodes)


@pytest.mark.parametrize(("nodes", "dead"), [(3, []), (3, ["n0"]), (5, ["n0", "n1"])])
def test_tokens_work_while_the_whole_ledger_has_no_quorum(without_ledger, nodes, dead):
    async def scenario(world, tokens):
        without_ledger.update(world.machines)
        for name in dead:
            world.shut_down(world.machines[name])
        for _ in range(60):
            await asyncio.sleep(0.5)
            assert set(tokens.statuses("old")[len(dead) :]) == {200}
        assert set(tokens.statuses("wrong")[len(dead) :]) == {401}

    with_tokens(scenario, nodes)


def test_a_node_learns_of_a_move_of_the_ledger_from_the_others(without_ledger):
    async def scenario(world, _):
        without_ledger.add("n2")
        nodes = [replace(node, ledger=node.name in ("n0", "n3", "n4")) for node in world.membership.nodes]
        world.ledger.commit(
            Txn({}, {MEMBERSHIP_KEY: pack_membership(replace(world.membership, nodes=nodes))})
        )
        told = []
        world.processes["n2/0"].reducer.maps.on_membership = told.append
        await asyncio.sleep(5)
        assert told == [nodes]

    with_tokens(scenario, 5)


def test_reducers_that_reach_only_single_members_do_not_confirm_each_others_old_list(monkeypatch):
    async def no_agreement(*_, **__):
        await asyncio.sleep(2)
        raise Unavailable("the ledger is not answering")

    async def scenario(world, tokens):
        async def glimpse(_, key):
            (latest,) = world.ledger.read([key])
            return [old, latest, latest._replace(value=b"damaged", revision=latest.revision + 1)]

        (old,) = world.ledger.read([TOKENS_KEY])
        monkeypatch.setattr(fakes.Store, "scan", no_agreement)
        monkeypatch.setattr(fakes.Store, "glimpse", glimpse)
        await asyncio.sleep(3)
        await tokens.keep_only("new")
        for wait_s in 2.5, 30:
            await asyncio.sleep(wait_s)
            assert (tokens.statuses("old"), tokens.statuses("new")) == ([401] * 3, [200] * 3)

    with_tokens(scenario)
