# A job's reports led with another metric

Found by an independent test of files, run by a model (`files-reports-export-wrong-headline`). 1.0 for 0.25.

**Cause.** The first report alone decided which metric was the top-level one.

**Fix.** All reports decide.

**Test.** In `tests/formats/test_layouts.py`: `test_a_jobs_reports_lead_with_its_first_metric`.
