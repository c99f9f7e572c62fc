# A token that cannot read could not send one named metric

Found by an independent test of files, run by a model (`files-report-one-metric-refused`). Every report was refused.

**Cause.** With no spec, one metric went with no name.

**Fix.** If all are refused as invalid, they go again under the name.

**Test.** In `tests/formats/test_parts.py`: `test_a_token_that_cannot_read_the_job_sends_one_metric`.
