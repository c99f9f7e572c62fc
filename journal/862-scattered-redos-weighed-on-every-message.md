# A redo of every other shard weighed on every message of its job

**Found by** a model, running the manual's limits beside small jobs, after [856](856-late-reports-after-large-redos.md).

**How it showed.** A job of 1,000,000 shards had two redos, of its even and its odd shards. A `peek` then took 18 s, a restarted node took 47 s and 1.6 GB to recover,
and other jobs stopped for up to 3.3 s.

**Cause.** A redo was 500,000 pairs of numbers, which each slice of a read, of a recovery and of the log carried, and each receiver decoded.

**Fix.** From format 4 on, over 500 ranges are packed into a few compressed bytes, in a request and a decision. Only a read's first slice has the redos,
and a page of recovery counts them. The same run now takes 1.0 s for the `peek`, and 2.6 s and 240 MB for the node.

**What is left.** The answer to the redo, and the result, still list every range. Making them stops other jobs for up to 0.8 s. See [1032](1032-long-steps-at-the-limits.md).

**Test:** `tests/reducer/test_scattered_redos.py`.
