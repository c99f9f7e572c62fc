# The lab at the end of 0.11

**Question.** Does the whole lab hold for its ten minutes through a lost zone, and do its results and those of a drained lab at `--scale 0.4` pass the audit? The cluster and its load need 66 cores.

**Answer.** No to both. The whole lab held 14,641 scores a second, and five results of 4,154 failed the audit.

**Method.** That of [2501](2501-the-whole-lab-on-many-machines.md), with eight teams, at `9108f04c`. The two runs had machines of their own, all AMD EPYC of family 26, model 2.
The third zone's nodes were killed in the same second as its workers. The gate `load` passed in both. `docs/internals/lab.md` has the figures on truth and cost.

| | Scale 1, seed 30722, held 600 s, no drain | Scale 0.4, seed 30725, held 180 s, drained |
|---|---|---|
| One Python loop on the nodes | 41 to 68 ms | 36 to 75 ms |
| Running rollouts, and scores a second | 285,681 and 14,641 | 164,420 and 8,647 |
| Closed jobs' latency in seconds: p50, p90, p99 and worst | 0.19, 0.83, 5.1, 61 | 0.12, 0.53, 4.2, 98 |
| p50 of those that gave up no draw, and of the rest | 0.16, 0.42 | 0.10, 0.15 |
| Jobs that took over 3 s | 46 of 3,028 | 18 of 1,126 |
| Cores of a node's reducers, before and after the loss | 3.1, 3.4 | 1.9, 2.4 |
| The largest reducer in the hold | 987 MB | 437 MB |

The whole lab ended 22,700 draws a second until jobs began to close, 17,800 from then until the loss, and 13,700 on six nodes. [Entry 2800](2800-a-matcher-that-is-behind.md) had 22,000, 17,500 and 10,000 on other machines, so we cannot credit the code with the difference.
At the end, 1,028 jobs that the ideal schedule had finished were open. The last reads of 628 of the 2,991 open jobs got no answer in their 2 s.

**What stops the rate.** After the loss, 20 cores gave about 12,100 scores a second, which is 1.7 ms each. The target needs 1.2. In 4,400 samples of six reducers, the profile is still flat:
14% for hosts' letters, 14% for their ticks (of which 6 points compare workers' speeds), 8.5% for collecting garbage, 7% for serving calls, and 5% for reading peers' frames.

## The failed audits

All five results were the exact pools of real draws. In each, some reruns counted without their first draws being in `redrawn`. There are three kinds. **The causes come from the logs of draws and from reading the code. These runs' faults were not reproduced.**

| Unlisted reruns | What the logs show | Likely cause |
|---|---|---|
| 2 of 4.6 million rollouts, at scale 1 | Both first draws began at 350.8 s on one worker. The zone was lost at 360 s, and that worker, in another zone, died at 380.1 s. Its draws of the same shards that ended before then all counted | The new host knew the quiet attempts only as dealt. The matcher called the worker alive, with no proof that it had told of them again. `Timer._lose_unheard` then takes the assignment never to have arrived |
| 700, in two jobs of 400,000 rollouts, at scale 0.4 | All began from 400 to 433 s, up to 25 s before their workers died, and 199 had finished. In 688, an earlier draw of that worker and shard is listed. Other machines took three of one node's six cores from about 404 to 444 s | The known limit on draws whose scores are not being saved, stretched by a host that was behind. We did not record which node hosted the jobs |
| 2, in one job at scale 0.4 | Two slow workers were stopped 0.3 and 0.6 s into their next draws. The draws before those counted | `hear` lists a stopped attempt's late starts only if it has already lost a draw |

The three jobs at scale 0.4 lay -0.67, +0.13 and +1.49 standard errors from their fault-free runs, and both intervals of each held the truth.

The two runs took 46 core-hours.
