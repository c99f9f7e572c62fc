# An arm that another worker ran was dropped as a rival

A lead of an independent test of files, run by a model. It has no script.

**How it showed.** One variant was pooled, and a note said that rows were left out.

**Cause.** Repeats were dropped before the check for arms.

**Fix.** The check comes first.

**Test.** `test_arms_that_two_workers_ran_are_no_rivals` in `tests/formats/test_unlike_rows.py`.
