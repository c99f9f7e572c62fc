# A deleted folder of parity stayed away until a restart

**Found by** a trial of stale, foreign, garbled, cut and deleted parity on a real cluster, run by a model. Each came with damage to the archive, and no answer changed.

**How it showed.** After `archive/parity/` was deleted under a running node, no scrub made it again.

**Cause.** A folder is made once, and parity ignores its own failures.

**Fix.** Each scrub makes those folders, but never the archive's own.

**Test:** `test_the_scrub_makes_a_deleted_folder_of_parity_again`, in `tests/storage/test_parity.py`.
