"""A broken worker whose scores look like the others' failures stands out slowly, unless those all tie."""

from random import Random

from tests.known_issues.test_bounds import known
from tests.scheduler.sweeps import Fleet
from tests.scheduler.test_vetting import counted, sweep


def failures_counted(seed, credit):
    """One of six workers fails every draw. A failure scores up to `credit`, and a pass so much under 1."""
    random = Random(seed)

    def draw(worker, *_):
        passes = worker > 0 and random.random() < 0.5
        return abs(passes - credit * random.random()), random.uniform(0.2, 0.7)

    world = Fleet([10] * 6, "rollout", draw, seed, is_checked=False, turn_s=0.1)
    world.run(3)
    return counted(sweep(world, 12, 4, 20), "w0")


@known("vetting takes a worker for sound after as few draws as would show it with scores of 0 and 1")
def test_a_worker_that_fails_every_draw_is_found_early_in_a_sweep_with_partial_credit():
    """Before it has given one job's worth of scores, as it is with a `credit` of 0."""
    assert all(failures_counted(seed, 0.3) < 40 for seed in range(1, 5))
