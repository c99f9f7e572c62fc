# One invalid report put its job's replicas in a crash loop

**Script:** `stress-invalid-report-crash-loop`. **Found by** an independent test of overload, run by a model.

**How it showed.** A report with an `n` of NaN slipped through in a pause. Pooling raised on it in each replica, and again after each restart.

**Cause and fix:** see [800](800-invalid-reports-saved.md). A node that starts on this release leaves the row out as it replays its log, and takes no
copy of it from an older node. So the job waits for that shard, and the cluster goes on.

**Test:** `test_those_that_an_older_release_logged_or_passes_on_do_not_use_up_their_shards` in `tests/protocol/test_wellformed.py`.
