"""A new host knows a quiet attempt only from a checkpoint, which cannot say whether it ever started."""

import pytest

from clippool.scheduler import quiet
from clippool.scheduler.letters import Pokes
from tests.scheduler.spread import SpreadFleet


class Unpoked(SpreadFleet):
    """Worker 0 never hears that it should tell of its attempts again."""

    def delay_s(self, sender, to, letter):
        is_lost = isinstance(letter, Pokes) and any(worker == "0" for worker, _ in letter.pokes)
        return [] if is_lost else super().delay_s(sender, to, letter)


@pytest.mark.slow
@pytest.mark.parametrize("is_leaving", [False, True])
def test_a_worker_that_dies_as_it_is_asked_has_its_draws_listed_as_lost(monkeypatch, is_leaving):
    monkeypatch.setattr(quiet, "MIN_ATTEMPTS", 0)
    fleet = Unpoked([2] * 4, lambda worker, *_: (worker / 4, 30))
    job = fleet.submit(shards=8, rollouts_per_shard=1)
    fleet.scheduler.pinned[job.id] = "5"
    fleet.run(until=10).scheduler.pinned[job.id] = "4"
    fleet.kill_reducers("5")
    fleet.run(until=15.5)
    if is_leaving:  # its notice arrives, and its news does not
        fleet.scheduler.fleet.leave(fleet.scheduler.fleet.by_id("0"), fleet.now)
    fleet.kill(0)
    fleet.run().check_first_draws()
    assert sum(len(report.source.lost) for report in job.reports.values()) == 2
