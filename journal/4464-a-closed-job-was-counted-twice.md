# A closed job was counted twice

**Found by** a run of the whole suite on a busy machine: `test_one_scrape_per_node_adds_up_to_what_happened` summed 7 final jobs of 6.

**Cause.** A job's first live replica counts it in the metrics. If that one stalls for a fraction of a second as the job closes, the second takes itself for the first, and both count it.

**Fix.** A later replica counts the job after 10 s, and only if the earlier ones have been silent all that time, or have restarted. It counts at once if they had already been silent for 2 s.

The first version also left the job to one that had restarted, which only copies the result. An independent test of it, run by a model, found 57 of 90 jobs counted: `again-calls-restart-uncounts-closed-jobs`. The second did the same for one that was cut off and never had the job: `again-calls-brief-cut-uncounts-closed-jobs`. Jobs that begin and end in the first 2 s of such a cut can still be missed.

**Test:** `test_the_second_replica_counts_a_job_unless_the_first_had_only_stalled`.
