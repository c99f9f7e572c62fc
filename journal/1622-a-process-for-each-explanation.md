# Each explanation of a large job's shard started a process

**Found by** an independent test of the fixes to stalls, run by a model: `bounds8-explain-forks-per-call`.

**How it showed.** 150 calls at once for a job with 15,000 names took every thread of a reducer, and other jobs closed 18 s late. No release had it.

**Cause.** [A large result](1585-more-steps-took-a-whole-job.md) was decoded in a process for each call, and long names made it large.

**Fix.** Only a result of very many items is. One is decoded at a time, for all the calls that wait for it.

**Test:** the last in `tests/reducer/test_sealing_a_large_job.py`.
