# What a returning node pulled

## The problem

After [381](381-a-surge-that-ends-and-a-node-that-returns.md), a node's return in a surge on twelve cores still built queues of seconds. We took the cause to be the recovery's copies,
since slower copies had once helped. But a trace with slower copies still had a queue of 1 s, and only in the first 8 s after the return, while the copies went on for 40.

## The cause

We sampled the survivors' stacks 100 times a second, and compared the seconds before the return with those after. What grew was `Gaps.on_pull`,
and sending its answers. Recovery's own pages did not show until later.

A returning replica hears the prepare of every job that closes. It does not know the job, so it pulled it, from both survivors, and each sent the whole table.
That is two copies of every report in the cluster, unpaced, for a replica that cannot vote, of jobs that would be closed 5 ms later.

Now a replica pulls no reports for a partition in which it abstains. Recovery brings its open jobs, and catching up brings the closed ones, once and paced.
It still asks what became of a job that it holds open, which is answered with a result or not at all. Pulls were never needed for safety.

## Runs

`surge --kill`, with data in memory, a trace compiled in, and other work on 8 of the machine's 32 cores. One run each, so they are only a guide.
"Kept free" is the share of admission that is withheld while a replica is down, and "copies" is a donor's share for a recovery.

| Cores | Surge | Pulls | Kept free | Copies | Finished | p99 | Unanswered | Longest queue at the return |
|---|---|---|---|---|---|---|---|---|
| 6 | 2 x 280, 90 s | yes | 15% | 20% | 99% | 0.70 s | 0 | 0.10 s |
| 6 | 5 x 300, 90 s | yes | 15% | 20% | 86% | 0.75 s | 3 | 0.09 s |
| 6 | the same | yes | 5% | 8% | 93% | 0.80 s | 3 | 0.08 s |
| 12† | 5 x 560, 90 s | yes | 5% | 12% | 91% | infinite | 1,958 | 1.05 s |
| 12 | 2 x 560, 60 s | yes | 5% | 12% | 89% | 1.46 s | 98 | 0.23 s |
| 12 | the same | **no** | 5% | 12% | 88% | **0.78 s** | **0** | 0.07 s |
| 12† | 5 x 560, 120 s | no | 0 | 20% | 96% | 1.30 s | 230 | 0.18 s |

† A process of the load was over 90% busy, so the run is not valid.

The fifth and sixth rows differ only in the pulls. We kept 5% and 15%. With nothing kept free there is no collapse, but no slack either.
With 15%, the cut compounds: a reducer stays 90% busy as its work falls, so its measured speed falls too, from 620 to 540 thousand in 30 s.

## Wrong guesses

- That the size of the copies' share was the lever. Three rounds of tuning went into it, and none touched the unpaced traffic beside it.
- That six cores would show the fault. They did not, and we do not know why.

## What is left

The survivor that takes over the dead node's lead proposes two thirds of the jobs. Its speed is about 8% under the other's, and sets the rate.
