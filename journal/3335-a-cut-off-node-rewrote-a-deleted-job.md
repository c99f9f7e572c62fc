# A cut-off node wrote a deleted job back

Found by an independent test of backups, run by a model, with `backup-cut-node-rewrites-deleted-job`.

**How it showed.** The job's `params` came back into the series in every round of the cut.

**Cause.** That node's reducer still had the job open, and its shipper saved it again whenever the other had erased it.

**Fix.** A job whose result is in the series is saved as open only if a quorum has it open.

**Test.** `tests/backup/test_writers.py`, `test_a_deleted_job_leaves_every_pack_at_once_and_no_cut_off_writer_brings_it_back`.
