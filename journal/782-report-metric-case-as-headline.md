# `--metric Cost` was saved as `pass`

Found by an independent test of files, run by a model (`files-report-metric-case-as-headline`). Costs were counted as the
first metric.

**Cause.** Headings match loosely, and the job's names matched exactly.

**Fix.** Those match as loosely, with or without a scorer. A lone column that matches none still is the first, with a note.

**Test.** In `tests/formats/test_parts.py`: `test_a_metric_is_sent_as_the_one_that_the_job_spells_otherwise`.
