# A worker was named for the scores of others

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-report-blames-first-worker`.

**How it showed.** A task's rollouts from several workers went under the first row's name. A redo of a broken worker voided 26 of its 84 tasks, and the others' names carried its zeros.

**Cause.** A report has one worker's name.

**Fix.** Such a shard has the name of a worker that scored most of it, or none, and a note says to redo it by number. A first version named none, and so hid a broken worker that ran seven epochs in eight (`sdk9-shared-shards-hide-broken-worker`).

**Still open.** A redo by worker does not reach the shards of which it ran half or less, so the script still shows that. A name made of all its workers was considered: each mix would be a worker of one report, which no test could judge, and a redo would still not match it. Several names for a report would change every stored and sent record, and were not attempted.

**Test:** `test_a_shard_has_a_workers_name_only_if_most_of_its_scores_are_that_ones` in `tests/formats/test_tasks_of_a_shard.py`, and an xfail in `tests/known_issues/test_files.py`.
