# A redo of a mistyped worker answered 200

**Found by** reading, as a lead.

**How it showed.** It voided nothing, and undid an earlier `close`. The SDK's `redo` returns only the generation, so the reports stayed unnoticed.

**Fix.** As for `without_workers`: a redo that names no shard, and only workers that no replica of a quorum has had a report from, gets 422 and changes nothing. A worker of an
earlier redo passes, so a repeat does. So does any name in a job with a task, where a redo also keeps the worker from later shards.

A replica knows names from all of its jobs, so another job's worker passed too, [until 1288](1288-a-redo-of-another-jobs-worker.md). Going by the reports that count was rejected: a worker whose reports all lost must still be redone ([905](905-a-redone-workers-report-returned.md)).

**Test.** `tests/reducer/test_redone_workers.py`.
