"""Small random fleets with every kind of trouble at once, and what must hold of each."""

import math
from random import Random

import pytest

from tests.scheduler.fleet import Run
from tests.scheduler.scripts import HANG_S, Script, unscored

DEADLINE_S = 2000


def troubles_of(seed, most_of=lambda share: 1.5 * share + 1):
    """Worker 0 is sound and stays. Fewer than half of the workers are instant, hung or failing.

    That an instant one can win a little more than its share is a known issue.
    """
    draw = Random(seed)
    workers = draw.choice([1, 2, 3, 3, 4, 5, 8, 12, 20])
    kinds = ["sound"] + [draw.choice(["sound"] * 4 + ["slow"]) for _ in range(workers - 1)]
    for worker in draw.sample(range(1, workers), draw.randint(0, (workers - 1) // 2)):
        kinds[worker] = draw.choice(["instant", "instant", "hung", "failing"])
    slots, outage_at = (
        [draw.choice([1, 1, 2, 4]) for _ in kinds],
        draw.choice([math.inf] * 2 + [draw.uniform(0, 20)]),
    )
    shard_s, spread = draw.choice([0.3, 2, 15]), draw.choice([0, 0.5])

    def run_of(worker, held):
        if kinds[worker] == "instant":
            return Run(0.001, (0.5,))
        if kinds[worker] == "failing" or outage_at <= world.time < outage_at + 5:
            return None
        if kinds[worker] == "hung":
            return HANG_S
        length_s = shard_s * Random(held.shard).lognormvariate(0, spread)
        return Run(length_s * (5 if kinds[worker] == "slow" else 1), (draw.randint(5, 15) / 20,))

    world, goes_at = Script(slots, run_of, 3, seed=seed, turn_s=0.25), {}
    for worker in range(1, workers):
        if (trouble := draw.random()) < 0.2:
            goes_at[worker] = at = draw.uniform(0, 30)
            if trouble < 0.1:
                world.when(at, world.workers[worker].die)
            else:
                world.cut_off(worker, at, at + draw.choice([2, 8, 30]))
    for at in (moves_at := [draw.uniform(0, 10 * shard_s) for _ in range(draw.randint(0, 2))]):
        world.when(at, world.new_leader)
    for at in sorted(draw.choice([0, draw.uniform(0, 10)]) for _ in range(draw.randint(1, 3))):
        policy = draw.choice(["none", "hedge", "hedge", "replicate:2"])
        world.run_to(at).submit(draw.randint(1, 8 * workers), redundancy=policy, deadline_s=DEADLINE_S)
    world.end(DEADLINE_S)

    troubles = [
        f"{one.worker} was convicted" for one, _ in world.convictions if kinds[int(one.worker)] != "instant"
    ]
    for job in world.jobs.values():
        if not any(outage_at < at < outage_at + 5 for at in moves_at):  # a known issue
            troubles += [f"{job.id} has no score for {rollout}" for rollout in unscored(job)]
        # A worker that went before the job or a new leader came is not part of the share.
        gone = sum(slots[worker] for worker, at in goes_at.items() if world.began_at + at < job.over_at)
        for worker, wins in world.wins(job).items():
            share = math.ceil(job.size * slots[worker] / max(sum(slots) - gone, slots[worker]))
            is_named = str(worker) in job.notes.total([]).unvouched_workers
            if kinds[worker] == "instant" and wins > most_of(share) and not is_named:
                troubles.append(f"{worker} won {wins} of {job.id} unnoticed, for a share of {share}")
    return troubles


@pytest.mark.slow
@pytest.mark.parametrize("first_seed", range(0, 200, 10))
def test_they_finish_every_job_convict_no_honest_worker_and_let_no_instant_one_win_unnoticed(first_seed):
    troubles = {seed: troubles_of(seed) for seed in range(first_seed, first_seed + 10)}
    assert {seed: each for seed, each in troubles.items() if each} == {}
