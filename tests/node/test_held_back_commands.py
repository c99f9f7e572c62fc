"""A command's write to the ledger is held back until after a later command has returned."""

import asyncio

import pytest

from clippool.ledger.memory import MemoryStore
from clippool.ledger.partitions import read_map, swap_map
from clippool.ledger.tokens import UNCONFIRMED_KEY, change_tokens
from clippool.model.errors import Unavailable
from clippool.model.spec import FORMAT
from clippool.model.tokens import NamedToken
from clippool.node.admin import tokens, upgrades
from clippool.protocol.placement.partitions import PartitionMap


class Ledger(MemoryStore):
    """It holds the next write back, if told to."""

    holds = held = None

    async def commit(self, txn):
        if self.holds:
            self.holds, self.held = False, txn
            raise Unavailable("the ledger is not answering")
        return await super().commit(txn)


async def overtake(ledger, first, later):
    ledger.holds = True
    with pytest.raises(Unavailable):
        await first
    await later
    await ledger.commit(ledger.held)


@pytest.fixture(autouse=True)
def no_nodes_to_wait_for(monkeypatch):
    monkeypatch.setattr(tokens, "PROPAGATION_S", 0)


def test_a_confirmation_turns_on_no_token_that_was_revoked_since():
    async def main(ledger):
        await change_tokens(ledger, lambda _: {"red": NamedToken(b"hash", ["admin"], "")}, UNCONFIRMED_KEY)
        await overtake(ledger, tokens.confirm(ledger, None), tokens.revoke(ledger, "red"))
        return await tokens.listed(ledger)

    assert asyncio.run(main(Ledger({}))) == {}


def test_a_rotation_adds_no_second_token_after_the_old_one_was_revoked():
    async def main(ledger):
        await tokens.add(ledger, "red", ["read"])
        await overtake(ledger, tokens.rotate(ledger, "red"), tokens.revoke(ledger, "red", only_old=True))
        return (await tokens.listed(ledger))["red"].previous

    assert not asyncio.run(main(Ledger({})))


def test_an_upgrade_that_was_held_again_is_not_finished(monkeypatch):
    monkeypatch.setattr(upgrades, "OLDEST_PEER_FORMAT", FORMAT - 1)

    async def main(ledger):
        await swap_map(ledger, None, PartitionMap(1, [], [], [], known_format=FORMAT - 1).hold())
        await overtake(ledger, upgrades.finish(ledger), upgrades.hold(ledger))
        return (await read_map(ledger)).is_held

    assert asyncio.run(main(Ledger({})))
