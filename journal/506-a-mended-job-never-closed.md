# A job that a replaced report made whole never closed

Script: `core-mended-job-never-closes`. Found by an independent test of the core, run by a model.

**How it showed.** It had every shard and full coverage, and waited for its deadline.

**Cause.** Only a table's count woke the proposer, and a replacement changes none.

**Fix.** A job that may be due is woken by any change to its table.

**Test.** `tests/reducer/test_generations.py`.
