"""A peer whose bytes are arriving is alive, and its answer is waited for."""

import asyncio

import pytest

from tests.reducer.staging import restart, run
from tests.reducer.test_rejoin import lacking, with_closed_jobs
from tests.seeded.fakes import Network

pytestmark = pytest.mark.slow


def test_an_empty_disk_is_filled_over_a_link_on_which_a_page_takes_longer_than_any_time_out(monkeypatch):
    def send(network, reducer, frame):
        """Frames to n0 queue, as on one connection. Small ones take no time."""
        if reducer != "n0/0":
            return real_send(network, reducer, frame)
        world, sender = network._world, network._process.name
        start = max(world.now, busy.get(sender, 0))
        busy[sender] = end = start + (25 if len(frame) > 20_000 else 1e-6)
        if end - start > 1:
            pages.append((sender, start, end))
            contents.add(bytes(frame[-19_000:]))  # a repeat differs only in its envelope
        world.scheduler.after(end - world.now, real_send, network, reducer, frame)
        return True

    def arriving_bytes(network, reducer):
        now, is_slow = network._world.now, network._process.name == "n0/0"
        return sum(int(1000 * (now - a)) for one, a, b in pages if is_slow and one == reducer and a < now < b)

    async def scenario(world):
        await with_closed_jobs(world)
        monkeypatch.setattr(Network, "send", send)
        monkeypatch.setattr(Network, "arriving_bytes", arriving_bytes)
        restart(world, "n0", empty=True)
        await asyncio.sleep(20)
        for number, _ in enumerate(pages):  # the list grows meanwhile
            assert number < 3
            await asyncio.sleep(25)
        assert not world.waiting() and not lacking(world) and 1 <= len(pages) == len(contents)

    real_send, busy, pages, contents = Network.send, {}, [], set()
    run(scenario)
