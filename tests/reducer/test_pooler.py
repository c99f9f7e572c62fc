import asyncio
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from clippool.protocol.reports.values import Reports
from clippool.reducer import pooler
from clippool.simulate.team import SUBMIT_TRY_S
from tests.protocol.cluster import entry_of


def test_a_crowd_of_jobs_leaves_the_loop_its_turns_and_unwanted_ones_are_not_pooled(monkeypatch):
    events, pooled = [], []
    monkeypatch.setattr(pooler, "conclude", lambda *_: pooled.append(True))
    clock = SimpleNamespace(now=lambda: len(pooled) * pooler.MIN_TURN_S / 3.5, wall_ns=lambda: 0)

    async def main():
        one = pooler.Pooler(
            lambda *_: events.append("x"), MagicMock(), SimpleNamespace(clock=clock, release=""), None, None
        )
        for key in range(40):
            asker = SimpleNamespace(job=SimpleNamespace(key=key), needs=lambda _, key=key: key % 2)
            one.add(asker, SimpleNamespace(entry=entry_of(), reports=Reports()))
        for _ in range(50):
            await asyncio.sleep(0)
            events.append("|")

    asyncio.run(main())
    assert "".join(events).strip("|").split("|" * 7) == ["xxxx"] * 5


def test_a_busy_loop_with_a_crowd_to_pool_still_has_the_turns_for_a_submit_before_its_repeat(monkeypatch):
    spent_s, turns_of_a_submit = [], 12
    monkeypatch.setattr(pooler, "conclude", lambda *_: spent_s.append(0.004))
    clock = SimpleNamespace(now=lambda: sum(spent_s), wall_ns=lambda: 0)

    async def main():
        one = pooler.Pooler(
            lambda *_: None, MagicMock(), SimpleNamespace(clock=clock, release=""), None, None
        )
        asker = SimpleNamespace(job=SimpleNamespace(key=0), needs=lambda _: True)
        for _ in range(200):
            one.add(asker, SimpleNamespace(entry=entry_of(), reports=Reports()))
        for _ in range(turns_of_a_submit):
            spent_s.append(0.05)  # reports and refusals
            await asyncio.sleep(0)
        assert clock.now() < SUBMIT_TRY_S
        assert spent_s.count(0.004) >= 3 * turns_of_a_submit

    asyncio.run(main())


@pytest.mark.parametrize(
    ("work_s", "sibling", "is_lent"),
    [(0.008, "replica", True), (0.008, "other", False), (0.08, "other", True)],
)
def test_a_bulky_job_is_sent_to_be_pooled_only_if_that_is_far_quicker_than_pooling_it(
    work_s, sibling, is_lent, monkeypatch
):
    async def main():
        ports = SimpleNamespace(clock=SimpleNamespace(now=int), release="")
        tasks = SimpleNamespace(spawn=lambda call: spawned.append(call.__name__) or call.close())
        one, placement = (
            pooler.Pooler(None, MagicMock(), ports, tasks, None),
            SimpleNamespace(reducers=["replica"]),
        )
        for key in range(8):
            asker = SimpleNamespace(job=SimpleNamespace(key=key), needs=bool, placement=placement)
            one.add(asker, SimpleNamespace(reports=SimpleNamespace(size_bytes=3 * 2**20)))
        one._on_offer(sibling, 0)
        await asyncio.sleep(0)

    spawned = []
    monkeypatch.setattr(pooler, "_pooling_s", lambda _: work_s)
    monkeypatch.setattr(pooler.Pooler, "_take_turn", lambda _: None)
    asyncio.run(main())
    assert spawned.count("_pool_at") == is_lent
