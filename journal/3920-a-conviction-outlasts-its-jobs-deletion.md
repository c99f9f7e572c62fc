# A conviction keeps names and scores of a deleted job

Found by an independent test of the runbook, run by a model. It is still open.

**How it showed.** After a job was deleted, the name of one of its groups was still in the ledger and in backups.

**Cause.** A verdict copies the names of the metric and group, and a few scores for its probation (`Verdict.exhibit`). A deletion does not touch verdicts.

**Fix.** None has been tried. The guide to housekeeping lists it among what a deletion does not reach.

**Test.** `test_a_conviction_keeps_no_name_or_score_of_a_deleted_job` in `tests/known_issues/test_calls.py`. It stores the verdict itself, and reads the ledger a minute after the deletion.
