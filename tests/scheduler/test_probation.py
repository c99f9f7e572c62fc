"""A convicted worker returns only if the shards that convicted it no longer show its fault."""

from random import Random

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from clippool.model.fleet import Verdict
from clippool.model.spec import Metric
from tests.scheduler.fleet import Run, error
from tests.scheduler.suspects import Wave, convicted, counted_workers, replays_in
from tests.scheduler.test_evidence import fleet_of

pytestmark = pytest.mark.slow
CONVICT = "0", None


def convicted_on_swe(then, form="rollout", per_shard=1, **spec):
    """Worker 0 scores the first job zero. Later it runs that job as `then()` says, or else soundly."""

    def run_of(worker, held, _random):
        sound = Random(f"{held.brief.id} {held.rollout}").randint(5, 15) / 20, 1
        if worker or held.brief.id != "job-0":
            return sound
        return (then() or sound) if len(world.jobs) > 1 else zeros()

    world = fleet_of([4] * 5, run_of, form, turn_s=0.25)
    world.finish(world.submit(400, per_shard, params="swe", **spec))
    assert list(world.verdicts) == [CONVICT]
    return world


def zeros():
    return 0, 1


def mended():
    return None


def is_out_after(world, shards=1500, **spec):
    job = world.submit(shards, 1, **spec)
    world.until(lambda: job.over_at or not world.verdicts)
    return CONVICT in world.verdicts


@pytest.mark.parametrize("moves", [False, True])
@pytest.mark.parametrize("then", [zeros, mended])
def test_a_suite_that_only_params_tell_apart_frees_only_a_mended_worker(then, moves):
    world = convicted_on_swe(then)
    if moves:
        world.new_leader()
    assert is_out_after(world, params="math") == (then is zeros) and replays_in(world)


@pytest.mark.parametrize("form", ["generator", "list"])
@pytest.mark.parametrize("then", [zeros, mended])
def test_a_shard_function_replays_whole_shards(then, form):
    assert is_out_after(convicted_on_swe(then, form, 2)) == (then is zeros)


@pytest.mark.parametrize("then", [zeros, mended])
def test_a_later_jobs_groups_do_not_matter_and_a_verdicts_digests_find_its_metric(then):
    world = convicted_on_swe(then, groups={"swe": [(0, 399)]}, metrics={"own-metric": Metric()})
    world.new_leader()
    assert world.verdicts[CONVICT].has_digests
    groups = {"swe": [(0, 4)], "math": [(5, 1499)]}
    assert is_out_after(world, params="swe", groups=groups) == (then is zeros)


@pytest.mark.parametrize("run", [error(1), Run(1e6)])
def test_a_worker_that_cannot_replay_its_job_does_not_pass_and_gives_no_other_a_replay(run):
    world = convicted_on_swe(lambda: run, deadline_s=50)
    since = len(world.starts)
    assert is_out_after(world, params="next checkpoint")
    assert {one.worker.info.name for one in world.starts[since:] if one.is_trial} == {"0"}


@pytest.mark.parametrize("then", [zeros, mended])
def test_one_failed_replay_decides_nothing(then):
    runs = [error(1)]
    assert is_out_after(convicted_on_swe(lambda: runs.pop() if runs else then())) == (then is zeros)


@pytest.mark.parametrize(
    "change", [{"task": "other"}, {"metric": "cost"}, {"exhibit": UNSET}, "params", "job"]
)
def test_only_the_task_metric_and_job_that_convicted_can_free_it(change):
    world = convicted_on_swe(mended)
    if isinstance(change, str):
        change = {"exhibit": replace(world.verdicts[CONVICT].exhibit, **{change: "another"})}
    world.verdicts[CONVICT] = replace(world.verdicts[CONVICT], **change)
    world.new_leader()
    assert is_out_after(world)


@pytest.mark.parametrize(("sound_rate", "own_rate"), [(0.5, 0.5), (0.2, 0.2), (0.9, 0.5)])
def test_fresh_controls_judge_it_though_the_model_changes_and_seeds_are_ignored(sound_rate, own_rate):
    def run_of(worker, _held, random):
        rate = (sound_rate if worker else own_rate) if len(world.jobs) > 1 else 0.5 * bool(worker)
        return sum(random.random() < rate for _ in range(20)) / 20, 1

    world = fleet_of([4] * 5, run_of, turn_s=0.25)
    world.finish(world.submit(400, 1))
    assert convicted(world) == [0] and is_out_after(world, params="math") == (own_rate != sound_rate)


def test_no_worker_of_another_team_reruns_the_job_that_convicted():
    teams = [None] * 5 + ["blue"] * 2
    world = fleet_of([4] * 7, lambda w, _, random: (w and random.random(), 1), teams=teams, turn_s=0.25)
    world.finish(red := world.submit(400, 1, "red"))
    assert is_out_after(world) and replays_in(world)
    assert {int(one.worker.info.name) for one in world.starts if one.brief.id == red.id} == set(range(5))


def test_a_mended_worker_returns_by_replays_that_never_count():
    wave = Wave(fault="zeros", broken=1, mended_at=150, jobs=60).start()
    wave.world.run(150)
    assert replays_in(wave.world) and CONVICT in wave.world.verdicts and 0 not in counted_workers(wave.world)
    wave.world.finish()
    assert not wave.world.verdicts and 0 in counted_workers(wave.world)


def test_a_ban_has_open_jobs_redone_and_gives_no_probation():
    world = convicted_on_swe(mended)
    world.rule(("0", "red"), replace(world.verdicts[CONVICT], team="red"))
    world.rule(CONVICT, Verdict(worker="0", kind="banned", reason=""))
    job, since = world.submit(1000, 1), replays_in(world)
    world.until(lambda: 3 in counted_workers(world, job))
    world.rule(("3", None), Verdict(worker="3", kind="banned", reason=""))
    assert world.finish() and counted_workers(world, job) == {1, 2, 4} and replays_in(world) == since


def test_a_probation_waits_for_an_open_job_and_is_listed():
    world = convicted_on_swe(mended)
    world.run(5)
    since = replays_in(world)
    world.run(30)
    assert replays_in(world) == since and world.scheduler.statuses(world.now)
    world.submit(1500, 1)
    world.until(lambda: "probation" in {one.standing for one in world.scheduler.statuses(world.now)}, 30)
