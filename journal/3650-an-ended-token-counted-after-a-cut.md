# An ended token counted after a cut

Found by an independent test of the fix of entry 3267, run by a model: `again-calls-ended-token-counts-after-cut`.

**How it showed.** A replica that was cut off during a redo took reports from the job token that the redo ended. After the cut healed they spread, and counted.

**Cause.** Only the replica that took a report asked whether its token had ended. Copies were merged unchecked.

**Fix.** A table holds no row that a redo has ended. It drops them when it learns of the redo, and leaves them out of each merge. A proposer knows every redo, so no result has one. The redo's decision says whether the rule applies, from format 12 on, so that all replicas and all replays of a log agree. `rivals.pml` has the rule, and two planted bugs.

**Not done.** The proposer could have decided one more redo at the close, as it does for a ban. In a job with no task, that begins a generation of which the team knows nothing, so its sound reports of those shards would be refused.

**Test.** `tests/reducer/test_ended_rows.py`.
