"""A sweep's submits are passed on a few at a time, and hold up nobody else's."""

import asyncio

import pytest

from clippool.model.errors import Overloaded
from clippool.model.spec import Spec
from clippool.model.submission import Submission
from clippool.protocol.admission.pacing import DEPTH_S, TOO_FAST, Admission
from clippool.protocol.job.work import CLOSING_WORK
from clippool.protocol.messages import Submit
from clippool.reducer.lines import HOLD_S, MAX_RETRY_AFTER_S, MAX_WAIT_S, QUEUED, Lines
from clippool.reducer.peers import Peers
from tests.reducer.staging import run


class Service:
    """A submit travels for `trip_s`, and then takes `work_s` of one core."""

    def __init__(self, trip_s, work_s):
        self.now, self._trip_s, self._work_s = asyncio.get_running_loop().time, trip_s, work_s
        self.lines, self._core, self.queued, self.most_queued = Lines(self.now), asyncio.Lock(), 0, 0

    async def submit(self, task="sweep", is_first=True):
        async with self.lines.turn("team", task, is_first=is_first):
            await asyncio.sleep(self._trip_s)
            self.queued += 1
            self.most_queued = max(self.most_queued, self.queued)
            async with self._core:
                await asyncio.sleep(self._work_s)
            self.queued -= 1

    async def sweep(self, jobs):
        """All at once, by a client that obeys hints. Returns the seconds that it took."""

        async def one():
            while True:
                try:
                    return await self.submit()
                except Overloaded as error:
                    assert 0 < error.retry_after_s <= MAX_RETRY_AFTER_S
                    await asyncio.sleep(error.retry_after_s)

        began_at = self.now()
        await asyncio.gather(*(one() for _ in range(jobs)))
        return self.now() - began_at


@pytest.mark.slow
@pytest.mark.parametrize("trip_s", [0.002, 0.06])
def test_a_sweep_keeps_the_service_busy_with_a_short_queue_at_any_distance(trip_s):
    async def scenario(_):
        service = Service(trip_s, 0.004)
        assert await service.sweep(2000) < 1.3 * 2000 * 0.004
        assert service.most_queued <= 2 * QUEUED
        assert service.lines.jobs_refused < 3 * 2000

    run(scenario)


@pytest.mark.slow
def test_a_sweep_that_its_replicas_pace_waits_in_line_and_is_seldom_refused():
    class Paced(Service):
        """It admits 200 jobs a second."""

        tries, full_at = 0, 0.0

        async def submit(self):
            self.tries += 1
            async with self.lines.turn("team", "sweep", is_first=True):
                await asyncio.sleep(0.004)
                if self.full_at > self.now() + DEPTH_S:
                    raise Overloaded(TOO_FAST, 2)
                self.full_at = max(self.full_at, self.now()) + 1 / 200

    async def scenario(_):
        service = Paced(0, 0)
        assert await service.sweep(4000) < 1.3 * 4000 / 200
        assert service.tries < 4 * 4000

    run(scenario)


def test_submits_that_hang_hold_up_others_briefly_and_none_waits_past_the_limit():
    async def scenario(_):
        lines, waits_s = Lines(now := asyncio.get_running_loop().time), []

        async def hang(is_first):
            async with lines.turn("team", "sweep", is_first=is_first):
                waits_s.append(now() - began_at)
                await asyncio.sleep(5)

        began_at = now()
        ends = await asyncio.gather(*(hang(at % 2 == 0) for at in range(100)), return_exceptions=True)
        assert waits_s[QUEUED] == pytest.approx(HOLD_S, abs=0.05) and max(waits_s) < MAX_WAIT_S + 0.05
        assert ends[1::2] == [None] * 50 and isinstance(ends[-2], Overloaded)
        assert not lines._lines

    run(scenario)


def test_each_replica_charges_a_job_with_a_task_for_its_close(monkeypatch):
    async def scenario(world):
        asked = Submission.of(Spec(2, 600, task="t:f"))
        await world.call(lambda reducer: reducer.jobs.submit("job", asked, "team"), "n1/0")
        await world.call(lambda reducer: reducer.jobs.cancel("job"), "n1/0")
        await asyncio.sleep(1)
        unpaid = [one.reducer.state.unpaid_work for one in world.processes.values()]
        assert unpaid == [{("team", "t:f"): CLOSING_WORK}] * 3

    monkeypatch.setattr(Admission, "_charge_closes", lambda _: None)
    run(scenario)


def test_a_job_of_another_task_goes_ahead_of_a_sweep(monkeypatch):
    def ask(peers, reducer, message, reply):
        if isinstance(message, Submit):
            asked.append(message.proposal.value.id)
        real(peers, reducer, message, reply)

    async def scenario(world):
        def submit(reducer, job_id, task):
            return reducer.jobs.submit(job_id, Submission.of(Spec(2, 600, task=task)))

        async def submit_all(reducer):
            sweep = (submit(reducer, f"j{number}", "t:sweep") for number in range(40))
            return await asyncio.gather(*sweep, submit(reducer, "other", "t:other"))

        assert all(is_new for is_new, _ in await world.call(submit_all, "n1/0"))
        assert asked.index("other") == QUEUED

    asked, real = [], Peers.ask
    monkeypatch.setattr(Peers, "ask", ask)
    run(scenario)
