"""One job of a million shards of one rollout, as in a run over a data set. It should fill a large fleet.

`--each 2` makes it the largest job whose draws are single rollouts.
"""

import time

from benchmarks.hard.rig import Rig, now, until

TINY = "--shards 2000 --workers 4 --slots 16 --seconds 0.1"
WARM_UP_LENGTHS = 2


def run(shards=1_000_000, each=1, workers=1000, slots=64, seconds=10.0):
    with Rig() as rig:
        rig.start_small_jobs()
        rig.fleet(workers, slots)
        rig.wait_for_workers(workers, "run")
        whole, most = rig.span(), workers * slots / seconds
        rig.submit("large", shards, each, s=seconds, spread=0.5)
        until(lambda: rig.begun() >= 0.95 * workers * slots)
        print(f"95% of the slots were busy {now() - whole.began:.2f} s after the submit", flush=True)
        time.sleep(WARM_UP_LENGTHS * seconds)
        steady, work_s = rig.span(), shards * each / most
        until(lambda: rig.begun() >= 0.95 * shards * each, 10 * work_s + 60)
        steady.stop()
        print(
            f"While work was queued, it used {steady.rollouts / steady.seconds / most:.1%} of the fleet.",
            steady,
        )
        rig.result("large", shards, each)
        print(
            f"It took {now() - whole.began:.1f} s for {work_s:.1f} s of work, and its result came "
            f"{now() - rig.last_end_at():.2f} s after its last score. "
            f"The largest process took {rig.peak_mb:.0f} MB"
        )
        rig.print_small_jobs(whole.began)
