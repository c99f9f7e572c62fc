# Comparing the workers of a sweep

## The problem

With [affinities](5600-affinities.md), one worker ran each checkpoint alone, so nothing compared its scores. The connectors set an affinity by themselves, so users who had asked for nothing got weaker checks than in 0.15.

These sweeps have 30 checkpoints of 10 jobs of 20 rollouts, on six workers, in virtual time. Each cell has three seeds before, and six after.

| One worker | Convicted before | Its scores that counted | Convicted now | Its scores that count |
|---|---|---|---|---|
| Fails every draw | Never | 1,000 of 6,000 | After 20 to 23 s | 0 |
| Fails half of its passes | Never | 1,000 | After 21 to 194 s | 0 |

## Options

A comparison needs three workers on one checkpoint, so it costs loads.

| Option | Why not, or why |
|---|---|
| Three workers for every checkpoint | On paper, 1.57 times the ideal with loads of 10 s and 25 s of work |
| Compare a worker's checkpoints with the others' | Checkpoints really differ, which is why a team sweeps them |
| Replay a sample on two other workers | The same loads, and rollouts that do not count |
| Hold every job until the sweep's last, shared checkpoints | No result would come before the end |
| Share checkpoints until each worker has been compared, and hold its jobs until then | Chosen. `scheduler/vetting.py` has the rules |

## The cost

Times are over the ideal schedule's (`python -m benchmarks.scheduler_sweep`). The first column has one seed, and the others the mean and worst of three.

| Sweep | Before | Now | Worst | Loads |
|---|---|---|---|---|
| Loads of 10 s, and 25 s of work | 1.03 | 1.17 | 1.17 | 45 |
| Loads of 60 s | 1.01 | 1.15 | 1.16 | 36 |
| Loads of 1 s | 1.03 | 1.10 | 1.11 | 66 |
| Benchmark by benchmark | 1.03 | 1.17 | 1.18 | 45 |
| The first rollout loads | 1.03 | 1.21 | 1.22 | 46 |
| Checkpoints that differ ten times in speed | 1.04 | 1.17 | 1.20 | 64 |
| 64 slots, and rollouts of 20 s | 1.00 | 1.09 | 1.17 | 45 |
| One slot, and whole shards | 1.07 | 1.14 | 1.15 | 42 |
| Three new leaders | 1.04 | 1.18 | 1.20 | 46 |

One run of `benchmarks/checkpoint_sweep.py` on real workers took 1.20, with 45 loads. All these fleets are new. One that was lately compared in any job pays nothing.

Harder sweeps pay more. With two seeds each, one that needs a GPU for a job of each checkpoint went from 103 s to 116 s, and one of three teams from 92 s to 108 s.
One in which every worker was replaced went from 98 s to 125 s, since each newcomer brings two others. A sweep of only 12 checkpoints took up to 1.34 times its ideal.

## Wrong guesses

- **Groups of three.** Two broken workers in one group would convict the third. So the unproven must be a minority, or there must be five.
- **A fixed number of draws as proof.** Eight let two of three half-broken workers escape, and a second round of 60 s loads would pass 1.25 on paper. So the queue's length sets the budget.
- **Peers that come when they are free.** By then the newcomer had run its checkpoint. It now keeps its last 300 draws for them, unless a deadline is near.
- **Peers that leave as they finish.** Each took another checkpoint before the evidence was in, and all three then wanted peers.
- **A new leader's guess of a load's time is 0,** which made every comparison look free.
- **A check that lacked controls cleared its suspect,** who then ran alone.
- **An instant worker was let go while all the others loaded.** They now often load together, so that was fixed in `hasty`.

## What is left

A worker that breaks between two comparisons sends the same frames as one whose checkpoint is bad. It is compared again after 30 loads' time, and the jobs that closed meanwhile keep its scores.
