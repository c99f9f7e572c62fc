# A job closed during its cross-check

**Problem.** [3003](3003-the-control-was-the-broken-one.md) never traced why a job closed with its check open. With 6 of 64 workers broken, [3041](3041-which-jobs-wait-for-a-check.md) left a bias of -0.28 to -0.36 standard errors. Both had one cause.

A hold only kept a job's last shard undealt, and any slot that would be idle ended it. So a fleet's only job never waited. Nor did a job whose last shard had been dealt, and a job's tail lasts as long as much of the evidence takes to come.

| Shards, on three workers of which one scores zeros | The hold ended, and the job closed | The check's odds then | Estimate of a true 0.5 | Now |
|---|---|---|---|---|
| 60 | 13.1 s, 13.4 s | 28 | 0.039 | 0.473, and 0.499 on real nodes |
| 100 | 22.8 s, 23.0 s | 3,084 | 0.035 | 0.466 |

**Fix.** A job that has run all of its rollouts puts off its last save while a worker in it is *likely broken*: its suspicion and its check's odds together pass the level that starts a check by a factor of 7, and by more in a large fleet.

`Lab(score="slow passes", broken=6)`, seeds 1 to 4, in virtual time. With no broken worker the bias is -0.04 and the time 1.18.

| Option | Bias | Mean job, over the ideal |
|---|---|---|
| As it was | -0.28 to -0.36 | |
| Every job with a draw of such a worker waits | -0.15 to 0.00 | 1.46 to 1.52 |
| Only if those draws move it by a quarter of a standard error | -0.20 to -0.12 | 1.38 to 1.49 |
| And a check holds no last shard | -0.22 to -0.10 | 1.29 to 1.35 |
| **And a high suspicion makes a worker harder to clear** | -0.22 to -0.15 | 1.25 to 1.35 |
| Void a suspect's draws with no verdict | Not built. After a false alarm it drops first draws for their scores | |

The last change is for three broken workers: three of their checks had cleared them by chance, and their bias went from -0.18 to -0.13.
All rows also start further checks sooner, and run only 24 pairs at once until a suspect is likely broken. Those two were not measured apart.

**What failed.** With no end to the weight of a suspicion, a job waited for 370 s on a worker that had healed, since all pairs tied. After 100 pairs a suspicion now counts no more than it takes to start a check.

**The price.** Ten jobs on a new fleet with one broken worker went from a bias of -0.22 to +0.02, but take 1.36 to 1.75 times the ideal and 10 to 14% more rollouts. A false alarm that gets so far delays a result with no rerun.

**What remains.** A job of 40 shards ends about when its check would begin. It waited at first, and after another change to the timing its suspicion stopped at 10.7 of the 11 needed. Its result then names the worker, and its interval is 0.03 to 0.66.
A matcher that moves forgets its checks, and the jobs that waited then close.

## Replays that were whole shards

To see why false checks cost so much, we printed their odds. In jobs of single rollouts they stayed at exactly 1. A replay that covers its shard ends with a record as well as its draws, and any record was taken for a lost replay.
So with one rollout a shard, or up to four from a generator, no check could convict or clear anybody. That, and not the groups of [3001](3001-false-cross-checks-in-groups.md), probably explains the run with 25% more rollouts in 2831.

Four of 32 jobs of 2,500 single rollouts had a false check, from seed 3130, and none waited for it. Their extra rollouts went from 12.6, 19.9, 8.7 and 11.2% to 7.6, 17.8, 7.2 and 5.6%.
In the second, the suspicion reached 18, so the check ran at full speed. We did not slow such checks, since every true conviction would be later.

## How much a job must be moved

On fresh seeds a quarter left too little margin, since workers that are yet to be found add to it. The level is now a sixth. One run in four still missed the limit on bias.

| Level, and seeds | 6 of 64: bias | Mean job | Ten jobs with one broken worker: bias | Mean job |
|---|---|---|---|---|
| A quarter, 3130 to 3133 | -0.13, -0.22, -0.18, **-0.26** | 1.24 to 1.31 | -0.18 to +0.04 | 1.00 to 1.72 |
| An eighth, likewise | -0.13, -0.18, -0.15, -0.09 | 1.32 to 1.46 | -0.12 to +0.15 | 1.20 to 1.83 |
| **A sixth,** 3134 to 3137 | **-0.28**, -0.18, -0.13, -0.08 | 1.29 to 1.41 | -0.10 to +0.06 | 1.72 to 1.81 |

On real nodes, `simulate agents --broken 0.1` had a bias of -0.14 and a time of 1.38 with a quarter, and -0.21 and 1.41 with a sixth. An eighth would have brought that time to about its limit of 1.5.
