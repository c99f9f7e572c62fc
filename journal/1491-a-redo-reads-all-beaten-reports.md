# Open: each redo reads all of its job's beaten reports

**Found by** an independent test of the fixes to the core, run by a model: `core6-redo-walks-all-beaten`.

**How it showed.** A node that had missed 100 redos of a job with 500,000 rivals stood still for 3 s. It is new in 0.8.

**Cause.** `Table.outdate` goes through every slice for each decision, and a copy's decisions are applied in one step.

**Fix.** None was attempted. Only the redo's own slices need it, unless it names a worker.

**Test:** a strict xfail in `tests/known_issues/test_rivals.py`.
