# Reports lost before the upgrade from 0.3 could not be restored

**Found by** a model, from reading the upgrade's code.

**How it showed.** A backup's reports were skipped for a job whose reports no old disk had at the upgrade.

**Cause.** Such a job keeps the digest of 0.3's rows, and a backup's are repacked.

**Fix.** Repacking loses nothing, so reports are also checked against the old packing (`storage/old_rows.py`).

**Test:** `tests/migration/test_lost_reports.py`.
