# A deletion crashed its replicas

Found by an independent test of the replicas, run by a model: `replicas-delete-crashes-reducers`.

**How it showed.** Deleting a job with named metrics while its workers still reported stopped two or three reducers at once.

**Cause.** `Rivals._settle` reads the job's facts again after waiting for the archive, and compared only `closed_ms`. A tombstone has the same one, and no metrics.

**Fix.** A tombstone counts as another job, so the rows are sent again and refused as `closed`.

**Test.** `tests/reducer/test_deleting_beside_reports.py`.
