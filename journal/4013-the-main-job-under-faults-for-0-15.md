# The main job under faults, for 0.15

**Question.** Is every rerun listed now, and are estimates unbiased, in the runs of entries 3611, 3195 and 3122?

**Method.** That of entry 3611, with new seeds, at `102f16e3`. That is before the fixes in entries 4014 and 4015. The four cores also ran tests meanwhile. Bias is in standard errors against the mean of the first draws, and width is over that of a plain interval.

| Run | Jobs | Bias | Covered | Median width |
|---|---|---|---|---|
| Three seeds of all faults, with 301,520 rollouts: passes slower | 171 | +0.03 ± 0.03 | 99% | 1.23 |
| The same, with failures slower | 166 | -0.06 ± 0.03 | 98% | 1.23 |
| Only preemption: passes slower | 26 | +0.05 ± 0.04 | 96% | 1.19 |
| The same, with failures slower | 24 | -0.07 ± 0.03 | 96% | 1.19 |
| Six nodes, all killed 0.1 to 4.5 s after a worker, 11 times: passes slower | 41 | -0.06 ± 0.05 | 100% | 1.45 |
| The same, with failures slower | 34 | +0.03 ± 0.05 | 100% | 1.27 |

One more job was not judged, since a node was killed in the middle of its answer to the test's own client. No `attempt` repeated.

**Resumed jobs.** The 61 among the 337 leaned to slow outcomes by 0.19 ± 0.09, where those of entry 3611 had leaned to quick ones by 0.46. The change of entry 4006 had not yet been undone.

**Unlisted reruns.** Of 15,452 counted draws that were not their rollouts' first, 46 began over 0.5 s after another and listed no loss. Entry 3611 had 1,219.
In 45, two copies ran side by side under `replicate:2`, within 5 s of a node's pause, cut or loss. The manual allows that order just after a move. In one, the earlier draw seems to have been a backup's replay of a rollout whose worker was then banned.

**The run of entry 3195** had no unlisted rerun among 2,869. A first run, at `0c05e6ff`, had four late assignments (entry 4001), and showed the bias of entry 4012.

**The run of entry 3122** was repeated at `8f248e7b`, and thirty times smaller: `clippool simulate lab --scale 0.012 --rollout-s 10 --hold-s 150 --nodes 6 --reducers 1 --seed 31226`. The busiest reducer was stopped for 93% of each half second, for 60 s, and a zone was lost meanwhile.
All 56 results passed the audit, with 12,326 stand-ins. The bias was +0.05 ± 0.05 where failures are slow, and -0.01 ± 0.06 where passes are. The lab missed its limits on latency (1.35 s at p99) and, by 15, on running rollouts.
At the old rate of 9 in 360,379, so few stand-ins would most likely have shown no unlisted one either. So this run speaks only to the bias.
