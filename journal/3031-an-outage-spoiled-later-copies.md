# A copy made in an outage spoiled the whole ones after it

**Found by** a model that wrote none of this code. It cut off zones under load, destroyed the cluster, and restored it. The restore exited with 1, and a `from_job` got 410 for a few jobs
that had closed a minute or more before the disaster, though the backup's age had been normal. Release 0.10 has the same code.

**Cause.** A writer that reaches no quorum saves a job as lacking late reports, with the tags that replicas listed. It saves the job again when a quorum answers. The lack ended only if the
merged rows gave each tag, and only their prefixes are tried. A replica that was cut off has missed some rows, so its tag is that of no prefix.

**First fix.** Each copy's own rows are tried too. That mended the first store, and also helps a series of 0.10. But the next drill had a tag that no copy gave, most likely from a replica that was listed and then cut off.

**Second fix.** A series' copy now has tags only if there is a sign of loss: a replica is in doubt, owes the job's reports or has let them expire, or answers without them, or the job's restore was cut short.
Otherwise any quorum's copy ends the lack. If that copy is the earlier one, the job has the late reports of that time, and the backup's age, or its list of what it lacks, says so.
A backup to a file keeps all its tags, since no copy follows it. A tag that 0.10 has stored, and that no copy gives, still stands.

**Tests:** `test_a_copy_from_a_cut_off_replica_does_not_spoil_a_whole_one` and `test_a_short_copy_for_a_series_binds_later_copies_only_after_a_loss`.
