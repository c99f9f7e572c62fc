"""The order of rulings on a worker owes nothing to the wall clocks of the nodes that made them."""

import asyncio

import pytest

from clippool.ledger.credentials import SEVERAL, add_user, read_users
from clippool.ledger.store import Stored
from clippool.ledger.verdicts import change_ruling, read_rulings
from clippool.model.fleet import Verdict
from clippool.node.backup import backup_ledger
from clippool.protocol.job.verdicts import Rulings

VERDICTS = {
    "ban": Verdict(worker="w", kind="banned", reason=""),
    "convict": Verdict(worker="w", kind="convicted", reason=""),
}


class Ledger(dict):
    async def read(self, keys):
        return [self.get(key) for key in keys]

    async def scan(self, start, end):
        return [one for key, one in sorted(self.items()) if start <= key < end]

    async def commit(self, txn):
        if any((key in self) != bool(revision) for key, revision in txn.guards.items()):
            return await self.read(txn.guards)
        self.update({key: Stored(key, value, 1) for key, value in txn.puts.items()})
        for key in txn.deletes:
            self.pop(key, None)
        return await self.read(txn.guards)

    async def known(self):
        (rulings := Rulings()).merge((await read_rulings(self)).values())
        return rulings

    async def rule(self, steps):
        for verb, at_ms in steps:
            rulings, verdict = await self.known(), VERDICTS.get(verb)
            if verb in ("ban", "clear"):
                new = rulings.by_operator("w", verdict, at_ms)
            else:
                new = rulings.by_scheduler(("w", None), verdict, at_ms)
            await change_ruling(self, ("w", None), lambda old, new=new: new if new != old else None)


@pytest.mark.parametrize(
    ("before", "after", "is_rebuilt", "holds"),
    [
        ([("clear", 900), ("ban", 100)], [], True, ["banned"]),
        ([("ban", 900)], [("clear", 100)], False, []),
        ([("ban", 100)], [("convict", 200)], True, ["banned"]),
        ([("ban", 100)], [("convict", 200), ("pass", 300)], True, ["banned"]),
        ([("clear", 100)], [("convict", 200)], True, ["convicted"]),
        ([("convict", 900)], [("pass", 100)], False, []),
        ([("ban", 100)], [("pass", 200)], False, ["banned"]),
    ],
)
def test_a_restore_keeps_the_ruling_that_should_hold(before, after, is_rebuilt, holds):
    async def main():
        await (ledger := Ledger()).rule(before)
        saved = await backup_ledger.read(ledger)
        await (ledger := Ledger() if is_rebuilt else ledger).rule(after)
        await backup_ledger.restore(ledger, saved)
        return [one.kind for one in (await ledger.known()).verdicts]

    assert asyncio.run(main()) == holds


def test_a_restore_says_again_which_tokens_are_one_workers_own():
    async def main():
        old, rebuilt = Ledger(), Ledger()
        for ledger, token, worker in (old, "own", "w"), (old, "fleet", "a"), (rebuilt, "fleet", "b"):
            await add_user(ledger, token, worker)
        await backup_ledger.restore(rebuilt, await backup_ledger.read(old))
        return await read_users(rebuilt)

    assert asyncio.run(main()) == {"own": "w", "fleet": SEVERAL}
