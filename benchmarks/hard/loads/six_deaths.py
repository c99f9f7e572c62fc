"""One deep shard on real workers, which die one by one and are replaced. It must not be given up."""

import time

from benchmarks.hard.rig import Rig

TINY = "--each 40 --workers 2 --seconds 0.1 --deaths 1 --apart-s 0.2"


def run(shards=1, each=4000, workers=10, slots=4, seconds=1.0, deaths=6, apart_s=5.0):
    with Rig() as rig:
        fleet = [rig.worker(f"w{number}", slots) for number in range(workers)]
        rig.wait_for_workers(workers)
        span = rig.span()
        rig.submit("deep", shards, each, s=seconds, spread=0.5)
        for number in range(deaths):
            time.sleep(apart_s)
            rig.end(fleet[number])
            fleet.append(rig.worker(f"new{number}", slots))
        result = rig.result("deep", shards, each)
        print(f"The work is {shards * each * seconds / workers / slots:.1f} s.", span.stop())
        print(f"{deaths} deaths lost these draws: {result.redrawn}")
