"""A worker is tested on the scores that it gave, and not on which shards it could run."""

from random import Random

import pytest

from clippool.model.stop import Goal
from tests.scheduler.agents import FORMS
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import Script, result_of
from tests.scheduler.test_first_draws import fleet
from tests.scheduler.test_halves import supplied

pytestmark = pytest.mark.slow


def share(passes, seconds=0.1):
    """A shard of which so many of 20 rollouts pass."""
    return Run(seconds, (passes / 20,))


def convicts(world):
    return [verdict.worker for verdict, _ in world.convictions if verdict.kind == "convicted"]


def liar_and_two(speed, seed=0):
    def run_of(worker, held):
        passes = sum(Random(f"{held.token} {held.shard} {step}").random() < 0.5 for step in range(20))
        return share(passes, 0.75 * world.random.uniform(0.98, 1.02)) if worker else share(0, 0.75 / speed)

    return (world := Script([1] * 3, run_of, seed=seed, turn_s=0.1))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("speed", [1.5, 3.75, 7])
def test_a_quick_liar_that_wins_every_race_is_convicted(speed, seed):
    world = liar_and_two(speed, seed)
    job = world.submit(max(150, round(40 * speed)) if speed > 2 else 400, redundancy="replicate:2")
    world.end()
    assert (job.convicted, world.wins(job)[0], len(job.counted())) == ({"0"}, 0, job.size)


@pytest.mark.parametrize("shards", [10, 30])
def test_in_a_job_too_small_for_that_it_is_named_or_held_to_half(shards):
    def draw(worker, shard, index, _):
        passes = Random(f"{shard} {index}").random() < 0.5
        return (float(passes), 0.75 / 20) if worker else (0.0, 0.2 / 20)

    world = fleet([1] * 3, "list", draw)
    job = world.submit(shards, 20, redundancy="replicate:2")
    world.finish()
    result = result_of(job)
    assert "w0" in {*result.suspect_workers, *job.convicted} or 2 * supplied(job)["w0"] <= job.size
    assert result.interval[0] < 0.5 < result.interval[1]


def test_one_that_wins_a_stream_of_small_jobs_is_convicted():
    world = liar_and_two(3.75)
    for turn in range(100):
        world.run_to(5 * turn).submit(12, redundancy="replicate:2")
        if world.convictions:
            break
    assert convicts(world) == ["0"]


def test_honest_workers_of_unlike_speeds_are_not_convicted_under_replicate():
    def run_of(worker, held):
        passes = Random(held.shard).randint(0, 20)
        return share(passes, (2.1 - passes / 10) * [0.25, 1, 1, 3][worker])

    world = Script([1] * 4, run_of, turn_s=0.2)
    job = world.submit(3000, redundancy="replicate:2", deadline_s=10_000)
    assert world.end(10_000) and not world.convictions and not job.notes.total([]).unvouched_workers


@pytest.mark.parametrize("policy", ["none", "hedge"])
def test_shards_of_typical_length_are_not_hung_though_they_take_much_of_the_deadline(policy):
    """While none has finished, one is started anew at a quarter of the deadline."""
    world = Script([1] * 6, lambda _, held: 325 + 10 * held.shard, turn_s=0.25)
    job = world.submit(6, redundancy=policy, deadline_s=900)
    assert world.end(900) and len(job.lost) <= 1 and len(job.counted()) == 6


def hard_fifth(able, seconds=0.1):
    """Only the first so many workers can run the hard shards."""

    def run_of(worker, held):
        if held.shard % 5:
            return share(Random(held.shard).randint(13, 19), seconds)
        return share(Random(held.shard).randint(0, 4), seconds) if worker < able else None

    return run_of


@pytest.mark.parametrize(("able", "max_attempts"), [(1, 3), (1, 1), (7, 1)])
def test_shards_that_only_some_machines_can_run_convict_nobody(able, max_attempts):
    world = Script([2] * 8, hard_fifth(able))
    world.submit(6000, max_attempts=max_attempts, min_coverage=0.5)
    assert world.end() and not convicts(world)


def test_shards_that_no_machine_can_run_do_not_hide_a_broken_one():
    world = Script(
        [2] * 8,
        lambda worker, held: (
            share(Random(held.shard).randint(5, 15) * bool(worker)) if held.shard % 20 else None
        ),
    )
    world.submit(400, min_coverage=0.9)
    assert world.end() and convicts(world) == ["0"]


@pytest.mark.parametrize("seed", range(4))
def test_nor_do_they_hide_one_whose_single_rollouts_pass_too_seldom(seed):
    def run_of(worker, held):
        draw = Random(f"{seed} {held.shard}").random
        return None if draw() < 0.1 else share(20 * (draw() < (0.5 if worker else 0.2)))

    world = Script([2] * 8, run_of, seed=seed)
    world.submit(2000, max_attempts=1, min_coverage=0.8, seed=seed)
    assert world.end() and convicts(world) == ["0"]


@pytest.mark.parametrize("seed", range(10))
def test_the_only_worker_that_cannot_run_the_hard_shards_is_not_convicted_for_its_scores(seed):
    world = Script([2] * 8, hard_fifth(7), seed=seed, turn_s=0.1)
    world.submit(4000, max_attempts=1, min_coverage=0.5, seed=seed)
    assert world.end() and not convicts(world)


