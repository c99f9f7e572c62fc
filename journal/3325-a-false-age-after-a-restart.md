# The backup's age was false after a restart

Found by an independent test of backups, run by a model, with `backup-age-false-after-restart`.

**How it showed.** After an outage the backup said that it was 2 s old, and lacked a job from before the outage.

**Cause.** A reducer left young jobs out of its survey, and gave their age. But a job's age stands still while its replicas are down.

**Fix.** A reducer lists every open job, after waiting for what it has accepted to be decided. The shipper puts a job off only if the last round caught up and did not see it, and then counts the age from that round's start. With new jobs, the age can therefore be up to one interval higher than before.

**Test.** `tests/backup/test_writers.py`, `test_a_replica_lists_a_job_however_young_it_takes_it_to_be` and `test_a_new_job_waits_for_one_round_at_most`.
