"""Of two copies of a rollout, the one that starts first counts, however late its rival's order came."""

from functools import partial

import pytest

from clippool.model.provenance import unpack_scores
from clippool.wire.work import Assignment
from tests.scheduler.spread import SpreadFleet


def counted_copy(lengths_s, is_late):
    """Attempt 0 is cleared for rollout 1 at 1 s, and attempt 1 at 1.4 s. A late order comes at 1.9 s."""

    class Late(SpreadFleet):
        def _serve(self, number, clock, message, reply):
            def held(answer):
                is_held = is_late and number == workers.get(0) and 0.9 < self.now < 1.9
                clock.call_at(1.9 if is_held else self.now, lambda: reply(answer))

            super()._serve(number, clock, message, held)

    def draw(worker, given, rollout):
        workers[given.attempt] = worker
        return float(given.attempt), lengths_s[given.attempt] if rollout else 1 + 0.4 * given.attempt

    workers = {}
    fleet = Late([1, 1], draw)
    job = fleet.submit(shards=1, rollouts_per_shard=2, redundancy="replicate:2")
    source = fleet.run() and job.reports[0].source
    assert not source.lost
    return unpack_scores(source.scores)[1]


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("lengths_s", [(5, 5), (0.01, 5), (5, 0.01), (0.01, 0.01)])
def test_the_choice_follows_the_starts_and_not_the_lengths(lengths_s, is_late):
    assert counted_copy(lengths_s, is_late) == is_late


def second_report(lengths_s, late, late_s, function="rollout", first_host="5", **spec):
    """The second job is dealt at 10 s. Its first attempt begins late, or else is heard of late."""

    class Late(SpreadFleet):
        def _serve(self, number, clock, message, reply):
            def held(answer):
                is_first = isinstance(answer, Assignment) and (answer.job, answer.attempt) == (job.id, 0)
                clock.call_at(self.now + late_s * (is_first and late == "assignment"), lambda: reply(answer))

            is_first = any((one.job, one.attempt) == (job.id, 0) for one in getattr(message, "news", ()))
            serve = partial(super()._serve, number, clock, message, held)
            clock.call_at(self.now + late_s * (is_first and late == "news"), serve)

    def draw(_worker, given, _rollout):
        return float(given.attempt), lengths_s[given.attempt > 0] if given.job == job.id else 1

    fleet = Late([], draw)
    fleet.function = function
    fleet.join(1), fleet.join(1)
    first = fleet.submit(shards=2, rollouts_per_shard=1)
    job = fleet.submit(at=10, shards=1, rollouts_per_shard=1, **spec)
    fleet.scheduler.pinned |= {first.id: first_host, job.id: "5"}
    return fleet.run() and job.reports[0]


@pytest.mark.parametrize("function", ["rollout", "list"])
@pytest.mark.parametrize("late", ["assignment", "news"])
@pytest.mark.parametrize("lengths_s", [(5, 5), (0.01, 5), (5, 0.01)])
def test_a_late_assignment_is_told_from_late_news_by_its_workers_clock(lengths_s, late, function):
    report = second_report(lengths_s, late, 0.8, function, redundancy="replicate:2")
    assert (report.values[0], report.source.lost) == (late == "assignment", ())


@pytest.mark.parametrize("late", ["assignment", "news"])
@pytest.mark.parametrize("reserve_s", [0.1, 10])
def test_a_reserve_that_began_first_counts_whether_or_not_it_has_ended(reserve_s, late):
    assert second_report((5, reserve_s), late, 3).values[0] == (late == "assignment")
