# Three ways in which an aborted Inspect run left its job open for good

**Found by** an independent test of the fixes to the connectors, run by a model: `sdk10-abort-sends-failed-graders`, `sdk10-abort-drops-optional-metric` and `sdk10-abort-never-closes`.

**How it showed.** After one error, no later call ended the job. No release had these, since a resume [used to redo every short shard](1607-a-resume-drew-failures-again.md).

**Cause.** 1. Shards that were kept back did not count among those that had run, so they were sent under the job's coverage.
2. A failed log's scores were reduced only if every epoch had the metric.
3. A resume of mostly broken samples aborted each time, and cancelled the others.

**Fix.** They count. Only an epoch that is missing or faulty voids a reduced score. A call for a job that has its coverage runs the rest whatever fails. Closing after any call that adds nothing was rejected, since one broken sample could cancel the slow ones twice.

**Test:** the last three in `tests/formats/test_inspect_resumes.py`.
