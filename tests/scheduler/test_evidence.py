"""Workers that score wrongly. `benchmarks.scheduler_evidence` measures the test's power and its
false alarms."""

import math
import statistics
from collections import Counter
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from clippool.model.fleet import Verdict
from clippool.model.spec import Metric
from clippool.protocol.reports.sources import Folds
from clippool.protocol.reports.values import Reports
from clippool.scheduler import checks, evidence, judge, lengths, ranks, record_list
from clippool.scheduler.tables import JOB_MARKS
from clippool.scheduler.trials import FIRST_REPLAY
from tests.known_issues.scheduled import one_broken_of_few
from tests.scheduler.evaluations import result_of
from tests.scheduler.fleet import Run, error
from tests.scheduler.forms import Forms
from tests.scheduler.suspects import Faulty, Wave, convicted, counted_workers, mean_of, replays_in
from tests.scheduler.world import World

pytestmark = pytest.mark.slow


def fleet_of(slots, run_of, form="rollout", seed=0, teams=(), turn_s=0.1):
    """`run_of(worker, held, random)` gives a draw's score and its seconds, or its `Run`."""

    def task(held, random):
        run = run_of(int(held.worker.info.name), held, random)
        return run if isinstance(run, Run) else Run(run[1], (float(run[0]),))

    world = Forms(task, seed, is_checked=False, turn_s=turn_s)
    for at, count in enumerate(slots):
        world.worker(count, str(at), form, team=dict(enumerate(teams)).get(at))
    world.run(1)
    return world


def zeros_from(broken, rate=0.7):
    return lambda worker, _, random: (worker != broken and random.random() < rate, random.uniform(0.5, 1.5))


def winnings(scores, whose=None):
    scores = np.array(scores, float)
    whose, zeros = np.arange(len(scores)) if whose is None else np.array(whose), np.zeros(len(scores), int)
    return ranks.winnings(zeros, scores, zeros - 1e50, zeros + 1e50, whose, whose.max() + 1)


@pytest.mark.parametrize(
    "values", [[0, 0, 0], [0, 0, 0, 1], [1, 2, 1e49, 2], np.arange(100) % 7, [0, math.nan, 1]]
)
def test_every_bet_is_fair_whatever_the_scores(values):
    paid = np.exp(winnings(values)).mean(0)
    is_cautious = (abs(ranks.WAYS) == 2) & np.isnan(values).any()  # the bets on scatter
    assert paid[:, ~is_cautious] == pytest.approx(1, rel=1e-5) and (paid[:, is_cautious] < 1).all()


def test_a_sound_worker_wins_no_more_often_than_its_odds_say():
    random, whose = np.random.default_rng(0), [0, 0, 0, 1, 2, 3]
    won = np.array([sum(winnings(random.random(6), whose)[0, 0] for _ in range(8)) for _ in range(300)])
    assert 0 < (won > math.log(2)).sum(0).max() <= 300 / 2


def test_scores_that_are_missing_convict_nobody():
    """One worker's passes time out, or are still running."""
    scores = [
        [0 if own % 2 else math.nan, *np.unpackbits(np.uint8(others))[-2:]]
        for own in range(2)
        for others in range(4)
    ]
    won = 50 * sum(winnings(one) for one in scores)[0]
    assert won.min(0).max() < 1 < checks.CONVICTED < won.max()


# Convictions


@pytest.mark.parametrize(("fault", "most_shards"), [("zeros", 25), ("+1 sd", 70), ("x0.7", 70)])
def test_a_tenth_of_a_new_fleet_is_caught_before_any_job_closes(fault, most_shards):
    wave = Wave(fault=fault, broken=4).run()
    assert statistics.median(wave.delays) <= most_shards and convicted(wave.world) == [0, 1, 2, 3]
    assert counted_workers(wave.world) == set(range(4, 40)) and wave.jobs[0].convicted == set("0123")
    assert len(wave.world.starts) < 1.07 * 40 * 200


