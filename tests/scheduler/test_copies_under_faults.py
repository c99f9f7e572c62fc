"""Every policy, `seeded` and limits together, with the real workers' logic and random faults."""

from random import Random

import pytest

from tests.scheduler.agents import FORMS, LATER, Agents
from tests.scheduler.scripts import result_of
from tests.scheduler.test_seeded import is_withdrawn


def history(seed):
    random = Random(seed)
    mean_s, repeats, slow = random.choice([0.1, 0.5, 2]), random.random() < 0.5, random.choice([1, 1, 20])

    def draw(worker, *which):
        score = Random(str(which[: 3 - repeats])).random()
        seconds = mean_s * (0.1 + 3 * random.random() ** 3) * (slow if worker == 1 else 1)
        return random.choices([score, None, LATER], [97, 2, 1])[0], seconds

    world = Agents([random.choice([1, 2, 5]) for _ in range(4)], random.choice(FORMS), draw, seed, turn_s=0.1)
    fields = {"seeded": random.random() < 0.7, "max_running": random.choice([None, 4]), "max_attempts": 9}
    policy = random.choice(["hedge", "replicate:2", "replicate:3", "parity:2+1"])
    job = world.submit(random.randint(1, 16), random.choice([1, 3, 8]), redundancy=policy, **fields)

    def cut_off(worker):
        worker.is_cut_off = True
        world.at(world.now + random.choice([1, 3, 9]), setattr, worker, "is_cut_off", False)

    def lead(_):
        world.new_leader(random.choice([0, 0.5]))

    faults = [lambda worker: world.kill(worker.number), lead, lambda _: world.load(job), cut_off]
    for _ in range(random.randint(1, 6)):
        world.after(
            random.uniform(0, 20) * mean_s, lambda: random.choice(faults)(random.choice(world.workers))
        )
    world.finish(most_s=3000)
    return world, job, repeats


@pytest.mark.parametrize("seed", range(16))
def test_each_lost_draw_is_listed_unless_the_job_is_still_seeded(seed):
    world, job, repeats = history(seed)
    assert not (repeats and is_withdrawn(job))
    scored = {rollout for rollout, score in job.scores().items() if score is not None}
    lost = {row.rollout for row in job.lost}
    if len(scored) == job.size:
        listed = sum((result_of(job).redrawn or {}).values())
        assert listed == (0 if job.spec.seeded and not is_withdrawn(job) else len(lost))
    world.run(10)
    assert not (world.scheduler._state.families.count or len(world.scheduler._state.waivers.peek()))
