# The record doubted a fleet's largest worker

**Found** by an independent test of a team's use of workers, run by a model: `team-large-sound-worker-avoided`. A sound worker of 256 slots, beside two of 2, was soon avoided.

**Cause.** Distances were measured from a median of the workers' means, whose noise was left out. That noise is nearly all of a large worker's error.

**Fix.** A worker that is more precise than the typical one gets the median's variance too. Over 20 seeds of 150 jobs of fair coins, a fleet of 256, 2 and 2 slots had a doubted worker after 25% of its jobs, and now 0.1%. With 256 and four of 16, it went from 8.1% to 0.3%. A largest worker that keeps 30% of its passes was first doubted in the same job as before, the third or fourth, in ten seeds of each fleet.

**Test.** `tests/record/test_uneven.py`.