def test_a_large_fleets_jobs_are_weighed_a_few_at_a_time(monkeypatch):
    def weigh(state, only, now):
        held, (count, weighed) = len(state.records), real(state, only, now)
        shares.extend([count / held] if held > 4 * judge.RECORDS_A_TURN else [])
        return count, weighed

    shares, real = [], evidence.weigh
    monkeypatch.setattr(judge, "RECORDS_A_TURN", 50)
    monkeypatch.setattr(record_list, "CHUNK", 50)
    monkeypatch.setattr(evidence, "weigh", weigh)
    world = World(lambda held, random: Run(random.expovariate(1), (random.random() < 0.5,)))
    world.worker(8, "wrong", task=lambda held, random: Run(random.expovariate(1), (0,)))
    world.fleet(19, 8)
    for owner in range(20):
        world.submit(50, 8, owner=str(owner))
    world.finish()
    assert shares and max(shares) < 0.5 and [one.worker for one, _ in world.convictions] == ["wrong"]


def test_a_good_record_does_not_slow_a_conviction():
    wave = Wave(fault="zeros", broken=4, breaks_at=300).run()
    assert statistics.median(wave.delays) <= 25 and min(wave.sound_shards.values()) > 130


@pytest.mark.parametrize("family", ["by task", "rare", "skewed", "groups"])
def test_sound_workers_are_not_convicted_though_some_are_slow(family):
    assert not Wave(family=family, slow=4, jobs=20).run().world.convictions


