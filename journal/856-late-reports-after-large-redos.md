# Late reports of a job with very large redos stalled every other job

**Script:** `core-late-after-big-redos`. **Found by** an independent test of the core, run by a model.

**How it showed.** Beside six late workers of a job whose redos listed 1,000,000 ranges, a one-shard job took 3.5 to 5.6 s, and not 0.02 s.

**Cause.** The job's outline kept every range, outgrew the whole cache, and evicted itself. So each late frame decoded the result again.

**Fix.** An outline keeps only each run of shards with one floor: at most 8 bytes a shard, however many redos there were. The small job now takes 0.03 s.

**Test:** `tests/protocol/test_large_redos.py`.
