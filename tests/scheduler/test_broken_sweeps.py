"""A checkpoint or a benchmark that always fails holds up no other job of its sweep."""

import pytest

from tests.scheduler.sweeps import Fleet, scores_in


def sweep_of(is_broken, models=12, on=range(3), is_proven=False):
    """`is_broken(model, benchmark)` may change with time. A load takes 5 s, and so does a job."""

    def draw(worker, *_):
        fails = worker in on and is_broken(*map(int, world.running.labels.values()))
        return (None, 0.01) if fails else (1.0, 1.0)

    world = Fleet([8] * 3, "rollout", draw, turn_s=0.1)
    world.run(3)
    if is_proven:
        world.prove()
    jobs = {
        (model, at): world.of_model(f"m{model}", 10, 4, labels={"1": str(model), "2": str(at)})
        for model in range(models)
        for at in range(4)
    }
    return world, jobs


@pytest.mark.parametrize(
    ("is_broken", "most_loads"),
    [(lambda model, _: model == 1, 36), (lambda _, at: at == 0, 42), (lambda _, at: at == 3, 42)],
    ids=["a checkpoint", "the first benchmark", "the last benchmark"],
)
def test_the_sound_jobs_of_a_sweep_end_with_few_loads(is_broken, most_loads):
    world, jobs = sweep_of(is_broken)
    sound = [job for key, job in jobs.items() if not is_broken(*key)]
    world.until(lambda: all(job.over_at for job in sound), 200)
    assert all(scores_in(job) == 40 and not job.lost for job in sound)
    assert len(world.loads) <= most_loads


def test_a_checkpoint_that_is_repaired_is_run_while_others_still_wait():
    broken = {0}
    world, jobs = sweep_of(lambda model, _: model in broken, models=48)
    world.run(60)
    broken.clear()
    world.until(lambda: all(jobs[0, at].over_at for at in range(4)), 300)
    assert all(scores_in(jobs[0, at]) == 40 for at in range(4)) and not jobs[47, 3].over_at


def test_an_outage_that_is_shorter_than_a_load_costs_none():
    outage = []
    world, _ = sweep_of(lambda *_: bool(outage), models=6, is_proven=True)
    world.run(7)
    outage.append(True)
    world.run(2)
    outage.clear()
    world.finish()
    assert len(world.loads) <= 2 * 6 + 1


@pytest.mark.parametrize(("model", "on"), [(0, [1, 2]), (4, [0, 1])])
def test_a_checkpoint_that_two_workers_fail_reaches_the_third(model, on):
    world, jobs = sweep_of(lambda one, _: one == model, models=9, on=on)
    world.finish()
    assert all(scores_in(job) == 40 for job in jobs.values())