@pytest.mark.parametrize(("rollouts", "rate"), [(20, 0.5), (1, 0.5), (20, 0.0005), (20, 0)])
def test_a_sound_fleet_with_a_long_record_seldom_holds_a_job(rollouts, rate):
    def run_of(_worker, _held, random):
        return sum(random.random() < rate for _ in range(rollouts)) / rollouts, random.uniform(0.9, 1.1)

    world, held = fleet_of([4] * 64, run_of, turn_s=0.5), []
    for _ in range(60):
        world.submit(256, 1)
    while not all(job.over_at for job in world.jobs.values()):
        world.run(0.5)
        held.append(world.scheduler._state.jobs.is_held.any())
    assert not world.convictions and statistics.fmean(held[len(held) // 3 :]) < 0.15


def test_evidence_and_convictions_survive_new_leaders():
    wave = Wave(
        fault="x0.7", broken=4, jobs=20, moves_every_s=15
    ).run()  # too often for any one to see enough
    assert convicted(wave.world) == [0, 1, 2, 3] and counted_workers(wave.world) == set(range(4, 40))


def test_evidence_survives_restarts_of_its_worker():
    def restart():
        world.workers[-1].leave()
        world.worker(4, "0")
        world.at(world.now + 6, restart)

    world = fleet_of([], zeros_from(0))
    for name in "12340":
        world.worker(4, name)
    world.at(world.now + 6, restart)
    world.finish(world.submit(2000, 1))
    assert convicted(world) == [0]


def test_of_two_workers_that_differ_neither_is_convicted_and_of_three_the_odd_one():
    assert not Wave(workers=2, jobs=3, fault="zeros", broken=1).run().world.convictions
    assert convicted(Wave(workers=3, jobs=3, fault="zeros", broken=1).run().world) == [0]


@pytest.mark.parametrize("slots", [(16, 1, 1, 1, 1), (16, 128, 8), (128, 16, 8)])
def test_a_worker_with_most_of_the_slots_does_not_set_the_standard(slots):
    world = fleet_of(slots, zeros_from(0))
    world.finish(world.submit(100 * len(slots) * max(slots) // 16, 4), most_s=700)
    assert convicted(world) == [0]


@pytest.mark.parametrize("is_crowd", [False, True], ids=["few shards", "a third of the fleet"])
def test_evidence_adds_up_over_jobs(is_crowd):
    few = Faulty(jobs=((4, 20),) * 40, slots=(16,) * 8, lost_passes=1, draw_s=2, preempted=0)
    crowd = Faulty(jobs=((250, 4),) * 3, slots=(8,) * 12, lost_passes=1, draw_s=2, broken=4)
    assert (found := (crowd if is_crowd else few).run()).delay < 300 and not found.wrongly_convicted


@pytest.mark.parametrize(
    ("form", "rollouts"), [("rollout", 1), ("generator", 1), ("generator", 3), ("list", 3)]
)
def test_whole_shards_convict(form, rollouts):
    faulty = Faulty(
        "alike", form, ((600 // rollouts, rollouts),), (4,) * 6, lost_passes=1, draw_s=1, preempted=0
    )
    assert not faulty.run().false_scores and convicted(faulty.world) == [0]


def test_slower_workers_quick_outcomes_are_no_evidence(monkeypatch):
    large = Faulty(
        jobs=((600, 10),), slots=(1000,) * 3, speeds=(1, 1, 0.36), broken=0, draw_s=1.5, preempted=0
    )
    assert large.run(2).most_evidence < 10
    monkeypatch.setattr(lengths, "RIPE_HAZARD", 0.1)
    monkeypatch.setattr("clippool.scheduler.evidence.note_old", lambda *_: None)
    assert large.run(2).most_evidence > 10


@pytest.mark.parametrize("taken", [3, 6])
def test_a_wave_that_takes_the_slow_outcomes_makes_no_suspect(taken):
    def run_of(_worker, _held, random):
        return (passes := random.random() < 0.5), (1 if passes else 5) * random.uniform(0.7, 1.3)

    world = fleet_of([64] * 6, run_of)
    world.submit(250, 4)
    world.run(3)
    for worker in world.workers[:taken]:
        worker.die()
        world.worker(64, str(len(world.workers)))
    assert world.finish() and not replays_in(world) and not world.convictions


@pytest.mark.parametrize(
    "fails", [lambda rate: rate < 0.3, lambda rate: 0.3 < rate < 0.7], ids=["hard", "middling"]
)
def test_a_worker_that_fails_just_some_kind_of_task_is_not_convicted_for_the_rest(fails):
    def run_of(worker, held, random):
        rate = Random(held.shard).random()
        return (
            error(0.5)
            if not worker and fails(rate) and not held.is_trial
            else (rate, random.uniform(0.5, 1.5))
        )

    world = fleet_of([8] * 5, run_of)
    assert world.finish(world.submit(3000, 1)) and not world.convictions


# Metrics


def timed_fleet(seconds, passes=lambda worker: 0.5):
    """Thirty machines whose speeds differ by 15%, in jobs that also report their time."""

    def run_of(worker, _held, random):
        time_s = 2 * speeds[worker] * random.uniform(0.9, 1.1)
        return Run(time_s, (time_s, sum(random.random() < passes(worker) for _ in range(20)) / 20))

    speeds = np.random.default_rng(0).normal(1, 0.15, 30).tolist()
    world = fleet_of([1] * 30, run_of, turn_s=0.5)
    for _ in range(5):
        world.submit(600, 1, metrics={"success": Metric(), "seconds": Metric(**seconds)})
    world.finish(most_s=2000)
    return world


def test_machines_that_differ_in_speed_are_convicted_only_if_time_is_judged():
    assert not timed_fleet({}).convictions
    world = timed_fleet({"judge": True})
    assert {verdict.metric for verdict, _ in world.convictions} == {"seconds"} and len(world.verdicts) < 15


def test_a_worker_that_is_convicted_on_one_metric_loses_all_its_scores():
    world = timed_fleet({}, lambda worker: 0.5 * (worker > 0))
    [(verdict, _)] = world.convictions
    assert (verdict.worker, verdict.reason) == ("0", "its success was lower than other workers'")
    assert counted_workers(world) == set(range(1, 30))
    assert b"success" not in world.scheduler.judge.take_table()[0]


@pytest.mark.parametrize("is_judged", [False, True])
def test_stored_evidence_counts_once_its_metric_is_judged(is_judged):
    """It is stored under that metric's digest."""
    world = fleet_of([4] * 4, lambda _worker, _held, random: Run(0.5, (random.random(), random.random())))
    accounts = world.scheduler._state.accounts
    page = accounts.page("own-metric", np.zeros(0))
    accounts.evidence[accounts.row(("0", None)), page] = 40
    accounts.shards[accounts.row(("0", None))] = 1
    world.new_leader()
    world.finish(world.submit(50, 1, metrics={"first": Metric(), "own-metric": Metric(judge=is_judged)}))
    assert b"own-metric" not in world.table and convicted(world) == [0] * is_judged


# Checks, and the jobs that wait for them


def half_broken(world_seed=0, **spec):
    world = fleet_of(
        [1] * 8, lambda w, _, random: (random.random() < (0.6 if w else 0.3), 0.2), "generator", world_seed
    )
    job = world.submit(32, 100, **spec)
    world.finish()
    return world, job


def test_a_worker_that_fails_half_its_passes_is_convicted_within_400_rollouts():
    world, job = half_broken()
    assert convicted(world) == [0] and sum(not one.is_trial for one in world.workers[0]._own) <= 400
    assert job.convicted == {"0"} and mean_of(job) == pytest.approx(0.6, abs=0.025)


def test_a_job_that_allows_no_copies_is_not_replayed():
    assert not replays_in(half_broken(redundancy="none")[0])


def test_false_alarms_convict_nobody_and_keep_to_their_budget(monkeypatch):
    monkeypatch.setattr(checks, "SUSPECTED", -5)
    monkeypatch.setattr(checks, "LEAST_SUSPECTED", 0)
    monkeypatch.setattr(checks, "FREE_DRAWS", 0)
    faulty = Faulty(
        "all or nothing", jobs=((30, 10),) * 12, slots=(8,) * 9, speeds=(1, 0.5, 2), broken=0, draw_s=2
    )
    assert not (found := faulty.run()).wrongly_convicted and 0 < found.replays < 1500


def test_one_impossible_task_raises_no_alarm():
    def run_of(_worker, held, random):
        return held.shard and random.random() < 0.95, 0.2

    world = fleet_of([1] * 8, run_of, "list")
    assert world.finish(world.submit(65, 50)) and not replays_in(world)


def one_of_three_scores_zeros(shards, seed=0):
    world = fleet_of(
        [1] * 3, lambda w, _, random: (0, 0.04) if w == 2 else (random.random(), 0.15), "generator", seed
    )
    job = world.submit(shards, 5, redundancy="replicate:2")
    world.finish()
    return world, job


@pytest.mark.parametrize(
    ("shards", "seed"), [(40, 0), (60, 0), (60, 1), (60, 2), (60, 3), (100, 0), (150, 0)]
)
def test_a_fleets_only_job_does_not_close_with_a_quick_broken_worker_that_ran_much_of_it(shards, seed):
    world, job = one_of_three_scores_zeros(shards, seed)
    assert convicted(world) == [2] and counted_workers(world) == {0, 1}
    assert mean_of(job) == pytest.approx(0.5, abs=0.06) and result_of(job).coverage == 1


def test_most_small_jobs_of_a_new_fleet_of_three_close_without_its_broken_worker():
    runs = [one_broken_of_few(seed, 3, 30) for seed in range(10)]
    assert sum(covers for _, covers in runs) >= 8 and abs(statistics.fmean(bias for bias, _ in runs)) < 1


def test_a_dozen_zeros_in_a_new_fleet_of_five_are_checked():
    assert abs(statistics.fmean(one_broken_of_few(seed, 5, 30)[0] for seed in range(12))) < 0.4


def test_a_quick_broken_worker_is_found_after_a_wave_that_took_all_the_others():
    def run_of(worker, _held, random):
        return (passes := worker and random.random() < 0.5), (6 if passes else 1) * random.lognormvariate(
            0, 0.3
        )

    world = fleet_of([250] * 6, run_of)
    job = world.submit(150, 10)
    world.run(2.5)
    for worker in world.workers[1:]:
        worker.die()
        world.worker(250, str(len(world.workers)))
    assert world.finish() and result_of(job).estimate == pytest.approx(0.5, abs=0.03)


def waiting_job(heals=False, replay_s=0, **spec):
    """All of it has run, and it waits for the check of worker 2. That scores zeros, or `heals` in time."""

    def run_of(worker, held, random):
        if replay_s and held.is_trial:
            return 0, replay_s
        return (
            (random.random() * heals * (held.draw >= FIRST_REPLAY), 0.5)
            if worker == 2
            else (random.random(), 1.5)
        )

    world = fleet_of([8] * 3, run_of, "generator")
    job = world.submit(32, 5, **spec)
    world.until(lambda: "cross-check" in (world.scheduler.waiting_for(job.token) or ""), 100)
    return world, job


def test_a_job_that_waits_has_saved_every_score_and_pays_for_its_check():
    world, job = waiting_job()
    world.run(0.2)
    assert len(job.counted()) == 160 and not job.over_at
    assert world.finish() < 100 and job.convicted == {"2"}
    assert sum(job.notes.total([]).rollouts_run.values()) >= replays_in(world) > 0


def test_a_job_that_waits_for_a_check_closes_once_the_suspect_is_cleared():
    world, _ = waiting_job(heals=True)
    assert world.finish() < 100 and not world.convictions


def test_a_job_waits_for_no_check_past_half_of_its_deadline():
    world, job = waiting_job(deadline_s=30, replay_s=100)
    assert world.finish() and 14.9 <= job.over_at - job.accepted_at < 16


def test_a_job_waits_for_no_check_that_has_lost_its_controls():
    world, _ = waiting_job()
    for worker in world.workers[1:]:
        worker.die()
    assert world.finish() < 60


def test_a_new_leader_holds_the_job_and_checks_again():
    world, job = waiting_job()
    world.run(1)
    world.new_leader(0.2)
    assert world.finish() and job.convicted == {"2"}


def test_a_check_holds_only_the_jobs_that_its_worker_has_moved():
    world, job = waiting_job()
    other = world.submit(4, 1, without_workers=["2"], owner="other")
    assert world.finish(other) < 4 and not job.over_at


@pytest.mark.parametrize("most", [6, 1000])
@pytest.mark.parametrize("is_named", [False, True])
def test_a_check_keeps_to_its_jobs_limit(is_named, most):
    world, running = fleet_of([2] * 4, zeros_from(0, 0.6), "generator"), Counter()
    job = world.submit(20, 50, **{"limits": ("x",)} if is_named else {"max_running": most})
    while not job.over_at:
        world.call("allow", "x", most, world.now + 10)
        world.step()
        running[
            sum(one.began_at <= world.now < one.ended_at for one in world.starts[-200:])
        ] += not world.verdicts
    assert job.convicted == {"0"} and replays_in(world) and max(+running) == min(most, 8)


# Teams


def is_dealt(verdict, owner=None, name="w", **info):
    world = Forms()
    worker = world.worker(name=name, **info)
    world.call(
        "set_verdicts", [replace(Verdict(worker="w", kind="convicted", reason="", task="t:run"), **verdict)]
    )
    world.submit(owner=owner)
    world.run(0.5)
    return bool(worker.seats)


def test_two_teams_may_use_one_name_for_one_task():
    assert is_dealt({"team": "red"}, "blue", team="blue") and not is_dealt({"team": "red"}, "red", team="red")


@pytest.mark.parametrize("kind", ["banned", "convicted"])
def test_a_verdict_keeps_out_no_other_worker_of_its_machine(kind):
    assert [is_dealt({"kind": kind}, name=name, zone="box") for name in ("w", "w-2")] == [False, True]


def test_a_teams_conviction_keeps_no_namesake_from_jobs_with_no_owner():
    assert is_dealt({"team": "red"})


@pytest.mark.parametrize("team", ["a", "a,b,c", "a,c"])
def test_a_conviction_still_holds_for_its_teams_when_the_workers_token_serves_others(team):
    assert not is_dealt({"team": "a,b"}, "a", team=team) and is_dealt({"team": "a,b"}, "c", team="a,c")


@pytest.mark.parametrize("team", ["blue", None])
def test_a_token_that_poses_as_another_worker_gets_only_its_own_convicted(team):
    world = fleet_of([], lambda _, held, random: (held.worker is not world.workers[0] and random.random(), 1))
    for at in range(8):
        world.worker(1, str(at % 4), team="red" if at < 4 else team, run_id="same")
    world.finish(world.submit(400, 1, "red"))
    assert [(one.worker, one.team) for one, _ in world.convictions] == [("0", "red")]
    world.new_leader()
    world.workers[0].leave()
    world.finish(blue := world.submit(100, 1, "blue"))
    assert sum(row.runner == world.workers[4].key for row in blue.counted().values()) >= 24


def outvoted_in_a_job_of_red(team, is_unlike=lambda world: True):
    """Workers 0 to 2 have this team. Red's own seven score lower, for as long as `is_unlike`."""

    def run_of(worker, _held, random):
        return (random.randint(0, 5) + 12 * (worker < 3 or not is_unlike(world))) / 20, 1

    world = fleet_of([4] * 10, run_of, teams=[team] * 3 + ["red"] * 7, turn_s=0.2)
    world.finish(red := world.submit(1000, 1, "red"))
    assert red.convicted
    return world


@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize(("team", "owner"), [(None, "blue"), (None, None), ("blue,red", "blue")])
def test_a_teams_workers_convict_others_only_for_its_own_jobs(team, owner, moves):
    world = outvoted_in_a_job_of_red(team)
    if moves:
        world.new_leader()
    other, red = (world.submit(60, 1, one) for one in (owner, "red"))
    assert world.finish() and not other.convicted
    assert counted_workers(world, other) >= {0, 1, 2} and counted_workers(world, red).isdisjoint({0, 1, 2})


def test_such_a_conviction_ends_by_probation():
    world = outvoted_in_a_job_of_red(None, lambda world: len(world.jobs) == 1)
    world.submit(8000, 1, "red")
    world.until(lambda: not world.verdicts)


@pytest.mark.parametrize(
    ("workers", "score"),
    [(4, None), (5, None), (9, None), (6, 0.02), (6, 0.5)],
    ids=["of 4", "of 5", "of 9", "too little scatter", "too much"],
)
def test_a_broken_shared_worker_beside_a_teams_own_counts_in_no_other_teams_job(workers, score):
    def run_of(worker, held, random):
        return (
            (0.5 + random.uniform(-1, 1) * (0.15 if worker else score), 1)
            if score
            else zeros_from(0)(worker, held, random)
        )

    world = fleet_of([4] * workers, run_of, teams=[None, "red"], turn_s=0.2)
    world.finish(world.submit(3000 if score else 700, 1, "red"))
    assert convicted(world)[0] == 0
    world.new_leader()
    world.finish(world.submit(200, 1, "blue"))
    assert 0 not in counted_workers(world) and ("0", None) in world.verdicts
    assert all(("scattered" in one.reason) == bool(score) for one, _ in world.convictions)


def test_no_report_is_charged_to_a_worker_whose_draws_a_verdict_stopped():
    world = fleet_of([4] * 3, lambda *_: (1, 2))
    job = world.submit(30, 1)
    world.run(1)
    world.rule(("0", None), Verdict(worker="0", kind="banned", reason=""))
    world.finish()
    folds = Folds(job.spec, Reports(draws=job.draws())).for_pooling(None)
    assert job.lost and set(map(folds.name_of, folds.rows["worker"].tolist())) == {"1", "2"}


def test_under_the_policy_none_a_banned_workers_shard_waits_until_its_call_has_stopped():
    world = fleet_of([4] * 3, lambda *_: (1, 1), "generator")
    job, banned = world.submit(6, 8, redundancy="none"), world.workers[0]
    world.run(4.5)
    shards, since, banned.is_cut_off = {one.shard for one in banned._own}, len(world.starts), True
    world.rule(("0", None), Verdict(worker="0", kind="banned", reason=""))
    world.run(1)
    assert shards and shards.isdisjoint(one.shard for one in world.starts[since:] if one.worker is not banned)
    banned.is_cut_off = False
    assert world.finish() < 15 and counted_workers(world, job) == {1, 2}


def test_a_suspect_whose_replays_all_match_those_of_its_controls_is_soon_cleared():
    def run_of(worker, held, random):
        if held.draw >= FIRST_REPLAY:  # as a task that honours its seeds
            return Random(f"{held.brief.seed} {held.rollout}").random(), 1.5
        return (0, 0.5) if worker == 2 else (random.random(), 1.5)

    world = fleet_of([8] * 3, run_of, "generator")
    job = world.submit(32, 5)
    world.until(lambda: "cross-check" in (world.scheduler.waiting_for(job.token) or ""), 100)
    assert world.finish() < 30 and not world.convictions


@pytest.mark.parametrize("seed", range(4))
def test_a_broken_generator_is_not_cleared_by_losing_the_bold_bet_that_its_shards_won(seed):
    assert convicted(half_broken(world_seed=seed)[0]) == [0]


def with_a_stored_suspect(run_of, level=11):
    """Worker 0 is suspected of low scores, among six of 32 slots."""
    world = fleet_of([32] * 6, run_of)
    accounts = world.scheduler._state.accounts
    row, page = accounts.row(("0", None)), accounts.page("", np.zeros(0))
    accounts.evidence[row, page, :, ranks.TILTS.tolist().index(-0.5)] = level
    accounts.relevel(np.array([row]))
    return world


@pytest.mark.parametrize("is_broken", [False, True])
def test_a_check_runs_beside_its_jobs_last_draws_and_waits_for_no_late_replay(is_broken):
    def run_of(worker, held, random):
        is_late = (held.rollout, held.draw) == (0, 0) or (held.is_trial and random.random() < 0.01)
        return (worker or not is_broken) and random.random() < 0.5, 40 if is_late else random.uniform(1, 2)

    world = with_a_stored_suspect(run_of)
    world.submit(10, 4, min_coverage=1.0)
    world.run(12)
    assert replays_in(world) and not checks.are_suspects(world.scheduler._state).any()
    assert convicted(world) == [0] * is_broken and world.finish() < 31


def test_a_broken_shared_worker_is_convicted_for_all_teams_by_one_teams_job():
    world = fleet_of([4] * 5, zeros_from(0), teams=[None, "red"], turn_s=0.2)
    world.finish(world.submit(700, 1, "red"))
    assert ("0", None) in world.verdicts


def test_a_job_that_waits_for_a_verdict_to_spread_goes_on_in_the_next_turn():
    world = World(turn_s=0.01)
    world.fleet(3)
    for _ in range(5):
        job, world.scheduler.judge.pauses = world.submit(2, 1), 1
        world.until(lambda job=job: len(job.counted()) == 2)
        world.run(world.random.random())
        assert not job.over_at
        world.scheduler.judge.pauses = 0
        assert world.finish(job) < 0.12


def test_records_come_back_once_each_with_the_rest_of_their_shard(monkeypatch):
    monkeypatch.setattr(record_list, "MAX_UNSORTED", 100)
    random, held, sizes = np.random.default_rng(0), record_list.RecordList(), np.array([0, 40, 10**6, 50_000])
    records = np.zeros(3000, record_list.RECORD)
    records["job"], records["worker"], records["score"] = *random.integers(1, 4, (2, 3000)), range(3000)
    records["shard"] = random.integers(sizes[records["job"]] // 10)
    records["bin"] = record_list.bin_of(records["job"], records["shard"], 10)
    for piece in np.split(records, 100):
        held.add(piece)
    parts, is_last = [held.take(record_list.Part.of_jobs(np.arange(4) == 3, sizes))], False
    assert sorted(parts[0]["score"]) == np.flatnonzero(records["job"] == 3).tolist()
    while not is_last:
        part, is_last = held.next_part(100)
        parts.append(held.take(part))
    shards = [set(one[["job", "shard"]].tolist()) for one in parts]
    assert sorted(np.concatenate(parts)["score"]) == list(range(3000)) and len(parts) > 10
    assert sum(map(len, shards)) == len(set.union(*shards)) and not len(held) and not len(held.workers())


def test_a_job_waits_for_its_suspect_though_a_later_job_has_taken_its_marks():
    world = with_a_stored_suspect(lambda worker, _, random: (random.random() < 0.5, 2 if worker else 1))
    job = world.submit(10, 4, max_running=40)
    world.run(1.6)
    for _ in range(JOB_MARKS):
        world.submit(1, 1, owner="other", without_workers=["0"])
    assert not replays_in(world) and world.finish(job) and replays_in(world)


def test_a_job_waits_for_a_suspect_that_is_a_large_share_of_the_workers_of_its_affinity():
    world = with_a_stored_suspect(lambda _, __, random: (random.random() < 0.5, 1), 16)
    world.submit(30, 6, affinity="model", max_running=180)
    world.until(lambda: len(world.starts) == 180)
    world.worker(4000, "6")
    assert not replays_in(world) and world.finish() and replays_in(world)


def test_a_new_fleet_of_a_few_sound_workers_is_seldom_checked():
    def is_checked(seed):
        world = fleet_of([2] * 4, zeros_from(None, 0.5), seed=seed, turn_s=0.25)
        return world.finish(world.submit(20, 4), world.submit(20, 4)) and replays_in(world) > 0

    assert sum(map(is_checked, range(20))) <= 3
