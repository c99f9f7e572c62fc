# A retried sample has no stamp

This was found by an independent test of the clients and connectors, run by a model. It is not fixed, and has [a test](../tests/known_issues/test_live_inspect_runs.py) that is expected to fail.

**How it showed.** With `retry_on_error`, the 20 samples of 40 that Inspect retried had no `metadata["clippool"]`. The solver read that key, so each retry failed. With Inspect's `score_on_error`, the job was final at 0.50 for 1, with an interval up to 1.

**Cause.** `_Hooks.on_sample_init` writes the stamp, and Inspect calls it only for a sample's first try.
