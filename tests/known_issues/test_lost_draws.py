"""Known issues of the scheduler under faults."""

import math

import pytest

from clippool.model.note import Note
from clippool.model.spec import StoredSpec
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.reports.values import Entry
from clippool.scheduler import letters
from tests.protocol.test_fold import single, stored
from tests.protocol.test_unfinished_shards import SPEC
from tests.scheduler.agents import AgentFleet, losses_of
from tests.scheduler.spread import SpreadFleet

pytestmark = pytest.mark.slow


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("a worker's message is answered only once the hosts of all its jobs have answered")
def test_one_slow_host_does_not_hold_up_a_workers_other_jobs():
    def seconds_beside(lag_s):
        class Lagging(SpreadFleet):
            def delay_s(self, sender, to, letter):
                is_late = to == "5" and isinstance(letter, letters.Told)
                return [lag_s] if is_late else super().delay_s(sender, to, letter)

        fleet = Lagging([8], lambda *_: (1.0, 1))
        jobs = [fleet.submit(shards=4, rollouts_per_shard=40, redundancy="none") for _ in "45"]
        fleet.scheduler.pinned |= {job.id: host for job, host in zip(jobs, "45", strict=True)}
        return fleet.run() and jobs[0].closed_at

    assert seconds_beside(1.8) < 1.25 * seconds_beside(0.01)


@known("a fold does not know which release closed its job")
def test_a_recount_matches_the_result_that_0_12_gave_for_unfinished_shards():
    reports = stored(SPEC, [single(0, shard=shard) for shard in range(3)])
    entry = Entry("job", StoredSpec.of(SPEC, 10), 1, 2)
    job = conclude(Sealed(entry, reports, reports.digest(), [], Note(), "deadline", True), 3).job
    assert (job.status, job.result.unscored) == ("final", 0)


@known("draws that kill several workers between the same two heartbeats send the same messages as a wave")
def test_draws_that_kill_their_workers_at_one_moment_are_unknown():
    def draw(worker, *_):
        if worker < 3:
            fleet.at(fleet.now + 0.7, lambda: fleet.kill(worker))
        return (0.0, math.inf) if worker < 3 else (1.0, 1)

    fleet = AgentFleet([1] * 8, "rollout", draw)
    job = fleet.submit(shards=8, rollouts_per_shard=1)
    assert fleet.run() and losses_of(job) == {"crashed": 3}
