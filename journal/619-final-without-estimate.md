# A job was final with no estimate

Found by an independent test of clients' records, run by a model. Script: `record-final-without-estimate`.

**Showed as:** `result()` returned None for every figure.

**Cause:** coverage counts the scores of reports that are cut, and any pooled result was final.

**Fix:** such a job is `incomplete`.

**Test:** `test_a_job_is_final_only_with_an_estimate` in `tests/protocol/test_outcome.py`
