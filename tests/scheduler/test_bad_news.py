"""No news of a worker, wrong or true, costs its job's host more than the job's size allows."""

import msgspec
import pytest

from clippool.model.provenance import LostDraw
from clippool.scheduler.jobs import clearance, parity
from clippool.wire.work import Draw, Fragment, News, Tell, WorkerInfo
from tests.scheduler.agents import AgentFleet, losses_of
from tests.scheduler.fleet import Fleet

HUGE = 200_000  # small enough to fail by an assertion, where the schema's most would fill the memory


@pytest.mark.parametrize(
    "field", [b"\xa1x" + b"\x91" * 200_000 + b"\xc0", b"\xa3job\xa1\xff"], ids=["deep", "no UTF-8"]
)
def test_parity_news_that_cannot_be_read_is_dropped(field):
    assert parity._decoded(b"\x81" + field, Fragment("job", 0, 0, "w", b""), "ticket") is None


def dealt():
    """One attempt at a shard of no stated size, and a function that tells of it."""
    fleet, worker = Fleet([], None), WorkerInfo("0", "t", "z", form="shard")
    job = fleet.submit(shards=1, rollouts_per_shard=None)
    fleet.scheduler.tell(Tell(worker), fleet.now)
    given = fleet.run(until=1).scheduler.park("slot", worker, fleet.now)

    def tell(state, **fields):
        news = News(job.id, 0, 0, given.ticket, state, **fields)
        fleet.scheduler.tell(msgspec.convert(msgspec.to_builtins(Tell(worker, [news])), Tell), fleet.now)
        return fleet.scheduler.jobs[job.id].shards

    return fleet, tell


@pytest.mark.parametrize("was_stopped", [False, True])
def test_a_wrong_count_of_starts_is_one_loss(was_stopped):
    fleet, tell = dealt()
    shards = tell("running", steps=1, draws=[Draw(0, 0.1, (1,))], started=2)
    if was_stopped:
        shards.stop(next(iter(shards.live)), "slow_worker", fleet.now)
    assert 0 < len(tell("failed", steps=1, started=HUGE).open[0].losses()) <= 2


def test_a_new_host_takes_up_no_attempt_past_the_end_of_its_shard():
    fleet, tell = dealt()
    fleet.move_scheduler()
    assert not tell("finished", first=HUGE, steps=HUGE + 1, draws=[Draw(HUGE, 0.1, (1,))]).open


@pytest.mark.slow
def test_a_rerun_does_not_search_all_of_its_shards_losses(monkeypatch):
    rollouts, reads, field = 500, [], LostDraw.rollout
    monkeypatch.setattr(clearance, "window_for", lambda *_: rollouts)  # as under `parity`
    monkeypatch.setattr(LostDraw, "rollout", property(lambda loss: reads.append(0) or field.__get__(loss)))
    fleet = AgentFleet([1], "rollout", lambda *_: (1.0, 0.01))
    job = fleet.submit(shards=1, rollouts_per_shard=rollouts)
    fleet.run(until=0.5).kill(0)
    assert fleet.run() and losses_of(job).total() > 0.9 * rollouts
    assert len(reads) < 50 * rollouts
