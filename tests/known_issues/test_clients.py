"""Open bugs of the SDK. The README's known issues describe them."""

import os

import pytest

from clippool import AsyncClient
from tests.client.fake_node import TOKEN, on_fakes


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a spool is synced each second, and not before `report` returns")
@on_fakes(1)
async def test_a_spooled_report_outlasts_a_power_cut_at_once(nodes, tmp_path, monkeypatch):
    synced = []
    monkeypatch.setattr(os, "fsync", synced.append)
    async with AsyncClient(nodes[0].url, TOKEN) as client:
        client.reporter(spool=tmp_path).report("j", 0, 0.5, 10, 20)
        assert synced
