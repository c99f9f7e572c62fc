# A restore over an open job dropped reports that the job had saved

**Script:** `operator-restore-drops-saved-reports`. **Found by** an independent test of the fix in [820](820-restore-refuses-its-own-job.md), run by a model.

**Cause.** That fix closed the job with the backup's result, and its table was dropped, with reports that were saved after `accept-loss`.

**Fix.** A replica that took part keeps its other rows as late reports, unless the result's redos void them. The proposer has every saved one.

**Test:** the last in `tests/reducer/test_restoring_over_open.py`.
