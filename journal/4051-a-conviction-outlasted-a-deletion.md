# A conviction kept a deleted job's names and scores

Found by a model that listed every place which holds a job's data. It had no script.

**How it showed.** A verdict in the ledger, and so in each backup, had its job's metric and group and some scores. Workers' records had the metrics' names too.

**Fix.** Both now have digests of the names, and a scheduler finds the names in the job's spec. So does the list of workers, for a verdict's reason, until that job is deleted. Nothing read the scores, so none is stored. Once every node is upgraded, earlier verdicts are rewritten. The rewritten one outranks its original, so no backup or stale reducer brings that back.

**Not done.** Rewriting a verdict when its job is deleted would leave the names in etcd's files, and in a backup that began just then. For that reason, what an earlier release wrote stays in those files until etcd reuses the space.

**Cost.** The list of workers reads one spec for each conviction on a named metric, all at once.

**Tests.** `tests/reducer/test_nothing_lingers.py` and `tests/scheduler/test_digests.py`.
