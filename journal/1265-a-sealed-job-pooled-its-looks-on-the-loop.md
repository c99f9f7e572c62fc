# A sealed job pooled its looks on the event loop

**Found by** an independent test of limits, run by a model: `bounds5-goal-look-stalls`. 0.7.0 has it too.

**How it showed.** A job with a baseline, 1,000 groups and 16 metrics stalled its reducer for 2 s as it closed. With a node down, 16 to 18 small jobs got 503.

**Cause.** To say why a sealed job closes, its proposer pooled every look that had changed, whatever that cost.

**Fix** (`protocol/job.py`). A job that is due by all its shards, a `close` or its deadline takes no look there. Pooling checks the goal whatever sealed the job, so the result is the same.
In one run of the script, no small job failed, and the slowest took 0.4 s.

[1580](1580-a-met-goal-was-pooled-on-the-loop.md) mends the looks that decide whether a job closes.

**Test:** `tests/reducer/test_no_long_stalls.py`.
