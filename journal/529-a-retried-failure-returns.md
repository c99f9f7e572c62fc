# Open: a retried failure returns after a redo

This bug is open. Script: `record-failure-retry-after-redo`. Found by an independent test of the fix in [512](512-a-failure-from-before-a-redo.md), run by a model.

**How it showed.** `Reporter.fail` took effect and its answer was lost. Another client saw the failure and redid the shard. The retry recorded the old error again,
and it hid the rerun's. No figure changes.

**Cause.** That of [528](528-a-retried-close-undid-a-redo.md): the SDK names generation 0, and sends the failure again for any later one that the answer gives.

**Options.** None was built.

| Option | Fault |
|---|---|
| Read the job first, as `close` does | A token with only the role `report` cannot |
| Do not send again after a try that may have acted | A rerun's failure would be lost whenever its first node is slow, and `wanted` would wait for that shard |
| A call for that role that gives the generation and records nothing | This is the fix. It adds to the API, and a round trip to each failure |

**Test.** `tests/known_issues/test_core.py`, expected to fail.
