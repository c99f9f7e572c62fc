"""In a large fleet, homes fill most slots from lots. Here any fleet counts as large."""

import math
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest

from clippool.scheduler import home, matching
from clippool.scheduler.host import NOBODY
from clippool.scheduler.letters import Grant, Lot, LotGrant, View, Work
from clippool.scheduler.messages import Eligibility
from clippool.wire.work import Tell, WorkerInfo
from tests.scheduler.spread import SpreadFleet

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def small_lots(monkeypatch):
    monkeypatch.setattr(matching, "LOT_WORKERS", 0)
    monkeypatch.setattr(matching, "LOT_SLOTS", 2)
    monkeypatch.setattr(home, "SAMPLE_S", 0.2)
    monkeypatch.setattr(SpreadFleet, "REDUCERS", 3)
    monkeypatch.setattr(SpreadFleet, "CHECK_COST", math.inf)


def busy_fleet(loss=0.0):
    random = Random(0)
    return SpreadFleet([12] * 12, lambda *_: (random.random(), random.uniform(0.5, 1.5)), loss=loss)


def granted(fleet, kind):
    return sum(letter.slots for _, letter in fleet.sent if type(letter) is kind)


@pytest.mark.parametrize(("loss", "killed"), [(0, "0"), (0.005, "1")])
def test_first_draws_count_through_lost_letters_and_a_lost_reducer(loss, killed):
    fleet = busy_fleet(loss)
    for _ in range(12):
        fleet.submit(shards=200, rollouts_per_shard=1)
    fleet.at(6, lambda: fleet.kill_reducers(killed))
    fleet.run().check_first_draws()
    assert granted(fleet, LotGrant) > granted(fleet, Grant) / 3


def test_owners_get_equal_shares_and_a_limit_holds():
    fleet, shares, most = busy_fleet(), Counter(), 0
    fleet.limits["api"] = 5
    limited = fleet.submit(owner="c", shards=500, rollouts_per_shard=1, limits=("api",))
    for owner in "aaaaab":
        fleet.submit(owner=owner, shards=2000, rollouts_per_shard=1)
    for tenth in range(40, 120):
        running = fleet.run(until=tenth / 10).running()
        most = max(most, running[limited.id])
        for job, count in running.items():
            shares[fleet.jobs[job].owner] += count
    assert most == 5 and shares["a"] == pytest.approx(shares["b"], rel=0.1)
    assert granted(fleet, LotGrant) > 300


def test_a_host_that_is_behind_gets_no_lots_until_it_has_caught_up(monkeypatch):
    fleet = busy_fleet()
    for owner in "abcdefgh":
        fleet.submit(owner=owner, shards=2000, rollouts_per_shard=1)

    def hosts_with_lots(since, until):
        fleet.run(until=since).sent.clear()
        return {to for to, letter in fleet.run(until=until).sent if type(letter) is LotGrant}

    with monkeypatch.context() as patch:
        patch.setattr(fleet.scheduler.reducers["1"], "lag_s", lambda: 0.2)
        assert hosts_with_lots(2, 4) == {"0", "2"}
    assert hosts_with_lots(5, 7) == {"0", "1", "2"}


def test_two_parts_of_one_request_are_not_taken_for_its_repeats():
    sent, everyone = [], Eligibility()
    post = SimpleNamespace(
        matcher=lambda: "m", host_of=lambda _: "h", send=lambda _, letter: sent.append(letter)
    )
    place, info = home.Home(post), WorkerInfo("w", "t", "z", 8, run_id="run", can_be_quiet=True)
    place.receive(View(1, [], {}, 5, unusual=[]), 0)
    for number in 1, 2:  # the first is the matcher's sample
        place.tell(Tell(info, wants=8, number=number), lambda _: None, 0)
    place.receive(Work(sent[-1].call, [], [Lot("job", 3, everyone, NOBODY, False)]), 0)
    place.receive(Work(sent[-1].grant, []), 0)
    sent.clear()
    place.receive(View(1, [], {}, 5), 0)
    assert [(want.slots, want.number) for want in sent] == [(5, 0), (3, 0)]
