"""Each rollout's first draw to start counts, or else its report says that it was lost."""

import math
from collections import Counter
from random import Random

import pytest

from clippool.model.provenance import EVERY_ROLLOUT, unpack_scores
from tests.scheduler.agents import AgentFleet, World, losses_of, mean_of, result_of
from tests.scheduler.fleet import Fleet, Machine, Plan
from tests.scheduler.waves import RECORDS

FUNCTIONS = ["rollout", "generator", "list"]
POLICIES = ["none", "hedge", "replicate:2"]


def coin(quick_s=0.3, slow_s=4.5, seed=0):
    random = Random(seed)

    def draw(*_):
        passes = random.random() < 0.7
        return float(passes), (quick_s if passes else slow_s) * random.uniform(0.9, 1.1)

    return draw


def except_first(where, drawn, usual):
    """`drawn` for the first draw of each (shard, rollout) in `where`."""
    left = set(where)

    def draw(worker, given, rollout):
        if (given.shard, rollout) in left:
            left.remove((given.shard, rollout))
            return drawn
        return usual(worker, given, rollout)

    return draw


@pytest.mark.slow
@pytest.mark.parametrize("policy", POLICIES)
@pytest.mark.parametrize("function", FUNCTIONS)
@pytest.mark.parametrize(("shards", "rollouts"), [(100, 1), (20, 8)])
def test_a_quick_outcome_never_replaces_a_slow_one(shards, rollouts, function, policy):
    fleet = AgentFleet([4] * 8, function, coin())
    job = fleet.submit(shards=shards, rollouts_per_shard=rollouts, redundancy=policy)
    assert fleet.run() and job.closed_at and not losses_of(job)
    assert mean_of(job) == pytest.approx(fleet.first_mean(job))


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(40))
def test_under_any_faults_a_score_is_the_first_draws_or_its_loss_is_reported(seed):
    random = Random(seed)
    slots, slow = [random.choice([1, 2, 5]) for _ in range(random.randint(2, 6))], random.choice([1, 20])

    def draw(worker, *_):
        score = random.random()
        seconds = math.inf if random.random() < 0.005 else (0.1 + score**3) * (slow if worker == 1 else 1)
        return None if random.random() < 0.02 else score, seconds

    fleet = AgentFleet(slots, random.choice(FUNCTIONS[:2]), draw, seed)
    size = {"shards": random.randint(1, 20), "rollouts_per_shard": random.choice([1, 3, 8])}
    job = fleet.submit(**size, redundancy=random.choice(POLICIES[:2]), max_attempts=9, deadline_s=10**5)
    for worker in random.sample(range(len(slots)), 2):
        fleet.at(at := random.uniform(0, 6), lambda worker=worker: fleet.cut_off.add(worker))
        fleet.at(at + 3, lambda worker=worker: fleet.cut_off.remove(worker))
    fleet.at(random.uniform(0, 6), fleet.move_scheduler)
    assert fleet.run(until=20_000) and job.closed_at
    for shard, report in job.reports.items():
        firsts = [fleet.first_draws[job.id][shard, at][0] for at in range(job.spec.rollouts_per_shard)]
        replaced = sum(a != b for a, b in zip(unpack_scores(report.source.scores), firsts, strict=True))
        assert replaced <= len(report.source.lost)


