# A deleted job lingered in the packs

Found by an independent test of backups, run by a model, with `backup-deletion-lingers-in-packs`.

**How it showed.** With 350 MB of open jobs, a deleted job's rollouts were still in the series after 70 s.

**Cause.** A round rewrote at most 32 MiB of packs, also for a deletion.

**Fix.** It goes on for one interval while any pack has a deleted job.

**Test.** `tests/backup/test_writers.py`, `test_a_deleted_job_leaves_every_pack_at_once_and_no_cut_off_writer_brings_it_back`.
