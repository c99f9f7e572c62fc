# A broken run was averaged with its rerun

**Found by** an independent test of the clients and connectors, run by a model: `sdk8-rerun-merged-as-rollouts`.

**How it showed.** Appended to a first run of zeros that had crashed, or that had several rows a task, a rerun of 0.8 gave 0.40 to 0.64.

**Cause.** The test of a last pass needed one row for each task in every pass.

**Fix.** A pass is a stretch of each task's rows, and the test takes the tasks that come again. Looking for a cut in rows that are interleaved was rejected: a file in order of completion, with quick failures first, would be refused.

**Test:** `test_a_broken_run_is_not_averaged_with_its_rerun` in `tests/formats/test_unlike_rows.py`.
