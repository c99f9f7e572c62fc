# A backup marked late reports as lacking by the operator's `keep_reports_s`

**Script:** `ops3-backup-before-shorter-keep`. **Found by** an independent test of the operator's tools, run by a model.

**Cause.** The operator's file and clock said what had expired, though the nodes still had it all.

**Fix.** Late reports are lacking just if too few replicas vouch for them. The operator's setting stands in only for nodes before 0.7, which do not say what they have dropped.

**Test:** `tests/node/test_backup_late.py`.
