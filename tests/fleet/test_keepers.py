"""A bug in the keeper of a limit stops no reducer, and lends no slot twice."""

import asyncio
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest

from clippool.dispatch import relayed
from clippool.dispatch.lending import Keepers
from clippool.dispatch.loans import GATHER_S, Demand, Keeper
from clippool.model.errors import Unavailable
from clippool.model.named_limits import Limit
from clippool.reducer import contained


@pytest.mark.parametrize("method", ["answer", "is_idle"])
def test_a_limit_lends_again_once_its_keepers_error_has_passed(monkeypatch, method):
    def allowed_at(now):
        port.now.return_value = now
        port.send.reset_mock()
        keepers.hear("leader", Demand("x", "t:f", 1, now, 0, 0, 0, 5))
        return relayed.decode(port.send.call_args.args[1]).allowed if port.send.called else None

    monkeypatch.delenv(contained.STOP_ON_ERROR)
    port = Mock(limits=AsyncMock(return_value={"x": Limit("x", 3)}), spawn=asyncio.run)
    port.places = Mock(moved_at=-100, keeper_of=lambda _: port.name)
    keepers, before = Keepers(port, Random(0)), contained.count
    assert allowed_at(0) == 3
    with monkeypatch.context() as patch:
        patch.setattr(Keeper, method, Mock(side_effect=ZeroDivisionError))
        assert allowed_at(1) is None and contained.count == before + 1
    assert [allowed_at(1 + part * GATHER_S) for part in (0.25, 0.5, 0.75, 1)] == [0, 0, 0, 3]


def test_a_limit_that_was_long_unused_keeps_its_last_size_while_the_ledger_is_down():
    def allowed_at(now):
        port.now.return_value = now
        keepers.hear("leader", Demand("x", "t:f", 1, now, 0, 0, 0, 5))
        return relayed.decode(port.send.call_args.args[1]).allowed

    port = Mock(limits=AsyncMock(return_value={"x": Limit("x", 3)}), spawn=asyncio.run)
    port.places = Mock(moved_at=-100, keeper_of=lambda _: port.name)
    keepers = Keepers(port, Random(0))
    assert allowed_at(0) == 3
    port.limits.side_effect = Unavailable("no quorum")
    assert allowed_at(60) == 3
    port.limits.side_effect = [Unavailable("no quorum"), {"x": Limit("x", 1)}]
    assert allowed_at(120) == 1
