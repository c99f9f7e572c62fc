# A job that carried on another could not have more samples

Found by an independent test of this release's fixes to files, run by a model (`files-inspect-from-job-cannot-grow`). A
higher `limit` with `from_job` was refused. 0.5.1 did not have it.

**Cause.** The fingerprint was of all planned samples.

**Fix.** It says how many shards it covers, and is checked on those. The added samples are then known by their ids alone.

**Test.** In `tests/formats/test_same_run.py`: `test_a_job_that_carries_on_another_may_have_more_samples`.
