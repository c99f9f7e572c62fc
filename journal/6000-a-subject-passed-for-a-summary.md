# A subject passed for a summary

An independent test of the readers of files, run by a model, found it (`field-suite-named-statistics-dropped`). MMLU's `high_school_statistics` was left out of its folder, so 0.625 read as 0.80 at full coverage.

**Cause.** A word of the file's name made it a summary, unless it had an id that no other file had. Each subject counts from 0.

**Fix.** `formats/readers/summaries.py` goes by what a file holds. One with the columns of the others is read. One whose rows are the means of the others' tasks or suites is left out.
A name can still get a file refused, if it has fewer columns and only known tasks, but its scores are not those means. Without that, a summary of each task's best try would count as a further run.

The same mistake was in two more places. `logs.json` and `listing.json` were left out unread, as Inspect's indexes. And rollouts in `metrics.jsonl` gave way to a `final.json` of one number.

**Tests.** `tests/formats/test_left_out_files.py`.
