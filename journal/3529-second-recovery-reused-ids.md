# A second recovery reused the first's member ids

**Found** by an independent test of the listed bugs, run by a model: `listed-K13-second-recovery-reuses-ids`. A disk from between them was taken for a member's, and never served.

**Cause.** Every recovered ledger had the same token.

**Fix.** The token has the roster's generation.

**Test.** `tests/node/test_stuck_ledger.py`.
