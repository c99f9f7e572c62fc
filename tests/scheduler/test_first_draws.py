"""Each rollout's first draw counts or is listed, and no saved one counts twice."""

import math
from collections import Counter
from random import Random

import pytest

from clippool.model.causes import Cause
from clippool.model.draws import Stage
from clippool.wire.fleet import Happened
from clippool.worker.messages import Ended
from tests.scheduler.agents import FORMS, LATER, Agents, coin, except_first, having_run, losses_of
from tests.scheduler.scripts import POLICIES, result_of, unscored

STEPWISE = pytest.mark.parametrize("form", FORMS[:2])
SET_UP_ERROR = Ended(0, 0, Happened.LOST, [], Cause.ERROR, "no key")


def fleet(slots, form, draw, seed=0, turn_s=0.05):
    """Its workers have been heard."""
    world = Agents(slots, form, draw, seed, turn_s=turn_s, is_checked=False)
    world.run(0.3)
    world.began_at = world.now
    return world


def steady(seconds):
    return lambda *_: (1.0, seconds)


def drawing(mean_s, seed=0, slowness=lambda _worker: 1):
    random = Random(seed)
    return lambda worker, *_: (random.random(), mean_s * random.uniform(0.5, 1.5) * slowness(worker))


def run_to(world, seconds):
    world.run(seconds - world.elapsed_s)
    return world


def standing(world, kind):
    return sorted(int(one.name[1:]) for one in world.scheduler.statuses(world.now) if one.standing == kind)


def wins(job):
    return Counter(int(job.runners[row.runner].name[1:]) for row in job.counted().values())


@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize(("shards", "rollouts"), [(100, 1), (20, 8)])
def test_a_quick_outcome_never_replaces_a_slow_one(shards, rollouts, form, policy):
    world = fleet([4] * 8, form, coin(), turn_s=0.1)
    job = world.submit(shards, rollouts, redundancy=policy)
    world.finish()
    firsts = {rollout: one.end for (rollout, _), (one, _) in sorted(world.begun(job).items(), reverse=True)}
    assert not job.lost and job.scores() == {rollout: end.scores[0] for rollout, end in firsts.items()}


@pytest.mark.slow
def test_rollouts_spread_over_every_slot():
    world = fleet([1500, 1200, 300], "rollout", steady(10))
    world.submit(150, 20)
    assert world.finish() < 11 and world.rollouts == 3000


@pytest.mark.slow
@STEPWISE
def test_a_slow_worker_holds_up_no_job(form):
    def took_s(slowness):
        random = Random(0)

        def draw(worker, *_):
            passes = random.random() < 0.7
            seconds = random.lognormvariate(-0.125, 0.5) * (1 if passes else 5)
            return float(passes), seconds * (slowness if worker == 49 else 1)

        world = fleet([1] * 50, form, draw, turn_s=0.1)
        world.submit(150, 20, deadline_s=86_400)
        return world.finish(most_s=2000), world.rollouts / 3000 - 1

    (slow_s, extra), (calm_s, _) = took_s(20), took_s(1)
    assert slow_s < 1.2 * calm_s and extra < 0.03


@pytest.mark.parametrize("form", FORMS[:2])
@pytest.mark.parametrize(("killed", "causes"), [(1, {"crashed": 1, "preempted": 3}), (3, {"preempted": 12})])
def test_a_lone_death_keeps_the_full_allowance_for_one_draw_and_a_wave_for_none(killed, causes, form):
    world = fleet([4] * 5, form, steady(10))
    job = world.submit(20, 3)
    world.after(15, world.kill, *range(killed))
    world.finish()
    assert Counter(Cause(row.cause).name.lower() for row in having_run(job)) == causes
    assert world.rollouts == 60 + 4 * killed * (1 + (form == "generator"))  # with its replays
    assert all(3.9 < row.seconds <= 5 for row in having_run(job))
    assert set(result_of(job).redrawn) == set(causes) and result_of(job).rollouts_run >= world.rollouts


