"""Workers that go unheard, and a store that falls behind. Each rollout counts its first draw or lists it."""

from random import Random

import pytest

from clippool.model.draws import Stage
from tests.scheduler.agents import FORMS, having_run, losses_of
from tests.scheduler.test_ages import cut_off, fleet_of, result_of, run_to

pytestmark = pytest.mark.slow

LOST_WORKERS = 0, 1, 2


def finish(fleet, job, most_s=900):
    """No draw that began is denied, or passed over unlisted."""
    fleet.finish(most_s=most_s)
    counted = job.counted()
    for rollout, draw in fleet.begun(job):
        assert draw >= counted[rollout].draw or job.rows[rollout, draw].stage == Stage.LOST


def lab(draw_s, form="rollout", **spec):
    random = Random(1)
    fleet = fleet_of([4] * 8, lambda *_: (random.random(), draw_s * random.uniform(0.5, 1.5)), form)
    return fleet, fleet.submit(round(96 / draw_s) + 32, 20, **spec)


def leader_falls_behind(fleet, _):
    for _ in range(4):
        fleet.is_stalled = True
        fleet.run(5)
        fleet.is_stalled = False
        fleet.step()
    fleet.kill(*LOST_WORKERS)


def workers_are_cut_off(fleet, _):
    cut_off(fleet, fleet.elapsed_s, 1e6, LOST_WORKERS)
    fleet.run(20)
    fleet.kill(*LOST_WORKERS)


def workers_are_cut_off_and_return(fleet, _):
    cut_off(fleet, fleet.elapsed_s, fleet.elapsed_s + 12, LOST_WORKERS)


def leader_saves_nothing_and_dies_with_workers(fleet, job):
    job.can_save = False
    fleet.run(20)
    fleet.kill(*LOST_WORKERS)
    fleet.new_leader()
    job.can_save = True


@pytest.mark.parametrize(
    ("draw_s", "form"), [(0.2, "rollout"), (4, "rollout"), (4, "generator"), (12, "rollout")]
)
@pytest.mark.parametrize(
    "fault",
    [
        leader_falls_behind,
        workers_are_cut_off,
        workers_are_cut_off_and_return,
        leader_saves_nothing_and_dies_with_workers,
    ],
)
def test_every_rerun_is_listed_however_long_its_worker_went_unheard(fault, draw_s, form):
    fleet, job = lab(draw_s, form, redundancy="none")
    fault(run_to(fleet, max(10, 4 * draw_s - 6)), job)
    finish(fleet, job)


def test_of_long_draws_only_those_that_began_have_ages():
    fleet, job = lab(4)
    run_to(fleet, 30).kill(*LOST_WORKERS)
    finish(fleet, job)
    assert 0 < len(having_run(job)) <= 12


def test_brief_draws_that_may_have_begun_are_not_unknown():
    fleet, job = lab(0.2)
    run_to(fleet, 10).kill(*LOST_WORKERS)
    finish(fleet, job)
    result = result_of(job)
    assert result.redrawn["preempted"] > 12 > result.unknown_draws


@pytest.mark.parametrize("draw_s", [0.25, 4])
def test_waiting_for_grants_costs_little_time(draw_s):
    fleet, _ = lab(draw_s)
    assert run_to(fleet, 40).rollouts > 0.93 * 32 * 40 / draw_s


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("returns_at", [1e6, 9], ids=["never", "after it was given up"])
def test_all_the_draws_of_a_living_worker_are_listed_if_it_is_heard_too_late(returns_at, form):
    fleet = fleet_of([5], lambda worker, *_: (float(not worker), 0.1 + worker), form)
    job = fleet.submit(1, 5, redundancy="none")
    fleet.until(lambda: fleet.rollouts)
    cut_off(fleet, fleet.elapsed_s, returns_at)
    fleet.after(2, fleet.join, 5)
    finish(fleet, job)
    began = {at for (at, _), (_, worker) in fleet.begun(job).items() if not worker.number}
    assert {row.rollout for row in job.lost} >= began != set()


