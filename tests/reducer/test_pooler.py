import asyncio
from types import SimpleNamespace

from clippool.protocol.values import Reports
from clippool.reducer import pooler


def test_a_crowd_of_jobs_leaves_the_loop_its_turns_and_unwanted_ones_are_not_pooled(monkeypatch):
    events, pooled = [], []
    monkeypatch.setattr(pooler, "conclude", lambda *_: pooled.append(True))
    clock = SimpleNamespace(now=lambda: len(pooled) * pooler.MIN_TURN_S / 3.5, wall_ns=lambda: 0)

    async def main():
        one = pooler.Pooler(
            lambda key, _: key % 2, lambda *_: events.append("x"), SimpleNamespace(clock=clock), None
        )
        for key in range(40):
            one.add(key, None, SimpleNamespace(reports=Reports()))
        for _ in range(10):
            await asyncio.sleep(0)
            events.append("|")

    asyncio.run(main())
    assert "".join(events).strip("|").split("|") == ["xxxx"] * 5
