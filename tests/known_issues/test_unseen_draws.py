"""Open bugs in the rule that each rollout's first draw counts, or is shown as lost."""

import math

import pytest

from clippool.dispatch import schedulers
from clippool.model.note import Note
from clippool.model.provenance import unpack_scores
from clippool.protocol.reports.reruns import FailedShards, have_failed
from clippool.reducer import ingest
from tests.known_issues.test_workers import known
from tests.reducer.staging import run, submit
from tests.reducer.test_provenance import drawn, send
from tests.scheduler.agents import AgentFleet, losses_of
from tests.scheduler.test_first_draws import except_first, redo_worker

STALE = known("starts are stored only every second or two")
AGES_S = [5, pytest.param(0.3, marks=STALE)]


def late_starter():
    """One worker starts a shard at once, and a second starts the other shard at 0.5 s."""
    fleet = AgentFleet([1], "rollout", lambda *_: (1.0, 10))
    fleet.at(0.5, lambda: fleet.join(1))
    return fleet, fleet.submit(shards=2, rollouts_per_shard=1)


@pytest.mark.parametrize("age_s", AGES_S)
def test_a_start_outlasts_its_scheduler_and_its_worker(age_s):
    (fleet, job), rolls = late_starter(), []
    for at in range(6):
        fleet.at(0.3 + at * schedulers.RECORDS_EVERY_S, lambda: rolls.append(fleet.scheduler.encoded_roll()))
    started = fleet.run(until=0.5 + age_s).rollouts
    fleet.scheduler.encoded_roll = lambda: rolls[-1]
    fleet.kill(0)
    fleet.kill(1)
    fleet.move_scheduler()
    assert fleet.run() and losses_of(job).total() == started


@pytest.mark.parametrize("age_s", AGES_S)
def test_a_cancelled_job_knows_which_shards_had_begun(age_s):
    (fleet, _), begun = late_starter(), FailedShards()
    take_step = fleet._take_step

    def note_step(scheduler, job, step):
        if isinstance(step, Note):
            begun.merge(schedulers._with_begun(step, job).failed)
        return take_step(scheduler, job, step)

    fleet._take_step = note_step
    assert fleet.run(until=0.5 + age_s).rollouts == have_failed(begun.packed, 2).sum()


@known("a saved report does not say which worker ran which draw, so a redo reruns them all")
def test_a_sound_workers_slow_draw_outlasts_the_redo_of_a_worker_that_helped_with_its_shard():
    usual = except_first([(0, 0)], (0.0, 8), lambda *_: (1.0, 1))
    fleet = AgentFleet([1] * 4, "rollout", except_first([(1, 0)], (1.0, 50), usual))
    job = fleet.submit(shards=4, rollouts_per_shard=4)
    fleet.at(20, lambda: redo_worker(fleet, job, job.reports[0].source.others[0]))
    fleet.run()
    assert job.reports[0].source.lost or unpack_scores(job.reports[0].source.scores)[0] == 0


@known("a node of 0.9 cannot store a lost draw")
def test_a_report_with_a_lost_draw_is_saved_during_an_upgrade(monkeypatch):
    async def scenario(world):
        await submit(world, "job", shards=2)
        refused.extend(await send(world, drawn("w", 0), 0))

    refused = []
    monkeypatch.setattr(ingest, "PROVENANCE_FORMAT", math.inf)
    run(scenario)
    assert not refused


@known("a generator must replay from its start, and is given up with the scores that it has")
def test_a_generators_shard_counts_though_one_rollout_always_gets_the_declared_score():
    fleet = AgentFleet([1] * 3, "generator", lambda _, given, at: (1.0, 9 if given.shard == at == 2 else 1))
    job = fleet.submit(shards=3, rollouts_per_shard=4, rollout_timeout_s=5, score_on_timeout=0)
    assert fleet.run(until=100) and 2 in job.reports
