# An overall score hid the records

Found by an independent test of files, run by a model (`files-json-summary-hides-results`). 30 on one rollout, for 0.75 on
40.

**Cause.** The search for `results` stopped at a `score`.

**Fix.** Scored records under `results` are read, unless they are one task's details. Under another key they are refused.

**Test.** In `tests/formats/test_layouts.py`: `test_an_overall_score_hides_no_records`.
