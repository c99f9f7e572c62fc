# Deleted jobs stayed in folders that were moved aside

**Found** by reading, by a model.

**How it showed.** A node returns on a disk from [before a restore](3518-a-disk-from-before-a-restore.md), and moves its files to `aside-*`. A job that was restored and then deleted stayed there, with its `params` and reports. So did expired reports.

**Cause.** No process opened such a folder. It cannot simply be deleted, since it may have results that no backup has.

**Fix.** While a node has such folders, it follows the ledger's deletions. After new ones, and four times in each `keep_reports_s`, a short process opens each folder as a reducer that never starts.
It erases and expires with the archive's own code, and writes the log again. A job is known by its id and the time of its acceptance, so a namesake stays.

**Cost.** While jobs are being deleted, each folder's index is loaded every 20 s. A node with no such folder lists its data folder every 2 s.

**Tests.** `tests/housekeeping/test_asides.py`. Its second test starts a cluster on folders that were erased in, and finds the other jobs whole.
