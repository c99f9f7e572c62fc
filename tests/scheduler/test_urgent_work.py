"""What a result is waiting for goes ahead of a busy reducer's other scheduling."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from clippool.dispatch.post import PostOffice
from clippool.scheduler.host import VERY_LAST_ATTEMPTS, Host
from clippool.scheduler.letters import Told
from clippool.simulate.lab.tasks import overdue_after_s
from tests.scheduler.agents import AgentFleet


def test_urgent_letters_take_turns_with_the_rest_and_keep_their_order():
    async def scenario():
        delivered, turns = [], []
        port = SimpleNamespace(name="here", now=lambda: 0, soon=turns.append)
        office = PostOffice(
            port, lambda *each: delivered.append(each[2]), lambda _: None, lambda _, letter: letter.isupper()
        )
        for letter in "abcdeXYZ":
            office.send("here", "task", letter)
        turns.pop()()
        return "".join(delivered)

    assert asyncio.run(scenario()) == "XaYbZcde"


def test_only_a_jobs_last_scores_are_urgent(monkeypatch):
    def receive(host, sender, letter, now, receive=Host.receive):
        if isinstance(letter, Told) and any(news.draws for news in letter.news):
            are_urgent.append(host.has_last_scores(letter))
        receive(host, sender, letter, now)

    are_urgent, random = [], Random(0)
    monkeypatch.setattr(Host, "receive", receive)
    fleet = AgentFleet([1] * 60, "rollout", lambda *_: (1.0, random.uniform(1, 2)))
    fleet.submit(shards=200, rollouts_per_shard=1)
    assert fleet.run() and are_urgent[-1] and sum(are_urgent) == VERY_LAST_ATTEMPTS


def test_an_overdue_draw_is_given_up_in_time_by_a_host_that_is_behind_with_its_ticks(monkeypatch):
    def draw(_worker, given, rollout):
        if given.job != job.id:
            return 1.0, 10**6
        if (given.shard, rollout) == (0, 1):
            hung_at.append(fleet.now)
            return 1.0, 10**6
        lengths.append(random.uniform(1, 5))
        return float(random.random() < 0.5), lengths[-1]

    random, lengths, hung_at, tick = Random(1), [], [], Host.tick
    monkeypatch.setattr(Host, "tick", lambda host, now: tick(host, now, has_time=lambda: False))
    fleet = AgentFleet([100] * 4, "rollout", draw)
    job = fleet.submit(shards=100, rollouts_per_shard=2, min_coverage=0.9, deadline_s=86_400)
    for _ in range(16):  # one job gets each tick, so their queue is 0.8 s long
        fleet.submit(shards=1, rollouts_per_shard=1, deadline_s=86_400)
    fleet.run(until=30)
    assert job.closed_at == pytest.approx(hung_at[0] + overdue_after_s(lengths), abs=0.1)
