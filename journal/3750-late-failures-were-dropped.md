# A job's successor lacked its late failures

Script: again-spool-from-drops-late-failures. Found by an independent test of the SDK, run by a model.

Five shards failed after their job had closed. Their reruns in the `from_job` passed for first draws, so its interval was too narrow.

**Cause.** The route only answered `late`. Nothing kept the failure.

**Fix.** A late failure is a row among the job's late reports, in a cell past the table's last. So it has their quorum, repair, backup and expiry, and no storage changed. `from_job` adds those shards to its failed ones. This begins with format 12. A dry run no longer answers `late`, so the SDK of 0.13 goes on to send the failure itself.

**Tests.** The first three of `tests/client/test_failures_lifecycle.py`, and `tests/backup/test_late_failures.py`.
