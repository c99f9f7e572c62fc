# `sys.exit(0)` inside a `with` block hid unsaved reports

**Found by** an independent test of the clients, run by a model.

**How it showed.** It was a lead from reading the code, and the test confirmed it: the program ended with 0, though a report was refused.

**Cause.** `Undelivered` became a note on any exception that was leaving the block, and nobody reads that of a clean exit.

**Fix.** It is raised in place of such an exit.

**Test:** `test_an_exit_that_says_all_is_well_does_not_hide_unsaved_reports` in `tests/client/test_reporter.py`.
