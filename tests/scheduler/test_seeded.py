"""Jobs that promise the same scores from every draw of a rollout."""

from itertools import combinations
from random import Random

import pytest

from clippool.model.draws import are_withdrawals
from clippool.scheduler.silence import LEASE_S
from tests.scheduler.agents import FORMS, Agents
from tests.scheduler.fleet import Run
from tests.scheduler.scripts import HANG_S, Script, losses, result_of, unscored


def test_a_draw_that_outlasts_the_others_is_raced():
    world = Script([1] * 30, lambda worker, _: 40 if worker == 3 else 2, is_checked=True)
    job = world.submit(seeded=True)
    assert world.end() < 9 and len(world.starts) <= 100 + 13 + 4 and not result_of(job).redrawn


def test_nothing_is_checked_or_raced_under_the_policy_none():
    world = Script([4] * 8, lambda _, held: 12 if held.rollout == 7 else 1)
    world.submit(seeded=True, redundancy="none")
    assert world.end() > 12 and len(world.starts) == 100


@pytest.mark.parametrize("repeats", [False, True])
def test_it_races_unless_its_copies_differ(repeats, caplog):
    def run_of(_, held):
        score = held.rollout / 100 if repeats else world.random.random()
        return Run(50 if (held.rollout, held.draw) == (7, 0) else 1, (score,))

    world = Script([4] * 8, run_of, turn_s=0.1, is_checked=True)
    job = world.submit(seeded=True)
    assert (world.end() < 15) == repeats != is_withdrawn(job) and not result_of(job).redrawn
    assert caplog.text.count("no longer taken as seeded") == (not repeats)


@pytest.mark.parametrize("moves", [False, True])
def test_a_race_that_was_decided_before_the_promise_proved_false_shows_as_a_lost_draw(moves):
    """Rollout 8 is raced too. Its two draws end together, and differ."""

    def run_of(_, held):
        if held.rollout == 8:
            return Run(30 - world.time, (held.draw,))
        return 50 if (held.rollout, held.draw) == (7, 0) else 1

    world = Script([4] * 8, run_of, turn_s=0.25)
    job = world.submit(seeded=True)
    assert 7 in world.run_to(20).jobs[job.token].counted() and not result_of(job).redrawn
    starts = len(world.starts)
    if moves:
        world.new_leader()
    assert world.end() and len(world.starts) == starts and result_of(job).redrawn == {"overdue": 1}


def test_a_job_that_proved_not_to_be_seeded_stays_so_under_a_new_leader():
    def run_of(_, held):
        score = world.random.random() if world.time < 9 else 1
        return Run(40 if held.rollout == last and not held.draw else 2, (score,))

    world, last = Script([2] * 3, run_of, turn_s=0.1), None
    job = world.submit(40, seeded=True)
    assert world.run_to(9) and is_withdrawn(job)
    last = min(set(range(40)) - {rollout for rollout, _ in job.rows})
    world.new_leader()
    since = len(world.starts)
    assert world.end() > 49 and not any(one.draw for one in world.starts[since:])


@pytest.mark.parametrize("repeats", [False, True])
def test_lost_draws_widen_its_interval_only_if_its_draws_differ(repeats):
    def run_of(_, held):
        is_lost = held.rollout % 10 == 0 and not held.draw
        return None if is_lost else Run(0.2, (held.rollout % 3 / 2 if repeats else world.random.random(),))

    world = Script([4] * 2, run_of)
    job = world.submit(seeded=True)
    assert world.end() and losses(job) == {"error": 10}
    assert (result_of(job).unknown_draws or 0) == (0 if repeats else 10)


@pytest.mark.slow
@pytest.mark.parametrize(("workers", "copies"), [(3, 2), (4, 2), (4, 3), (6, 3), (6, 4), (5, 5)])
def test_replication_needs_only_any_n_minus_r_plus_1_workers_and_no_time_out(workers, copies):
    for at, lost in enumerate(combinations(range(workers), copies - 1)):
        world = Script([1] * workers, lambda worker, _: 0.003 + worker / 5000, turn_s=0.02, seed=at)
        job = world.submit(9, 20, seeded=True, redundancy=f"replicate:{copies}")
        for worker in lost:
            world.when((0.001, 0.05, 0.13)[at % 3], world.workers[worker].die)
        assert world.end() < LEASE_S and not unscored(job)


@pytest.mark.parametrize("third_s", [40, HANG_S])
def test_a_dead_and_a_slow_worker_do_not_hold_back_a_healthy_one(third_s):
    world = Script([1] * 3, lambda worker, _: [2, 2, third_s][worker], turn_s=0.1)
    world.submit(30, seeded=True)
    world.when(0.3, world.workers[1].die)
    assert world.end() < 65 + 2 * checks(world)


def test_a_hung_worker_loses_its_rollout_beside_one_that_always_fails():
    world = Script([1] * 3, lambda worker, _: [2, None, HANG_S][worker], turn_s=0.1)
    world.submit(30, seeded=True)
    assert world.end() < 70


def is_withdrawn(job):
    return bool(are_withdrawals(job.draws().array).any())


def checks(world):
    """Draws of rollouts that had finished."""
    ends = {one.rollout: one.ended_at for one in reversed(world.starts) if one.run.scores and one.ended_at}
    return sum(one.is_trial or one.began_at >= ends.get(one.rollout, HANG_S) for one in world.starts)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("repeats", [False, True])
def test_any_form_of_function_is_checked(form, repeats):
    world = Agents(
        [2] * 3, form, lambda _, *which: (Random(str(which[: 3 - repeats])).random(), 1), turn_s=0.1
    )
    job = world.submit(30, 4, seeded=True)
    world.finish()
    assert (
        is_withdrawn(job) != repeats and 120 < len(world.begun(job)) <= 120 + 15 + 4 * (form != "rollout") + 4
    )


@pytest.mark.parametrize("top_ups", [0, 1])
def test_a_job_with_new_seeds_lists_the_draws_that_an_earlier_job_left_unfinished(top_ups):
    world = Script([4], lambda _, held: None if held.rollout == 3 and not held.draw else 0.2)
    old = world.submit(8, seeded=True)
    world.until(lambda: len(old.counted()) == 7 and old.lost), world.close(old)
    job = world.submit(8, seeded=True, top_ups=top_ups)
    job.rows, job.runners = {key: row._replace(epoch=0) for key, row in old.rows.items()}, old.runners
    world.load(job)
    assert world.end() and (result_of(job).redrawn or {}) == ({"error": 1} if top_ups else {})


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("seed", range(4))
def test_any_form_of_function_is_raced(form, seed):
    world = Agents([1] * 4, form, lambda worker, *_: (1.0, 0.04 if worker else 400), seed, turn_s=0.05)
    job = world.submit(24, 5, seeded=True)
    assert world.finish(most_s=10) and not result_of(job).redrawn
