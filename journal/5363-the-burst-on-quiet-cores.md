# The burst of closes on quiet cores

[5320](5320-sealing-by-reference.md) to [5322](5322-lending-costly-jobs.md) were measured on three busy cores. Here `921570a8` and 0.15 took turns on a quiet machine of 32 cores, three times each.
Three nodes of four reducers ended 200 jobs of 40,000 single rollouts at once. 0.15 ran only the first row.

| Seconds, at p99 | 0.15 | Now | Must |
|---|---|---|---|
| A team reports the rollouts | 13.7, 14.3, 15.5 | 0.51, 0.49, 0.54 | 0.4: **missed** |
| Any worker runs each rollout, and a tenth were preempted | | 0.56, 0.53, 0.58 | 0.8 |
| With broken workers | | 0.99, 0.78, 0.95 | 2 |
| With 8 metrics and 50 groups | | 2.30, 2.43, 2.48 | 2: **missed** |
| One job of 1,000,000 | | 0.50, 0.46, 0.44 | 1 |
| A peek at it | | 0.50, 0.52, 0.50 | 0.5: borderline |
| Its export | | 0.44, 1.0, 1.0 | 2 |
| Comparing two | | 1.3, 1.2, 1.5 | 2 |

Saving took 2.0 to 3.9 µs a rollout, against 7. A rollout took 91 bytes on a replica, 97 to 111 in the largest job, and 157 with 8 metrics, against 130.

**A wrong guess.** A quarter of the jobs on a quarter of the cores had given 0.35 to 0.45 s, and we expected quiet cores to do better. The whole burst is slower.
Why was not traced. Summaries made ahead ([5321](5321-summaries-ahead-or-one-pass.md)) are the next step.
