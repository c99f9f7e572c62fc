# A retried sample has no stamp

This was found by an independent test of the clients and connectors, run by a model. Its script is `clients-inspect-retry-lacks-stamp`.

**How it showed.** With `retry_on_error`, the 20 samples of 40 that Inspect retried had no `metadata["clippool"]`. The solver read that key, so each retry failed. With Inspect's `score_on_error`, the job was final at 0.50 for 1, with an interval up to 1.

**Cause.** `_Hooks.on_sample_init` writes the stamp, and Inspect calls it only for a sample's first try.

**Fix.** The stamp is written again at the start of each try.

**Test:** `test_a_sample_that_inspect_retries_has_its_stamp` in `tests/harnesses/test_inspect_blame.py`.
