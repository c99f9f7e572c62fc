"""A job of a million rollouts with signed links of 1 kB. Its leader's node is killed halfway, and comes back.

`--uri 0` is the control.
"""

import time

import numpy as np

from benchmarks.hard.rig import Rig, now, until

TINY = "--shards 100 --each 20 --workers 2 --slots 8 --seconds 0.05 --away-s 1"


def run(shards=10_000, each=100, uri=1000, workers=20, slots=128, seconds=0.1, away_s=10.0):
    def longest_pause_s(is_over):
        """In which the job ended fewer rollouts than it has slots."""
        marks = [(now(), rig.ended())]
        while not is_over() and rig.ended() < shards * each - workers * slots:
            if (ended := rig.ended()) > marks[-1][1] + workers * slots:
                marks.append((now(), ended))
            time.sleep(0.05)
        return np.diff([*(at for at, _ in marks), now()]).max()

    with Rig() as rig:
        rig.start_small_jobs()
        rig.fleet(workers, slots)
        rig.wait_for_workers(workers, "run")
        span = rig.span()
        rig.submit("big", shards, each, s=seconds, spread=0.5, uri=uri)
        until(lambda: rig.ended() > shards * each / 2)
        print(span.stop())
        rig.cluster.kill(node := rig.leader_of())
        back_at = now() + away_s
        print(f"With its node away, it stood still for {longest_pause_s(lambda: now() > back_at):.1f} s")
        rig.cluster.start(node)
        print(f"After the node's return, for {longest_pause_s(bool):.1f} s, of {now() - back_at:.1f} left")
        rig.result("big", shards, each)
        print(f"It closed in {now() - rig.last_end_at():.1f} s. A reducer's peak was {rig.peak_mb:,.0f} MB")
        rig.print_small_jobs(span.began)
