# The ledger's scrub stopped at 5,000 keys

**Found** by an independent test of what the code assumes of etcd, run by a model: `contract-ledger-scrub-stops-at-5000-keys`. A flipped bit past them later stopped all jobs.

**Cause.** It read one page.

**Fix.** It reads every page.

**Test.** `tests/node/test_stuck_ledger.py`.
