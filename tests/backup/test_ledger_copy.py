"""The ledger's keys in a series, and their restore."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from clippool.ledger import amendments
from clippool.ledger.amendments import AMENDMENTS, amend, amend_all, read_amendment, read_shared
from clippool.ledger.etcd import MAX_TXN_OPS
from clippool.ledger.limits import change_limit
from clippool.ledger.memory import MemoryStore
from clippool.ledger.tokens import change_tokens
from clippool.ledger.verdicts import change_ruling, read_rulings
from clippool.model.amendments import Amendment
from clippool.model.fleet import Verdict
from clippool.model.presence import PRESENT
from clippool.model.quotas import Quota
from clippool.node.admin import tokens
from clippool.node.backup import backup_ledger
from clippool.node.backup.saving_ledger import LedgerSaver
from clippool.node.backup.series import LEDGER, Series
from clippool.node.backup.stores import open_store
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.job.verdicts import Rulings

JOB = 1, 2


class Ledger(MemoryStore):
    commits = 0

    async def commit(self, txn):
        assert len(txn.guards) + len(txn.puts) + len(txn.deletes) < MAX_TXN_OPS
        self.commits += 1
        return await super().commit(txn)


def saved(by_job):
    return {AMENDMENTS + amendments._name(job): msgspec.json.encode(one) for job, one in by_job.items()}


def test_a_ledger_that_goes_back_takes_nothing_out_of_the_series_and_damage_is_mended(tmp_path, monkeypatch):
    async def scenario():
        await tokens.add(ledger := Ledger({}), "leaked", ["read"])
        await tokens.add(ledger, "rotated", ["read"])
        await saver.save(old := await backup_ledger.read(ledger))
        await tokens.revoke(ledger, "leaked")
        await tokens.rotate(ledger, "rotated")
        capped = replace((await tokens.listed(ledger))["rotated"], quota=Quota(open_jobs=3), quota_ms=5)
        await change_tokens(ledger, lambda _: {"rotated": capped})
        await tokens.add(ledger, "new", ["read"])
        await change_limit(ledger, "gpu", 7, 1, "a", PRESENT)
        await amend(ledger, JOB, Amendment(is_deleted=True).merged)
        await saver.save(new := await backup_ledger.read(ledger))
        for writer in saver, LedgerSaver(series, Amendments()):
            await writer.save(old)
            [copy] = series.values(LEDGER, dict[bytes, bytes])
            assert copy.keys() == new.keys()
            assert await tokens.listed(Ledger(copy)) == await tokens.listed(ledger)

        await LedgerSaver(series, amended := Amendments()).save(None)
        assert amended.deleted == {2: (1,)}

        series.put(LEDGER, name := min(series.sizes(LEDGER)), b"rot")
        writer.check(name)
        await writer.save(old)
        assert all(series.values(LEDGER, dict[bytes, bytes]))

    monkeypatch.setattr(tokens, "PROPAGATION_S", 0)
    saver = LedgerSaver(series := Series(open_store(str(tmp_path)), "one"), Amendments())
    asyncio.run(scenario())


def test_a_job_with_thousands_of_former_shares_is_restored_and_jobs_share_transactions():
    async def scenario():
        former = sorted(f"guest-{number}" for number in range(5000))
        keys = saved({(5, key): Amendment(labels={"a": "b"}, labels_ms=1) for key in range(5000)})
        keys |= saved({JOB: Amendment(["blue"], former, 1)})
        await backup_ledger.restore(ledger := Ledger({}), keys)
        assert (commits := ledger.commits) < 60
        assert len((await amendments.read_after(ledger, 0))[1]) == 5001
        for team in former[0], former[-1], "blue":
            assert await read_shared(ledger, [team]) == {JOB: team == "blue"}
        await backup_ledger.restore(ledger, keys)
        assert ledger.commits == commits

    asyncio.run(scenario())


@pytest.mark.parametrize(("convicted_ms", "holds"), [(10, False), (30, True)])
def test_a_restored_clear_lifts_only_earlier_convictions_of_a_teams_worker(convicted_ms, holds):
    async def scenario():
        old, new, rulings = Ledger({}), Ledger({}), Rulings()
        verdict = Verdict(worker="w", kind="convicted", reason="zeros")
        conviction = rulings.by_scheduler(("w", "red"), verdict, convicted_ms)
        for ledger, ruling in (old, rulings.by_operator("w", None, 20)), (new, conviction):
            await change_ruling(
                ledger, ruling.subject, lambda stored, ruling=ruling: None if stored else ruling
            )
        await backup_ledger.restore(new, await backup_ledger.read(old))
        rulings.merge((await read_rulings(new)).values())
        assert bool(rulings.verdicts) == holds

    asyncio.run(scenario())


def test_withdrawn_shares_leave_nothing_behind_unless_the_spec_has_them():
    async def scenario():
        ledger = Ledger({})
        for teams in {"blue", "guest"}, set():
            await amend(ledger, JOB, lambda before, teams=teams: before.shared_with(teams, ["blue"], 1))
        assert (await read_amendment(ledger, JOB)).former == ["blue"]
        assert [await read_shared(ledger, [team]) for team in ("blue", "guest")] == [{JOB: False}, {}]

    asyncio.run(scenario())


def test_shares_that_are_off_stay_off_through_repeats_and_later_backups():
    async def scenario():
        await backup_ledger.restore(ledger := Ledger({}), first := saved({JOB: Amendment(["blue"], [], 10)}))
        await amend_all(ledger, {JOB: Amendment.holding})
        for keys in first, saved({JOB: Amendment(["green"], [], 20)}), first:
            await backup_ledger.restore(ledger, keys)
            assert await read_shared(ledger, ["blue", "green"]) == {JOB: False}
        assert await amendments.confirm_shares(ledger) == 1
        assert (await read_amendment(ledger, JOB)).teams == ["green"]

    asyncio.run(scenario())
