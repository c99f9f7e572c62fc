"""Real workers that offer hundreds of tasks, first idle, and then with a small job for each of many.

`--tasks 1` is the control.
"""

import time

from benchmarks.hard.rig import Rig, now

TINY = "--tasks 12 --jobs 3 --idle-s 0.5"
SHARDS, EACH = 10, 5


def run(tasks=500, workers=1, slots=64, jobs=200, seconds=0.2, idle_s=20.0):
    names = [f"run{number}" for number in range(tasks)]
    with Rig() as rig:

        def cores(*fleet):
            time.sleep(idle_s / 2)
            before = rig.cpu_s(), rig.load_cpu_s(*fleet)
            time.sleep(idle_s)
            return (rig.cpu_s() - before[0]) / idle_s, (rig.load_cpu_s(*fleet) - before[1]) / idle_s

        bare, _ = cores()
        fleet = [rig.worker(f"w{number}", slots, names) for number in range(workers)]
        rig.wait_for_workers(workers, names[-1])
        nodes, own = cores(*fleet)
        print(f"Idle, the workers take {own:.3f} cores, and add {nodes - bare:.3f} to the nodes' {bare:.3f}")
        span = rig.span()
        for number in range(jobs):
            rig.submit(f"j{number}", SHARDS, EACH, names[number % tasks], s=seconds, spread=0.5)
        results = [rig.result(f"j{number}", SHARDS, EACH) for number in range(jobs)]
        work_s = jobs * SHARDS * EACH * seconds / workers / slots
        lost = sum(sum(result.redrawn.values()) for result in results)
        print(f"The jobs took {now() - span.began:.1f} s for {work_s:.1f} s of work, and lost {lost} draws")
        print(span.stop())
