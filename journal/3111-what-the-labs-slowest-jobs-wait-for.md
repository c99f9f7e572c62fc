# What the lab's slowest jobs wait for

**Problem.** At `--scale 0.4`, [3072](3072-the-lab-at-the-end-of-0-11.md) had a p99 of 4.2 s and a worst job of 98 s. The limits are 0.25 and 3 s. We sorted the causes, and **removed none**.

## That run's 57 jobs over 1 s

Only each job's audit was kept, and not its draws, so these causes are inferred.

| Jobs | Seconds | What they share | Likely cause |
|---|---|---|---|
| 36 | 1.1 to 17 | They closed from 390 to 455 s. One node lost half of its cores from about 404 to 444 s | A starved node. That does not explain the first 14 s |
| 6 | 1.3 to 4.2 | 75,000 rollouts or more | Closing a large job |
| 4 | 8 to 28 | A stand-in counts for a draw that was given up as overdue | The first-draw rule |
| 5 | 8 to 98 | Under 3,000 rollouts | Perhaps the same wait, ended by the first draw's preemption. Not reproduced |
| 6 | 1.1 to 3.2 | Nothing | Not known |

Outside those 65 s, all 16 jobs of 30,000 rollouts or more took over 0.25 s. They are 1.7% of the jobs, so they alone break the limit on p99. So did 87 of the 823 jobs under 3,000 rollouts.

## In virtual time

We ran `tests/scheduler/labs.py` on three seeds, each with 130 jobs of 400 to 800 rollouts on 100 workers of 16 slots. Rollouts took 20 s on average, one worker was slow, and a tenth of the draws were preempted. No node was lost.
Of 390 jobs, 388 closed within 0.25 s, and each seed's p99 was under 0.07 s. So the scheduler's timers do not explain the small jobs that take 0.25 to 3 s on real nodes.

The other two took 15 and 41 s. Each had a finished stand-in, and closed within 0.2 s of its first draw's becoming overdue.

A real lab at `--scale 0.02 --rollout-s 8`, on three shared cores, had 0.17 s at the median and 2.3 s at worst in the 90 jobs that closed. Its two slowest closed within 5 s of the zone's loss. Its load was short of CPU, so it does not count.

## Closing a large job

`conclude` takes about 2 µs for each timed rollout when a tenth were preempted. A third of that is folding, and the profile has no peak.
Its thread shares the GIL with the event loop. These are three runs each on a busy machine, beside a thread that stands for the loop.

| Seconds | 40,000 rollouts | 400,000 |
|---|---|---|
| In a thread, with an idle loop | 0.09 to 0.10 | 0.72 to 0.87 |
| With a loop that is 60% busy | 0.14 to 0.18 | 1.1 to 1.6 |
| 90% busy | 0.24 to 0.29 | 1.5 to 1.7 |
| In a new process, 90% busy | 0.52 to 0.64 | 1.1 to 1.6 |

`protocol/job/costs.py` expects a fifth of the first row. So the larger job waits in the pooler's short queue, where it can hold up smaller ones.

## Options

| Option | Verdict |
|---|---|
| Count a ready stand-in before its first draw is overdue | No. It swaps a slow outcome for a quick one |
| Make no such stand-ins | No. The figure would improve, and no job would end sooner |
| End the map phase when such a draw becomes overdue, as for a draw with no stand-in | Built, in `experiments/map_end_with_stand_ins.patch`, and not adopted. The target speaks of rollouts that are given up, and this one has a score. It is a looser reading, and would change only 4 of the 18 jobs over 3 s |
| Pool large jobs in a new process | Twice as slow at 40,000 rollouts, and little quicker at 400,000 |
| Keep a process ready | Not built. It could at best reach the table's first row, which still misses from about 125,000 rollouts |
| Fold and pool most of a job while its last draws run | Not built. It is the only way that we see to 0.25 s for the largest jobs |
