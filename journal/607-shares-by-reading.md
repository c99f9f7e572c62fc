# Reports that were cut moved their group's share

Found by an independent test of the statistics, run by a model. Script: `numbers-cut-reports-move-group-share`.

**Showed as:** 18 reports with no weight moved the estimate by 4 standard errors.

**Cause:** the survey fixed each group's share from all of its reports, before anything was judged.

**Fix:** `mean_of` takes a group's mean size by the weight that each report keeps, so each reading has its own shares. The bound treats that
mean size as one more weighted mean. A false report still has a rank, so what it claims can move a threshold by one place.

**Test:** `test_a_report_that_is_proved_false_gives_the_same_estimate_whatever_it_claims` in `tests/pooling/test_properties.py`.
