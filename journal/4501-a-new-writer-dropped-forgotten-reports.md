# A new writer dropped the reports that old disks had forgotten

**Found** by an independent test of the operator's tools, run by a model: `ops-new-writer-drops-kept-reports`.

**How it showed.** After `accept-loss`, a writer saved a job's short result and then failed. The next one erased the job's other 29 reports, and `restore` exited with 0.

**Cause.** Only a writer's memory said which results were from after the loss ([4106](4106-a-series-erased-forgotten-reports.md)).

**Fix.** A job that closed after the series' last round began is kept, whoever saved its result.

**Not chosen.** Marking jobs before any result is saved: a round can begin before the loss is accepted, and still save such a result.

**Test.** `test_a_new_writer_keeps_a_job_whose_result_the_last_one_saved_after_a_loss`, in `tests/backup/test_writers.py`.
