# A full disk never deleted its expired reports

**Script:** `disks-full-disk-never-expires`. **Found by** an independent test of disks, run by a model.

**How it showed.** They stayed for good, though deleting them would have made room.

**Cause.** Removing a segment first wrote a manifest, and expiry began only after the claim.

**Fix.** If there is no room for that, the expired file is emptied first. Expiry runs from the start.

**Test:** `tests/storage/test_bad_disks.py`.
