"""A ledger member whose file has passed its quota."""

import asyncio
import math
from types import SimpleNamespace
from unittest import mock

from aetcd import rpc

from clippool.model.cluster import Tuning
from clippool.node.etcd.ledger_process import LedgerProcess


def test_a_file_that_stays_full_is_rewritten_ever_more_seldom():
    """etcd may count freed pages as used until its next write, which it refuses."""
    own, member, rewritten = mock.Mock(_times_full=0), mock.AsyncMock(), []
    own._config.settings.tuning = Tuning(ledger_quota_bytes=2**23)
    for turn in range(1, 10):
        own._said_full_at, status = -math.inf, SimpleNamespace(dbSize=2**23, dbSizeInUse=2**23)
        asyncio.run(LedgerProcess._make_room(own, member, status))
        rewritten += [turn for call in member.call.call_args_list if call.args[0] == rpc.DefragmentRequest()]
        member.call.reset_mock()
    assert rewritten == [2, 4, 8]
