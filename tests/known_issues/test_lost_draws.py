"""Known issues of the scheduler under faults."""

import math
from unittest.mock import patch

import pytest

from clippool.model.note import Note
from clippool.model.spec import StoredSpec
from clippool.protocol.job.outcome import Sealed, conclude
from clippool.protocol.reports.values import Entry
from clippool.scheduler import letters
from tests.protocol.test_fold import single, stored
from tests.protocol.test_unfinished_shards import SPEC
from tests.reducer.test_generations import scenario
from tests.reducer.test_relisted_losses import after_a_redo
from tests.scheduler.agents import AgentFleet, losses_of
from tests.scheduler.labs import Lab
from tests.scheduler.spread import SpreadFleet
from tests.scheduler.test_redone_losses import ages_after_the_redo_of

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


@known("draws that kill several workers within 3 s, and no others, look just like a wave")
@pytest.mark.parametrize("ages_s", [(0.7, 0.7, 0.7), (11, 11.6, 12.2)])
def test_draws_that_kill_their_workers_together_are_unknown(ages_s):
    def draw(worker, *_):
        if worker < 3:
            fleet.at(fleet.now + ages_s[worker], lambda: fleet.kill(worker))
        return (0.0, math.inf) if worker < 3 else (1.0, 1)

    fleet = AgentFleet([1] * 8, "rollout", draw)
    job = fleet.submit(shards=8, rollouts_per_shard=1)
    assert fleet.run() and losses_of(job) == {"crashed": 3}


@known("a saved rollout names only the worker that lost its first draw")
def test_a_redone_workers_preempted_stand_in_loses_its_age():
    assert ages_after_the_redo_of("1") == [True, False]


@known("a node of 0.12 would ignore a stand-in's new list of losses, so its jobs take none")
@scenario
async def test_a_job_from_before_the_upgrade_can_drop_a_redone_workers_ages(world):
    with patch("clippool.reducer.jobs.FORMAT", 10):
        _, seen = await after_a_redo(world)
    assert seen.stand_ins


@known("a fold does not know which release closed its job")
def test_a_recount_matches_the_result_that_0_12_gave_for_unfinished_shards():
    reports = stored(SPEC, [single(0, shard=shard) for shard in range(3)])
    entry = Entry("job", StoredSpec.of(SPEC, 10), 1, 2)
    job = conclude(Sealed(entry, reports, reports.digest(), [], Note(), "deadline", True), 3).job
    assert (job.status, job.result.unscored) == ("final", 0)


@known("a steady run of preemptions without notice is taken for crashes, so the width is 1.76")
def test_a_wave_does_not_make_workers_of_single_rollouts_seem_to_differ():
    figures = Lab(jobs=((1500, 1),), slots=(48,) * 16, slow=0, in_waves=1, preempted=0.2).run(0)
    assert figures.interrupted > 0.1 and figures.width < 1.5
