# A rerun overtook its failure

Script: again-spool-rerun-overtakes-failure. Found by an independent test of the SDK, run by a model.

After an outage, a pool's reruns closed the job before other children's failures arrived. Those then passed for saved.

**Causes.** Only a client's own failures raised a report's `attempt`. And a closed job called a failure saved whenever it had counted the shard whole.

**Fix.** Each unanswered failure has a link in the program's default spool. Any report that the program takes for that shard gets an attempt of 1, so the order of arrival no longer matters. A closed job calls a failure late unless it has allowed for it, and keeps it for a `from_job`.

**Rejected.** Holding reports back until the failure is saved. Each sender, and each ancestor that sends copies, would have to read all the logs before each batch.

**Cost.** One `access` call for each report, and a link for each failure.

**Limit.** A rerun from another program can still come first. The cluster then gets the same calls as from a run with no failure, until the failure comes late.

**Tests.** `tests/client/test_failures_lifecycle.py`.
