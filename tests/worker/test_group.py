"""How a worker keeps its parity group up to date, in virtual time."""

import asyncio
from itertools import pairwise
from types import SimpleNamespace

import msgspec

from clippool.wire.work import Assignment, Mailbox, encode
from clippool.worker import agent, uplink
from clippool.worker.slots import Outcome
from tests.seeded.loop import Loop, Scheduler

RUN_S = 30


class IdleSlot:
    steps = 0

    async def prepare(self):
        return {}

    close = prepare

    async def run(self, task, assignment):
        await asyncio.sleep(RUN_S / 2)
        return Outcome(error="nothing to do")


def times_asked(parities, mates_at):
    """One slot gets a shard for each of `parities`, which runs for half of the time."""
    scheduler, asked = Scheduler(), []
    shards = [Assignment("j", 0, 0, "", 0, 1, msgspec.Raw(b"{}"), 1, parity) for parity in parities]

    async def call(_method, target, _body, timeout):
        await asyncio.sleep(0.001)
        answer = []
        if target.endswith("take"):
            answer = shards.pop(0) if shards else await asyncio.sleep(timeout)
        elif target.endswith("mates"):
            asked.append(scheduler.now)
            answer = [Mailbox("127.0.0.1", 1, "c")] * mates_at(scheduler.now)
        return SimpleNamespace(status=200, body=encode(answer))

    async def work():
        mates = SimpleNamespace(mailbox=None, close=lambda: None, recall=lambda *_: None)
        worker = agent.Worker(
            SimpleNamespace(call=call), "w", ["t"], "", [IdleSlot() for _ in parities], mates
        )
        await asyncio.wait([asyncio.create_task(worker.run())], timeout=RUN_S)

    scheduler.run(Loop(scheduler, "worker").spawn(work()), max_steps=100_000)
    return asked


def gaps_s(times):
    return [later - earlier for earlier, later in pairwise(times)]


def test_a_full_group_is_refreshed_slowly_and_only_while_a_parity_shard_runs():
    asked = times_asked([(4, 2)], lambda now: 5)
    assert asked[0] < uplink.RESEND_S and RUN_S / 2 - 2 * uplink.REGROUP_S < asked[-1] < RUN_S / 2
    assert min(gaps_s(asked)) >= uplink.REGROUP_S
    assert times_asked([None], lambda now: 5) == []


def test_a_fleet_smaller_than_the_group_is_asked_for_ever_less_often():
    gaps = gaps_s(times_asked([(4, 2)], lambda now: 2))
    assert gaps[0] < gaps[1] < gaps[2] < uplink.REGROUP_S <= min(gaps[3:])
    assert max(gaps) < uplink.REGROUP_S + 2 * uplink.RESEND_S


def test_a_growing_fleet_is_followed_closely_for_the_widest_running_shard():
    gaps = gaps_s(times_asked([(1, 1), (8, 2)], lambda now: min(9, 1 + int(now / uplink.RESEND_S))))
    assert max(gaps[:8]) < 2 * uplink.RESEND_S and min(gaps[8:]) >= uplink.REGROUP_S
