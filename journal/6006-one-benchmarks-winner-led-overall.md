# One benchmark's winner led overall

An independent test of the dashboard, run by a model in a browser, found it. It has no script. While only one of a sweep's benchmarks had final jobs, its winner was the "Overall" leader, and the benchmark was not named.

**Cause.** `choosing.split` counted only the benchmarks of final jobs.

**Fix.** It counts those of all the jobs that the search found, and lists the ones with no final job as `pending`.

**Tests.** The first of `tests/analysis/test_false_leaders.py`, and one in a browser. A test in `test_choosing.py` had asserted the bug.
