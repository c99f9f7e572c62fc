"""A peek at a job of draws is worked out at a replica, and still has every row that a quorum has."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from clippool.model.errors import Conflict
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.reports import values
from clippool.record.doubts import Doubts
from clippool.reducer import own_rows
from clippool.server import peeking
from tests.protocol.written import GRANTED
from tests.reducer.test_generations import scenario
from tests.reducer.test_held_draws import ROLLOUTS, Leader, scores

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def sent(monkeypatch):
    """How many draws each answer to a read has had."""
    counts, read = [], Replica._all_from

    def counting(*given):
        counts.append((answer := read(*given))[0].draws.count)
        return answer

    monkeypatch.setattr(values, "SLICE_BYTES", 2000)
    monkeypatch.setattr(peeking, "MAX_SENT_ROLLOUTS", 0)
    monkeypatch.setattr(Replica, "_all_from", counting)
    return counts


async def peek_at(world, name):
    peek = await world.call(lambda reducer: reducer.reading.peek("job"), name)
    return peek if isinstance(peek, Exception) else (peek.rollout_coverage, peek.provisional_estimate)


def test_a_replica_is_sent_only_the_blocks_that_it_lacks(sent):
    @scenario
    async def story(world):
        leader = await Leader(world).submit()
        await leader.write(scores(range(ROLLOUTS), stage=GRANTED))
        await leader.write(scores(range(800)))
        assert await peek_at(world, "n0/0") == (0.8, 0.5) and not any(sent)
        await leader.write([row._replace(scores=(1,)) for row in scores(range(800, 1000))], ["n1/0", "n2/0"])
        assert leader.holders()["n0/0"].table.extent.complete == 200
        coverage, estimate = await peek_at(world, "n0/0")
        assert (coverage, round(estimate, 9)) == (1, 0.6) and 200 <= sum(sent) < 600

    story()


def test_a_redo_during_the_read_starts_it_again(monkeypatch):
    @scenario
    async def story(world):
        leader, with_own = await Leader(world).submit(), own_rows._with_own
        await leader.write(scores(range(800)))

        async def after_a_redo(replica, job, *rest):
            await world.processes["n0/0"].reducer.jobs.redo("job", [[0, 99]], [], "request")
            return await with_own(replica, job, *rest)

        monkeypatch.setattr(own_rows, "_with_own", after_a_redo)
        assert await peek_at(world, "n0/0") == (0.4, 0.5)

    story()


def test_another_reducer_asks_a_replica_and_learns_of_an_error_itself(sent):
    @scenario
    async def story(world):
        leader = await Leader(world).submit()
        await leader.write(scores(range(800)))
        peeks = (other := world.processes["n0/0"].reducer).reading.peek.__self__
        other.quorum.in_turn, read = lambda key: ["n1/0"], peeks._read
        peeks._read = None
        assert await peek_at(world, "n0/0") == (0.8, 0.5) and not any(sent)
        peeks._read = read
        await leader.call("cancel")
        assert isinstance(await peek_at(world, "n0/0"), Conflict)

    story()


def test_a_peek_does_not_wait_for_a_replica_that_has_stopped():
    @scenario
    async def story(world):
        await (await Leader(world).submit()).write(scores(range(800)))
        world.processes["n0/0"].reducer.quorum.in_turn = lambda key: ["n1/0"]
        world.processes["n1/0"].loop.paused, began_at = True, world.now
        assert await peek_at(world, "n0/0") == (0.8, 0.5) and world.now - began_at < 2

    story()


@pytest.mark.parametrize("is_replica", [True, False])
def test_peeks_pool_once_for_each_change_and_show_every_change(monkeypatch, is_replica):
    @scenario
    async def story(world):
        async def expect(coverage, poolings):
            peeks = await asyncio.gather(*(peek_at(world, "n0/0") for _ in range(3)))
            assert [one[0] for one in peeks] == [coverage] * 3 and pool.call_count == poolings

        leader = await Leader(world).submit()
        if not is_replica:
            monkeypatch.setattr(own_rows, "_with_own", AsyncMock(return_value=[]))
        await leader.write(scores(range(400)))
        await expect(0.4, 1)
        await expect(0.4, 1)
        await leader.write(scores(range(400, 800)))
        await expect(0.8, 2)
        await leader.call("redo", [[0, 49]], [])
        await expect(0.6, 3)
        monkeypatch.setattr(Doubts, "in_job", lambda *_: frozenset(["w"]))
        await expect(0.6, 4)
        await asyncio.sleep(peeking.KEEP_S + 1)
        assert not world.processes["n0/0"].reducer.reading.peek.__self__._kept

    monkeypatch.setattr(peeking, "MIN_KEPT_S", 0)
    monkeypatch.setattr(peeking, "pool_reports", pool := Mock(wraps=peeking.pool_reports))
    story()
