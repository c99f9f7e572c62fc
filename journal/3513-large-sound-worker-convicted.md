# A large sound worker was convicted on one seed's first tasks

**Found** by an independent test of a team's use of workers, run by a model: `team-large-sound-worker-convicted`. A suite that was run 60 to 100 times with one seed convicted it.

**Cause.** Its reports were thinned to its first ones, which were the same few tasks in each job.

**Fix.** They are thinned at random.

**Test.** `tests/record/test_uneven.py`.
