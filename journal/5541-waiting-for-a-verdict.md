# Waiting for a verdict, and what one costs

**The problem.** In [a whole lab](5361-the-main-job-and-the-lab-on-separate-machines.md), one job waited 167 s for a cross-check, and others were held for up to 47 s. The nodes' CPU rose once convictions began.

## The waits

Most came from [the two faults of 5540](5540-a-sound-worker-was-convicted.md). A lost zone made sound workers suspects, and a broken worker that was taken for slow brought no evidence until the last jobs ended.

Each row is of the lab at a twentieth of its size in virtual time, with 2% broken workers (`scheduler_lab 0.05 6 0 300 0.02`). The six seeds have 1,169 jobs.

| | Jobs held over 1 s | Seconds held, in all and at most | False scores in results | Jobs that those move by a sixth of a standard error | Replays |
|---|---|---|---|---|---|
| Before | 41 | 3,628 and 185 | 1,697 | 107 | 0.08% |
| After all that follows | 12 | 53 and 17 | 706 | 36 | 0.30% |

In the worst seed, the fix of the bets alone left 3,408 s, and that of slowness then left 10 s. So the changes to checks below matter for small fleets, and hardly for this one.

| Change | Why |
|---|---|
| A check begins once a job has dealt its last rollout, if its owner has no other work | With heavy tails, the last draws take as long as a check. Beginning at the suspicion, as 0.15 did, cost 2 to 6% in replays, and a busy worker's own draws are quicker evidence |
| A suspect and its controls run at once, and the last 5% are not waited for | A batch waited for the longest of 32 replays, and then of 64. In the lab that was over 200 s |
| A batch ends once the check would, whatever its other replays score | That bound is the worst case for each score, so looking often costs no false convictions |
| A verdict's pause ends with its spreading, which no longer waits for jobs that were closing | It held every job until the next review. In a whole lab, 149 of 1,921 jobs were held for 1 to 3 s, and then 49 of 1,671 |

**A check cleared broken workers.** Whole shards raise suspicion on a bold bet, which even a broken worker loses on single rollouts. A generator that fails half of its passes was convicted in 4 runs of 8.
A suspect must now lose a mild bet too, and it is convicted in 8 of 8. A false suspect's check costs about three times as many replays.

**Two kinds of job were not held.** With over 256 open jobs, a later one cleared the marks that say who scored in an earlier one. And a job with an `affinity` measured a suspect's share against the whole fleet.

## A new fleet of a few

One of three or five workers scores zeros (`one_broken_of_few`, 60 seeds). The level of suspicion was lowered by 2 for a new worker among eight or fewer.

| | Covers, and bias, with 30 tasks on three workers | On five | Sound fleets of four that get a check in 160 rollouts |
|---|---|---|---|
| As it was | 88%, -0.53 | 85%, -0.76 | 5% |
| Lower for any new worker | 97%, -0.24 | 95%, -0.11 | **48%**, and half of those take a fifth longer |
| **Lower if it has won 0.25 for each draw** | 93%, -0.41 | 95%, -0.11 | 8% |

With 10 tasks on three workers, the bias fell from -1.6 to -1.2, and 93% cover.

## The leader's cost

- **Weighing** read 100,000 records a step, which took over 100 ms, and a job's end scanned all two million. Records now lie in 1,024 bins, so a step reads 16,000 and an end only its job's.
- **A redo** costs the scheduler about 10 ms with 410,000 draws running, and reloads were 5% of a whole lab's leader. The harm was the burst: twelve reducers each asked for eight at once, which held turns 0.7 s apart.
  A reducer with over 50 open jobs now asks for one a second, from a random moment. Sending the leader only the changed rows could save part of that 5%, and was not built.
- **`clippool workers`** read each closed job once for each verdict, and again for a team's token. It now reads each once for all.
