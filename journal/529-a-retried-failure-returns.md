# A retried failure returned after a redo

Script: `record-failure-retry-after-redo`. Found by an independent test of the fix in [512](512-a-failure-from-before-a-redo.md), run by a model.

**How it showed.** `Reporter.fail` took effect and its answer was lost. Another client saw the failure and redid the shard. The retry recorded the old error again,
and it hid the rerun's.

**Cause.** That of [528](528-a-retried-close-undid-a-redo.md): the SDK named generation 0, and sent the failure again for any later one that the answer gave.

**Fix.** It first sends the failure as a `dry_run`, which gives the generation and records nothing. So each failure costs two calls. A token with only the role
`report` cannot read the job, as `close` does. Not sending again after a doubtful try would lose a rerun's failure whenever its first node is slow.

**Test.** `tests/client/test_stale_copies.py`.