@pytest.mark.slow
def test_rollouts_spread_over_every_slot():
    fleet = AgentFleet([2000, 700, 300], "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=150, rollouts_per_shard=20)
    assert fleet.run() and job.closed_at < 11 and fleet.extra_rollouts == 0


@pytest.mark.slow
@pytest.mark.parametrize("function", FUNCTIONS[:2])
def test_a_slow_worker_holds_up_no_job(function):
    calm = World(function=function, shards=150, slots=(1,) * 50, draw_s=1)
    fleet, job, _ = World(**vars(calm) | {"slow": 1}).run(0)
    assert job.closed_at < 1.2 * calm.run(0)[1].closed_at and fleet.extra_rollouts < 0.03


@pytest.mark.slow
def test_a_worker_whose_other_draws_show_it_slow_is_treated_as_preempted():
    fleet, job, firsts = World(shards=300, rollouts=1, slots=(16,) * 20, slow=1).run(0)
    assert set(losses_of(job)) == {"slow_worker"} and fleet.standing("slow") == [19]
    assert job.closed_at < 1.5 * firsts[:, :, 1].max()


@pytest.mark.slow
def test_a_slow_worker_gets_only_trials_until_they_are_quick():
    fleet = AgentFleet(
        [8] * 8, "rollout", lambda worker, *_: (1.0, 30 if worker == 0 and fleet.now < 100 else 1)
    )
    jobs = [fleet.submit(at=at, shards=500, rollouts_per_shard=1) for at in (0, 50, 150, 200)]
    assert fleet.run() and [bool(job.wins[0]) for job in jobs[1::2]] == [False, True]
    assert not losses_of(jobs[1])


@pytest.mark.parametrize(("killed", "causes"), [(1, {"crashed": 1, "preempted": 3}), (3, {"preempted": 12})])
@pytest.mark.slow
def test_a_lone_death_keeps_the_full_allowance_for_one_draw_and_a_wave_for_none(killed, causes):
    fleet = AgentFleet([4] * 5, "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=20, rollouts_per_shard=3)
    fleet.at(15, lambda: [fleet.kill(worker) for worker in range(killed)])
    assert fleet.run() and losses_of(job) == causes
    assert fleet.rollouts == 60 + 4 * killed
    assert all(3.9 < loss.age_s <= 5 for report in job.reports.values() for loss in report.source.lost)


def test_a_function_that_returns_a_list_is_lost_as_one_draw():
    fleet = AgentFleet([1] * 3, "list", lambda *_: (1.0, 10))
    job = fleet.submit(shards=3, rollouts_per_shard=3)
    fleet.at(15, lambda: fleet.kill(0))
    fleet.run()
    assert [loss.rollout for each in job.reports.values() for loss in each.source.lost] == [EVERY_ROLLOUT]


def test_a_worker_that_returns_in_time_keeps_its_draws():
    fleet = AgentFleet([2] * 3, "rollout", coin(20, 30))
    job = fleet.submit(shards=4, rollouts_per_shard=1)
    fleet.at(2, lambda: fleet.cut_off.add(0))
    fleet.at(12, fleet.cut_off.clear)
    assert fleet.run().rollouts > 4 and not losses_of(job) and mean_of(job) == fleet.first_mean(job)


@pytest.mark.parametrize("dies", [False, True])
def test_starts_that_a_new_scheduler_cannot_see_are_unknown(dies):
    fleet = AgentFleet([4] * 5, "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=20, rollouts_per_shard=1)
    fleet.at(5, lambda: (dies and fleet.kill(0), fleet.move_scheduler()))
    assert fleet.run() and losses_of(job) == Counter(unaccounted=4 * dies)


@pytest.mark.parametrize(
    ("scale", "min_coverage", "waits"), [(1, 0.98, False), (1, 1, True), (7, 0.98, True)]
)
def test_a_job_closes_without_an_overdue_draw_if_it_has_a_range_and_the_coverage(scale, min_coverage, waits):
    usual = coin(0.2, 0.4)
    fleet = AgentFleet(
        [8] * 4, "rollout", except_first([(7, 3)], (1.0, 50), lambda *_: (scale * usual()[0], 0.3))
    )
    job = fleet.submit(shards=50, rollouts_per_shard=10, min_coverage=min_coverage)
    assert fleet.run() and (job.closed_at > 50) == waits
    assert (job.reports[7].unscored, losses_of(job)) == (not waits, Counter(overdue=not waits))


@pytest.mark.parametrize("function", FUNCTIONS[:2])
def test_a_crash_loses_one_draw_and_keeps_the_shards_other_scores(function):
    fleet = AgentFleet([1] * 3, function, except_first([(2, 3)], (None, 1), coin()))
    job = fleet.submit(shards=9, rollouts_per_shard=6)
    fleet.run()
    assert [(loss.rollout, loss.cause) for loss in job.reports[2].source.lost] == [(3, "crashed")]
    scores = unpack_scores(job.reports[2].source.scores)
    assert all(scores[at] == fleet.first_draws[job.id][2, at][0] for at in (0, 1, 2, 4, 5))
    assert result_of(job).redrawn == {"crashed": 1}


def test_a_rollout_that_always_fails_is_unscored_and_its_shard_counts():
    fleet = AgentFleet(
        [2] * 3, "rollout", lambda _, given, at: (None if (given.shard, at) == (2, 3) else 1.0, 1)
    )
    job = fleet.submit(shards=9, rollouts_per_shard=6)
    assert fleet.run().rollouts == 54 + 2 and job.reports[2].unscored == 1


def test_a_failing_worker_costs_few_first_draws():
    fleet = AgentFleet([1] * 5, "rollout", lambda worker, *_: (1.0, 1) if worker else (None, 0.01))
    job = fleet.submit(shards=100, rollouts_per_shard=4)
    assert fleet.run().trials and losses_of(job).total() <= 12 and fleet.standing("failing") == [0]


def test_under_replicate_a_copy_is_a_ready_stand_in():
    fleet = AgentFleet([1] * 2, "rollout", lambda *_: (1.0, 100))
    job = fleet.submit(shards=1, rollouts_per_shard=1, redundancy="replicate:2")
    fleet.at(90, lambda: fleet.kill(fleet.given[0][2]))
    assert fleet.run() and job.closed_at < 101 and losses_of(job) == {"crashed": 1}


@pytest.mark.slow
@pytest.mark.parametrize("repeats", [False, True])
def test_a_seeded_job_races_unless_its_copies_differ(repeats):
    random = Random(0)
    usual = lambda _, given, __: (given.shard / 100 if repeats else random.random(), 1)  # noqa: E731
    fleet = AgentFleet([4] * 8, "rollout", except_first([(7, 0)], (0.07, 50), usual))
    job = fleet.submit(shards=100, rollouts_per_shard=1, seeded=True)
    assert fleet.run() and (job.closed_at < 15) == repeats and not losses_of(job)


def test_losses_that_await_a_rerun_outlast_their_scheduler():
    fleet = AgentFleet([2] * 3, "rollout", lambda *_: (1.0, 10))
    job = fleet.submit(shards=6, rollouts_per_shard=1)
    fleet.at(2, lambda: [fleet.kill(worker, is_replaced=False) for worker in range(3)])
    for at in 12, 14:
        fleet.at(at, fleet.move_scheduler)
    fleet.at(20, lambda: fleet.join(6))
    assert fleet.run() and losses_of(job) == {"preempted": 6}


@pytest.mark.parametrize(
    ("moves_at", "causes"), [(5, {"unaccounted": 40}), (15, {"crashed": 1, "preempted": 39})]
)
def test_every_lost_draw_of_a_shard_that_ran_all_at_once_outlasts_its_scheduler(moves_at, causes):
    fleet = AgentFleet([40], "rollout", lambda *_: (1.0, 20))
    job = fleet.submit(shards=2, rollouts_per_shard=20)
    fleet.at(4.9, lambda: fleet.kill(0))
    fleet.at(moves_at, fleet.move_scheduler)
    assert fleet.run() and losses_of(job) == causes


def test_unaccounted_draws_widen_their_own_group():
    fleet = AgentFleet([8], "rollout", lambda _, given, __: (1.0, 100 if given.shard < 4 else 1))
    groups = {"slow": [[0, 3]], "quick": [[4, 199]]}
    job = fleet.submit(shards=200, rollouts_per_shard=1, groups=groups)
    started = []

    def lose_both():
        started.extend(shard for _, shard, _ in fleet.given if shard < 4)
        fleet.kill(0)
        fleet.move_scheduler()

    fleet.at(20.5, lose_both)
    assert fleet.run() and sum(len(job.reports[shard].source.lost) for shard in range(4)) == len(started) > 0


@pytest.mark.slow
def test_a_generator_that_cannot_replay_past_a_declared_score_is_given_up():
    fleet = AgentFleet([2] * 2, "generator", lambda *_: (1.0, 100))
    fleet.submit(shards=6, rollouts_per_shard=2, rollout_timeout_s=5, score_on_timeout=0, deadline_s=1000)
    assert fleet.run(until=900).rollouts <= 6 * 5


def test_a_race_that_was_decided_before_seeded_is_withdrawn_shows_as_a_lost_draw():
    fleet = AgentFleet([4] * 8, "rollout", except_first([(7, 0)], (0.0, 50), lambda *_: (1.0, 1)))
    usual, fleet.draw = fleet.draw, lambda *given: (1.0, 30) if given[1].shard == 8 else usual(*given)
    job = fleet.submit(shards=100, rollouts_per_shard=1, seeded=True)
    assert fleet.run(until=20) and 7 in job.reports and not losses_of(job)
    fleet.scheduler.jobs[job.id].compare_copies(8, [0], [1])
    rollouts = fleet.rollouts
    assert fleet.run().rollouts == rollouts and result_of(job).redrawn == {"overdue": 1}


@pytest.mark.parametrize("copies", [2, 3])
def test_a_new_scheduler_hears_of_first_attempts_before_it_counts_their_copies(copies):
    def plan(*_):
        passes = fleet.random.random() < 0.5
        return Plan((4 if passes else 10) + fleet.random.random(), RECORDS[20 * passes], [])

    fleet = Fleet([Machine(8 * copies) for _ in range(12)], plan)
    job = fleet.submit(shards=64, redundancy=f"replicate:{copies}", rollouts_per_shard=1)
    fleet.at(6, fleet.move_scheduler)
    assert fleet.run(until=30) and job.closed_at
    assert not any(report.attempt for report in job.reports.values())


def redo_worker(fleet, job, worker):
    job.without.append(worker)
    job.redo_workers([worker])
    fleet.announce(job)


@pytest.mark.parametrize("moves", [False, True])
def test_a_sound_workers_lost_draw_outlasts_the_redo_of_its_stand_in(moves):
    usual = lambda _, given, __: (1.0, 1 if given.shard else 30)  # noqa: E731
    fleet = AgentFleet([1] * 4, "rollout", except_first([(2, 0)], (None, 1), usual))
    job = fleet.submit(shards=8, rollouts_per_shard=1)
    if moves:
        fleet.at(10, fleet.move_scheduler)
    fleet.at(20, lambda: redo_worker(fleet, job, job.reports[2].source.worker))
    assert fleet.run() and job.reports[2].generation and losses_of(job) == {"crashed": 1}


@pytest.mark.parametrize("dies", [False, True])
@pytest.mark.parametrize(("singly", "unknown"), [(False, 6), (True, 2)])
def test_draws_that_were_never_saved_are_unknown_if_their_worker_goes_with_the_scheduler(
    dies, singly, unknown
):
    """Saved singly, a shard's later draws are dropped because of its first, whatever their own outcomes."""
    fleet = AgentFleet([2], "generator", lambda *_: (1.0, 1))
    job = fleet.submit(shards=2, rollouts_per_shard=3)
    job.takes_rollouts = singly
    fleet.at(1, lambda: setattr(job, "down_until", 10))
    fleet.at(9, lambda: (dies and fleet.kill(0), fleet.move_scheduler()))
    assert (
        fleet.run()
        and job.closed_at
        and Counter(result_of(job).redrawn) == Counter(unaccounted=unknown * dies)
    )


@pytest.mark.parametrize(("declared", "scores"), [(0, [1, 1, 0]), (None, [1, 1])])
@pytest.mark.slow
def test_a_generators_scores_and_losses_are_saved_though_one_rollout_always_times_out(declared, scores):
    fleet = AgentFleet([1] * 3, "generator", lambda _, given, at: (1.0, 9 if given.shard == at == 2 else 1))
    job = fleet.submit(shards=3, rollouts_per_shard=4, rollout_timeout_s=5, score_on_timeout=declared)
    assert fleet.run(until=100) and [one.scores[0] for one in job.rollouts[2].values()] == scores
    lost = {(at, loss.cause) for at, one in job.pending.get(2, {}).items() for loss in one.lost}
    assert job.map_ended and lost == ({(2, "timeout")} if declared is None else set())


def test_a_draw_that_the_deadline_cuts_off_is_lost_if_its_shards_other_scores_count():
    fleet = AgentFleet([8], "rollout", lambda _, given, at: (7.0, 1000 if given.shard == at == 1 else 40))
    job = fleet.submit(shards=4, rollouts_per_shard=2, deadline_s=100, min_coverage=0.5, redundancy="none")
    fleet.run(until=99.9)
    assert list(job.rollouts[1]) == [0] and [loss.cause for loss in job.pending[1][1].lost] == ["overdue"]


def test_a_lone_death_is_not_blamed_on_a_rollout_that_is_unknown_already():
    fleet = AgentFleet([1, 2], "rollout", lambda *_: (1.0, 100))
    job = fleet.submit(shards=2, rollouts_per_shard=1, redundancy="none")
    fleet.at(40, lambda: fleet.kill(0, is_replaced=False))
    fleet.at(60, lambda: fleet.kill(1))
    fleet.run()
    causes = sorted([loss.cause for loss in report.source.lost] for report in job.reports.values())
    assert causes == [["crashed"], ["crashed", "preempted"]]
