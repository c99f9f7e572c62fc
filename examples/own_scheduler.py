"""An evaluation on a team's own scheduler, with preempted machines and rollouts that cannot be repeated.

The agent takes longer to fail than to pass, so preemption cuts off more failures than passes, and the plain
mean of the reruns is too high. Each report therefore says which draws were lost, and how long each draw ran.

Start `clippool up`, export the variables that it prints, and run this file.
"""

import random
import uuid
from concurrent.futures import ThreadPoolExecutor

import clippool

SHARDS = 400
ROLLOUTS = 20
PASS_RATE = 0.3
MAX_DRAWS = 8  # of one rollout
DEADLINE_S = 5

broken_images = set(range(40, 52))


class Preempted(Exception):
    def __init__(self, age_s):
        self.age_s = age_s


def run_agent():
    """Stands in for a real rollout. Returns its score, and the seconds that it took."""
    passed = random.random() < PASS_RATE
    seconds = random.lognormvariate(0, 0.4) * (60 if passed else 240)
    if (notice_s := random.expovariate(1 / 1000)) < seconds:
        raise Preempted(notice_s)
    return passed, seconds


def run_rollout(index, lost):
    """Draw until there is a score. Never race two draws: the first to end is more often a pass."""
    for _ in range(MAX_DRAWS):
        try:
            return run_agent()
        except Preempted as preempted:
            lost.append(clippool.LostDraw(index, "preempted", preempted.age_s))
        except Exception:  # its score is unknown, so the interval will allow for any
            lost.append(clippool.LostDraw(index, "error"))
    return None, None  # unscored, and never a score of zero


def run_shard(reporter, job_id, shard):
    if shard in broken_images:
        reporter.fail(job_id, shard, "the sandbox image is missing")
        return
    # `lost` is the whole list, so it also says that no rollout started in an attempt that failed as above.
    lost = []
    scores, seconds = zip(*[run_rollout(index, lost) for index in range(ROLLOUTS)], strict=True)
    reporter.report_scores(job_id, shard, scores, lost=lost, seconds=seconds)


def evaluate(job, reporter, executor):
    """Run every shard that the job lacks."""
    list(executor.map(lambda shard: run_shard(reporter, job.id, shard), job.status().progress.missing))
    reporter.flush()
    job.close()
    return job.result()


def main():
    name = f"example-{uuid.uuid4().hex[:8]}"
    with clippool.Client() as client, client.reporter() as reporter, ThreadPoolExecutor(16) as executor:
        try:
            job = client.submit(
                name,
                shards=SHARDS,
                deadline_s=DEADLINE_S,
                rollouts_per_shard=ROLLOUTS,
                value_range=(0, 1),
                close="manual",
            )
            result = evaluate(job, reporter, executor)
        except clippool.Incomplete as incomplete:
            print(incomplete)
            print("why:", *{failure.error for failure in incomplete.job.result.failures})
            broken_images.clear()  # someone mends the images
            job = client.submit(f"{name}-resumed", from_job=name, deadline_s=3600)
            result = evaluate(job, reporter, executor)
    low, high = result.interval
    print(f"redrawn {result.redrawn}, plain mean {result.plain_mean:.3f}, truth {PASS_RATE}")
    print(f"estimate {result.estimate:.3f} ({low:.3f} to {high:.3f}), coverage {result.coverage:.0%}")


if __name__ == "__main__":
    main()
