# Each redo read all of its job's beaten reports

**Found by** an independent test of the fixes to the core, run by a model: `core6-redo-walks-all-beaten`.

**How it showed.** A node that had missed 100 redos of a job with 500,000 rivals stood still for 3 s. It is new in 0.8.

**Cause.** `Table.outdate` went through every slice for each decision, and a copy's decisions are applied in one step.

**Fix.** Void reports are sought only in the redo's own slices, and challengers only if it names a worker. All of a copy's decisions are ranked once.
A copy's beaten reports are compared only with those of their own shards, and no longer sorted with the whole slice.

**Tests:** the last two in `tests/reducer/test_thinning.py`.