def test_a_list_loses_all_of_its_rollouts_at_the_age_of_its_call():
    world = fleet([1] * 3, "list", steady(10))
    job = world.submit(3, 3)
    world.after(15, world.kill, 0)
    world.finish()
    assert len(job.lost) == 3 and len({(row.rollout // 3, row.seconds) for row in job.lost}) == 1
    assert 13.9 < job.lost[0].seconds <= 15


def test_a_rerun_never_takes_the_score_of_a_list_that_was_already_running():
    def draw(worker, _shard, index, _number):
        return (1.0, 10) if worker == 2 else (None, 1 + 5 * index)

    world = fleet([1] * 2, "rollout", draw)
    job = world.submit(1, 2, redundancy="none")
    run_to(world, 0.5).join(2, "list")
    for number, at in enumerate([1.5, 6.5]):
        world.after(at, lambda number=number: world.kill(number, is_replaced=False))
    assert world.finish() and job.scores() == {0: 1, 1: 1} and world.workers[2].virtual.replays == 2


def test_a_generator_that_dies_lists_few_rollouts_of_a_long_shard_and_only_one_with_an_age():
    world = fleet([1] * 2, "generator", steady(0.5))
    job = world.submit(2, 200)
    world.after(20.2, world.kill, 0)
    world.finish()
    assert len(having_run(job)) == 1 and len(job.lost) <= 4
    assert world.rollouts == 400 + having_run(job)[0].rollout % 200 + 1


@STEPWISE
def test_an_error_loses_one_draw_and_keeps_the_shards_other_scores(form):
    world = fleet([1] * 3, form, except_first([(2, 3)], (None, 1), coin()))
    job = world.submit(9, 6)
    world.finish()
    assert [(row.rollout, row.cause) for row in job.lost] == [(15, Cause.ERROR)]
    firsts = {rollout: one.end for (rollout, _), (one, _) in sorted(world.begun(job).items(), reverse=True)}
    assert all(job.scores()[at] == firsts[at].scores[0] for at in (12, 13, 14, 16, 17))
    assert result_of(job).redrawn == {"error": 1}


def test_a_list_that_fails_uses_up_one_attempt_and_is_no_streak():
    world = fleet(
        [1] * 2, "list", lambda _, shard, __, number: (None if shard == 2 and number < 2 else 1.0, 0.1)
    )
    job = world.submit(6, 8)
    world.finish()
    assert not unscored(job) and losses_of(job) == {"error": 16}
    assert sum(one.failures for one in world.scheduler.statuses(world.now)) == 2 and not standing(
        world, "failing"
    )


@pytest.mark.parametrize(
    ("form", "lacking"), [("rollout", [15]), ("generator", [15, 16, 17]), ("list", range(12, 18))]
)
def test_a_rollout_that_always_fails_is_unscored_with_those_that_cannot_run_without_it(form, lacking):
    world = fleet([2] * 3, form, lambda _, shard, at, __: (None if (shard, at) == (2, 3) else 1.0, 1))
    job = world.submit(9, 6)
    world.finish()
    assert unscored(job) == list(lacking) and sum(row.rollout == 15 for row in job.lost) == 3
    assert form != "rollout" or world.rollouts == 54 + 2


@STEPWISE
def test_a_failing_worker_costs_few_first_draws(form):
    world = fleet([1] * 5, form, lambda worker, *_: (1.0, 1) if worker else (None, 0.01))
    job = world.submit(100, 4)
    run_to(world, 50)
    assert standing(world, "failing") == [0]
    world.finish()
    assert len(job.lost) <= 12 and not unscored(job)


def test_a_generator_that_cannot_replay_past_a_declared_score_is_given_up():
    world = fleet([2] * 2, "generator", steady(100), turn_s=0.1)
    world.submit(6, 2, rollout_timeout_s=5, score_on_timeout=0, deadline_s=1000)
    assert world.finish(most_s=900) and world.rollouts <= 6 * 5


@pytest.mark.parametrize(("declared", "scores"), [(0, [1, 1, 0, None]), (None, [1, 1, None, None])])
def test_a_generators_scores_and_losses_are_saved_though_one_rollout_always_times_out(declared, scores):
    world = fleet([1] * 3, "generator", lambda _, shard, at, __: (1.0, 9 if shard == at == 2 else 1))
    job = world.submit(3, 4, rollout_timeout_s=5, score_on_timeout=declared)
    assert world.finish() < 100 and [job.scores()[at] for at in range(8, 12)] == scores
    assert {(row.rollout, row.cause) for row in job.lost} == (
        {(10, Cause.TIMEOUT)} if declared is None else set()
    )


def test_each_call_of_a_shard_has_an_attempt_of_its_own():
    world = fleet([1] * 2, "generator", except_first([(0, 1), (0, 6)], (None, 10), steady(10)), turn_s=0.1)
    job = world.submit(1, 8)
    world.finish()
    assert [job.counted()[at].draw for at in (0, 1, 6)] == [0, 1, 2]


@pytest.mark.parametrize("moves", [False, True])
def test_a_call_that_hangs_outside_its_draws_is_stopped_at_the_learnt_limit(moves):
    world = fleet([1] * 2, "generator", steady(0.5), turn_s=0.1)
    job, virtual = world.submit(12, 4), world.workers[0].virtual
    go_on, hung = virtual._go_on, []

    def hang_once(process, call, now):
        if call.position == 1 and not hung:
            call.running = []
            return hung.append(call.grant.rollout + 1)
        return go_on(process, call, now)

    virtual._go_on = hang_once
    if moves:
        world.after(5, world.new_leader)
    assert 60 < world.finish(most_s=1000) < (1000 if moves else 75) and not unscored(job)
    assert [(row.rollout, row.cause) for row in job.lost] == [(hung[0], Cause.TIMEOUT)]


def test_a_job_may_have_every_kind_of_worker():
    world = fleet([], "rollout", drawing(0.5))
    for form in FORMS * 2:
        world.join(2, form)
    job = world.submit(60, 4)
    world.finish()
    assert not unscored(job) and len(wins(job)) == 6 and world.rollouts < 1.3 * 240


# Workers and leaders that go


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("load_after_s", [0, 2])
def test_a_new_leader_lets_each_call_go_on(form, load_after_s):
    world = fleet([2] * 3, form, drawing(1))
    job = world.submit(12, 12)
    for at in 3, 9, 15:
        world.after(at, world.new_leader, load_after_s)
    world.finish()
    assert world.rollouts == 144 and not job.lost


@pytest.mark.parametrize("form", FORMS)
def test_lost_messages_cost_no_draw_and_no_replay(form):
    world = fleet([8] * 4, form, drawing(2))
    world.loss, jobs = 0.02, [world.submit(30, 4, redundancy="none") for _ in range(3)]
    world.finish()
    assert not any(job.lost for job in jobs) and world.rollouts == 360


@STEPWISE
def test_losses_that_await_a_rerun_outlast_their_leader(form):
    world = fleet([2] * 3, form, steady(10))
    job = world.submit(6, 4)
    world.after(35, lambda: world.kill(0, 1, 2, is_replaced=False))
    world.after(36, world.join, 1)
    for at in 45, 47:
        world.after(at, world.new_leader)
    world.after(50, world.join, 6)
    world.finish()
    assert losses_of(job) == {"preempted": 6} and all(3.5 < row.seconds <= 5 for row in job.lost)
    assert world.rollouts == 24 + 6 + 18 * (form == "generator")


@pytest.mark.parametrize("moves_at", [5, 15])
@pytest.mark.parametrize(("form", "slots"), [("rollout", 40), ("list", 2)])
def test_every_lost_draw_of_a_shard_that_ran_all_at_once_outlasts_its_leader(moves_at, form, slots):
    world = fleet([slots], form, steady(20 if form == "rollout" else 1))
    job = world.submit(2, 20)
    world.after(4.9, world.kill, 0)
    world.after(moves_at, world.new_leader)
    world.finish()
    blamed = 20 if form == "list" else 1
    assert losses_of(job) == result_of(job).redrawn == {"crashed": blamed, "preempted": 40 - blamed}
    assert len(having_run(job)) == 40


@pytest.mark.parametrize("age_s", [5, 0.3, 0.02, 0.005, -0.1])
def test_a_start_outlasts_its_leader_and_its_worker(age_s):
    world = fleet([1], "rollout", steady(10), turn_s=0.005)
    world.after(0.5, world.join, 1)
    job = world.submit(2, 1)
    run_to(world, 0.4).until(lambda: age_s < 0 or world.rollouts == 2)
    world.run(max(age_s, 0))
    started = set(world.begun(job))
    world.kill(*range(len(world.workers)))
    world.new_leader()
    world.turn_s = 0.1
    world.finish()
    assert {(row.rollout, row.draw) for row in having_run(job)} <= started
    assert started <= {(row.rollout, row.draw) for row in job.lost}


@STEPWISE
def test_nothing_starts_while_its_start_cannot_be_saved(form):
    world = fleet([2], form, steady(20), turn_s=0.1)
    job = world.submit(2, 4)
    world.after(15, setattr, job, "can_save", False)
    assert run_to(world, 100).rollouts <= 4  # the grants that it had in hand
    job.can_save = True
    assert world.finish() and world.rollouts == 8 and not job.lost


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("takeover_s", [None, 0.1, 4])
@pytest.mark.parametrize("cut_s", [0.2, 4])
def test_a_grant_that_never_arrived_is_no_loss(form, takeover_s, cut_s):
    world = fleet([2], form, steady(5))
    job = world.submit(1, 3)
    world.workers[0].is_cut_off = True
    world.after(cut_s, setattr, world.workers[0], "is_cut_off", False)
    if takeover_s:
        world.after(takeover_s, world.new_leader)
    world.finish()
    assert job.at_stage(Stage.DENIED) and not job.lost and world.rollouts == 3


def test_a_grant_whose_worker_is_never_heard_again_is_listed_even_if_it_restarts():
    world = fleet([1], "rollout", steady(5))
    job = world.submit(1, 1)
    world.workers[0].is_cut_off = True
    world.after(0.5, world.kill, 0)
    world.finish()
    assert len(job.lost) == 1 and not having_run(job)


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("notice", ["drain", "abandon"])
def test_workers_that_get_a_sigterm_leave_nothing_unknown(form, notice):
    world = fleet([2] * 2, form, steady(10), turn_s=0.1)
    job = world.submit(8, 4)
    world.after(25, lambda: [one.feed(getattr(one.machine, notice)) for one in world.workers])
    run_to(world, 45).join(4)
    assert all(one.machine.has_left for one in world.workers[:2])
    world.finish()
    assert losses_of(job) == ({"preempted": 16 if form == "list" else 4} if notice == "abandon" else {})
    assert notice == "abandon" or world.rollouts == 32


@pytest.mark.parametrize("form", FORMS)
def test_the_calls_of_a_cancelled_job_stop(form):
    world = fleet([8] * 4, form, steady(1000))
    job = world.submit(100)
    assert all(one.machine.is_busy for one in run_to(world, 20).workers)
    world.close(job)
    assert not any(one.machine.is_busy for one in run_to(world, 23).workers)


# Shards that have scores already


def with_saved(world, shards, saved, per_shard, **spec):
    """A job whose shards' first rollouts were saved by another worker, with a score of 1."""
    old = fleet([8], "rollout", steady(0.01))
    done = old.submit(shards, per_shard)
    old.finish()
    job = world.submit(shards, per_shard, **spec)
    job.rows = {(at, 0): row._replace(draw=0) for at, row in done.counted().items() if at % per_shard < saved}
    job.runners, world.audit = dict(done.runners), lambda: None
    world.load(job)
    return job


@pytest.mark.parametrize(("form", "replayed"), [("rollout", 0), ("generator", 24), ("list", 24)])
def test_a_job_that_adds_rollouts_runs_only_those_unless_it_must_replay(form, replayed):
    world = fleet([2] * 3, form, lambda *_: (0.5, 1))
    job = with_saved(world, 6, 4, 7)
    world.finish()
    assert world.rollouts == 18 + replayed and not job.lost
    assert job.scores() == {at: 1 if at % 7 < 4 else 0.5 for at in range(42)}
    assert sum(job.notes.total([]).rollouts_run.values()) == replayed


def test_the_first_copy_of_a_list_gives_all_of_the_added_rollouts_though_it_is_the_slower():
    world = fleet([2] * 3, "list", lambda _, __, ___, number: (0.5, 1) if number else (0.0, 2))
    job = with_saved(world, 1, 4, 8, redundancy="replicate:2")
    world.finish()
    assert list(job.scores().values()) == [1] * 4 + [0] * 4 and world.rollouts == 16


@pytest.mark.parametrize("after_s", [0.1, 3])
def test_a_list_that_dies_loses_just_the_rollouts_that_it_was_to_add(after_s):
    world = fleet([1], "list", lambda *_: (0.0, 1))
    job = with_saved(world, 1, 4, 8)
    world.until(lambda: world.rollouts)
    world.at(world.now + after_s, world.kill, 0)
    world.finish()
    assert sorted(row.rollout for row in job.lost) == [4, 5, 6, 7]


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("is_seeded", [True, False])
def test_seeded_is_checked_only_on_the_rollouts_that_a_job_adds(form, is_seeded):
    def draw(_, shard, index, number):
        return Random(f"{shard} {index} {is_seeded or number}").random(), 0.2

    world = fleet([2] * 3, form, draw, turn_s=0.1)
    job, world.closes = with_saved(world, 30, 20, 24, seeded=True), False
    world.finish()
    jobs = world.scheduler._state.jobs
    row = world.scheduler._state.job_rows[job.token]
    assert jobs.is_seeded[row] == is_seeded and (not is_seeded or jobs.unconfirmed[row] <= 0)


@pytest.mark.parametrize("moves", [False, True])
def test_a_generators_first_draw_counts_though_its_copy_gets_ahead(moves):
    draws = {0: [(1.0, 10), (0.0, 10)], 1: [(1.0, 10.5), (1.0, 0.2)]}
    world = fleet([1, 1], "generator", lambda _, __, index, number: draws[number][index])
    job = world.submit(1, 2, redundancy="replicate:2")
    world.until(lambda: world.rollouts == 2)
    first = next(worker for one, worker in world.begun(job).values() if not one.draw)
    world.after(9, setattr, first, "is_cut_off", True)
    world.after(13, setattr, first, "is_cut_off", False)
    if moves:
        world.after(11, world.new_leader)
    world.finish()
    assert job.scores() == {0: 1, 1: 0} and not job.lost and world.rollouts == 4


# Outages, and workers that ask to wait


@pytest.mark.slow
@STEPWISE
def test_an_outage_costs_about_the_draws_that_were_running(form):
    random, slots = Random(0), 64

    def draw(*_):
        if 5 <= world.elapsed_s < 13:
            return None, 0.01
        seconds = random.uniform(1, 6)
        return None if 5 <= world.elapsed_s + seconds < 13 else 1.0, seconds

    world = fleet([slots], form, draw)
    job = world.submit(200, 8)
    assert world.finish() and slots <= len(job.lost) < 1.5 * slots and not unscored(job)


@pytest.mark.parametrize("shards", [1, 2])
def test_an_outage_costs_a_job_of_few_long_shards_no_score(shards):
    world = fleet([16, 16], "rollout", lambda *_: (None, 0.01) if 3 <= world.elapsed_s < 33 else (1.0, 1))
    job = world.submit(shards, 300)
    assert world.finish() and len(job.lost) < 100 and not unscored(job)


@pytest.mark.parametrize("shards", [1, 2])
@pytest.mark.parametrize("sound", [range(20), range(1, 21)], ids=["with the first", "without the first"])
def test_rollouts_that_always_fail_beside_sound_ones_are_given_up(shards, sound):
    world = fleet([16], "rollout", lambda _, __, at, ___: (1.0 if at in sound else None, 1), turn_s=0.1)
    job = world.submit(shards, 40)
    assert world.finish() and len(unscored(job)) == 20 * shards


@STEPWISE
def test_a_trial_that_fails_before_its_rollout_begins_ends_no_outage(form):
    world = fleet([4], form, lambda *_: (SET_UP_ERROR if world.elapsed_s < 200 else 1.0, 0.01), turn_s=0.1)
    job = world.submit(10, 1, score_on_error=0)
    assert world.finish() and set(job.scores().values()) == {1} and len(job.lost) < 20


@pytest.mark.parametrize("form", FORMS)
def test_a_worker_that_asks_to_wait_is_tried_again_about_as_soon_as_it_asked(form):
    world = fleet([1], form, lambda *_: (LATER if world.elapsed_s < 200 else 1.0, 0.01), turn_s=0.1)
    job = world.submit(5, 1 + (form != "rollout"), deadline_s=86_400)
    assert 200 < world.finish() < 205 and not job.lost


def test_a_worker_that_scores_between_its_requests_to_wait_rests_only_briefly():
    random = Random(0)
    world = fleet([1], "rollout", lambda *_: (LATER if random.random() < 0.2 else 1.0, 0.1))
    job, world.retry_s = world.submit(2, 64), 0.1
    assert world.finish() < 60 and not job.lost


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_job_that_fails_everywhere_leaves_all_slots_to_the_next(is_cancelled):
    world = fleet([15, 15], "rollout", None)
    behave = lambda brief: (None, 0.01) if brief.id == bad.id else (1.0, 3)  # noqa: E731
    for worker in world.workers:
        worker.virtual._behave = lambda brief, grant, own=worker: (
            setattr(world, "draw", lambda *_: behave(brief)) or own._behave(brief, grant)
        )
    bad = world.submit(100, 20)
    if is_cancelled:
        world.after(5, world.close, bad)
    good = run_to(world, 15).submit(6, 5)
    assert world.until(lambda: good.over_at) < 7


def test_a_trial_that_is_handed_back_is_no_failure_and_comes_again_when_it_asked():
    def draw(*_):
        return (None if world.elapsed_s < 5 else LATER if world.elapsed_s < 300 else 1.0), 0.01

    world = fleet([4], "rollout", draw, turn_s=0.1)
    world.submit(10, 1, deadline_s=86_400)
    [before] = run_to(world, 6).scheduler.statuses(world.now)
    world.finish()
    assert 300 < world.elapsed_s < 305 and world.scheduler.statuses(world.now)[0].failures == before.failures


@pytest.mark.parametrize("rollouts", [1, 4])
def test_shards_that_never_have_a_score_move_no_other(rollouts):
    world = fleet([4] * 3, "rollout", lambda _, shard, *__: (1.0 if shard % 4 else math.nan, 1))
    job = world.submit(60, rollouts, min_coverage=0.7)
    assert world.finish() < 200 and not job.lost and not world.convictions
    assert list(result_of(job).counted) == [shard for shard in range(60) if shard % 4]


# Slow workers


@pytest.mark.parametrize("at", [0.2, 0.5, 2.6, 5.2])
def test_a_machine_that_stands_still_for_a_moment_is_not_slow(at):
    def draw(worker, *_):
        score, seconds = usual(worker)
        is_held_up = worker == 0 and at < world.elapsed_s + seconds < at + 0.9
        return score, at + 0.9 - world.elapsed_s if is_held_up else seconds

    usual, world = drawing(0.25), fleet([16] * 8, "rollout", draw)
    jobs = [world.submit(128, 10) for _ in range(3)]
    assert world.finish() and not any(job.lost for job in jobs)


@pytest.mark.slow
@pytest.mark.parametrize("form", FORMS)
def test_a_slow_workers_calls_are_stopped(form):
    world = fleet([8] * 12, form, drawing(10, slowness=lambda worker: 1 if worker else 30), turn_s=0.1)
    jobs = [world.submit(100) for _ in range(3)]
    assert world.finish() < 140 and standing(world, "slow") == [0]
    assert {cause for job in jobs for cause in losses_of(job)} == {"slow_worker"}


@pytest.mark.slow
def test_a_new_fleets_slow_worker_is_found_before_its_job_would_end():
    random = Random(0)

    def draw(worker, *_):
        passes = random.random() < 0.5
        return float(passes), (5 if passes else 15) * random.uniform(0.9, 1.1) * (1 if worker else 20)

    world = fleet([20] * 100, "rollout", draw)
    job = world.submit(100, 20)
    world.until(lambda: world.rollouts >= 2020)
    assert world.elapsed_s < 7.25  # the shortest draws take 5 s, and a pause of 1 s is excused
    assert world.finish() and losses_of(job) == {"slow_worker": 20} and world.rollouts <= 2020 + 1  # a trial
