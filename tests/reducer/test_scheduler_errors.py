"""An error in a scheduler stops no reducer."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest
from clippool.dispatch.limits import Keepers
from clippool.scheduler.home import Home
from clippool.scheduler.host import Host
from clippool.scheduler.jobs import saving
from clippool.scheduler.letters import Demand
from clippool.scheduler.limits import Keeper
from clippool.scheduler.matcher import Matcher
from clippool.scheduler.offering import Offering

from clippool.dispatch import post
from clippool.reducer import contained
from tests.reducer.staging import run, until
from tests.reducer.test_job_errors import fail
from tests.reducer.test_moving_hosts import Loads, beat, submit

pytestmark = pytest.mark.slow


PARTS = [(saving, "read"), (Matcher, "receive"), (Matcher, "tick"), (Offering, "flush"), (post, "_encode")]
PARTS += [(Host, name) for name in ("flush", "_supply", "receive", "tick", "open")]
PARTS += [(Home, name) for name in ("tell", "receive", "tick", "flush")]


@pytest.mark.parametrize("part", PARTS, ids=lambda part: f"{part[0].__name__}.{part[1]}")
def test_a_job_is_taken_up_once_the_error_has_passed(monkeypatch, part):
    monkeypatch.delenv(contained.STOP_ON_ERROR)
    loads, before = Loads(monkeypatch), contained.count

    async def scenario(world):
        processes = dict(world.processes)
        with monkeypatch.context() as patch:
            patch.setattr(*part, fail)
            await submit(world, [5])
            world.spawn(beat(world))
            await asyncio.sleep(10)
        await until(lambda: loads.ended)
        assert world.processes == processes and contained.count > before

    run(scenario)


@pytest.mark.parametrize("method", ["answer", "is_idle"])
def test_a_limit_lends_again_once_its_keepers_error_has_passed(monkeypatch, method):
    monkeypatch.delenv(contained.STOP_ON_ERROR)
    sent, before = [], contained.count
    places = SimpleNamespace(keeper_of=lambda _: "here")
    port = SimpleNamespace(name="here", places=places, now=lambda: 0, spawn=lambda work: work.close())
    keepers = Keepers(port, SimpleNamespace(send=lambda *letter: sent.append(letter)), Random(0))
    with monkeypatch.context() as patch:
        patch.setattr(Keeper, method, fail)
        keepers.deliver("matcher", "t:f", Demand("x", 1, 0, 0, 0, 0, 5), 0)
    assert contained.count == before + 1 and not sent
    keepers.deliver("matcher", "t:f", Demand("x", 1, 1, 0, 0, 0, 5), 1)
    assert len(sent) == 1
