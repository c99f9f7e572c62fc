"""A few shards of thousands of rollouts, as in a search for rare failures, through the loss of their leader.

`--shards 2000 --each 20` is the control. `--fault workers` replaces some of the workers instead, and
`--fault none` leaves all alone.
"""

from benchmarks.hard.rig import Rig, now, until

TINY = "--shards 2 --each 100 --workers 4 --slots 50 --seconds 1"
FAULT_AT = 0.2  # of the scores


def run(shards=4, each=10_000, workers=600, slots=67, seconds=20.0, fault="node"):
    with Rig() as rig:
        rig.start_small_jobs()
        fleet = rig.fleet(workers, slots, processes=4)
        rig.wait_for_workers(workers, "run")
        span = rig.span()
        rig.submit("deep", shards, each, s=seconds, spread=0.5)
        until(lambda: rig.ended() > FAULT_AT * shards * each)
        struck_at = now()
        if fault == "node":
            rig.cluster.kill(rig.leader_of())
        elif fault == "workers":
            rig.end(fleet[0])
            rig.fleet(workers // 4, slots, processes=1, name="new")
        result = rig.result("deep", shards, each)
        print(f"The result came {now() - struck_at:.1f} s after the fault, with lost draws {result.redrawn}")
        print(f"No rollout takes over {1.5 * seconds:.1f} s.", span.stop())
        rig.print_small_jobs(span.began)
