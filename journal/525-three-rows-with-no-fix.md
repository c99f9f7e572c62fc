# Three known cases that were settled without a fix

They come from reading earlier entries.

**A close leaves out a shard that was about to come** ([70](70-closing-rule.md), [410](410-a-straggler-closes-its-job.md)). No fix is possible. Take two
histories that are alike up to the close: in one the last worker is dead, and in the other it reports a moment later. The first must close, so the second
does. It happens only with enough coverage, and to a job that asked for inference or was closed by its team. The shard is listed as missing, and its
report is kept for `from_job`. `close="manual"` with `expect` avoids it.

**A lost answer to a submit brings a needless `Conflict`** (310). Another client made the job, and it closed between the lost answer and the repeat.
The repeat finds just what it would if the job had closed before the first try, where `Conflict` is right. Only a clock could tell them apart, and 310 removed
that because it gave another run's number. `exist_ok=True` avoids it.

**A listing lacked jobs, and was not `partial`** (151, 252). `known-K20-listing-lacks-jobs` does not reproduce it. Reading found one way: a job from a
backup that replicas had accepted, and not yet seen decided, was skipped. It is now listed, and `tests/reducer/test_half_decided.py` shows that.
