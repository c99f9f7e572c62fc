# Reading the checkpoints of 0.15

**Problem.** 0.15 kept a job's lost draws in six places. The table of draws replaces them, but an open job of 0.15 must carry on with those draws listed, and so must a `from_job` of a closed one.

| Where to read them | Why not |
|---|---|
| The leader, as it claims the job | Notes, copies and claims would carry checkpoints for good, and a job that closes before any leader reads it would need a second reader |
| At the close, as unknown shards (what the first cells did) | One running draw makes its whole shard unknown, and every age is lost |
| **Each replica, where the old records of its log end** | Chosen |

These were argued, not built.

- **Nothing is logged,** since a node that waits for the upgrade may still go back. The claim's `DiskHistory.format` marks the end of the old records, so every replay converts at the same point.
- **Not earlier:** a vote on a result names the table's digest, which added rows would change.
- **Replicas may differ.** A rollout's lost draws are numbered in order, and a draw that was still running has age 0 or a smaller one. So the row of a replica that missed a write gives way.
- A draw that was running is `retried`, with the age that 0.15 gave it in a resumed job. A draw that had only been cleared is `preempted` with no age. Scores that waited for a cross-check count.
- A shard of no size, or of a job of over 2,000,000 rollouts, is unknown as a whole.
- A redo that voids an old report turns that report's list into rows (`RedoDecision.lost`).

`test_running_draws.py` stops the real 0.15 under three forms of function. Draws that had hung for a little over 3 s came back with ages of 3.14 s.

## What else went

Every comparison of the cluster's format with one below 14 went from the reducers and the server, with the answers that were rewritten for the SDK of 0.9.
A restore now has one rule: it loads nothing into a cluster that is not upgraded. The checks in `node/etcd/` and in the token and zone commands stay, since those can meet an old ledger.
The models of assignments, grants and derived losses went too. `epochs.pml` and `sessions.pml` replace them.
