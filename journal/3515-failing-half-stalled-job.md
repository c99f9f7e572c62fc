# Sound workers waited for the word of failing ones

**Found** by an independent test of a team's use of workers, run by a model: `team-failing-half-stalls-job`. With two of four workers raising, a job of brief shards stopped at half for a quarter of its deadline.

**Cause.** A worker with brief shards needs most of the fleet to be as quick, and failing workers never are.

**Fix.** It goes on at once if its scores vary and it is like most of the workers that have not always failed the job. The result lists it as unvouched. Leaving out every failing worker would let instant, broken workers take a job in an outage.

**Test.** `tests/scheduler/test_shares.py`.
