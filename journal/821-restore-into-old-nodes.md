# A restore loaded a job that running nodes could not read

**Script:** `operator-restore-new-job-into-old-nodes`. **Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A held job was restored into nodes of 0.4, which answered 500 for its reports.

**Cause.** Only a submit checked that every node knows a spec's format.

**Fix.** The command checks it, since old nodes will not. It leaves such jobs out, names them, and exits 1.

**Test:** the last in `tests/migration/test_release_0_5.py`.
