# A table grew while it was thinned

Found by an independent test of the replicas, run by a model, as a lead with no script.

**How it showed.** It was only read. In a test, a job's first single rollouts between two steps of thinning raised an error that would stop the reducer.

**Cause.** The quorum's ranks were unpacked once, for the table's size at the start.

**Fix.** They are unpacked at each step.

**Test.** `tests/reducer/test_races_with_reports.py`.
