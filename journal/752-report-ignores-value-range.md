# `report` averaged in scores outside the job's range

Found by an independent test of files, run by a model (`files-report-ignores-value-range`). A judge's -1 counted as a rating
from 1 to 10: 7.91 for 8.

**Cause.** `report` read with no range, and the service sees only means.

**Fix.** `fitting.rules_for` reads by the job's range for every metric.

**Test.** In `tests/formats/test_parts.py`: `test_a_score_outside_the_jobs_range_is_an_invalid_row`.
