"""The draws that run when a job is closed are its slow ones, so the job that resumes it corrects for age."""

import math
from functools import cache
from random import Random
from statistics import mean

import numpy as np
import pytest
from msgspec.structs import asdict, replace

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from clippool.protocol.consensus.taking_over import taken_over
from clippool.protocol.reports.values import Reports
from tests.scheduler.fleet import Run, error
from tests.scheduler.scripts import result_of
from tests.scheduler.store import Row
from tests.scheduler.world import World, steady

pytestmark = pytest.mark.slow


def resume(world, old, **changes):
    """Cancel the job, and submit one that inherits its rows."""
    world.close(old)
    rows = (draws := old.draws()).array.copy()
    for row in (one for one in rows if one["stage"] == Stage.GRANTED):
        row["seconds"] = old.ages.get((row["rollout"], row["draw"]), math.nan)
    spec = replace(old.spec, from_job=old.id, **changes)
    counted = Reports(draws=replace(draws, rows=rows.tobytes()))
    taken = taken_over(spec, counted, Reports(), old=old.spec).reports.draws
    load, world.load = world.load, lambda job: None
    job, world.load = world.submit(**asdict(spec)), load
    for one in map(taken.take, np.arange(taken.count)[:, None]):
        row = Row(*one.array.item(), one.scores, one.text)
        job.rows[row.rollout, row.draw] = row
    job.runners.update(taken.runners)
    world.load(job)
    return job


@cache
def resumed(seed, cancelled_at=6, redundancy="none", slots=25):
    """Failures take five times as long. Gives the job, and each first draw's last age and its score."""

    def draw(held, _random):
        score = float(random.random() < 0.5)
        if not held.is_trial:  # of a rollout's copies, the one with the lowest number comes first
            first = held.token != old.token, held.draw, ends_at - world.now, score
            begun[held.rollout] = min(begun.get(held.rollout, first), first)
        return Run(random.uniform(0.8, 1.2) * (1 if score else 5), (score,))

    random, begun = Random(seed), {}
    (world := World(draw, seed)).fleet(4, slots)
    old = world.submit(100, 4, redundancy=redundancy)
    ends_at = world.now + cancelled_at
    world.run(cancelled_at)
    world.finish(job := resume(world, old))
    return job, {rollout: first[2:] for rollout, first in begun.items()}


def error_of(job, firsts):
    return result_of(job).estimate - mean(score for _, score in firsts.values())


def with_ages(job):
    return [row for row in job.lost if row.seconds > np.float32(0.001)]


def test_each_keeps_the_age_to_which_it_was_watched():
    job, firsts = resumed(0)
    short_s = [firsts[row.rollout][0] - row.seconds for row in with_ages(job)]
    assert len(short_s) > 70 and min(short_s) > -0.1 and max(short_s) < 0.7
    assert {(row.cause, row.cut_short) for row in with_ages(job)} == {(Cause.RETRIED, True)}


def test_the_estimate_does_not_lean_to_quick_outcomes_and_the_draws_stay_unknown():
    runs = list(map(resumed, range(3)))
    assert abs(mean(error_of(*run) for run in runs)) < 0.025
    assert all(one.unknown_draws >= one.redrawn["retried"] for one in (result_of(job) for job, _ in runs))


@pytest.mark.parametrize(
    ("redundancy", "cancelled_at", "slots"), [("none", 3.8, 25), ("none", 3, 100), ("replicate:2", 8, 25)]
)
def test_nor_does_it_before_any_slow_outcome_has_ended_or_among_copies(redundancy, cancelled_at, slots):
    assert abs(mean(error_of(*resumed(seed, cancelled_at, redundancy, slots)) for seed in range(4))) < 0.0125


def test_the_first_of_a_rollouts_copies_gives_it_its_age():
    job, firsts = resumed(0, 8, "replicate:2")
    old = [row for row in with_ages(job) if row.draw == 0]
    assert len(old) > 40 and all(-0.1 < firsts[row.rollout][0] - row.seconds < 0.7 for row in old)


def test_a_hung_draw_keeps_its_stand_ins_score():
    def draw(held, _random):
        return Run(
            10**6 if held.token == old.token and held.shard < 3 else 1 + held.shard % 2, (held.shard % 2,)
        )

    (world := World(draw)).worker(20)
    old = world.submit(20, 1, redundancy="none")
    world.run(8)
    world.finish(job := resume(world, old))
    result = result_of(job)
    assert (result.estimate, result.redrawn, result.unknown_draws) == (pytest.approx(0.5), {"retried": 3}, 3)


@pytest.mark.parametrize("top_ups", [0, 1])
def test_a_seeded_job_counts_the_draws_that_a_top_up_runs_on_other_seeds(top_ups):
    (world := World(steady(10))).fleet(3, 2)
    old = world.submit(6, 2, seeded=True, redundancy="none")
    world.run(15)
    cut = {row.rollout // 2 for row in old.at_stage(Stage.GRANTED) if old.ages.get(row[1:3], 0) > 1}
    world.finish(job := resume(world, old, rollouts_per_shard=2 + top_ups, top_ups=top_ups))
    assert len(cut) > 2 and set(result_of(job).flags.get("redrawn", ())) == (cut if top_ups else set())


def test_a_rollout_that_was_given_up_gets_all_of_its_attempts_again():
    (world := World(lambda held, _: error() if held.rollout == 0 else Run(1))).fleet(3, 2)
    world.finish(old := world.submit(6, 2, redundancy="none"))
    world.finish(job := resume(world, old))
    assert [one.rollout for one in world.starts_of(job)] == [0] * old.spec.max_attempts


def test_the_lengths_of_a_quicker_fleet_make_none_of_the_new_draws_look_hung():
    (world := World(lambda held, _: Run(0.2 if held.token == old.token else 90))).fleet(4, 10)
    old = world.submit(500, 2)
    world.until(lambda: len(old.at_stage(Stage.SCORED)) > 960)
    world.finish(job := resume(world, old), most_s=5000)
    assert not [row for row in job.at_stage(Stage.LOST) if row.epoch]
    assert len(started := [one.rollout for one in world.starts_of(job)]) == len(set(started))