def test_the_only_able_worker_is_not_convicted_after_a_job_that_gave_up_many_shards():
    def run_of(worker, held):
        shards = world.jobs[held.token].size
        draw, is_first = Random(f"{shards} {held.shard}").random, shards != 3000
        if draw() < (0.5 if is_first else 0.35):
            return None if worker or is_first else share(0)
        return share(sum(draw() < 0.6 for _ in range(20)))

    world = Script([2] * 8, run_of, turn_s=0.1)
    for shards in 30_000, 3000:
        world.submit(shards, max_attempts=1, min_coverage=0.3)
        world.end(20_000)
    assert not convicts(world)


def test_a_worker_that_drew_no_hard_shard_is_not_judged_ahead_of_those_that_await_a_retry():
    world = Script([4] * 8, hard_fifth(7, 0.003))
    world.submit(8000)
    assert world.end() and not convicts(world)


def test_bad_shards_throughout_do_not_put_off_a_conviction_until_the_jobs_end():
    world = Script(
        [2] * 8,
        lambda worker, held: (
            share(Random(held.shard).randint(5, 15) * bool(worker)) if held.shard % 6 else None
        ),
    )
    world.submit(10_000, min_coverage=0.5, max_attempts=1)
    assert convicts(world.run_to(3)) == ["0"]


def test_nor_does_one_shard_that_is_retried_for_long():
    def run_of(worker, held):
        is_bad = not world.starts or held.shard == world.starts[0].shard
        return None if is_bad else share(Random(held.shard).randint(5, 15) * bool(worker))

    world = Script([2] * 8, run_of)
    world.submit(10_000, max_attempts=100)
    assert convicts(world.run_to(11)) == ["0"]


def weak_worker_beside(fails):
    """Worker 0 passes 0.7 times as often as the others. `fails(worker, shard, place)` says what raises."""
    places = {}

    def run_of(worker, held):
        if fails(worker, held.shard, places.setdefault(held.shard, len(places))):
            return None
        draw = Random(held.shard).random
        return share(sum(draw() < (0.7 if worker else 0.49) for _ in range(20)), 0.01)

    return Script([2] * 5, run_of, turn_s=0.02)


@pytest.mark.parametrize("bad_places", [{0}, {0, 40, 80}, {5, 6, 7, 8, 70, 140}])
def test_shards_that_fail_everywhere_hold_back_no_verdict_while_they_are_retried(bad_places):
    world = weak_worker_beside(lambda _, __, place: place in bad_places)
    world.submit(600, min_coverage=0.95, max_attempts=100)
    assert convicts(world.run_to(1)) == ["0"]


@pytest.mark.parametrize("goal", [None, Goal(half_width=0.04)])
def test_a_weak_worker_is_convicted_before_the_job_ends_though_another_fails_some_shards(goal):
    world = weak_worker_beside(lambda worker, shard, _: worker == 1 and shard % 4 == 0)
    job = world.submit(4000 if goal else 2000, min_coverage=0.9, stop=goal)
    world.until(lambda: world.convictions)
    assert convicts(world) == ["0"] and len(world.starts) < 600 and job.convicted == {"0"}


@pytest.mark.parametrize("seed", range(20))
def test_the_only_able_worker_is_not_convicted_though_a_quarter_of_the_shards_fail_everywhere(seed):
    def run_of(worker, held):
        draw = Random(f"{seed} {held.shard}")
        if draw.random() < 0.25:
            return None
        if draw.random() > 0.15:
            return share(draw.randint(13, 19))
        return None if worker else share(draw.randint(0, 4))

    world = Script([2] * 8, run_of, seed=seed, turn_s=0.1)
    world.submit(4000, max_attempts=1, min_coverage=0.3, seed=seed)
    assert world.end() and not convicts(world)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("is_mended", [False, True])
def test_only_a_mended_worker_returns(form, is_mended):
    def draw(worker, *_):
        is_broken = not worker and not (is_mended and world.convictions)
        return 0.0 if is_broken else random.uniform(0.3, 1), 2

    random, world = Random(0), fleet([4] * 4, form, draw, turn_s=0.2)
    world.submit(1500, 2)
    world.until(lambda: world.convictions)
    world.run(300)
    assert bool(world.verdicts) != is_mended


def short_lists(form, is_broken):
    """Each shard ends before its five rollouts. Worker 0 may score zeros."""

    def draw(worker, shard, index, _):
        return Random(f"{shard} {index}").random() * (worker > 0 or not is_broken), 0.05

    world = fleet([], form, draw)
    world.size_of = lambda _, shard: 1 + shard % 4
    for _ in range(5):
        world.join(1)
    return world


@pytest.mark.parametrize("is_broken", [True, False])
@pytest.mark.parametrize("form", ["list", "generator"])
def test_a_shard_that_ends_early_is_judged_on_the_scores_that_it_has(form, is_broken):
    world = short_lists(form, is_broken)
    job = world.submit(600, 5, min_coverage=0.1)
    world.until(lambda: job.over_at or world.convictions)
    assert convicts(world) == ["w0"] * is_broken
