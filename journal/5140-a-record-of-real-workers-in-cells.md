# A record of real workers in cells, under faults

The cell, the worker, the gate and the table of draws were each tested by whoever wrote them. This check was made by
someone who wrote none of them, on real processes, against the promises alone.

## What was recorded

Three teams kept up to ten jobs open on two tasks, over TLS, with each node and each worker in a network namespace.
Two of the ten workers had a team's own token. The rollout function logged each start, end, score and `uri` in a file
that the cluster never saw. Passes and failures took different times, so a lost draw that is mishandled moves the estimate.

- **Nodes** were killed, paused, cut off (also one way), given lossy links and empty or old disks, and lost power with
  unsynced writes. Over half of the faults hit the leader's node. Delayed links were not tried: the kernel had no `netem`.
- **Workers** were killed alone and in waves, paused, cut off, sent SIGTERM, made slow and made to fail every draw.
- **Teams** cancelled, closed, redid, resumed and deleted jobs, and an admin banned and cleared workers.
- One run lost every disk under load, restored a continuous backup, and resumed two jobs of 4,000 rollouts.

Nine records have 332 jobs, 236,000 runs, 111 faults of nodes, 269 of workers and 47 bans. A tenth is left out of these
figures, since its function gave scores outside their range by mistake. The machine's load was up to 300 on 32 cores.

No rollout counted twice, no counted score or `uri` was wrong, and no saved score was lost. No result changed, and no
team's worker ran another team's job. With only nodes failing under a steady load, 39,000 runs began and 39,000 counted.
The loss of one node then cost at most 0.6 s of scores, and of all three, for 4 s, 7.6 s.

| Final jobs | Jobs | Bias | Of the plain mean | Intervals that held the truth |
|---|---|---|---|---|
| With no stand-in | 49 | 0.00 | 0.00 | 98% |
| With stand-ins | 153 | 0.19 ± 0.05 | 0.70 | 99% |
| Those of them with at most 2% unknown draws | 64 | 0.14 ± 0.06 | 0.59 | |
| Resumed | 35 | 0.17 ± 0.14 | 1.76 | 100% |
| Closed by a deadline | 10 | 2.3 ± 1.1 | 2.47 | 100% |

Bias is in standard errors, from the mean of the first draws toward the quicker outcome.

One seed also ran on the old scheduler. It had 118 lost draws that never began or were over 0.1 s too old, 105 missing
`uri`s and 12 draws taken from living workers. The cell had none of those. But the bias of jobs with stand-ins was
-0.14 ± 0.11 there, and 0.12 ± 0.05 in cells. That is two standard errors apart, so the comparison needs more seeds.

## What it found

1. **One broken worker used up sound rollouts' attempts.** It failed at once, so it was the only idle worker and got the
   reruns. Only a rollout's first failure extended a worker's streak, so a leader that had just taken over never saw it
   as failing. Three jobs fell under `min_coverage` and stayed open. A streak now counts reruns, and the same seed passes.
2. **A ban in a `from_job` widens the interval too much.** If a void inherited score had lost draws, the close makes every
   rollout of its shard unknown (5020). One job had 199 unknown draws of 372, and the interval 0.26 to 0.91. Its listing
   also drops those lost draws, so it disagrees with `redrawn`. `tests/known_issues/test_resumed_jobs.py` has the test.
3. **Each new leader starts the 30 s lease again** for a dead worker's draws whose ages are forgotten. Under repeated
   losses of all power, a job with `max_running=10` started nothing from 30 s to 130 s, and went on afterwards.
   In another record two draws that were killed at 6 s ran again at 155 s. The cause was read in the code, not confirmed.
4. **A failure that a worker keeps back goes on ageing,** for up to 2 s. Of 24,389 lost draws, one that raised after 0.11 s
   was listed at 1.90 s. `tests/known_issues/test_seated_worker.py` has the test. The age of a paused worker's draw also
   includes the pause, which the check allows, as it did for the old scheduler.
5. **`rollouts_run` leaves out trials,** and runs that began just before an early close. It counts grants to dead workers.

## The short version

`tests/faults/fleet/` keeps eleven of the rules, and the faults that need no root. Its steps wait for conditions, such as
"every sound worker has refilled its slots", so it has no seed and no schedule. Each rule must catch a forged record, and
the whole must catch a scheduler that saves lost draws as denied. It leaves out bias and coverage, which need hundreds of jobs.
