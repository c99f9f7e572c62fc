"""A restore lets no revoked name in again."""

import asyncio

import pytest

from clippool.node.admin import tokens
from clippool.node.backup import backup_ledger
from tests.seeded.fakes import Ledger
from tests.seeded.loop import Scheduler


class Store:
    def __init__(self):
        self._ledger = Ledger(Scheduler())

    async def commit(self, txn):
        return self._ledger.commit(txn)

    async def read(self, keys):
        return self._ledger.read(keys)

    async def scan(self, start, end):
        return self._ledger.scan(start, end, 0, self._ledger.revision)


def names_after(steps):
    """Of a new cluster. In the backup, `safety` has had its token changed once."""

    async def run():
        old, new = Store(), Store()
        await tokens.add(old, "safety", ["read"])
        await tokens.revoke(old, "safety")
        for name in "safety", "other":
            await tokens.add(old, name, ["read"])
        saved = await backup_ledger.read(old)
        actions = {
            "add": lambda: tokens.add(new, "safety", ["read"]),
            "revoke": lambda: tokens.revoke(new, "safety"),
            "restore": lambda: backup_ledger.restore(new, saved, is_current=True),
        }
        for step in steps.split():
            await actions[step]()
        return sorted(await tokens.listed(new))

    return asyncio.run(run())


@pytest.fixture(autouse=True)
def no_wait(monkeypatch):
    monkeypatch.setattr(tokens, "PROPAGATION_S", 0)


@pytest.mark.parametrize(
    "steps", ["restore revoke restore", "add restore revoke restore", "add revoke restore"]
)
def test_a_revoked_name_stays_out(steps):
    assert names_after(steps) == ["other"]


@pytest.mark.parametrize("steps", ["restore", "restore restore", "restore revoke add restore"])
def test_any_other_has_a_token(steps):
    assert names_after(steps) == ["other", "safety"]


def test_a_revocation_in_the_middle_of_a_restore_stands():
    class Interrupted(Store):
        is_armed = False

        async def scan(self, start, end):
            found = await super().scan(start, end)
            if self.is_armed and start == b"revoked/":
                self.is_armed = False
                await tokens.revoke(self, "safety")
            return found

    async def run():
        old, new = Store(), Interrupted()
        for store, name in (old, "safety"), (old, "other"), (new, "safety"):
            await tokens.add(store, name, ["read"])
        new.is_armed = True
        await backup_ledger.restore(new, await backup_ledger.read(old), is_current=True)
        return sorted(await tokens.listed(new))

    assert asyncio.run(run()) == ["other"]
