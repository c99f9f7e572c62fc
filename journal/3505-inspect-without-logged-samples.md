# With `log_samples=False`, no start was recorded

**Found** by an independent test of what the code assumes of Inspect, run by a model: `contract-inspect-no-log-samples`. Reruns after a kill passed for first draws, and the interval missed.

**Cause.** Inspect asks early stopping before an epoch only if it logs samples.

**Fix.** A hook admits any epoch that early stopping was not asked about, and cancels those that the job has. A score with no recorded start is an error. Cancelling alone failed: Inspect runs a cancelled solver until it first waits, so such a run gets a first step that waits. A skipped epoch's sandbox is still made.

**Test.** `tests/harnesses/test_inspect_options.py`.
