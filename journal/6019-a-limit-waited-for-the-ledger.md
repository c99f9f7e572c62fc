# A limit waited for the ledger

An independent test of the operator's tools, run by a model, found it (`admin-limited-job-waits-for-ledger`). While the ledger had no quorum, a new job under a limit ran nothing.

**Cause.** A keeper that had been idle forgot the limits' sizes, and then insisted on a read that needs a quorum.

**Fix.** If that read fails, it takes the sizes that it last knew, or else those that two members agree on.

**Test.** The last of `tests/fleet/test_keepers.py`.
