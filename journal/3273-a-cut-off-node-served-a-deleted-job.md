# A cut-off node served a deleted job

Found by an independent test of the listed bugs, run by a model: `listed-K29-cut-node-serves-deleted-job`.

**How it showed.** A node gave a deleted job's `params` for as long as it was cut off.

**Cause.** A node with no lease on deletions served all that it had.

**Fix.** It now serves only results with no `params` or labels. A result keeps its bytes, so it is refused and not trimmed.

**Cost.** With neither the ledger nor a quorum of a job's replicas, other results, and all reports, rollouts and labels, get 503.

**Test.** `tests/security/test_ended_access.py`.
