# A `from_job` promotes a redone worker's report

**Found** by an independent test of the promises, run by a model (`record-from-job-promotes-redone-report`). It is still open.

**How it shows.** In a job with no task, a redone worker's reports of other shards came after the redo, with the old generation. The job was cancelled and resumed. A sound worker then ran those shards, and the old reports counted.

**Cause.** Such a report counts if its shard has no other, and else comes last. A `from_job` takes it over, but has no redos, so there it comes first.

**Tried, and not kept.** Leaving those reports out. Only reruns need the new generation, so a mended worker's other reports look just the same, and a `from_job` promises to take them. Five tests of `tests/reducer/test_ended_rows.py` then failed, as their shards were no longer counted (entry 4050).

**Left.** The new job would have to inherit the redo's ranking without its generation. Job tokens, backups and late reports all read that ranking, so it needs a new field and rules for each. Until then, name the worker in `without_workers`.

**Test.** `tests/known_issues/test_resumed_jobs.py`.
