# Where a lab's latency goes

**Problem.** In the labs of [2800](2800-a-matcher-that-is-behind.md), a result came 0.15 to 0.35 s after its map phase at the median, and seconds later at p99. We had only guessed at the stages.

**Method.** Each reducer logged a job's last scores, the moment at which it was settled, and each step that followed. Those were set against the load's log of draws.
Three reducers shared four cores of a busy machine with `simulate lab --reducers 1 --keep-zone`.

## An ordinary close

At `--scale 0.005 --rollout-s 2.5`, the quickest jobs took 30 ms. Their last score arrived after 9 ms, the matcher judged their workers in 3, and saving, pooling and voting took 18.
At `--scale 0.015 --rollout-s 5 --hold-s 110 --drain-s 0`, three waits grew:

1. The last score waited behind the host's other letters.
2. A job's last save waits for the matcher's verdicts. The question and its answer each waited in such a queue too.
3. Ticks get 3 ms in every 25, and used all of it. A job that could give up an overdue draw waited behind other jobs' sweeps.

Those letters now have a queue of their own, which takes turns with the usual one. Such a job has a head start of 1 s for its tick.

| ms: median, p90 and worst | Jobs | Latency | Wait for verdicts | Lateness in giving up |
|---|---|---|---|---|
| Before, seed 8 | 48 | 114, 398, 8,466 | 18, 103, 313 | 26, 101, 165 |
| After, seed 8 | 45 | 118, 197, 9,046 | 18, 31, 41 | 17, 29, 35 |
| Before, seed 11 | 46 | 118, 214, 329 | 22, 50, 197 | 34, 38, 40 |
| After, seed 11 | 44 | 98, 200, 2,240 | 13, 30, 35 | 15, 29, 36 |

The wait for verdicts is the second queue's gain, and the last column is the head start's. The median hardly moved. The last run's load was short of CPU.
These latencies take each rollout's first finished draw as counted, which overstates a few of the worst.

Strict priority was not built: all of a host's offers must keep their order, so all are urgent, and they could starve the matcher's own reducer.
Nor was a close without verdicts, since a job's last block may convict a worker whose scores it holds.

## The jobs that take seconds

Neither change helps them. In each that we examined, a stand-in had finished, and the job still waited for the first draw.

| Why a stand-in was ready | The wait | How often |
|---|---|---|
| Its worker had missed a heartbeat, so it got a reserve. Only draws under 15 s do | The rest of the lease: up to 3.4 s | 4 of 37 jobs with rollouts of 2.5 s, and 0 of 72 with rollouts of 8 s |
| Its worker seemed to lag | Until the draw ends or is overdue | About 1 in 100 |

Without the stand-in these jobs would end no sooner, and their latency would read as 0.1 s. So dropping the copies would improve the figure and harm users, and we kept them.

A job could give a worker up as soon as its reserves have finished. But heartbeats are a second apart, so a wave cannot be told from a crash until later, and each such worker would be blamed for a crash.
Waiting for that would still leave 1 to 2 s. It was not built.

## The cost of a score

At 1,500 draws a second, three reducers took 1.9 cores, and at 850 they took 1.5. The profile is as flat as in 2800: sweeps 9%, hearing 10%, workers' calls 6%, dealing, vouching and collecting garbage 4% each.
Removing sweeps and vouching altogether would gain an eighth, and the whole lab needs over a third. None was tried.

## A wrong answer on the way

[2961](2961-a-last-review.md) left one order of events that no schedule had shown: an unlisted copy is heard before the new scheduler has read the checkpoint. A test that delays the read showed it at once, with a crashed first draw
missing from `redrawn`. Unlisted attempts are now dated by one rule, which runs after either event.

The new order of letters shifted the seeded schedules, and seed 228 reported a lost report. The test was wrong: its worker took the answer to a trial as a receipt for the trial's shard.
The worker with that shard's real score was still being told to repeat it. A trial now gives no receipt, and the seed stays.
