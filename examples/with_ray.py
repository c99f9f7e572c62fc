"""An evaluation on Ray, which reports each rollout and says which ones were run again.

Ray's own retries are silent, so a rerun would pass for a first draw. This turns them off, and retries in the
driver. Start `clippool up`, export the variables that it prints, and run `python with_ray.py JOB`.
"""

import os
import random
import sys
import time

import ray

import clippool

MAX_DRAWS = 4  # of one rollout


@ray.remote(max_retries=0)
def run_rollout(shard, rollout, attempt):
    """Stands in for your agent. One first draw kills its process, and another raises."""
    started = time.monotonic()
    if (shard, rollout, attempt) == (1, 0, 0):
        os._exit(1)
    if (shard, rollout, attempt) == (2, 1, 0):
        raise RuntimeError("the sandbox went away")
    uri = f"s3://transcripts/{shard}/{rollout}/{attempt}"
    return random.random() < 0.3, uri, time.monotonic() - started


def main(job_id):
    with clippool.Client() as client:
        job = client.submit(job_id, shards=20, rollouts_per_shard=4, value_range=(0, 1), deadline_s=3600)
        wanted = job.wanted_rollouts()
        running = {run_rollout.remote(*place, 0): (place, []) for place in wanted}
        with client.reporter("ray") as reporter:
            while running:
                [ended], _ = ray.wait(list(running))
                place, lost = running.pop(ended)
                try:
                    outcome = ray.get(ended)
                except ray.exceptions.RayError as error:
                    lost.append("error" if isinstance(error, ray.exceptions.RayTaskError) else "crashed")
                    if len(lost) < MAX_DRAWS:
                        running[run_rollout.remote(*place, len(lost))] = place, lost
                        continue
                    outcome = [None]  # unscored, which is not a zero
                reporter.report_rollout(job.id, *place, *outcome, lost=lost, generation=wanted.generation)
        result = job.result(timeout=60)
        print(f"{result.estimate:.3f} from {result.rollouts} rollouts, redrawn: {result.redrawn}")


if __name__ == "__main__":
    ray.init(include_dashboard=False)
    main(sys.argv[1])
