"""What it costs that a ledger member with a slow disk gives way."""

import asyncio
import types
from unittest import mock

import pytest

from clippool.node import ledger_process as ledger_process_module
from tests.node.test_bad_disks import ledger_process
from tests.node.test_guard import reports


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a slow join looks like one that never ends")
def test_a_slow_member_of_a_working_quorum_gives_a_join_its_time(tmp_path, monkeypatch):
    async def gathered():
        waiting = "n1" * (clock.now >= 101)
        return reports((2, 7), (2, 7), (3, 8), claimed="n0 n2", led="n0 n2", waiting=waiting)

    async def sleep(seconds):
        clock.now += seconds

    member, clock = ledger_process(tmp_path, monkeypatch), types.SimpleNamespace(now=0)
    member._config.settings = types.SimpleNamespace(tuning=types.SimpleNamespace(ledger_election_ms=500))
    member._reports, member._disk.is_slower_than, member.applied_index = gathered, lambda _: True, 7
    monkeypatch.setattr(ledger_process_module, "time", types.SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(ledger_process_module, "asyncio", types.SimpleNamespace(sleep=sleep))
    asyncio.run(member._give_way(mock.Mock()))
    assert clock.now > 101 + 15
