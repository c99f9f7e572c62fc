# A worker was named for the scores of others

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-report-blames-first-worker`.

**How it showed.** A task's rollouts from several workers went under the first row's name. A redo of a broken worker voided 26 of its 84 tasks, and the others' names carried its zeros.

**Cause.** A report has one worker's name.

**Fix.** Such a shard has no name, and a note says to redo it by number. No worker is judged by another's scores, and a redo of a worker with only such shards is refused. The script then stops at that refusal.

**Still open.** A redo by worker does not reach such shards. A name made of all its workers was considered: each mix would be a worker of one report, which no test could judge, and a redo would still not match it. Several names for a report would change every stored and sent record, and were not attempted.

**Test:** `test_no_worker_is_named_for_the_scores_of_another` in `tests/formats/test_tasks_of_a_shard.py`, and an xfail in `tests/known_issues/test_files.py`.
