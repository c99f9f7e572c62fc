# The main job under faults, at the end of 0.15

**Question.** The runs of entry 4013 came before the last fixes to ages. Does what they showed still hold?

**Method.** The same, with new seeds, at `519b4c85`. Three real nodes and twelve workers ran on three cores, at low priority beside the test suite. Bias is in standard errors against the mean of the first draws, and width is over that of a plain interval.

| Run | Jobs | Bias | Covered | Median width |
|---|---|---|---|---|
| Three seeds of all faults, with 301,280 rollouts: passes slower | 178 | -0.02 ± 0.03 | 99% | 1.22 |
| The same, with failures slower | 159 | +0.01 ± 0.02 | 98% | 1.23 |
| Only preemption: passes slower | 21 | +0.02 ± 0.03 | 100% | 1.19 |
| The same, with failures slower | 29 | -0.02 ± 0.03 | 100% | 1.21 |

Every job closed, within 89 s, and no `attempt` repeated. The 59 resumed jobs leaned to slow outcomes by 0.05 ± 0.07.

**Unlisted reruns.** Of 13,873 counted draws that were not their rollouts' first, 33 began over 0.5 s after another and listed no loss. All were copies that ran side by side under `replicate:2`, in three jobs, while a node was cut off, starved or paused.
They began up to 4.1 s apart. A new host puts the draws that it inherits before all others, and cannot date them by its own clock (entry 4001). So that issue remains.

**Not repeated.** The runs of entries 3195 and 3122. The estimator's changes after that commit were not in these runs.
