# A doubt about an idle worker changed a result

**Found.** Script `figures-verify-idle-doubt`, from an independent test of the figures, run by a model.

**How it showed.** `verify` refused a true result.

**Cause.** Any doubted name added a reading, which dropped the shards that a cut had emptied.

**Fix.** The reading needs a doubted worker that took part.

**Test.** `tests/pooling/test_replaced_workers.py`.
