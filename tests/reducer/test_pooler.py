import asyncio
from types import SimpleNamespace

from clippool.protocol.values import Reports
from clippool.reducer import pooler
from tests.protocol.cluster import entry_of


def test_a_crowd_of_jobs_leaves_the_loop_its_turns_and_unwanted_ones_are_not_pooled(monkeypatch):
    events, pooled = [], []
    monkeypatch.setattr(pooler, "conclude", lambda *_: pooled.append(True))
    clock = SimpleNamespace(now=lambda: len(pooled) * pooler.MIN_TURN_S / 3.5, wall_ns=lambda: 0)

    async def main():
        one = pooler.Pooler(lambda *_: events.append("x"), SimpleNamespace(clock=clock), None)
        for key in range(40):
            asker = SimpleNamespace(job=SimpleNamespace(key=key), needs=lambda _, key=key: key % 2)
            one.add(asker, SimpleNamespace(entry=entry_of(), reports=Reports()))
        for _ in range(10):
            await asyncio.sleep(0)
            events.append("|")

    asyncio.run(main())
    assert "".join(events).strip("|").split("|") == ["xxxx"] * 5
