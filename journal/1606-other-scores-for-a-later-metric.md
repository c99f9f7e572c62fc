# `report` exited 0 on other scores for a closed job's later metric

**Found by** an independent test of the clients and connectors, run by a model: `sdk7-report-exits-0-on-other-scores`.

**How it showed.** A file that differed from the counted one only in its second metric was called saved.

**Cause.** Only the first metric was compared.

**Fix.** Every metric that is sent is compared. A token that may only report cannot read the job, and is told of the conflict as it is while the job runs.

**Test:** `test_a_closed_job_takes_no_other_scores_for_a_later_metric` in `tests/formats/test_parts.py`.
