# Where a job's time goes

**Problem.** The mean job of `simulate agents` took 1.28 to 1.36 times the ideal, against a limit of 1.25. With all 40,000 rollouts at once on a new fleet, the stretch was 1.7 once the collapse of [2830](2830-a-new-fleets-bias.md) was gone.

## The fleets of agents

In virtual time the mean job took 59 s, and the ideal 48 s.

| Cause | About |
|---|---|
| The rollout that ends a job has usually lost one or two draws, and each unannounced loss waited for the lease of 5 s | 6 s |
| Lazy attempts left 5% of the slots idle, and 8% on real nodes | 2 s |
| A new fleet holds its first jobs | 2 s |
| Every tenth slot goes round all the jobs | 2 s |

The last two are promises, and were left alone. The figures come from the times of each job's starts, and overlap.

| Change | Gain by itself |
|---|---|
| Copies of a worker's draws start once it has missed a heartbeat (`jobs/reserves.py`) | 1.25 and 1.23 became 1.18 and 1.18, in virtual time |
| Attempts are lazy only on a host that is short of time | On real nodes, 92% of the slots were busy with lazy attempts and 99% without. Each reducer took 0.5 of a core in place of 0.33 |

**The first version had the matcher name the silent workers.** With 2% of the letters lost, it started 57% more rollouts: a worker that waits for an answer looks dead from there. A worker's home knows whether it owes an answer,
so it now names them (`heartbeats.py`), and that test has no extra rollout again. A shorter lease was not tried again, since it would give draws up for good.

| On real nodes, 200 jobs each | Bias | Covered | Width | Mean job, last job | Extra rollouts |
|---|---|---|---|---|---|
| Slow passes | -0.03 | 97.5% | 1.03 | 1.21, 1.10 | 0.6% |
| Cost | 0.00 | 95.0% | 1.03 | 1.15, 1.01 | 0.6% |
| Slow failures | +0.02 | 96.0% | 1.04 | 1.21, 1.07 | 1.7% |
| The three at once on four cores, with only the first change | 0.08 at most | 93.0% | 1.08 | 1.48 to 1.50 | 1.3 to 1.6% |
| Costs of 6 s, one rollout a shard, 24 workers of 32 slots, mostly waves | -0.09 | 96.5% | 1.08 | 1.13, 1.10 | 0.9% |
| Slow passes, with 3 of 64 workers broken | -0.01 | 96.0% | 1.03 | **1.63**, 1.17 | 5.6% |
| Generators, before both changes, three at once | 0.03 at most | 96.0% | 1.08 | 2.20 to 2.60 | 19 to 25% |
| Lists, likewise | 0.08 at most | 94.5% | 1.34 | 2.05 to 2.36 | 17 to 24% |

Broken workers of 16 slots are convicted after about 17 mean rollouts, and every job is held until then. Several controls for each replay would shorten that, and were not built.

## All at once

| Change | The job |
|---|---|
| None | 35.6 s and 35.9 s |
| A worker with no finished draw lags with no margin, a lone job's sweep takes 5,000 attempts at a tick, and wanted copies count as room for grants | 29.8 s and 28.8 s |

These three were not timed apart. With no slow worker the job takes 21.4 s. No draw ends within 4.5 s, so no scheduler could take under 26 s.
One of the first two runs had a bias of +0.39, with no correction for age. Its 402 stand-ins passed 57% of the time, which is 2.7 deviations. In a later run every counted score was checked against the workers' own logs, and was the first sound draw's.

In virtual time, with log-normal lengths and all 40,000 at once (three runs from seed 700), the stretch went from 1.22 to 1.18, and the worst from 1.22 to 1.27. Extra rollouts were 4.1% and 3.8%.

## A race with a worker that returns

Reserves made us test waves that are only cuts. A returning worker's draw counted unless its stand-in had ended, so the stand-ins that counted were the quick ones. The estimator believes a stand-in that outlived the lost draw.

A third of 24 workers was cut off for 7 s in every 9, under four jobs of 2,400 rollouts with slow failures, in virtual time.

| | Bias of each run |
|---|---|
| With no reserves, as in 0.10 | +0.32, +0.42 |
| With reserves | +0.90, +0.81 |
| And a running stand-in that has outlived the lost draw counts too | +0.04, +0.30, -0.29, -0.05, -0.24, -0.29 |
| The same, with slow passes and cuts of 10 s | +0.10, +0.43, +0.01, +0.24 |

Each figure is ± 0.1 to 0.4. Giving way to every stand-in would throw away hours of work after a short cut. So a draw gives way only to one that is older than it was, and than the job's quickest draws. That last condition came after these runs.

## Slow workers in small jobs

Two fleets that we had not tuned to did not end within 200 s on real nodes. In both, a few jobs waited for a slow worker that no job could show to be slow.

A shard's evidence was divided by its number of draws, even for a worker that ran only one of them. With that mended, the last of 200 jobs of 10 x 8 took 1.0 and 1.2 times the ideal in virtual time, where it had taken 2.2 and 3.7.
On real nodes, with 2 of its 48 workers broken, that fleet then met every limit: a bias of -0.02, 97% covered, times of 1.29 and 1.03, and 6.3% extra rollouts.

The rest is open. Each job ranks a draw only among its own, and 24 draws cannot make any of them very surprising. The last of 300 jobs of 12 x 2 took 2.1 and 2.5 times the ideal, with 5 of 100 workers slow.
A worker that holds a few whole shards of a dozen jobs has cost 14 times. Lengths that are pooled over a task's jobs would probably find both.

One run in four of 2,500 single rollouts had 25% extra rollouts, before these changes and after. It was not looked into.

## A named limit after a lost letter

When a host's offers were sent afresh, the grants on their way to it dropped out of the limit's count, and 11 rollouts ran under a limit of 10. They now move to the new listing.
