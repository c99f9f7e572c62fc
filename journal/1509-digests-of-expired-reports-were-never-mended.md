# The digests of expired late reports were never mended

**Found by** an independent test of the core, run by a model, as a lead. Repeated in the seeded simulation's reducers.

**How it showed.** The `.owed` files of [1500](1500-an-older-backup-passed-for-all.md) rotted on one disk after another, each healthy in between. An older backup then passed for all of a job's late reports.

**Cause.** Bad rows were skipped in silence, and digests were only ever copied with a missing result.

**Fix.** A file's name is a hash of its rows, which the start and the scrub now check. After damage, the replica asks each holder for the digests of all its jobs, and is not healthy until all have answered. It then puts them in one file.

**Rejected unbuilt.** Joining all replicas' digests at each start. One replica's odd digest, which a quorum outvotes, would reach them all and block a whole backup.

**Limit.** No manifest lists these files, so one that is deleted by itself is not missed (a strict xfail in `tests/known_issues/test_storage.py`). The others still outvote that replica.

**Test:** `test_digests_that_rot_on_each_disk_in_turn_are_copied_again`, in `tests/reducer/test_expired_late_reports.py`.
