# `resend --job OLD --to NEW` left rivals behind, and called them saved

**Script:** `sdk3-resend-to-skips-rivals`. **Found by** an independent test of the SDK, run by a model.

**How it showed.** The verb printed "Saved 10 reports." and emptied the spool, but NEW, which was submitted without a broken worker, still lacked those shards.

**Cause.** Unsent reports go to their own job first, and only those that it refuses are moved. A closed job answers a rival of a counted report as saved.

**Fix.** With `--job` and `--to`, the spool keeps that job's rivals as it does late reports, so they go on with those. With no `--job`, the verb cannot tell which job NEW
replaces, and rivals stay with their own. Fixed in [1342](1342-resend-with-no-job-named.md).

**Test:** `tests/client/test_resend_rivals.py`.
