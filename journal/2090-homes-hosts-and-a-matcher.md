# Homes, hosts and a matcher

**Problem.** One reducer did all of a task's scheduling. At 3% of the lab it already used 0.8 of a core.

## Why not the two halves of 1700

[1700](1700-one-design-for-draws-rollouts-and-the-lab.md) had each worker's home, chosen by a hash, ask the jobs for work. That design was dropped on these
estimates, and never built.

- Each of 36 homes needs its own copy of the queue. A job with one retry to deal is then at the head of every copy for a round trip. At 20,000 requests a second and
  20 ms, about 400 requests go to it, and all but one are refused.
- Waves, the census, the test of scores and limits are all facts about the whole fleet. Each would need its own gossip, and a limit could not be exact.
- A hashed home adds two hops to every score.

Picking a job for a slot is the only step that needs the whole picture, and it is cheap. So one *matcher* for each task does that, and keeps the workers' standing.
Each job's *host* does all that is done for a score or an attempt. A worker's *home* is whichever reducer it calls, and keeps nothing that matters.

The matcher is the bound on one task. `python -m benchmarks.scheduling_matcher` gives it the lab's 20,000 starts a second in 0.32 of a core, with its codec and
no sockets. That is with warm caches. In a real reducer at 6% of the lab, its letters took 5% of a core, which would be 0.9 at full size if nothing
batched better. The full lab has not been run, so the truth lies between the two.

## Roofline

With a zone lost, 24 reducers must take 20,000 scores a second: 1.2 ms each. Saving a single rollout costs 0.14 ms over its three replicas, and the job's own
logic 0.06 ms, so the floor in Python is about 0.2 ms, or 5,000 scores a second for each core.

Three reducers took 2,000 draws a second with 2.4 cores, which is 830 for each core. Two took 2,000 to 2,400 with 1.7 cores, in the last 8 s of that run.
[2091](2091-what-a-draw-costs.md) has the rest. So the lab needs about all of its cores, with no slack after the loss of a zone.

## What went wrong on the way

| First try | What showed it | Now |
|---|---|---|
| A host that got a job back kept its state, and read the replicas again | With two hosts taking turns, 3 reruns counted as first draws. It still believed that an attempt was on its first rollout | It loads the job anew. The matcher says when another host has had it |
| A new matcher judged each worker that it never heard from alone | The lab's bias was +0.59 and -0.51 standard errors when a zone took the matcher and a third of the workers | Such workers count toward a wave. With restored draws aged too, the same seed gave +0.13 and +0.05 |
| A stopped attempt counted toward a limit for 2 s | 11 or 12 rollouts ran under a limit of 10, with copies and lost letters | Its worker tells of it until it has cleaned up, and a new host listens for 5 s |
| A worker's refusals were forgotten only when it waited for work | One that never waits was refused for good | They are forgotten once every job has been asked |
| Every job's timers ran in one go, and late grants were still dealt | After the loss of a zone at 8% of the lab, draws fell from 2,000 a second to 400, and one reducer grew to 1.5 GB | Timers get 3 ms a tick, a late grant is refused, and paces are thinned. Together: 900 a second for 8 s, then 2,000, in 535 MB |

A job's last report can close it, and its last block may convict a worker. That was one function call, and is now a round trip, so the report waits for the
matcher's answer, for 0.5 s at most.

## Limits

`max_running` is its host's to keep. A named limit spans tasks, so its keeper lends allowances to matchers. Assignments reach a worker only through the matcher, which
drops those of a grant that it has given up. So a late host cannot break a limit.

A name that was never set lets nothing run, since it is most likely a typo, and running with no cap is the costly mistake. Refusing the submit would have made it depend on the ledger.

## Two whole runs

Both are `clippool simulate lab --scale 0.01 --rollout-s 4 --hold-s 50 --broken 0.03 --slow 0.02`, and lose a zone. The fixes above were made on the first seed.

| Seed and reducers | Results that pass the audit | Bias, in standard errors | p99 in jobs that gave up no draw | p99 in all |
|---|---|---|---|---|
| 764969216, three | 45 of 45 | +0.13 and +0.05, ± 0.1 | 0.11 s | 1.2 s |
| 445785873, six | 43 of 44 | +0.13 and -0.35, ± 0.09 | 0.13 s | 1.3 s |

In the second, one first draw of 81,476 ran for 33 ms, and its rerun counted with no loss listed. The cause was not found. A guess is that its attempt was stopped on the rollout
before, and started this one while the order was on its way. The bias of -0.35 is not explained either.
