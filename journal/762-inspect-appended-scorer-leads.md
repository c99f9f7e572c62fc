# An appended scorer displaced the headline

Found by an independent test of files, run by a model (`files-inspect-appended-scorer-leads`). 0.3 for 0.8.

**Cause.** Some releases of Inspect store reduced scores only for the new scorer.

**Fix.** A metric with none stored is reduced from its epochs, unless the reducer shows options.

**Test.** In `tests/formats/test_same_run.py`: `test_a_scorer_that_the_reductions_lack_still_leads`.