@pytest.mark.parametrize("form", FORMS)
@pytest.mark.parametrize("late", [None, 0, 1])
@pytest.mark.parametrize("lengths_s", [(5, 5), (0.01, 5), (5, 0.01), (0.01, 0.01)])
def test_of_two_copies_the_lower_counts_whatever_their_lengths_and_however_late_either_is(
    lengths_s, late, form
):
    fleet = fleet_of(
        [1, 1], lambda _worker, _shard, _index, draw: (float(draw > 0), lengths_s[draw > 0]), form
    )
    job = run_to(fleet, 2).submit(1, 2, redundancy="replicate:2")
    if late is not None:
        cut_off(fleet, 2.05, 2.85, [late])
    finish(fleet, job)
    for rollout, row in job.counted().items():  # a grant that was lost on its way is denied
        assert row.draw == min(draw for at, draw in fleet.begun(job) if at == rollout)
    assert not job.lost


@pytest.mark.parametrize("is_leaving", [False, True])
def test_a_worker_that_dies_before_a_new_leader_hears_it_has_its_draws_listed(is_leaving):
    fleet = fleet_of([2] * 4, lambda worker, *_: (worker / 8, 30))
    job = fleet.submit(8, 1)
    cut_off(fleet, 10, 1e6, [0])
    run_to(fleet, 10).new_leader()
    if is_leaving:
        run_to(fleet, 14).workers[0].feed(fleet.workers[0].machine.abandon)
    run_to(fleet, 15.5).kill(0)
    finish(fleet, job)
    assert len(job.lost) == 2


@pytest.mark.parametrize("form", ["rollout", "generator"])
def test_draws_whose_scores_could_not_be_saved_are_listed(form):
    fleet = fleet_of([1], lambda *_: (1.0, 2), form)
    job = fleet.submit(1, 6)
    fleet.after(1, setattr, job, "can_save", False)
    run_to(fleet, 7.1).kill(0)
    began = {rollout for rollout, _ in fleet.begun(job)}
    fleet.new_leader()
    job.can_save = True
    finish(fleet, job)
    assert {row.rollout for row in job.lost} >= began != set()


def test_a_copy_that_ran_ahead_of_a_slow_first_draw_is_listed():
    fleet = fleet_of(
        [1, 1], lambda _, __, index, draw: (1.0, 1 if (draw, index) == (1, 0) else 30), "generator"
    )
    job = fleet.submit(1, 4, redundancy="replicate:2")
    run_to(fleet, 10).kill(0, 1)
    fleet.new_leader()
    began = {rollout for rollout, _ in fleet.begun(job)}
    finish(fleet, job)
    assert {row.rollout for row in job.lost} >= began != set()


def test_a_crash_uses_up_no_try_of_a_rollout_that_waited_for_its_grant():
    fleet = fleet_of([1], lambda *_: (1.0, 2))
    job = fleet.submit(1, 2, max_attempts=1)
    fleet.after(0.3, setattr, job, "can_save", False)
    fleet.after(6, setattr, job, "can_save", True)
    worker = run_to(fleet, 4.5).workers[0]
    worker.feed(lambda now: worker.virtual.crash(now, Random(0)))
    finish(fleet, job)
    assert job.scores() == {0: 1, 1: 1} and not losses_of(job)


@pytest.mark.parametrize("seed", [*range(8), 25, 31, 40, 57, 108, 307, 1025])
def test_every_rerun_is_listed_in_any_mix_of_faults(seed):
    random = Random(seed)
    draw_s, form = random.choice([0.2, 1, 4, 12]), random.choice(["rollout", "rollout", "generator"])
    fleet = fleet_of([2] * 5, lambda *_: (random.random(), draw_s * random.uniform(0.3, 1.7)), form, seed)
    fleet.loss, rollouts, fleet.is_checked = random.choice([0, 0, 0.02]), random.choice([2, 5, 10]), True
    redundancy, shards = (
        random.choice(["none", "hedge", "hedge", "replicate:2"]),
        int(150 / draw_s / rollouts),
    )
    job = fleet.submit(max(shards, 8), rollouts, max_attempts=20, deadline_s=5000, redundancy=redundancy)
    for _ in range(random.randint(1, 3)):
        at, kind, worker = (
            random.uniform(2, 16),
            random.choice(["kill", "cut", "cut", "leader"]),
            random.randrange(5),
        )
        if kind == "cut":
            cut_off(fleet, at, at + random.choice([2, 6, 12, 25]), [worker])
        else:
            fleet.after(at, *((fleet.kill, worker) if kind == "kill" else (fleet.new_leader,)))
    while not job.over_at and fleet.elapsed_s < 900:
        fleet.run(1)
        assert fleet.begun(job).keys() <= job.rows.keys()
    finish(fleet, job, 0)
