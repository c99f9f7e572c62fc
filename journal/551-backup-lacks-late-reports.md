# A backup lacked late reports, and exited 0

**Script:** `operator-backup-lacks-late-reports`, `operator-backup-damaged-late`. **Found by** independent tests of the operator's tools, run by a
model.

**How it showed.** After one node had been cut off, or had a flipped bit, a restored cluster's `from_job` took over 6 shards of 10.

**Cause.** A job came from the first replica that listed it. Only a quorum is sure to have a late report, and a damaged chain passed for none.

**Fix.** A listing has a digest of each job's late reports. The backup merges in each replica's that differs from those copied
(`node/backup_late.py`), and names the jobs for which fewer than a quorum could give theirs, with exit 1. A node of 0.5.1 lists no digests, so all its
jobs are read again.

**Test:** `tests/node/test_backup_late.py`.
