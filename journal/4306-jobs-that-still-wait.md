# Two waits that stay

Both are in `tests/known_issues/test_waiting_jobs.py`, and entries 4157 and 4159 found them.

**A slow worker that takes nearly all of each job.** We tried testing a worker with over 80% of the draws against the others alone. In virtual time, 20 jobs of 100 rollouts ran on workers of 128, 4 and 4 slots.

| The fleet | Today | With that test |
|---|---|---|
| The large worker is 20 times slow | 67 s | 17 s |
| It is sound, and the small ones score zeros 25 times as fast | 0.48 for a true 0.5 | 0.05 |

The lengths are alike in the two fleets, and five scores do not tell them apart. That trades a wait for a wrong answer, so we left it out.

**A close or a cancel during a cross-check.** A job's last rollout closes it, so its host must keep some from the replicas, and a close never asks the host. A fix needs a new record that has replicas put off a close.
A `from_job` could take those scores from the checkpoints, but the result would still lack them. It lists them as lost and runs them again, which costs a few rollouts and keeps its interval true. We changed nothing.
