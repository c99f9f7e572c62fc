# The call that passed an Inspect limit was not spent

**Found by** an independent test of field use, run by a model: `field-inspect-limit-call-not-spent`.

**How it showed.** `spent` was 8,000 tokens for a bill of 80,000, and a job ran to four times its budget.

**Cause.** Inspect checks a sample's limits, and raises, before it calls the hook that the connector listened to.

**Fix.** The connector listens where Inspect adds a call to its own totals. That also covers a sidecar's judges, which have no hook. The package already pins Inspect's release, since it uses private names.

**Test:** `test_the_call_that_passes_a_limit_is_spent` in `tests/harnesses/test_inspect_blame.py`.
